#pragma once

#include <vector>

#include "catalog/run.h"
#include "files/folders/manifest.h"

namespace trainline {

// It rises when the files that earlier releases wrote for such a run would mislead their readers.
std::uint32_t layout_of(const RunSettings& run);

// How many fragments the batch lacks for now, as their trains have no verdict. Releases up to 0.4.0
// also counted trains that were given up, so their batches are renewed once.
std::uint64_t given_up_in(const Run& run, const Manifest::Batch& batch);
// How many of the run's steps its tables would list.
std::uint64_t steps_in(const Run& run, const Manifest::Batch& batch);
// Exports by 0.3.1 and earlier noted no such count. If the batches without one lack saved frames,
// this takes all their fragments for given up, so that they are renewed.
void count_unnoted_given_up(Manifest& manifest, const Run& run);

// Which files a fetched folder has. In the end there is one batch of frames for each range, and one
// of tables, however the fetch went. Until then trains may be in short batches, which are joined.
class FetchPlan {
 public:
  using Batch = Manifest::Batch;
  FetchPlan(const Manifest& manifest, const Run& run, bool may_have_doubles);

  // The first train that was asked for, and the one after the last, as far as is known.
  [[nodiscard]] TrainId begin() const { return begin_; }
  [[nodiscard]] TrainId end() const { return end_; }
  // The one after the last such train in the range of `train`.
  [[nodiscard]] TrainId end_of_range(TrainId train) const;

  // The batch for these trains. Frames lie within one range.
  [[nodiscard]] Batch batch(Batch::Kind kind, TrainId first, TrainId last) const;
  // The batch that takes the place of all that end from `first` on and before `end`. Nothing if
  // that would change neither the files' trains nor their labels.
  [[nodiscard]] std::optional<Batch> join(Batch::Kind kind, TrainId first, TrainId end) const;

 private:
  // Nothing unless a finished folder has a batch of just these trains.
  [[nodiscard]] std::optional<std::uint32_t> final_sequence(const Batch& batch) const;
  void number(Batch& batch) const;

  const Manifest& manifest_;
  const Run& run_;
  TrainId begin_;
  TrainId end_;
  bool may_have_doubles_;
};

}  // namespace trainline
