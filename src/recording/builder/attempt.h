#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "builder/analyst.h"
#include "builder/block_step.h"
#include "builder/compute_watch.h"
#include "builder/frontend_watch.h"
#include "builder/missing_trains.h"
#include "builder/recent_pieces.h"
#include "builder/saving_progress.h"
#include "builder/shortlist.h"
#include "builder/stopwatch.h"
#include "catalog/catalog.h"
#include "delivery/delivery.h"
#include "delivery/intake_meter.h"
#include "protocol/transfer/grant_scheduler.h"

namespace trainline {

// Orders a builder's pulls: copies go behind all other trains, and frames that may be shed go last.
struct PullKey {
  bool copy = false;
  TrainKey train;
  bool is_unsure = false;
  bool operator==(const PullKey&) const = default;
  auto operator<=>(const PullKey& other) const {
    return std::tie(is_unsure, copy, train) <=> std::tie(other.is_unsure, other.copy, other.train);
  }
  friend std::size_t hash_value(const PullKey& key) { return hash_value(key.train); }
};

// One builder's try at one block of trains, or at a single train. It pulls the fragment of every
// front-end, sends the pieces on to storage while they grow, and ends with a verdict to propose.
//
// Several builders may try the same train at once. That is safe, because the catalog takes only the
// first verdict.
//
// attempt.cpp has its phases, attempt_intake.cpp what it does with each module's fragment,
// attempt_choice.cpp which frames it pulls, attempt_claims.cpp its timeouts and what it promises,
// and attempt_verdict.cpp what its pieces and its verdict say of each train.
class Attempt {
 public:
  // What the builder's other attempts show.
  struct Strain {
    bool is_over_memory = false;  // They have come to need more than they were taken in with.
    Instant storage_lags_until{};
  };
  struct Context {
    const Config& config;
    ScheduleTimes times;
    GrantScheduler<PullKey>& grants;
    IntakeMeter& meter;
    const FrontendWatch& frontends;
    const SavingProgress& progress;
    Delivery::Context delivery;
    const Strain& strain;
    Analyst& analyst;
    const LiveDesk& desk;
    ComputeWatch& compute;
    RecentPieces& recent;
    // Otherwise the tuning may have been replaced without this builder's knowledge.
    std::function<bool()> hears_the_catalog;
    const Catalog& catalog;
    // Hands an event to the train's attempt, if it still has one.
    std::function<void(TrainKey, const std::function<void(Attempt&)>&)> update;
  };
  enum class Phase : std::uint8_t {
    polling,  // No byte moves until the front-ends have said that they keep the train.
    pulling,
    processing,  // It has all the bytes that it will get. A standby stays here.
    storing,     // Its pieces are whole, and its parity is being made or sent.
    stored,      // It has a verdict, and has freed its memory.
    abandoned,
  };

  Attempt(const Context& context, const Run& run, TrainKey train, bool is_copy);

  void on_offer(unsigned module, const Offer& offer);
  void on_data(unsigned module, const FragmentData& data, const Bytes& payload);
  // As Node::landing.
  [[nodiscard]] Bytes landing(unsigned module, const FragmentData& data, std::size_t size);
  [[nodiscard]] Pull pull_for(unsigned module, const Grant<PullKey>& grant) const;
  // `is_new`: the link to that front-end is younger than the train.
  void on_lack(unsigned module, const Lack& lack, bool is_new);
  void on_later(unsigned module);
  // The front-ends are short of room because this module keeps the builder's memory full.
  void on_straggler(unsigned module) { stragglers_.insert(module); }
  // It waits no longer for this front-end, which is silent.
  void spare(unsigned module);
  void on_link(unsigned module, bool up);
  void on_outbid(const Outbid& outbid);
  void on_assign(unsigned module, Assignment assignment);
  void on_transfer_ended(unsigned node, const PieceKey& key, bool accepted);
  // Acts on timeouts.
  void tend();
  // When the next of those comes, unless something happens to it or to a peer.
  [[nodiscard]] Instant next_timeout() const;
  // Storage keeps refusing its pieces, and there is no other node to try.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // Withdraws its grants and transfers, and frees its memory.
  void release();

  // Its verdict will carry no result, because the tuning has changed.
  void disown_result() {
    disowned_ = true;
    verdict_.result.reset();
    verdict_.results.clear();
  }

