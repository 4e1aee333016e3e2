#include "processing/codec/block_code.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace trainline {
namespace {

constexpr unsigned kLongestCode = 15;
constexpr unsigned kDistances = 2;

bool is_complete(const Huffman::Lengths& lengths) {
  unsigned filled = 0;
  for (const unsigned length : lengths) filled += length == 0 ? 0 : 1U << (kLongestCode - length);
  return filled == 1U << kLongestCode;
}

// RFC 1951, 3.2.7. Nothing unless the only distances are 1 and 2, with one bit each.
std::optional<Huffman::Lengths> read_lengths(BitReader& in) {
  const std::size_t symbols = in.take(5) + kEndOfBlock + 1;
  if (in.take(5) + 1 != kDistances) return std::nullopt;
  Huffman::Lengths of_lengths{};
  for (const unsigned symbol : std::span(kLengthOrder).first(in.take(4) + 4)) {
    of_lengths[symbol] = in.take(3);
  }
  if (!is_complete(of_lengths)) return std::nullopt;
  const Huffman code(of_lengths);
  std::array<std::uint8_t, 128> table{};
  for (unsigned symbol = 0; symbol < kLengthOrder.size(); ++symbol) {
    const auto [value, count] = code[symbol];
    for (auto bits = value; count != 0 && bits < table.size(); bits += 1U << count) {
      table[bits] = symbol;
    }
  }

  std::vector<std::uint8_t> all;
  while (all.size() < symbols + kDistances) {
    const std::uint8_t symbol = table[in.peek() % table.size()];
    in.position += of_lengths[symbol];
    if (symbol <= kLongestCode) {
      all.push_back(symbol);
    } else if (symbol != 16) {
      all.resize(all.size() + (symbol == 17 ? 3 + in.take(3) : 11 + in.take(7)));
    } else if (all.empty()) {
      return std::nullopt;
    } else {
      const std::uint8_t repeated = all.back();
      all.resize(all.size() + 3 + in.take(2), repeated);
    }
  }
  if (all.size() != symbols + kDistances || all[symbols] != 1 || all.back() != 1) {
    return std::nullopt;
  }
  Huffman::Lengths lengths{};
  std::copy_n(all.begin(), symbols, lengths.begin());
  return is_complete(lengths) ? std::optional(lengths) : std::nullopt;
}

}  // namespace

const std::shared_ptr<const BlockCode>& BlockCode::fixed() {
  static const auto kFixed = std::make_shared<const BlockCode>(fixed_code_lengths(), Kind::fixed);
  return kFixed;
}

std::shared_ptr<const BlockCode> BlockCode::read(BitReader& in) {
  BitReader header = in;
  const std::optional<Huffman::Lengths> lengths = read_lengths(in);
  if (!lengths) return nullptr;
  // A code of literals may name copies too, but only as its rarest symbols.
  const bool of_signs =
      (*lengths)[0x00] + (*lengths)[0xFF] == 3 && (*lengths)[kEndOfBlock + 1] == 3;
  const bool of_runs = (*lengths)[kLongestCopySymbol] != 0;
  auto code = std::make_shared<BlockCode>(*lengths, of_signs  ? Kind::signs
                                                    : of_runs ? Kind::runs
                                                              : Kind::literals);
  code->header_bits_ = in.position - header.position;
  while (header.position < in.position) {
    code->header_.push_back(
        header.take(std::min<std::size_t>(BitReader::kMostBits, in.position - header.position)));
  }
  return code;
}

bool BlockCode::skip_own_header(BitReader& in) const {
  BitReader ahead = in;
  const std::size_t end = in.position + header_bits_;
  for (const std::uint64_t bits : header_) {
    if (ahead.take(std::min<std::size_t>(BitReader::kMostBits, end - ahead.position)) != bits) {
      return false;
    }
  }
  in = ahead;
  return true;
}

BlockCode::BlockCode(const Huffman::Lengths& lengths, Kind kind)
    : kind_(kind), lengths_(lengths), long_symbols_(1) {
  const Huffman code(lengths);
  // The table doubles with each length, which repeats the shorter codes.
  std::array<std::uint16_t, kLongestCode + 1> first_of_length;  // NOLINT(*-member-init)
  std::array<std::uint16_t, kAlphabet> next_alike{};
  first_of_length.fill(kAlphabet);
  for (std::uint16_t value = 0; value < kAlphabet; ++value) {
    next_alike[value] = std::exchange(first_of_length[lengths[value]], value);
  }
  for (std::uint16_t length = 1; length <= kLiteralBits; ++length) {
    const std::size_t half = 1U << (length - 1U);
    std::copy_n(symbols_.begin(), half, symbols_.begin() + half);
    for (auto value = first_of_length[length]; value != kAlphabet; value = next_alike[value]) {
      symbols_[code[value].value] = {length, value};
    }
  }
  for (std::uint16_t value = 0; value < kAlphabet; ++value) {
    const auto [bits, count] = code[value];
    if (count <= kLiteralBits) continue;
    const Symbol symbol{static_cast<std::uint16_t>(count), value};
    Symbol& start = symbols_[bits % symbols_.size()];
    if (start.value == 0) {
      start.value = long_symbols_.size();
      long_symbols_.emplace_back();
    }
    for (auto at = bits >> kLiteralBits; at < 8; at += 1U << (count - kLiteralBits)) {
      long_symbols_[start.value][at] = symbol;
    }
  }
  if (kind == Kind::literals) group_literals(code);
  if (kind != Kind::signs) return;
  for (unsigned at = 0; at < groups_.size(); ++at)
    groups_[at] = group_of_signs(at / 4, at % 4, kSignBits);
}

// One first literal at a time, which keeps the branches predictable.
void BlockCode::group_literals(const Huffman& code) {
  for (unsigned first = 0; first < kEndOfBlock; ++first) {
    const auto [bits, count] = code[first];
    if (count == 0 || count > kLiteralBits) continue;
    const unsigned left = kLiteralBits - count;
    for (unsigned later = 0; later < 1U << left; ++later) {
      const Symbol second = symbols_[later];
      const unsigned both =
          (second.bits - 1U < left ? 1 : 0) & (second.value < kEndOfBlock ? 1 : 0);
      groups_[bits | later << count] =
          Group(count + both * second.bits, 1 + both, first, second.value);
    }
  }
}

BlockCode::Group BlockCode::group_of_signs(unsigned bits, unsigned last_two,
                                           unsigned most_bits) const {
  constexpr unsigned kMostSigns = 8;
  unsigned used = 0;
  unsigned count = 0;
  unsigned signs = last_two;  // And after those, the group's.
  for (;;) {
    const Symbol next = symbols_[bits >> used];
    const bool is_copy = next.value > kEndOfBlock;
    // The lengths that fit have no extra bits.
    const unsigned length = is_copy ? next.value - kEndOfBlock + 2 : 1;
    const unsigned needed = next.bits + (is_copy ? 1 : 0);
    if (next.bits == 0 || used + needed > most_bits || count + length > kMostSigns ||
        !(is_copy || next.value == 0x00 || next.value == 0xFF)) {
      break;
    }
    const unsigned distance = 1 + (bits >> (used + next.bits) & 1U);
    for (unsigned i = 0; i < length; ++i, ++count) {
      signs |= ((is_copy ? signs >> (count + 2 - distance) : next.value) & 1U) << (count + 2);
    }
    used += needed;
  }
  return {used, count, static_cast<std::uint8_t>(signs >> 2U),
          static_cast<std::uint8_t>(signs >> count)};
}

}  // namespace trainline
