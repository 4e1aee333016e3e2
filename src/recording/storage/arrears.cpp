#include "storage/arrears.h"

#include <algorithm>
#include <ranges>

#include "catalog/layout.h"
#include "storage/labels.h"
#include "storage/room.h"

namespace trainline {
namespace {

Layout usual_layout(const RunSettings& settings, TrainId train) {
  return lay_out(settings, StorageSet::first(settings.storage), train);
}

// Parity goes round the nodes, so this is a mean.
double pieces_per_train(const RunSettings& settings, unsigned node) {
  double pieces = 0;
  for (TrainId train{}; raw(train) < settings.storage; ++train) {
    const Layout layout = usual_layout(settings, train);
    pieces += static_cast<double>(std::ranges::count(layout.modules, node) +
                                  std::ranges::count(layout.parity, node));
  }
  return pieces / settings.storage;
}

}  // namespace

void Arrears::note_stored(const Catalog& catalog, const PieceKey& key) {
  const Run* run = catalog.find(key.range.run);
  if (run == nullptr || !is_of_train(key.part)) return;
  const Layout layout = usual_layout(run->settings, key.train);
  const auto& homes = key.part.kind == Part::Kind::parity ? layout.parity : layout.modules;
  if (key.part.index < homes.size() && homes[key.part.index] == node_) ++at_home_[key.range];
}

void Arrears::update(const Catalog& catalog) {
  std::erase_if(at_home_, [&](const auto& entry) {
    const Run* run = catalog.find(entry.first.run);
    const Placement* placement = catalog.placement(entry.first);
    return run == nullptr || run->deleted || run->finished() ||
           (placement != nullptr && placement->sealed);
  });
  const Run* newest = catalog.find(catalog.newest_run());
  bytes_ = newest == nullptr ? 0 : static_cast<std::uint64_t>(bytes_owed_to(*newest));
}

double Arrears::bytes_owed_to(const Run& run) const {
  const auto unsealed = std::ranges::count_if(run.verdicts | std::views::values, &Verdict::saved);
  if (unsealed == 0) return 0;
  double pieces = static_cast<double>(unsealed) * pieces_per_train(run.settings, node_);
  for (const auto& [range, stored] : at_home_) pieces -= range.run == run.id ? stored : 0;
  const std::uint64_t saved = run.tally.complete + run.tally.partial;
  const std::uint64_t piece_bytes = run.stored_bytes / saved / run.settings.shape.modules;
  return std::max(0.0, pieces) * static_cast<double>(piece_bytes + Room::kPaddingBytes);
}

}  // namespace trainline
