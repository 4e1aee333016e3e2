#include "net/socket_host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <ctime>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <ranges>
#include <set>
#include <utility>

#include "config/addresses.h"
#include "config/roster.h"
#include "net/dialer.h"
#include "net/link.h"
#include "net/listener.h"
#include "net/permissions.h"
#include "net/process_meter.h"
#include "net/workers.h"
#include "protocol/awake_clock.h"
#include "protocol/link_lag.h"

namespace trainline {
namespace {

namespace asio = boost::asio;

// A poll shares a wake-up with a tick, if one comes in time.
constexpr Duration kPollAfter = 40ms;
constexpr Duration kPollWithin = 250ms;
constexpr Duration kDialWithin = 60ms;  // While a link is missing.
// Asio sets a timer that is already due to an absolute time, which libfaketime loses.
constexpr Duration kShortestWait = 50us;
constexpr Duration kTrimEvery = 30s;

constexpr net::Inbox::Limits kFromNodes{SocketHost::kMaxMessageBytes, SocketHost::kMaxPayloadBytes};
constexpr net::Inbox::Limits kFromClients{SocketHost::kMaxClientBytes, SocketHost::kMaxClientBytes};

bool is_grant(const Message& message) {
  return std::holds_alternative<Pull>(message) || std::holds_alternative<PiecePull>(message);
}

// Nodes send too much of these payloads to sign them.
bool carries_frames(const Message& message) {
  return is_bulk(message) || std::holds_alternative<FramesReply>(message) ||
         std::holds_alternative<PeekData>(message);
}

}  // namespace

class SocketHost::Loop final : public net::Link::Owner {
 public:
  Loop(Config config, NodeId self, Options options)
      : config_(std::move(config)), self_(self), options_(std::move(options)) {
    if (self.role != Role::client) {
      listener_.emplace(context_, config_, self, std::bind_front(&Loop::on_connected, this));
    }
    add_dialers();
    spdlog::debug("{} will call {} peers", node_name(self), dialers_.size());
  }

  void run(Node& node) {
    check(node_ == nullptr, "a host runs once");
    node_ = &node;
    asio::post(context_, [this] {
      poll();
      tick();
    });
    try {
      context_.run();
    } catch (...) {
      wind_up();
      throw;
    }
    wind_up();
  }

  void tick_within(Duration wait) { bring_forward(next_tick_, wait); }

  void send(NodeId to, const Message& message, Bytes payload) {
    if (to == self_) return send_to_self(message, std::move(payload));
    const auto peer = peers_.find(to);
    if (peer == peers_.end()) return;
    const std::string encoded = encode_message(message);
    check(encoded.size() <= kMaxMessageBytes && payload.size() <= kMaxPayloadBytes,
          "a frame is within the size limits");
    const bool bulk = is_bulk(message);
    if (bulk) count_bulk(bulk_sent_, payload);
    if (is_grant(message)) peer->second.for_bulk().note_grant();
    net::Link& link = bulk ? peer->second.for_bulk() : *peer->second.links.front();
    if (!payload.empty() && link.is_at_rest()) watched_.insert(to);
    link.send({.message = encoded,
               .payload = std::move(payload),
               .checked = bulk,
               .signs_payload = self_.role == Role::client || !carries_frames(message)});
  }

  [[nodiscard]] bool linked(NodeId peer) const { return peer == self_ || peers_.contains(peer); }

  [[nodiscard]] Path path_from(NodeId peer) const {
    const auto found = peers_.find(peer);
    if (found == peers_.end()) return {};
    // Only the sender of bytes times round trips, and this end sends only messages.
    Path path = found->second.for_bulk().path();
    path.round_trip = std::min(path.round_trip, found->second.links.front()->path().round_trip);
    return path;
  }

  void limit_window(NodeId peer, std::size_t bytes) {
    if (const auto found = peers_.find(peer); found != peers_.end()) {
      found->second.for_bulk().limit_window(bytes);
    }
  }

