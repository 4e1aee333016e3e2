#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "config/config.h"
#include "protocol/hash_map.h"
#include "protocol/node.h"
#include "protocol/transfer/port_credit.h"
#include "protocol/transfer/repair_budget.h"

namespace trainline {

// Decides who may send which bytes to this node. A stream is one fragment or piece from one sender.
// Only a few senders have a turn at once (port_credit.h). The lowest key goes first, which is the
// oldest train, and then the lowest sender. So builders take their modules in the same order, and
// seldom meet at a front-end. Grants belong to their stream, so none can leak.
//
// What is read from storage comes in no order of trains. So there the lowest key goes first only
// among the streams of one second, or a new run's would wait for as long as an old one is read.
//
// Beside the beam, all repair together owes a quarter of one sender's credit at most. While the
// beam has bytes due, repair also keeps to a budget (repair_budget.h), and within that it goes
// first.
template <class Key>
class GrantScheduler {
 public:
  GrantScheduler(Host& host, const NetworkConfig& network)
      : host_(host), credit_(host, network.port_queue_bytes) {}

  // The sender has `available` bytes of the stream. A new stream starts at `from`.
  void want(NodeId from_node, const Key& key, std::uint32_t from, std::uint32_t available) {
    Sender& sender = senders_[from_node];
    const auto [entry, is_new] = sender.streams.try_emplace(key, Stream{from, from, 0});
    Stream& stream = entry->second;
    if (kHasCohorts && is_new && is_repair(from_node)) {
      stream.cohort = std::chrono::floor<std::chrono::seconds>(host_.now());
    }
    stream.available = std::max(stream.available, available);
    if (stream.granted < stream.available) sender.wanted.insert(place_of(stream, key));
  }

  // Whether these are the stream's next bytes, and were granted.
  [[nodiscard]] bool expects(NodeId sender, const Key& key, std::uint32_t offset,
                             std::size_t size) const {
    const Stream* stream = find(sender, key);
    return stream != nullptr && offset == stream->received && size <= stream->granted - offset;
  }

  // Returns the part of `bytes`, which begin at `offset`, that continues the stream. When a stream
  // is begun again, bytes of its earlier grants may still come, and they are cut differently.
  Bytes accept(NodeId from, const Key& key, std::uint32_t offset, const Bytes& bytes) {
    const Stream* found = find(from, key);
    if (found == nullptr || offset > found->received) return {};
    const std::size_t end = std::min<std::size_t>(offset + bytes.size(), found->granted);
    if (end <= found->received) return {};
    Bytes fresh = bytes.slice(found->received - offset, end - found->received);
    Sender& sender = senders_.at(from);
    sender.streams.at(key).received = end;
    sender.owed -= fresh.size();
    sender.heard = host_.now();
    credit_.arrived(from, fresh.size());
    if (!is_repair(from)) budget_.note_beam(fresh.size());
    return fresh;
  }

  void forget(NodeId from, const Key& key) {
    const auto entry = senders_.find(from);
    if (entry == senders_.end()) return;
    Sender& sender = entry->second;
    if (const auto stream = sender.streams.extract(key)) {
      sender.owed -= stream.mapped().granted - stream.mapped().received;
      sender.wanted.erase(place_of(stream.mapped(), key));
    }
    if (sender.streams.empty()) senders_.erase(entry);
  }

