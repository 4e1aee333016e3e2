#include "sim/saved_trains.h"

#include <algorithm>
#include <ranges>

#include "catalog/ledger_row.h"
#include "sim/show.h"
#include "sim/true_rows.h"

namespace trainline::sim {

void SavedTrains::on_saved(const Run& run, const Verdict& verdict) {
  if (deleted_.contains(run.uid)) return;
  saved_.emplace(TrainKey{run.id, verdict.train}, Saved{run.uid, verdict, run.step()});
}

void SavedTrains::on_deleted(RunUid run) {
  deleted_.insert(run);
  std::erase_if(saved_, [run](const auto& entry) { return entry.second.run == run; });
}

void SavedTrains::on_sent(NodeId /*from*/, NodeId to, const Message& message) {
  if (const auto* request = std::get_if<KeepRequest>(&message)) {
    requests_.try_emplace(request->token, *request);
  } else if (const auto* promise = std::get_if<KeepPromise>(&message)) {
    granted_.emplace(std::pair(to.index, promise->range), promise->token);
  }
}

void SavedTrains::on_removed(unsigned node, const std::vector<PieceKey>& pieces) {
  for (const PieceKey& key : pieces) {
    const TrainKey train{key.range.run, key.train};
    for (auto [saved, end] = saved_.equal_range(train); saved != end; ++saved) {
      const Verdict& verdict = saved->second.verdict;
      if (verdict.attempt != key.attempt || !verdict.has({key.part})) continue;
      if (is_freed(key.range, verdict)) continue;
      if (!is_promised(node, key)) {
        return world_.fail("no longer durable: storage-{} removes {} with no keep promise", node,
                           show(key));
      }
      if (is_destroyed_by(pieces, key.range, verdict)) {
        return world_.fail("no longer durable: a deletion has destroyed {}", show(train));
      }
    }
  }
}

bool SavedTrains::is_promised(unsigned node, const PieceKey& key) const {
  const auto [begin, end] = granted_.equal_range({node, key.range});
  return std::any_of(begin, end,
                     [&](const auto& grant) { return requests_.at(grant.second).includes(key); });
}

bool SavedTrains::exists_anywhere(const PieceKey& key) const {
  return std::ranges::any_of(disks_, [&](const Disk& disk) {
    return (!disk.image().is_strangers && disk.intact(key) != nullptr) ||
           (disk.aside && disk.aside->intact(key) != nullptr);
  });
}

// However many disks are damaged or misplaced, no removal takes a train from enough pieces to too
// few.
bool SavedTrains::is_destroyed_by(const std::vector<PieceKey>& removed, RangeKey range,
                                  const Verdict& verdict) const {
  unsigned before = 0;
  unsigned after = 0;
  for (unsigned index = 0; index < verdict.pieces.size(); ++index) {
    for (const Part part : {module_part(index), parity_part(index)}) {
      if (!verdict.has({part})) continue;
      const PieceKey key = verdict.key(range, part);
      const bool exists = exists_anywhere(key);
      after += exists ? 1 : 0;
      before += exists || std::ranges::count(removed, key) != 0 ? 1 : 0;
    }
  }
  return before >= verdict.present().size() && after < verdict.present().size();
}

std::string SavedTrains::disowned(const std::function<ModuleSet(TrainKey)>& now) const {
  for (const auto& [block, saved] : saved_) {
    if (given_up_.contains(saved.run)) continue;
    for (const LedgerRow& row : true_rows(saved.verdict, saved.step)) {
      const TrainKey train{block.run, row.train};
      if (now(train).size() < row.present().size()) {
        return show(train) + " was saved, and the catalog does not say so";
      }
    }
  }
  return {};
}

}  // namespace trainline::sim
