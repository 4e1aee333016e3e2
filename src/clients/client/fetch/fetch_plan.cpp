#include "client/fetch/fetch_plan.h"

#include <algorithm>

#include "catalog/unverified.h"

namespace trainline {

// Up to 0.6.0, notes on frames lay under INSTRUMENT, and no train was marked as unverified.
std::uint32_t layout_of(const RunSettings& run) {
  return run.has_frame_notes() || has_unverified_trains(run) ? 1 : 0;
}

std::uint64_t given_up_in(const Run& run, const Manifest::Batch& batch) {
  std::uint64_t fragments = 0;
  if (batch.kind != Manifest::Batch::Kind::frames) return fragments;
  for (TrainId train = std::max(batch.first, run.undecided);
       train <= batch.last && run.contains(train); train = train + run.step()) {
    if (!run.has_verdict(train)) fragments += run.settings.shape.modules;
  }
  return fragments;
}

std::uint64_t steps_in(const Run& run, const Manifest::Batch& batch) {
  const bool has_tables = batch.kind == Manifest::Batch::Kind::tables;
  return has_tables ? count_steps_among(run, batch.first, batch.last) : 0;
}

void count_unnoted_given_up(Manifest& manifest, const Run& run) {
  if (manifest.selection != Manifest::Selection{ModuleSet::first(run.settings.shape.modules)})
    return;
  const auto frames = manifest.all(Manifest::Batch::Kind::frames);
  const auto trains_in = [&run](const Manifest::Batch* batch) {
    return (raw(batch->last) - raw(batch->first)) / run.step() + 1;
  };
  const auto is_unnoted = [](const Manifest::Batch* it) { return it->files && it->given_up == 0; };
  std::uint64_t trains = 0;
  std::uint64_t saved = 0;
  std::uint64_t bytes = 0;
  for (const Manifest::Batch* batch : frames) {
    if (!is_unnoted(batch)) continue;
    trains += trains_in(batch);
    saved += batch->saved_trains;
    bytes += batch->stored_bytes;
  }
  const bool lacks_frames = trains == run.tally.total() && bytes < run.stored_bytes;
  if (trains - saved <= run.tally.lost && !lacks_frames) return;
  for (const Manifest::Batch* batch : frames) {
    if (!is_unnoted(batch)) continue;
    manifest.batches.at(batch->id()).given_up = trains_in(batch) * run.settings.shape.modules;
  }
}

FetchPlan::FetchPlan(const Manifest& manifest, const Run& run, bool may_have_doubles)
    : manifest_(manifest),
      run_(run),
      begin_(run.train_from(manifest.selection.first)),
      end_(run.train_from(
          std::min(manifest.selection.last, run.last.value_or(TrainId{UINT64_MAX - run.step()})) +
          1)),
      may_have_doubles_(may_have_doubles) {}

TrainId FetchPlan::end_of_range(TrainId train) const {
  return std::min(end_, run_.range_last(run_.range_of(train).index) + run_.step());
}

FetchPlan::Batch FetchPlan::batch(Batch::Kind kind, TrainId first, TrainId last) const {
  Batch batch{.kind = kind, .first = first, .last = last};
  number(batch);
  return batch;
}

std::optional<FetchPlan::Batch> FetchPlan::join(Batch::Kind kind, TrainId first,
                                                TrainId end) const {
  Batch joined{.kind = kind, .first = first, .last = std::min(end, end_) - run_.step()};
  const auto is_current = [this](const Batch& batch) {
    // They were written before the run's first device values had come.
    if (batch.id() == Batch::Id{Batch::Kind::tables, 0} && batch.files &&
        batch.files->size() == 1 && run_.unread != run_.first) {
      return false;
    }
    return !batch.files ||
           (batch.label_edits == run_.settings.labels.edits &&
            batch.steps >= steps_in(run_, batch) && batch.given_up == given_up_in(run_, batch) &&
            batch.layout >= layout_of(run_.settings));
  };
  bool is_there = false;
  if (const auto sequence = final_sequence(joined)) {
    const auto found = manifest_.batches.find({kind, *sequence});
    is_there = found != manifest_.batches.end() && found->second.first == first &&
               found->second.last == joined.last && is_current(found->second);
  }
  if (is_there && !may_have_doubles_) return std::nullopt;
  for (const Batch* old : manifest_.all(kind)) {
    // A run that was closed without some storage nodes may turn out to have ended sooner.
    const TrainId last = std::min(old->last, end_ - run_.step());
    if (last < first || last >= end) continue;
    if (joined.replaces.empty()) joined.first = old->first;
    joined.last = joined.replaces.empty() ? last : std::max(joined.last, last);
    joined.replaces.push_back(old->sequence);
  }
  if (joined.replaces.empty() || (is_there && joined.replaces.size() == 1)) return std::nullopt;
  number(joined);
  if (joined.replaces.size() == 1 && joined.sequence >= Batch::kFirstShort &&
      is_current(manifest_.batches.at({kind, joined.replaces.front()})))
    return std::nullopt;
  return joined;
}

std::optional<std::uint32_t> FetchPlan::final_sequence(const Batch& batch) const {
  if (batch.kind == Batch::Kind::tables) {
    return batch.first == begin_ && batch.last + run_.step() == end_ ? std::optional(0U)
                                                                     : std::nullopt;
  }
  const std::uint32_t range = run_.range_of(batch.first).index;
  const bool is_whole = batch.first == std::max(begin_, run_.range_first(range)) &&
                        batch.last + run_.step() == end_of_range(batch.first);
  return is_whole ? std::optional(range) : std::nullopt;
}

void FetchPlan::number(Batch& batch) const {
  const std::optional<std::uint32_t> sequence = final_sequence(batch);
  // Release 0.2.0 gave short batches the numbers that ranges have.
  if (sequence && (!manifest_.batches.contains({batch.kind, *sequence}) ||
                   std::ranges::count(batch.replaces, *sequence) != 0)) {
    batch.sequence = *sequence;
    return;
  }
  const auto used = manifest_.short_batches.find(batch.kind);
  batch.sequence = Batch::kFirstShort + (used == manifest_.short_batches.end() ? 0 : used->second);
}

}  // namespace trainline
