#include "files/layout/plain_frames.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <stdexcept>

#include "base/pixel_type.h"

namespace trainline {
namespace {

constexpr H5Z_filter_t kBitshuffleFilter = 32008;
constexpr const char* kSeriesGroup = "SERIES";

// The filter's plugin puts three values of its own before the two that it is given. So none is
// loaded meanwhile, and the file is the same whatever is installed.
hdf5::Handle create_bitshuffled(hid_t group, hid_t type, std::span<const hsize_t> extent,
                                hid_t properties) {
  // Two of its version, the bytes of an element, the default block, and LZ4.
  const std::array<unsigned, 5> values{0, 4, static_cast<unsigned>(H5Tget_size(type)), 0, 2};
  struct WithoutPlugins {
    unsigned before = 0;
    WithoutPlugins() {
      hdf5::checked(H5PLget_loading_state(&before));
      hdf5::checked(H5PLset_loading_state(0));
    }
    ~WithoutPlugins() { H5PLset_loading_state(before); }
  } const for_now;
  const std::span given = std::span(values).last(H5Zfilter_avail(kBitshuffleFilter) > 0 ? 2 : 5);
  hdf5::checked(
      H5Pset_filter(properties, kBitshuffleFilter, H5Z_FLAG_OPTIONAL, given.size(), given.data()));
  hdf5::Handle dataset = hdf5::create_dataset(group, "data", type, extent, properties);

  std::array<unsigned, values.size()> stored{};
  std::size_t count = stored.size();
  hdf5::checked(H5Pget_filter_by_id2(hdf5::Handle(H5Dget_create_plist(dataset)), kBitshuffleFilter,
                                     nullptr, &count, stored.data(), 0, nullptr, nullptr));
  if (count != values.size() ||
      !std::ranges::equal(std::span(stored).last(3), std::span(values).last(3))) {
    throw std::runtime_error(
        "this libhdf5 does not store the bitshuffle filter's values as expected");
  }
  return dataset;
}

void write_series(hid_t group, const ImageSeries& series) {
  hdf5::set_attribute(group, "id", series.id.c_str());
  hdf5::set_attribute(group, "images", static_cast<double>(series.images));
  hdf5::set_attribute(group, "channels", fmt::to_string(fmt::join(series.channels, " ")).c_str());
  hdf5::set_attribute(group, "saturation_value", series.saturation);
  hdf5::set_attribute(group, "sensor_material", series.sensor_material.c_str());
  std::vector<std::uint32_t> table;
  for (const PixelArea& it : series.masked)
    table.insert(table.end(), {it.row, it.col, it.rows, it.cols});
  hdf5::write_shaped(group, "masked", table, {series.masked.size(), 4});
}

ImageSeries read_series(hid_t group) {
  ImageSeries series{
      .id = hdf5::text_attribute(group, "id"),
      .images = static_cast<std::uint64_t>(hdf5::number_attribute(group, "images")),
      .saturation = static_cast<std::uint32_t>(hdf5::number_attribute(group, "saturation_value")),
      .sensor_material = hdf5::text_attribute(group, "sensor_material")};
  if (const std::string names = hdf5::text_attribute(group, "channels"); !names.empty()) {
    boost::split(series.channels, names, boost::is_any_of(" "));
  }
  const std::vector table = hdf5::read_all<std::uint32_t>(group, "masked");
  for (std::size_t at = 0; at + 3 < table.size(); at += 4) {
    series.masked.push_back({0, table[at], table[at + 1], table[at + 2], table[at + 3]});
  }
  return series;
}

}  // namespace

hid_t hdf5_type_of(PixelType type) {
  return with_pixel_type(type, []<class Pixel>(Pixel) {
    if constexpr (std::is_same_v<Pixel, std::int16_t>) {
      return H5T_STD_I16LE;
    } else {
      return hdf5::type_of<Pixel>();
    }
  });
}

hdf5::Handle create_frames(hid_t group, const Shape& shape, hid_t type,
                           std::span<const hsize_t> extent, hid_t properties) {
  if (shape.compression == Compression::bslz4)
    return create_bitshuffled(group, type, extent, properties);
  hdf5::checked(H5Pset_shuffle(properties));
  hdf5::checked(H5Pset_deflate(properties, 1));
  return hdf5::create_dataset(group, "data", type, extent, properties);
}

void write_plain_format(hid_t root, const Shape& shape, const std::optional<ImageSeries>& series) {
  if (shape.takes_constants()) return;
  hdf5::set_attribute(root, "pixel", std::string(name_of(shape.pixel)).c_str());
  hdf5::set_attribute(root, "counts_photons", shape.counts_photons ? 1U : 0U);
  hdf5::set_attribute(root, "compression", std::string(name_of(shape.compression)).c_str());
  if (series) write_series(hdf5::create_group(root, kSeriesGroup), *series);
}

void read_plain_format(hid_t root, Shape& shape, std::optional<ImageSeries>& series) {
  if (hdf5::checked(H5Aexists(root, "pixel")) == 0) return;
  const std::string pixel = hdf5::text_attribute(root, "pixel");
  const auto* const name = std::ranges::find(kPixelNames, pixel);
  if (name == kPixelNames.end())
    throw std::runtime_error("a file has pixels of the unknown type " + pixel);
  shape.pixel = static_cast<PixelType>(name - kPixelNames.begin());
  shape.counts_photons = hdf5::number_attribute(root, "counts_photons") != 0;
  if (hdf5::text_attribute(root, "compression") == name_of(Compression::bslz4)) {
    shape.compression = Compression::bslz4;
  }
  if (hdf5::checked(H5Lexists(root, kSeriesGroup, H5P_DEFAULT)) != 0) {
    series = read_series(hdf5::Handle(H5Gopen2(root, kSeriesGroup, H5P_DEFAULT)));
  }
}

}  // namespace trainline
