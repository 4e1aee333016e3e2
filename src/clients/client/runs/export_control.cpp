#include "client/runs/export_control.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "catalog/exports.h"
#include "catalog/tracks.h"
#include "client/deadline.h"
#include "client/runs/run_facts.h"
#include "protocol/mirror/retrier.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kAskEvery = 250ms;
constexpr Duration kLongestOutage = 60s;
constexpr Duration kLongestWithoutExporters = 15s;

class ExportOrder {
 public:
  ExportOrder(Session& session, RunId run, std::string folder)
      : session_(session),
        order_{
            run, ExportId{session.host().random() | 1U}, std::move(folder), {}, /*reads_all=*/true},
        request_(session.host().random()),
        proposer_(session.host(), session.mirror()) {}

  bool operator()() {
    const Run& run = session_.run(order_.run);
    const Export* copy = export_in(run, order_.folder);
    if (failure_) return withdraw(copy);
    if (!retrier_ && !begin(run, copy)) return false;
    if (copy == nullptr) throw ClientError(Kind::failed, "the export has been withdrawn");
    if (copy->archive != ArchiveId{} &&
        (copy->id != order_.id || copy->state != Export::State::writing)) {
      // The archive's own export is only waited for: it may have read most files long ago.
      order_.id = ExportId{session_.host().random() | 1U};
      deadline_.reset();
      retrier_.reset();
      return false;
    }
    if (copy->state == Export::State::complete) return true;
    if (copy->state == Export::State::partial) {
      if (std::ranges::any_of(copy->ranges, [](const auto& it) { return it.second.has_gaps; })) {
        throw ClientError(Kind::failed,
                          fmt::format("{} has all that is left of run {}, but storage has lost "
                                      "some of it; see `trainline run show {}`",
                                      order_.folder, run_number(run.id), run_number(run.id)));
      }
      throw ClientError(Kind::failed,
                        fmt::format("{} lacks trains of run {} that the hall has "
                                    "freed; see `trainline verify {}`",
                                    order_.folder, run_number(run.id), run_number(run.id)));
    }
    report_progress(run, *copy);
    ask_for_trouble();
    return false;
  }

  [[nodiscard]] bool has_failed() const { return failure_.has_value(); }

 private:
  bool begin(const Run& run, const Export* copy) {
    if (run.settings.imported) {
      throw ClientError(Kind::bad_request,
                        fmt::format("run {} has only imported constants, which are exported with "
                                    "each run that uses them",
                                    raw(run.id)));
    }
    if (copy == nullptr || (copy->id != order_.id && copy->state != Export::State::writing)) {
      if (!deadline_) deadline_.emplace(session_, "the export may or may not have begun");
      deadline_->enforce();
      proposer_.pursue({order_});
      return false;
    }
    order_.id = copy->id;
    served_at_ = session_.host().now();
    retrier_.emplace(session_.host(), session_.mirror(), ExportQuery{request_, run.id, copy->id});
    return true;
  }

  void ask_for_trouble() {
    if (session_.cut_off_for() >= kLongestOutage) {
      throw ClientError(Kind::unknown,
                        "cannot tell whether the export has ended: " + session_.why_cut_off());
    }
    const std::optional<Reply> reply = session_.take_reply(request_);
    retrier_->pursue(reply.has_value(), kAskEvery);
    if (!reply) return;
    const Instant now = session_.host().now();
    if (reply->result != Kind::refused) served_at_ = now;
    session_.waiting_for(reply->result == Kind::refused ? "a storage node to export it" : "");
    if (reply->result == Kind::failed) failure_.emplace(Kind::failed, reply->cause);
    if (now - served_at_ > kLongestWithoutExporters) {
      failure_.emplace(Kind::refused, "no storage node answers; see `trainline status`");
    }
    if (failure_)
      withdrawal_.emplace(session_, "the export may still be on order, though it has failed: " +
                                        std::string(failure_->what()));
  }

  bool withdraw(const Export* copy) {
    if (copy == nullptr || copy->id != order_.id || copy->archive != ArchiveId{} ||
        copy->state != Export::State::writing) {
      throw ClientError(*failure_);
    }
    withdrawal_->enforce();
    proposer_.pursue({WithdrawExport{order_.run, order_.id}});
    return false;
  }

  void report_progress(const Run& run, const Export& copy) {
    if (is_track(run.id) || session_.host().now() < report_at_) return;
    report_at_ = session_.host().now() + kAskEvery;
    const std::uint64_t trains = listed_trains(run, copy);
    session_.report({Progress::Stage::exporting, trains, train_count(run),
                     trains == 0 ? 0 : run.stored_bytes / run.tally.total() * trains});
  }

  Session& session_;
  BeginExport order_;
  std::uint64_t request_;
  Proposer proposer_;
  std::optional<Deadline> deadline_;
  std::optional<Retrier> retrier_;  // Once the export has begun.
  Instant served_at_{};
  Instant report_at_{};
  std::optional<ClientError> failure_;
  std::optional<Deadline> withdrawal_;
};

}  // namespace

Session::Step export_step(Session& session, RunId run, std::string folder) {
  // All are ordered at once, so that they outlast the call. Withdrawing one withdraws them all.
  return [&session, run, folder = std::move(folder),
          orders = std::make_shared<std::list<ExportOrder>>()] {
    if (orders->empty()) {
      for (const RunId id : with_tracks(session.run(run)))
        orders->emplace_back(session, id, folder);
    }
    const auto failed = std::ranges::find_if(*orders, &ExportOrder::has_failed);
    if (failed != orders->end()) return (*failed)();
    orders->remove_if([](ExportOrder& order) { return order(); });
    return orders->empty();
  };
}

}  // namespace trainline
