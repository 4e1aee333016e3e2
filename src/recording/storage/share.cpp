#include "storage/share.h"

#include <algorithm>
#include <ranges>

#include "catalog/damage.h"
#include "catalog/homes.h"
#include "catalog/ledger_copies.h"

namespace trainline {

namespace {

void list_train(const Verdict& verdict, FileKey file, FileContents& contents) {
  const std::uint64_t step = contents.settings.beat.step;
  for (const TrainId train : saved_trains(verdict, step)) {
    // Blocks may interleave.
    const bool is_next = contents.trains.empty() || contents.trains.back() < train;
    contents.trains.insert(
        is_next ? contents.trains.end() : std::ranges::upper_bound(contents.trains, train), train);
    const BlockTrain own = verdict.at((train - verdict.train) / step);
    if (own.time_quality == TimeQuality::scheduled) continue;
    contents.times.emplace_hint(contents.times.end(), train, own.triggered_at);
  }
  if (verdict.block.count == 0) {
    if (!verdict.saved() || !verdict.out_of_step.contains(file.part.index)) return;
    const PieceKey key = verdict.key(file.range, file.part);
    contents.unlisted.insert(std::ranges::upper_bound(contents.unlisted, key), key);
    return;
  }
  for (const PieceStretch& stretch : stretches_of(verdict, file.part.index, step)) {
    contents.stretches.insert(
        std::ranges::upper_bound(contents.stretches, stretch.first(), {}, &PieceStretch::first),
        stretch);
  }
}

}  // namespace

FileContents contents_of(const Catalog& catalog, RunId run, const LedgerBlock& ledger,
                         unsigned module) {
  FileContents contents{.settings = catalog.find(run)->settings};
  if (const Run* dark = catalog.find(contents.settings.dark_run);
      dark != nullptr && !contents.settings.dark) {
    contents.constants_crc = dark->constants.at(module).digest.crc;
  }
  for (const Verdict& verdict : ledger) {
    list_train(verdict, {catalog.find(run)->range_of(verdict.train), module_part(module)},
               contents);
  }
  return contents;
}

Share share_of_trains(const Catalog& catalog, RangeKey range, const Placement& placement,
                      const LedgerBlock& ledger, unsigned node) {
  const Run& run = *catalog.find(range.run);
  Share share;
  if (ledger_holders(run, placement).contains(node)) {
    share[file_of(ledger_key(range))].pieces.push_back({ledger_key(range), placement.ledger});
  }
  if (placement.is_freed()) return share;

  for (const Verdict& verdict : ledger) {
    if (!verdict.saved()) continue;
    const Layout layout = layout_in(run, placement, verdict);
    const auto add = [&](Part part, Digest digest) {
      if (layout.node_of(part) != node) return;
      const PieceKey key = verdict.key(range, part);
      share[file_of(key)].pieces.push_back({key, digest});
    };
    for (const unsigned module : verdict.present().members()) {
      add(module_part(module), verdict.pieces[module]);
    }
    for (unsigned row = 0; row < layout.parity.size(); ++row) add(parity_part(row), {});
  }

  const Homes homes = homes_of(run.settings, placement);
  for (unsigned module = 0; module < homes.size(); ++module) {
    const std::vector<Segment>& segments = homes[module];
    const auto own = std::ranges::find(segments, node, &Segment::node);
    if (own == segments.end() || placement.scattered.contains(module)) continue;
    const std::uint32_t end = own + 1 == segments.end() ? UINT32_MAX : own[1].first;
    FileContents contents = contents_of(catalog, range.run, {}, module);
    for (const Verdict& verdict : ledger) {
      const std::uint32_t row = row_of(run, verdict.train);
      if (row < own->first || row >= end) continue;
      list_train(verdict, {range, module_part(module)}, contents);
    }
    contents.segment = own - segments.begin();
    if (!contents.trains.empty())
      share[{range, module_part(module)}].contents = std::move(contents);
  }
  return share;
}

Share share_of_constants(const Run& dark, const Placement& placement, unsigned node) {
  Share share;
  const RunSettings rule = rule_of(dark, placement);
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    if (!constants_holders(rule, placement.nodes, module).contains(node)) continue;
    const PieceKey key = constants_key(dark.id, module);
    share[file_of(key)].pieces.push_back({key, dark.constants[module].digest});
  }
  return share;
}

}  // namespace trainline
