#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "catalog/catalog.h"
#include "frontend/dispatch/fragment_buffer.h"

namespace trainline {

// Stands between the trains, as the digitizer has them, and the fragments, which are of blocks.
//
// A train is *uncut* until a fragment takes it. That happens when a claim names a block with it, or
// when this front-end cuts one: at the end of a cell, of the run or of a tuning, or when the oldest
// train has waited long enough. Every front-end cuts so, but the dispatcher offers a block only if
// it chooses. Until a builder has heard of it, the cut is *tentative*, and gives way to any claim
// or verdict that overlaps it. In a run without blocks, each train is cut at once as a block of
// one.
//
// - A train that has frames and no verdict is uncut, or in at least one fragment that is present.
// - An uncut train waits no longer than `kLongestWait`, unless a claimed block is waiting for it.
// - A fragment is made only when there is an answer for each of its trains, and then never changes.
// - Only claims make fragments overlap. They share their trains' frames.
class BlockCutter {
 public:
  static constexpr Duration kLongestWait = ScheduleTimes::kLongestUncut;

  struct Hooks {
    // Of a train that has not been handed in. Nothing while it may still be.
    std::function<std::optional<WhyGone>(TrainKey)> why_absent;
    // The block's fragment has become present or gone, other than in `follow`.
    std::function<void(TrainKey)> made;
  };
  // What is known of one train.
  struct Standing {
    Fragment::State state = Fragment::State::expected;
    Instant since;  // When it came, or was first asked for.
    SharedTrain frames;
    WhyGone why_gone;
    bool is_stored = false;  // As a builder has said.

    // A module whose IDs run ahead may have had a builder ask for the train before its time.
    [[nodiscard]] bool may_still_come() const {
      return state == Fragment::State::expected ||
             (state == Fragment::State::gone && why_gone.reason == Reason::other_ids);
    }
  };
  // Whether this module's frames have left the buffer for storage, and have no verdict yet.
  enum class LetGo : std::uint8_t {
    none,
    some,  // And other trains of the block are not stored.
    all,   // Or at least some, and all others are stored too.
  };
  // As FragmentIndex::Account, of consecutive trains.
  struct Account {
    TrainId first{};
    TrainId last{};
    WhyGone why_gone;
  };

  BlockCutter(Host& host, const Config& config, const Catalog& catalog, FragmentBuffer& buffer,
              Hooks hooks)
      : host_(host),
        config_(config),
        catalog_(catalog),
        buffer_(buffer),
        hooks_(std::move(hooks)) {}

  // A train has been read out, or has failed to be.
  void add(TrainKey train, EncodedTrain encoded, const Evidence& evidence, bool catching_up);
  void add_gap(TrainKey train, WhyGone why);
  // A builder has found that most modules have not got to this ID. Its block is cut anew without
  // it, since a gap would use the ID up.
  void discard_astray(TrainKey train);
  // A builder claims the block. Its fragment stays expected while one of its trains may still come.
  Fragment& follow(TrainKey block);
  // Cuts what has waited long enough. Returns the time until it is next needed.
  Duration advance();
  // Some of the block's trains have got a verdict.
  void forget_closed(TrainKey block);
  // Any may have, or may have left its run. It leaves the fragments of single trains alone.
  void forget_closed();

  [[nodiscard]] std::optional<Standing> standing_of(TrainKey train) const;
  [[nodiscard]] LetGo let_go_of(TrainKey block) const;
  // Of the trains that are uncut or in blocks.
  [[nodiscard]] std::vector<Account> accounts() const;
  [[nodiscard]] std::size_t uncut() const { return uncut_.size(); }

 private:
  // The longest block that a train can be in. Both are keys of single trains.
  struct Limits {
    TrainKey first;
    TrainKey last;
    bool has_blocks = false;
  };

  [[nodiscard]] bool has_no_blocks() const { return uncut_.empty() && buffer_.blocks().empty(); }
  void take(TrainKey train, Standing standing);
  [[nodiscard]] const Standing* find_uncut(TrainKey train) const;
  [[nodiscard]] std::uint64_t longest_block(std::uint64_t cell) const;
  [[nodiscard]] Limits limits_of(TrainKey train) const;
  void cut_within(const Limits& limits);
  [[nodiscard]] bool has_passed_unasked(TrainKey train) const;
  [[nodiscard]] std::optional<Standing> answer_for(TrainKey train) const;
  [[nodiscard]] std::optional<Contents> gather(TrainKey block);
  void uncut_again(TrainKey block, const Fragment& fragment);
  void undo_tentative_cuts(TrainKey block);

  Host& host_;
  const Config& config_;
  const Catalog& catalog_;
  FragmentBuffer& buffer_;
  Hooks hooks_;
  std::map<TrainKey, Standing> uncut_;  // None is expected.
  Instant due_ = Instant::max();        // No uncut train has waited long enough before then.
};

}  // namespace trainline