  [[nodiscard]] AttemptId id() const { return id_; }
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  // Set once storage has everything, unless a builder with more modules should go first.
  [[nodiscard]] const Verdict* proposal() const;
  [[nodiscard]] TrainTimes times() const {
    return stopwatch_.times(context_.meter.train_time().value_or(0ns));
  }
  [[nodiscard]] bool is_shed() const { return is_shed_; }
  // Why it was abandoned. `Reason::none` leaves the train to another builder.
  [[nodiscard]] Reason why_abandoned() const { return why_abandoned_; }

  // When the front-ends need to hear from it.
  [[nodiscard]] Instant claims_due() const;
  void claim_again() { claimed_stage_.reset(); }
  // Its claim on each module's fragment, given when the builder expects to have taken it in.
  // `is_queued`: many older attempts wait for the same thing.
  [[nodiscard]] std::vector<Claim> renew_claims(Duration finish, bool is_queued);
  // What it could be pulling now, in blocks.
  [[nodiscard]] double backlog() const;
  // What it could be pulling or sending to storage now, in blocks.
  [[nodiscard]] double unstored() const;
  // Of the memory that it would need for all frames, the part that it still may need.
  [[nodiscard]] double memory_share() const;

  // How long it has waited for its own computing, for storage or for its turn to propose.
  [[nodiscard]] Duration waited() const;
  // It has waited for longer than it promised, and not in a queue that moves.
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] bool is_standby() const { return most_assign(Assignment::standby); }
  // It is a copy of a train that another builder still holds.
  [[nodiscard]] bool is_spare() const { return is_copy_ && most_assign(Assignment::second); }
  [[nodiscard]] bool most_are_pressed() const { return pressed_.size() * 2 > shape_.modules; }
  // The modules that it still waits for.
  [[nodiscard]] ModuleSet unsettled() const { return asking_ | pulling_; }
  // The one module that it still waits for, if it has pulled the others.
  [[nodiscard]] std::optional<unsigned> last_awaited() const;

 private:
  // One module's fragment, as it arrives.
  struct Intake {
    std::optional<IncomingFragment> fragment;  // From its offer until it has all frames.
    Digest summary;
    std::vector<std::uint32_t> offsets;  // Of the trains that are in it.
    std::uint32_t size = 0;
    std::uint32_t asked_through = 0;  // Where the stream that is being granted ends.
    bool is_unsure = false;           // As in its PullKey.
    Instant awaited_since{};
    bool is_handed_on = false;                 // Storage may have some of its bytes.
    Assignment assignment = Assignment::lead;  // By its front-end.

    // If the run chooses frames.
    bool has_summary = false;
    BlockAssembly::Trains to_redo;  // Until all of their frames have come.
    std::uint32_t sure_bytes = 0;   // Of its stream, through the last frame that is never shed.
    bool was_whole = false;
    bool may_have_changed = false;  // Its front-end may no longer have what it offered.
  };

  // All that the shortlist follows from.
  struct Grounds {
    ModuleSet modules;
    bool knows_steps = false;
    bool is_in_doubt = false;
    bool operator==(const Grounds&) const = default;
  };

  // Once the attempt is so old, it does without these modules.
  struct Limit {
    Duration age;
    ModuleSet modules;
    Reason reason;
  };

  [[nodiscard]] std::array<Limit, 6> limits() const;
  [[nodiscard]] Duration longest_silence() const;
  [[nodiscard]] Instant due() const;
  [[nodiscard]] bool awaits_disks() const { return delivery_ && delivery_->awaits_disks(); }
  [[nodiscard]] Instant now() const { return context_.delivery.host.now(); }
  [[nodiscard]] Duration lag() const { return context_.delivery.host.usual_lag(); }
  [[nodiscard]] PullKey key(unsigned module) const {
    return {is_copy_, train_, intakes_[module].is_unsure};
  }
  [[nodiscard]] ModuleSet silent_for(Duration span) const;
  [[nodiscard]] bool outbid() const { return now() < outbid_until_; }
  [[nodiscard]] bool most_assign(Assignment at_least) const;
  [[nodiscard]] Claim::Stage stage() const;
  void pull(unsigned module);
  void ask_for_more(unsigned module);
  void stop_pulling(unsigned module);
  void ask_again(unsigned module);
  [[nodiscard]] std::uint32_t trains() const { return std::max(train_.count, 1U); }
  [[nodiscard]] bool is_partial() const { return !(lacking_ | thinned_).empty(); }
  void note_absence(unsigned module, const BlockGap& gap, bool is_new, std::uint32_t& not_kept);
  void do_without(unsigned module, Reason reason);
  void do_without(unsigned module, BlockGap others, std::span<const BlockGap> gaps);
  void abandon(Reason reason);
  void advance();
  void check_step_of_modules();
  void settle(std::vector<TrainStep> steps);
  void label_pieces();
  void note_last_bytes(unsigned module);
  void on_last_bytes(unsigned module);
  void redo(BlockAssembly::Trains trains);
  void on_piece(unsigned module, std::optional<BlockAssembly::Trains> trains);
  void hand_on_start(unsigned module);
  void hand_on(unsigned module);
  void advance_polling();
  void spare_laggard();
  void advance_pulling();
  void advance_processing();
  void keep_chosen_frames();
  void advance_storing();
  void give_verdict(const Layout& layout);
  [[nodiscard]] bool awaits_stages() const;

