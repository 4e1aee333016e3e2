#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace trainline {

// The keys, types and widths of DA01 and DA02. EXtra-data takes them from one file for all, so the
// files of a folder must agree in them.
struct TableForm {
  // A property's values in one unit.
  struct Values {
    std::string unit;
    bool is_text = false;
    bool needs_64_bits = false;  // It has an integer that a float cannot hold.
    std::size_t width = 0;       // Of its longest array.
    bool has_exact = false;      // It has integers, which are also in a dataset of their own.
    bool operator==(const Values&) const = default;
  };

  // By device and property. The last unit comes first.
  std::map<std::string, std::map<std::string, std::vector<Values>>> devices;
  std::set<std::string> regions;
  std::map<std::string, std::size_t> stage_widths;
  bool operator==(const TableForm&) const = default;
};

}  // namespace trainline
