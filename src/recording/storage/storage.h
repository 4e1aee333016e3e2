#pragma once

#include <set>

#include "protocol/mirror/catalog_mirror.h"
#include "storage/catalog_guard.h"
#include "storage/folder_ownership.h"
#include "storage/pace_meter.h"
#include "storage/piece_server.h"
#include "storage/rebuilder.h"
#include "storage/reconciler.h"
#include "storage/room.h"
#include "storage/salvage.h"

namespace trainline {

// Takes builders' pieces, and acknowledges each only once it is fsynced.
class Storage : public Node {
 public:
  Storage(Host& host, const Config& config, LabelledShelf& disk);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return receiver_.landing(from, message, size);
  }
  void set_draining(bool draining) override;
  void on_roster() override { must_check_everything_ = true; }
  void describe(nlohmann::json& status) override;
  [[nodiscard]] const Catalog& catalog() const { return mirror_.catalog(); }

 private:
  Duration tick();
  [[nodiscard]] bool wants(const PieceKey& key);
  [[nodiscard]] bool may_store(const PieceKey& key);  // If it has the room.
  [[nodiscard]] bool is_open_for(const PieceKey& key);
  void take(NodeId builder, Piece piece);
  // The same two, for constants that a client imports.
  [[nodiscard]] bool wants_import(const PieceKey& key) const;
  void take_import(NodeId client, Piece piece);
  void on_stored(const PieceKey& key);
  // The catalog may have changed anywhere.
  void review_everything();
  void doubt_disks();
  [[nodiscard]] FolderState folder_state() const;
  // The catalog is trusted, and the folder is this node's own.
  [[nodiscard]] bool may_act() const;
  [[nodiscard]] bool ration(const PieceInfo& piece);
  void tell_senders_of_room();
  void measure_room();
  void probe_disk();
  void follow_disks();
  void follow_drain(const std::vector<RangeKey>& on_shelf);
  [[nodiscard]] bool is_draining() const { return reconciler_.departure() != Departure::none; }
  [[nodiscard]] bool is_closed() const { return reconciler_.departure() == Departure::closed; }
  [[nodiscard]] std::optional<std::size_t> ranges_to_hand_over() const;
  [[nodiscard]] Duty duty() const;
  [[nodiscard]] bool is_on_trial(RunId id) const;
  [[nodiscard]] std::optional<Limp> limp() const;
  [[nodiscard]] bool disk_hangs() const;
  [[nodiscard]] bool has_failed_within(Duration span) const;
  [[nodiscard]] bool is_failing() const;
  [[nodiscard]] bool stalled() const;

  Host& host_;
  const Config& config_;
  LabelledShelf& disk_;
  DisksReport disks_;  // As of the last measurement, or the last report.
  GuardedShelf shelf_;
  CatalogMirror mirror_;
  CatalogGuard guard_;
  FolderOwnership ownership_;
  PieceReceiver receiver_;
  RangeReader reader_;
  ConstantsBorrower borrower_{host_, config_};
  Room room_;
  Room::Debtor debtor_{room_, [this] {
                         return dues_of(config_, catalog(), host_.self().index,
                                        reader_.responsive(), host_.wall());
                       }};
  PaceMeter meter_;
  Duration slept_{};  // What the last tick asked for.
  PieceStore store_;
  SpareTime spare_;
  Rebuilder rebuilder_;
  Reconciler reconciler_;
  PieceServer server_;
  Salvage salvage_;
  bool is_unreadable_ = false;                 // Its disk failed the last probe.
  std::optional<Instant> probed_ = Instant{};  // None while it is being probed.
  Instant probe_began_{};
  Instant full_at_{};
  std::set<NodeId> senders_;  // Linked builders, and clients, which may supply a source.
  bool told_full_ = false;
  std::optional<std::size_t> ranges_left_;  // Counted only while it drains.
  bool has_handed_over_ = false;            // What moves from then on was never here.
  bool must_check_everything_ = true;
  std::uint64_t free_bytes_ = 0;
  std::uint64_t device_ = 0;
  std::optional<Instant> measured_ = Instant{};  // None while it is being measured.
};

}  // namespace trainline
