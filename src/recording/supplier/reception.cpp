#include "supplier/reception.h"

#include <fmt/core.h>

#include <ranges>
#include <utility>

#include "catalog/tracks.h"
#include "protocol/train_spans.h"

namespace trainline {
namespace {

using Result = Reply::Result;

constexpr Duration kMostEarly = 1min;
constexpr std::size_t kMostListed = 256;

}  // namespace

Reception::Reception(const Config& config, SourceSpec source, std::uint64_t memory_bytes,
                     const CatalogMirror& mirror, const HallClock& clock)
    : config_(config),
      source_(std::move(source)),
      memory_bytes_(memory_bytes),
      mirror_(mirror),
      clock_(clock) {}

std::optional<Reception::Refusal> Reception::admit(Arrival arrival) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return Refusal{Result::bad_request, "the source has been closed"};
  arrival.at += clock_.correction();
  const Run* track = track_for(arrival.train, arrival.at);
  if (track != nullptr && !track->contains(arrival.train)) {
    lock.unlock();
    arrival.done({TrainFate::Kind::not_due});
    return std::nullopt;
  }
  if (auto refusal = objection_to(arrival, track)) return refusal;
  held_.insert(arrival.train);
  held_bytes_ += arrival.digest.size;
  arrivals_.push_back(std::move(arrival));
  return std::nullopt;
}

std::vector<Reception::Arrival> Reception::take_arrivals() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(arrivals_, {});
}

void Reception::release(TrainId train, Digest digest) {
  const std::scoped_lock lock(mutex_);
  held_.erase(train);
  held_bytes_ -= digest.size;
}

void Reception::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
}

// Too many trains are given as one span. That only keeps the coordinator off those between.
void Reception::report(std::vector<TrainSpan>& spans) const {
  const std::scoped_lock lock(mutex_);
  if (held_.size() > kMostListed) return spans.push_back({*held_.begin(), *held_.rbegin()});
  for (const TrainId train : held_) add_train(spans, train, Reason::none);
}

const Run* Reception::track_for(TrainId train, WallTime now) const {
  const auto is_for_it = [&](RunId id) {
    const std::optional<SourceSpec>& source = catalog().find(id)->settings.source;
    return source && source->name == source_.name && catalog().find(main_of(id))->contains(train);
  };
  for (const RunId id : catalog().open_runs_and_tracks() | std::views::reverse) {
    if (is_for_it(id)) return catalog().find(id);
  }
  // One that has all its verdicts counts only for a while, if its detector may give the ID again.
  for (const auto& [id, track] : catalog().runs() | std::views::reverse) {
    const Run& run = *catalog().find(main_of(id));
    if (!run.last) continue;
    const Duration late = track.settings.source ? track.settings.source->late : kMostLate;
    const Duration age = now - run.settings.beat.trigger_of(*run.last);
    if (run.settings.has_own_ids() ? age > kMostLate : *run.last < train) break;
    if (is_for_it(id) && (!run.settings.has_own_ids() || age <= late)) return &track;
  }
  return nullptr;
}

std::string Reception::misfit_of(const Run& track) const {
  if (track.settings.source.value().arrays == source_.arrays) return {};
  return fmt::format(
      "run {} records other arrays of {} than this program's configuration has; connect again",
      run_number(track.id), source_.name);
}

bool Reception::is_after(TrainId train, WallTime time) const {
  if (config_.detector.gives_train_ids() && !mirror_.newest_train()) return false;
  return train > config_.detector.beat.from(mirror_.newest_train()).train_at(time);
}

std::optional<Reception::Refusal> Reception::objection_to(const Arrival& arrival,
                                                          const Run* track) const {
  const TrainId train = arrival.train;
  const WallTime at = arrival.at;
  if (is_after(train, at + kMostEarly)) {
    return Refusal{Result::bad_request,
                   fmt::format("train {} is over a minute ahead of the hall's", raw(train))};
  }
  if (track != nullptr && !misfit_of(*track).empty()) {
    return Refusal{Result::bad_request, misfit_of(*track)};
  }
  const Beat beat = config_.detector.beat.from(mirror_.newest_train());
  std::optional<WallTime> trigger = beat.trigger_of(train);
  if (track != nullptr) {
    trigger = latest_trigger(*catalog().find(main_of(track->id)), train);
  } else if (config_.detector.gives_train_ids()) {
    trigger = latest_trigger(beat, train);
  }
  const Duration late = track != nullptr ? track->settings.source.value().late : source_.late;
  if (trigger && at > *trigger + late) {
    return Refusal{Result::refused,
                   fmt::format("train {} is too late: it comes {:.3f} s after its trigger, and "
                               "late_s is {:g}",
                               raw(train), to_seconds(at - *trigger), to_seconds(late))};
  }
  if (held_.contains(train)) {
    return Refusal{Result::refused, fmt::format("train {} has been handed in already", raw(train)),
                   Refusal::Obstacle::same_id};
  }
  if (track != nullptr && track->has_verdict(train)) {
    return Refusal{
        Result::refused,
        fmt::format("train {} has been handed in already, or called missing", raw(train))};
  }
  if (held_.size() >= kMostHeld ||
      (!held_.empty() && held_bytes_ + arrival.digest.size > memory_bytes_)) {
    return Refusal{Result::refused,
                   fmt::format("there is no room for train {}: {} trains of {:.3g} GB are waiting "
                               "to be saved",
                               raw(train), held_.size(), static_cast<double>(held_bytes_) / 1e9),
                   Refusal::Obstacle::no_room};
  }
  return std::nullopt;
}

}  // namespace trainline
