#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/range_reader.h"
#include "storage/handover.h"
#include "storage/piece_store.h"
#include "storage/rebuilder.h"
#include "storage/retention.h"
#include "storage/share.h"
#include "storage/spare_time.h"

namespace trainline {

// How far a storage node has got with leaving the hall.
enum class Departure : std::uint8_t {
  none,
  standing_in,  // It drains, but takes pieces if too few other nodes do.
  closed,       // It may have been called drained, so it takes nothing new.
};

// One pass over one range, after which this node holds exactly its share. It lists what the node
// has, fetches or rebuilds what is missing, and seals the files.
//
// It removes a saved train's piece in only three cases: its run is deleted, its range is freed for
// the archive, or the nodes that are to keep the range have promised to (handover.h). Pieces that
// the ledger does not list stay (retention.h).
class RangeRepair : public std::enable_shared_from_this<RangeRepair> {
 public:
  struct Context {
    Host& host;
    const Config& config;
    const Catalog& catalog;
    CatalogCopy& copy;
    Shelf& shelf;
    PieceStore& store;
    RangeReader& reader;
    Rebuilder& rebuilder;
    SpareTime& spare;
    std::function<unsigned(RangeKey)> trains_at_once;  // How hard to work now; 0 to wait.
    Departure departure = Departure::none;
  };
  struct Result {
    std::string obstacle;             // Empty if the pass got through.
    bool is_superseded = false;       // By a newer placement, which gets a pass of its own.
    std::vector<Command> to_propose;  // Until the catalog shows them.
    // Set if the only obstacle is trains that storage no longer has, as after a merge.
    std::optional<Hold> hold_of_the_rest;
    std::vector<Handover::Asker> to_promise;
    std::optional<KeepRequest> to_ask;  // What this node must have promises for, to give it up.
    std::vector<std::string> damage;
    Unlisted unlisted;
    std::uint64_t repaired_bytes = 0;
  };

  RangeRepair(const Context& context, RangeKey range, Handover::Brief brief)
      : context_(context), range_(range), brief_(std::move(brief)) {}

  void start();
  // Starts more transfers, if `trains_at_once` now allows them.
  void resume();
  [[nodiscard]] bool is_fetching() const { return !errands_.empty() || gathering_ != 0; }
  [[nodiscard]] bool is_getting_on() const {
    return is_fetching() && result_.obstacle.empty() && result_.repaired_bytes != 0;
  }
  // Null until the pass has ended.
  [[nodiscard]] const Result* result() const { return ended_ ? &result_ : nullptr; }

 private:
  struct Errand {
    std::size_t row = 0;  // Of the ledger.
    std::vector<Part> parts;
  };

  void on_listed();
  [[nodiscard]] bool can_do_without_this_node() const;
  void get_ledger();
  void sort_pieces();
  void plan_trains(const Piece& ledger);
  [[nodiscard]] bool has_frames() const;
  void free_frames();
  void get_constants(const PieceInfo& wanted);
  void survey_returned_nodes();
  void gather(const Errand& errand);
  [[nodiscard]] bool is_gone(const Verdict& verdict) const;
  void keep(const Piece& piece);
  void finish_files();
  void withdraw();
  void on_disk(std::function<void(Shelf&)> work, void (RangeRepair::*then)(),
               Host::Pool pool = Host::Pool::write);
  void confirm();
  void verify_for_askers();
  void verify_some();
  void on_verified();
  void weigh_extras();
  [[nodiscard]] std::optional<KeepRequest> extras() const;
  [[nodiscard]] bool is_in_layout(const PieceKey& key) const;
  [[nodiscard]] bool is_extra(FileKey file) const;
  void end() { ended_ = true; }
  [[nodiscard]] bool holds(const PieceInfo& wanted) const;
  [[nodiscard]] std::vector<PieceKey> pieces_to_keep(FileKey file, const FileShare& share) const;
  [[nodiscard]] const Run* run() const { return context_.catalog.find(range_.run); }

  const Context& context_;
  RangeKey range_;
  Handover::Brief brief_;
  Placement placement_;
  RunUid run_{};
  bool is_settled_ = false;  // And this node's other pieces add nothing to what it survives.
  bool extras_can_go_ = false;
  bool has_freed_ = false;
  ShelfListing listing_;
  std::map<PieceKey, Digest> held_;
  std::set<PieceKey> listed_;  // Those of the listing that the ledger or the catalog names.
  LedgerBlock ledger_;
  Share share_;
  std::shared_ptr<Survey> survey_;
  StorageSet absent_;
  Instant survey_again_at_{};
  std::deque<Errand> errands_;
  std::set<TrainId> gone_;
  std::size_t gathering_ = 0;
  std::size_t storing_ = 0;
  std::uint64_t bytes_in_hand_ = 0;  // Being gathered or stored.
  bool filling_ = false;
  std::deque<PieceKey> unverified_;
  bool verifying_ = false;  // It waits for the disk to have time for a step of that.
  std::optional<Instant> step_began_;
  bool ended_ = false;
  Result result_;
};

}  // namespace trainline
