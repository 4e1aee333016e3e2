#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "config/config.h"
#include "protocol/node.h"
#include "protocol/port_gauge.h"

namespace trainline {

// Decides who may send how many bytes to this node, so that they never overfill the switch's queue
// for its port. A stream is one fragment or piece from one sender. Senders take turns,
// and each sender's streams go in key order. Grants belong to their stream, so none can leak.
template <class Key>
class GrantScheduler {
 public:
  struct Grant {
    NodeId sender;
    Key key;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  // Grants of `unit` bytes or more are multiples of it.
  GrantScheduler(Host& host, const NetworkConfig& network, std::size_t unit)
      : host_(host),
        far_(window(network.port_queue_bytes / 4 * 3, network.port_queue_bytes / 8, unit,
                    host.self().role == Role::client ? kClientsWire
                                                     : kQueuesOnWire * network.port_queue_bytes)),
        near_(window(network.port_queue_bytes == 0 ? 0 : kNearWindow, kLargestGrant, unit, 0)) {}

  // Lets bytes queue for this long on their way, to fill a path whose round trips vary.
  void set_leeway(Duration leeway) { far_.gauge.set_leeway(leeway); }

  // The sender has `available` bytes of the stream. A new stream starts at `from`.
  void want(NodeId sender, const Key& key, std::uint32_t from, std::uint32_t available) {
    auto [entry, is_new] = senders_.try_emplace(sender);
    if (is_new) entry->second.near = host_.is_near(sender);
    Stream& stream = entry->second.streams.try_emplace(key, Stream{from, from, 0}).first->second;
    stream.available = std::max(stream.available, available);
  }

  // Whether these are the stream's next bytes, and were granted.
  [[nodiscard]] bool expects(NodeId sender, const Key& key, std::uint32_t offset,
                             std::size_t size) const {
    const auto entry = senders_.find(sender);
    if (entry == senders_.end()) return false;
    const auto stream = entry->second.streams.find(key);
    return stream != entry->second.streams.end() && size > 0 && offset == stream->second.received &&
           size <= stream->second.granted - offset;
  }

  // Call only for bytes that are expected.
  void arrived(NodeId sender, const Key& key, std::size_t size) {
    Sender& state = senders_.at(sender);
    state.streams.at(key).received += size;
    state.owed -= size;
    Window& window = state.near ? near_ : far_;
    window.arrived += size;
    window.active = host_.now();
    window.gauge.arrived(size);
    if (state.asked) window.gauge.timed(window.active - *std::exchange(state.asked, std::nullopt));
    state.stir(window.active, window);
  }

  void forget(NodeId sender, const Key& key) {
    const auto entry = senders_.find(sender);
    if (entry == senders_.end()) return;
    auto& streams = entry->second.streams;
    if (const auto stream = streams.find(key); stream != streams.end()) {
      entry->second.owed -= stream->second.granted - stream->second.received;
      streams.erase(stream);
    }
    if (streams.empty()) senders_.erase(entry);
  }

  // Calls `send` with each grant that fits now. `send` must not call the scheduler.
  template <class Send>
  void grant(Send&& send) {
    const Instant now = host_.now();
    grant_within(far_, false, now, send);
    grant_within(near_, true, now, send);
  }

  [[nodiscard]] std::uint64_t bytes_in_flight() const {
    std::uint64_t total = 0;
    for (const auto& [node, sender] : senders_) total += sender.owed;
    return total;
  }

 private:
  // Within one machine there is no port to protect, and small grants only cost CPU.
  static constexpr std::size_t kNearWindow = 32 << 20;
  static constexpr std::size_t kLargestGrant = 4 << 20;
  static constexpr Duration kWriteOff = 100ms;
  // Senders that all stall and wake together would put these bytes in the queue after all. That
  // costs a client little, and the beam a TCP timeout.
  static constexpr std::uint64_t kQueuesOnWire = 2;
  static constexpr std::uint64_t kClientsWire = 16 << 20;

