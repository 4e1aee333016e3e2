#include "storage/range_reopener.h"

#include <ranges>

#include "catalog/reopening.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr std::size_t kPartBytes = 1 << 20;

}  // namespace

void RangeReopener::on_tick() {
  if (!look_at_ || host_.now() < *look_at_) return;
  look_at_ = host_.now() + kLookEvery;
  std::vector<RangeKey> ranges;
  for (const Run& run : catalog_.runs() | std::views::values) {
    if (const std::optional<RangeKey> range = run.range_to_reopen()) ranges.push_back(*range);
    if (!run.in_doubt_through) continue;  // It has never been merged.
    for (const std::uint32_t range : run.placements | std::views::keys) {
      if (is_contested(run, range)) ranges.push_back({run.id, range});
    }
  }
  if (ranges.empty()) return;
  // At random, so that a ledger which cannot be read holds up no other.
  const RangeKey range = ranges[host_.random() % ranges.size()];
  const Placement& placement = *catalog_.placement(range);
  look_at_.reset();
  reader_.copy(ledger_key(range), placement.ledger, placement.nodes,
               [this, range](const std::optional<Piece>& ledger) {
                 look_at_ = host_.now() + kLookEvery;
                 if (ledger) send_next_part(range, *ledger);
               });
}

void RangeReopener::send_next_part(RangeKey range, const Piece& ledger) {
  const std::size_t offset = catalog_.restored_bytes(ledger.info.digest);
  mirror_.propose(
      {ReopenRange{range, offset, std::string(ledger.bytes.text().substr(offset, kPartBytes))}},
      tries_++);
}

}  // namespace trainline
