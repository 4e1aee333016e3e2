#include "salvage/reckoning.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "catalog/exports.h"
#include "processing/parity/parity.h"
#include "protocol/storage_pace.h"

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
  if (!rebuild_pieces(modules, sizes, parity)) return;
  for (const unsigned module : missing.members()) {
    if (const std::optional<std::size_t> size = unpadded_bytes(modules[module].span())) {
      verdict.pieces[module] = digest_of(modules[module].slice(0, *size));
    }
  }
}

// The modules that one attempt gives. `decided` is the hall's verdict on the train.
Verdict given_by(const Attempt& attempt, const Verdict& decided, unsigned modules,
                 StoredPieces& pieces) {
  const PieceInfo& last = attempt.rbegin()->second;  // Parity, if it has any.
  Verdict verdict{.train = last.key.train, .attempt = last.key.attempt, .frames = last.frames};
  verdict.pieces.resize(modules);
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
  if (decided.attempt == verdict.attempt && decided.present() == covered) {
    for (const unsigned module : missing.members()) verdict.pieces[module] = decided.pieces[module];
  } else {
    learn_digests(verdict, missing, attempt, pieces);
  }
  return verdict;
}

// The hall's own verdict, unless the folders have more of the train than that, or less.
Verdict best_of(const std::map<AttemptId, Attempt>& attempts, const Verdict& decided,
                unsigned modules, StoredPieces& pieces) {
  Verdict best{.train = decided.train};
  for (const Attempt& attempt : attempts | std::views::values) {
    Verdict given = given_by(attempt, decided, modules, pieces);
    if (given.attempt == decided.attempt && given.pieces == decided.pieces) {
      if (best.present().size() <= decided.present().size()) best = decided;
    } else if (given.present().size() > best.present().size()) {
      best = std::move(given);
      const PieceInfo& info = attempt.begin()->second;
      best.triggered_at = info.triggered_at;
      if (info.triggered_at != WallTime{}) best.time_quality = TimeQuality::measured;
      for (const auto& [module, header] : info.out_of_step) {
        if (module >= modules || !best.present().contains(module)) continue;
        best.out_of_step[module] = header;
        best.reason = Reason::out_of_step;
      }
      best.outcome = best.good().size() == modules ? Outcome::complete : Outcome::partial;
    }
  }
  return best.saved() || decided.saved() ? best : decided;
}

// What the hall had decided and recorded, as far as any ledger or copy of the catalog tells.
struct HallRecord {
  std::map<TrainId, Verdict> verdicts;
  std::vector<Readings> readings;
  TrainId undecided{};
  std::string archive;  // If the range has been freed.

  void add(const LedgerBlock& rows, const std::vector<Readings>& values) {
    for (const Verdict& row : rows) {
      Verdict& kept = verdicts.try_emplace(row.train, row).first->second;
      if (row.present().size() > kept.present().size()) kept = row;
    }
    if (values.size() > readings.size()) readings = values;
  }
};

}  // namespace

Reckoning reckon(const Run& run, RangeKey range, std::span<const Run* const> known,
                 StoredPieces& pieces) {
  const std::vector<PieceInfo> listed = pieces.list(range);
  std::map<TrainId, std::map<AttemptId, Attempt>> attempts;
  for (const PieceInfo& info : listed) {
    if (!is_of_train(info.key.part) || info.key.attempt == kTrialAttempt) continue;
    attempts[info.key.train][info.key.attempt][info.key.part] = info;
  }
  HallRecord record;
  const std::vector<StoredLedger> ledgers = ledgers_in(listed, pieces);
  for (const StoredLedger& ledger : ledgers) record.add(ledger.verdicts, ledger.readings);
  for (const Run* copy : known) {
    record.add(copy->ledger_block(range.index), copy->readings_of(range.index));
    record.undecided = std::max(record.undecided, copy->undecided);
    if (const Export* archive = freed_to(*copy, range.index)) record.archive = archive->folder;
  }

  Reckoning reckoning{.readings = std::move(record.readings)};
  for (TrainId train = run.range_first(range.index); train <= run.range_last(range.index);
       train = train + run.step()) {
    const auto [entry, is_unknown] = record.verdicts.try_emplace(train, Verdict{.train = train});
    const Verdict& decided = entry->second;
    Verdict& verdict = reckoning.verdicts.emplace_back(
        best_of(attempts[train], decided, run.settings.shape.modules, pieces));
    if (verdict.present().size() < decided.present().size()) {
      const bool is_freed = !record.archive.empty();
      ++(is_freed ? reckoning.freed : reckoning.damaged);
      verdict.detail = is_freed ? "salvage: the hall had freed it for " + record.archive
                                : "salvage: the folders have less of it than was saved";
    } else if (verdict != decided) {
      ++reckoning.unconfirmed;
      const bool is_whole = verdict.present().size() == run.settings.shape.modules;
      reckoning.unknown += is_unknown && !is_whole && train < record.undecided ? 1 : 0;
      verdict.detail = "salvage: stored, but no verdict in the folders confirms it";
    } else if (is_unknown) {
      reckoning.unknown += known.empty() || train < record.undecided ? 1 : 0;
      verdict.detail = "salvage: the folders have neither a verdict nor a piece of it";
    }
    // Its hits and regions cannot be told without the tuning that they were found with.
    if (known.empty() || !run.is_in_tune(verdict)) verdict.result.reset();
  }
  for (const StoredLedger& ledger : ledgers) {
    if (ledger.verdicts == reckoning.verdicts &&
        ledger.readings.size() == reckoning.readings.size()) {
      reckoning.stored_as = ledger.digest;
    }
  }
  return reckoning;
}

std::optional<TrainId> newest_train(RangeKey range, StoredPieces& pieces) {
  std::optional<TrainId> newest;
  const std::vector<PieceInfo> listed = pieces.list(range);
  for (const PieceInfo& info : listed) {
    if (!is_of_train(info.key.part) || info.key.attempt == kTrialAttempt) continue;
    newest = std::max(newest, std::optional(info.key.train));
  }
  for (const StoredLedger& ledger : ledgers_in(listed, pieces)) {
    for (const Verdict& row : ledger.verdicts) newest = std::max(newest, std::optional(row.train));
  }
  return newest;
}

}  // namespace trainline
