#include "dectris/stream_parser.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <functional>
#include <map>

#include "base/pixel_type.h"
#include "dectris/cbor_items.h"
#include "dectris/stream_tags.h"
#include "processing/plain/bitshuffle.h"
#include "processing/plain/plain_codec.h"

namespace trainline::dectris {
namespace {

constexpr std::size_t kLongestName = 128;
constexpr double kUsualSensorMm = 0.45;
constexpr const char* kMalformedImage = "sent an image that is malformed";

// Names go into files and messages.
bool is_name(std::string_view text) {
  return !text.empty() && text.size() <= kLongestName &&
         std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

std::string_view shown(std::string_view text) { return is_name(text) ? text : "?"; }

std::string other_size(std::uint64_t rows, std::uint64_t cols, const Shape& shape) {
  if (rows == shape.rows && cols == shape.cols) return {};
  return fmt::format(
      "sends images of {} rows and {} columns, and detector.rows and detector.cols are {} and {}",
      rows, cols, shape.rows, shape.cols);
}

std::string other_depth(std::string_view type, const Shape& shape) {
  if (type == name_of(shape.pixel)) return {};
  return fmt::format("sends {} pixels, and detector.pixel is \"{}\"", shown(type),
                     name_of(shape.pixel));
}

std::string other_channels(std::size_t channels, const Shape& shape) {
  if (channels == shape.frames) return {};
  return fmt::format("sends {} channel{}, and detector.frames_per_train is {}", channels,
                     channels == 1 ? "" : "s", shape.frames);
}

Bytes part_of(const Bytes& message, const Item& bytes) {
  return message.slice(bytes.content.data() - message.text().data(), bytes.content.size());
}

// Fills in the channel's pixels or chunk, or returns why it cannot.
std::string read_matrix(const Bytes& message, const Item& tagged, const Shape& shape,
                        SeriesImage::Channel& out) {
  const Item& matrix = tagged.inside(kMatrixTag);
  const Item& sizes = matrix.at(0);
  const Item& array = matrix.at(1);
  if (sizes.items.size() != 2 || array.kind != Item::Kind::tag) return kMalformedImage;
  if (std::string why = other_size(sizes.at(0).whole, sizes.at(1).whole, shape); !why.empty())
    return why;
  const auto* const type =
      std::ranges::find(kArrayTags, array.whole, &decltype(kArrayTags)::value_type::second);
  if (type == kArrayTags.end()) return other_depth(fmt::format("tag {}", array.whole), shape);
  if (type->first != shape.pixel) return other_depth(name_of(type->first), shape);

  const Item& content = array.items.front();
  if (content.kind == Item::Kind::bytes) {
    if (content.content.size() != shape.frame_bytes()) return kMalformedImage;
    out.pixels = part_of(message, content);
    return {};
  }
  const Item& compressed = content.inside(kCompressedTag);
  if (compressed.at(2).kind != Item::Kind::bytes) return kMalformedImage;
  const std::string_view algorithm = compressed.at(0).text();
  const Bytes packed = part_of(message, compressed.at(2));
  if (algorithm == "bslz4") {
    if (compressed.at(1).whole != bytes_of(shape.pixel) ||
        !is_bslz4(packed.span(), bytes_of(shape.pixel), shape.frame_bytes())) {
      return kMalformedImage;
    }
    out.chunk = packed;
    return {};
  }
  if (algorithm != "lz4") {
    return fmt::format("sends images with the compression \"{}\"; set it to bslz4 or lz4",
                       shown(algorithm));
  }
  out.pixels = Bytes::allocate(shape.frame_bytes());
  return decode_framed_lz4(packed.span(), out.pixels.span()) ? "" : kMalformedImage;
}

SeriesImage read_image(const Bytes& message, const Item& map, std::string_view series,
                       const Shape& shape) {
  SeriesImage image{std::string(series), map["image_id"].whole};
  const Item& data = map["data"];
  image.fault =
      data.kind == Item::Kind::map ? other_channels(data.items.size() / 2, shape) : kMalformedImage;
  for (std::size_t at = 0; image.fault.empty() && at < data.items.size(); at += 2) {
    const std::string_view name = data.items[at].text();
    SeriesImage::Channel& channel =
        image.channels.emplace_back(SeriesImage::Channel{std::string(name)});
    image.fault =
        is_name(name) ? read_matrix(message, data.items[at + 1], shape, channel) : kMalformedImage;
  }
  if (!image.fault.empty()) image.channels.clear();
  return image;
}

// A stretch of a row goes on the area above it, if that has the same columns.
std::vector<PixelArea> areas_of(const std::vector<std::uint8_t>& masked, const Shape& shape) {
  std::vector<PixelArea> areas;
  std::map<std::uint32_t, std::size_t> newest;  // By first column.
  for (std::uint32_t row = 0; row < shape.rows; ++row) {
    const auto line = std::span(masked).subspan(std::size_t{row} * shape.cols, shape.cols);
    for (auto first = std::ranges::find(line, 1); first != line.end();) {
      const auto end = std::find(first, line.end(), 0);
      const PixelArea stretch{0, row, static_cast<std::uint32_t>(first - line.begin()), 1,
                              static_cast<std::uint32_t>(end - first)};
      const auto [known, is_new] = newest.try_emplace(stretch.col);
      PixelArea* above = is_new ? nullptr : &areas[known->second];
      if (above != nullptr && above->cols == stretch.cols && above->row + above->rows == row) {
        ++above->rows;
      } else {
        known->second = areas.size();
        areas.push_back(stretch);
      }
      first = std::find(end, line.end(), 1);
    }
  }
  return areas;
}

// Returns what it had to leave out.
std::string read_masks(const Bytes& message, const Item& masks, Shape shape, ImageSeries& series) {
  if (masks.kind != Item::Kind::map || masks.items.empty()) return {};
  shape.pixel = PixelType::uint32;
  std::vector<std::uint8_t> masked(shape.frame_pixels());
  for (std::size_t at = 1; at < std::min<std::size_t>(masks.items.size(), 2 * shape.frames);
       at += 2) {
    SeriesImage::Channel mask;
    const bool is_read = read_matrix(message, masks.items[at], shape, mask).empty();
    const std::span<const std::byte> words =
        mask.chunk.empty() ? mask.pixels.span() : decode_plain(shape, mask.chunk.span());
    if (!is_read || words.empty()) return "sent a pixel mask that is malformed, and so is not used";
    for (std::size_t pixel = 0; pixel < masked.size(); ++pixel) {
      std::uint32_t bits = 0;
      std::memcpy(&bits, &words[pixel * sizeof bits], sizeof bits);
      if (bits != 0) masked[pixel] = 1;
    }
  }
  series.masked = areas_of(masked, shape);
  const std::size_t areas = series.masked.size();
  if (areas <= ImageSeries::kMostMaskedAreas) return {};
  std::ranges::stable_sort(series.masked, std::greater(),
                           [](const PixelArea& it) { return it.rows * it.cols; });
  series.masked.resize(ImageSeries::kMostMaskedAreas);
  return fmt::format(
      "sent a pixel mask of {} rectangles, and only the {} largest are used; let it apply the mask "
      "itself",
      areas, ImageSeries::kMostMaskedAreas);
}

// A detector that nobody has told where it stands gives zeros.
std::optional<Geometry> read_geometry(const Item& map) {
  constexpr double kFurthest = 1e6;
  const auto is_within = [](double value, double least) {
    return value >= least && value <= kFurthest;
  };
  const double thickness_mm = map["sensor_thickness"].real * 1000;
  const Geometry geometry{
      .distance_mm = std::abs(map["detector_translation"].at(2).real) * 1000,
      .wavelength_angstrom = map["incident_wavelength"].real,
      .pixel_mm = map["pixel_size_x"].real * 1000,
      .sensor_mm = is_within(thickness_mm, 0.001) ? thickness_mm : kUsualSensorMm,
      .modules = {{.corner = {map["beam_center_x"].real, map["beam_center_y"].real}}}};
  const auto [x, y] = geometry.modules.front().corner;
  if (!is_within(geometry.distance_mm, 1) || !is_within(geometry.wavelength_angstrom, 0.01) ||
      !is_within(geometry.pixel_mm, 0.001) ||
      map["pixel_size_x"].real != map["pixel_size_y"].real || !is_within(x, -kFurthest) ||
      !is_within(y, -kFurthest)) {
    return std::nullopt;
  }
  return geometry;
}

Parsed read_start(const Bytes& message, const Item& map, std::string_view id, const Shape& shape) {
  ImageSeries series{.id = std::string(id),
                     .images = map["number_of_images"].whole,
                     .saturation = static_cast<std::uint32_t>(
                         std::min<std::uint64_t>(map["saturation_value"].whole, UINT32_MAX))};
  if (const std::string_view material = map["sensor_material"].text(); is_name(material)) {
    series.sensor_material = material;
  }
  // Any key may be absent. Each image says all that it takes to store it.
  std::string flaw = other_size(
      map["image_size_y"].kind == Item::Kind::whole ? map["image_size_y"].whole : shape.rows,
      map["image_size_x"].kind == Item::Kind::whole ? map["image_size_x"].whole : shape.cols,
      shape);
  if (const std::string_view type = map["image_dtype"].text(); flaw.empty() && !type.empty()) {
    flaw = other_depth(type, shape);
  }
  const std::vector<Item>& channels = map["channels"].items;
  if (flaw.empty() && !channels.empty()) flaw = other_channels(channels.size(), shape);
  if (flaw.empty()) {
    for (const Item& channel : channels) series.channels.emplace_back(shown(channel.text()));
    flaw = read_masks(message, map["pixel_mask"], shape, series);
  }
  return {SeriesStart{std::move(series), read_geometry(map)}, std::move(flaw)};
}

}  // namespace

Parsed parse_message(const Bytes& message, const Shape& shape) {
  if (message.text().starts_with('{')) {
    return {.flaw =
                "sends JSON, as its older stream does; set the stream's format to cbor, and use "
                "port 31001"};
  }
  const Item whole = read_item(message.text()).value_or(Item{});
  const Item& map = whole.kind == Item::Kind::map ? whole : whole.inside(kMessageTag);
  const std::string_view type = map["type"].text();
  const std::string_view series = map["series_unique_id"].text();
  const bool is_known = type == "start" || type == "image" || type == "end";
  if (!type.empty() && !is_known) return {};
  if (!is_known || !is_name(series) ||
      (type == "image" && map["image_id"].kind != Item::Kind::whole)) {
    return {.flaw = "sent a message that is not of stream V2"};
  }
  if (type == "start") return read_start(message, map, series, shape);
  if (type == "end") return {SeriesEnd{std::string(series)}};
  SeriesImage image = read_image(message, map, series, shape);
  std::string flaw = image.fault;
  return {std::move(image), std::move(flaw)};
}

}  // namespace trainline::dectris
