#include "sources/burst.h"

#include <fmt/core.h>
#include <utility>

namespace trainline {
namespace {

constexpr unsigned kModuleRows = 512;
constexpr unsigned kModuleCols = 1024;
constexpr unsigned kModulePackets = 128;

std::uint64_t band_of(const Burst& burst) {
  return burst.packets[0].size() + burst.packets[1].size();
}

// Every frame has the same unbroken band of packets.
bool is_even(const Burst& burst) {
  return burst.received + burst.placeless == burst.frames.size() * band_of(burst);
}

bool follows(const Burst* later, const Burst* earlier) {
  return later != nullptr && earlier != nullptr && later->frames.first == earlier->frames.last + 1;
}

bool has_fewer_rows(const DetectorConfig& detector, const Burst& burst, const Burst* before) {
  const unsigned expected = jungfrau::packets_per_frame(detector.shape);
  if (!is_even(burst) || band_of(burst) >= expected) return false;
  const bool is_centred =
      2 * (burst.packets[0].first - burst.first_packet) + band_of(burst) == expected;
  const bool is_again = before != nullptr && !before->saw_drops && is_even(*before) &&
                        before->packets == burst.packets;
  if (burst.frames.size() > 1) return is_centred || is_again;
  return is_again && (is_centred || 2 * band_of(burst) <= expected);
}

// Whether it is the end of one trigger's frames and the beginning of the next one's: the rest
// between two triggers lies inside it, and a neighbour's frames lie as close as a burst's own.
bool is_torn(const DetectorConfig& detector, const Burst& burst, const Burst* before,
             const Burst* after) {
  if (detector.identified_by() != IdentifiedBy::facility_id || burst.length < 2) return false;
  const Duration period = detector.beat.period;
  Duration outside = Duration::max();
  if (follows(&burst, before))
    outside = jungfrau::time_of(burst.stamps.first - before->stamps.last);
  if (follows(after, &burst)) {
    outside = std::min(outside, jungfrau::time_of(after->stamps.first - burst.stamps.last));
  }
  if (outside == Duration::max()) outside = std::max(period - burst.duration(), 0ns);
  const Duration inside = burst.length > 2 ? jungfrau::time_of(burst.spacings.first) : 0ns;
  // Two frames show no spacing of their own.
  const Duration as_close = burst.length > 2 ? 2 * inside + period / 100 : period / 8;
  return outside < std::min(as_close, widest_spacing_in_burst(detector, burst.length)) &&
         jungfrau::time_of(burst.spacings.last) > 2 * std::max(outside, inside) + period / 100;
}

ReadoutFault other_rows(const DetectorConfig& detector, const Burst& burst) {
  const Shape& shape = detector.shape;
  const std::uint64_t rows = band_of(burst) * (jungfrau::kPixelBytes / 2) / shape.cols;
  const bool is_one_half = 2 * rows == shape.rows && burst.packets[0].first % band_of(burst) == 0;
  const bool lacks_port =
      detector.udp.ports() == 2 && burst.packets[0].size() * burst.packets[1].size() == 0;
  return {Reason::wrong_readout,
          fmt::format("sends {} rows of {} pixels, and detector.rows is {} (change that, or the "
                      "detector's readnrows{})",
                      rows, shape.cols, shape.rows,
                      is_one_half || lacks_port || rows > shape.rows
                          ? "; check its number of ports, their cables and detector.udp_second_port"
                          : "")};
}

}  // namespace

// Packets can be held up on their way, so their arrival counts only if they say nothing themselves.
bool Burst::is_over(const jungfrau::Header& header, Instant now, Duration period) const {
  const Duration spacing = duration() / static_cast<Duration::rep>(std::clamp<std::uint64_t>(
                                            frames.size(), 1, UINT32_MAX));
  const auto follows_rest = [&](Duration since_first) {
    return since_first > period * 3 / 4 && since_first - duration() > 2 * spacing;
  };
  if (header.time != 0 || stamps.last != 0) {
    const Duration since_first = jungfrau::time_of(stamps.with(header.time).size() - 1);
    return follows_rest(since_first) || since_first + spacing / 2 >= period;
  }
  const bool starts_cells_again =
      has_several_cells && header.cell() == first_cell && header.frame == frames.first + length;
  return starts_cells_again || follows_rest(now - began);
}

Duration Burst::duration() const {
  return stamps.last != 0 ? jungfrau::time_of(stamps.size() - 1) : heard - began;
}

Duration widest_spacing_in_burst(const DetectorConfig& detector, std::int64_t frames) {
  return detector.beat.period / frames * 85 / 100;
}

bool is_stop(const DetectorConfig& detector, std::uint64_t frames_apart, std::uint64_t earlier,
             std::uint64_t later) {
  constexpr Duration kShortestStop = 250ms;
  const Duration period = detector.beat.period;
  const Duration rest = jungfrau::time_of(later - earlier) - std::max(2 * period, kShortestStop);
  return later < earlier ||
         (rest > 0ns &&
          std::cmp_greater_equal(rest / period, frames_apart / detector.shape.frames));
}

unsigned first_packet_of_middle_rows(const Shape& shape) {
  if (shape.cols != kModuleCols || shape.rows >= kModuleRows) return 0;
  return (kModulePackets - jungfrau::packets_per_frame(shape)) / 2;
}

ReadoutFault other_frame_count(const Shape& shape, std::uint64_t frames, unsigned expected) {
  const std::string sent = fmt::format("sends {} frame{} a train", frames, frames == 1 ? "" : "s");
  if (expected != shape.frames && frames <= shape.frames) {
    return {Reason::wrong_readout, fmt::format("{}, and the run has {} pulse{}", sent, expected,
                                               expected == 1 ? "" : "s")};
  }
  return {
      Reason::wrong_readout,
      fmt::format(
          "{}, and detector.frames_per_train is {}{}", sent, shape.frames,
          frames != 0 && frames < shape.frames ? " (to record fewer, give the run's pulses)" : "")};
}

bool has_other_length(const Burst& burst, const Burst* before, const Burst* after) {
  const std::uint64_t frames = burst.frames.size();
  return frames > burst.length ||
         (frames < burst.length && follows(&burst, before) &&
          (follows(after, &burst) || (after == nullptr && before->frames.size() == frames)));
}

std::optional<ReadoutFault> find_fault(const DetectorConfig& detector, const Burst& burst,
                                       const Burst* before, const Burst* after) {
  const Shape& shape = detector.shape;
  const std::uint64_t frames = burst.frames.size();
  if (burst.contradictory) return ReadoutFault{.cause = "sent packets that contradict each other"};
  const std::uint32_t expected = jungfrau::packets_per_frame(shape) * burst.length;
  // Drops can cut a burst to any form, so its form says nothing of how the detector is set up.
  if (burst.saw_drops && burst.received < expected && !burst.exceeds()) {
    return ReadoutFault{Reason::packets_missing, kDroppedHere, expected - burst.received};
  }
  if (burst.has_more_rows() || has_fewer_rows(detector, burst, before)) {
    return other_rows(detector, burst);
  }
  if (burst.misfit != 0) return other_frame_count(shape, burst.misfit, burst.length);
  // It has lost its first frames, and made up for them from a burst that repeated its ID.
  const std::uint64_t skipped =
      before == nullptr ? 0 : burst.frames.first - before->frames.last - 1;
  if (skipped != 0 && skipped < burst.length && before->stored && frames >= burst.length &&
      burst.duration() > detector.beat.period * 3 / 4) {
    const auto lost = static_cast<std::uint32_t>(skipped * jungfrau::packets_per_frame(shape));
    return ReadoutFault{Reason::packets_missing, {}, lost};
  }
  if (has_other_length(burst, before, after)) return other_frame_count(shape, frames, burst.length);
  if (burst.received < expected) {
    return ReadoutFault{Reason::packets_missing, {}, expected - burst.received};
  }
  if (burst.is_astray) {
    return ReadoutFault{Reason::wrong_readout,
                        "sends bursts that do not begin where its frame counter begins a train "
                        "(start it again from frame number 1)"};
  }
  if (is_torn(detector, burst, before, after)) {
    return ReadoutFault{Reason::wrong_readout,
                        "gets its next train ID in the middle of a burst (change the delay of its "
                        "trigger or of its timing feed)"};
  }
  return std::nullopt;
}

}  // namespace trainline
