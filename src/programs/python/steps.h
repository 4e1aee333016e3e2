#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/scan.h"

namespace trainline::python {

// The fields of `trainline.Step`.
using StepFields = std::tuple<std::size_t, std::uint64_t, std::uint64_t, std::uint64_t,
                              std::map<std::string, double>>;

inline std::vector<StepFields> fields_of(const std::vector<ListedStep>& steps) {
  std::vector<StepFields> rows;
  rows.reserve(steps.size());
  for (const auto& [number, step, last] : steps) {
    rows.emplace_back(number, raw(step.first), raw(last), step.trains, step.positions);
  }
  return rows;
}

}  // namespace trainline::python
