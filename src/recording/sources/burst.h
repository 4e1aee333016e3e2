#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "sources/cabling.h"
#include "sources/readout_fault.h"

namespace trainline {

// How long a packet that others have overtaken is waited for.
inline constexpr Duration kMostReordering = 100ms;

// The lowest and the highest of some numbers.
struct BurstExtent {
  std::uint64_t first = UINT64_MAX;
  std::uint64_t last = 0;

  [[nodiscard]] BurstExtent with(std::uint64_t number) const {
    return {std::min(first, number), std::max(last, number)};
  }
  [[nodiscard]] std::uint64_t size() const { return last < first ? 0 : last - first + 1; }
  bool operator==(const BurstExtent&) const = default;
};

// What has come from a module for one trigger, apart from the pixels.
struct Burst {
  TrainId id{};
  unsigned length = 0;  // The frames that it should have.
  PacketSender sender;
  Instant began;
  Instant heard;
  BurstExtent frames;                  // Their numbers.
  std::array<BurstExtent, 2> packets;  // Their numbers, by port.
  std::uint32_t received = 0;          // Packets that have a place in the train, each counted once.
  std::uint32_t placeless = 0;         // The others.
  std::uint32_t outside = 0;           // Those of them that lay outside the frame.
  bool overhangs = false;              // A packet lay just outside the frame.
  bool contradictory = false;
  bool saw_drops = false;  // This machine dropped packets as it came. Set as it closes.
  bool stored = false;
  BurstExtent stamps;           // The times in its headers.
  BurstExtent spacings;         // Of those, from one frame to the next. Set as it closes.
  unsigned first_packet = 0;    // Of a frame, on the first port.
  std::uint8_t first_cell = 0;  // Of its first frame.
  bool has_several_cells = false;
  std::uint64_t misfit = 0;  // As in BurstCutter::Cut,
  bool is_astray = false;    // and so is this.
  // If it began with a frame that the burst before still lacked: the last such frame.
  std::uint64_t owed_through = 0;

  // A single stray packet makes no row.
  [[nodiscard]] bool has_more_rows() const { return outside + (overhangs ? 1 : 0) > frames.size(); }
  [[nodiscard]] bool exceeds() const { return has_more_rows() || frames.size() > length; }
  // Whether a packet is from the next trigger, whatever its ID.
  [[nodiscard]] bool is_over(const jungfrau::Header& header, Instant now, Duration period) const;
  // From its first frame to its last.
  [[nodiscard]] Duration duration() const;
};

// Frames that are further apart each have a trigger of their own.
Duration widest_spacing_in_burst(const DetectorConfig& detector, std::int64_t frames);

// Whether the detector stood still between two frames, by their timestamps. If its modules stop at
// different frames, PSI's software sets all counters to a number beyond them, so those that lie
// between were never sent.
bool is_stop(const DetectorConfig& detector, std::uint64_t frames_apart, std::uint64_t earlier,
             std::uint64_t later);

// A JUNGFRAU that reads out fewer rows sends the middle ones, under their usual packet numbers.
// This is the first of those. 0 if the shape is not part of a module.
unsigned first_packet_of_middle_rows(const Shape& shape);

// Whether the detector is set up to send as many frames as the burst has, and that is not its
// `length`.
bool has_other_length(const Burst& burst, const Burst* before, const Burst* after);

// Why a burst cannot be stored, or nothing if it can. A shortfall that the module's own counter
// vouches for, or that has the same form each time, is no loss: the detector is set up that way.
std::optional<ReadoutFault> find_fault(const DetectorConfig& detector, const Burst& burst,
                                       const Burst* before, const Burst* after);

ReadoutFault other_frame_count(const Shape& shape, std::uint64_t frames, unsigned expected);

}  // namespace trainline