  [[nodiscard]] const LinkLag& lag() const { return lag_; }
  [[nodiscard]] const Config& config() const { return config_; }
  [[nodiscard]] NodeId self() const { return self_; }
  // A node asks many times for each message, and is told the same each time.
  Instant now() {
    return event_time_ ? *event_time_ : clock_.read(std::chrono::steady_clock::now());
  }
  std::uint64_t random() { return random_(); }
  asio::io_context& context() { return context_; }
  net::ProcessMeter& meter() { return meter_; }
  net::Workers& workers() { return workers_; }

 private:
  struct Peer {
    std::vector<std::shared_ptr<net::Link>> links;  // By lane. If one breaks, all are closed.
    std::uint64_t order = 0;                        // Among accepted connections.
    security::Rank rank{};
    std::string host;  // Of a front-end: where it belonged as it was linked.

    [[nodiscard]] net::Link& for_bulk() const { return *links.back(); }
  };

  struct Alarm {
    asio::steady_timer timer;
    void (Loop::*ring)() = nullptr;
    Instant at = Instant::max();  // By the real clock.
  };

  void add_dialers() {
    for (const NodeId peer : config_.nodes()) {
      if (peer == self_ || !(options_.dial ? options_.dial(peer) : dials(self_, peer))) continue;
      net::Dialer::Hooks hooks;
      hooks.on_connected = [this, peer](net::Connections connections) {
        on_connected(peer, std::move(connections), 0, security::Rank::node);
      };
      if (options_.on_dial_failed) hooks.on_failed = std::bind_front(options_.on_dial_failed, peer);
      if (options_.on_dial_progress) {
        hooks.on_progress = std::bind_front(options_.on_dial_progress, peer);
      }
      dialers_.try_emplace(peer, context_, config_, self_, peer, std::move(hooks));
    }
    may_lack_links_ = true;
  }

  void follow_roster() {
    spdlog::log(self_.role == Role::client ? spdlog::level::debug : spdlog::level::info,
                "the hall now has {} builders, {} storage nodes and {} control nodes",
                config_.hall.builders, config_.hall.storage, config_.hall.control);
    node_->on_roster();
    std::vector<NodeId> gone;
    for (auto& [peer, dialer] : dialers_) {
      if (dialer.redirect(config_)) gone.push_back(peer);
    }
    std::ranges::remove_copy_if(peers_ | std::views::keys, std::back_inserter(gone),
                                std::bind_front(&Loop::belongs, this));
    for (const auto& [id, peer] : peers_) {
      if (peer.host != frontends_host(id)) gone.push_back(id);
    }
    for (const NodeId peer : gone) {
      if (peers_.contains(peer)) on_broken(peer, "it has moved, or left the hall");
    }
    add_dialers();
  }

  // A node that has been dropped goes on as it was, until it is stopped.
  bool take_news(const RosterNews& news) {
    const Roster& roster = news.roster;
    const bool is_old = news.identity == news_identity_ && roster.revision <= news_revision_;
    const bool is_counted =
        self_.role == Role::builder || self_.role == Role::storage || self_.role == Role::control;
    if (!options_.follows_roster || is_old || (is_counted && !roster.members.contains(self_)))
      return false;
    if (is_replaced_in(roster)) return false;
    news_identity_ = news.identity;
    news_revision_ = roster.revision;
    post_roster(config_, roster);
    bring_forward(next_poll_, {});
    return true;
  }

  // A front-end must not take the other machine's host for its own, or it would be let in as that.
  [[nodiscard]] bool is_replaced_in(const Roster& roster) const {
    const auto own = roster.members.find(self_);
    return own != roster.members.end() &&
           (!own->second.spare.empty() || config_.stand_ins.contains(self_)) &&
           own->second.present_host() != frontends_host(self_);
  }

  [[nodiscard]] std::string frontends_host(NodeId node) const {
    return node.role == Role::frontend && config_.has(node) ? address_of(config_, node).host : "";
  }

  [[nodiscard]] bool belongs(NodeId peer) const {
    return peer.role == Role::client || config_.has(peer);
  }

