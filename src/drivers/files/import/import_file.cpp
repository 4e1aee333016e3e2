#include "files/import/import_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/nominal_gains.h"
#include "files/hdf5.h"
#include "files/import/import_checks.h"
#include "files/import/import_datasets.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using hdf5_input::about;
using Form = ImportDataset::Form;

bool is_blank(std::span<const float> plane) { return typical_value(plane).value_or(0) == 0; }

// PSI's planes are the three stages, and then those of high gain. Where high gain has only its
// first stage, the later ones are as in normal gain, since their capacitors are far larger than the
// one that high gain leaves out.
FloatPlanes stages_of(const FloatPlanes& planes, bool high_gain) {
  FloatPlanes stages{1, 3, planes.pixels};
  for (unsigned stage = 0; stage < 3; ++stage) {
    const bool has_own =
        high_gain && stage + 3 < planes.planes && !is_blank(planes.at(0, stage + 3));
    if (high_gain && stage == 0 && !has_own) return {};
    const std::span values = planes.at(0, has_own ? stage + 3 : stage);
    stages.values.insert(stages.values.end(), values.begin(), values.end());
  }
  return stages;
}

// Since each dataset may be left out, one with a wrong name must not pass unnoticed.
void refuse_misnamed(hid_t file, std::string_view word, std::string_view right_names) {
  H5G_info_t group{};
  H5Gget_info(file, &group);
  for (hsize_t index = 0; index < group.nlinks; ++index) {
    std::array<char, 256> name{};
    H5Lget_name_by_idx(file, ".", H5_INDEX_NAME, H5_ITER_INC, index, name.data(), name.size(),
                       H5P_DEFAULT);
    if (!boost::icontains(std::string_view(name.data()), word)) continue;
    throw std::runtime_error(
        fmt::format("it has /{}, but only the name {} is understood", name.data(), right_names));
  }
}

// Each mask would replace the one before it. A cell that one of them leaves out has none.
void join_masks(std::vector<ImportedFile>& files) {
  FloatPlanes all;
  std::vector<std::string> names;
  for (ImportedFile& file : files) {
    FloatPlanes mask = std::exchange(file.arrays.mask, {});
    if (mask.cells == 0) continue;
    if (std::ranges::count(names, file.name) == 0) names.push_back(file.name);
    if (all.cells <= 1 || (mask.cells > 1 && mask.cells < all.cells)) std::swap(all, mask);
    for (unsigned cell = 0; cell < all.cells && mask.covers(cell); ++cell) {
      std::ranges::transform(all.at(cell, 0), mask.at(cell, 0), all.at(cell, 0).begin(),
                             [](float one, float other) { return one == 0 ? other : one; });
    }
  }
  if (all.cells == 0) return;
  files.push_back({fmt::to_string(fmt::join(names, " and ")), {.mask = std::move(all)}});
}

class Reader {
 public:
  Reader(const Config& config, const ImportRequest& request)
      : request_(request), shape_(config.detector.shape), modules_(shape_.modules) {
    if (config.geometry) context_.photon_kev = photon_kev(config.geometry->wavelength_angstrom);
    if (request.module >= shape_.modules) {
      throw std::runtime_error(
          fmt::format("--module: the detector has the modules 0 to {}", shape_.modules - 1));
    }
    if (request.high_gain && shape_.gain_stages != GainStages::jungfrau) {
      throw std::runtime_error("--high-gain needs detector.gain_stages = \"jungfrau\"");
    }
    if (request.unit == GainUnit::per_kev && shape_.stages() == 1) {
      throw std::runtime_error("gains in ADU a keV need detector.gain_stages");
    }
    if (request.module) shape_.modules = 1;
  }

  std::vector<std::vector<ImportedFile>> read() {
    const auto lock = hdf5::lock();
    for (const fs::path& path : request_.files) {
      name_ = path.filename();
      about("cannot import " + path.string(), [&] {
        if (!fs::is_regular_file(path)) throw std::runtime_error("there is no such file");
        H5Fis_hdf5(path.c_str()) == 0 ? read_binary(path) : read_hdf5(path);
      });
    }
    if (binaries_ != 0 && binaries_ != shape_.modules) {
      throw std::runtime_error(fmt::format(
          "a binary gain file is of one module, so {} of them are needed, in the modules' order, "
          "but {} were given; with --module N, give one",
          shape_.modules, binaries_));
    }
    std::ranges::for_each(modules_, join_masks);
    return std::move(modules_);
  }

 private:
  void require_jungfrau(std::string_view what) const {
    if (shape_.gain_stages == GainStages::jungfrau) return;
    throw std::runtime_error(fmt::format("{}detector.gain_stages = \"jungfrau\"", what));
  }

  void read_binary(const fs::path& path) {
    require_jungfrau("it is not an HDF5 file, and PSI's binary gain files need ");
    const FloatPlanes planes = read_binary_planes(path, shape_);
    if (++binaries_ <= shape_.modules) add_psi(binaries_ - 1, planes, &ImportedArrays::gain, {});
  }

