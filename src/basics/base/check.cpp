#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace trainline {

void invariant_broken(const char* what, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace trainline