  void bring_forward(Alarm& alarm, Duration wait) {
    const Instant real = std::chrono::steady_clock::now();
    const Instant at = real + std::max(wait, kShortestWait);
    if (at >= alarm.at) return;
    alarm.at = at;
    clock_.read(real);  // The sleep so far is judged by the last plan.
    clock_.set_alarm(std::min(next_tick_.at, next_poll_.at));
    alarm.timer.expires_at(at);
    alarm.timer.async_wait([this, &alarm, at](net::ErrorCode cancelled) {
      if (!cancelled && alarm.at == at) (this->*alarm.ring)();
    });
  }

  void tick() {
    if (next_tick_.at != Instant::max())
      meter_.note_wake(std::chrono::steady_clock::now() - next_tick_.at);
    next_tick_.at = Instant::max();
    if (now() - polled_ >= kPollAfter) poll();
    event_time_ = now();
    const Duration rest = node_->on_tick();
    event_time_.reset();
    tick_within(rest);
  }

  void poll() {
    const Instant time = polled_ = now();
    next_poll_.at = Instant::max();
    bring_forward(next_poll_, kPollWithin);
    if (adopt_roster(config_)) follow_roster();
    if (listener_) listener_->poll(time);
    break_faulty_links();
    std::erase_if(watched_, [this](NodeId id) {
      const Peer& peer = peers_.at(id);
      peer.for_bulk().collect_loans();
      return std::ranges::all_of(peer.links, &net::Link::is_at_rest);
    });
    if (time - trimmed_ >= kTrimEvery) {
      trimmed_ = time;
      workers_.offload(Pool::read, trim_recycled_buffers, {});
    }
    if (!std::exchange(may_lack_links_, false)) return;
    for (auto& [peer, dialer] : dialers_) {
      if (peers_.contains(peer)) continue;
      may_lack_links_ = true;
      if (!belongs(peer)) continue;
      dialer.poll(time);
      bring_forward(next_poll_, kDialWithin);
    }
  }

  // A connection that carries bytes is timed far more often than one that carries messages.
  void time_round_trips(NodeId id) {
    if (id == self_ || id.role == Role::client || !lag_.is_due(id, now())) return;
    const Peer& peer = peers_.at(id);
    // It counts too, or one slow machine could pass for the usual.
    if (!peer.for_bulk().leaves_machine()) return lag_.note(id, 0ns, 0ns, now());
    for (const auto& link : peer.links) {
      const net::Sending sending = link->sending();
      lag_.note(id, sending.round_trip, sending.deviation, now());
    }
  }

  bool hears_machine_of(const net::Link& link) {
    return std::ranges::any_of(peers_, [&](const auto& peer) {
      return std::ranges::any_of(peer.second.links,
                                 [&](const auto& other) { return other->hears_machine_of(link); });
    });
  }

  void break_faulty_links() {
    std::map<NodeId, std::string_view> faults;
    const Instant real = std::chrono::steady_clock::now();
    for (const NodeId id : watched_) {
      const Peer& peer = peers_.at(id);
      const std::uint64_t messages = peer.links.front()->messages_received();
      for (const auto& link : peer.links) {
        const auto is_heard = [&] { return hears_machine_of(*link); };
        if (const auto fault = link->find_fault(real, messages, is_heard))
          faults.emplace(id, *fault);
      }
    }
    for (const auto& [peer, cause] : faults) on_broken(peer, cause);
  }

