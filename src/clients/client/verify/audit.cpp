#include "client/verify/audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/homes.h"
#include "catalog/ledger_copies.h"
#include "catalog/saved_trains.h"
#include "client/runs/run_facts.h"
#include "files/names.h"

namespace trainline {
namespace {

// The trains of a range that have one defect.
struct Affected {
  std::uint64_t count = 0;
  TrainId first{};
  TrainId last{};

  void add(const std::vector<TrainId>& trains) {
    first = count == 0 ? trains.front() : std::min(first, trains.front());
    last = std::max(last, trains.back());
    count += trains.size();
  }
  [[nodiscard]] std::string text() const {
    if (count == 1) return fmt::format("train {}", raw(first));
    return fmt::format("{} trains between {} and {}", count, raw(first), raw(last));
  }
};

StorageSet nodes_with(const Survey& survey, const PieceKey& key, Digest digest) {
  const auto found = survey.pieces.find(key);
  const bool listed = found != survey.pieces.end() && found->second.info.digest == digest;
  return listed ? found->second.nodes : StorageSet{};
}

std::string path_of(const Run& run, unsigned node, FileKey file) {
  std::string name = sealed_name(file);
  if (file.part.kind == Part::Kind::module &&
      !run.placement(file.range.index)->scattered.contains(file.part.index)) {
    const std::vector<Segment> segments =
        homes_of(run.settings, *run.placement(file.range.index))[file.part.index];
    name = visible_name(file, run.settings.processing, run.settings.detector_in_names(),
                        std::ranges::find(segments, node, &Segment::node) - segments.begin());
  }
  return fmt::format("{}/runs/{}/{}", node_name(storage_node(node)), run_folder_name(run.id), name);
}

// A node that has lost a file may not know that it ever had it, but the layout does.
class MissingFiles {
 public:
  MissingFiles(const Run& run, const Survey& survey) : run_(run), survey_(survey) {}

  void add(const Verdict& verdict, const std::vector<TrainId>& trains, const Copies& copies) {
    const Layout layout = layout_in(run_, *run_.placement(survey_.range.index), verdict);
    std::set<Place> lacking;
    for (const auto& [part, node] : layout.parts(verdict.present())) {
      if (!copies.contains(part)) lacking.emplace(node, file_of(verdict.key(survey_.range, part)));
    }
    for (const Place& place : lacking) files_[place].add(trains);
  }

  void describe(std::vector<std::string>& shortfalls) const {
    for (const auto& [place, trains] : files_) {
      const auto [node, file] = place;
      if (!survey_.answered.contains(node)) continue;
      shortfalls.push_back(fmt::format("{} lacks {}", path_of(run_, node, file), trains.text()));
    }
  }

 private:
  using Place = std::pair<unsigned, FileKey>;

  const Run& run_;
  const Survey& survey_;
  std::map<Place, Affected> files_;
};

// Of a ledger or constants, which are kept as whole copies.
void name_missing_copies(const Run& run, const Survey& survey, const PieceKey& key,
                         StorageSet lacking, AuditFindings& findings) {
  for (const unsigned node : ((lacking & survey.answered) - survey.failed).members()) {
    findings.shortfalls.push_back(path_of(run, node, file_of(key)) + " is gone or damaged");
  }
}

// "one storage machine". Only a claim says "any", so that no complaint can be read as one.
std::string loss_text(Tolerance due) {
  const std::string claim = due.text();
  return claim.substr(claim.find(' ') + 1);
}

std::string too_few_copies(unsigned copies, Tolerance due) {
  if (copies < 2) return copies == 0 ? "no copy" : "only one copy";
  return fmt::format("{} copies, too few for the loss of {},", copies, loss_text(due));
}

void audit_ledger(const Run& run, const Survey& survey, const AuditStandard& standard,
                  AuditFindings& findings) {
  const std::uint32_t range = survey.range.index;
  const Placement& placement = *run.placement(range);
  const PieceKey key = ledger_key(survey.range);
  const StorageSet holders = nodes_with(survey, key, placement.ledger);
  const Margin margin = Margin::of_copies(standard.protection, holders);
  findings.margin.include(margin);
  if (!margin.meets(standard.due)) {
    findings.shortfalls.push_back(fmt::format("the ledger of {} has {} on storage",
                                              trains_of(run, range),
                                              too_few_copies(holders.size(), standard.due)));
  } else if (standard.is_at_rest) {
    name_missing_copies(run, survey, key, ledger_holders(run, placement) - holders, findings);
  }
}

}  // namespace

AuditFindings audit_range(const Run& run, const LedgerBlock& verdicts, const Survey& survey,
                          const AuditStandard& standard) {
  AuditFindings findings;
  Affected unreadable;
  ModuleSet unreadable_modules;
  Affected unprotected;
  MissingFiles missing(run, survey);
  for (const Verdict& verdict : verdicts) {
    const std::vector<TrainId> trains = saved_trains(verdict, run.step());
    if (trains.empty()) continue;
    findings.trains += trains.size();
    findings.bytes += stored_bytes(verdict);
    const Copies copies = survey.copies_of(verdict);
    const Margin margin = Margin::of_train(standard.protection, verdict.present(), copies);
    findings.margin.include(margin);
    if (!can_rebuild(verdict.present(), copies)) {
      unreadable.add(trains);
      for (const unsigned module : verdict.present().members()) {
        if (!copies.contains(module_part(module))) unreadable_modules.insert(module);
      }
    } else if (!margin.meets(standard.due)) {
      unprotected.add(trains);
    } else if (!standard.is_at_rest) {
      continue;
    }
    if (run.is_placed(survey.range.index)) missing.add(verdict, trains, copies);
  }

  missing.describe(findings.shortfalls);
  findings.unreadable_trains = unreadable.count;
  findings.unprotected_trains = unprotected.count;
  if (unreadable.count != 0) {
    findings.shortfalls.push_back(fmt::format("{} cannot be read whole or rebuilt, for lack of {}",
                                              unreadable.text(), modules_text(unreadable_modules)));
  }
  if (unprotected.count != 0) {
    findings.shortfalls.push_back(unprotected.text() +
                                  " can be read, but would not survive the further loss of " +
                                  loss_text(standard.due));
  }
  if (run.is_placed(survey.range.index) && run.placement(survey.range.index)->sealed) {
    audit_ledger(run, survey, standard, findings);
  }
  return findings;
}

AuditFindings audit_constants(const Run& dark, const Survey& survey,
                              const AuditStandard& standard) {
  AuditFindings findings;
  const Placement& placement = *dark.placement(RangeKey::kConstants);
  std::map<unsigned, ModuleSet> by_copies;
  for (unsigned module = 0; module < dark.constants.size(); ++module) {
    const PieceKey key = constants_key(dark.id, module);
    const StorageSet holders = nodes_with(survey, key, dark.constants[module].digest);
    const Margin margin = Margin::of_copies(standard.protection, holders);
    findings.margin.include(margin);
    if (!margin.meets(standard.due)) {
      by_copies[holders.size()].insert(module);
    } else if (standard.is_at_rest) {
      const StorageSet due = constants_holders(rule_of(dark, placement), placement.nodes, module);
      name_missing_copies(dark, survey, key, due - holders, findings);
    }
  }
  for (const auto& [copies, modules] : by_copies) {
    findings.shortfalls.push_back(fmt::format("dark run {}'s constants for {} have {} on storage",
                                              run_number(dark.id), modules_text(modules),
                                              too_few_copies(copies, standard.due)));
  }
  return findings;
}

}  // namespace trainline
