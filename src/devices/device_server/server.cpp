#include "device_server/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include <condition_variable>

#include "base/overloaded.h"
#include "config/roster.h"
#include "device_bus/bus.h"
#include "device_server/commands/command_checks.h"
#include "device_server/inventory.h"
#include "device_server/ownership/claim_keeper.h"
#include "device_server/ownership/folder_lock.h"
#include "device_server/publishing/image_server.h"
#include "device_server/stores/handover.h"
#include "device_server/stores/history_writer.h"

namespace trainline::devices {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kBlocked = HostedDevice::kBlockedAfter;
constexpr Duration kStalledAfter = 3s;
constexpr Duration kClaimAgainAfter = 500ms;

}  // namespace

class Server::Parts {
 public:
  Parts(const Config& config, const std::string& name, const std::filesystem::path& folder,
        const Classes& classes)
      : folder_lock_(folder),
        folder_owner_(folder, name),
        was_damaged_(SettingsStore::set_aside_if_damaged(folder / "settings.sqlite")),
        settings_(folder / "settings.sqlite"),
        stop_mark_(config, name, settings_, stored_[StopMark::kOwner], holder_.boot, born_),
        depots_(
            config, [this](Outbox out) { bus_->send(std::move(out)); },
            [this] { return bus_->brokers_up(); }),
        settings_copy_(config, name, settings_, depots_),
        handover_(config, name, settings_copy_),
        applied_log_(folder / "applied.jsonl"),
        devices_fingerprint_(devices_fingerprint(config)),
        inventory_(services_, name, classes) {
    if (was_damaged_) settings_copy_.note_loss(stored_);
    Inventory::Added added = inventory_.add(inventory_.plan(config), {});
    history_writer_.emplace(folder / "history.sqlite", std::move(added.slots),
                            config.hall.device_history_bytes, settings_,
                            std::bind_front(&Parts::answer, this));
    if (const auto node = parse_node_name(name); node && node->role == Role::device_server) {
      images_.emplace(
          Address{listen_host(config, *node), address_of(config, *node, Service::stream).port},
          security::Guard(config, *node, security::Admit::any_rank),
          [this](const std::string& device) {
            const HostedDevice* found = inventory_.find(device);
            return found == nullptr ? nullptr : found->image();
          });
    }
    bus_.emplace(config, Bus::Kind::server, name, std::bind_front(&Parts::on_messages, this));
    bus_->listen();
    claim_keeper_.emplace(config, Directory(config), name, incarnation_, holder_, folder_owner_,
                          takes_over_);
    ticker_ = std::jthread([this, first = std::move(added.devices)](const std::stop_token& stop) {
      keep_house(stop, first);
    });
    reloader_ = std::jthread([this](const std::stop_token& stop) { follow_reloads(stop); });
  }

  bool stop();
  void reload(const Config& config);
  void describe(nlohmann::json& status);
  std::string conflict() {
    const ClaimKeeper::Status status = claim_keeper_->status();
    return status.kind == ClaimKeeper::Status::Kind::denied ? status.cause
                                                            : folder_lock_.displacement();
  }

 private:
  void keep_house(const std::stop_token& stop, const std::vector<HostedDevice*>& first);
  void start(const std::vector<HostedDevice*>& devices);
  bool restore_settings(const std::vector<HostedDevice*>& devices);
  void follow_reloads(const std::stop_token& stop);
  struct Shortfall {
    std::string cause;  // Empty if the server now drives just what the configuration says.
    bool passing = false;
  };
  Shortfall grow(const Config& config);
  void on_messages(const Peer& from, std::vector<Message> messages);
  void on_request(const Peer& from, Request request);
  void on_command(const Peer& from, std::uint64_t id, Command command);
  void settle(const CommandGate::Ticket& ticket, Outcome outcome);
  void answer(const Peer& to, std::uint64_t id, Outcome outcome, Body body);
  HostedDevice& require_device(const std::string& name);
  [[nodiscard]] Duration uptime() const { return boot_clock() - born_; }

