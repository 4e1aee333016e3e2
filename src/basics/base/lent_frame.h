#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/frame_words.h"

namespace trainline {

// A frame that stays where its packets landed, in memory that its lender will overwrite. A borrower
// reads it there, and asks afterwards whether it has held. Any number of threads may borrow it.
class LentFrame {
 public:
  // `is_there` says whether no part has been overwritten yet. Any thread may call it.
  LentFrame(std::vector<const std::byte*> parts, std::size_t size, std::function<bool()> is_there)
      : parts_(std::move(parts)), size_(size), is_there_(std::move(is_there)) {}

  // For the lender's thread: moves it to memory of its own, unless that comes too late.
  void rescue();

  // They last as long as this does.
  [[nodiscard]] FrameWords words() const {
    return is_rescued_ ? FrameWords(own_.span()) : FrameWords(parts_, size_);
  }
  // Whether all that has been read of those words was the frame.
  [[nodiscard]] bool has_held(FrameWords read) const { return read.is_whole() || is_there_(); }
  // The frame in one stretch. Empty if it has been overwritten.
  [[nodiscard]] Bytes gather() const;

 private:
  const std::vector<const std::byte*> parts_;
  const std::size_t size_;
  const std::function<bool()> is_there_;
  Bytes own_;
  std::atomic<bool> is_rescued_ = false;
};

}  // namespace trainline
