#include "client/constants/constants_renewal.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "catalog/dark_runs.h"
#include "catalog/layout.h"
#include "client/nodes/status.h"
#include "client/stubborn_read.h"
#include "config/load.h"
#include "files/import/gain_file.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr std::size_t kMostModuleBytes = 2'000'000'000;  // They travel as one piece.

RunId in_use_id(const Session& session) {
  const Run* dark = dark_in_use(session.catalog(), session.config().detector.shape);
  return dark == nullptr ? RunId{} : dark->id;
}

template <class Read>
auto read_for_user(Read read) {
  try {
    return read();
  } catch (const std::runtime_error& error) {
    throw ClientError(Kind::bad_request, error.what());
  }
}

// Puts what the file gives before the origins that it replaces.
void note_origins(const Config& config, const ImportedFile& file, ExposureTime exposure,
                  std::vector<ConstantsPart>& origins) {
  using enum ConstantsPart::Kind;
  const ImportedArrays& arrays = file.arrays;
  std::vector<ConstantsPart> given;
  if (arrays.mask.cells != 0) given.push_back({.kind = mask});
  for (std::uint8_t below = 0; below < 2 && arrays.threshold.cells != 0; ++below) {
    given.push_back({.kind = thresholds, .stage = below});
    if (arrays.threshold.cells > 1) given.back().last_cell = arrays.threshold.cells - 1;
  }
  if (arrays.gain.cells != 0) {
    given.push_back({.kind = gains, .high_gain = arrays.high_gain, .unit = arrays.unit});
    if (config.geometry) given.back().wavelength_angstrom = config.geometry->wavelength_angstrom;
  }
  for (unsigned cell = 0; cell < arrays.pedestal.cells; ++cell) {
    for (unsigned stage = 0; stage < arrays.pedestal.planes; ++stage) {
      if (!has_values(arrays.pedestal.at(cell, stage))) continue;
      ConstantsPart& part = given.emplace_back(ConstantsPart{pedestals, arrays.high_gain});
      part.stage = stage;
      part.exposure = exposure;
      if (arrays.pedestal.cells > 1) part.first_cell = part.last_cell = cell;
    }
  }
  for (ConstantsPart& part : given) part.file = file.name;
  origins.insert(origins.begin(), given.begin(), given.end());
}

bool has_both_thresholds(std::span<const ConstantsPart> parts) {
  return std::ranges::all_of(std::array{0, 1}, [&](int below) {
    return std::ranges::any_of(parts, [&](const ConstantsPart& it) {
      return it.kind == ConstantsPart::Kind::thresholds && it.stage == below;
    });
  });
}

// One module at a time, so that the session is served in between.
class Renewal {
 public:
  Renewal(Session& session, std::vector<std::vector<ImportedFile>> files,
          std::vector<NodeStatus> frontends, RenewedModules& result)
      : session_(session),
        config_(session.config()),
        shape_(config_.detector.shape),
        files_(std::move(files)),
        frontends_(std::move(frontends)),
        result_(result) {}

  bool operator()() {
    if (!std::exchange(has_begun_, true)) result_.renewed = in_use_id(session_);
    require_still_in_use(session_, result_.renewed);
    const auto module = static_cast<unsigned>(result_.constants.size());
    if (result_.renewed == RunId{}) {
      renew_module(module, {}, {});
    } else if (const std::optional<Bytes> earlier = read_earlier(module)) {
      renew_module(module, *earlier, session_.run(result_.renewed).constants[module]);
    }
    if (result_.constants.size() < shape_.modules) return false;
    if (!has_good_pixel_) throw ClientError(Kind::bad_request, "every pixel would be masked");
    return true;
  }

 private:
  std::optional<Bytes> read_earlier(unsigned module) {
    if (!read_) {
      read_.emplace(session_, [&session = session_, id = result_.renewed, module](auto done) {
        const Run& dark = session.run(id);
        const StorageSet nodes = dark.placement(RangeKey::kConstants)->nodes;
        session.reader().copy(constants_key(id, module), dark.constants[module].digest,
                              constants_holders(dark.settings, nodes, module), std::move(done));
      });
    }
    if (!read_->advance()) return std::nullopt;
    const std::optional<Piece> piece = read_->take();
    read_.reset();
    if (piece) return piece->bytes;
    throw ClientError(Kind::failed,
                      fmt::format("an import renews the constants of dark run {0}, but no storage "
                                  "node that answers has those of module {1}; see `trainline "
                                  "status`, or delete run {0} to do without them",
                                  raw(result_.renewed), module));
  }