  void on_connected(NodeId peer, net::Connections connections, std::uint64_t order,
                    security::Rank rank) {
    if (!belongs(peer)) return;  // It left the roster during the handshake.
    if (const auto old = peers_.find(peer); old != peers_.end()) {
      // After a pause, calls that the peer has given up are still waiting to be read.
      if (order < old->second.order) return;
      on_broken(peer, "it has called again");
    }
    auto& links =
        peers_.emplace(peer, Peer{{}, order, rank, frontends_host(peer)}).first->second.links;
    watched_.insert(peer);
    const auto open = [&](net::Connection connection) {
      const auto limits = peer.role == Role::client ? kFromClients : kFromNodes;
      links.emplace_back(std::make_shared<net::Link>(*this, peer, std::move(connection), limits))
          ->start();
    };
    open(std::move(connections.messages));
    if (connections.bulk) {
      net::widen_send_buffer(connections.bulk->socket.native_handle());
      open(std::move(*connections.bulk));
      if (config_.hall.shared_memory && same_host(config_, self_, peer)) {
        links.back()->share_memory(shared_bytes_);
      }
    }
    spdlog::debug("link to {} is up", node_name(peer));
    node_->on_link(peer, true);
  }

  void on_broken(NodeId peer, std::string_view cause) override {
    for (const auto& link : peers_.at(peer).links) link->close();
    peers_.erase(peer);
    watched_.erase(peer);
    may_lack_links_ = true;
    if (dialers_.contains(peer)) bring_forward(next_poll_, kPollAfter / 2);
    const bool routine = self_.role == Role::client || peer.role == Role::client;
    spdlog::log(routine ? spdlog::level::debug : spdlog::level::info, "link to {} is down: {}",
                node_name(peer), cause);
    node_->on_link(peer, false);
  }

  [[nodiscard]] bool may_send(NodeId from, const Message& message) const {
    return from.role != Role::client || from == self_ ||
           peers_.at(from).rank >= net::rank_needed_for(message);
  }

  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return may_send(from, message) ? node_->landing(from, message, size) : Bytes{};
  }

  void deliver(NodeId from, const Message& message, const Bytes& payload) override {
    if (!may_send(from, message)) {
      if (const auto refusal = net::refusal_of(message)) send(from, *refusal, {});
    } else if (std::holds_alternative<StatusRequest>(message)) {
      send(from, StatusReply{status()}, {});
    } else if (const auto* news = std::get_if<RosterNews>(&message)) {
      if (take_news(*news)) node_->on_message(from, message, payload);
    } else {
      if (is_bulk(message)) count_bulk(bulk_received_, payload);
      event_time_ = now();
      time_round_trips(from);
      node_->on_message(from, message, payload);
      event_time_.reset();
      if (std::holds_alternative<ReloadRequest>(message)) bring_forward(next_poll_, {});
    }
  }

  void send_to_self(const Message& message, Bytes payload) {
    to_self_.emplace_back(message, std::move(payload));
    asio::post(context_, [this] {
      auto [next, bytes] = std::move(to_self_.front());
      to_self_.pop_front();
      const Bytes place = bytes.empty() ? Bytes{} : landing(self_, next, bytes.size());
      if (!place.empty()) {
        check(place.size() == bytes.size(), "a landing has the size of its payload");
        std::memmove(place.data(), bytes.data(), bytes.size());
        bytes = place;
      }
      deliver(self_, next, bytes);
    });
  }

  void count_bulk(std::uint64_t& bytes, const Bytes& payload) {
    bytes += payload.size();
    bulk_moved_at_ = std::chrono::system_clock::now();
  }

