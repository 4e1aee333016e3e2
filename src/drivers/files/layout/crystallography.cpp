#include "files/layout/crystallography.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>
#include <set>

#include "base/panels.h"
#include "base/pixel_type.h"
#include "config/geometry_file.h"
#include "config/load.h"
#include "files/hdf5.h"
#include "files/layout/crystfel_geometry.h"
#include "files/layout/exdf.h"
#include "files/layout/nxmx_master.h"
#include "files/names.h"
#include "files/whole_file.h"
#include "processing/calibration/ceiling.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/median_gain.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using hdf5::Handle;
using hdf5::read_all;

// HDF5 keeps open every file that a virtual dataset has read from, and silently gives the fill
// value for one that it cannot open. A process may usually have 1024.
constexpr std::size_t kOtherOpenFiles = 128;
constexpr std::size_t kMostFilesPerMaster = 1024 - kOtherOpenFiles;
// From this catalog format on, builders store a bad cell's count as kUnknownCount.
constexpr unsigned kFormatThatMarksBadCells = 4;

struct Frames {
  std::vector<ModuleFile> files;  // Those that have any, by sequence number and then by module.
  std::map<unsigned, std::set<std::pair<unsigned, unsigned>>>
      cells;  // By module: row of the offsets, and cell.
};

Frames frames_in(const FetchedRun& run) {
  const RunSettings& settings = run.settings;
  Frames found;
  for (const fs::directory_entry& entry : fs::directory_iterator(run.folder)) {
    const std::string name = entry.path().filename();
    const std::optional<FileKey> key = parse_file_name(run.id, name);
    if (!key || name != visible_name(*key, settings.processing, settings.detector_name)) continue;
    const auto lock = hdf5::lock();
    const Handle file = hdf5::open_to_read(entry.path());
    const std::string image = image_path(settings.detector_name, key->part.index);
    const std::vector trains = read_all<std::uint64_t>(file, image + "trainId");
    const std::vector pulses = read_all<std::uint64_t>(file, image + "pulseId");
    const std::vector cells = read_all<std::uint16_t>(file, image + "cellId");
    const std::vector rows =
        read_all<std::uint64_t>(file, image + (settings.pulses.empty() ? "pulseId" : "offsetRow"));
    if (trains.empty()) continue;
    ModuleFile& its = found.files.emplace_back(ModuleFile{entry.path(), *key});
    for (std::size_t frame = 0; frame < trains.size(); ++frame) {
      its.frames.emplace_back(trains[frame], pulses.at(frame));
      found.cells[key->part.index].emplace(rows.at(frame), cells.at(frame));
    }
  }
  std::ranges::sort(found.files, {}, [](const ModuleFile& file) {
    return std::pair(file.key.range.index, file.key.part.index);
  });
  return found;
}

// Each has whole sequences.
std::vector<std::span<const ModuleFile>> split_for_masters(std::span<const ModuleFile> files) {
  std::vector<std::span<const ModuleFile>> parts;
  while (!files.empty()) {
    std::size_t count = std::min(files.size(), kMostFilesPerMaster);
    while (count < files.size() && files[count].key.range == files[count - 1].key.range) --count;
    parts.push_back(files.first(count));
    files = files.subspan(count);
  }
  return parts;
}

// An `offset` run's pixels each saturate at a value of their own, and the master file has one range
// for all. So it is the range in which no good pixel has saturated, or wrapped around.
void find_range_of_differences(const FetchedRun& run, ValueMeaning& values) {
  const Shape& shape = run.settings.shape;
  const Conversion& conversion = run.settings.conversion;
  const std::size_t pixels = shape.frame_pixels();
  values.lowest = kMaskedPixel + 1;
  values.highest = INT16_MAX;
  values.fill = kMaskedPixel;
  values.per_photon = 0;
  for (const auto& [module, constants] : run.constants) {
    values.per_photon += median_adu_per_photon(shape, conversion, constants) /
                         static_cast<double>(run.constants.size());
    const std::span offsets = offsets_in(shape, constants);
    const std::span mask = std::span(values.mask).subspan(module * pixels, pixels);
    std::int32_t least = UINT16_MAX, most = 0;
    for (std::size_t first = 0; first < offsets.size(); first += pixels) {
      for (std::size_t i = 0; i < pixels; ++i) {
        least = std::min<std::int32_t>(least, mask[i] == 0 ? offsets[first + i] : UINT16_MAX);
        most = std::max<std::int32_t>(most, mask[i] == 0 ? offsets[first + i] : 0);
      }
    }
    values.highest = std::min<std::int64_t>(values.highest,
                                            ceiling_for(conversion.ceiling_adu, most) - 1 - most);
    const std::int32_t largest = ceiling_for(conversion.ceiling_adu, UINT16_MAX) - least;
    if (largest > INT16_MAX)
      values.lowest = std::max<std::int64_t>(values.lowest, largest - UINT16_MAX);
  }
}

