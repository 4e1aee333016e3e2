#include "client/verify/verify.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <mutex>
#include <ranges>

#include "catalog/exports.h"
#include "catalog/saved_trains.h"
#include "client/runs/ledger_pages.h"
#include "client/runs/run_facts.h"
#include "client/verify/audit.h"
#include "client/verify/freed_audit.h"
#include "config/roster.h"

namespace trainline {
namespace {

constexpr std::size_t kMostAudits = 4;

class Verification {
 public:
  Verification(Session& session, RunId run, bool read_all, VerifyReport& report)
      : session_(session), run_(run), read_all_(read_all), report_(report) {}

  bool operator()() {
    const Run& run = session_.run(run_);
    if (read_all_ && !run.all_decided()) {
      throw ClientError(ClientError::Kind::failed,
                        fmt::format("run {} is gaining trains from storage nodes that have "
                                    "returned; verify it again",
                                    run_number(run_)));
    }
    if (!pages_ && !knows_the_roster()) return false;
    if (!pages_) begin(run);
    audits_.remove_if([this](Audit& audit) { return conclude(audit); });
    while (audits_.size() < kMostAudits) {
      std::optional<LedgerPage> page = pages_->next();
      if (!page) break;
      if (!page->verdicts) note(describe_unreadable_ledger(run, page->range.index));
      start(page->range, std::move(page->verdicts).value_or(LedgerBlock{}));
    }
    session_.report({Progress::Stage::verifying, report_.trains,
                     run.tally.complete + run.tally.partial, report_.bytes});
    return pages_->finished() && audits_.empty();
  }

 private:
  struct Audit {
    RangeKey range;
    LedgerBlock verdicts;
    Pending<std::shared_ptr<Survey>> survey;
    std::uint32_t version = 0;  // Of the range's placement when the survey began.
    bool settled = false;       // Nothing was being moved then.
    bool repeated = false;
    std::optional<FreedAudit> freed;
  };

  // Just after a start, the stored roster may still have the machines of before it. Control nodes
  // tell only one that is current.
  bool knows_the_roster() {
    RosterBoard* board = session_.config().roster_board.get();
    if (board == nullptr) return true;
    const std::scoped_lock lock(board->mutex);
    if (board->roster.revision != 0 &&
        board->roster.fingerprint() == session_.catalog().roster().fingerprint())
      return true;
    if (!roster_due_) roster_due_ = session_.host().now() + 10s;
    if (session_.host().now() < *roster_due_) return false;
    note(
        "the control nodes' files disagree on the hall's nodes; copy one to all, and run "
        "`trainline reload`");
    return true;
  }

  void begin(const Run& run) {
    report_.redundancy = run.settings.redundancy;
    standard_.protection = session_.catalog().protection_of(run.settings);
    report_.survives = aim_ = standard_.protection.aim;
    if (run.settings.redundancy) standard_.protection.aim = run.settings.protection.aim;
    pages_.emplace(session_, run_, 0, decided_ranges(run));
    if (run.has_constants()) start({run_, RangeKey::kConstants}, {});
    if (run.settings.needs_constants()) {
      start({run.settings.dark_run, RangeKey::kConstants}, {});
    }
  }

  void start(RangeKey range, LedgerBlock verdicts) {
    survey(audits_.emplace_back(Audit{range, std::move(verdicts)}));
  }

  // A range that is still being recorded has none yet.
  [[nodiscard]] const Placement& placement_of(const Audit& audit) const {
    static const Placement kNone;
    const Placement* placement = session_.catalog().placement(audit.range);
    return placement == nullptr ? kNone : *placement;
  }

  void survey(Audit& audit) {
    const Placement& placement = placement_of(audit);
    audit.version = placement.version;
    audit.settled = placement.settled();
    session_.reader().survey(audit.range, read_all_, audit.survey.expect());
  }

  // Of a range that has been freed, only the ledger is left to find on storage.
  bool has_read_archive(Audit& audit) {
    if (audit.range.is_constants() || audit.verdicts.empty() ||
        freed_to(session_.run(run_), audit.range.index) == nullptr) {
      return true;
    }
    if (!audit.freed) audit.freed.emplace(session_, audit.range, audit.verdicts, read_all_);
    const FreedAudit::Findings* findings = audit.freed->findings();
    if (findings == nullptr) return false;
    for (const Verdict& verdict : std::exchange(audit.verdicts, {})) {
      if (!verdict.saved()) continue;
      const std::size_t trains = saved_trains(verdict, session_.run(run_).step()).size();
      report_.trains += trains;
      report_.freed_trains += trains;
      report_.bytes += stored_bytes(verdict);
    }
    report_.unreadable_trains += findings->unreadable_trains;
    for (const std::string& shortfall : findings->shortfalls) note(shortfall);
    return true;
  }

