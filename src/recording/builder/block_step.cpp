#include "builder/block_step.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "builder/step_proof.h"
#include "protocol/messages/train_messages.h"

namespace trainline {
namespace {

// A front-end that has just started gives no stamp until it has seen the module's clock run.
bool are_of_two_triggers(const FrameHeader& one, const FrameHeader& other) {
  return one.number != other.number || (one.stamp && other.stamp && one.stamp != other.stamp);
}

bool is_beyond_doubt(const Evidence& it) {
  return !it.is_new && !it.out_since && !it.is_id_unconfirmed && !it.has_jumped;
}

// `next` is a brief, whose history ends with its own train unless that is unchanged.
bool follows_evenly(const Evidence& before, const Evidence& next, TrainId train) {
  return before.header.stamp && before.restarted_at == next.restarted_at && !next.history.empty() &&
         next.history.back().train == train && next.history.back().is_even &&
         next.history.back().stamp == next.header.stamp;
}

// Any two modules then agree to within the tolerance, and far more closely than on another trigger.
bool keep_pace(const DetectorConfig& detector, std::span<const Evidence* const> before,
               std::span<const Evidence* const> next, TrainId train) {
  const auto interval_of = [&](std::size_t at) {
    return next[at]->header.stamp.value_or(0ns) - before[at]->header.stamp.value_or(0ns);
  };
  const auto counted_by = [&](std::size_t at) {
    return next[at]->header.number - before[at]->header.number;
  };
  const std::optional<Duration> span = next[0]->span;
  const Duration slack = std::min(detector.timestamp_tolerance,
                                  interval_of(0) / detector.triggers_in_train(span) / 4) /
                         2;
  for (std::size_t at = 0; at < next.size(); ++at) {
    if (!follows_evenly(*before[at], *next[at], train) || counted_by(at) != counted_by(0) ||
        abs(interval_of(at) - interval_of(0)) >= slack ||
        next[at]->span.has_value() != span.has_value() ||
        abs(next[at]->span.value_or(0ns) - span.value_or(0ns)) >= slack) {
      return false;
    }
  }
  return true;
}

// A module that is off by about the tolerance can be in step in one train, and not in the next.
bool are_others_far_off(const DetectorConfig& detector, const std::map<unsigned, Evidence>& all,
                        ModuleSet good) {
  const Evidence& sound = all.at(good.lowest());
  const Duration far = detector.beat.period / detector.triggers_in_train(sound.span) / 2;
  return std::ranges::all_of(all, [&](const auto& it) {
    return good.contains(it.first) || abs(prove_step(detector, it.second, sound).off_by) >= far;
  });
}

}  // namespace

std::optional<std::size_t> BlockStep::Offered::place_of(std::uint32_t offset) const {
  if (offset < offsets.size() && offsets[offset] == offset) return offset;
  const auto found = std::ranges::lower_bound(offsets, offset);
  if (found == offsets.end() || *found != offset) return std::nullopt;
  return found - offsets.begin();
}

BlockStep::BlockStep(const DetectorConfig& detector, const Run& run, TrainKey block)
    : detector_(detector),
      block_(block),
      step_(run.step()),
      has_own_ids_(run.settings.has_own_ids()),
      checked_by_(run.settings.checked_by),
      // Nothing could show that a sole module is back in step.
      counts_frames_(run.settings.identified_by == IdentifiedBy::frame_number &&
                     run.settings.shape.modules > 1) {
  if (run.settings.shape.modules > 1) {
    out_since_.insert(run.out_of_step.begin(), run.out_of_step.end());
  }
}

void BlockStep::offer(unsigned module, const Offer& offer, std::vector<std::uint32_t> offsets) {
  offers_.insert_or_assign(module, Offered{std::move(offsets), BlockEvidence(offer)});
}

bool BlockStep::has_other_triggers(unsigned module, const Offer& offer,
                                   std::span<const std::uint32_t> offsets) const {
  const auto known = offers_.find(module);
  if (known == offers_.end()) return false;
  for (std::size_t at = 0; at < offsets.size(); ++at) {
    const Evidence& offered = at == 0 ? offer.evidence : offer.block_evidence[at - 1];
    const std::optional<std::size_t> place = known->second.place_of(offsets[at]);
    if (place && are_of_two_triggers(known->second.evidence.brief(*place).header, offered.header)) {
      return true;
    }
  }
  return false;
}

// An offer may be older than the finding, and no other module can show the slip again in a train
// that has only this one. A counter that is ahead is alone in the last train before the detector
// stops.
void BlockStep::recall_slips(const Run& run) {
  if (!counts_frames_) return;
  for (const auto& [module, since] : run.out_of_step) {
    if (offers_.contains(module) && since < run.last_of(block_)) lone_out_since_[module] = since;
  }
}

BlockStep::Outcome BlockStep::check() {
  Outcome outcome;
  outcome.trains.resize(std::max(block_.count, 1U));
  for (const auto& [module, offered] : offers_) {
    for (const std::uint32_t offset : offered.offsets)
      outcome.trains[offset].modules.insert(module);
  }
  if (!has_own_ids_) {
    for (TrainStep& train : outcome.trains) train.good = train.modules;
    return outcome;
  }
  bool is_runs_own = true;
  std::uint32_t unsteady_through = 0;
  for (std::uint32_t offset = 0; offset < outcome.trains.size(); ++offset) {
    const ModuleSet modules = outcome.trains[offset].modules;
    if (modules.empty()) continue;
    is_runs_own = prove(offset, outcome) && is_runs_own;
    if (!is_runs_own || offset < unsteady_through) continue;
    const std::uint32_t last = unsteady_through = steady_through(offset, outcome.trains);
    if (last < offset + 3) continue;
    ++outcome.full_proofs;
    const ModuleSet good = outcome.trains[offset].good;
    const std::map<unsigned, Evidence> evidence = evidence_of(last);
    if (check_step(detector_, evidence, checked_by_).good != good ||
        !are_others_far_off(detector_, evidence, good)) {
      continue;
    }
    // A module that is out of step must hear of the last train too.
    const std::uint32_t through = good == modules ? last : last - 1;
    copy_proof(offset, through, outcome.trains);
    offset = through;
  }
  if (is_runs_own) return outcome;
  std::erase_if(outcome.findings,
                [](const auto& it) { return it.second.kind != StepFinding::Kind::astray; });
  outcome.trains.clear();
  return outcome;
}

std::map<unsigned, Evidence> BlockStep::evidence_of(std::uint32_t offset) {
  std::map<unsigned, Evidence> all;
  for (auto& [module, offered] : offers_) {
    const std::optional<std::size_t> place = offered.place_of(offset);
    if (!place) continue;
    Evidence& evidence = all[module] = offered.evidence.whole(*place);
    // A front-end that has restarted does not know what the ledger says of its module.
    const auto known = out_since_.find(module);
    if (!evidence.is_new || known == out_since_.end()) continue;
    evidence.out_since = std::min(evidence.out_since.value_or(known->second), known->second);
  }
  if (const auto slip = lone_out_since_.find(all.begin()->first);
      all.size() == 1 && slip != lone_out_since_.end() && slip->second < train_at(offset)) {
    all.begin()->second.out_since = slip->second;
  }
  return all;
}

void BlockStep::list_briefs(std::uint32_t offset, ModuleSet modules, Briefs& briefs) const {
  briefs.clear();
  for (const auto& [module, offered] : offers_) {
    if (!modules.contains(module)) continue;
    briefs.push_back(&offered.evidence.brief(offered.place_of(offset).value()));
  }
}

// Modules whose IDs have run ahead must not use up the train before the others have got to it.
bool BlockStep::is_astray(std::uint32_t offset,
                          const std::map<unsigned, Evidence>& evidence) const {
  ModuleSet elsewhere;
  for (const auto& [module, trains] : elsewhere_) {
    if (trains.contains(offset)) elsewhere.insert(module);
  }
  const bool are_new = std::ranges::all_of(evidence | std::views::values, &Evidence::is_new);
  return elsewhere.size() + (are_new ? 1 : 0) > evidence.size();
}

bool BlockStep::prove(std::uint32_t offset, Outcome& outcome) {
  using enum StepFinding::Kind;
  const std::map<unsigned, Evidence> evidence = evidence_of(offset);
  ++outcome.full_proofs;
  StepCheck found = check_step(detector_, evidence, checked_by_);
  if (found.is_after_jump || is_astray(offset, evidence)) {
    for (const unsigned module : evidence | std::views::keys) tell(module, offset, astray, outcome);
    return false;
  }
  TrainStep& train = outcome.trains[offset];
  train.good = found.good;
  train.triggered_at = found.triggered_at;
  train.time_quality = found.time_quality;
  train.failures = std::move(found.failures);
  for (const auto& [module, own] : evidence) {
    if (!found.good.contains(module)) train.apart[module] = own.header;
    if (found.confirmed.contains(module)) tell(module, offset, in_step, outcome);
    if (!found.slipped.contains(module)) continue;
    tell(module, offset, out_of_step, outcome);
    if (counts_frames_) lone_out_since_.try_emplace(module, train_at(offset));
  }
  return true;
}

// The last train up to which the same modules keep pace with each other.
std::uint32_t BlockStep::steady_through(std::uint32_t first,
                                        std::span<const TrainStep> trains) const {
  const ModuleSet modules = trains[first].modules;
  const ModuleSet good = trains[first].good;
  if (first + 1 == trains.size() || good.empty() || !elsewhere_.empty() ||
      (modules.size() == 1 && !lone_out_since_.empty())) {
    return first;
  }
  const std::vector<unsigned> members = modules.members();
  const auto are_sure = [&](const Briefs& briefs) {
    for (std::size_t at = 0; at < briefs.size(); ++at) {
      if (good.contains(members[at]) && !is_beyond_doubt(*briefs[at])) return false;
    }
    return true;
  };
  Briefs before;
  Briefs next;
  list_briefs(first, modules, before);
  if (!are_sure(before)) return first;
  std::uint32_t last = first;
  for (; last + 1 < trains.size() && trains[last + 1].modules == modules; ++last) {
    list_briefs(last + 1, modules, next);
    if (!are_sure(next) || !keep_pace(detector_, before, next, train_at(last + 1))) break;
    std::swap(before, next);
  }
  return last;
}

// Each train keeps its own time and headers.
void BlockStep::copy_proof(std::uint32_t from, std::uint32_t through,
                           std::span<TrainStep> trains) const {
  Briefs briefs;
  for (std::uint32_t offset = from + 1; offset <= through; ++offset) {
    TrainStep& train = trains[offset] = trains[from];
    list_briefs(offset, train.good, briefs);
    std::tie(train.triggered_at, train.time_quality) = measure_time(detector_, briefs);
    for (auto& [module, header] : train.apart) {
      const Offered& offered = offers_.at(module);
      header = offered.evidence.brief(offered.place_of(offset).value()).header;
    }
  }
}

// Of like findings in a row, the first and the last say it all.
void BlockStep::tell(unsigned module, std::uint32_t offset, StepFinding::Kind kind,
                     Outcome& outcome) {
  const StepFinding finding{{block_.run, train_at(offset)}, kind};
  const auto [last, is_first] = last_told_.try_emplace(module, kind);
  if (is_first || std::exchange(last->second, kind) != kind || kind == StepFinding::Kind::astray) {
    extendable_.erase(module);
  } else if (const auto [place, is_new] = extendable_.try_emplace(module, outcome.findings.size());
             !is_new) {
    outcome.findings[place->second].second = finding;
    return;
  }
  outcome.findings.emplace_back(module, finding);
}

}  // namespace trainline
