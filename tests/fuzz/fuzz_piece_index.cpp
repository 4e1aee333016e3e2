#include "harness.h"
#include "processing/piece.h"

namespace trainline::fuzz {

std::vector<std::string> seeds() { return {std::string(sample_piece().text())}; }

void run(std::string_view input) {
  const auto index = read_piece_index(std::as_bytes(std::span(input)), input.size());
  if (!index) return;
  for (const Chunk& chunk : index->chunks) {
    check(std::size_t{chunk.offset} + chunk.size <= input.size(), "a chunk lies in its piece");
  }
}

}  // namespace trainline::fuzz