  void read_hdf5(const fs::path& path) {
    const hdf5_input::Handle file = hdf5_input::open_file(path);
    const ImportDataset pedestal(*file, "/pedestal", shape_, Form::by_stage);
    const ImportDataset gain(*file, "/gain", shape_, Form::by_stage);
    const ImportDataset threshold(*file, "/threshold", shape_, Form::thresholds);
    const ImportDataset psi(*file, "/gains", shape_, Form::psi_planes);
    const ImportDataset own_mask(*file, "/mask", shape_, Form::mask);
    const ImportDataset psi_mask(*file, "/pixel_mask", shape_, Form::mask);
    const ImportDataset& mask = own_mask ? own_mask : psi_mask;
    if (own_mask && psi_mask) throw std::runtime_error("it has both /mask and /pixel_mask");
    if (psi) require_jungfrau("/gains is PSI's layout, which needs ");
    if (!mask) refuse_misnamed(*file, "mask", "/mask or /pixel_mask");
    if (!gain && !psi) refuse_misnamed(*file, "gain", "/gain or /gains");
    if (!pedestal) refuse_misnamed(*file, "pedestal", "/pedestal");
    if (!threshold && shape_.planes() == 2) refuse_misnamed(*file, "threshold", "/threshold");
    const bool has_thresholds = threshold && shape_.planes() == 2;
    if (!pedestal && !gain && !psi && !mask && !has_thresholds) {
      throw std::runtime_error("it has none of /pedestal, /gain, /gains, /mask and /pixel_mask");
    }

    std::optional<bool> psi_is_pedestal;
    for (unsigned module = 0; module < shape_.modules; ++module) {
      ImportedArrays arrays{pedestal.read(module), gain.read(module), {}, mask.read(module)};
      if (has_thresholds) arrays.threshold = threshold.read(module);
      if (psi) {
        const FloatPlanes planes = psi.read(module);
        if (!psi_is_pedestal) psi_is_pedestal = has_pedestals(psi);
        if (*psi_is_pedestal ? pedestal : gain) {
          throw std::runtime_error(*psi_is_pedestal
                                       ? "/gains has values as large as pedestals, and there is "
                                         "/pedestal too; are gains and pedestals swapped?"
                                       : "it has both /gain and /gains");
        }
        add_psi(module, planes,
                *psi_is_pedestal ? &ImportedArrays::pedestal : &ImportedArrays::gain, arrays.mask);
      }
      arrays.high_gain = request_.high_gain;
      add(module, std::move(arrays), std::nullopt);
    }
  }

  // PSI's pedestal files call their dataset /gains too. A dead module's may be all 0.
  [[nodiscard]] bool has_pedestals(const ImportDataset& psi) const {
    for (unsigned module = 0; module < shape_.modules; ++module) {
      const float last_stage = typical_value(psi.read(module).at(0, 2)).value_or(0);
      if (last_stage != 0) return last_stage >= kLeastLaterPedestal;
    }
    return false;
  }

  void add_psi(unsigned module, const FloatPlanes& planes, FloatPlanes ImportedArrays::*member,
               const FloatPlanes& mask) {
    const bool has_high_planes = stages_of(planes, true).cells != 0;
    for (const bool takes_high_planes : {false, true}) {
      ImportedArrays arrays{.mask = mask};
      arrays.*member = stages_of(planes, takes_high_planes);
      arrays.high_gain = takes_high_planes || (!has_high_planes && request_.high_gain);
      if ((arrays.*member).cells != 0) add(module, std::move(arrays), GainUnit::per_kev);
    }
  }

  void add(unsigned index, ImportedArrays arrays, std::optional<GainUnit> usual_unit) {
    const unsigned module = request_.module.value_or(index);
    arrays.unit = request_.unit.value_or(usual_unit.value_or(GainUnit::per_photon));
    context_.is_unit_stated = request_.unit.has_value();
    about(fmt::format("module {}", module), [&] { check_imported(shape_, context_, arrays); });
    if (arrays.gain.cells != 0 && arrays.unit == GainUnit::per_kev && !context_.photon_kev) {
      throw std::runtime_error(
          "its gains are in ADU a keV, and counting photons with them needs "
          "geometry.wavelength_angstrom");
    }
    modules_[module].push_back({name_, std::move(arrays)});
  }

  const ImportRequest& request_;
  Shape shape_;  // Of what the files cover.
  GainContext context_;
  std::vector<std::vector<ImportedFile>> modules_;
  std::string name_;  // Of the present file.
  unsigned binaries_ = 0;
};

}  // namespace

std::vector<std::vector<ImportedFile>> read_import_files(const Config& config,
                                                         const ImportRequest& request) {
  return Reader(config, request).read();
}

}  // namespace trainline
