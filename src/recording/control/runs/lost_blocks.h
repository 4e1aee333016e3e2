#pragma once

#include <vector>

#include "catalog/run.h"

namespace trainline {

// Appends the verdict on a single lost train. In a run with blocks it becomes part of the last one
// instead, if that ends just before it in the same cell, and says the same but for the time.
void add_lost(const Run& run, Verdict lost, std::vector<Verdict>& verdicts);

}  // namespace trainline