  const Incarnation incarnation_{random_id()};
  FolderLock folder_lock_;
  const FolderOwner folder_owner_;
  const ProcessIdentity holder_ = ProcessIdentity::this_process(folder_lock_.identity());
  // After the lock: clients rely on the folder's last incarnation having ended before this one
  // began.
  const Instant born_ = boot_clock();
  const bool was_damaged_;
  SettingsStore settings_;
  // What earlier lives stored, until the devices have taken it.
  std::map<std::string, SettingsStore::Values> stored_ = settings_.load();
  StopMark stop_mark_;
  // An operator has removed the owner of a folder that has some devices' values.
  const bool takes_over_ = folder_owner_.token().empty() && stored_.size() > 1;
  DepotLink depots_;
  SettingsCopy settings_copy_;
  Handover handover_;
  Syncer syncer_{[this] { settings_copy_.sync(); }};
  AppliedLog applied_log_;
  WriteThread write_thread_;
  DiskWatch disk_watch_{write_thread_, syncer_, settings_copy_};
  PublisherThread publisher_thread_{incarnation_};
  Executor executor_;

  std::mutex mutex_;
  CommandGate gate_{incarnation_, std::hash<std::string>{}(folder_lock_.identity())};
  std::string disk_failure_;
  std::string copy_failure_;
  std::condition_variable_any reload_wanted_;
  std::shared_ptr<const Config> wanted_;  // Until all of its devices are hosted.
  std::string devices_fingerprint_;       // Of the last configuration that was tried.
  std::string shortfall_;                 // Of that one.
  std::atomic<bool> serving_ = false;
  std::atomic<std::size_t> started_ = 0;
  std::atomic<std::uint64_t> commands_ = 0;
  std::atomic<std::size_t> held_back_ = 0;

  const Services services_{publisher_thread_,
                           executor_,
                           settings_,
                           settings_copy_,
                           syncer_,
                           stop_mark_,
                           applied_log_,
                           write_thread_,
                           disk_watch_,
                           held_back_,
                           [this] { return uptime(); },
                           std::bind_front(&Parts::settle, this),
                           [this](const std::string& cause) {
                             const std::lock_guard lock(mutex_);
                             disk_failure_ = cause;
                           }};
  Inventory inventory_;
  std::optional<ImageServer> images_;
  std::optional<Bus> bus_;
  std::optional<HistoryWriter> history_writer_;
  std::optional<ClaimKeeper> claim_keeper_;
  std::unique_ptr<LateDepots> late_depots_;  // Set under `mutex_`.
  std::jthread ticker_;
  std::jthread reloader_;
};

void Server::Parts::reload(const Config& config) {
  const std::lock_guard lock(mutex_);
  wanted_ = std::make_shared<const Config>(config);
  reload_wanted_.notify_one();
}

void Server::Parts::follow_reloads(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (reload_wanted_.wait(lock, stop, [this] { return wanted_ != nullptr; }) &&
         !stop.stop_requested()) {
    const std::shared_ptr<const Config> config = wanted_;
    lock.unlock();
    Shortfall shortfall = grow(*config);
    lock.lock();
    devices_fingerprint_ = devices_fingerprint(*config);
    shortfall_ = std::move(shortfall.cause);
    if (shortfall.passing) {
      reload_wanted_.wait_for(lock, stop, kClaimAgainAfter, [&] { return wanted_ != config; });
    } else if (wanted_ == config) {
      wanted_.reset();
    }
  }
}

