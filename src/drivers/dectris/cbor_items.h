#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// CBOR (RFC 8949), on libcbor's streaming functions, which copy no bytes.
namespace trainline::dectris {

// It borrows the message that it was read from.
struct Item {
  enum class Kind : std::uint8_t { other, whole, real, bytes, text, array, map, tag };

  Kind kind = Kind::other;
  std::uint64_t whole = 0;  // Never negative. Also a tag's number.
  double real = 0;          // Of any number.
  std::string_view content;
  std::vector<Item> items;  // A map's keys and values alternate. A tag has one.

  // These give an item of the kind `other` if there is no such one.
  [[nodiscard]] const Item& operator[](std::string_view key) const;
  [[nodiscard]] const Item& at(std::size_t index) const;
  [[nodiscard]] const Item& inside(std::uint64_t tag) const;

  // Empty if it is none.
  [[nodiscard]] std::string_view text() const { return kind == Kind::text ? content : ""; }
};

// Nothing unless the message is exactly one item, of a sensible depth and number of parts.
std::optional<Item> read_item(std::string_view message);

class ItemWriter {
 public:
  ItemWriter& whole(std::uint64_t value);
  ItemWriter& real(double value);
  ItemWriter& text(std::string_view value);
  ItemWriter& bytes(std::span<const std::byte> value);
  // Their contents follow.
  ItemWriter& array(std::size_t items);
  ItemWriter& map(std::size_t pairs);
  ItemWriter& tag(std::uint64_t number);

  [[nodiscard]] std::string take() { return std::move(written_); }

 private:
  template <class Value>
  ItemWriter& head(std::size_t (*encode)(Value, unsigned char*, std::size_t), Value value);

  std::string written_;
};

}  // namespace trainline::dectris
