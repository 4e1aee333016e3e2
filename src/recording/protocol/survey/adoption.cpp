#include "protocol/survey/adoption.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/trigger_time.h"
#include "protocol/storage_pace.h"
#include "protocol/survey/found_block.h"
#include "protocol/survey/found_layout.h"

namespace trainline {
namespace {

TrainId last_of(const Run& run, const PieceInfo& piece) {
  return run.last_of(TrainKey{run.id, piece.key.train, piece.block.count});
}

// Keeps the bits that name the attempt's tuning.
AttemptId attempt_beside(AttemptId attempt, std::uint64_t step) {
  constexpr std::uint64_t kRandom = (1ULL << 48U) - 1;
  return AttemptId{(raw(attempt) & ~kRandom) | ((raw(attempt) + step) & kRandom)};
}

// Never 0, and unlike for any two sets that are likely to meet.
std::uint64_t step_to_copy(ModuleSet modules) {
  std::uint64_t hash = 0;
  for (const unsigned module : modules.members()) hash = (hash + module + 1) * 0x9e3779b97f4a7c15;
  return hash >> 16U | 1U;
}

// An attempt that shows no parity may have some on an absent node, made of other modules. New
// parity must not get the same key, so the modules are copied to an attempt of their own.
AttemptId copy_of(const Verdict& verdict) {
  return attempt_beside(verdict.attempt, step_to_copy(verdict.present()));
}

// Of a readable attempt: the modules that must be copied or rebuilt before all else.
ModuleSet unknown_modules(const Survey& survey, const Verdict& verdict) {
  ModuleSet unknown;
  for (const unsigned module : verdict.present().members()) {
    if (!survey.pieces.contains(verdict.key(survey.range, module_part(module)))) {
      unknown.insert(module);
    }
  }
  return unknown;
}

// The attempts of which storage has enough to give every module. Parity says which those are. A
// module that only parity can give has the parity's size for now.
std::vector<Verdict> readable_attempts(const Run& run, const Survey& survey, TrainId train,
                                       bool may_have_been_saved) {
  const unsigned modules = run.settings.shape.modules;
  std::map<AttemptId, Verdict> attempts;
  std::map<AttemptId, ModuleSet> covered;  // By parity.
  std::map<AttemptId, std::vector<const TrainBlock*>> blocks;
  for (const Holding* holding : pieces_with(run, survey, train)) {
    const PieceInfo& info = holding->info;
    if (info.key.attempt == kTrialAttempt) continue;
    blocks[info.key.attempt].push_back(&info.block);
    Verdict& verdict = attempts[info.key.attempt];
    verdict.train = info.key.train;
    verdict.pieces.resize(modules);
    verdict.frames = info.frames;
    verdict.shed_frames = info.shed_frames;
    verdict.parity_is_copy = info.parity_is_copy;
    if (info.triggered_at != WallTime{}) {
      verdict.triggered_at = info.triggered_at;
      verdict.time_quality = TimeQuality::measured;
    }
    verdict.out_of_step.insert(info.out_of_step.begin(), info.out_of_step.end());
    if (info.key.part.kind == Part::Kind::parity) {  // It is listed after the modules.
      covered[info.key.attempt] = info.modules;
      for (const unsigned module : (info.modules & ModuleSet::first(modules)).members()) {
        if (verdict.pieces[module].size == 0) verdict.pieces[module].size = info.digest.size;
      }
    } else if (info.key.part.index < modules) {
      verdict.pieces[info.key.part.index] = info.digest;
    }
  }
  std::vector<Verdict> readable;
  for (auto& [attempt, verdict] : attempts) {
    const ModuleSet present = verdict.present();
    const bool complete = present.size() == modules;
    verdict.attempt = attempt;
    verdict.block = found_block(blocks.at(attempt));
    estimate_time(run, verdict);
    std::erase_if(verdict.out_of_step, [&](const auto& it) { return !present.contains(it.first); });
    verdict.reason = verdict.out_of_step.empty() ? Reason::none : Reason::out_of_step;
    if (!complete) verdict.reason = Reason::frontend_silent;
    verdict.outcome = verdict.reason == Reason::none && verdict.block.gaps.empty()
                          ? Outcome::complete
                          : Outcome::partial;
    const bool is_finished =
        complete || covered[attempt] == present || attempts.contains(original_of(verdict));
    if (present.empty() || !(is_finished || may_have_been_saved) || !run.is_in_tune(verdict) ||
        !can_rebuild(present, survey.copies_of(verdict))) {
      continue;
    }
    readable.push_back(verdict);
    if (!is_finished && run.settings.redundancy) readable.back().attempt = copy_of(verdict);
  }
  return readable;
}

unsigned modules_in(const std::optional<Verdict>& verdict) {
  return verdict ? verdict->present().size() : 0;
}

// How many modules have this train of the block, and then how many have a piece.
std::pair<unsigned, unsigned> merit_of(const Run& run, const Verdict& verdict, TrainId train) {
  ModuleSet whole = verdict.present();
  for (const BlockGap& gap : verdict.block.gaps) {
    if (gap.trains.contains(run.offset_in(verdict, train))) whole = whole - gap.modules;
  }
  return {whole.size(), verdict.present().size()};
}

Copies copies_on(StorageSet nodes, const Copies& copies) {
  Copies found;
  for (const auto& [part, holders] : copies) {
    if (!(holders & nodes).empty()) found[part] = holders & nodes;
  }
  return found;
}

// Gives the verdict a layout of these copies, if they survive all that their holders and the
// working nodes allow. So a copy on a failing disk cannot stand in for one that a working node
// could add.
bool find_safe_layout(const RunSettings& rule, StorageSet working, const Copies& copies,
                      Verdict& verdict) {
  if (copies.empty()) return false;
  const Tolerance due = meets_floor(rule, working)
                            ? tolerance_on(rule, working | holders_of(copies))
                            : rule.protection.floor;
  Layout layout = found_layout(rule, due.of, verdict, copies);
  if (losses_survived(rule.protection, due.of, verdict.present(), layout) < due.any) return false;
  verdict.layout = std::move(layout);
  return true;
}

}  // namespace

std::vector<const Holding*> pieces_with(const Run& run, const Survey& survey, TrainId train) {
  std::vector<const Holding*> found;
  for (auto it = survey.pieces.lower_bound({survey.range, run.cell_first(train), {}, {}});
       it != survey.pieces.end() && it->first.train <= train; ++it) {
    if (last_of(run, it->second.info) >= train) found.push_back(&it->second);
  }
  return found;
}

TrainId last_with_same_pieces(const Run& run, const Survey& survey, TrainId train) {
  TrainId last = run.cell_last(train);
  if (last == train) return last;
  const auto later = survey.pieces.lower_bound({survey.range, train + 1, {}, {}});
  if (later != survey.pieces.end()) last = std::min(last, later->first.train - run.step());
  for (const Holding* holding : pieces_with(run, survey, train)) {
    last = std::min(last, last_of(run, holding->info));
  }
  return std::max(last, train);
}

unsigned Adoption::modules() const { return std::max(modules_in(safe), modules_in(readable)); }

AttemptId original_of(const Verdict& copy) {
  return attempt_beside(copy.attempt, -step_to_copy(copy.present()));
}

bool is_unfinished(const Survey& survey, const Verdict& verdict) {
  Verdict original = verdict;
  original.attempt = original_of(verdict);
  return !survey.copies_of(original).empty();
}

Adoption adopt(const Run& run, const RunSettings& rule, const Survey& survey, TrainId train,
               StorageSet working, bool may_have_been_saved) {
  Adoption found;
  for (Verdict& verdict : readable_attempts(run, survey, train, may_have_been_saved)) {
    const Copies copies = survey.copies_of(verdict);
    const bool is_safe = unknown_modules(survey, verdict).empty() &&
                         (find_safe_layout(rule, working, copies, verdict) ||
                          find_safe_layout(rule, working, copies_on(working, copies), verdict));
    std::optional<Verdict>& best = is_safe ? found.safe : found.readable;
    // Of equals the last wins, which has the newest tuning.
    if (!best || merit_of(run, verdict, train) >= merit_of(run, *best, train)) best = verdict;
  }
  if (found.readable && found.safe &&
      merit_of(run, *found.readable, train) <= merit_of(run, *found.safe, train)) {
    found.readable.reset();
  }
  return found;
}

std::map<unsigned, SalvageRequest> plan_salvage(const RunSettings& rule, const Survey& survey,
                                                const Verdict& verdict, StorageSet nodes) {
  if (!meets_floor(rule, nodes)) return {};
  const Copies copies = survey.copies_of(verdict);
  SalvageRequest request{.range = survey.range, .verdict = verdict};
  request.unknown = unknown_modules(survey, verdict);
  Verdict source = verdict;
  if (!can_rebuild(verdict.present(), copies)) source.attempt = original_of(verdict);
  for (const auto& [part, holders] : survey.copies_of(source)) {
    request.sources.push_back(survey.pieces.at(source.key(survey.range, part)));
  }
  std::map<unsigned, SalvageRequest> requests;
  const Layout layout = lay_out(rule, nodes, verdict.train);
  for (const auto& [part, node] : layout.parts(verdict.present())) {
    if (copies.contains(part) && copies.at(part).contains(node)) continue;
    const bool is_unknown = part.kind == Part::Kind::module && request.unknown.contains(part.index);
    if (!request.unknown.empty() && !is_unknown) continue;  // Those come first.
    requests.try_emplace(node, request).first->second.wanted.push_back(part);
  }
  return requests;
}

}  // namespace trainline
