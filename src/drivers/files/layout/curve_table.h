#pragma once

#include <hdf5.h>

#include <map>
#include <string>
#include <vector>

#include "catalog/run.h"
#include "files/layout/spill_file.h"

namespace trainline {

inline constexpr const char* kIntegrationGroup = "INTEGRATION";  // It has `q`.
std::string curves_path();

// As attributes. The modules' files have them too, for `salvage`.
void write_binning(hid_t object, const Binning& binning);
std::optional<Binning> read_binning(hid_t object);

// Keeps a run's I(q) until its table is written (docs/guide/scattering.md).
class CurveTable : public SpillFile {
 public:
  // Each is (frames, bins).
  using Curves = std::map<TrainId, std::vector<float>>;

  // In any order. It never waits for the disk.
  void add(const Curves& curves);
  // With a row for each of the run's trains, which is NaN for those that have no curves.
  // The caller holds hdf5::lock().
  void write(hid_t file, const Run& run) const;

 private:
  std::vector<Place> parts_;
};

}  // namespace trainline
