#pragma once

#include "processing/codec/huffman.h"
#include "processing/codec/kernels.h"
#include "processing/codec/sample.h"

namespace trainline {

// A code of literals only, fitted to these counts. Every byte has a code, seen or not.
struct LiteralCode {
  explicit LiteralCode(const Sample::Counts& counts);

  bool by_quads;  // The bytes of each quad have one length.
  Huffman code;
  BlockHeader header;
  SymbolTable table;
};

}  // namespace trainline
