#include "device_server/server.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <unordered_map>

#include "base/overloaded.h"
#include "device_bus/bus.h"
#include "device_server/admission.h"
#include "device_server/archivist.h"
#include "device_server/folder_lock.h"
#include "device_server/hosted_device.h"
#include "device_server/image_server.h"
#include "device_server/tenure.h"

namespace trainline::devices {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kBlocked = 3s;

}  // namespace

class Server::Parts {
 public:
  Parts(const Config& config, const std::string& name, const std::filesystem::path& folder,
        const Classes& classes)
      : directory_(config),
        folder_lock_(folder),
        folder_owner_(folder, name),
        settings_(folder / "settings.sqlite"),
        applied_log_(folder / "applied.jsonl") {
    HistoryStore history(folder / "history.sqlite", host_devices(config, name, classes),
                         config.hall.device_history_bytes);
    if (const auto node = parse_node_name(name); node && node->role == Role::device_server) {
      images_.emplace(
          Address{listen_host(config, *node), address_of(config, *node, Service::stream).port},
          security::server_tls(config, *node, security::Admit::any_rank),
          [this](const std::string& device) {
            const auto found = devices_.find(device);
            return found == devices_.end() ? nullptr : found->second->image();
          });
    }
    archivist_.emplace(std::move(history), settings_, std::bind_front(&Parts::answer, this));
    bus_.emplace(config, Bus::Kind::server, name, std::bind_front(&Parts::on_messages, this));
    bus_->listen();
    tenure_.emplace(config, directory_, name, incarnation_, holder_, folder_owner_);
    ticker_ = std::jthread([this](const std::stop_token& stop) { keep_house(stop); });
  }

  bool stop();
  void describe(nlohmann::json& status);
  std::string conflict() {
    const Tenure::Standing standing = tenure_->standing();
    return standing.kind == Tenure::Standing::Kind::denied ? standing.cause
                                                           : folder_lock_.displacement();
  }

 private:
  std::vector<HistoryStore::Name> host_devices(const Config& config, const std::string& name,
                                               const Classes& classes);
  void keep_house(const std::stop_token& stop);
  void on_messages(const Peer& from, std::vector<Message> messages);
  void on_request(const Peer& from, Request request);
  void on_command(const Peer& from, std::uint64_t id, Command command);
  void settle(const CommandGate::Ticket& ticket, Outcome outcome);
  void answer(const Peer& to, std::uint64_t id, Outcome outcome, Body body);
  HostedDevice& require_device(const std::string& name);
  [[nodiscard]] Duration uptime() const { return boot_clock() - born_; }

  const Incarnation incarnation_{random_id()};
  const Directory directory_;
  FolderLock folder_lock_;
  const FolderOwner folder_owner_;
  const Holder holder_ = Holder::this_process(folder_lock_.identity());
  // After the lock: clients rely on the folder's last incarnation having ended before this one
  // began.
  const Instant born_ = boot_clock();
  SettingsStore settings_;
  // What earlier lives stored, until the devices have taken it.
  std::map<std::string, SettingsStore::Values> stored_ = settings_.load();
  StopMark stop_mark_{settings_, stored_[StopMark::kOwner], holder_.boot, born_};
  Syncer syncer_{[this] { settings_.sync(); }};
  AppliedLog applied_log_;
  std::map<std::size_t, Group> groups_;
  Board board_{incarnation_};
  Executor executor_;

  std::mutex mutex_;
  CommandGate gate_{incarnation_, std::hash<std::string>{}(folder_lock_.identity())};
  std::string disk_failure_;
  std::atomic<bool> serving_ = false;
  std::atomic<std::size_t> started_ = 0;
  std::atomic<std::uint64_t> commands_ = 0;

