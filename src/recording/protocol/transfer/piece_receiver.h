#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "protocol/transfer/grant_scheduler.h"

namespace trainline {

// Pulls offered pieces under byte grants, and checks each against its checksum.
class PieceReceiver {
 public:
  struct Handler {
    std::function<bool(NodeId from, const PieceKey& key)> wanted;
    // A piece has arrived, and the handler owes its PieceAck; or its transfer has failed.
    std::function<void(NodeId from, const PieceKey& key, std::optional<Piece> piece)> ended;
  };

  // Builders' pieces wait, ungranted, while those that are still in use fill `memory_limit`.
  // Those of sources get half of it at most. Each of the two kinds always has room for one piece.
  // Pieces from storage were asked for, and whoever asks bounds them.
  PieceReceiver(Host& host, const NetworkConfig& network, std::uint64_t memory_limit);

  // Offers from a role without a handler are refused.
  void set_handler(Role sender, Handler handler) { handlers_[sender] = std::move(handler); }

  // True if the message was for the receiver.
  bool on_message(NodeId from, const Message& message, const Bytes& payload);
  void on_link(NodeId peer, bool up);
  void on_tick();
  Bytes landing(NodeId from, const Message& message, std::size_t size);

  [[nodiscard]] bool is_idle() const { return transfers_.empty(); }
  [[nodiscard]] std::uint64_t reserved_bytes() const { return (*reserved_)[0] + (*reserved_)[1]; }
  [[nodiscard]] std::uint64_t bytes_in_flight() const { return grants_.bytes_in_flight(); }
  // For how long granted bytes have been on their way since the last call.
  Duration take_busy_time() { return grants_.take_busy_time(); }
  // Without ledgers, which do not grow with the frames.
  [[nodiscard]] std::uint64_t received_bytes() const { return received_bytes_; }
  // Until when `sender` is known not to have been silent.
  [[nodiscard]] Instant last_heard(NodeId sender) const;

 private:
  using Id = std::pair<PieceKey, NodeId>;  // Older trains sort first.
  struct BySender {
    bool operator()(const Id& a, const Id& b) const {
      return std::tie(a.second, a.first) < std::tie(b.second, b.first);
    }
  };
  using Checks = std::list<std::pair<Instant, Id>>;  // In the order in which they are due.
  struct Transfer {
    PieceOffer offer;
    Bytes buffer;                           // Empty while the transfer waits for memory.
    std::weak_ptr<const void> reservation;  // It lasts as long as the buffer.
    Digest received;                        // Its checksum covers the first `summed` bytes.
    std::uint32_t summed = 0;
    bool is_summing = false;
    Instant active;
    std::optional<Checks::iterator> check;  // Once it has a buffer.
  };

  // Of the pieces of new trains.
  struct Sender {
    Instant heard{};
    Instant told{};        // That the disk lags.
    std::set<Id> evicted;  // Last time, unless it has sent a whole piece since.
  };

  void receive(NodeId from, const PieceOffer& offer);
  void receive(NodeId from, const PieceData& data, const Bytes& payload);
  [[nodiscard]] Instant last_progress(NodeId sender, const Transfer& transfer) const;
  void admit(const Id& id, Transfer& transfer);
  void advance(const Id& id, Transfer& transfer);
  void sum_aside(const Id& id, Transfer& transfer);
  void end(Id id, std::optional<Piece> piece);
  void refuse(const Id& id);
  void grant();
  [[nodiscard]] bool has_memory_for(const Id& id) const;
  void evict_silent_senders();
  [[nodiscard]] std::vector<Id> transfers_from(NodeId sender) const;
  [[nodiscard]] bool disk_lags();
  void reassure_storage(Instant now);

  Host& host_;
  GrantScheduler<PieceKey> grants_;
  std::uint64_t memory_limit_;
  // By kind. Buffers give their reservation back on whichever thread drops them.
  using Reserved = std::array<std::atomic<std::uint64_t>, 2>;
  std::shared_ptr<Reserved> reserved_;
  std::map<Role, Handler> handlers_;
  std::map<Id, Transfer, BySender> transfers_;
  Checks checks_;                        // Of whether a transfer stands still.
  std::array<std::set<Id>, 2> waiting_;  // By kind.
  std::map<NodeId, Sender> senders_;
  std::deque<std::pair<Instant, std::weak_ptr<const void>>> handed_on_;  // Until they are written.
  Instant disk_lagged_at_{};
  std::uint64_t received_bytes_ = 0;
  Instant storage_bytes_at_{};
  Instant reassured_at_{};
  std::map<unsigned, Instant> heard_from_storage_;
  std::map<unsigned, Instant> builder_bytes_at_;
};

}  // namespace trainline
