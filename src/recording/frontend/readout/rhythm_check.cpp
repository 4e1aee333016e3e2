#include "frontend/readout/rhythm_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

namespace trainline {
namespace {

constexpr unsigned kTimesToBeSure = 4;
constexpr Duration kSampleEvery = 250ms;  // So that trains that are handed over together even out.
constexpr double kMostDrift = 1.1;

}  // namespace

void RhythmCheck::hear(const Anchor& train, bool follows_loss) {
  const std::uint64_t step = train.train - newest_.train;
  times_seen_ = step == seen_step_ && !follows_loss ? times_seen_ + 1 : 0;
  seen_step_ = step;
  interval_ = train.time - newest_.time;
  newest_ = train;
  if (times_seen_ == 0) samples_.clear();
  ++trains_;
  if (!samples_.empty() && train.time - samples_.back().time < kSampleEvery) return;
  samples_.push_back({train.time, trains_});
  trains_ = 0;
  if (samples_.size() > kTimesToBeSure + 1) samples_.pop_front();
  wrong_rate_ = steady_rate();
}

std::optional<double> RhythmCheck::steady_rate() const {
  if (samples_.size() <= kTimesToBeSure) return std::nullopt;
  std::vector<double> rates;
  double trains = 0;
  for (std::size_t i = 1; i < samples_.size(); ++i) {
    const auto count = static_cast<double>(samples_[i].trains);
    rates.push_back(count / to_seconds(samples_[i].time - samples_[i - 1].time));
    trains += count;
  }
  const auto [low, high] = std::ranges::minmax(rates);
  const double configured = 1 / to_seconds(period_);
  const bool is_off = low > configured * kMostDrift || high < configured / kMostDrift;
  const double mean = trains / to_seconds(samples_.back().time - samples_.front().time);
  if (high <= 1.5 * low) return is_off ? std::optional(mean) : std::nullopt;
  // A hold-up does not show that a wrong rate has been put right.
  const bool is_off_on_average = mean > configured * kMostDrift || mean < configured / kMostDrift;
  return is_off_on_average ? wrong_rate_ : std::nullopt;
}

std::string RhythmCheck::complaint(WallTime now) const {
  if (times_seen_ < kTimesToBeSure || now - newest_.time > 2 * interval_ + 1s) return {};
  if (seen_step_ == 0) {
    return fmt::format("gives every train the ID {} (check its timing feed)", raw(newest_.train));
  }
  std::string text;
  if (seen_step_ != step_) {
    text = fmt::format("gives train IDs in steps of {}, and detector.train_id_step is {}",
                       static_cast<std::int64_t>(seen_step_), step_);
  }
  if (wrong_rate_) {
    text += fmt::format("{}sends {:.3g} trains a second, and detector.train_rate_hz is {:.4g}",
                        text.empty() ? "" : "; it ", *wrong_rate_, 1 / to_seconds(period_));
  }
  return text;
}

}  // namespace trainline