  const Services services_{board_,
                           executor_,
                           settings_,
                           syncer_,
                           stop_mark_,
                           applied_log_,
                           [this] { return uptime(); },
                           std::bind_front(&Parts::settle, this),
                           [this](const std::string& cause) {
                             const std::lock_guard lock(mutex_);
                             disk_failure_ = cause;
                           }};
  std::unordered_map<std::string, std::unique_ptr<HostedDevice>> devices_;
  std::optional<ImageServer> images_;
  std::optional<Bus> bus_;
  std::optional<Archivist> archivist_;
  std::optional<Tenure> tenure_;
  std::jthread ticker_;
};

std::vector<HistoryStore::Name> Server::Parts::host_devices(const Config& config,
                                                            const std::string& name,
                                                            const Classes& classes) {
  const std::vector<DeviceGroup>& tables = config.devices;
  auto stored = std::exchange(stored_, {});
  std::vector<HistoryStore::Name> slots;
  for (const Directory::Entry& entry : directory_.hosted_by(name)) {
    if (!groups_.contains(entry.group)) {
      groups_.emplace(entry.group, load_group(config, tables[entry.group], classes));
    }
    const Group& group = groups_.at(entry.group);
    auto& device = devices_[entry.name];
    if (device) throw std::invalid_argument("two devices are named " + entry.name);
    device = std::make_unique<HostedDevice>(services_, group, entry, stored[entry.name]);
    for (const Property& property : group.properties()) {
      slots.push_back({device->name(), property.name});
    }
  }
  return slots;
}

// Whether all drivers have returned.
bool Server::Parts::stop() {
  ticker_ = {};
  serving_ = false;
  bus_->stop_listening();
  const bool idle = executor_.stop(1s);
  syncer_.stop();
  board_.stop();
  archivist_.reset();
  images_.reset();
  if (idle) {
    devices_.clear();
    tenure_->hand_back();
  }
  return idle;
}

void Server::Parts::keep_house(const std::stop_token& stop) {
  std::vector<std::string> blocked;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kTick)) {
    // Only if it was so a tick ago too: after a pause of the process, any call looks long.
    const auto blocked_before = std::exchange(blocked, executor_.blocked_for(kBlocked));
    for (const std::string& name : blocked) {
      if (std::ranges::binary_search(blocked_before, name)) devices_.at(name)->mark_blocked();
    }
    std::unique_lock lock(mutex_);
    gate_.on_tick(uptime());
    lock.unlock();
    const Tenure::Standing::Kind standing = tenure_->standing().kind;
    if (standing == Tenure::Standing::Kind::denied) serving_ = false;
    if (serving_ || standing != Tenure::Standing::Kind::held || bus_->brokers_up() == 0) continue;
    // Only now is the folder known to be this server's, so that its history may be trimmed.
    board_.start({[this](Outbox out) { bus_->send(std::move(out)); },
                  [this](std::vector<Change> changes) { archivist_->record(std::move(changes)); }});
    for (auto& [name, device] : devices_) device->start([this] { ++started_; });
    serving_ = true;
  }
}

void Server::Parts::on_messages(const Peer& from, std::vector<Message> messages) {
  const auto to_publisher = [this](auto action) {
    if (serving_) board_.with(action);
  };
  const Overloaded handle{
      [&](Open& open) { to_publisher([&](Publisher& p) { p.on_open(from, open, boot_clock()); }); },
      [&](Ack& ack) { to_publisher([&](Publisher& p) { p.on_ack(from, ack, boot_clock()); }); },
      [&](Close& close) { to_publisher([&](Publisher& p) { p.on_close(from, close); }); },
      [&](Request& request) {
        if (serving_) on_request(from, std::move(request));
      },
      [](auto&) {}};
  for (Message& message : messages) std::visit(handle, message);
}

HostedDevice& Server::Parts::require_device(const std::string& name) {
  const auto found = devices_.find(name);
  if (found != devices_.end()) return *found->second;
  throw std::invalid_argument(fmt::format(
      "its server has no device \"{:.200}\"; was it started with another configuration?", name));
}

