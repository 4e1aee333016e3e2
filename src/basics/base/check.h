#pragma once

#include <source_location>

namespace trainline {

[[noreturn]] void invariant_broken(const char* what, std::source_location where);

// Asserts an internal invariant, in release builds too. A crash is a fault that the hall survives;
// carrying on with a broken invariant is not.
inline void check(bool holds, const char* what,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    invariant_broken(what, where);
  }
}

}  // namespace trainline
