#include "storage/scrubber.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kRest = 15s;  // After start-up, and between rounds.
constexpr double kPartUnderBeam = 0.25;
// However small its frames, a train's rows in the indexes and the ledger take about as long to
// check as so many bytes.
constexpr std::uint64_t kLeastBytesPerTrain = 2048;

}  // namespace

Scrubber::Scrubber(Host& host, const Config& config, const Catalog& catalog, Shelf& shelf,
                   SpareTime& spare, OnRead on_read)
    : host_(host),
      config_(config),
      catalog_(catalog),
      shelf_(shelf),
      spare_(spare),
      on_read_(std::move(on_read)),
      due_at_(host.now() + kRest) {}

void Scrubber::advance() {
  if (rest() > 0ns || !spare_.may_use_disk()) return;
  if (!audit_) {
    const std::optional<RangeKey> next = next_range();
    range_ = next.value_or(RangeKey{});
    if (!next) {
      due_at_ = host_.now() + kRest;
      return;
    }
    audit_ = std::make_shared<AuditSteps>(range_);
  }
  step();
}

Duration Scrubber::rest() const {
  if (config_.recovery.scrub_bytes_per_s == 0 || on_disk_) return Duration::max();
  return due_at_ - host_.now();
}

std::optional<RangeKey> Scrubber::next_range() const {
  const auto& runs = catalog_.runs();
  for (auto run = runs.lower_bound(range_.run); run != runs.end(); ++run) {
    const auto& all = run->second.placements;
    auto next = run->first == range_.run ? all.upper_bound(range_.index) : all.begin();
    while (next != all.end() && !next->second.sealed) ++next;
    if (next != all.end()) return RangeKey{run->first, next->first};
  }
  return std::nullopt;
}

std::uint64_t Scrubber::least_bytes() const {
  const Run* run = catalog_.find(range_.run);
  if (run == nullptr || range_.is_constants()) return 0;
  return kLeastBytesPerTrain * (run->trains_before(run->range_last(range_.index) + 1) -
                                run->trains_before(run->range_first(range_.index)));
}

void Scrubber::step() {
  on_disk_ = true;
  const auto found = std::make_shared<std::optional<ShelfListing>>();
  host_.offload(
      Host::Pool::read, [found, audit = audit_, shelf = &shelf_] { *found = audit->step(*shelf); },
      [this, found, before = audit_->read_bytes(),
       began = spare_.begin_step()](const std::exception_ptr& error) {
        on_disk_ = false;
        spare_.end_step(began);
        const std::uint64_t bytes = audit_->read_bytes() - before;
        const double speed = static_cast<double>(config_.recovery.scrub_bytes_per_s) *
                             (spare_.beam_is_on() ? kPartUnderBeam : 1);
        scrubbed_bytes_ += bytes;
        const bool has_ended = error || *found;
        const std::uint64_t charged =
            std::max(audit_->read_bytes(), has_ended ? least_bytes() : 0) - before;
        due_at_ = began + from_seconds(static_cast<double>(charged) / speed);
        host_.tick_within({});
        if (!has_ended) return;
        audit_.reset();
        on_read_(range_, found->value_or(ShelfListing{}).problems);  // Repair meets the error too.
      });
}

}  // namespace trainline
