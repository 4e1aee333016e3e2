#pragma once

#include <vector>

#include "catalog/ledger_row.h"

// A second reading of verdicts, module by module, which shares no code with the product's.
namespace trainline::sim {

// Of the train at this offset, also if it is trimmed.
LedgerRow true_row(const Verdict& verdict, std::uint32_t offset, std::uint64_t step);
// Of the trains that are not trimmed, in order.
std::vector<LedgerRow> true_rows(const Verdict& verdict, std::uint64_t step);
std::vector<LedgerRow> true_rows(const LedgerBlock& ledger, std::uint64_t step);

// What is wrong with the product's reading of the verdict, or null.
const char* misreading(const Verdict& verdict, std::uint64_t step);
// What the index of a module's piece has, or lacks, against the verdict's word. Or null.
const char* flaw_in_index(const Verdict& verdict, unsigned module, const Bytes& piece);

}  // namespace trainline::sim