  // Calls `send(sender, grant)` for each grant that fits now. `send` must not call the scheduler.
  template <class Send>
  void grant(Send&& send) {
    Round round{.now = host_.now(), .patience = credit_.patience(bytes_in_flight())};
    waiting_.clear();
    for (auto& entry : senders_) {
      const Sender& sender = entry.second;
      // A silent sender loses its turn, and gets no more until it has sent what it owes.
      if (sender.owed > 0 && round.now - sender.heard > round.patience) continue;
      round.owed += sender.owed;
      round.debtors += sender.owed > 0 ? 1 : 0;
      if (is_repair(entry.first)) {
        round.repair_owed += sender.owed;
      } else {
        round.beam_waiting += sender.wanted.empty() ? 0 : 1;
        round.beam_is_due |= sender.owed > 0 || !sender.wanted.empty();
        beam_until_ = round.now + kBeamLingers;
      }
      if (!sender.wanted.empty()) waiting_.push_back(&entry);
    }
    const bool has_beam = round.now < beam_until_;
    budget_.earn(round.now, {credit_.bytes_per_s(), credit_.bytes_per_sender(), round.beam_waiting,
                             round.beam_is_due});
    const auto goes_after = [has_beam](const Entry* a, const Entry* b) {
      return place_in_line(*b, has_beam) < place_in_line(*a, has_beam);
    };
    std::ranges::make_heap(waiting_, goes_after);

    // Those ahead in the line keep their place even if they can be granted nothing now. A sender
    // that is further back is then not topped up, and so gives up its turn.
    unsigned ahead = 0;
    bool goes_on = false;  // The last sender is still at the back, outside the heap.
    while (!waiting_.empty()) {
      if (!std::exchange(goes_on, false)) std::ranges::pop_heap(waiting_, goes_after);
      auto& [node, sender] = *waiting_.back();
      const Stream& stream = sender.streams.at(sender.next());
      const std::size_t most = credit_.bytes_per_sender();
      const std::uint32_t size = next_size(sender);
      if (has_beam && is_repair(node) && repair_must_wait(round, size, most)) {
        waiting_.pop_back();
        continue;
      }
      const bool has_turn =
          ahead < credit_.senders() && (sender.owed > 0 || round.debtors < credit_.senders());
      if (!has_turn && round.owed + size > credit_.harmless_bytes()) break;
      if (sender.owed + size > most) {
        ++ahead;
        waiting_.pop_back();
        continue;
      }
      give(*waiting_.back(), size, round, send);
      if (sender.wanted.empty()) {
        waiting_.pop_back();
      } else if (has_turn && size == stream.available && size < kSmallStream) {
        goes_on = true;
      } else {
        std::ranges::push_heap(waiting_, goes_after);
      }
    }
    credit_.set_debtors(round.debtors);
  }

  // Calls `send(sender, grant, is_queued)` with a grant of no bytes for each storage node. One is
  // queued while it waits for a grant, or while bytes that were granted before its own are due.
  template <class Send>
  void reassure(Send&& send) const {
    const std::uint64_t settled = granted_ - bytes_in_flight();
    for (const auto& [node, sender] : senders_) {
      if (!is_repair(node)) continue;
      const auto& [key, stream] =
          *std::ranges::min_element(sender.streams, {}, [](const auto& it) { return it.first; });
      send(node, Grant<Key>{key, stream.granted, 0},
           sender.owed == 0 || settled < sender.granted_before);
    }
  }

  // Whether the sender waits for a grant, or bytes that were granted before its own are still due.
  [[nodiscard]] bool is_in_line(NodeId node) const {
    const auto found = senders_.find(node);
    if (found == senders_.end()) return false;
    const Sender& sender = found->second;
    return sender.owed == 0 ? !sender.wanted.empty()
                            : granted_ - bytes_in_flight() < sender.granted_before;
  }

  Duration take_busy_time() { return credit_.take_busy_time(); }
  [[nodiscard]] bool has_streams(NodeId sender) const { return senders_.contains(sender); }
  [[nodiscard]] std::uint64_t bytes_in_flight() const {
    std::uint64_t total = 0;
    for (const auto& [node, sender] : senders_) total += sender.owed;
    return total;
  }

 private:
  // A sender keeps its turn after a whole stream under this size, since its next may be small too.
  // Otherwise each would cost a round trip and a wake-up at both ends.
  static constexpr std::uint32_t kSmallStream = 128 << 10;
  static constexpr Duration kBeamLingers = 250ms;  // It bridges the gaps between trains.

