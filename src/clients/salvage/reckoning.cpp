#include "salvage/reckoning.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "catalog/exports.h"
#include "catalog/ledger_row.h"
#include "catalog/saved_trains.h"
#include "processing/parity/parity.h"
#include "protocol/storage_pace.h"
#include "protocol/survey/found_block.h"

namespace trainline {
namespace {

using Attempt = std::map<Part, PieceInfo>;

struct StoredLedger {
  Digest digest;
  LedgerBlock verdicts;
  std::vector<Readings> readings;
};

std::vector<StoredLedger> ledgers_in(const std::vector<PieceInfo>& listed, StoredPieces& pieces) {
  std::vector<StoredLedger> ledgers;
  for (const PieceInfo& info : listed) {
    if (info.key.part.kind != Part::Kind::ledger) continue;
    const std::optional<Piece> piece = pieces.read(info.key, info.digest);
    auto verdicts = piece ? decode_ledger(piece->bytes) : std::nullopt;
    auto readings = piece ? decode_readings(piece->bytes) : std::nullopt;
    if (!verdicts || !readings) continue;
    ledgers.push_back({info.digest, std::move(*verdicts), std::move(*readings)});
  }
  return ledgers;
}

// No verdict gives the digests of the modules that only parity has, so they are rebuilt.
void learn_digests(Verdict& verdict, ModuleSet missing, const Attempt& attempt,
                   StoredPieces& pieces) {
  std::vector<Bytes> modules(verdict.pieces.size());
  std::vector<std::uint32_t> sizes(modules.size());
  std::map<unsigned, Bytes> parity;
  for (const auto& [part, info] : attempt) {
    const std::optional<Piece> piece = pieces.read(info.key, info.digest);
    if (!piece) return;
    if (part.kind == Part::Kind::parity) {
      parity[part.index] = piece->bytes;
      for (const unsigned module : missing.members()) sizes[module] = info.digest.size;
    } else if (verdict.present().contains(part.index)) {
      modules[part.index] = piece->bytes;
      sizes[part.index] = info.digest.size;
    }
  }
  if (!rebuild_pieces(modules, sizes, parity, verdict.parity_is_copy)) return;
  for (const unsigned module : missing.members()) {
    if (const std::optional<std::size_t> size = unpadded_bytes(modules[module].span())) {
      verdict.pieces[module] = digest_of(modules[module].slice(0, *size));
    }
  }
}

// The modules that one attempt gives. `decided` is the hall's verdict with that attempt, or null.
Verdict given_by(const Attempt& attempt, const Verdict* decided, unsigned modules,
                 StoredPieces& pieces) {
  const PieceInfo& last = attempt.rbegin()->second;  // Parity, if it has any.
  Verdict verdict{.train = last.key.train, .attempt = last.key.attempt, .frames = last.frames};
  verdict.pieces.resize(modules);
  verdict.parity_is_copy = last.parity_is_copy;
  verdict.shed_frames = last.shed_frames;
  ModuleSet covered = ModuleSet::first(modules);
  if (last.key.part.kind == Part::Kind::parity) covered = covered & last.modules;
  unsigned rows = 0;
  for (const auto& [part, info] : attempt) {
    if (part.kind == Part::Kind::parity) {
      ++rows;
    } else if (covered.contains(part.index)) {
      verdict.pieces[part.index] = info.digest;
    }
  }
  const ModuleSet missing = covered - verdict.present();
  if (missing.empty() || rows < missing.size()) return verdict;
  if (decided != nullptr && decided->present() == covered) {
    for (const unsigned module : missing.members()) {
      verdict.pieces[module] = decided->pieces[module];
    }
  } else {
    learn_digests(verdict, missing, attempt, pieces);
  }
  return verdict;
}

// Adds what the pieces' headers say of its trains.
void describe(Verdict& verdict, const Attempt& attempt) {
  std::vector<const TrainBlock*> blocks;
  for (const PieceInfo& info : attempt | std::views::values) blocks.push_back(&info.block);
  verdict.block = found_block(blocks);
  const PieceInfo& info = attempt.begin()->second;
  verdict.triggered_at = info.triggered_at;
  if (info.triggered_at != WallTime{}) verdict.time_quality = TimeQuality::measured;
  for (const auto& [module, header] : info.out_of_step) {
    if (module >= verdict.pieces.size() || !verdict.present().contains(module)) continue;
    verdict.out_of_step[module] = header;
    verdict.reason = Reason::out_of_step;
  }
  const bool is_whole =
      verdict.good().size() == verdict.pieces.size() && verdict.block.gaps.empty();
  verdict.outcome = is_whole ? Outcome::complete : Outcome::partial;
}

// One train of a verdict.
struct Entry {
  const Verdict* verdict = nullptr;
  std::uint32_t offset = 0;
  std::size_t modules = 0;  // How many of them are stored.

