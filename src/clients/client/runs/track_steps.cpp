#include "client/runs/track_steps.h"

#include "catalog/tracks.h"
#include "client/runs/ledger_feed.h"
#include "client/verify/verify.h"

namespace trainline {

Session::Step for_each_track(Session& session, RunId run,
                             std::function<Session::Step(RunId)> step_for) {
  return [&session, run, step_for = std::move(step_for), index = 0U,
          step = Session::Step()]() mutable {
    for (; index < session.run(run).settings.tracks; ++index, step = nullptr) {
      if (!step) step = step_for(track_id(run, index));
      if (!step()) return false;
    }
    return true;
  };
}

Session::Step verify_track_step(Session& session, RunId track, bool read_all,
                                VerifyReport& report) {
  const auto own = std::make_shared<VerifyReport>();
  return [&session, track, &report, own, verify = verify_step(session, track, read_all, *own)] {
    if (!verify()) return false;
    for (const std::string& problem : own->problems) {
      report.problems.push_back(source_name_of(session.run(track).settings) + ": " + problem);
    }
    report.bytes += own->bytes;
    report.silent = report.silent | own->silent;
    // They may be the same trains, so these are the least that there can be.
    report.unreadable_trains = std::max(report.unreadable_trains, own->unreadable_trains);
    report.unprotected_trains = std::max(report.unprotected_trains, own->unprotected_trains);
    report.freed_trains = std::max(report.freed_trains, own->freed_trains);
    if (own->trains > own->freed_trains && own->survives.is_below(report.survives)) {
      report.survives = own->survives;
    }
    return true;
  };
}

Session::Step source_ledger_step(Session& session, RunId track,
                                 std::vector<SourceLedger>& ledgers) {
  ledgers.emplace_back(session.run(track));
  const auto add = [&ledgers](const RunSettings& /*track*/, std::span<const LedgerRow> rows) {
    for (const LedgerRow& row : rows) ledgers.back().add(row);
  };
  return Session::make_step<LedgerFeed>(session, track, /*follow=*/false, add);
}

}  // namespace trainline
