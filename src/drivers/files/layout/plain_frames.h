#pragma once

#include <optional>

#include "base/image_series.h"
#include "base/shape.h"
#include "files/hdf5.h"

// What a module's file says of frames that take no constants (processing/plain/plain_codec.h).
namespace trainline {

hid_t hdf5_type_of(PixelType type);

// A dataset of `extent` for chunks of this shape. `properties` give the chunks' extent.
hdf5::Handle create_frames(hid_t group, const Shape& shape, hid_t type,
                           std::span<const hsize_t> extent, hid_t properties);

// Writes nothing for frames that take constants.
void write_plain_format(hid_t root, const Shape& shape, const std::optional<ImageSeries>& series);
// Fills in what that wrote.
void read_plain_format(hid_t root, Shape& shape, std::optional<ImageSeries>& series);

}  // namespace trainline
