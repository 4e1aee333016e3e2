#include "catalog/ledger_row.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "catalog/run_settings.h"

namespace trainline {
namespace {

void apply_gaps(const Verdict& verdict, LedgerRow& row) {
  bool has_reason = false;
  for (const BlockGap& gap : verdict.block.gaps) {
    if (!gap.trains.contains(row.offset)) continue;
    const std::size_t within = row.offset - gap.trains.offset;
    for (const unsigned module : gap.modules.members()) {
      if (within < gap.headers.size() && row.modules.contains(module)) {
        row.out_of_step[module] = gap.headers[within];
      } else {
        row.modules.erase(module);
      }
      if (gap.lost_packets != 0) row.lost_packets[module] = gap.lost_packets;
    }
    if (!std::exchange(has_reason, true)) {
      row.reason = gap.reason;
      row.detail = gap.detail;
    }
  }
}

void narrow_to_its_train(const Verdict& verdict, LedgerRow& row) {
  const BlockTrain own =
      row.offset < verdict.block.trains.size() ? verdict.block.trains[row.offset] : BlockTrain{};
  row.frames = own.frames;
  row.shed_frames = own.shed_frames;
  row.triggered_at = own.triggered_at;
  row.time_quality = own.time_quality;
  if (row.offset < verdict.results.size()) row.result = verdict.results[row.offset];
  apply_gaps(verdict, row);

  if (!verdict.saved() || row.modules.empty()) {
    row.outcome = Outcome::lost;
    row.attempt = {};
    row.frames = row.shed_frames = 0;
    row.pieces.clear();
    row.result.reset();
    row.layout = {};
  } else if (row.good().size() < verdict.pieces.size()) {
    row.outcome = Outcome::partial;
  } else {
    row.outcome = Outcome::complete;
    if (std::exchange(row.reason, Reason::none) != Reason::none) row.detail.clear();
  }
}

}  // namespace

ModuleSet LedgerRow::good() const {
  ModuleSet all = modules;
  for (const auto& [module, header] : out_of_step) {
    if (module < ModuleSet::kCapacity) all.erase(module);
  }
  return all;
}

LedgerRow row_of(const Verdict& verdict, std::uint32_t offset, std::uint64_t step) {
  LedgerRow row{.train = verdict.train + offset * step,
                .outcome = verdict.outcome,
                .reason = verdict.reason,
                .attempt = verdict.attempt,
                .frames = verdict.frames,
                .pieces = verdict.pieces,
                .decided_at = verdict.decided_at,
                .result = verdict.result,
                .lost_packets = verdict.lost_packets,
                .detail = verdict.detail,
                .layout = verdict.layout,
                .triggered_at = verdict.triggered_at,
                .time_quality = verdict.time_quality,
                .out_of_step = verdict.out_of_step,
                .more_on = verdict.more_on,
                .maybe_more_on = verdict.maybe_more_on,
                .block_first = verdict.train,
                .block_count = std::max(verdict.block.count, 1U),
                .offset = offset,
                .modules = verdict.present(),
                .shed_frames = verdict.shed_frames};
  if (verdict.block.count != 0) narrow_to_its_train(verdict, row);
  return row;
}

std::vector<LedgerRow> rows_of(const Verdict& verdict, std::uint64_t step) {
  std::vector<LedgerRow> rows;
  rows.reserve(std::max(verdict.block.count, 1U));
  for (std::uint32_t offset = 0; offset < std::max(verdict.block.count, 1U); ++offset) {
    const auto has_it = [offset](const BlockSpan& it) { return it.contains(offset); };
    if (std::ranges::none_of(verdict.trimmed, has_it))
      rows.push_back(row_of(verdict, offset, step));
  }
  return rows;
}

std::vector<LedgerRow> rows_of(const std::vector<Verdict>& verdicts, std::uint64_t step) {
  std::vector<LedgerRow> rows;
  for (const Verdict& verdict : verdicts) {
    std::ranges::move(rows_of(verdict, step), std::back_inserter(rows));
  }
  if (!std::ranges::is_sorted(rows, {}, &LedgerRow::train)) {
    std::ranges::sort(rows, {}, &LedgerRow::train);
  }
  return rows;
}

std::string_view outcome_name(const LedgerRow& row) {
  return row.reason == Reason::no_trigger ? "unused" : outcome_name(row.outcome);
}

std::string explain(const LedgerRow& row) {
  const std::string reason(explain(row.reason));
  return reason + (reason.empty() || row.detail.empty() ? "" : "; ") + row.detail;
}

WallTime trigger_time(const RunSettings& run, const LedgerRow& row) {
  return row.time_quality == TimeQuality::scheduled ? run.beat.trigger_of(row.train)
                                                    : row.triggered_at;
}

std::uint64_t stored_bytes(const LedgerRow& row) {
  std::uint64_t bytes = 0;
  for (const Digest& piece : row.pieces) bytes += piece.size;
  return bytes * (row.offset + 1) / row.block_count - bytes * row.offset / row.block_count;
}

}  // namespace trainline
