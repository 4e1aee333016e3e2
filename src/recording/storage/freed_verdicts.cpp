#include "storage/freed_verdicts.h"

#include <algorithm>
#include <memory>

#include "catalog/exports.h"
#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr std::size_t kMostAtOnce = 64;

bool has_frames(const ShelfListing& listing, const LedgerBlock& ledger) {
  return std::ranges::any_of(listing.pieces, [&](const PieceInfo& piece) {
    const PieceKey& key = piece.key;
    const auto verdict = std::ranges::lower_bound(ledger, key.train, {}, &Verdict::train);
    return is_of_train(key.part) && verdict != ledger.end() && verdict->saved() &&
           verdict->key(key.range, key.part) == key;
  });
}

}  // namespace

void FreedVerdicts::review() {
  for (const RunId id : catalog_.open_runs()) {
    for (const Export& copy : catalog_.find(id)->exports) {
      for (const auto& [index, done] : copy.ranges) {
        if (done.is_overdue && is_open({id, index})) ledgers_.try_emplace({id, index});
      }
    }
  }
}

void FreedVerdicts::review_disk(const std::map<RunId, std::uint32_t>& last_ranges) {
  for (const auto& [id, last] : last_ranges) {
    const Run* run = catalog_.find(id);
    if (run == nullptr || run->undecided > run->in_doubt_through) continue;
    for (RangeKey range = run->range_of(run->undecided); range.index <= last; ++range.index) {
      if (is_open(range)) ledgers_.try_emplace(range);
    }
  }
}

void FreedVerdicts::on_tick() {
  while (!is_reading_ && !ledgers_.empty()) {
    const auto& [range, ledger] = *ledgers_.begin();
    if (is_open(range)) {
      if (!ledger) return read(range);
      std::vector<Command> commands = lacking(range.run, *ledger);
      if (!commands.empty()) return proposer_.pursue(std::move(commands));
    }
    ledgers_.erase(ledgers_.begin());
  }
}

void FreedVerdicts::report(std::vector<TrainSpan>& trains) const {
  for (const auto& [range, ledger] : ledgers_) {
    if (!is_open(range)) continue;
    const Run& run = *catalog_.find(range.run);
    trains.push_back({run.range_first(range.index), run.range_last(range.index)});
  }
}

bool FreedVerdicts::is_open(RangeKey range) const {
  const Run* run = catalog_.find(range.run);
  return run != nullptr && !run->all_decided() && run->placement(range.index) == nullptr &&
         run->contains(run->range_first(range.index));
}

// Each node of the other catalog's placement has the ledger, so one that cannot read it gives way.
void FreedVerdicts::read(RangeKey range) {
  is_reading_ = true;
  const auto ledger = std::make_shared<LedgerBlock>();
  host_.offload(
      Host::Pool::read,
      [ledger, range, shelf = &shelf_,
       was_freed = is_overdue(*catalog_.find(range.run), range.index)] {
        const std::optional<Piece> piece = shelf->read(ledger_key(range));
        if (!piece) return;
        LedgerBlock found = decode_ledger(piece->bytes).value_or(LedgerBlock{});
        if (was_freed || !has_frames(shelf->list(range, /*audit=*/false), found)) {
          *ledger = std::move(found);
        }
      },
      [this, ledger, range](const std::exception_ptr& /*error*/) {
        is_reading_ = false;
        ledgers_[range] = std::move(*ledger);
        host_.tick_within({});
      });
}

std::vector<Command> FreedVerdicts::lacking(RunId id, const LedgerBlock& ledger) const {
  const Run& run = *catalog_.find(id);
  std::vector<Command> commands;
  for (const Verdict& stored : ledger) {
    if (!stored.saved() || catalog_.is_closed({id, stored.train})) continue;
    Verdict verdict = stored;
    if (!run.is_in_tune(verdict)) verdict.result.reset();
    if (run.is_in_tune(verdict)) commands.emplace_back(Decide{id, std::move(verdict)});
    if (commands.size() == kMostAtOnce) break;
  }
  return commands;
}

}  // namespace trainline
