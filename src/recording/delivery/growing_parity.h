#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace trainline {

// A train's rows of parity, made in steps while its pieces grow. They are then on their way to
// storage before the last frame has come, and the pieces are read while they are still in cache.
class GrowingParity {
 public:
  struct Row {
    unsigned index = 0;
    Bytes buffer;
    std::size_t made = 0;
    std::uint32_t crc = 0;  // Of what has been made.
    bool whole = false;
  };
  // Extends rows that are equally far along. Any thread may call make().
  struct Step {
    std::vector<Bytes> pieces;
    std::vector<Row> rows;
    std::size_t end = 0;
    bool is_last = false;

    void make();
  };

  explicit GrowingParity(std::size_t largest_piece) : largest_piece_(largest_piece) {}

  // The pieces will not change before `end`, and with `is_last` not at all. Null if the first
  // `rows` rows are whole, or if only a step of less than `least` bytes could be made and is not
  // the last.
  std::shared_ptr<Step> next_step(std::vector<Bytes> pieces, unsigned rows, std::size_t end,
                                  bool is_last, std::size_t least);
  // Takes a step that has been made, and returns its rows.
  const std::vector<Row>& finish(const Step& step);

 private:
  std::size_t largest_piece_;
  std::vector<Row> rows_;
};

}  // namespace trainline