  [[nodiscard]] AuditFindings judge_pieces(const Audit& audit, const Survey& found) const {
    const Run& owner = *session_.catalog().find(audit.range.run);
    return audit.range.is_constants() ? audit_constants(owner, found, standard_)
                                      : audit_range(owner, audit.verdicts, found, standard_);
  }

  // Folders that were written off are still read, but are about to be emptied.
  [[nodiscard]] AuditFindings judge(const Audit& audit, const Survey& found) const {
    AuditFindings findings = judge_pieces(audit, found);
    StorageSet gone;
    for (const unsigned node : found.answered.members()) {
      if (session_.catalog().written_off_in(node) != Epoch{} &&
          session_.catalog().roster().duty_of(storage_node(node)) == Duty::gone) {
        gone.insert(node);
      }
    }
    if (gone.empty()) return findings;
    Survey lasting = found;
    for (Holding& piece : lasting.pieces | std::views::values) piece.nodes = piece.nodes - gone;
    const AuditFindings without = judge_pieces(audit, lasting);
    findings.margin = without.margin;
    if (without.shortfalls != findings.shortfalls) {
      findings.shortfalls.push_back(fmt::format(
          "it still needs what is written off on {}; empty no such folder until repair has ended",
          storage_names(gone)));
    }
    return findings;
  }

  bool conclude(Audit& audit) {
    if (!audit.survey.ready() || !has_read_archive(audit)) return false;
    const std::shared_ptr<Survey> found = audit.survey.take();
    // Nodes answer at different moments, so a piece that repair is moving can be missed at both
    // ends.
    const bool moved = !audit.settled || audit.version != placement_of(audit).version;
    standard_.is_at_rest = !moved;
    const Protection& protection = standard_.protection;
    const Tolerance best = protection.best_on((found->answered - found->failed) &
                                              session_.catalog().roster().storage());
    // Repair can do no more than that. Only a floor that the operator has set is demanded anyway.
    const bool is_declared = session_.catalog().roster().at_least || protection.floor.any == 0;
    const Tolerance least = is_declared ? protection.floor : Tolerance{1, Domain::node};
    standard_.due = best.covers(least) ? best : least;
    const AuditFindings findings = judge(audit, *found);
    for (const auto& [node, problems] : found->problems) {
      // A node that cannot look is like one that is silent: it matters only if it has a share.
      if (found->failed.contains(node) && findings.shortfalls.empty() &&
          !placement_of(audit).nodes.contains(node)) {
        continue;
      }
      for (const std::string& problem : problems) {
        note(fmt::format("{}: {}", node_name(storage_node(node)), problem));
      }
    }
    if (!findings.shortfalls.empty() && moved && !std::exchange(audit.repeated, true)) {
      survey(audit);
      return false;
    }
    const StorageSet all = StorageSet::first(session_.config().hall.storage);
    report_.silent = report_.silent | (all - found->answered) | found->failed;
    margin_.include(findings.margin);
    report_.survives = margin_.towards(aim_);
    report_.trains += findings.trains;
    report_.bytes += findings.bytes;
    report_.unreadable_trains += findings.unreadable_trains;
    report_.unprotected_trains += findings.unprotected_trains;
    for (const std::string& shortfall : findings.shortfalls) note(shortfall);
    return true;
  }

  void note(const std::string& problem) {
    if (std::ranges::count(report_.problems, problem) == 0) report_.problems.push_back(problem);
  }

  Session& session_;
  RunId run_;
  bool read_all_;
  VerifyReport& report_;
  AuditStandard standard_;
  Tolerance aim_;  // The hall's, if that is higher than the run's.
  Margin margin_;
  std::optional<Instant> roster_due_;
  std::optional<LedgerPages> pages_;
  std::list<Audit> audits_;
};

}  // namespace

Session::Step verify_step(Session& session, RunId run, bool read_all, VerifyReport& report) {
  return Session::make_step<Verification>(session, run, read_all, report);
}

}  // namespace trainline