  [[nodiscard]] bool has_pieces_of(const Entry& other) const {
    return other.verdict != nullptr && verdict->train == other.verdict->train &&
           verdict->attempt == other.verdict->attempt && verdict->pieces == other.verdict->pieces;
  }
};

// What the hall had decided and recorded, as far as any ledger or copy of the catalog tells.
struct HallRecord {
  std::deque<Verdict> verdicts;
  std::map<TrainId, Entry> trains;
  std::map<std::pair<TrainId, AttemptId>, const Verdict*> attempts;
  std::vector<Readings> readings;
  TrainId undecided{};
  std::string archive;  // If the range has been freed.

  void add(const LedgerBlock& ledger, const std::vector<Readings>& values, std::uint64_t step) {
    for (const Verdict& found : ledger) {
      const Verdict& verdict = verdicts.emplace_back(found);
      for (const LedgerRow& row : rows_of(verdict, step)) {
        const Entry entry{&verdict, row.offset, row.present().size()};
        const auto [kept, is_new] = trains.try_emplace(row.train, entry);
        if (!is_new && entry.modules <= kept->second.modules) continue;
        kept->second = entry;
        attempts[{verdict.train, verdict.attempt}] = &verdict;
      }
    }
    if (values.size() > readings.size()) readings = values;
  }
};

// The hall's own verdict, unless the folders have more of the train than that, or less.
Entry best_of(std::span<const Entry> stored, const Entry& decided) {
  Entry best;
  for (const Entry& given : stored) {
    if (given.has_pieces_of(decided)) {
      if (best.modules <= decided.modules) best = decided;
    } else if (given.modules > best.modules) {
      best = given;
    }
  }
  return best.modules != 0 || decided.modules != 0 ? best : decided;
}

// Makes verdicts that count for just the trains that they were chosen for.
class LedgerMaker {
 public:
  void add(TrainId train, const Entry& entry, const std::string& detail) {
    if (entry.verdict == nullptr) {
      chosen_.push_back({{.train = train, .detail = detail}, {true}});
      return;
    }
    const auto [place, is_new] = places_.try_emplace({entry.verdict, detail}, chosen_.size());
    if (is_new) {
      chosen_.push_back({*entry.verdict, std::vector<bool>(entry.verdict->trains())});
      if (!detail.empty()) {
        chosen_.back().verdict.detail = detail;
        for (BlockGap& gap : chosen_.back().verdict.block.gaps) gap.detail = detail;
      }
    }
    chosen_[place->second].counts[entry.offset] = true;
  }

  LedgerBlock finish() {
    LedgerBlock ledger;
    for (auto& [verdict, counts] : chosen_) {
      count_only_for(verdict, counts);
      ledger.push_back(std::move(verdict));
    }
    return ledger;
  }

