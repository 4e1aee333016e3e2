#include "processing/parity/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "processing/parity/galois.h"

namespace trainline {
namespace {

constexpr unsigned kMostPieces = 128;
constexpr unsigned kMostRows = 128;

// A Cauchy matrix, so every square part of it can be inverted. Stored data depends on it.
// Pieces and rows take turns at the field's 256 elements, 64 at a time.
std::uint8_t coefficient(unsigned row, unsigned piece) {
  const auto element = [](unsigned index) { return index / 64 * 128 + index % 64; };
  return gf_inv((64 + element(row)) ^ element(piece));
}

std::vector<Bytes> allocate_rows(std::size_t count, std::size_t length, Bytes::Use use) {
  std::vector<Bytes> rows(count);
  for (Bytes& row : rows) row = Bytes::allocate(length, use);
  return rows;
}

// Each missing piece as a combination of the inputs: one for each piece, then one for each row.
GaloisMatrix solve(std::size_t pieces, std::span<const unsigned> missing,
                   std::span<const unsigned> rows) {
  const std::size_t count = missing.size();
  GaloisMatrix square;
  for (const unsigned row : rows) {
    for (const unsigned piece : missing) square.push_back(coefficient(row, piece));
  }
  GaloisMatrix inverse(square.size());
  check(gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(count)) == 0,
        "a Cauchy matrix can be inverted");

  const std::size_t width = pieces + count;
  GaloisMatrix matrix(count * width);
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

std::vector<Bytes> make_parity(std::span<const Bytes> pieces, std::span<const unsigned> rows,
                               bool is_copy, Bytes::Use use) {
  if (is_copy && pieces.size() == 1) return std::vector(rows.size(), pieces.front());
  std::size_t longest = 0;
  for (const Bytes& piece : pieces) longest = std::max(longest, piece.size());
  std::vector<Bytes> outputs = allocate_rows(rows.size(), longest, use);
  make_parity_stretch(pieces, rows, outputs, 0, longest);
  return outputs;
}

void make_parity_stretch(std::span<const Bytes> pieces, std::span<const unsigned> rows,
                         std::span<const Bytes> outputs, std::size_t from, std::size_t to) {
  check(pieces.size() <= kMostPieces, "parity covers at most 128 pieces");
  GaloisMatrix matrix;
  for (const unsigned row : rows) {
    check(row < kMostRows, "there are 128 parity rows");
    for (unsigned piece = 0; piece < pieces.size(); ++piece) {
      matrix.push_back(coefficient(row, piece));
    }
  }
  const auto stretches = [&](std::span<const Bytes> whole) {
    std::vector<Bytes> parts;
    for (const Bytes& bytes : whole) {
      const std::size_t begin = std::min(from, bytes.size());
      parts.push_back(bytes.slice(begin, std::min(to, bytes.size()) - begin));
    }
    return parts;
  };
  multiply(best_simd_path(), matrix, stretches(pieces), stretches(outputs), to - from);
}

bool rebuild_pieces(std::span<Bytes> pieces, std::span<const std::uint32_t> sizes,
                    const std::map<unsigned, Bytes>& parity, bool is_copy) {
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
  if (is_copy && pieces.size() == 1) {
    pieces.front() = inputs.back();
    return true;
  }

  const std::vector<Bytes> rebuilt =
      allocate_rows(missing.size(), longest_missing, Bytes::Use::direct_io);
  multiply(best_simd_path(), solve(pieces.size(), missing, rows), inputs, rebuilt, longest_missing);
  for (std::size_t i = 0; i < missing.size(); ++i) {
    pieces[missing[i]] = rebuilt[i].slice(0, sizes[missing[i]]);
  }
  return true;
}

}  // namespace trainline
