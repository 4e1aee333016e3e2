#include "device_client/client.h"

#include <fmt/format.h>
#include <pwd.h>
#include <boost/asio/ip/host_name.hpp>

#include <algorithm>
#include <set>

#include "base/overloaded.h"
#include "config/addresses.h"
#include "device_client/download.h"
#include "device_client/session.h"
#include "device_client/stray_stop.h"

namespace trainline::devices {
namespace {

constexpr std::size_t kMaxWildcardPatterns = 100;
constexpr std::size_t kMaxHistoryRows = 5'000'000;
constexpr std::size_t kMaxRequestBytes = 1 << 20;
// Of current values in one batch from each of a subscription's servers together: some 3,000 events.
constexpr std::size_t kIntroductionBytes = 128 << 10;

std::string user_at_host() {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> buffer{};
  getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &found);
  return fmt::format("{}@{}", found != nullptr ? entry.pw_name : std::to_string(getuid()),
                     boost::asio::ip::host_name());
}

std::string device_of(const Query& query) {
  return std::visit(Overloaded{[](const Hello&) { return std::string(); },
                               [](const auto& named) { return named.device; }},
                    query);
}

std::size_t size_of(const Command& command) {
  std::size_t bytes = command.name.size() + command.lock.size() + command.who.size();
  for (const Value& argument : command.arguments)
    bytes += sizeof argument + payload_bytes(argument);
  return bytes;
}

std::shared_ptr<Session> open_session(const Config& config) {
  Session::refuse_if_forked();
  return {new Session(config), [](Session* session) {
            if (!Session::forked()) delete session;
          }};
}

template <class Expected>
Expected unwrap(Body body) {
  if (auto* expected = std::get_if<Expected>(&body)) return std::move(*expected);
  throw Error(Status::failed, "the server's answer is of the wrong kind");
}

}  // namespace

Outcome Receipt::secured() const {
  if (applied.completion != Completion::storing) return applied;
  if (ended.wait_for(timeout) == std::future_status::ready) return ended.get();
  return not_seen_on_disk();
}

Outcome not_seen_on_disk() {
  return {Status::done, "its server has not confirmed that it is on disk", Completion::unknown};
}

Client::Client(const Config& config)
    : config_(config), directory_(config), user_(user_at_host()), session_(open_session(config)) {}

Client::Client(const Config& config, const Client& older)
    : config_(config), directory_(config), user_(older.user_), session_(older.session_) {}

const std::string& Client::class_of(const Directory::Entry& device) const {
  return config_.devices.at(device.group).device_class;
}

Directory::Entry Client::locate(const std::string& device) const {
  if (auto entry = directory_.locate(device)) return std::move(*entry);
  throw Error(Status::invalid,
              fmt::format("there is no device \"{:.200}\"{}", device,
                          has_wildcard(device) ? "; a pattern cannot stand for one here" : ""));
}

void Client::submit(Query query, Duration timeout, Callback done) {
  std::string server;
  try {
    Session::refuse_if_forked();
    server = locate(device_of(query)).server;
    if (timeout <= 0s || timeout > Requester::kLongestTimeout) {
      throw Error(Status::invalid, fmt::format("a timeout is over 0 and at most {} s",
                                               to_seconds(Requester::kLongestTimeout)));
    }
    if (auto* command = std::get_if<Command>(&query)) {
      // The brokers would drop it, and its outcome would seem unknown.
      if (security::own_rank(config_) < security::Rank::operator_) {
        throw Error(Status::failed, security::kOnlyOperators);
      }
      if (size_of(*command) > kMaxRequestBytes) throw Error(Status::invalid, "it is too large");
      if (command->who.empty()) command->who = user_;
      command->senders_time = std::chrono::system_clock::now();
    }
  } catch (const Error& error) {
    return done({error.status, error.what()}, {});
  }
  if (const auto* command = std::get_if<Command>(&query);
      command != nullptr && command->is_stop()) {
    done = or_from_other_servers(*session_, directory_, server, *command, timeout, std::move(done));
  }
  session_->submit(std::move(server), std::move(query), timeout, std::move(done));
}

Body Client::ask(Query query, Duration timeout) {
  const auto answer = std::make_shared<std::promise<std::pair<Outcome, Body>>>();
  auto answered = answer->get_future();
  submit(std::move(query), timeout, [answer](const Outcome& outcome, Body body) {
    answer->set_value({outcome, std::move(body)});
  });
  auto [outcome, body] = answered.get();
  if (outcome.status != Status::done) throw Error(outcome.status, outcome.cause);
  return body;
}

Reading Client::get(const std::string& device, const std::string& property, Duration timeout) {
  return unwrap<Reading>(ask(Get{device, property}, timeout));
}

Schema Client::describe(const std::string& device, Duration timeout) {
  return unwrap<Schema>(ask(Describe{device}, timeout));
}

void Client::history(HistoryQuery query, Duration timeout,
                     const std::function<void(History)>& sink) {
  if (query.to < query.from) throw Error(Status::invalid, "that history ends before it starts");
  History part = unwrap<History>(ask(query, timeout));
  while (part.truncated) {
    query.after = part.end;
    sink(std::move(part));
    part = unwrap<History>(ask(query, timeout));
  }
  sink(std::move(part));
}

History Client::whole_history(HistoryQuery query, Duration timeout) {
  History whole;
  history(std::move(query), timeout, [&](History part) {
    std::ranges::move(part.readings, std::back_inserter(whole.readings));
    std::ranges::move(part.commands, std::back_inserter(whole.commands));
    if (part.truncated && whole.readings.size() + whole.commands.size() > kMaxHistoryRows) {
      throw Error(Status::invalid, "that history is too long; ask for a shorter time");
    }
  });
  return whole;
}

