#include "files/layout/curve_table.h"

#include <fmt/core.h>

#include <array>
#include <limits>
#include <stdexcept>

#include "base/fields.h"
#include "files/hdf5.h"
#include "files/layout/run_tables.h"

namespace trainline {
namespace {

struct SpilledCurves {
  CurveTable::Curves by_train;
};

void write_bins(hid_t file, const Binning& binning) {
  const hdf5::Handle group = hdf5::create_group(file, kIntegrationGroup);
  hdf5::write_array(group, "q", binning.middles());
  hdf5::set_attribute(group, "units", "1/angstrom");
  write_binning(group, binning);
}

}  // namespace

void write_binning(hid_t object, const Binning& binning) {
  hdf5::set_attribute(object, "q_min", binning.q_min);
  hdf5::set_attribute(object, "q_max", binning.q_max);
  hdf5::set_attribute(object, "q_bins", binning.bins);
  if (binning.polarisation) hdf5::set_attribute(object, "polarisation", *binning.polarisation);
}

std::optional<Binning> read_binning(hid_t object) {
  if (H5Aexists(object, "q_bins") <= 0) return std::nullopt;
  Binning binning{hdf5::number_attribute(object, "q_min"), hdf5::number_attribute(object, "q_max"),
                  static_cast<std::uint32_t>(hdf5::number_attribute(object, "q_bins"))};
  if (H5Aexists(object, "polarisation") > 0) {
    binning.polarisation = hdf5::number_attribute(object, "polarisation");
  }
  return binning;
}

std::string curves_path() { return fmt::format("INSTRUMENT/{}/frames/iq", kResultsSource); }

void CurveTable::add(const Curves& curves) {
  const std::string fields = to_fields(SpilledCurves{curves});
  parts_.push_back(SpillFile::add(std::as_bytes(std::span(fields))));
}

void CurveTable::write(hid_t file, const Run& run) const {
  const Binning& binning = run.settings.integration.value();
  write_bins(file, binning);
  const float unknown = std::numeric_limits<float>::quiet_NaN();
  const hdf5::Handle properties = hdf5::timeless(H5P_DATASET_CREATE);
  hdf5::checked(H5Pset_fill_value(properties, H5T_NATIVE_FLOAT, &unknown));
  const std::array<hsize_t, 3> extent{run.trains_before(run.last.value() + 1),
                                      run.settings.frames(), binning.bins};
  hdf5::Handle dataset =
      hdf5::create_dataset(file, curves_path().c_str(), H5T_IEEE_F32LE, extent, properties);
  for (const Place& part : parts_) {
    std::string fields(part.size, '\0');
    copy(part, reinterpret_cast<std::byte*>(fields.data()));
    const SpilledCurves spilled = from_fields<SpilledCurves>(fields).value();
    for (const auto& [train, values] : spilled.by_train) {
      if (!run.contains(train)) continue;
      const hdf5::Row row = hdf5::row_of(dataset, run.trains_before(train));
      if (values.size() != row.size) {
        throw std::runtime_error(
            fmt::format("the I(q) of train {} does not fit its run", raw(train)));
      }
      hdf5::checked(H5Dwrite(dataset, H5T_NATIVE_FLOAT, row.in_memory, row.in_file, H5P_DEFAULT,
                             values.data()));
    }
  }
  dataset.close();
}

}  // namespace trainline
