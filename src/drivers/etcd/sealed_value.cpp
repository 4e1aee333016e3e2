#include "etcd/sealed_value.h"

#include <fmt/core.h>

#include <string_view>

#include "base/crc.h"

namespace trainline::etcd {
namespace {

constexpr std::string_view kMark = "TLSEALED";
constexpr std::size_t kDigits = 8;

std::string checksum_of(std::string_view value) {
  return fmt::format("{:0{}x}", crc32c(std::as_bytes(std::span(value))), kDigits);
}

}  // namespace

std::string sealed(std::string value) {
  value += checksum_of(value);
  value += kMark;
  return value;
}

std::optional<std::string> unsealed(std::string stored) {
  if (stored.size() < kDigits + kMark.size()) return stored;
  const std::string_view whole = stored;
  const std::size_t size = whole.size() - kDigits - kMark.size();
  const bool adds_up = whole.substr(size, kDigits) == checksum_of(whole.substr(0, size));
  if (adds_up != whole.ends_with(kMark)) return std::nullopt;
  if (adds_up) stored.resize(size);
  return stored;
}

}  // namespace trainline::etcd