Server::Parts::Shortfall Server::Parts::grow(const Config& config) {
  if (!serving_) return {"it will add new devices once it has started", true};
  try {
    Inventory::Plan plan = inventory_.plan(config);
    const std::string outdated = plan.outdated;
    if (!plan.devices.empty()) {
      auto stored = settings_.load();
      std::string obstacle = claim_keeper_->extend(Directory(config), plan.devices);
      if (!obstacle.empty()) return {std::move(obstacle), true};
      std::map<std::string, const Group*> groups;
      for (const auto& entry : plan.devices) groups[entry.name] = &plan.groups.at(entry.group);
      try {
        handover_.receive(groups, stored, /*disk_wins=*/false);
      } catch (const std::runtime_error& error) {
        return {fmt::format("it waits for its new devices' settings: {}", error.what()), true};
      }
      const Inventory::Added added = inventory_.add(std::move(plan), std::move(stored));
      history_writer_->add_slots(added.slots);
      publisher_thread_.record_all();
      start(added.devices);
    }
    if (outdated.empty()) return {};
    return {
        fmt::format("it drives {} as before until it is restarted, though the configuration "
                    "has changed, moved or removed that device",
                    outdated)};
  } catch (const std::exception& error) {
    return {fmt::format("it cannot add the new devices: {}", error.what())};
  }
}

void Server::Parts::start(const std::vector<HostedDevice*>& devices) {
  for (HostedDevice* device : devices) device->start([this] { ++started_; });
}

// False if the control nodes are out of reach.
bool Server::Parts::restore_settings(const std::vector<HostedDevice*>& devices) {
  std::map<std::string, const Group*> groups;
  for (const HostedDevice* device : devices) {
    groups[device->name()] = &device->group();
    // Its only values may have been lost with the disk.
    if (device->group().starts_with_stored_values) stored_.try_emplace(device->name());
  }
  try {
    stop_mark_.reconcile();
    settings_copy_.reconcile(stored_, takes_over_, syncer_);
    handover_.receive(groups, stored_, takes_over_);
    if (takes_over_) claim_keeper_->finish_takeover();
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(mutex_);
    copy_failure_ = error.what();
    return false;
  }
  for (const auto& [name, values] : std::exchange(stored_, {})) {
    if (HostedDevice* device = inventory_.find(name)) device->restore(values);
  }
  return true;
}

// Whether all drivers have returned.
bool Server::Parts::stop() {
  reloader_ = {};
  ticker_ = {};
  std::unique_lock lock(mutex_);
  std::unique_ptr<LateDepots> late_depots = std::move(late_depots_);
  lock.unlock();
  late_depots.reset();
  serving_ = false;
  bus_->stop_listening();
  const bool idle = inventory_.close_all();
  disk_watch_.on_exit();
  write_thread_.drain();
  stop_mark_.drain();
  syncer_.stop();
  settings_copy_.stop(idle);
  publisher_thread_.stop();
  history_writer_.reset();
  images_.reset();
  if (idle) {
    inventory_.clear();
    claim_keeper_->hand_back();
  }
  return idle;
}

void Server::Parts::keep_house(const std::stop_token& stop,
                               const std::vector<HostedDevice*>& first) {
  std::vector<std::string> blocked;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kTick)) {
    // Only if it was so a tick ago too: after a pause of the process, any call looks long.
    const auto blocked_before = std::exchange(blocked, executor_.blocked_for(kBlocked));
    for (const std::string& name : blocked) {
      if (std::ranges::binary_search(blocked_before, name)) inventory_.find(name)->mark_blocked();
    }
    std::unique_lock lock(mutex_);
    gate_.on_tick(uptime());
    lock.unlock();
    depots_.on_tick();
    disk_watch_.on_tick(std::chrono::steady_clock::now());
    if (serving_ && history_writer_->take_wants_all()) publisher_thread_.record_all();
    const ClaimKeeper::Status::Kind status = claim_keeper_->status().kind;
    if (status == ClaimKeeper::Status::Kind::denied) serving_ = false;
    if (serving_ || status != ClaimKeeper::Status::Kind::held || bus_->brokers_up() == 0) continue;
    if (!restore_settings(first)) continue;
    // Only now is the folder known to be this server's, so that its history may be trimmed.
    publisher_thread_.start(
        {[this](Outbox out) { bus_->send(std::move(out)); },
         [this](std::vector<Change> changes) { history_writer_->record(std::move(changes)); }});
    start(first);
    lock.lock();
    late_depots_ = settings_copy_.ask_late_depots(
        [this](const std::string& name, SettingsStore::Values missed) {
          if (HostedDevice* device = inventory_.find(name)) device->adopt(std::move(missed));
        });
    serving_ = true;
  }
}

