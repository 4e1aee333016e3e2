#include "client/runs/ledger_feed.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "client/runs/run_facts.h"

namespace trainline {
namespace {

constexpr Duration kLongestOutage = 30s;

}  // namespace

bool LedgerFeed::operator()() {
  if (!begun_) begin();
  for (; !queue_.empty(); queue_.pop_front()) {
    if (auto* decided = std::get_if<LedgerBlock>(&queue_.front())) {
      LedgerRows rows;
      for (const Verdict& verdict : *decided) {
        std::ranges::move(rows_of(verdict, session_.run(run_).step()), std::back_inserter(rows));
      }
      deliver(std::move(rows));
    } else if (!deliver(std::get<Backlog>(queue_.front()))) {
      return false;
    }
  }
  if (!follow_) return true;

  const Run& run = session_.run(run_);
  if (run.all_decided()) {
    check(oldest_unshown_ > *run.last, "a followed ledger skips no train");
    return true;
  }
  if (session_.cut_off_for() >= kLongestOutage) {
    throw ClientError(ClientError::Kind::failed,
                      fmt::format("cut off from the hall for {:.0f} s: {}",
                                  to_seconds(kLongestOutage), session_.why_cut_off()));
  }
  session_.waiting_for(session_.mirror().in_contact() ? "" : "the control nodes");
  return false;
}

void LedgerFeed::begin() {
  begun_ = true;
  oldest_unshown_ = session_.run(run_).first;
  queue_backlog(false);
  if (!follow_) return;
  session_.on_command = [this](const Command& command) {
    const auto* decide = std::get_if<Decide>(&command);
    if (decide == nullptr || decide->run != run_) return;
    if (queue_.empty() || !std::holds_alternative<LedgerBlock>(queue_.back())) {
      queue_.emplace_back(LedgerBlock{});
    }
    std::get<LedgerBlock>(queue_.back()).push_back(decide->verdict);
  };
  // A snapshot hides the decisions that led to it.
  session_.on_replaced = [this] { queue_backlog(true); };
}

void LedgerFeed::queue_backlog(bool in_order_of_decision) {
  queue_.emplace_back(Backlog{std::make_unique<Run>(session_.run(run_)), in_order_of_decision});
}

bool LedgerFeed::deliver(const Backlog& backlog) {
  const Run& then = *backlog.then;
  if (!pages_) {
    pages_.emplace(session_, run_, then.range_of(oldest_unshown_).index, decided_ranges(then));
  }
  while (auto page = pages_->next()) {
    if (!page->verdicts) {
      throw ClientError(ClientError::Kind::failed,
                        describe_unreadable_ledger(then, page->range.index));
    }
    LedgerRows rows = rows_of(*page->verdicts, then.step());
    // Later decisions are further back in the queue, in their own order.
    std::erase_if(rows, [&](const LedgerRow& one) { return !then.has_verdict(one.train); });
    if (backlog.in_order_of_decision) std::ranges::stable_sort(rows, {}, &LedgerRow::decided_at);
    deliver(std::move(rows));
  }
  if (!pages_->finished()) return false;
  pages_.reset();
  return true;
}

void LedgerFeed::deliver(LedgerRows rows) {
  LedgerRows fresh;
  for (LedgerRow& row : rows) {
    if (is_new(row.train)) fresh.push_back(std::move(row));
  }
  if (!fresh.empty()) sink_(session_.run(run_).settings, fresh);
}

bool LedgerFeed::is_new(TrainId train) {
  if (train != oldest_unshown_) return train > oldest_unshown_ && shown_.insert(train).second;
  const std::uint64_t step = session_.run(run_).step();
  do {
    oldest_unshown_ = oldest_unshown_ + step;
  } while (shown_.erase(oldest_unshown_) != 0);
  return true;
}

}  // namespace trainline
