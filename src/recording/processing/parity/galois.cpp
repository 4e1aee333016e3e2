#include "processing/parity/galois.h"

#include <immintrin.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace trainline {
namespace {

// A pass makes only a few outputs, so further passes should find their inputs in cache.
constexpr std::size_t kSliceInputBytes = 512 << 10;
constexpr std::size_t kLine = 64;
constexpr std::size_t kAhead = 512;  // Of the bytes that are read, to prefetch.
// Pieces end at different bytes. Near the end, padding them costs less than a product for each.
constexpr std::size_t kMostPadded = 4096;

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

// A factor's products with each low half of a byte, and then with each high half.
using HalfProducts = std::array<std::uint8_t, 32>;

std::vector<HalfProducts> half_products(const GaloisMatrix& matrix) {
  static const auto kProducts = [] {
    std::array<HalfProducts, 256> all{};
    for (unsigned factor = 0; factor < all.size(); ++factor) {
      gf_vect_mul_init(factor, all[factor].data());
    }
    return all;
  }();
  std::vector<HalfProducts> products(matrix.size());
  std::ranges::transform(matrix, products.begin(), [](auto factor) { return kProducts[factor]; });
  return products;
}

void multiply_with_library(Product product) {
  const int width = static_cast<int>(product.inputs.size());
  const int height = static_cast<int>(product.outputs.size());
  std::vector<HalfProducts> tables = half_products(product.matrix);
  while (const std::size_t size = std::min(product.slice_bytes(), product.size)) {
    ec_encode_data(static_cast<int>(size), width, height, tables.front().data(),
                   product.inputs.data(), product.outputs.data());
    for (std::uint8_t*& input : product.inputs) input += size;
    for (std::uint8_t*& output : product.outputs) output += size;
    product.size -= size;
  }
}

// The library does the same, but does not prefetch, and so waits for each of its many inputs.
// A last line that is not full overlaps the one before it, so `end` is at least a line.
template <std::size_t kRows>
[[TRAINLINE_AVX2]] void make_rows_with_avx2(std::span<std::uint8_t* const> inputs,
                                            const HalfProducts* factors,
                                            std::uint8_t* const* outputs, std::size_t at,
                                            std::size_t end) {
  const __m256i low_half = _mm256_set1_epi8(0x0F);
  for (; at < end; at += kLine) {
    at = std::min(at, end - kLine);
    __m256i sums[kRows][2]{};  // NOLINT(*-c-arrays): a template would drop its alignment.
    for (std::size_t input = 0; input < inputs.size(); ++input) {
      __builtin_prefetch(inputs[input] + at + kAhead);
#pragma GCC unroll 2
      for (std::size_t i = 0; i < 2; ++i) {
        const __m256i bytes =
            _mm256_loadu_si256(reinterpret_cast<const __m256i*>(inputs[input] + at) + i);
        const __m256i low = bytes & low_half;
        const __m256i high = _mm256_srli_epi16(bytes, 4) & low_half;
#pragma GCC unroll 4
        for (std::size_t row = 0; row < kRows; ++row) {
          const auto* table =
              reinterpret_cast<const __m128i*>(&factors[row * inputs.size() + input]);
          sums[row][i] ^=
              _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(_mm_loadu_si128(table)), low) ^
              _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(_mm_loadu_si128(table + 1)), high);
        }
      }
    }
    for (std::size_t row = 0; row < kRows; ++row) {
      __builtin_prefetch(outputs[row] + at + 2 * kAhead, 1);
      auto* const to = reinterpret_cast<__m256i*>(outputs[row] + at);
      _mm256_storeu_si256(to, sums[row][0]);
      _mm256_storeu_si256(to + 1, sums[row][1]);
    }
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
  __m512i sums[kRows][kVectors]{};  // NOLINT(*-c-arrays): a template would drop its alignment.
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    for (std::size_t i = 0; i < kVectors; ++i) {
      const std::uint8_t* from = inputs[input] + at + 64 * i;
      __builtin_prefetch(from + kAhead);
      const __m512i bytes = _mm512_maskz_loadu_epi8(mask, from);
      for (std::size_t row = 0; row < kRows; ++row) {
        const auto factor = static_cast<std::int64_t>(factors[row * inputs.size() + input]);
        __m512i matrix = _mm512_set1_epi64(factor);
        asm("" : "+v"(matrix));  // Clang 16 encodes a wrong offset for a broadcast from memory.
        sums[row][i] ^= _mm512_gf2p8affine_epi64_epi8(bytes, matrix, 0);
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

// `passes` make one row, two, and so on.
template <class Factors, class Passes>
void multiply_in_passes(const Product& product, const Factors& factors, const Passes& passes) {
  for (std::size_t at = 0; at < product.size; at += product.slice_bytes()) {
    const std::size_t end = std::min(product.size, at + product.slice_bytes());
    for (std::size_t row = 0; row < product.outputs.size(); row += passes.size()) {
      const auto pass = passes[std::min(passes.size(), product.outputs.size() - row) - 1];
      pass(product.inputs, &factors[row * product.inputs.size()], &product.outputs[row], at, end);
    }
  }
}

void multiply_on(SimdPath path, Product product) {
  if (path == SimdPath::avx512) {
    std::vector<std::uint64_t> factors(product.matrix.size());
    std::ranges::transform(product.matrix, factors.begin(), bit_matrix);
    multiply_in_passes(product, factors,
                       std::array{make_rows<1>, make_rows<2>, make_rows<3>, make_rows<4>});
  } else if (path == SimdPath::avx2 && product.size >= kLine) {
    multiply_in_passes(product, half_products(product.matrix),
                       std::array{make_rows_with_avx2<1>, make_rows_with_avx2<2>,
                                  make_rows_with_avx2<3>, make_rows_with_avx2<4>});
  } else {
    multiply_with_library(std::move(product));
  }
}

// All the rest, from `begin` up to `end`, of inputs that are copied into `padded`.
Product padded_product(const GaloisMatrix& matrix, std::span<const Bytes> inputs,
                       std::span<const Bytes> outputs, std::size_t begin, std::size_t end,
                       std::vector<std::uint8_t>& padded) {
  Product product{.matrix = matrix, .size = end - begin};
  padded.assign(inputs.size() * product.size, 0);
  for (const Bytes& input : inputs) {
    std::uint8_t* const copy = &padded[product.inputs.size() * product.size];
    product.inputs.push_back(copy);
    if (input.size() > begin) {
      std::memcpy(copy, input.data() + begin, std::min(end, input.size()) - begin);
    }
  }
  for (const Bytes& output : outputs) {
    product.outputs.push_back(reinterpret_cast<std::uint8_t*>(output.data()) + begin);
  }
  return product;
}

// From `begin` up to `end`, or to where the next input ends.
Product product_from(const GaloisMatrix& matrix, std::span<const Bytes> inputs,
                     std::span<const Bytes> outputs, std::size_t begin, std::size_t end) {
  const auto start = [begin](const Bytes& bytes) {
    return reinterpret_cast<std::uint8_t*>(bytes.data()) + begin;
  };
  Product product{.size = end - begin};
  product.inputs.reserve(inputs.size());
  product.matrix.reserve(matrix.size());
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
    thread_local std::vector<std::uint8_t> padded;
    if (done + product.size < size && size - done <= kMostPadded) {
      product = padded_product(matrix, inputs, outputs, done, size, padded);
    }
    done += product.size;
    if (product.inputs.empty()) {
      for (std::uint8_t* output : product.outputs) std::fill_n(output, product.size, 0);
    } else {
      multiply_on(path, std::move(product));
    }
  }
}

}  // namespace trainline
