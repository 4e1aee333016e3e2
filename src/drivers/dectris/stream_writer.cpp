#include "dectris/stream_writer.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <vector>

#include "base/pixel_type.h"
#include "dectris/cbor_items.h"
#include "dectris/stream_tags.h"

namespace trainline::dectris {
namespace {

// `pairs` more keys follow.
ItemWriter begin_message(std::string_view type, const ImageSeries& series, std::size_t pairs) {
  ItemWriter out;
  out.tag(kMessageTag).map(3 + pairs).text("type").text(type);
  out.text("series_id").whole(1).text("series_unique_id").text(series.id);
  return out;
}

// Its bytes follow.
ItemWriter& begin_matrix(ItemWriter& out, const Shape& shape, PixelType type) {
  out.tag(kMatrixTag).array(2).array(2).whole(shape.rows).whole(shape.cols);
  return out.tag(
      std::ranges::find(kArrayTags, type, &decltype(kArrayTags)::value_type::first)->second);
}

}  // namespace

StreamWriter::StreamWriter(const Shape& shape, SeriesStart start, WallTime armed, Duration period)
    : shape_(shape),
      start_(std::move(start)),
      date_(fmt::format("{:%FT%T}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(
                                         std::chrono::floor<std::chrono::seconds>(armed))))),
      period_(period) {}

std::string StreamWriter::start() const {
  const ImageSeries& series = start_.series;
  const Geometry geometry = start_.geometry.value_or(Geometry{.modules = {{}}});
  ItemWriter out = begin_message("start", series, 17);
  out.text("arm_date").tag(kDateTag).text(date_);
  out.text("number_of_images").whole(series.images);
  out.text("image_size_x").whole(shape_.cols);
  out.text("image_size_y").whole(shape_.rows);
  out.text("image_dtype").text(name_of(shape_.pixel));
  out.text("saturation_value").whole(series.saturation);
  out.text("frame_time").real(to_seconds(period_));
  out.text("beam_center_x").real(geometry.modules.front().corner[0]);
  out.text("beam_center_y").real(geometry.modules.front().corner[1]);
  out.text("detector_translation").array(3).real(0).real(0).real(geometry.distance_mm / 1000);
  out.text("pixel_size_x").real(geometry.pixel_mm / 1000);
  out.text("pixel_size_y").real(geometry.pixel_mm / 1000);
  out.text("incident_wavelength").real(geometry.wavelength_angstrom);
  out.text("sensor_material").text(series.sensor_material);
  out.text("sensor_thickness").real(geometry.sensor_mm / 1000);
  out.text("channels").array(series.channels.size());
  for (const std::string& channel : series.channels) out.text(channel);

  std::vector<std::uint32_t> mask(shape_.frame_pixels());
  for (const PixelArea& area : series.masked) {
    for (std::size_t row = area.row; row < area.row + area.rows; ++row) {
      std::fill_n(&mask[row * shape_.cols + area.col], area.cols, 1);
    }
  }
  out.text("pixel_mask").map(1).text(series.channels.front());
  return begin_matrix(out, shape_, PixelType::uint32).bytes(std::as_bytes(std::span(mask))).take();
}

std::string StreamWriter::image(std::uint64_t number, std::span<const Bytes> chunks) const {
  const std::uint64_t ticks = period_.count();
  const std::uint64_t ticks_a_second = Duration(1s).count();
  ItemWriter out = begin_message("image", start_.series, 6);
  out.text("image_id").whole(number);
  out.text("series_date").tag(kDateTag).text(date_);
  out.text("start_time").array(2).whole(number * ticks).whole(ticks_a_second);
  out.text("stop_time").array(2).whole((number + 1) * ticks).whole(ticks_a_second);
  out.text("real_time").array(2).whole(ticks).whole(ticks_a_second);
  out.text("data").map(chunks.size());
  for (std::size_t channel = 0; channel < chunks.size(); ++channel) {
    begin_matrix(out.text(start_.series.channels.at(channel)), shape_, shape_.pixel);
    out.tag(kCompressedTag).array(3).text("bslz4").whole(bytes_of(shape_.pixel));
    out.bytes(chunks[channel].span());
  }
  return out.take();
}

std::string StreamWriter::end() const { return begin_message("end", start_.series, 0).take(); }

}  // namespace trainline::dectris
