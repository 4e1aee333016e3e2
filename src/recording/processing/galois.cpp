#include "processing/galois.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

namespace trainline {
namespace {

// A pass makes only a few outputs, so further passes should find their inputs in cache.
constexpr std::size_t kSliceInputBytes = 512 << 10;

// A product in which every input has all `size` bytes.
struct Product {
  GaloisMatrix matrix;
  std::vector<std::uint8_t*> inputs;
  std::vector<std::uint8_t*> outputs;
  std::size_t size = 0;

  [[nodiscard]] std::size_t slice_bytes() const {
    return std::max<std::size_t>(kSliceInputBytes / inputs.size() / Bytes::kPage, 1) * Bytes::kPage;
  }
};

void multiply_with_library(Product product) {
  constexpr std::size_t kTableBytes = 32;  // ISA-L's expansion of one coefficient.
  const int width = static_cast<int>(product.inputs.size());
  const int height = static_cast<int>(product.outputs.size());
  std::vector<std::uint8_t> tables(product.matrix.size() * kTableBytes);
  ec_init_tables(width, height, product.matrix.data(), tables.data());
  while (const std::size_t size = std::min(product.slice_bytes(), product.size)) {
    ec_encode_data(static_cast<int>(size), width, height, tables.data(), product.inputs.data(),
                   product.outputs.data());
    for (std::uint8_t*& input : product.inputs) input += size;
    for (std::uint8_t*& output : product.outputs) output += size;
    product.size -= size;
  }
}

// Multiplying by a constant is linear in a byte's bits. GFNI takes that map as 8 x 8 bits, with the
// row for the result's lowest bit in the highest byte.
std::uint64_t bit_matrix(std::uint8_t factor) {
  static const auto kMatrices = [] {
    std::array<std::uint64_t, 256> matrices{};
    for (unsigned value = 0; value < matrices.size(); ++value) {
      for (unsigned from = 0; from < 8; ++from) {
        const std::uint64_t image = gf_mul(value, 1U << from);
        for (unsigned to = 0; to < 8; ++to) {
          matrices[value] |= (image >> to & 1U) << (8 * (7 - to) + from);
        }
      }
    }
    return matrices;
  }();
  return kMatrices[factor];
}

// Makes kVectors vectors of kRows outputs. Each vector has the bytes that `mask` selects.
template <std::size_t kRows, std::size_t kVectors>
[[TRAINLINE_AVX512, gnu::always_inline]] inline void make_vectors(
    std::span<std::uint8_t* const> inputs, const std::uint64_t* factors,
    std::uint8_t* const* outputs, std::size_t at, __mmask64 mask) {
  constexpr std::size_t kAhead = 512;
  __m512i sums[kRows][kVectors]{};  // NOLINT(*-c-arrays): a template would drop its alignment.
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    for (std::size_t i = 0; i < kVectors; ++i) {
      const std::uint8_t* from = inputs[input] + at + 64 * i;
      __builtin_prefetch(from + kAhead);
      const __m512i bytes = _mm512_maskz_loadu_epi8(mask, from);
      for (std::size_t row = 0; row < kRows; ++row) {
        const auto factor = static_cast<std::int64_t>(factors[row * inputs.size() + input]);
        sums[row][i] ^= _mm512_gf2p8affine_epi64_epi8(bytes, _mm512_set1_epi64(factor), 0);
      }
    }
  }
  for (std::size_t row = 0; row < kRows; ++row) {
    for (std::size_t i = 0; i < kVectors; ++i) {
      std::uint8_t* to = outputs[row] + at + 64 * i;
      __builtin_prefetch(to + 2 * kAhead, 1);
      _mm512_mask_storeu_epi8(to, mask, sums[row][i]);
    }
  }
}

template <std::size_t kRows>
[[TRAINLINE_AVX512]] void make_rows(std::span<std::uint8_t* const> inputs,
                                    const std::uint64_t* factors, std::uint8_t* const* outputs,
                                    std::size_t at, std::size_t end) {
  constexpr __mmask64 kAll = ~0ULL;
  for (; at + 256 <= end; at += 256) make_vectors<kRows, 4>(inputs, factors, outputs, at, kAll);
  for (; at < end; at += 64) {
    make_vectors<kRows, 1>(inputs, factors, outputs, at, _bzhi_u64(kAll, end - at));
  }
}

void multiply_with_gfni(const Product& product) {
  constexpr std::array kPasses{make_rows<1>, make_rows<2>, make_rows<3>, make_rows<4>};
  std::vector<std::uint64_t> factors(product.matrix.size());
  std::ranges::transform(product.matrix, factors.begin(), bit_matrix);
  for (std::size_t at = 0; at < product.size; at += product.slice_bytes()) {
    const std::size_t end = std::min(product.size, at + product.slice_bytes());
    for (std::size_t row = 0; row < product.outputs.size(); row += kPasses.size()) {
      const auto pass = kPasses[std::min(kPasses.size(), product.outputs.size() - row) - 1];
      pass(product.inputs, &factors[row * product.inputs.size()], &product.outputs[row], at, end);
    }
  }
}

// From `begin` up to `end`, or to where the next input ends.
Product product_from(const GaloisMatrix& matrix, std::span<const Bytes> inputs,
                     std::span<const Bytes> outputs, std::size_t begin, std::size_t end) {
  const auto start = [begin](const Bytes& bytes) {
    return reinterpret_cast<std::uint8_t*>(bytes.data()) + begin;
  };
  Product product{.size = end - begin};
  for (const Bytes& input : inputs) {
    if (input.size() <= begin) continue;
    product.inputs.push_back(start(input));
    product.size = std::min(product.size, input.size() - begin);
  }
  for (const Bytes& output : outputs) product.outputs.push_back(start(output));
  for (std::size_t i = 0; i < matrix.size(); ++i) {
    if (inputs[i % inputs.size()].size() > begin) product.matrix.push_back(matrix[i]);
  }
  return product;
}

}  // namespace

void multiply(SimdPath path, const GaloisMatrix& matrix, std::span<const Bytes> inputs,
              std::span<const Bytes> outputs, std::size_t size) {
  check(matrix.size() == inputs.size() * outputs.size(), "the matrix fits");
  for (const Bytes& output : outputs) check(output.size() >= size, "an output has room");
  for (std::size_t done = 0; done < size && !outputs.empty();) {
    Product product = product_from(matrix, inputs, outputs, done, size);
    done += product.size;
    if (product.inputs.empty()) {
      for (std::uint8_t* output : product.outputs) std::fill_n(output, product.size, 0);
    } else if (path == SimdPath::avx512) {
      multiply_with_gfni(product);
    } else {
      multiply_with_library(std::move(product));
    }
  }
}

}  // namespace trainline
