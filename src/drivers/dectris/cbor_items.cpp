#include "dectris/cbor_items.h"

#include <cbor.h>

#include <algorithm>
#include <array>

namespace trainline::dectris {
namespace {

using Kind = Item::Kind;

constexpr unsigned kMostDepth = 64;
constexpr std::size_t kMostItems = 1 << 20;
constexpr std::size_t kMostHeadBytes = 9;

const Item& no_item() {
  static const Item kNone;
  return kNone;
}

// What libcbor has found at one place.
struct Head {
  Item item;
  std::uint64_t parts = 0;
  bool is_open = false;  // Its parts go on until a break.
  bool is_break = false;
};

Head& head_at(void* context) { return *static_cast<Head*>(context); }

template <class Number>
void on_whole(void* head, Number value) {
  head_at(head).item = {Kind::whole, value, static_cast<double>(value)};
}

template <class Number>
void on_negative(void* head, Number value) {
  head_at(head).item = {Kind::real, 0, -1 - static_cast<double>(value)};
}

template <class Number>
void on_real(void* head, Number value) {
  head_at(head).item = {Kind::real, 0, value};
}

template <Kind kKind>
void on_content(void* head, cbor_data data, std::size_t size) {
  head_at(head).item = {.kind = kKind, .content = {reinterpret_cast<const char*>(data), size}};
}

template <Kind kKind>
void on_counted(void* head, std::size_t count) {
  const std::size_t entries = std::min(count, kMostItems);
  head_at(head) = {.item = {kKind}, .parts = kKind == Kind::map ? 2 * entries : entries};
}

template <Kind kKind>
void on_open(void* head) {
  head_at(head) = {.item = {kKind}, .is_open = true};
}

cbor_callbacks make_callbacks() {
  cbor_callbacks on = cbor_empty_callbacks;
  on.uint8 = on_whole;
  on.uint16 = on_whole;
  on.uint32 = on_whole;
  on.uint64 = on_whole;
  on.negint8 = on_negative;
  on.negint16 = on_negative;
  on.negint32 = on_negative;
  on.negint64 = on_negative;
  on.float2 = on.float4 = on_real;
  on.float8 = on_real;
  on.byte_string = on_content<Kind::bytes>;
  on.string = on_content<Kind::text>;
  on.byte_string_start = on.string_start = on_open<Kind::other>;
  on.array_start = on_counted<Kind::array>;
  on.map_start = on_counted<Kind::map>;
  on.indef_array_start = on_open<Kind::array>;
  on.indef_map_start = on_open<Kind::map>;
  on.tag = [](void* head, std::uint64_t number) { head_at(head) = {{Kind::tag, number}, 1}; };
  on.indef_break = [](void* head) { head_at(head).is_break = true; };
  return on;
}

class ItemReader {
 public:
  explicit ItemReader(std::string_view message) : rest_(message) {}

  [[nodiscard]] bool is_done() const { return rest_.empty(); }

  // An item with all its parts, or a break.
  std::optional<Head> next(unsigned depth) {  // NOLINT(misc-no-recursion): its depth is limited.
    static const cbor_callbacks kCallbacks = make_callbacks();
    if (rest_.empty() || depth > kMostDepth || ++items_ > kMostItems) return std::nullopt;
    Head head;
    const cbor_decoder_result result = cbor_stream_decode(reinterpret_cast<cbor_data>(rest_.data()),
                                                          rest_.size(), &kCallbacks, &head);
    if (result.status != CBOR_DECODER_FINISHED || result.read == 0 || result.read > rest_.size() ||
        head.item.content.size() >= result.read) {
      return std::nullopt;
    }
    rest_.remove_prefix(result.read);
    std::vector<Item>& parts = head.item.items;
    while (head.is_open || parts.size() < head.parts) {
      std::optional<Head> part = next(depth + 1);
      if (!part || (part->is_break && !head.is_open)) return std::nullopt;
      if (part->is_break) break;
      parts.push_back(std::move(part->item));
    }
    if (head.item.kind == Kind::map && parts.size() % 2 != 0) return std::nullopt;
    return head;
  }

 private:
  std::string_view rest_;
  std::size_t items_ = 0;
};

}  // namespace

const Item& Item::operator[](std::string_view key) const {
  for (std::size_t at = 0; kind == Kind::map && at < items.size(); at += 2) {
    if (items[at].kind == Kind::text && items[at].content == key) return items[at + 1];
  }
  return no_item();
}

const Item& Item::at(std::size_t index) const {
  return kind == Kind::array && index < items.size() ? items[index] : no_item();
}

const Item& Item::inside(std::uint64_t tag) const {
  return kind == Kind::tag && whole == tag ? items.front() : no_item();
}

std::optional<Item> read_item(std::string_view message) {
  ItemReader reader(message);
  std::optional<Head> head = reader.next(0);
  if (!head || head->is_break || !reader.is_done()) return std::nullopt;
  return std::move(head->item);
}

template <class Value>
ItemWriter& ItemWriter::head(std::size_t (*encode)(Value, unsigned char*, std::size_t),
                             Value value) {
  std::array<unsigned char, kMostHeadBytes> room{};
  written_.append(reinterpret_cast<const char*>(room.data()),
                  encode(value, room.data(), room.size()));
  return *this;
}

ItemWriter& ItemWriter::whole(std::uint64_t value) { return head(cbor_encode_uint, value); }
ItemWriter& ItemWriter::real(double value) { return head(cbor_encode_double, value); }
ItemWriter& ItemWriter::array(std::size_t items) { return head(cbor_encode_array_start, items); }
ItemWriter& ItemWriter::map(std::size_t pairs) { return head(cbor_encode_map_start, pairs); }
ItemWriter& ItemWriter::tag(std::uint64_t number) { return head(cbor_encode_tag, number); }

ItemWriter& ItemWriter::text(std::string_view value) {
  head(cbor_encode_string_start, value.size()).written_ += value;
  return *this;
}

ItemWriter& ItemWriter::bytes(std::span<const std::byte> value) {
  head(cbor_encode_bytestring_start, value.size());
  written_.append(reinterpret_cast<const char*>(value.data()), value.size());
  return *this;
}

}  // namespace trainline::dectris
