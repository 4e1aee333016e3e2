#include "base/index_set.h"

namespace trainline {

std::vector<unsigned> IndexSet::members() const {
  std::vector<unsigned> found;
  found.reserve(size());
  for (IndexSet rest = *this; !rest.empty(); rest.erase(found.back()))
    found.push_back(rest.lowest());
  return found;
}

}  // namespace trainline
