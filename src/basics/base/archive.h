#pragma once

// The binary encoding, for the wire and for disk: cereal's, little-endian, with 32-bit lengths.
// Here a struct is all its fields in order, so changing one changes the format. That suits records
// of a fixed size. Whatever may gain a field uses base/fields.h.
// This header is slow to compile; include it only from source files.

#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>

#include <bit>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"

namespace trainline {

static_assert(std::endian::native == std::endian::little);

enum class Structs : std::uint8_t { fixed, extensible };

template <Structs kStructs>
class BasicEncoder
    : public cereal::OutputArchive<BasicEncoder<kStructs>, cereal::AllowEmptyClassElision> {
 public:
  explicit BasicEncoder(std::string& out) : BasicEncoder::OutputArchive(this), out_(out) {}
  void write(const void* data, std::size_t size) {
    out_.append(static_cast<const char*>(data), size);
  }

 private:
  std::string& out_;
};

// Unlike cereal's own archive, it refuses a length that the remaining input cannot fill.
template <Structs kStructs>
class BasicDecoder
    : public cereal::InputArchive<BasicDecoder<kStructs>, cereal::AllowEmptyClassElision> {
 public:
  explicit BasicDecoder(std::string_view in) : BasicDecoder::InputArchive(this), in_(in) {}
  void require(std::size_t size) const {
    if (size > in_.size()) throw cereal::Exception("input ends early");
  }
  void read(void* data, std::size_t size) {
    require(size);
    if (size != 0) std::memcpy(data, in_.data(), size);
    in_.remove_prefix(size);
  }
  [[nodiscard]] bool finished() const { return in_.empty(); }

 private:
  std::string_view in_;
};

using Encoder = BasicEncoder<Structs::fixed>;
using Decoder = BasicDecoder<Structs::fixed>;

template <Structs kStructs, class T>
  requires std::is_arithmetic_v<T>
void save(BasicEncoder<kStructs>& out, const T& value) {
  out.write(&value, sizeof value);
}
template <Structs kStructs, class T>
  requires std::is_arithmetic_v<T>
void load(BasicDecoder<kStructs>& in, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T> stored{};
  in.read(&stored, sizeof stored);
  value = static_cast<T>(stored);
}
template <Structs kStructs, class T>
void save(BasicEncoder<kStructs>& out, const cereal::SizeTag<T>& tag) {
  out(static_cast<std::uint32_t>(tag.size));
}
template <Structs kStructs, class T>
void load(BasicDecoder<kStructs>& in, cereal::SizeTag<T>& tag) {
  std::uint32_t size = 0;
  in(size);
  in.require(size);
  tag.size = size;
}
template <Structs kStructs, class T>
void save(BasicEncoder<kStructs>& out, const cereal::BinaryData<T>& block) {
  out.write(block.data, block.size);
}
template <Structs kStructs, class T>
void load(BasicDecoder<kStructs>& in, cereal::BinaryData<T>& block) {
  in.read(block.data, block.size);
}

template <Structs kStructs, class T>
void save(BasicEncoder<kStructs>& out, const cereal::NameValuePair<T>& pair) {
  out(pair.value);
}
template <Structs kStructs, class T>
void load(BasicDecoder<kStructs>& in, cereal::NameValuePair<T>& pair) {
  in(pair.value);
}

template <class T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T> &&
                      !requires { typename T::iterator; } && !std::is_same_v<T, std::monostate>;

template <class Archive, PlainStruct T>
  requires(std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>)
void serialize(Archive& archive, T& fields) {
  boost::pfr::for_each_field(fields, [&archive](auto& field) { archive(field); });
}

template <class T, Structs kStructs = Structs::fixed>
std::string to_archive(const T& value) {
  std::string out;
  BasicEncoder<kStructs> encoder(out);
  encoder(value);
  return out;
}

// Nothing if `in` is not exactly one T.
template <class T, Structs kStructs = Structs::fixed>
std::optional<T> from_archive(std::string_view in) {
  try {
    T value{};
    BasicDecoder<kStructs> decoder(in);
    decoder(value);
    if (decoder.finished()) return value;
  } catch (const cereal::Exception&) {
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace trainline

CEREAL_SETUP_ARCHIVE_TRAITS(trainline::Decoder, trainline::Encoder)
