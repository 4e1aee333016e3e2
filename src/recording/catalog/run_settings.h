#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/beat.h"
#include "base/binning.h"
#include "base/geometry.h"
#include "base/ids.h"
#include "base/image_series.h"
#include "base/protection.h"
#include "base/shape.h"
#include "base/source_spec.h"
#include "base/trigger.h"
#include "base/tuning.h"
#include "catalog/format.h"
#include "catalog/run_labels.h"

namespace trainline {

// What is fixed when a run starts. Later changes to the configuration do not touch it.
struct RunSettings {
  Shape shape;
  Beat beat;
  bool dark = false;
  Processing processing = Processing::raw;
  Keep keep = Keep::all;
  RunId dark_run{};  // Whose constants the run applies. For a dark run, those that it renews.
  std::uint32_t trains_per_file = 256;
  std::uint32_t builders = 0;
  std::uint32_t storage = 0;
  bool redundancy = true;
  Conversion conversion;
  std::uint8_t ledger_format = kCatalogFormat;  // The format in which the run began.
  std::string detector_name{kDefaultDetectorName};
  std::optional<Geometry> geometry;
  bool imported = false;        // A dark run without trains, whose constants came from a file.
  std::uint8_t dark_stage = 0;  // The gain stage that an AGIPD was held in for its dark run.
  RunLabels labels;             // Only these can be changed later.
  Pulses pulses;
  Protection protection;      // Only with redundancy. Catalog::rule_for brings it up to date.
  RunId measured_with{};      // Whose constants give the results of a run that does not need any.
  bool gains_misfit = false;  // Its constants' gains are of another wavelength, as its files say.
  IdentifiedBy identified_by = IdentifiedBy::clock;
  CheckedBy checked_by = CheckedBy::nothing;
  ModuleSet arrived_together;    // As it began, these modules got each train ID at the same time.
  Duration arrival_tolerance{};  // An offset that no header shows is unseen if it is within this.
  std::uint32_t audited_per_million = 0;  // Of all frames, which are kept whatever they hold.
  std::uint8_t tracks = 0;                // How many further sources it records (tracks.h).
  std::optional<SourceSpec> source;       // Only a program's track has one.
  Unstated unstated;                      // As it began.
  bool notes_unstated = false;            // A run of 0.5.0 or earlier does not.
  // No block is longer, or crosses a multiple of this from the run's first train. It divides
  // `trains_per_file`. With 0 or 1, trains travel singly.
  std::uint32_t block_trains = 0;
  // Of an armed run. It is set once, before any train is built, and so is a geometry if none was
  // given.
  std::optional<ImageSeries> series;
  std::optional<Binning> integration;  // If each frame's I(q) is stored.
  // Of a track: a train that lacks it is partial. Of a run: it has such a track (required.h).
  bool required = false;

  // If so, only its verdicts have its trains' times, and `beat` is an estimate (trigger_time.h).
  [[nodiscard]] bool has_own_ids() const {
    return identified_by == IdentifiedBy::facility_id ||
           identified_by == IdentifiedBy::frame_number || is_armed();
  }
  // It waits for one series of images, whose first is its first train.
  [[nodiscard]] bool is_armed() const { return identified_by == IdentifiedBy::image_number; }
  // Empty for a program's track, whose files name no module.
  [[nodiscard]] std::string detector_in_names() const { return source ? "" : detector_name; }
  [[nodiscard]] bool has_blocks() const { return block_trains > 1; }
  // A *cell* is the trains from one such multiple to the next.
  [[nodiscard]] std::uint32_t cell_trains() const { return has_blocks() ? block_trains : 1; }
  [[nodiscard]] std::uint32_t cells_per_file() const { return trains_per_file / cell_trains(); }
  [[nodiscard]] unsigned frames() const { return frames_of(shape, pulses); }
  [[nodiscard]] std::size_t fragment_bytes() const { return frames() * shape.frame_bytes(); }
  // Of a train's I(q).
  [[nodiscard]] std::size_t curve_bytes() const {
    return integration ? sizeof(float) * frames() * integration->bins : 0;
  }
  [[nodiscard]] bool subtracts_common_mode() const {
    return processing == Processing::photons && conversion.common_mode;
  }
  // What it stores depends on photons that are counted as it records.
  [[nodiscard]] bool goes_by_photons() const {
    return processing == Processing::photons || keep != Keep::all || integration;
  }
  // Its thresholds decide which frames it keeps.
  [[nodiscard]] bool judges_frames() const { return keep == Keep::hits || keep == Keep::spots; }
  // Whatever cannot be undone goes by the whole correction. Other runs save the time that common
  // mode takes (journal/results-that-are-unknown.md).
  [[nodiscard]] Conversion applied_conversion() const {
    Conversion applied = conversion;
    applied.common_mode = conversion.common_mode && goes_by_photons();
    return applied;
  }
  [[nodiscard]] bool audits(TrainId train, unsigned position) const {
    return audited_per_million != 0 &&
           is_audited(train, pulse_at(pulses, position).id, audited_per_million);
  }
  [[nodiscard]] double audited_percent() const { return audited_per_million / (kMillion / 100.0); }
  // Audited frames are stored raw too, if the run's own form loses bits.
  [[nodiscard]] bool keeps_originals() const {
    return processing == Processing::photons && audited_per_million != 0;
  }
  [[nodiscard]] bool has_frame_notes() const {
    return keep == Keep::spots || audited_per_million != 0;
  }
  // Builders make its pieces anew, so none can be passed on while it comes in.
  [[nodiscard]] bool reworks_pieces() const { return keep != Keep::all || integration; }
  [[nodiscard]] bool needs_constants() const {
    return shape.takes_constants() &&
           (processing != Processing::raw || goes_by_photons() || (!dark && dark_run != RunId{}));
  }
};

// Whether a run can have these settings.
bool is_usable(const RunSettings& settings);

struct Tally {
  std::uint64_t complete = 0;
  std::uint64_t partial = 0;
  std::uint64_t lost = 0;
  [[nodiscard]] std::uint64_t total() const { return complete + partial + lost + unused; }
  std::uint64_t unused = 0;  // IDs that no trigger had.
};

// Of the saved trains that have a result.
struct Harvest {
  std::uint64_t frames = 0;
  std::uint64_t hits = 0;
  std::uint64_t clipped = 0;
  std::map<std::string, std::uint64_t> stage_misses;  // Trains that were saved without the stage.
  std::uint64_t uncalibrated = 0;  // This and the next are among the clipped values.
  std::uint64_t invalid = 0;
  std::uint64_t clipped_for_stages = 0;
  std::uint64_t doubtful_chips = 0;
  std::uint64_t shed_frames = 0;  // Those with FrameReason::shed.
};

}  // namespace trainline
