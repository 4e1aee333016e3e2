#include "builder/stopwatch.h"

#include <algorithm>

namespace trainline {

Stopwatch::Stopwatch(Host& host, unsigned modules)
    : host_(host), modules_(modules), began_(host.wall()), started_(host.steady()) {}

void Stopwatch::follow(ModuleSet awaited, bool is_storing, bool is_stored) {
  const auto mark = [this](std::optional<Instant>& moment, bool has_come) {
    if (!has_come) moment.reset();
    if (has_come && !moment) moment = host_.steady();
  };
  if (!awaited.empty()) awaited_ = awaited;
  mark(had_half_, 2 * awaited.size() <= modules_);
  mark(had_all_, awaited.empty());
  mark(storing_since_, is_storing);
  mark(stored_, is_stored);
}

void Stopwatch::acknowledged(unsigned storage_node) {
  acknowledged_ = host_.steady();
  last_storage_ = storage_node;
}

TrainTimes Stopwatch::times(Duration least) const {
  const Instant end = stored_ ? *stored_ : host_.steady();
  const Instant had_all = std::min(had_all_.value_or(end), end);
  // A stage may still be at work when storage has done its part.
  const Duration storage =
      storing_since_ ? std::max((stored_ ? acknowledged_ : end) - *storing_since_, 0ns) : 0ns;
  TrainTimes times{.began = began_,
                   .transfer = had_all - started_,
                   .processing = end - had_all - storage,
                   .storage = storage,
                   .least = least,
                   .builder = host_.self().index,
                   .offered_by = static_cast<std::uint8_t>(offered_by_.value_or(0)),
                   .last_storage = static_cast<std::uint8_t>(last_storage_)};
  // With even speeds, the second half of the modules takes no longer than the first.
  if (had_half_ && !awaited_.empty() && had_all - *had_half_ > 2 * (*had_half_ - started_)) {
    times.straggler = awaited_.members().front();
  }
  return times;
}

}  // namespace trainline
