#include "device_protocol/messages.h"

#include "base/archive.h"

namespace trainline::devices {

std::string encode_envelope(const Envelope& envelope) { return to_archive(envelope); }

std::optional<Envelope> decode_envelope(std::string_view bytes) {
  if (version_of(bytes) != kDeviceProtocolVersion) return std::nullopt;
  return from_archive<Envelope>(bytes);
}

std::uint32_t version_of(std::string_view bytes) {
  return from_archive<std::uint32_t>(bytes.substr(0, sizeof(std::uint32_t))).value_or(0);
}

std::string encode_image(const std::optional<Image>& image) { return to_archive(image); }

std::optional<Image> decode_image(std::string_view bytes) {
  auto image = from_archive<std::optional<Image>>(bytes).value_or(std::nullopt);
  if (image && image->pixels.size() != std::size_t{image->rows} * image->cols) return std::nullopt;
  return image;
}

}  // namespace trainline::devices
