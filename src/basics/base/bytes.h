#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace trainline {

// A shared view of a buffer, which lives for as long as any view of it does.
class Bytes {
 public:
  static constexpr std::size_t kPage = 4096;

  // Direct I/O on small pages is split into more requests, and keeps the disk busy for longer. So a
  // buffer for it gets huge pages as soon as it can fill one. Others must be much larger.
  enum class Use : std::uint8_t { memory, direct_io };

  Bytes() = default;
  Bytes(std::shared_ptr<std::byte> data, std::size_t size) : data_(std::move(data)), size_(size) {}

  // Uninitialised. Buffers of a page or more are page-aligned, and large ones are recycled.
  static Bytes allocate(std::size_t size, Use use = Use::memory);
  static Bytes copy_of(std::span<const std::byte> bytes);
  static Bytes copy_of(std::string_view text) { return copy_of(std::as_bytes(std::span(text))); }

  [[nodiscard]] std::byte* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  // Something else holds its buffer too.
  [[nodiscard]] bool is_shared() const { return data_.use_count() > 1; }
  [[nodiscard]] std::span<std::byte> span() const { return {data(), size_}; }
  [[nodiscard]] std::string_view text() const {
    return {reinterpret_cast<const char*>(data()), size_};
  }
  [[nodiscard]] Bytes slice(std::size_t offset, std::size_t size) const {
    check(offset <= size_ && size <= size_ - offset, "a slice lies inside its buffer");
    return {{data_, data() + offset}, size};
  }

 private:
  std::shared_ptr<std::byte> data_;
  std::size_t size_ = 0;
};

// Adds `count` buffers of `size` to those that wait, with their first `used` bytes already in
// memory, and never trims them. A page's first touch costs up to ten times as much as building a
// train in it. This can take seconds, and stops early if the machine is short of memory.
void keep_buffers_ready(std::size_t count, std::size_t size, std::size_t used,
                        Bytes::Use use = Bytes::Use::memory);

// Gives back to the system the recycled buffers that nobody has needed since the last call.
void trim_recycled_buffers();

}  // namespace trainline
