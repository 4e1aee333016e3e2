#pragma once

// The one binary encoding, for the wire and for disk: cereal's, little-endian, with 32-bit lengths.
// Plain structs are encoded field by field, in order, so changing one changes the format.
// This header is slow to compile; include it only from source files.

#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>

#include <bit>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace trainline {

static_assert(std::endian::native == std::endian::little);

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Encoder(std::string& out) : OutputArchive(this), out_(out) {}
  void write(const void* data, std::size_t size) {
    out_.append(static_cast<const char*>(data), size);
  }

 private:
  std::string& out_;
};

// Unlike cereal's own archive, it refuses a length that the remaining input cannot fill.
class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(std::string_view in) : InputArchive(this), in_(in) {}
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

template <class T>
  requires std::is_arithmetic_v<T>
void save(Encoder& out, const T& value) {
  out.write(&value, sizeof value);
}
template <class T>
  requires std::is_arithmetic_v<T>
void load(Decoder& in, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T> stored{};
  in.read(&stored, sizeof stored);
  value = static_cast<T>(stored);
}
template <class T>
void save(Encoder& out, const cereal::SizeTag<T>& tag) {
  out(static_cast<std::uint32_t>(tag.size));
}
template <class T>
void load(Decoder& in, cereal::SizeTag<T>& tag) {
  std::uint32_t size = 0;
  in(size);
  in.require(size);
  tag.size = size;
}
template <class T>
void save(Encoder& out, const cereal::BinaryData<T>& block) {
  out.write(block.data, block.size);
}
template <class T>
void load(Decoder& in, cereal::BinaryData<T>& block) {
  in.read(block.data, block.size);
}

template <class Archive>
concept OwnArchive = std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>;

template <OwnArchive Archive, class T>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}
template <OwnArchive Archive, class T>
  requires(std::is_class_v<T> && std::is_aggregate_v<T> && !requires { typename T::iterator; } &&
           !std::is_same_v<T, std::monostate>)
void serialize(Archive& archive, T& fields) {
  boost::pfr::for_each_field(fields, [&archive](auto& field) { archive(field); });
}

template <class T>
std::string to_archive(const T& value) {
  std::string out;
  Encoder encoder(out);
  encoder(value);
  return out;
}

// Nothing if `in` is not exactly one T.
template <class T>
std::optional<T> from_archive(std::string_view in) {
  try {
    T value{};
    Decoder decoder(in);
    decoder(value);
    if (decoder.finished()) return value;
  } catch (const cereal::Exception&) {
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace trainline

CEREAL_SETUP_ARCHIVE_TRAITS(trainline::Decoder, trainline::Encoder)
