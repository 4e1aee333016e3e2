#include "client/verify.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "catalog/exports.h"
#include "client/audit.h"
#include "client/freed_audit.h"
#include "client/ledger_pages.h"
#include "client/run_facts.h"
#include "protocol/present_rule.h"

namespace trainline {
namespace {

constexpr std::size_t kMostAudits = 4;

class Verification {
 public:
  Verification(Session& session, RunId run, bool read_all, VerifyReport& report)
      : session_(session), run_(run), read_all_(read_all), report_(report) {}

  bool operator()() {
    const Run& run = session_.run(run_);
    if (!run.all_decided()) {
      throw ClientError(ClientError::Kind::failed,
                        fmt::format("run {} is gaining trains from storage nodes that have "
                                    "returned; verify it again",
                                    raw(run_)));
    }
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

  void begin(const Run& run) {
    report_.redundancy = run.settings.redundancy;
    standard_ = {present_rule(session_.config(), run.settings), !run.settings.machines.empty()};
    report_.survives_machine = !standard_.rule.machines.empty();
    pages_.emplace(session_, run_, 0, decided_ranges(run));
    if (run.has_constants()) start({run_, RangeKey::kConstants}, {});
    if (run.settings.needs_constants()) {
      start({run.settings.dark_run, RangeKey::kConstants}, {});
    }
  }

  void start(RangeKey range, LedgerBlock verdicts) {
    survey(audits_.emplace_back(Audit{range, std::move(verdicts)}));
  }

  void survey(Audit& audit) {
    const Placement& placement = *session_.catalog().placement(audit.range);
    audit.version = placement.version;
    audit.settled = placement.settled();
    session_.reader().survey(audit.range, read_all_, audit.survey.expect());
  }

  // A catalog that has been put back does not know what has been freed since. But every node then
  // has the range's ledger, and none has any of its frames. If the range has grown since, that goes
  // only for some trains, and counts once the archive has the whole of it.
  [[nodiscard]] bool is_freed(Audit& audit) const {
    const Run& run = session_.run(run_);
    if (freed_to(run, audit.range.index) != nullptr) return true;
    const Survey& found = *audit.survey.peek();
    const auto ledger = found.pieces.find(ledger_key(audit.range));
    const auto is_gone = [&](const Verdict& it) { return has_vanished(found, it); };
    const bool is_all_gone = std::ranges::all_of(
        audit.verdicts, [&](const Verdict& it) { return !it.saved() || is_gone(it); });
    const bool may_have_grown =
        run.in_doubt_through && std::ranges::any_of(audit.verdicts, is_gone);
    return ledger != found.pieces.end() &&
           (run.placement(audit.range.index)->nodes - ledger->second.nodes).empty() &&
           std::ranges::any_of(run.exports, [&](const Export& it) {
             const Export::Range copy = it.range(audit.range.index);
             return it.archive != ArchiveId{} &&
                    (is_all_gone || (may_have_grown && copy.listed && !copy.is_overdue));
           });
  }

  static bool has_vanished(const Survey& found, const Verdict& verdict) {
    return verdict.saved() && found.copies_of(verdict).empty();
  }

  // Of a range that has been freed, only the ledger and later trains are left to find on storage.
  bool has_read_archive(Audit& audit) {
    if (audit.range.is_constants() || audit.verdicts.empty() || !is_freed(audit)) {
      return true;
    }
    if (!audit.freed) audit.freed.emplace(session_, audit.range, audit.verdicts, read_all_);
    const FreedAudit::Findings* findings = audit.freed->findings();
    if (findings == nullptr) return false;
    const bool is_known = freed_to(session_.run(run_), audit.range.index) != nullptr;
    for (Verdict& verdict : std::exchange(audit.verdicts, {})) {
      if (!verdict.saved()) continue;
      if (!is_known && !has_vanished(*audit.survey.peek(), verdict)) {
        audit.verdicts.push_back(std::move(verdict));
        continue;
      }
      ++report_.trains;
      ++report_.freed_trains;
      report_.bytes += stored_bytes(verdict);
      if (!is_known) ++report_.vanished_trains;
      if (!findings->is_readable) ++report_.unreadable_trains;
    }
    for (const std::string& shortfall : findings->shortfalls) note(shortfall);
    return true;
  }

  bool conclude(Audit& audit) {
    if (!audit.survey.ready() || !has_read_archive(audit)) return false;
    const std::shared_ptr<Survey> found = audit.survey.take();
    const Run& owner = *session_.catalog().find(audit.range.run);
    // Nodes answer at different moments, so a piece that repair is moving can be missed at both
    // ends.
    const bool moved =
        !audit.settled || audit.version != owner.placement(audit.range.index)->version;
    standard_.is_at_rest = !moved;
    const AuditFindings findings = audit.range.is_constants()
                                       ? audit_constants(owner, *found, standard_)
                                       : audit_range(owner, audit.verdicts, *found, standard_);
    for (const auto& [node, problems] : found->problems) {
      // A node that cannot look is like one that is silent: it matters only if it has a share.
      if (found->failed.contains(node) && findings.shortfalls.empty() &&
          !owner.placement(audit.range.index)->nodes.contains(node)) {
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
    report_.survives_machine &= !findings.depends_on_a_machine;
    report_.trains += findings.trains;
    report_.bytes += findings.bytes;
    report_.unreadable_trains += findings.unreadable_trains;
    report_.unprotected_trains += findings.unprotected_trains;
    for (const std::string& shortfall : findings.shortfalls) note(shortfall);
    for (const Export& copy : owner.exports) {
      if (findings.unreadable_trains == 0 || !copy.range(audit.range.index).is_overdue) continue;
      note(
          fmt::format("keep {}, which has the trains that were freed before two catalogs were "
                      "merged; `trainline fetch` reads them there",
                      copy.folder));
    }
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
  std::optional<LedgerPages> pages_;
  std::list<Audit> audits_;
};

}  // namespace

Session::Step verify_step(Session& session, RunId run, bool read_all, VerifyReport& report) {
  return Session::make_step<Verification>(session, run, read_all, report);
}

}  // namespace trainline
