#include "frontend/dispatch/fragment_buffer.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "processing/module/module_encoder.h"

namespace trainline {

using Group = FragmentIndex::Group;

FragmentBuffer::FragmentBuffer(Host& host, const Config& config, TrainLog& log)
    : host_(host),
      log_(log),
      reach_(host, config),
      size_(config),
      slot_bytes_(config.detector.shape.fragment_bytes()),
      step_(config.detector.beat.step),
      footprint_(static_cast<double>(slot_bytes_)),
      index_(config.detector.beat.step) {}

SharedTrain FragmentBuffer::keep(EncodedTrain encoded, const Evidence& evidence) {
  if (encoded.read) read_.push_back(encoded.read);
  for (; !read_.empty() && (read_.size() > slots() || read_.front().expired()); read_.pop_front()) {
    if (const auto frames = read_.front().lock()) frames->clear();
  }
  return std::make_shared<KeptTrain>(load_, host_.now(), std::move(encoded), evidence);
}

void FragmentBuffer::place(TrainKey block, Contents contents) {
  Fragment& fragment = expect(block);
  check(fragment.state != Fragment::State::present, "a fragment that is present never changes");
  if (contents.kept() != 0) return mark_present(block, fragment, std::move(contents));
  fragment.why_gone = contents.gap_at(0).value();
  fragment.contents = contents.gaps().size() > 1 ? std::move(contents) : Contents();
  mark_gone(block, fragment, fragment.why_gone.reason);
}

void FragmentBuffer::expect_again(TrainKey block) {
  Fragment& fragment = fragments_.at(block);
  fragment.state = Fragment::State::expected;
  fragment.since = host_.now();
  fragment.contents = {};
  note_change(block, fragment);
}

boost::container::small_vector<TrainKey, 2> FragmentBuffer::overlapping(TrainKey block) const {
  boost::container::small_vector<TrainKey, 2> found;
  // Most questions are about a train that has only just come.
  if (TrainKey{block.run, block.train} > newest_known_) return found;
  if (block.count == 0 && knows(block)) found.push_back(block);
  if (blocks_.empty()) return found;
  const Extent extent = extent_of(block);
  const TrainId earliest = block.train - std::min(raw(block.train), (longest_block_ - 1) * step_);
  for (auto next = blocks_.lower_bound({block.run, earliest});
       next != blocks_.end() && extent_of(*next).first() <= extent.last(); ++next) {
    if (extent_of(*next).last() >= extent.first()) found.push_back(*next);
  }
  return found;
}

// With few slots, even a long pause leaves too few trains to show as catching up.
void FragmentBuffer::look_for_absence(bool catching_up) {
  const Instant now = host_.now();
  const Duration slept = host_.steady() - now;
  const bool has_woken = slept - std::exchange(slept_, slept) > size_.span();
  if (has_woken) woke_at_ = now;
  // It listens while it catches up, so the questions of that time count.
  const bool fell_behind = !std::exchange(was_catching_up_, catching_up) && catching_up;
  if (has_woken || fell_behind) reach_.note_absence();
}

std::optional<Reason> FragmentBuffer::make_room(TrainKey train, std::size_t bytes,
                                                bool catching_up) {
  look_for_absence(catching_up);
  footprint_ += (static_cast<double>(bytes) - footprint_) / 4;
  while (slots_for({load_.trains + 1, load_.bytes + bytes}) > room()) {
    // The reason counts only if that builder never gets the train saved.
    if (const std::optional<TrainKey> held = choose_held_victim()) {
      const Fragment& evicted = *present_.at(*held);
      if (!evicted.stored && evicted.holders() < 2) {
        log_.note_incident(*held, "left the full buffer unsaved, with a copy in only one builder");
      }
      drop(*held, why_unsaved(evicted));
      continue;
    }
    const std::optional<TrainKey> victim = choose_victim(catching_up);
    log_.note_incident(victim.value_or(train),
                       victim ? "shed from the full buffer before any builder had taken it in"
                              : "shed at its readout: the buffer was full of trains under way");
    if (!victim) return why_refused(catching_up);
    drop(*victim, why_shed(*present_.at(*victim)));
  }
  return std::nullopt;
}

void FragmentBuffer::mark_present(TrainKey train, Fragment& fragment, Contents contents) {
  fragment.state = Fragment::State::present;
  fragment.since = contents.since();
  fragment.contents = std::move(contents);
  fragment.why_gone = {};
  present_.try_emplace(train, &fragment);
  note_change(train, fragment);
}

Reason FragmentBuffer::why_shed(const Fragment& fragment) const {
  return why_shed(fragment.since, fragment.held_up_by);
}

// It is an overload only if builders are answering. A buffer that overflows without being pressed
// is full of what builders took in before they fell silent.
Reason FragmentBuffer::why_shed(Instant since, Reason held_up_by) const {
  const Instant first = present_.empty() ? since : std::min(since, present_.begin()->second->since);
  if (held_up_by == Reason::overload && first <= late_until_) held_up_by = Reason::run_unknown;
  const bool is_unexplained = held_up_by == Reason::overload && reach_.may_be_cut_off(!pressed());
  if (is_unexplained || reach_.has_held_up(since)) return why_unsaved(since);
  const bool follows_cut = held_up_by == Reason::overload && reach_.has_left_backlog(first, since);
  return follows_cut ? Reason::builders_unreachable : held_up_by;
}

// A new fragment is refused for the sake of old ones, and so shares their cause. After a pause,
// that may be long over.
Reason FragmentBuffer::why_refused(bool catching_up) const {
  const Fragment* oldest = present_.empty() ? nullptr : present_.begin()->second;
  const bool may_be_over = catching_up || oldest == nullptr || oldest->since < woke_at_;
  return may_be_over ? why_shed(host_.now(), Reason::overload) : why_shed(*oldest);
}

Reason FragmentBuffer::why_unsaved(const Fragment& fragment) const {
  return why_unsaved(fragment.since);
}

Reason FragmentBuffer::why_unsaved(Instant since) const {
  return reach_.has_held_up(since) ? Reason::builders_unreachable : Reason::no_builder;
}

// Best is one that is in two other places. Failing that, one that no second builder is pulling.
std::optional<TrainKey> FragmentBuffer::choose_held_victim() const {
  for (const Group group : {Group::safe, Group::in_one}) {
    if (const std::optional<TrainKey> victim = index_.oldest(group)) return victim;
  }
  return index_.oldest(Group::being_copied);
}

std::optional<TrainKey> FragmentBuffer::choose_victim(bool catching_up) {
  ++overflows_;
  last_overflow_ = host_.now();
  // Trains that wait only for this module fill the builders' memory, and so keep later ones out.
  if (!catching_up && is_alone_in_falling_behind()) {
    if (const std::optional<TrainKey> victim = index_.oldest(Group::holding_up)) return victim;
  }
  const std::optional<TrainKey> untaken = index_.oldest(Group::untaken);
  if (untaken) return untaken;
  // Builders that return claim all blocks at once. The outage must cost old trains, and no new
  // ones.
  const std::optional<TrainKey> unsent = index_.oldest(Group::unsent);
  if (unsent && unsent->count != 0 && reach_.has_held_up(present_.at(*unsent)->since))
    return unsent;
  if (!is_alone_in_falling_behind()) return std::nullopt;
  // After a pause the oldest goes, so that the gap is a single one. But if the link is too slow,
  // that would take every fragment just before its last bytes had left.
  return catching_up ? present_.begin()->first : unsent;
}

// A fragment that does not shrink is a little larger than a raw one, and still takes only one slot.
std::size_t FragmentBuffer::slots_for(Load load) const {
  return std::min(load.trains, (load.bytes + slot_bytes_ - 1) / slot_bytes_);
}

Duration FragmentBuffer::time_to_fill(std::size_t slots) const {
  const double ratio = std::max(1.0, static_cast<double>(slot_bytes_) / footprint_);
  return from_seconds(to_seconds(period()) * static_cast<double>(slots) * ratio);
}

// Trains that are saved out of turn leave their room to those that are late.
Instant FragmentBuffer::safe_until(const Fragment& fragment) const {
  const Duration left = lifetime() - period() * static_cast<Duration::rep>(load_.trains - 1);
  return std::max(fragment.since + lifetime(), host_.now() + left);
}

void FragmentBuffer::drop(TrainKey train, Reason reason) {
  mark_gone(train, expect(train), reason);
}

void FragmentBuffer::mark_gone(TrainKey train, Fragment& fragment, Reason reason) {
  vacate(train, fragment);
  fragment.state = Fragment::State::gone;
  fragment.since = host_.now();
  fragment.why_gone.reason = reason;
  fragment.search = {};
  note_change(train, fragment);
}

void FragmentBuffer::forget(TrainKey train) {
  Fragment* fragment = find(train);
  if (fragment == nullptr) return;
  vacate(train, *fragment);
  index_.remove(train, *fragment);
  fragments_.erase(train);
  blocks_.erase(train);
}

Fragment& FragmentBuffer::expect(TrainKey train) {
  Fragment* known = find(train);
  return known != nullptr ? *known : add(train);
}

Fragment& FragmentBuffer::add(TrainKey train) {
  Fragment& fragment = fragments_[train];
  fragment.since = host_.now();
  if (train.count != 0) blocks_.insert(train);
  newest_known_ = std::max(newest_known_, extent_of(train).last());
  longest_block_ = std::max(longest_block_, train.count);
  index_.plan_look(train, fragment, Instant{});
  return fragment;
}

void FragmentBuffer::file(TrainKey train, Fragment& fragment, Instant until) {
  index_.update(train, fragment);
  index_.plan_look(train, fragment, until);
}

Fragment* FragmentBuffer::find(TrainKey train) {
  const auto found = fragments_.find(train);
  return found == fragments_.end() ? nullptr : &found->second;
}

bool FragmentBuffer::pressed() const {
  const Load waiting = index_.waiting();
  return waiting.trains > 1 && slots_for(waiting) * 5 > room() * 3;
}

bool FragmentBuffer::is_alone_in_falling_behind() const {
  return !present_.empty() && index_.in(Group::overloaded).empty();
}

void FragmentBuffer::vacate(TrainKey train, Fragment& fragment) {
  present_.erase(train);
  fragment.contents.let_go();
}

}  // namespace trainline