ValueMeaning meaning_of_values(const FetchedRun& run, const Frames& frames,
                               std::vector<std::string>& notes) {
  const RunSettings& settings = run.settings;
  const Shape& shape = settings.shape;
  const bool is_counted = settings.processing == Processing::photons;
  const bool marks_bad_cells =
      is_counted && (run.as_photons || settings.ledger_format >= kFormatThatMarksBadCells);
  ValueMeaning values{.highest = kUnknownCount - 1,
                      .fill = kUnknownCount,
                      .mask = std::vector(shape.modules * shape.frame_pixels(), kNxmxMasked)};
  const std::vector double_size = double_size_pixels(settings.geometry.value().sensor, shape);
  const std::vector left_out = pixels_left_out(settings.geometry.value(), shape);
  std::size_t for_bad_cells = 0;
  for (const auto& [module, cells] : frames.cells) {
    const Bytes& constants = run.constants.at(module);
    const std::span mask =
        std::span(values.mask).subspan(module * shape.frame_pixels(), shape.frame_pixels());
    std::ranges::transform(pixel_maps_in(shape, constants).mask, mask.begin(),
                           [](std::uint32_t bits) { return bits == 0 ? 0 : kNxmxMasked; });
    for (const std::size_t pixel : double_size) mask[pixel] = kNxmxMasked;
    for (std::size_t pixel = 0; pixel < mask.size(); ++pixel) {
      if (left_out[module * mask.size() + pixel]) mask[pixel] = kNxmxMasked;
    }
    if (marks_bad_cells) continue;
    // DIALS takes only one mask for all frames.
    for_bad_cells += std::ranges::count(mask, 0);
    for (const auto& [row, cell] : cells) {
      std::ranges::transform(frame_mask_in(shape, constants, row, cell), mask, mask.begin(),
                             [](std::uint32_t bits, std::uint32_t before) {
                               return bits == 0 ? before : kNxmxMasked;
                             });
    }
    for_bad_cells -= std::ranges::count(mask, 0);
  }
  if (for_bad_cells != 0) {
    notes.push_back(fmt::format(
        "Pixels that are bad in only some frames are masked in all frames of the master file: "
        "{}.{}",
        for_bad_cells,
        is_counted ? "" : " With --as photons, they are masked only where they are bad."));
  }
  if (!is_counted) find_range_of_differences(run, values);
  return values;
}

ValueMeaning meaning_of_counts(const RunSettings& settings) {
  const Shape& shape = settings.shape;
  ValueMeaning values = with_pixel_type(shape.pixel, []<class Pixel>(Pixel) {
    const auto most =
        static_cast<std::int64_t>(std::min<double>(std::numeric_limits<Pixel>::max(), UINT32_MAX));
    return ValueMeaning{.highest = most - 1, .fill = std::is_signed_v<Pixel> ? -1 : most};
  });
  if (settings.series && settings.series->saturation != 0) {
    values.highest = std::min<std::int64_t>(values.highest, settings.series->saturation);
  }
  Geometry geometry = settings.geometry.value();
  if (settings.series)
    std::ranges::copy(settings.series->masked, std::back_inserter(geometry.bad_areas));
  for (const bool is_left_out : pixels_left_out(geometry, shape)) {
    values.mask.push_back(is_left_out ? kNxmxMasked : 0);
  }
  for (const std::size_t pixel : double_size_pixels(geometry.sensor, shape)) {
    for (unsigned module = 0; module < shape.modules; ++module) {
      values.mask[module * shape.frame_pixels() + pixel] = kNxmxMasked;
    }
  }
  return values;
}

