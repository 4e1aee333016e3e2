#include "bridge/bridge.h"

#include <fmt/core.h>
#include <boost/asio/signal_set.hpp>
#include <zmq_addon.hpp>

#include <cstring>
#include <map>

#include "bridge/karabo.h"
#include "bridge/source_feed.h"
#include "bridge/user_filter.h"
#include "net/socket_host.h"

namespace trainline::bridge {
namespace {

using Parts = std::vector<zmq::message_t>;
using Pattern = Options::Pattern;

constexpr Duration kBusyTick = 5ms;
constexpr Duration kIdleTick = 50ms;
constexpr Duration kLinger = 10s;
// A fetched train serves other clients for this long, so that builders send it only once.
constexpr Duration kFreshFor = 100ms;
constexpr std::size_t kMostClients = 1024;
constexpr std::size_t kMostEnvelopeParts = 8;
constexpr std::int64_t kMostRequestBytes = 1024;

// With ZMQ_REQ_CORRELATE, a count of the client's requests stands before the empty delimiter.
std::vector<std::string> name_of_request_before(std::vector<std::string> name) {
  std::uint32_t count = 0;
  if (name.size() < 3 || name[name.size() - 2].size() != sizeof count) return name;
  char* const bytes = name[name.size() - 2].data();
  std::memcpy(&count, bytes, sizeof count);
  --count;
  std::memcpy(bytes, &count, sizeof count);
  return name;
}

// One train is fetched at a time, and all clients that wait for it share one copy. No client gets a
// train twice, and at most one or two wait in the socket for a client that has frozen.
class Bridge final : public Node {
 public:
  Bridge(SocketHost& host, const Config& config, const Options& options)
      : host_(host), config_(config), options_(options), socket_(context_, socket_type()) {
    if (options.further) sources_.emplace(host, config, *options.further);
    socket_.set(zmq::sockopt::linger, 0);
    socket_.set(zmq::sockopt::sndhwm, 1);
    socket_.set(zmq::sockopt::maxmsgsize, kMostRequestBytes);
    // A reply that is dropped in silence would leave its client waiting for ever.
    if (options.pattern == Pattern::rep) socket_.set(zmq::sockopt::router_mandatory, true);
    if (options.own_user_only)
      user_filter_.emplace(context_, socket_, security::LocalUsers(config));
    try {
      socket_.bind(options.endpoint);
    } catch (const zmq::error_t& error) {
      throw std::runtime_error(fmt::format("cannot bind {}: {}", options.endpoint, error.what()));
    }
  }

  std::string endpoint() { return socket_.get(zmq::sockopt::last_endpoint); }

  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    if (feed_) feed_->on_message(from, message, payload);
    if (sources_ && !LiveFeed::dials(from)) sources_->on_message(from, message, payload);
  }
  void on_link(NodeId peer, bool up) override {
    if (feed_) feed_->on_link(peer, up);
    if (sources_ && !LiveFeed::dials(peer)) sources_->on_link(peer, up);
  }
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return sources_ && !LiveFeed::dials(from) ? sources_->landing(from, message, size) : Bytes{};
  }

  Duration on_tick() override {
    if (user_filter_) user_filter_->admit();
    if (sources_) sources_->on_tick();
    receive();
    deliver();
    if (is_wanted()) wanted_at_ = host_.now();
    if (!wanted_at_ || host_.now() - *wanted_at_ > kLinger) {
      // Its watch on the builders lapses by itself.
      feed_.reset();
      if (sources_) sources_->cancel();
      fetching_ = false;
      train_.clear();
      clients_.clear();
      return kIdleTick;
    }
    if (!feed_)
      feed_.emplace(host_, config_,
                    LiveFeed::Options{.frames = true, .align = true, .choice = options_.frames});
    feed_->on_tick();
    fetch();
    return kBusyTick;
  }

 private:
  struct Client {
    Parts envelope;  // Empty unless it waits.
    std::uint64_t had = 0;
  };

  [[nodiscard]] zmq::socket_type socket_type() const {
    constexpr std::array kTypes{zmq::socket_type::router, zmq::socket_type::xpub,
                                zmq::socket_type::push};
    return kTypes.at(raw(options_.pattern));
  }

  void receive() {
    if (options_.pattern == Pattern::push) return;
    for (std::size_t turn = 0; turn < kMostClients; ++turn) {
      Parts request;
      if (!zmq::recv_multipart(socket_, std::back_inserter(request), zmq::recv_flags::dontwait)) {
        return;
      }
      const std::string last = request.back().to_string();
      if (options_.pattern == Pattern::pub) {
        // It tells of the first subscriber to a topic, and of the last one's leaving.
        if (last.size() == 1) subscribed_ = last[0] == 1;
      } else if (last == "next" && request.size() <= kMostEnvelopeParts) {
        request.pop_back();
        enrol(std::move(request));
      }
    }
  }

