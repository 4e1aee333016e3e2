#include "frontend/dispatch/block_cutter.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <iterator>
#include <ranges>
#include <utility>

namespace trainline {
namespace {

using State = Fragment::State;

// A short buffer must have room for new trains while earlier blocks are under way.
constexpr std::size_t kFewestBlocksInBuffer = 4;

BlockCutter::Standing standing_in(const Fragment& fragment, std::uint32_t offset) {
  BlockCutter::Standing standing{
      .state = fragment.state, .since = fragment.since, .is_stored = fragment.stored};
  if (fragment.state == State::expected) return standing;
  standing.frames = fragment.contents.train_at(offset);
  if (standing.frames) {
    standing.since = standing.frames->since;
  } else {
    standing.state = State::gone;
    standing.why_gone = fragment.contents.gap_at(offset).value_or(fragment.why_gone);
  }
  return standing;
}

// Of two blocks with the same train, the higher one knows better.
int rank_of(const BlockCutter::Standing& standing) {
  if (standing.frames) return 3;
  if (!standing.may_still_come()) return 2;
  return standing.state == State::expected ? 1 : 0;
}

bool is_awaited(const Fragment& fragment) {
  return fragment.state == State::expected && !fragment.claimants.empty();
}

bool is_tentative(const Fragment& fragment) {
  return fragment.state == State::present && fragment.is_untouched() &&
         fragment.search.tried.empty() && !fragment.stored && fragment.stored_modules == 0;
}

}  // namespace

void BlockCutter::add(TrainKey train, EncodedTrain encoded, const Evidence& evidence,
                      bool catching_up) {
  if (const std::optional<Reason> refusal = buffer_.make_room(train, encoded.size(), catching_up)) {
    return add_gap(train, {*refusal});
  }
  take(train, {State::present, host_.now(), buffer_.keep(std::move(encoded), evidence)});
}

void BlockCutter::add_gap(TrainKey train, WhyGone why) {
  take(train, {State::gone, host_.now(), nullptr, std::move(why)});
}

void BlockCutter::take(TrainKey train, Standing standing) {
  uncut_.insert_or_assign(uncut_.end(), train, std::move(standing));
  for (const TrainKey block : buffer_.overlapping(train)) {
    const Fragment* fragment = buffer_.find(block);
    if (fragment == nullptr) continue;
    const Extent extent = buffer_.extent_of(block);
    // A block that was let go as stored must stay so, for the sake of its other trains.
    if (fragment->state == State::gone && (extent.size() == 1 || !fragment->stored) &&
        standing_in(*fragment, extent.offset_of(train)).may_still_come()) {
      uncut_again(block, *fragment);
      buffer_.expect_again(block);
    }
    // Otherwise its next claim finds whether it is complete.
    if (!is_awaited(*fragment) || find_uncut(extent.last()) == nullptr) continue;
    if (std::optional<Contents> contents = gather(block)) {
      buffer_.place(block, std::move(*contents));
      hooks_.made(block);
    }
  }
  if (uncut_.empty()) return;
  if (const Limits limits = limits_of(train); find_uncut(limits.last) != nullptr)
    cut_within(limits);
  if (uncut_.empty() || due_ <= host_.now() + kLongestWait) return;
  due_ = host_.now() + kLongestWait;
  host_.tick_within(kLongestWait);
}

void BlockCutter::discard_astray(TrainKey train) {
  for (const TrainKey block : buffer_.overlapping(train)) {
    const Fragment& fragment = *buffer_.find(block);
    const Extent extent = buffer_.extent_of(block);
    if (!fragment.contents.train_at(extent.offset_of(train))) continue;
    if (extent.size() == 1) {
      buffer_.drop(block, Reason::other_ids);
    } else {
      uncut_again(block, fragment);
      buffer_.forget(block);
    }
  }
  if (const auto found = uncut_.find(train); found != uncut_.end() && found->second.frames) {
    found->second = {State::gone, found->second.since, nullptr, {Reason::other_ids}};
  }
}

Fragment& BlockCutter::follow(TrainKey block) {
  const bool is_new = buffer_.find(block) == nullptr;
  if (is_new) undo_tentative_cuts(block);
  Fragment& fragment = buffer_.expect(block);
  if (fragment.state != State::expected) return fragment;
  if (std::optional<Contents> contents = gather(block)) buffer_.place(block, std::move(*contents));
  return fragment;
}

Duration BlockCutter::advance() {
  if (due_ <= host_.now()) {
    due_ = Instant::max();
    for (auto next = uncut_.begin(); next != uncut_.end();) {
      const Limits limits = limits_of(next->first);
      cut_within(limits);
      next = uncut_.upper_bound(limits.last);
    }
    for (const Standing& train : uncut_ | std::views::values) {
      // One that is overdue belongs to a claim, which may lapse.
      const Instant due = train.since + kLongestWait;
      due_ = std::min(due_, due > host_.now() ? due : host_.now() + kLongestWait);
    }
  }
  if (uncut_.empty()) due_ = Instant::max();
  return uncut_.empty() ? Duration::max() : due_ - host_.now();
}

// Most questions are about trains that have yet to come.
const BlockCutter::Standing* BlockCutter::find_uncut(TrainKey train) const {
  if (uncut_.empty() || uncut_.rbegin()->first < train) return nullptr;
  const auto found = uncut_.find(train);
  return found == uncut_.end() ? nullptr : &found->second;
}

// A hall has many builders because each is slow. If together they have twice what the beam needs, a
// block takes half as long to enter one as its trains last, times their number. `buffer_s` must
// leave time for several attempts of that length.
std::uint64_t BlockCutter::longest_block(std::uint64_t cell) const {
  const std::uint64_t for_builders = buffer_.slots() * ScheduleTimes::kMargin /
                                     DetectorConfig::kAttemptsOfRoom /
                                     std::max(config_.hall.builders, 1U);
  const auto most = std::clamp<std::uint64_t>(
      std::min<std::uint64_t>(buffer_.room() / kFewestBlocksInBuffer, for_builders), 1, cell);
  const std::uint64_t parts = (cell + most - 1) / most;
  return (cell + parts - 1) / parts;
}

BlockCutter::Limits BlockCutter::limits_of(TrainKey train) const {
  const Run* run = catalog_.find(train.run);
  if (run == nullptr || !run->settings.has_blocks()) return {train, train};
  const std::uint64_t cell = run->settings.block_trains;
  const std::uint64_t most = longest_block(cell);
  const std::uint64_t number = run->trains_before(train.train);
  std::uint64_t begin = number - number % cell % most;
  std::uint64_t end = std::min(begin + most, number - number % cell + cell);
  if (run->last) end = std::clamp(run->trains_before(*run->last + 1), number + 1, end);
  const auto next = std::ranges::upper_bound(run->tunings, train.train, {}, &Tuning::from);
  if (next != run->tunings.end()) end = std::clamp(run->trains_before(next->from), number + 1, end);
  if (next != run->tunings.begin()) {
    begin = std::max(begin, run->trains_before(std::prev(next)->from));
  }
  return {{run->id, run->train_number(begin)}, {run->id, run->train_number(end - 1)}, true};
}

// Cuts each stretch of uncut trains that can grow no longer, or has waited long enough. An ID that
// has passed without a train does not end a stretch, or a module that misses many would send the
// rest singly.
void BlockCutter::cut_within(const Limits& limits) {
  const std::uint64_t step = buffer_.extent_of(limits.first).step;
  const auto block_of = [&](TrainKey first, TrainKey last) {
    const auto count = static_cast<std::uint32_t>((last.train - first.train) / step + 1);
    return TrainKey{first.run, first.train, limits.has_blocks ? count : 0};
  };
  boost::container::small_vector<Extent, 2> awaited;
  for (const TrainKey block : buffer_.overlapping(block_of(limits.first, limits.last))) {
    if (is_awaited(*buffer_.find(block))) awaited.push_back(buffer_.extent_of(block));
  }
  const auto is_free = [&](TrainKey train) {
    return std::ranges::none_of(awaited, [&](const Extent& it) { return it.contains(train); });
  };
  const auto adjoin = [&](TrainKey train, TrainKey later) {
    for (train.train = train.train + step; train < later; train.train = train.train + step) {
      if (!has_passed_unasked(train)) return false;
    }
    return true;
  };

  boost::container::small_vector<TrainKey, 2> cuts;
  const auto end = uncut_.upper_bound(limits.last);
  for (auto next = uncut_.lower_bound(limits.first); next != end;) {
    const TrainKey first = next->first;
    const bool is_astray = next->second.may_still_come();
    Instant oldest = next++->second.since;
    if (!is_free(first)) continue;
    TrainKey last = first;
    for (; next != end && is_free(next->first) && next->second.may_still_come() == is_astray &&
           adjoin(last, next->first);
         ++next) {
      last = next->first;
      oldest = std::min(oldest, next->second.since);
    }
    // A train that has failed comes before those that are being encoded.
    const bool is_full = last == limits.last &&
                         (first == limits.first || answer_for({first.run, first.train - step}));
    if (is_full || host_.now() - oldest >= kLongestWait) cuts.push_back(block_of(first, last));
  }
  for (const TrainKey block : cuts) {
    std::optional<Contents> contents = gather(block);
    // Its trains may have come back from another block that overlapped it.
    const Fragment* known = buffer_.find(block);
    if (!contents || (known != nullptr && known->state == State::present)) continue;
    buffer_.place(block, std::move(*contents));
    hooks_.made(block);
  }
}

bool BlockCutter::has_passed_unasked(TrainKey train) const {
  if (standing_of(train) || catalog_.is_closed(train)) return false;
  const std::optional<WhyGone> why = hooks_.why_absent(train);
  return why && why->reason != Reason::other_ids;
}

// Nothing means `Later`. That is also the answer for frames that were let go as stored: an attempt
// without them could still get its verdict in first.
std::optional<BlockCutter::Standing> BlockCutter::answer_for(TrainKey train) const {
  std::optional<Standing> known = standing_of(train);
  if (known && known->frames) return known;
  // No verdict will count for this gap.
  if (catalog_.is_closed(train)) return Standing{State::gone, {}, nullptr, {Reason::no_builder}};
  if (known && !known->may_still_come()) return known->is_stored ? std::nullopt : known;
  std::optional<WhyGone> why = hooks_.why_absent(train);
  if (!why) return std::nullopt;
  return Standing{State::gone, {}, nullptr, std::move(*why)};
}

// The block's trains are then no longer uncut.
std::optional<Contents> BlockCutter::gather(TrainKey block) {
  const Extent extent = buffer_.extent_of(block);
  // Most often it is the last that has yet to come.
  const TrainKey last = extent.last();
  if (extent.size() > 1 && find_uncut(last) == nullptr && !answer_for(last)) return std::nullopt;
  Contents contents(extent);
  const auto begin = uncut_.lower_bound(extent.first());
  auto next = begin;
  for (std::uint32_t offset = 0; offset < extent.size(); ++offset) {
    const bool is_uncut = next != uncut_.end() && next->first == extent.at(offset);
    std::optional<Standing> answer = is_uncut ? next++->second : answer_for(extent.at(offset));
    if (!answer) return std::nullopt;
    answer->frames ? contents.add(std::move(answer->frames)) : contents.add_gap(answer->why_gone);
  }
  uncut_.erase(begin, next);
  return contents;
}

void BlockCutter::uncut_again(TrainKey block, const Fragment& fragment) {
  const Extent extent = buffer_.extent_of(block);
  for (std::uint32_t offset = 0; offset < extent.size(); ++offset) {
    Standing standing = standing_in(fragment, offset);
    if (standing.may_still_come() || catalog_.is_closed(extent.at(offset))) continue;
    uncut_.try_emplace(extent.at(offset), std::move(standing));
    due_ = host_.now();
  }
  if (due_ == host_.now()) host_.tick_within({});
}

void BlockCutter::undo_tentative_cuts(TrainKey block) {
  for (const TrainKey other : buffer_.overlapping(block)) {
    const Fragment& fragment = *buffer_.find(other);
    if (!is_tentative(fragment)) continue;
    uncut_again(other, fragment);
    buffer_.forget(other);
  }
}

void BlockCutter::forget_closed(TrainKey block) {
  buffer_.forget(block);
  if (has_no_blocks()) return;
  for (const TrainKey other : buffer_.overlapping(block)) {
    if (catalog_.is_closed(other)) buffer_.forget(other);
  }
  undo_tentative_cuts(block);
  const Extent extent = buffer_.extent_of(block);
  uncut_.erase(uncut_.lower_bound(extent.first()), uncut_.upper_bound(extent.last()));
}

void BlockCutter::forget_closed() {
  std::vector<TrainKey> closed;
  for (const TrainKey block : buffer_.blocks()) {
    if (catalog_.is_closed(block)) closed.push_back(block);
  }
  for (const TrainKey block : closed) buffer_.forget(block);
  std::erase_if(uncut_, [this](const auto& it) { return catalog_.is_closed(it.first); });
}

std::optional<BlockCutter::Standing> BlockCutter::standing_of(TrainKey train) const {
  if (has_no_blocks() && !buffer_.knows(train)) return std::nullopt;
  if (const Standing* found = find_uncut(train)) return *found;
  std::optional<Standing> best;
  bool is_stored = false;
  for (const TrainKey block : buffer_.overlapping(train)) {
    Standing own = standing_in(*buffer_.find(block), buffer_.extent_of(block).offset_of(train));
    is_stored = is_stored || own.is_stored;
    if (!best || rank_of(own) > rank_of(*best)) best = std::move(own);
  }
  if (best) best->is_stored = is_stored;
  return best;
}

BlockCutter::LetGo BlockCutter::let_go_of(TrainKey block) const {
  const auto is_let_go = [this](TrainKey key) {
    const Fragment* fragment = buffer_.find(key);
    return fragment != nullptr && fragment->stored && fragment->state == State::gone;
  };
  if (is_let_go(block)) return LetGo::all;
  const Fragment* own = buffer_.find(block);
  if (own != nullptr && own->state != State::expected) return LetGo::none;
  const auto is_stored = [this](TrainKey key) { return buffer_.find(key)->stored; };
  if (std::ranges::none_of(buffer_.overlapping(block), is_stored)) return LetGo::none;

  bool lacks_stored = false;
  bool are_all_stored = true;
  const Extent extent = buffer_.extent_of(block);
  for (std::uint32_t offset = 0; offset < extent.size(); ++offset) {
    if (catalog_.is_closed(extent.at(offset))) continue;
    const std::optional<Standing> train = standing_of(extent.at(offset));
    are_all_stored = are_all_stored && train && train->is_stored;
    lacks_stored = lacks_stored || (train && train->is_stored && train->state == State::gone);
  }
  if (!lacks_stored) return LetGo::none;
  return are_all_stored ? LetGo::all : LetGo::some;
}

std::vector<BlockCutter::Account> BlockCutter::accounts() const {
  std::vector<Account> all;
  const auto add = [&](Extent extent, BlockSpan span, const WhyGone& why) {
    if (span.count == 0) return;
    const TrainId first = extent.at(span.offset).train;
    if (all.empty() || all.back().last + extent.step != first || all.back().why_gone != why) {
      all.push_back({first, first, why});
    }
    all.back().last = extent.at(span.offset + span.count - 1).train;
  };
  for (const TrainKey block : buffer_.blocks()) {
    const Fragment& fragment = buffer_.all().at(block);
    const Extent extent = buffer_.extent_of(block);
    if (fragment.is_at_work()) {
      add(extent, {0, extent.size()}, {});
    } else if (fragment.state == State::gone) {
      std::uint32_t next = 0;
      for (const BlockGap& gap : fragment.contents.gaps()) {
        add(extent, {next, gap.trains.offset - next}, fragment.why_gone);
        add(extent, gap.trains, {gap.reason, gap.lost_packets, gap.detail});
        next = gap.trains.offset + gap.trains.count;
      }
      add(extent, {next, extent.size() - next}, fragment.why_gone);
    }
  }
  for (const TrainKey train : uncut_ | std::views::keys) add(buffer_.extent_of(train), {0, 1}, {});
  return all;
}

}  // namespace trainline