// Empty if the stored values can be taken as photons.
std::string_view why_no_photons(const FetchedRun& run) {
  const RunSettings& settings = run.settings;
  if (settings.shape.counts_photons) return {};
  if (!settings.shape.takes_constants())
    return "its pixels are not known to be photons; see detector.counts_photons";
  if (!settings.needs_constants()) return "the run was recorded without constants";
  if (run.constants.empty()) return "the run's constants are lost";
  if (settings.gains_misfit) return "the run's gains are of another wavelength";
  if (settings.processing == Processing::raw ||
      (settings.processing == Processing::offset && settings.shape.stages() > 1)) {
    return "they need photon counts. Fetch with --as photons";
  }
  return {};
}

// Nothing if it has not been stated.
std::optional<Geometry> oriented_geometry(const FetchedRun& run) {
  const Geometry& own = run.settings.geometry.value();
  if (is_oriented(own)) return own;
  if (!run.configured || !is_oriented(*run.configured) || run.configured->sensor != own.sensor ||
      run.configured->modules.size() != own.modules.size()) {
    return std::nullopt;
  }
  return oriented_like(own, with_file_read(run.configured, run.settings.shape).value(),
                       run.settings.shape);
}

// A file's `res` must agree with `pixel_mm`, which may be only the default.
bool knows_pixel(const std::optional<Geometry>& configured, const Shape& shape) try {
  return configured && !with_file_read(configured, shape).value().is_pixel_unstated;
} catch (const ConfigError&) {
  return false;
}

// What must yet be stated. Takes the pixels' size from today's configuration, if the run has none.
std::string complete_geometry(FetchedRun& run) {
  std::vector<std::string> lacking;
  std::optional<Geometry> oriented = oriented_geometry(run);
  if (!oriented) {
    lacking.emplace_back(
        R"(geometry.orientation to "psi" or "euxfel" (a wrong one gives a mirror image))");
  }
  Geometry& geometry = run.settings.geometry.value();
  if (oriented) geometry = std::move(*oriented);
  if (geometry.is_pixel_unstated && knows_pixel(run.configured, run.settings.shape)) {
    geometry.pixel_mm = run.configured->pixel_mm;
    geometry.sensor_mm = run.configured->sensor_mm;
  } else if (geometry.is_pixel_unstated) {
    lacking.emplace_back("geometry.pixel_mm");
  }
  if (std::string keys = run.settings.unstated.keys(); !keys.empty()) lacking.push_back(keys);
  return fmt::to_string(fmt::join(lacking, ", "));
}

CrystallographyFiles none_because(std::string_view cause) {
  return {.notes = {fmt::format(
              "No geometry or master file was written for DIALS and CrystFEL: {}.", cause)}};
}

}  // namespace

CrystallographyFiles export_for_crystallography(const FetchedRun& fetched, const fs::path& into) {
  FetchedRun run = fetched;
  RunSettings& settings = run.settings;
  if (settings.dark) return {};
  if (const std::string lacking = complete_geometry(run); !lacking.empty()) {
    return none_because(
        fmt::format("the defaults may not fit this detector. Set {}, and fetch again", lacking));
  }
  if (const std::string_view why = why_no_photons(run); !why.empty()) return none_because(why);
  const Frames frames = frames_in(run);
  if (frames.files.empty()) return {};

  CrystallographyFiles written;
  if (settings.geometry != fetched.settings.geometry) {
    written.notes.push_back(fmt::format(
        "Run {} began with no orientation or pixel size stated, so it has that of today's "
        "configuration.",
        run_number(run.id)));
  }
  const ValueMeaning values = settings.shape.counts_photons
                                  ? meaning_of_counts(settings)
                                  : meaning_of_values(run, frames, written.notes);
  const std::string stem = run_folder_name(run.id);
  const std::vector parts = split_for_masters(frames.files);
  for (std::size_t part = 0; part < parts.size(); ++part) {
    const std::string name =
        parts.size() == 1 ? stem + ".nxs" : fmt::format("{}-{:03}.nxs", stem, part);
    written.paths.push_back(write_nxmx_master(into / name, run.id, settings, parts[part], values));
  }
  if (parts.size() > 1) {
    written.notes.push_back(fmt::format(
        "The frames are divided among {} master files, because one would need more open files than "
        "a program may have. One that keeps them all open needs `ulimit -n {}`, or HDF5 gives it "
        "some frames as masked.",
        parts.size(), frames.files.size() + parts.size() + kOtherOpenFiles));
  }
  written.paths.push_back(write_text_file(
      into / (stem + ".geom"), crystfel_geometry(run.id, settings, values, written.notes)));
  return written;
}

}  // namespace trainline
