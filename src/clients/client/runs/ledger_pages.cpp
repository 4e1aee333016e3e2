#include "client/runs/ledger_pages.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/runs/run_facts.h"

namespace trainline {
namespace {

constexpr std::size_t kMostPagesAhead = 64;
constexpr std::size_t kTrainsAhead = 1 << 16;

}  // namespace

std::optional<LedgerPage> LedgerPages::next() {
  const std::size_t ahead = std::clamp<std::size_t>(
      kTrainsAhead / session_.run(run_).settings.trains_per_file, 2, kMostPagesAhead);
  while (reads_.size() < ahead && next_ + reads_.size() < end_) {
    const auto range = static_cast<std::uint32_t>(next_ + reads_.size());
    const auto read = [&session = session_, run = run_, range](auto done) {
      session.reader().ledger(session.run(run), range, std::move(done));
    };
    reads_.emplace_back(session_, read).advance();
  }
  if (reads_.empty() || !reads_.front().advance()) return std::nullopt;
  LedgerPage page{.range = {run_, next_++}};
  page.verdicts = reads_.front().take();
  reads_.pop_front();
  return page;
}

std::string describe_unreadable_ledger(const Run& run, std::uint32_t range) {
  return fmt::format("no storage node that answers has the ledger of {}", trains_of(run, range));
}

Session::Step ledger_before_step(Session& session, RunId id, TrainId end, std::uint64_t most,
                                 LedgerRows& rows) {
  const auto pages = std::make_shared<std::optional<LedgerPages>>();
  return [&session, &rows, id, end, most, pages, first = TrainId{}]() mutable {
    const Run& run = session.run(id);
    if (!*pages) {
      end = std::min(end, run.newest_decided + 1);
      if (end <= run.first || most == 0) return true;
      first = run.train_number(run.trains_before(end) - std::min(most, run.trains_before(end)));
      pages->emplace(session, id, run.range_of(first).index, run.range_of(end - 1).index + 1);
    }
    while (auto page = (*pages)->next()) {
      if (!page->verdicts) {
        throw ClientError(ClientError::Kind::failed,
                          describe_unreadable_ledger(run, page->range.index));
      }
      std::erase_if(*page->verdicts, [&](const Verdict& it) {
        return it.train >= end || it.train + it.block.count * run.step() < first;
      });
      for (LedgerRow& row : rows_of(*page->verdicts, run.step())) {
        if (row.train >= first && row.train < end) rows.push_back(std::move(row));
      }
    }
    return (*pages)->finished();
  };
}

}  // namespace trainline
