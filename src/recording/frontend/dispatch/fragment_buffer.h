#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "config/config.h"
#include "frontend/dispatch/buffer_size.h"
#include "frontend/dispatch/fragment_index.h"
#include "frontend/dispatch/reach.h"
#include "protocol/train_log.h"

namespace trainline {

// The fragments that a front-end keeps until their trains are saved. They are freed in any order.
//
// Its size is counted in slots. A slot is the bytes of one raw train of the module. So it holds
// `room()` trains that do not shrink, and more that do. That includes those that are still uncut.
class FragmentBuffer {
 public:
  using Fragments = std::map<TrainKey, Fragment>;

  FragmentBuffer(Host& host, const Config& config, TrainLog& log);

  // The detector had a train then, by its own clock.
  void note_trigger(Instant time) { size_.note_trigger(time, slots_for(load_)); }
  // A train needs so long to enter a builder.
  void note_train_time(Duration time) { size_.note_train_time(time, slots_for(load_)); }
  // Drops old fragments for the sake of a new train. If an overload has already spent bytes on
  // every old one, it returns why the new train must go instead.
  std::optional<Reason> make_room(TrainKey train, std::size_t bytes, bool catching_up);
  // Call after `make_room`. Beside their counts, `buffer_s` of trains keep their raw frames.
  SharedTrain keep(EncodedTrain encoded, const Evidence& evidence);
  // The fragment is then present, or gone if it has only gaps.
  void place(TrainKey block, Contents contents);
  // Of a fragment that is gone, and whose trains are coming after all.
  void expect_again(TrainKey block);
  // The fragments so far came all at once, because word of their run was late.
  void note_late_run() { late_until_ = host_.now(); }
  // Frees the fragment's bytes, and remembers why for those who ask.
  void drop(TrainKey train, Reason reason);
  void forget(TrainKey train);

  // The reason to give if a fragment that is present goes: for lack of room before any builder has
  // it, or otherwise. Each is worked out only then, from what the front-end has seen itself.
  [[nodiscard]] Reason why_shed(const Fragment& fragment) const;
  [[nodiscard]] Reason why_unsaved(const Fragment& fragment) const;
  Reach& reach() { return reach_; }

  [[nodiscard]] Extent extent_of(TrainKey block) const { return {block, step_}; }
  // The keys of the fragments that are not of single trains.
  [[nodiscard]] const std::set<TrainKey>& blocks() const { return blocks_; }
  // The fragments that have a train in common with this block.
  [[nodiscard]] boost::container::small_vector<TrainKey, 2> overlapping(TrainKey block) const;

  Fragment& expect(TrainKey train);
  Fragment* find(TrainKey train);
  [[nodiscard]] bool knows(TrainKey train) const { return fragments_.contains(train); }
  // It has no frames, not even uncut ones.
  [[nodiscard]] bool is_empty() const { return load_.trains == 0; }
  [[nodiscard]] const Fragments& all() const { return fragments_; }

  // Whoever changes a fragment says so. The dispatcher then looks at it in its next tick.
  void note_change(TrainKey train, Fragment& fragment) { file(train, fragment, Instant{}); }
  // Likewise, but it needs no look before `until`.
  void file(TrainKey train, Fragment& fragment, Instant until);
  // Only that look.
  void look_again(TrainKey train) { index_.plan_look(train, fragments_.at(train), Instant{}); }
  [[nodiscard]] const FragmentIndex& index() const { return index_; }

  [[nodiscard]] const std::map<TrainKey, Fragment*>& present() const { return present_; }

  // How long there is room for a new fragment, if trains keep coming and shrink as these have.
  [[nodiscard]] Duration lifetime() const { return time_to_fill(size_.room()); }
  // The same if it had room for no more than `buffer_s` of raw frames.
  [[nodiscard]] Duration least_lifetime() const { return time_to_fill(size_.recent()); }
  // Until then a fragment that is present stays, even if no more trains are saved.
  [[nodiscard]] Instant safe_until(const Fragment& fragment) const;

  // Whether most slots hold fragments whose trains have yet to enter a builder.
  [[nodiscard]] bool pressed() const;
  // No builder says that most front-ends are pressed.
  [[nodiscard]] bool is_alone_in_falling_behind() const;
  [[nodiscard]] std::size_t room() const { return size_.room(); }
  // Of that, what `buffer_s` of trains fill.
  [[nodiscard]] std::size_t slots() const { return size_.recent(); }
  // Between trains, as configured or shorter.
  [[nodiscard]] Duration period() const { return size_.period(); }
  [[nodiscard]] std::size_t free_slots() const { return room() - slots_for(load_); }
  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }
  [[nodiscard]] Instant last_overflow() const { return last_overflow_; }

 private:
  using Load = KeptTrain::Load;

  [[nodiscard]] std::size_t slots_for(Load load) const;
  [[nodiscard]] Duration time_to_fill(std::size_t slots) const;
  [[nodiscard]] std::optional<TrainKey> choose_victim(bool catching_up);
  [[nodiscard]] std::optional<TrainKey> choose_held_victim() const;
  [[nodiscard]] Reason why_shed(Instant since, Reason held_up_by) const;
  [[nodiscard]] Reason why_unsaved(Instant since) const;
  [[nodiscard]] Reason why_refused(bool catching_up) const;
  void look_for_absence(bool catching_up);
  Fragment& add(TrainKey train);
  void mark_present(TrainKey train, Fragment& fragment, Contents contents);
  void mark_gone(TrainKey train, Fragment& fragment, Reason reason);
  void vacate(TrainKey train, Fragment& fragment);

  Host& host_;
  TrainLog& log_;
  Reach reach_;
  BufferSize size_;
  std::size_t slot_bytes_;
  std::uint64_t step_;
  double footprint_;  // The running mean.
  Load load_;         // It outlives the trains that count in it.
  Fragments fragments_;
  std::map<TrainKey, Fragment*> present_;
  std::set<TrainKey> blocks_;
  std::deque<std::weak_ptr<std::vector<ReadFrame>>> read_;  // Of those, the oldest first.
  std::uint32_t longest_block_ = 0;                         // Of all that there have been.
  TrainKey newest_known_;                                   // Likewise, of their trains.
  FragmentIndex index_;
  std::uint64_t overflows_ = 0;
  Instant last_overflow_{};
  Instant late_until_{};
  Duration slept_{};   // The steady clock's lead over the time in which this process has run.
  Instant woke_at_{};  // From a pause of over `buffer_s`.
  bool was_catching_up_ = false;
};

}  // namespace trainline