  // A proxy puts many clients behind one connection, so the whole envelope names a client.
  void enrol(Parts envelope) {
    std::vector<std::string> name;
    for (const zmq::message_t& part : envelope) name.push_back(part.to_string());
    const auto before = clients_.find(name_of_request_before(name));
    const bool has_the_newest = before != clients_.end() && before->second.had == fetched_;
    std::erase_if(clients_, [this](const auto& entry) {
      return entry.second.envelope.empty() &&
             (entry.second.had != fetched_ || clients_.size() >= kMostClients);
    });
    if (clients_.size() >= kMostClients) return;
    Client& client = clients_[name];
    client.envelope = std::move(envelope);
    if (has_the_newest) client.had = fetched_;
  }

  bool is_wanted() {
    if (options_.pattern == Pattern::pub) return subscribed_;
    if (options_.pattern == Pattern::push) {
      return (socket_.get(zmq::sockopt::events) & ZMQ_POLLOUT) != 0;
    }
    return std::ranges::any_of(clients_,
                               [](const auto& entry) { return !entry.second.envelope.empty(); });
  }

  void fetch() {
    const LiveTrain* newest = feed_->newest();
    if (fetching_ || newest == nullptr || newest->train == train_id_ || !is_wanted()) return;
    fetching_ = true;
    feed_->next_frames(options_.frames, newest->train - 1, [this](const LiveFrames& frames) {
      if (!sources_) return offer(frames, std::nullopt);
      sources_->gather(frames.train.run, frames.train.train,
                       [this, frames](const std::optional<SourceFeed::Sources>& found) {
                         if (found) return offer(frames, found);
                         fetching_ = false;
                       });
    });
  }

  void offer(const LiveFrames& frames, const std::optional<SourceFeed::Sources>& further) {
    fetching_ = false;
    train_ = encode_train(config_.detector, frames, further);
    train_id_ = frames.train.train;
    fetched_at_ = host_.now();
    ++fetched_;
    if (options_.pattern == Pattern::rep) return deliver();
    send({});
  }

  void deliver() {
    if (train_.empty() || host_.now() - fetched_at_ > kFreshFor) return;
    for (auto& [name, client] : clients_) {
      if (client.envelope.empty() || client.had == fetched_) continue;
      if (!send(client.envelope)) continue;
      client = {.had = fetched_};
    }
  }

  // False if the peer has no room for the train now.
  bool send(std::span<zmq::message_t> envelope) {
    Parts message;
    // A copy shares the bytes.
    for (zmq::message_t& part : envelope) message.emplace_back().copy(part);
    for (zmq::message_t& part : train_) message.emplace_back().copy(part);
    try {
      return zmq::send_multipart(socket_, message, zmq::send_flags::dontwait).has_value();
    } catch (const zmq::error_t& error) {
      if (error.num() != EHOSTUNREACH) throw;
      return true;  // It has left.
    }
  }

  SocketHost& host_;
  const Config& config_;
  const Options& options_;
  zmq::context_t context_;
  zmq::socket_t socket_;
  std::optional<UserFilter> user_filter_;

  std::optional<LiveFeed> feed_;
  std::optional<SourceFeed> sources_;
  std::optional<Instant> wanted_at_;
  std::map<std::vector<std::string>, Client> clients_;
  bool subscribed_ = false;

  bool fetching_ = false;
  std::uint64_t fetched_ = 0;  // How many trains so far.
  Parts train_;
  TrainId train_id_{};
  Instant fetched_at_{};
};

}  // namespace

void serve(const Config& config, const Options& options,
           const std::function<void(const std::string& endpoint)>& on_bound) {
  const auto dials = [&options](NodeId peer) {
    return LiveFeed::dials(peer) ||
           (options.further && (peer.role == Role::control || peer.role == Role::storage));
  };
  SocketHost host(config, SocketHost::new_client(), {.dial = dials});
  boost::asio::signal_set signals(host.context(), SIGTERM, SIGINT);
  signals.async_wait([&host](const boost::system::error_code& error, int /*number*/) {
    if (!error) host.stop();
  });
  Bridge bridge(host, config, options);
  on_bound(bridge.endpoint());
  try {
    host.run(bridge);
  } catch (const zmq::error_t& error) {
    if (error.num() != EINTR) throw;
  }
}

}  // namespace trainline::bridge