  struct Stream {
    std::uint32_t received = 0;
    std::uint32_t granted = 0;
    std::uint32_t available = 0;
    Instant cohort{};  // From storage: the second in which it began.
  };
  // Fragments never come from storage, so their many comparisons are spared the cohort.
  static constexpr bool kHasCohorts = !std::is_same_v<Key, TrainKey>;
  using Place = std::conditional_t<kHasCohorts, std::pair<Instant, Key>, Key>;
  static Place place_of(const Stream& stream, const Key& key) {
    if constexpr (kHasCohorts) {
      return {stream.cohort, key};
    } else {
      return key;
    }
  }
  static const Key& key_of(const Key& place) { return place; }
  static const Key& key_of(const std::pair<Instant, Key>& place) { return place.second; }
  struct Sender {
    HashMap<Key, Stream> streams;
    std::set<Place> wanted;  // The streams with bytes that have not been granted.
    std::uint64_t owed = 0;
    std::uint64_t granted_before = 0;  // To all senders, before its latest grant.
    Instant heard{};

    [[nodiscard]] const Key& next() const { return key_of(*wanted.begin()); }
  };
  using Entry = std::pair<const NodeId, Sender>;
  // What the senders that are not silent owe, during one call of grant().
  struct Round {
    Instant now;
    Duration patience;
    std::uint64_t owed = 0;
    unsigned debtors = 0;
    std::uint64_t repair_owed = 0;
    unsigned beam_waiting = 0;
    bool beam_is_due = false;
  };

  static bool is_repair(NodeId sender) { return sender.role == Role::storage; }

  [[nodiscard]] std::uint32_t next_size(const Sender& sender) const {
    const Stream& stream = sender.streams.at(sender.next());
    return std::min<std::size_t>(stream.available - stream.granted,
                                 std::max<std::size_t>(credit_.bytes_per_sender() / 2, 1));
  }

  template <class Send>
  void give(Entry& entry, std::uint32_t size, Round& round, Send& send) {
    auto& [node, sender] = entry;
    Stream& stream = sender.streams.at(sender.next());
    send(node, Grant<Key>{sender.next(), stream.granted, size});
    if (sender.owed == 0) {
      sender.heard = round.now;
      ++round.debtors;
      credit_.turn_began(node);
    }
    stream.granted += size;
    sender.granted_before = std::exchange(granted_, granted_ + size);
    sender.owed += size;
    round.owed += size;
    if (is_repair(node)) {
      round.repair_owed += size;
      budget_.spend(size);
    }
    if (stream.granted == stream.available) sender.wanted.erase(sender.wanted.begin());
  }

  [[nodiscard]] bool repair_must_wait(const Round& round, std::size_t size,
                                      std::size_t most) const {
    return (round.repair_owed != 0 && round.repair_owed + size > most / 4) ||
           (round.beam_is_due && !budget_.has_some());
  }

  [[nodiscard]] const Stream* find(NodeId from, const Key& key) const {
    const auto sender = senders_.find(from);
    if (sender == senders_.end()) return nullptr;
    const auto stream = sender->second.streams.find(key);
    return stream == sender->second.streams.end() ? nullptr : &stream->second;
  }

  // Beside the beam, repair's senders take turns, or one could wait until it gives up.
  static auto place_in_line(const Entry& entry, bool has_beam) {
    const auto& [node, sender] = entry;
    const Instant turn = has_beam && is_repair(node) ? sender.heard : Instant::max();
    return std::tuple<Instant, const Place&, NodeId>(turn, *sender.wanted.begin(), node);
  }

  Host& host_;
  PortCredit credit_;
  std::map<NodeId, Sender> senders_;
  std::vector<Entry*> waiting_;  // A heap within grant(). It is a member to keep its memory.
  RepairBudget budget_;
  Instant beam_until_{};
  std::uint64_t granted_ = 0;
};

}  // namespace trainline