  struct Window {
    std::uint64_t size = 0;
    std::uint32_t grant = 0;
    std::uint32_t double_grant = 0;  // Fewer fit the window, so they fill the port less evenly.
    PortGauge gauge;
    std::uint64_t arrived = 0;
    Instant active{};  // When bytes last arrived.
  };
  struct Stream {
    std::uint32_t received = 0;
    std::uint32_t granted = 0;
    std::uint32_t available = 0;
  };
  struct Sender {
    std::map<Key, Stream> streams;
    bool near = false;
    std::uint64_t owed = 0;
    std::uint64_t turn = 0;
    Instant heard{};
    std::optional<Instant> asked;  // When it came to owe bytes, until the first of them arrive.

    std::uint64_t arrived_when_heard = 0;

    void stir(Instant now, const Window& window) {
      heard = now;
      arrived_when_heard = window.arrived;
    }
    // A silent sender's bytes are not in the port's queue if that has been idle, or has turned over
    // twice. They then stop counting, and the sender gets no more until it has sent them.
    [[nodiscard]] bool written_off(Instant now, const Window& window) const {
      return owed > 0 && now - heard > kWriteOff &&
             ((window.arrived - arrived_when_heard) / 2 > window.size ||
              now - std::max(heard, window.active) > 2 * kWriteOff);
    }
    auto first_wanted() {
      return std::ranges::find_if(
          streams, [](const auto& entry) { return entry.second.granted < entry.second.available; });
    }
  };

  static Window window(std::size_t size, std::size_t grant, std::size_t unit, std::uint64_t wire) {
    if (size == 0) return {UINT64_MAX / 2, UINT32_MAX, UINT32_MAX, {UINT64_MAX / 2, 0}};
    const auto rounded = [unit](std::size_t bytes) {
      bytes = std::clamp<std::size_t>(bytes, 1, kLargestGrant);
      return static_cast<std::uint32_t>(bytes >= unit ? bytes / unit * unit : bytes);
    };
    return {size, rounded(grant), rounded(2 * grant), {size, wire}};
  }

  template <class Send>
  void grant_within(Window& window, bool near, Instant now, Send& send) {
    std::uint64_t in_flight = 0;
    for (const auto& [node, sender] : senders_) {
      if (sender.near == near && !sender.written_off(now, window)) in_flight += sender.owed;
    }
    window.gauge.update(now, in_flight);
    const std::uint32_t most = window.gauge.is_fast() ? window.double_grant : window.grant;
    while (window.gauge.fits(most)) {
      const auto due = next_sender(window, near, now);
      if (due == senders_.end()) return;
      due->second.turn = ++turns_;
      const auto next = due->first.role == Role::builder ? oldest_builder(due, window, now) : due;
      Sender& sender = next->second;
      auto& [key, stream] = *sender.first_wanted();
      const std::uint32_t size = std::min(most, stream.available - stream.granted);
      send(Grant{next->first, key, stream.granted, size});
      if (sender.owed == 0) {
        sender.stir(now, window);
        sender.asked = now;
      }
      stream.granted += size;
      sender.owed += size;
      window.gauge.granted(size);
    }
  }

  // Whoever owes least goes first, so that a slow sender cannot soak up the window.
  auto next_sender(const Window& window, bool near, Instant now) {
    auto best = senders_.end();
    for (auto it = senders_.begin(); it != senders_.end(); ++it) {
      Sender& sender = it->second;
      if (sender.near != near || sender.written_off(now, window)) continue;
      const bool ahead =
          best == senders_.end() ||
          std::pair(sender.owed, sender.turn) < std::pair(best->second.owed, best->second.turn);
      if (ahead && sender.first_wanted() != sender.streams.end()) best = it;
    }
    return best;
  }

  // Builders pool their turns for the oldest train. All storage nodes then work on the same trains,
  // and none runs ahead with trains that another is far from finishing.
  auto oldest_builder(std::map<NodeId, Sender>::iterator due, const Window& window, Instant now) {
    auto best = due;
    for (auto it = senders_.begin(); it != senders_.end(); ++it) {
      Sender& sender = it->second;
      if (it->first.role != Role::builder || sender.near != due->second.near ||
          sender.owed != due->second.owed || sender.written_off(now, window)) {
        continue;
      }
      const auto wanted = sender.first_wanted();
      if (wanted != sender.streams.end() && wanted->first < best->second.first_wanted()->first) {
        best = it;
      }
    }
    return best;
  }

  Host& host_;
  Window far_;
  Window near_;
  std::map<NodeId, Sender> senders_;
  std::uint64_t turns_ = 0;
};

}  // namespace trainline