 private:
  struct Chosen {
    Verdict verdict;
    std::vector<bool> counts;  // By offset.
  };
  std::vector<Chosen> chosen_;
  std::map<std::pair<const Verdict*, std::string>, std::size_t> places_;
};

// The run's last train, if it was planned or asked for and no outage has put it in doubt. What was
// stored past that was only under way. Past any other end there may be trains that were saved.
std::optional<TrainId> intended_end(std::span<const Run* const> known) {
  if (known.empty()) return std::nullopt;
  const auto is_orderly = [](const Run* copy) {
    return !copy->in_doubt_through &&
           (copy->end_cause == EndCause::none || copy->end_cause == EndCause::stopped);
  };
  return std::ranges::all_of(known, is_orderly) ? known.front()->last : std::nullopt;
}

}  // namespace

Reckoning reckon(const Run& run, RangeKey range, std::span<const Run* const> known,
                 StoredPieces& pieces) {
  const std::vector<PieceInfo> listed = pieces.list(range);
  std::map<std::pair<TrainId, AttemptId>, Attempt> attempts;
  for (const PieceInfo& info : listed) {
    if (!is_of_train(info.key.part) || info.key.attempt == kTrialAttempt) continue;
    attempts[{info.key.train, info.key.attempt}][info.key.part] = info;
  }
  HallRecord record;
  const std::vector<StoredLedger> ledgers = ledgers_in(listed, pieces);
  for (const StoredLedger& it : ledgers) record.add(it.verdicts, it.readings, run.step());
  for (const Run* copy : known) {
    record.add(copy->ledger_block(range.index), copy->readings_of(range.index), run.step());
    record.undecided = std::max(record.undecided, copy->undecided);
    if (const Export* archive = freed_to(*copy, range.index)) record.archive = archive->folder;
  }

  const unsigned modules = run.settings.shape.modules;
  std::deque<Verdict> given;
  std::map<TrainId, std::vector<Entry>> stored;
  for (const auto& [id, attempt] : attempts) {
    Verdict& verdict = given.emplace_back(given_by(attempt, record.attempts[id], modules, pieces));
    describe(verdict, attempt);
    for (const LedgerRow& row : rows_of(verdict, run.step())) {
      stored[row.train].push_back({&verdict, row.offset, row.present().size()});
    }
  }

  Reckoning reckoning{.readings = std::move(record.readings)};
  LedgerMaker maker;
  for (TrainId train = run.range_first(range.index); train <= run.range_last(range.index);
       train = train + run.step()) {
    const Entry decided = record.trains[train];
    const bool is_unknown = decided.verdict == nullptr;
    const Entry best = best_of(stored[train], decided);
    std::string detail;
    if (best.modules < decided.modules) {
      const bool is_freed = !record.archive.empty();
      ++(is_freed ? reckoning.freed : reckoning.damaged);
      detail = is_freed ? "salvage: the hall had freed it for " + record.archive
                        : "salvage: the folders have less of it than was saved";
    } else if (best.verdict != decided.verdict) {
      ++reckoning.unconfirmed;
      reckoning.unknown += is_unknown && best.modules < modules && train < record.undecided ? 1 : 0;
      detail = "salvage: stored, but no verdict in the folders confirms it";
    } else if (is_unknown) {
      reckoning.unknown += known.empty() || train < record.undecided ? 1 : 0;
      detail = "salvage: the folders have neither a verdict nor a piece of it";
    }
    maker.add(train, best, detail);
  }
  reckoning.verdicts = maker.finish();
  for (Verdict& verdict : reckoning.verdicts) {
    // Its hits and regions cannot be told without the tuning that they were found with.
    if (!known.empty() && run.is_in_tune(verdict)) continue;
    verdict.result.reset();
    verdict.results.clear();
  }
  for (const StoredLedger& ledger : ledgers) {
    if (ledger.verdicts == reckoning.verdicts &&
        ledger.readings.size() == reckoning.readings.size()) {
      reckoning.stored_as = ledger.digest;
    }
  }
  return reckoning;
}

std::optional<TrainId> newest_train(const Run& run, RangeKey range,
                                    std::span<const Run* const> known, StoredPieces& pieces) {
  std::optional<TrainId> newest;
  const std::vector<PieceInfo> listed = pieces.list(range);
  for (const StoredLedger& ledger : ledgers_in(listed, pieces)) {
    const LedgerRows rows = rows_of(ledger.verdicts, run.step());
    if (!rows.empty()) newest = std::max(newest, std::optional(rows.back().train));
  }
  // A run may have been stopped within a block. Only a range that is whole has a ledger.
  std::optional<TrainId> end = newest;
  for (const Run* copy : known) end = std::max(end, copy->last);
  const std::optional<TrainId> intended = intended_end(known);
  for (const PieceInfo& info : listed) {
    if (!is_of_train(info.key.part) || info.key.attempt == kTrialAttempt) continue;
    TrainId last = info.key.train + (std::max(info.block.count, 1U) - 1) * run.step();
    if (end && *end >= info.key.train) last = std::min(last, *end);
    newest = std::max(newest, std::optional(std::min(last, intended.value_or(last))));
  }
  return newest;
}

}  // namespace trainline
