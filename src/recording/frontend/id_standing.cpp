#include "frontend/id_standing.h"

#include <fmt/core.h>

#include <tuple>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kPromptestOf = 1s;
// Reports that are made while packets catch up can agree by chance, but not for this long.
constexpr Duration kRightFor = 300ms;

// Whether so much time is some frames more or less than whole trains, if frames come evenly.
bool is_slip(Duration took, Duration period, unsigned frames) {
  const Duration spacing = period / std::max(frames, 1U);
  const std::int64_t steps = (took + spacing / 2) / spacing;
  return frames > 1 && steps % frames != 0 && abs(took - spacing * steps) <= spacing / 1000;
}

}  // namespace

std::uint64_t IdStanding::add(const Anchor& train, std::int64_t leap,
                              const std::optional<FrameCount>& count, unsigned frames) {
  const std::uint64_t trains = (train.train - stretch_.newest.train) / step_;
  const bool has_moved = count && !counts_on(stretch_, train.train, *count, frames);
  const bool has_slipped = count && count->stamp && stretch_.stamp &&
                           is_slip(*count->stamp - *stretch_.stamp, period_, frames);
  if (stretch_.serial == 0 || leap != 0 || has_moved || has_slipped ||
      (count && !keeps_time(trains, *count))) {
    if (of(stretch_.serial) == IdStretch::Standing::believed) {
      believed_ = stretch_;
    } else if (has_moved && counts_on(believed_, train.train, *count, frames)) {
      void_before_ = stretch_.serial + 1;  // The IDs are back where they were.
    }
    stretch_ = {.serial = stretch_.serial + 1,
                .began = train.time,
                .frames = count ? frames : 0,
                .first_frame = count ? count->number : 0,
                .off_by = leap};
    if (train.train <= passed_on_) {
      stretch_.repeats = passed_on_;
      went_back_ = {passed_on_, train.time};
    }
    first_train_ = train.train;
    prompt_.clear();
  }
  if (count) {
    stretch_.newest_frame = count->number;
    stretch_.stamp = count->stamp;
    if (count->stamp) watch_drift(train, *count->stamp);
  } else {
    stretch_.newest_frame += trains * stretch_.frames;
    if (stretch_.stamp) *stretch_.stamp += due(train.train, stretch_.newest) - stretch_.newest.time;
  }
  while (!prompt_.empty() && train.time <= due(train.train, prompt_.back())) prompt_.pop_back();
  prompt_.push_back(train);
  while (train.time - prompt_.front().time > kPromptestOf) prompt_.pop_front();
  stretch_.newest = {train.train, due(train.train, prompt_.front())};
  stretch_.began = std::min(stretch_.began, train.time);
  return stretch_.serial;
}

void IdStanding::hear(const IdRuling& ruling, Instant now) {
  if (ruling.serial < checked_ || ruling.serial > stretch_.serial) return;
  if (ruling.off_by != 0) {
    if (!is_refuted_) cost_from_ = first_train_ - static_cast<std::uint64_t>(ruling.off_by);
    is_refuted_ = true;
    off_by_ = ruling.off_by;
    right_since_.reset();
  } else if (is_refuted_) {
    if (!right_since_) right_since_ = now;
    if (ruling.serial > checked_) void_before_ = ruling.serial;
    is_refuted_ = ruling.serial == checked_ && now - *right_since_ < kRightFor;
    cost_before_ = ruling.serial > checked_ ? first_train_ : stretch_.newest.train;
  }
  checked_ = ruling.serial;
  if (ruling.serial == stretch_.serial &&
      ruling.repeats >= std::max(first_train_, stretch_.repeats)) {
    went_back_ = {ruling.repeats, stretch_.began};
  }
  if (ruling.taken != TrainId{}) std::tie(yielded_, yielded_from_) = std::tie(ruling, first_train_);
}

bool IdStanding::pass_on(TrainId train, std::uint64_t serial) {
  if (serial == yielded_.serial && train <= yielded_.taken) return false;
  if (serial == stretch_.serial) stretch_.passed_on = train;
  passed_on_ = train;
  return true;
}

std::optional<IdStretch> IdStanding::report() const {
  if (stretch_.serial == 0) return std::nullopt;
  IdStretch stretch = stretch_;
  stretch.standing = of(stretch.serial);
  if (is_refuted_) stretch.off_by = off_by_;
  // A pace tells the judge that the timestamps have lately drifted.
  if (abs(stretch.newest.time - drifted_.time) < buffer_ + period_) {
    stretch.newest.pace = drifted_.pace;
  }
  return stretch;
}

IdStretch::Standing IdStanding::of(std::uint64_t serial) const {
  using enum IdStretch::Standing;
  if (is_refuted_) return refuted;
  return serial > checked_ ? unchecked : believed;
}

bool IdStanding::is_across_jump(const Anchor& train, WallTime moment) const {
  if (train.train > went_back_.train || abs(train.time - went_back_.time) > buffer_) return false;
  if (train.time < went_back_.time) return moment >= went_back_.time;
  // After a longer jump its time keeps it out of the old run, and our clock may be ahead.
  return moment < went_back_.time && went_back_.time - due(train.train, went_back_) <= 2 * buffer_;
}

std::optional<ReadoutFault> IdStanding::objection(TrainId train) const {
  if (yielded_.serial != 0 && yielded_from_ <= train && train <= yielded_.taken) {
    return ReadoutFault{Reason::bad_readout,
                        "gave this train ID to another trigger than some other modules got it for"};
  }
  if (train < cost_from_ || (!is_refuted_ && train >= cost_before_)) return std::nullopt;
  return ReadoutFault{
      Reason::bad_readout,
      fmt::format("gives other train IDs than the other modules get, off by {:+}", off_by_)};
}

bool IdStanding::counts_on(const IdStretch& stretch, TrainId train, const FrameCount& count,
                           unsigned frames) const {
  const std::uint64_t trains = (train - stretch.newest.train) / step_;
  return frames == stretch.frames && count.number == stretch.newest_frame + trains * frames;
}

bool IdStanding::keeps_time(std::uint64_t trains, const FrameCount& count) const {
  return !count.stamp || !stretch_.stamp ||
         std::cmp_equal((*count.stamp - *stretch_.stamp + period_ / 2) / period_, trains);
}

void IdStanding::watch_drift(const Anchor& train, Duration stamp) {
  if (train.train != first_train_) {
    if (abs(WallTime{stamp} - due(train.train, by_stamps_)) <= period_ / 4) return;
    const Duration took = WallTime{stamp} - by_stamps_.time;
    const Duration pace =
        took / std::max<std::int64_t>((train.train - by_stamps_.train) / step_, 1);
    if (took < buffer_ + period_) {
      drifted_ = {train.train, train.time, abs(pace - period_) <= period_ / 9 ? pace : period_};
    }
  }
  by_stamps_ = {train.train, WallTime{stamp}};
}

WallTime IdStanding::due(TrainId train, const Anchor& since) const {
  return Beat{period_, {since}, step_}.trigger_of(train);
}

}  // namespace trainline