  void renew_module(unsigned module, const Bytes& earlier, ModuleConstants record) {
    const double adu_per_photon = config_.processing.conversion.adu_per_photon;
    StageConstants made = decode_constants(shape_, earlier, adu_per_photon, record.cells);
    std::vector<ConstantsPart> origins = inherited(std::move(record.parts), result_.renewed);
    // Constants without stage maps list no parts.
    if (origins.empty())
      origins.push_back({.run = result_.renewed, .exposure = record.offsets_exposure});
    const ExposureTime exposure = present_exposure(module);
    const bool renews_offsets =
        std::ranges::any_of(files_[module], &ImportedArrays::gives_offsets, &ImportedFile::arrays);
    bool gives_pedestals = false;
    for (ImportedFile& file : files_[module]) {
      gives_pedestals |= file.arrays.pedestal.cells != 0;
      note_origins(config_, file, exposure, origins);
      if (file.arrays.gives_offsets()) {
        record.dark_trains = kLeastDarkTrains;
        record.offsets_in_high_gain = file.arrays.high_gain;
        record.offsets_exposure = exposure;
        // Without gain stages, a run finds each cell's row by itself.
        if (shape_.stages() == 1) record.cells = made.cells = {};
      }
      renew(shape_, std::move(file.arrays), made);
    }
    if (renews_offsets && !frontends_.empty() && shape_.stages() > 1) {
      fit_offsets(frontends_[module], made, record);
    }
    if (made.modes[0].gain.cells == 0) {
      set_nominal_gains(shape_, adu_per_photon, relative_gains(module), made);
    }
    record.parts = parts_of(shape_, made, origins, result_.renewed);
    record.unswitched_cells = 0;
    if (shape_.planes() == 2 && gives_pedestals && !has_both_thresholds(record.parts)) {
      throw ClientError(
          Kind::bad_request,
          "an AGIPD's pedestals need the dataset /threshold, or a dark run in each gain stage");
    }
    note_exposures(record.parts, made);
    const Bytes& constants =
        result_.constants.emplace_back(encode_constants(shape_, made, adu_per_photon));
    if (constants.size() > kMostModuleBytes) {
      throw ClientError(Kind::bad_request, "a module's constants would take more than 2 GB");
    }
    has_good_pixel_ |= std::ranges::any_of(pixel_maps_in(shape_, constants).mask,
                                           [](auto bits) { return (bits & ~kNoDark) == 0; });
    if (!has_dark_frames(shape_, constants)) record.dark_trains = 0;
    result_.records.push_back(std::move(record));
  }

  // Files do not state their pedestals' exposure time, so they are taken to be for this one.
  [[nodiscard]] ExposureTime present_exposure(unsigned module) const {
    if (frontends_.empty()) return 0;
    return std::lrint(frontends_[module].fields.value("exposure_us", 0.0) * kExposureStepsPerUs);
  }

  void fit_offsets(const NodeStatus& frontend, StageConstants& made,
                   ModuleConstants& record) const {
    const bool high_gain = frontend.says("high_gain");
    if (made.modes[high_gain ? 1 : 0].pedestal.cells != 0) record.offsets_in_high_gain = high_gain;
    const auto cells = frontend.fields.value("cells", std::vector<std::uint16_t>{});
    if (!cells.empty()) {
      made.cells = cells;
      made.cells.resize(shape_.frames, ModuleConstants::kNoCell);
    }
    choose_offsets(shape_, record.offsets_in_high_gain, made);
    const bool is_by_cell = made.modes[record.offsets_in_high_gain ? 1 : 0].pedestal.cells > 1;
    record.cells = is_by_cell ? made.cells : std::vector<std::uint16_t>{};
  }

  std::span<const float> relative_gains(unsigned module) {
    if (relative_.empty()) relative_ = read_for_user([&] { return read_gain_file(config_); });
    if (relative_.empty()) return {};
    return std::span(relative_).subspan(module * shape_.frame_pixels(), shape_.frame_pixels());
  }

  Session& session_;
  const Config& config_;
  const Shape& shape_;
  std::vector<std::vector<ImportedFile>> files_;
  std::vector<NodeStatus> frontends_;
  RenewedModules& result_;
  std::optional<StubbornRead<Piece>> read_;
  std::vector<float> relative_;
  bool has_begun_ = false;
  bool has_good_pixel_ = false;
};

}  // namespace

std::vector<std::vector<ImportedFile>> read_files_to_import(const Config& config,
                                                            const ImportRequest& request) {
  return read_for_user([&] { return read_import_files(config, request); });
}

Session::Step renewal_step(Session& session, std::vector<std::vector<ImportedFile>> files,
                           RenewedModules& result) {
  const DetectorConfig& detector = session.config().detector;
  std::vector<NodeStatus> frontends;
  if (detector.gives_train_ids()) {
    const unsigned number = session.config().detector_number;
    StatusOptions options;
    for (unsigned module = 0; module < detector.shape.modules; ++module) {
      options.nodes.push_back(within_hall(frontend_node(module), number));
    }
    frontends =
        query_status(number == 0 ? session.config() : load_config(session.config().file), options);
  }
  return Session::make_step<Renewal>(session, std::move(files), std::move(frontends), result);
}

void require_still_in_use(const Session& session, RunId renewed) {
  if (const Run* dark = pending_dark(session.catalog(), session.config().detector.shape)) {
    if (dark->settings.imported) throw RenewalOvertaken();
    throw ClientError(Kind::refused,
                      fmt::format("dark run {0} is renewing the constants; import after "
                                  "`trainline run wait {0}`",
                                  run_number(dark->id)));
  }
  if (in_use_id(session) != renewed) throw RenewalOvertaken();
}

}  // namespace trainline