Image Client::image(const std::string& device, Duration timeout) const {
  const std::string server = locate(device).server;
  const auto node = parse_node_name(server);
  if (!node) throw Error(Status::invalid, "only devices on a device server have images");
  std::string bytes;
  const std::error_code error =
      download(address_of(config_, *node, Service::stream), security::client_tls(config_),
               device + '\n', timeout, bytes);
  if (error) throw Error(Status::refused, server + " did not answer: " + error.message());
  auto image = decode_image(bytes);
  if (!image) throw Error(Status::failed, device + " has no image");
  return std::move(*image);
}

Receipt Client::command(Command command, CommandOptions options) {
  command.typed_in = options.typed_in;
  command.lock = std::move(options.lock);
  command.who = std::move(options.who);
  struct Promises {
    std::promise<Outcome> applied;
    std::promise<Outcome> ended;
    bool answered = false;
  };
  const auto promises = std::make_shared<Promises>();
  auto applied = promises->applied.get_future();
  auto ended = promises->ended.get_future().share();
  submit(std::move(command), options.timeout, [promises](const Outcome& outcome, const Body&) {
    if (!outcome.underway()) promises->ended.set_value(outcome);
    if (!std::exchange(promises->answered, true)) promises->applied.set_value(outcome);
  });
  return {applied.get(), std::move(ended), options.timeout};
}

Receipt Client::set(std::string device, std::string property, Value value, CommandOptions options) {
  return command({Command::Verb::set, std::move(device), std::move(property), {std::move(value)}},
                 std::move(options));
}

Receipt Client::call(std::string device, std::string name, std::vector<Value> arguments,
                     CommandOptions options) {
  return command({Command::Verb::call, std::move(device), std::move(name), std::move(arguments)},
                 std::move(options));
}

Outcome Client::lock(std::string device, Duration life, CommandOptions options) {
  return command({Command::Verb::lock, std::move(device), "lock", {to_seconds(life)}},
                 std::move(options))
      .secured();
}

Outcome Client::unlock(std::string device, CommandOptions options) {
  return command({Command::Verb::unlock, std::move(device), "unlock"}, std::move(options))
      .secured();
}

void Client::require_properties(const std::vector<std::string>& patterns,
                                std::vector<std::string> properties) {
  if (properties.empty()) return;
  std::set<std::size_t> described;
  for (const Directory::Entry& device : directory_.find(patterns)) {
    if (!described.insert(device.group).second) continue;
    try {
      const Schema schema = describe(device.name, 1s);
      for (const Property& property : schema.properties) std::erase(properties, property.name);
    } catch (const Error&) {
      return;
    }
    if (properties.empty()) return;
  }
  if (described.empty()) return;
  throw Error(Status::invalid,
              fmt::format("no such device has a property \"{:.200}\"", properties.front()));
}

Subscription Client::watch(const std::vector<std::string>& patterns, WatchOptions options) {
  Session::refuse_if_forked();
  if (std::ranges::count_if(patterns, has_wildcard) > std::ptrdiff_t{kMaxWildcardPatterns}) {
    throw Error(Status::invalid,
                fmt::format("a subscription has at most {} patterns with *", kMaxWildcardPatterns));
  }
  std::map<std::string, Feed::Plan> by_server;
  for (const std::string& pattern : std::set(patterns.begin(), patterns.end())) {
    std::vector<Directory::Entry> found = directory_.find({pattern});
    if (found.empty()) {
      throw Error(Status::invalid, fmt::format("no device matches \"{:.200}\"", pattern));
    }
    for (Directory::Entry& device : found) {
      Feed::Plan& plan = by_server[device.server];
      std::vector<std::string>& sent = plan.selection.patterns;
      if (sent.empty() || sent.back() != pattern) sent.push_back(pattern);
      plan.devices.push_back(std::move(device.name));
    }
  }
  std::vector<Feed::Plan> plans;
  for (auto& [server, plan] : by_server) {
    if (plan.selection.patterns.size() > 1) {
      std::ranges::sort(plan.devices);
      plan.devices.erase(std::ranges::unique(plan.devices).begin(), plan.devices.end());
    }
    plan.server = server;
    plan.selection.properties = options.properties;
    plan.selection.only_reached = options.only_reached;
    plan.selection.with_doubt_marks = options.with_doubt_marks;
    plan.horizons = options.horizons;
    plan.introduction_bytes = static_cast<std::uint32_t>(kIntroductionBytes / by_server.size());
    plans.push_back(std::move(plan));
  }
  auto mailbox = std::make_unique<Mailbox>();
  mailbox->on_events = std::move(options.on_events);
  session_->open(*mailbox, std::move(plans));
  return {session_, std::move(mailbox)};
}

std::map<std::string, DeviceReadings> Client::read(const std::vector<std::string>& patterns,
                                                   std::vector<std::string> properties,
                                                   bool only_reached, bool with_doubt_marks) {
  Subscription subscription = watch(patterns, {.properties = std::move(properties),
                                               .only_reached = only_reached,
                                               .with_doubt_marks = with_doubt_marks});
  std::map<std::string, DeviceReadings> devices;
  subscription.read_current([&](const Event& event) {
    DeviceReadings& readings = devices[std::string(event.device)];
    if (event.kind == Event::Kind::stale) readings.clear();
    if (!event.property.empty()) readings[std::string(event.property)] = event.reading;
  });
  // Its server may not have started to drive it.
  for (Directory::Entry& device : directory_.find(patterns)) devices[std::move(device.name)];
  return devices;
}

}  // namespace trainline::devices
