#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/survey/range_reader.h"
#include "storage/constants_supply.h"
#include "storage/freeing_proofs.h"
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
// has, fetches or rebuilds what is missing, and seals the files. What can be neither leaves a gap,
// once the catalog calls it lost (loss_watch.h).
//
// It removes a saved train's piece in only three cases: its run is deleted, its range has just
// been found in the archive, or the nodes that are to keep the range have promised to (handover.h).
// That holds for the frames that it still has of a freed range too: if it is leaving, one of those
// nodes takes them over. Pieces that the ledger does not list stay (retention.h).
//
// Its steps are in range_filling.cpp, range_sealing.cpp, range_giving_up.cpp and range_freeing.cpp.
class RangeRepair : public std::enable_shared_from_this<RangeRepair> {
 public:
  struct Context {
    Host& host;
    const Config& config;
    const Catalog& catalog;
    CatalogGuard& guard;
    Shelf& shelf;
    PieceStore& store;
    RangeReader& reader;
    ConstantsBorrower& borrower;
    Rebuilder& rebuilder;
    SpareTime& spare;
    FreeingProofs& proofs;
    std::function<unsigned(RangeKey)> trains_at_once;  // How hard to work now; 0 to wait.
    Departure departure = Departure::none;
  };
  struct Result {
    std::string obstacle;             // Empty if the pass got through.
    bool is_superseded = false;       // By a newer placement, which gets a pass of its own.
    std::vector<Command> to_propose;  // Until the catalog shows them.
    // Set if the only obstacle is a loss that the catalog has yet to record. If this node lacks
    // only parity, the note is empty, and the keepers of the modules will speak.
    std::optional<NoteLoss> suspicion;
    bool has_gaps = false;
    std::vector<Handover::Asker> to_promise;
    std::optional<KeepRequest> to_ask;  // What this node must have promises for, to give it up.
    std::vector<std::string> damage;
    Unlisted unlisted;
    std::uint64_t repaired_bytes = 0;
  };

  struct Occasion {
    bool is_recheck = false;      // It only looks whether lost pieces have turned up.
    bool is_unconfirmed = false;  // The order that freed it is, so nothing may be removed yet.
  };

  RangeRepair(const Context& context, RangeKey range, Handover::Brief brief, Occasion occasion)
      : context_(context), range_(range), brief_(std::move(brief)), occasion_(occasion) {}

  void start();
  // Starts more transfers, if `trains_at_once` now allows them.
  void resume();
  [[nodiscard]] bool is_fetching() const { return !errands_.empty() || gathering_ != 0; }
  [[nodiscard]] bool is_getting_on() const {
    return is_fetching() && result_.obstacle.empty() && result_.repaired_bytes != 0;
  }
  // Of its share. Nothing until it has looked.
  [[nodiscard]] std::optional<ModuleSet> lacking_constants() const { return lacking_constants_; }
  // Of what it had confirmed, under this placement or the one that the range is moving from.
  [[nodiscard]] bool has_missed_pieces() const { return has_missed_pieces_; }
  // All its proposals so far, if it has stored constants that other nodes may be waiting for.
  std::optional<std::vector<Command>> take_early_proposals();
  // Null until the pass has ended.
  [[nodiscard]] const Result* result() const { return ended_ ? &result_ : nullptr; }

 private:
  struct Errand {
    const Verdict* verdict = nullptr;  // In `ledger_`.
    std::vector<Part> parts;
  };

  static std::string why_out_of_reach(const PieceKey& key);
  void on_listed();
  [[nodiscard]] bool can_do_without_this_node() const;
  [[nodiscard]] bool is_moving_from_here() const;
  void look_for_confirmed_pieces();
  void get_ledger();
  void look_for(const PieceInfo& wanted, std::function<void()> then);
  void take_survey(std::shared_ptr<Survey> survey);
  void drop_hopeless_errands();
  void sort_pieces();
  void plan_trains(const Piece& ledger);
  [[nodiscard]] bool has_frames() const;
  void free_frames();
  void on_freed();
  void take_over_leftovers();
  void note_leftovers(bool has_any);
  [[nodiscard]] bool is_leaving() const;
  void get_constants(const PieceInfo& wanted);
  void survey_returned_nodes();
  [[nodiscard]] bool is_placed_anew() const;
  void gather(const Errand& errand);
  void keep(const Piece& piece, std::optional<ModuleConstants> record = {});
  void finish_files();
  void seal(Shelf& shelf, FileKey file, const std::vector<PieceKey>& pieces);
  [[nodiscard]] bool may_change_names() const;
  [[nodiscard]] bool is_visible(FileKey file) const;
  [[nodiscard]] bool is_open(FileKey file) const;
  bool has_nothing_unread(Shelf& shelf);
  void withdraw();
  void on_disk(std::function<void(Shelf&)> work, void (RangeRepair::*then)(),
               Host::Pool pool = Host::Pool::write);
  void confirm();
  [[nodiscard]] bool is_loss_recorded() const;
  [[nodiscard]] NoteLoss note_of_loss() const;
  void verify_for_askers();
  [[nodiscard]] bool shares_a_file_with(const KeepRequest& request) const;
  void refuse_askers(const std::function<bool(const KeepRequest&)>& is_linked);
  void tend_flags(Shelf& shelf);
  [[nodiscard]] std::vector<FileKey> files_with_extras() const;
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
  const unsigned self_ = context_.host.self().index;
  RangeKey range_;
  Handover::Brief brief_;
  Occasion occasion_;
  Placement placement_;
  RunUid run_{};
  bool is_settled_ = false;  // And this node's other pieces add nothing to what it survives.
  bool extras_can_go_ = false;
  bool was_deleted_ = false;  // As the pass began.
  bool keeps_leftovers_ = false;
  bool has_missed_pieces_ = false;
  ShelfListing listing_;
  std::map<PieceKey, Digest> held_;
  std::set<PieceKey> listed_;  // Those of the listing that the ledger or the catalog names.
  LedgerBlock ledger_;
  Share share_;
  std::shared_ptr<Survey> survey_;
  StorageSet absent_;
  Instant survey_again_at_{};
  std::deque<Errand> errands_;
  std::set<PieceKey> gone_;  // Of the share: no copy was found, and too little to make one.
  Loss loss_;                // The same, without parity.
  std::vector<std::uint32_t> hopeless_rows_;
  StorageSet answered_;
  std::optional<ModuleSet> lacking_constants_;
  std::shared_ptr<ConstantsSupply> supply_;  // What it owes counts as being gathered.
  bool has_new_records_ = false;
  std::size_t gathering_ = 0;
  std::size_t storing_ = 0;
  std::uint64_t bytes_in_hand_ = 0;  // Being gathered or stored.
  bool filling_ = false;
  std::deque<PieceKey> unverified_;
  bool verifying_ = false;  // It waits for the disk to have time for a step of that.
  bool has_looked_for_flags_ = false;
  std::optional<Instant> step_began_;
  bool ended_ = false;
  Result result_;
};

}  // namespace trainline