void Server::Parts::on_messages(const Peer& from, std::vector<Message> messages) {
  const auto to_publisher = [this](auto action) {
    if (serving_) publisher_thread_.with(action);
  };
  const Overloaded handle{
      [&](Open& open) { to_publisher([&](Publisher& p) { p.on_open(from, open, boot_clock()); }); },
      [&](Ack& ack) { to_publisher([&](Publisher& p) { p.on_ack(from, ack, boot_clock()); }); },
      [&](Close& close) { to_publisher([&](Publisher& p) { p.on_close(from, close); }); },
      [&](Request& request) {
        if (serving_) on_request(from, std::move(request));
      },
      [&](DepotAnswer& answer) { depots_.on_answer(std::move(answer)); },
      [](auto&) {}};
  for (Message& message : messages) std::visit(handle, message);
}

HostedDevice& Server::Parts::require_device(const std::string& name) {
  if (HostedDevice* device = inventory_.find(name)) return *device;
  throw std::invalid_argument(fmt::format(
      "its server has no device \"{:.200}\"; if it is new, run `trainline reload`", name));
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
        publisher_thread_.record_now();
        history_writer_->ask(from, request.id, query);
      },
      [&](Recall& query) { reply(require_device(query.device).recall(query)); },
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
  status["ready"] = serving_ && started_ + blocked.size() >= inventory_.size();
  status["devices"] = inventory_.size();
  status["commands"] = commands_.load();
  status["brokers"] = bus_->brokers_up();
  publisher_thread_.with([&](const Publisher& publisher) {
    status["updates"] = publisher.head();
    status["streams"] = publisher.streams();
  });

  nlohmann::json& warnings = status["warnings"];
  if (warnings.is_null()) warnings = nlohmann::json::array();
  if (const std::string cause = claim_keeper_->status().cause; !cause.empty())
    warnings.push_back(cause);
  if (const std::string failure = syncer_.failure(); !failure.empty()) {
    warnings.push_back(
        "settings may not survive a power cut until it is restarted on a sound disk: " + failure);
  }
  if (was_damaged_) {
    warnings.push_back(
        "its settings are from the control nodes' copy; its own are in settings.sqlite.damaged");
  }
  if (write_thread_.lag() > kStalledAfter) {
    warnings.push_back("its disk has stalled, so settings and locks are applied but not confirmed");
  }
  if (const std::size_t count = held_back_; count != 0) {
    warnings.push_back(fmt::format(
        "{} device(s) are in ERROR until their settings are confirmed; their `status` says how",
        count));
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
  if (const std::string problem = history_writer_->problem(); !problem.empty()) {
    warnings.push_back(problem);
  }
  const std::lock_guard lock(mutex_);
  status["device_tables"] = devices_fingerprint_;
  if (!shortfall_.empty()) warnings.push_back(status["device_shortfall"] = shortfall_);
  if (!serving_ && !copy_failure_.empty()) {
    warnings.push_back("it waits for the control nodes' copy of its settings: " + copy_failure_);
  }
  if (const std::string names = late_depots_ ? late_depots_->silent_names() : ""; !names.empty()) {
    warnings.push_back(fmt::format(
        "its disk had lost settings, and {} may have newer ones than it shows. It takes those once "
        "it has an answer, except for settings that have been set or confirmed by then",
        names));
  }
  if (!disk_failure_.empty()) warnings.push_back("a setting was not stored: " + disk_failure_);
}

Server::Server(const Config& config, const std::string& name, const std::filesystem::path& folder,
               const Classes& classes)
    : parts_(std::make_unique<Parts>(config, name, folder, classes)) {}

Server::~Server() {
  if (!parts_->stop()) std::ignore = parts_.release();
}

void Server::reload(const Config& config) { parts_->reload(config); }

void Server::describe(nlohmann::json& status) { parts_->describe(status); }

std::string Server::conflict() { return parts_->conflict(); }

}  // namespace trainline::devices
