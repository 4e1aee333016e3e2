#include "processing/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

namespace trainline {
namespace {

constexpr unsigned kMostPieces = 64;
constexpr unsigned kMostRows = 64;
constexpr std::size_t kTableBytes = 32;  // ISA-L's expansion of one coefficient.
// ISA-L makes six outputs in a pass, so further passes should find their inputs in cache.
constexpr std::size_t kSliceInputBytes = 512 << 10;

using Matrix = std::vector<std::uint8_t>;  // Row-major, over GF(256).

// A Cauchy matrix, so every square part of it can be inverted. Stored data depends on it.
std::uint8_t coefficient(unsigned row, unsigned piece) {
  return gf_inv((kMostPieces + row) ^ piece);
}

std::uint8_t* at(const Bytes& bytes, std::size_t offset) {
  return reinterpret_cast<std::uint8_t*>(bytes.data()) + offset;
}

// Fills [begin, end) of each output from the inputs that reach `end`. No input ends inside it.
void multiply_span(const Matrix& matrix, std::span<const Bytes> inputs,
                   std::span<const Bytes> outputs, std::size_t begin, std::size_t end) {
  std::vector<std::size_t> live;
  for (std::size_t i = 0; i < inputs.size(); ++i) {
    if (inputs[i].size() >= end) live.push_back(i);
  }
  Matrix part;
  for (std::size_t row = 0; row < outputs.size(); ++row) {
    for (const std::size_t i : live) part.push_back(matrix[row * inputs.size() + i]);
  }
  const int width = static_cast<int>(live.size());
  const int height = static_cast<int>(outputs.size());
  std::vector<std::uint8_t> tables(part.size() * kTableBytes);
  ec_init_tables(width, height, part.data(), tables.data());

  const std::size_t slice = kSliceInputBytes / live.size() / Bytes::kPage * Bytes::kPage;
  std::vector<std::uint8_t*> from(live.size());
  std::vector<std::uint8_t*> to(outputs.size());
  for (std::size_t offset = begin; offset < end; offset += slice) {
    for (std::size_t i = 0; i < live.size(); ++i) from[i] = at(inputs[live[i]], offset);
    for (std::size_t i = 0; i < outputs.size(); ++i) to[i] = at(outputs[i], offset);
    ec_encode_data(static_cast<int>(std::min(slice, end - offset)), width, height, tables.data(),
                   from.data(), to.data());
  }
}

// The product of `matrix` and the inputs, which count as padded with zeros, up to `length`.
std::vector<Bytes> multiply(const Matrix& matrix, std::span<const Bytes> inputs, std::size_t count,
                            std::size_t length) {
  std::vector<Bytes> outputs(count);
  for (Bytes& output : outputs) output = Bytes::allocate(length);
  std::vector<std::size_t> ends;
  for (const Bytes& input : inputs) ends.push_back(std::min(input.size(), length));
  std::ranges::sort(ends);
  std::size_t begin = 0;
  for (const std::size_t end : ends) {
    if (end > begin && count > 0) multiply_span(matrix, inputs, outputs, begin, end);
    begin = end;
  }
  check(begin == length, "an input reaches the outputs' end");
  return outputs;
}

// Each missing piece as a combination of the inputs: one for each piece, then one for each row.
Matrix solve(std::size_t pieces, std::span<const unsigned> missing,
             std::span<const unsigned> rows) {
  const std::size_t count = missing.size();
  Matrix square;
  for (const unsigned row : rows) {
    for (const unsigned piece : missing) square.push_back(coefficient(row, piece));
  }
  Matrix inverse(square.size());
  check(gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(count)) == 0,
        "a Cauchy matrix can be inverted");

  const std::size_t width = pieces + count;
  Matrix matrix(count * width);
  for (std::size_t out = 0; out < count; ++out) {
    for (std::size_t r = 0; r < count; ++r) {
      const std::uint8_t weight = inverse[out * count + r];
      matrix[out * width + pieces + r] = weight;
      for (unsigned piece = 0; piece < pieces; ++piece) {
        matrix[out * width + piece] ^= gf_mul(weight, coefficient(rows[r], piece));
      }
    }
  }
  return matrix;
}

}  // namespace

std::vector<Bytes> make_parity(std::span<const Bytes> pieces, std::span<const unsigned> rows) {
  check(pieces.size() <= kMostPieces, "parity covers at most 64 pieces");
  Matrix matrix;
  for (const unsigned row : rows) {
    check(row < kMostRows, "there are 64 parity rows");
    for (unsigned piece = 0; piece < pieces.size(); ++piece) {
      matrix.push_back(coefficient(row, piece));
    }
  }
  std::size_t longest = 0;
  for (const Bytes& piece : pieces) longest = std::max(longest, piece.size());
  return multiply(matrix, pieces, rows.size(), longest);
}

bool rebuild_pieces(std::span<Bytes> pieces, std::span<const std::uint32_t> sizes,
                    const std::map<unsigned, Bytes>& parity) {
  if (pieces.size() != sizes.size() || pieces.size() > kMostPieces) return false;
  std::vector<unsigned> missing;
  std::size_t longest = 0;
  std::size_t longest_missing = 0;
  for (unsigned i = 0; i < pieces.size(); ++i) {
    longest = std::max<std::size_t>(longest, sizes[i]);
    if (pieces[i].size() == sizes[i]) continue;
    if (!pieces[i].empty()) return false;
    missing.push_back(i);
    longest_missing = std::max<std::size_t>(longest_missing, sizes[i]);
  }
  if (missing.empty()) return true;

  std::vector<Bytes> inputs(pieces.begin(), pieces.end());
  std::vector<unsigned> rows;
  for (const auto& [row, bytes] : parity) {
    if (rows.size() == missing.size() || row >= kMostRows || bytes.size() != longest) continue;
    rows.push_back(row);
    inputs.push_back(bytes);
  }
  if (rows.size() < missing.size()) return false;

  const auto rebuilt =
      multiply(solve(pieces.size(), missing, rows), inputs, missing.size(), longest_missing);
  for (std::size_t i = 0; i < missing.size(); ++i) {
    pieces[missing[i]] = rebuilt[i].slice(0, sizes[missing[i]]);
  }
  return true;
}

}  // namespace trainline
