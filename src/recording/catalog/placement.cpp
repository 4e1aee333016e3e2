#include "catalog/placement.h"

namespace trainline {

Loss Placement::loss() const {
  Loss all = earlier_loss;
  for (const auto& [node, note] : losses) all.add(note.loss);
  return all;
}

LossNote Placement::note_of(unsigned node) const {
  const auto found = losses.find(node);
  return found == losses.end() ? LossNote{} : found->second;
}

// Releases up to 0.4.0 did not record where a range that is on its way had come from.
bool Placement::depends_on(unsigned node) const {
  return nodes.contains(node) || (is_moving() && (!former || former->nodes.contains(node)));
}

}  // namespace trainline
