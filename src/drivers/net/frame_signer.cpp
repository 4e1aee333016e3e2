#include "net/frame_signer.h"

#include <openssl/crypto.h>

#include <array>

namespace trainline::net {
namespace {

std::string_view text_of(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

std::string FrameSigner::next_code(std::string_view text, std::uint64_t payload_bytes,
                                   FrameKind kind) {
  const std::array numbers{frames_++, payload_bytes | std::uint64_t{raw(kind)} << 32U};
  return mac_.of({text_of(std::as_bytes(std::span(numbers))), text}).substr(0, kCodeBytes);
}

std::string FrameSigner::sign(std::string_view message, std::span<const std::byte> payload,
                              bool with_payload, FrameKind kind) {
  const std::string digest =
      with_payload && !payload.empty() ? security::sha256_of(text_of(payload)) : "";
  const std::string text = std::string(message) + digest + static_cast<char>(digest.size());
  return text + next_code(text, payload.size(), kind);
}

std::optional<std::string_view> FrameSigner::open(std::string_view signed_message,
                                                  std::size_t payload_bytes, FrameKind kind) {
  if (signed_message.size() <= kCodeBytes) return std::nullopt;
  const std::string_view text = signed_message.substr(0, signed_message.size() - kCodeBytes);
  const std::string code = next_code(text, payload_bytes, kind);
  const auto digest_bytes = static_cast<unsigned char>(text.back());
  if (CRYPTO_memcmp(code.data(), &signed_message[text.size()], kCodeBytes) != 0 ||
      digest_bytes >= text.size()) {
    return std::nullopt;
  }
  const std::size_t message_bytes = text.size() - 1 - digest_bytes;
  digest_ = text.substr(message_bytes, digest_bytes);
  return text.substr(0, message_bytes);
}

bool FrameSigner::accepts(std::span<const std::byte> payload) const {
  return digest_.empty() || digest_ == security::sha256_of(text_of(payload));
}

}  // namespace trainline::net
