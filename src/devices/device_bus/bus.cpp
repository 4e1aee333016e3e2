#include "device_bus/bus.h"

#include <algorithm>
#include <cctype>
#include <ctime>
#include <random>
#include <span>

#include "config/load.h"
#include "config/roster.h"
#include "device_bus/subjects.h"

namespace trainline::devices {
namespace {

constexpr std::ptrdiff_t kMessagesPerEnvelope = 128;
constexpr Duration kGreetingPatience = 250ms;

// A link never uses another hall's broker. This only turns the silence into a message.
void require_own_hall(std::span<const std::unique_ptr<BrokerLink>> links) {
  using enum BrokerLink::Health;
  const auto count = [&](BrokerLink::Health health) {
    return std::ranges::count(links, health, &BrokerLink::health);
  };
  const Instant deadline = boot_clock() + kGreetingPatience;
  while (count(up) == 0 && count(first_attempt) != 0 && boot_clock() < deadline) {
    std::this_thread::sleep_for(200us);
  }
  if (count(up) != 0) return;
  for (const auto& link : links) {
    if (const std::string cause = link->objection(); !cause.empty()) throw ConfigError(cause);
  }
}

}  // namespace

Instant boot_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Instant{std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec)};
}

std::uint64_t random_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

bool is_endpoint_name(std::string_view name) {
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, [](unsigned char c) {
    return c < 128 && (std::isalnum(c) != 0 || c == '-' || c == '_');
  });
}

Bus::Bus(const Config& config, Kind kind, std::string name, Handler handler)
    : name_(std::move(name)),
      handler_(std::move(handler)),
      subjects_(kind == Kind::server ? server_subjects(name_) : std::vector{client_subject(name_)}),
      credentials_(security::credentials_of(config)),
      config_(config) {
  link_brokers();
  // Setting up TLS is slow, and must not come out of the first command's deadline.
  for (const auto& link : std::span(links_).first(link_count_)) link->await_prepared();
  if (!credentials_) require_own_hall(std::span(links_).first(link_count_));
}

void Bus::link_brokers() {
  for (unsigned index = 0; index < links_.size(); ++index) {
    std::optional<Address> broker;
    if (index < config_.hall.control)
      broker = address_of(config_, control_node(index), Service::nats);
    if (links_[index]) {
      links_[index]->redirect(broker);
    } else if (broker) {
      links_[index] = std::make_unique<BrokerLink>(*broker, credentials_,
                                                   BrokerHall(config_, control_node(index)),
                                                   subjects_, std::bind_front(&Bus::receive, this));
      ++link_count_;
    }
  }
}

// A handler may send on any link, so all must have returned before the first link goes.
Bus::~Bus() {
  stop_listening();
  links_ = {};
}

void Bus::stop_listening() {
  listening_ = false;
  const std::lock_guard lock(delivering_);
}

void Bus::receive(std::string_view subject, std::string_view bytes) {
  const std::shared_lock lock(delivering_);
  if (!listening_) return;
  if (const std::uint32_t version = version_of(bytes); version != kDeviceProtocolVersion) {
    foreign_version_ = version;
    foreign_at_ = boot_clock();
  }
  auto envelope = decode_envelope(bytes);
  if (!envelope || !is_endpoint_name(envelope->from.name)) return;
  // So that a broker's permissions on subjects decide who may say what.
  if (subject != subject_of(*envelope, name_)) return;
  handler_(envelope->from, std::move(envelope->messages));
}

// A link that is still connecting may never work, so it is used but not counted.
Routes Bus::pick_two() const {
  const std::size_t first = std::hash<std::string>{}(name_);
  const std::size_t count = link_count_;
  Routes routes = 0;
  for (std::size_t step = 0, up = 0; step < count && up < 2; ++step) {
    const std::size_t index = (first % count + step) % count;
    const BrokerLink::Health health = links_[index]->health();
    if (health != BrokerLink::Health::down) routes |= 1U << index;
    if (health == BrokerLink::Health::up) ++up;
  }
  return routes;
}

void Bus::send(Outbox&& outbox) {
  if (const std::unique_lock lock(relinking_, std::try_to_lock); lock && adopt_roster(config_)) {
    link_brokers();
  }
  for (auto& [peer, messages] : outbox) {
    Envelope envelope{.from = {name_, peer.routes == kAnyTwoRoutes ? pick_two() : peer.routes}};
    for (auto next = messages.begin(); next != messages.end();) {
      const auto end = next + std::min(kMessagesPerEnvelope, messages.end() - next);
      envelope.messages.assign(std::move_iterator(next), std::move_iterator(end));
      send_envelope(peer.name, envelope);
      next = end;
    }
  }
}

void Bus::send_envelope(const std::string& to, const Envelope& envelope) {
  const auto bytes = std::make_shared<const std::string>(encode_envelope(envelope));
  const std::string subject = subject_of(envelope, to);
  for (std::size_t index = 0; index < link_count_; ++index) {
    if ((envelope.from.routes >> index & 1U) != 0) links_[index]->publish(subject, bytes);
  }
}

std::uint32_t Bus::foreign_version() const {
  return boot_clock() - foreign_at_.load() < 1min ? foreign_version_.load() : 0;
}

unsigned Bus::brokers_up() const {
  return std::ranges::count(std::span(links_).first(link_count_), BrokerLink::Health::up,
                            &BrokerLink::health);
}

}  // namespace trainline::devices