void Server::Parts::on_request(const Peer& from, Request request) {
  const auto reply = [&](Body body) { answer(from, request.id, {}, std::move(body)); };
  const Overloaded handle{
      [&](Hello&) { reply({}); },
      [&](Get& get) {
        const HostedDevice& device = require_device(get.device);
        reply(device.read(require_property(device.group(), get.device, get.property)));
      },
      [&](Describe& query) { reply(require_device(query.device).group().blueprint.schema); },
      [&](HistoryQuery& query) {
        const Group& group = require_device(query.device).group();
        if (!query.property.empty()) require_property(group, query.device, query.property);
        board_.record_now();
        archivist_->ask(from, request.id, query);
      },
      [&](Command& command) { on_command(from, request.id, std::move(command)); }};
  try {
    std::visit(handle, request.query);
  } catch (const std::invalid_argument& error) {
    answer(from, request.id, {Status::invalid, error.what()}, {});
  }
}

void Server::Parts::on_command(const Peer& from, std::uint64_t id, Command command) {
  Outbox out;
  std::unique_lock lock(mutex_);
  const bool first = gate_.admit(from, id, command, uptime(), out);
  lock.unlock();
  if (!first) return bus_->send(std::move(out));
  ++commands_;
  try {
    HostedDevice& device = require_device(command.device);
    device.submit({from.name, id}, std::move(command));
  } catch (const std::invalid_argument& error) {
    settle({from.name, id}, {Status::invalid, error.what()});
  }
}

void Server::Parts::settle(const CommandGate::Ticket& ticket, Outcome outcome) {
  Outbox out;
  std::unique_lock lock(mutex_);
  gate_.settle(ticket, std::move(outcome), uptime(), out);
  lock.unlock();
  bus_->send(std::move(out));
}

void Server::Parts::answer(const Peer& to, std::uint64_t id, Outcome outcome, Body body) {
  Outbox out;
  out[to].emplace_back(Answer{id, gate_.stamp(uptime()), std::move(outcome), std::move(body)});
  bus_->send(std::move(out));
}

void Server::Parts::describe(nlohmann::json& status) {
  const std::vector<std::string> blocked = executor_.blocked_for(kBlocked);
  status["ready"] = serving_ && started_ + blocked.size() >= devices_.size();
  status["devices"] = devices_.size();
  status["commands"] = commands_.load();
  status["brokers"] = bus_->brokers_up();
  board_.with([&](const Publisher& publisher) {
    status["updates"] = publisher.head();
    status["streams"] = publisher.streams();
  });

  nlohmann::json& warnings = status["warnings"];
  if (warnings.is_null()) warnings = nlohmann::json::array();
  if (const std::string cause = tenure_->standing().cause; !cause.empty())
    warnings.push_back(cause);
  if (const std::string failure = syncer_.failure(); !failure.empty()) {
    warnings.push_back(
        "settings may not survive a power cut until it is restarted on a sound disk: " + failure);
  }
  if (bus_->brokers_up() == 0) warnings.push_back("it reaches no broker");
  if (const std::uint32_t version = bus_->foreign_version(); version != 0) {
    warnings.push_back(fmt::format("it ignores a client that speaks device protocol {}, not {}",
                                   version, kDeviceProtocolVersion));
  }
  if (!blocked.empty()) {
    warnings.push_back(fmt::format("{} driver(s) have been blocked for over {} s, such as {}",
                                   blocked.size(), to_seconds(kBlocked), blocked.front()));
  }
  if (const std::string problem = archivist_->problem(); !problem.empty()) {
    warnings.push_back(problem);
  }
  const std::lock_guard lock(mutex_);
  if (!disk_failure_.empty()) warnings.push_back("a setting was not stored: " + disk_failure_);
}

Server::Server(const Config& config, const std::string& name, const std::filesystem::path& folder,
               const Classes& classes)
    : parts_(std::make_unique<Parts>(config, name, folder, classes)) {}

Server::~Server() {
  if (!parts_->stop()) std::ignore = parts_.release();
}

void Server::describe(nlohmann::json& status) { parts_->describe(status); }

std::string Server::conflict() { return parts_->conflict(); }

}  // namespace trainline::devices