  void on_wanted_bytes(unsigned module);
  void on_summary(unsigned module);
  [[nodiscard]] Instant choice_due() const;
  void choose();
  void list_frames();
  void follow_shortlist();
  void call_whole(unsigned module);
  void await_again(unsigned module);
  [[nodiscard]] bool must_shed() const;
  // True if it gives up the frames that the module has yet to send, and not the module.
  bool make_do_with(unsigned module, Reason reason);
  void hand_frames_to_assembly();
  [[nodiscard]] bool knows_size_of(unsigned module) const;
  // Of its fragments' bytes. `unknown` stands for a fragment's share until that is known.
  [[nodiscard]] double wanted_share(double unknown) const;

  const Context& context_;
  TrainKey train_;
  RangeKey range_;
  AttemptId id_;
  Shape shape_;
  bool is_copy_;
  bool keeps_all_;
  Phase phase_ = Phase::polling;
  Instant started_;
  Duration asked_again_after_{};  // Its age when it last had to ask a front-end anew.
  Stopwatch stopwatch_{context_.delivery.host, shape_.modules};
  Duration early_;  // A front-end with a fast clock offered the train so long before its trigger.
  std::uint64_t step_;           // From one train's ID to the next.
  std::vector<Intake> intakes_;  // By module.
  MissingTrains missing_{trains()};
  BlockStep evidence_;
  // By train, and empty until every module has answered. Every piece carries this to storage, for
  // whoever adopts the block. So none leaves before it is known.
  std::vector<TrainStep> steps_;
  std::vector<BlockTrain> stored_as_;  // Likewise.
  std::shared_ptr<BlockAssembly> assembly_;
  std::shared_ptr<Delivery> delivery_;
  // By train, from `storing` on. Null for one that no module has.
  std::vector<std::shared_ptr<const Findings>> findings_;
  std::vector<std::shared_ptr<const Findings>> with_stages_;  // Those that stages were given.
  bool disowned_ = false;
  std::optional<Shortlist> shortlist_;  // If the run chooses frames.
  std::optional<Grounds> grounds_;      // From the first choice on.
  ModuleSet judged_;                    // The assembly has their summaries.
  Instant undecided_since_{};

  // Each module is in one of these six.
  ModuleSet asking_;
  ModuleSet pulling_;
  ModuleSet undecided_;  // Its summary has come, and no frame has been chosen yet.
  ModuleSet redoing_;    // It has arrived, and the builder is at work on it (Assembly::must_redo).
  ModuleSet whole_;
  ModuleSet lacking_;

  ModuleSet asked_;       // Of `asking_`: a claim has asked, and no answer has come yet.
  ModuleSet pressed_;     // Their front-ends are short of room.
  ModuleSet delayed_;     // Their front-ends have said "later".
  ModuleSet overflowed_;  // Their front-ends could not keep the fragment.
  ModuleSet stragglers_;  // Their overflow is no sign of an overload.
  ModuleSet thinned_;     // Their front-ends have let go of some trains, which a rival may have.
  Instant outbid_until_{};
  unsigned least_modules_ = 0;  // As many as a stored attempt has.
  std::optional<Instant> first_bytes_at_;
  Instant last_whole_at_{};  // When a fragment's last bytes last came.
  std::optional<unsigned>
      laggard_;  // That fragment's module, if it took far longer than the others.

  // From `processing` on.
  Instant pulled_at_{};
  Instant withheld_at_{};    // When it last had no need of storage: it computed, or gave way.
  Duration storing_time_{};  // What it has promised, unless it is in a queue.
  Instant due_{};            // When it has promised to be stored.

  std::optional<Claim::Stage> claimed_stage_;  // None if something else has changed too.
  Instant renew_at_{};
  Verdict verdict_;
  Reason why_abandoned_ = Reason::none;
  bool is_shed_ = false;
  bool is_refused_ = false;  // When it was last tended.
};

}  // namespace trainline
