#include "device_protocol/messages.h"

#include "base/archive.h"

namespace trainline::devices {

std::string encode_envelope(const Envelope& envelope) { return to_archive(envelope); }

std::optional<Envelope> decode_envelope(std::string_view bytes) {
  if (!bytes.starts_with(to_archive(kDeviceProtocolVersion))) return std::nullopt;
  return from_archive<Envelope>(bytes);
}

std::string encode_image(const std::optional<Image>& image) { return to_archive(image); }

std::optional<Image> decode_image(std::string_view bytes) {
  auto image = from_archive<std::optional<Image>>(bytes).value_or(std::nullopt);
  if (image && image->pixels.size() != std::size_t{image->rows} * image->cols) return std::nullopt;
  return image;
}

}  // namespace trainline::devices