  std::string status() {
    nlohmann::json status{
        {"name", node_name(self_)},
        {"role", role_name(self_.role)},
        {"pid", getpid()},
        {"time", to_seconds(WallTime{std::chrono::system_clock::now()})},
        {"uptime_s", to_seconds(std::chrono::steady_clock::now() - born_)},
        {"cpu_s", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
        {"lag_s", to_seconds(lag_.usual(now()))},
        {"bulk",
         {{"sent_bytes", bulk_sent_},
          {"received_bytes", bulk_received_},
          {"last_at", to_seconds(bulk_moved_at_)}}},
    };
    net::ProcessMeter::describe(status);
    node_->describe(status);
    if (config_.hall.shared_memory) status["shared_memory_bytes"] = shared_bytes_;
    if (const std::string split = find_split(); !split.empty()) {
      status["warnings"].push_back("The hall is split: " + split + ".");
    }
    // A warning may quote a path that is not UTF-8.
    return status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }

  [[nodiscard]] std::string find_split() const {
    for (const auto& [peer, dialer] : dialers_) {
      if (!dialer.split().empty())
        return fmt::format("at {}, {}", address_of(config_, peer).host, dialer.split());
    }
    return listener_ ? listener_->split() : "";
  }

  // Lets go of all that belongs to the node, which is destroyed before the host is.
  void wind_up() {
    if (listener_) listener_->close();
    for (const auto& [id, peer] : peers_) {
      for (const auto& link : peer.links) link->finish();
    }
    peers_.clear();
    watched_.clear();
    workers_.stop();
    to_self_.clear();
  }

  Config config_;
  const NodeId self_;
  const Options options_;
  const Instant born_ = std::chrono::steady_clock::now();
  Node* node_ = nullptr;
  AwakeClock clock_;
  net::ProcessMeter meter_;
  std::optional<Instant> event_time_;  // While the node handles a message or a tick.
  std::mt19937_64 random_{std::uint64_t{std::random_device{}()} << 32U | std::random_device{}()};

  asio::io_context context_{1};
  Alarm next_tick_{asio::steady_timer(context_), &Loop::tick};
  Alarm next_poll_{asio::steady_timer(context_), &Loop::poll};
  net::Workers workers_{context_};
  std::optional<net::Listener> listener_;
  std::map<NodeId, net::Dialer> dialers_;
  std::uint64_t shared_bytes_ = 0;  // Received through shared memory.
  std::map<NodeId, Peer> peers_;
  LinkLag lag_;
  std::set<NodeId> watched_;  // The peers that have a link which is not at rest.
  bool may_lack_links_ = true;
  std::deque<std::pair<Message, Bytes>> to_self_;
  std::uint64_t news_identity_ = 0;  // Of the last roster that was taken.
  std::uint64_t news_revision_ = 0;
  std::uint64_t bulk_sent_ = 0;
  std::uint64_t bulk_received_ = 0;
  WallTime bulk_moved_at_{};
  Instant polled_{};
  Instant trimmed_ = now();
};

SocketHost::SocketHost(const Config& config, NodeId self, const Options& options)
    : loop_(std::make_unique<Loop>(config, self, options)) {}
SocketHost::SocketHost(const Config& config, NodeId self) : SocketHost(config, self, {}) {}
SocketHost::~SocketHost() = default;

NodeId SocketHost::new_client() { return {Role::client, std::random_device{}()}; }

void SocketHost::run(Node& node) { loop_->run(node); }
void SocketHost::stop() { context().stop(); }
void SocketHost::post(std::function<void()> task) { asio::post(context(), std::move(task)); }
asio::io_context& SocketHost::context() { return loop_->context(); }

const Config& SocketHost::config() const { return loop_->config(); }
NodeId SocketHost::self() const { return loop_->self(); }
Instant SocketHost::now() { return loop_->now(); }
WallTime SocketHost::wall() { return std::chrono::system_clock::now(); }
std::uint64_t SocketHost::random() { return loop_->random(); }
Host::CpuUse SocketHost::take_cpu_use() { return loop_->meter().take(); }
void SocketHost::tick_within(Duration wait) { loop_->tick_within(wait); }
bool SocketHost::linked(NodeId peer) const { return loop_->linked(peer); }
Host::Path SocketHost::path_from(NodeId peer) const { return loop_->path_from(peer); }
Duration SocketHost::lag_of(NodeId peer) { return loop_->lag().of(peer, now()); }
Duration SocketHost::usual_lag() { return loop_->lag().usual(now()); }
void SocketHost::limit_window(NodeId peer, std::size_t bytes) { loop_->limit_window(peer, bytes); }

void SocketHost::send(NodeId to, const Message& message, Bytes payload) {
  loop_->send(to, message, std::move(payload));
}

void SocketHost::offload(Pool pool, std::function<void()> work, Done done) {
  loop_->workers().offload(pool, std::move(work), std::move(done));
}

}  // namespace trainline
