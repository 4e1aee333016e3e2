#include "sim/true_rows.h"

#include <algorithm>
#include <tuple>

#include "catalog/saved_trains.h"
#include "processing/piece.h"

namespace trainline::sim {
namespace {

bool covers(BlockSpan span, std::uint32_t offset) {
  return span.offset <= offset && offset < span.offset + span.count;
}

bool is_trimmed(const Verdict& verdict, std::uint32_t offset) {
  return std::ranges::any_of(verdict.trimmed, [&](BlockSpan it) { return covers(it, offset); });
}

void read_module(const Verdict& verdict, unsigned module, LedgerRow& row) {
  const auto gap = std::ranges::find_if(verdict.block.gaps, [&](const BlockGap& it) {
    return covers(it.trains, row.offset) && it.modules.contains(module);
  });
  const bool has_piece = module < verdict.pieces.size() && verdict.pieces[module].size != 0;
  if (gap == verdict.block.gaps.end()) {
    if (has_piece) row.modules.insert(module);
    return;
  }
  if (gap->lost_packets != 0) row.lost_packets[module] = gap->lost_packets;
  if (!has_piece || gap->headers.empty()) return;
  row.modules.insert(module);
  row.out_of_step[module] = gap->headers.at(row.offset - gap->trains.offset);
}

// Results may be NaN, and are checked against the pixels.
auto gist_of(const LedgerRow& row) {
  return std::tuple(row.train, row.offset, row.outcome, row.reason, row.modules, row.out_of_step,
                    row.lost_packets, row.frames, row.triggered_at, row.time_quality, row.attempt,
                    row.result.has_value(), row.shed_frames);
}

}  // namespace

LedgerRow true_row(const Verdict& verdict, std::uint32_t offset, std::uint64_t step) {
  const bool is_single = verdict.block.count == 0;
  BlockTrain own{verdict.frames, verdict.triggered_at, verdict.time_quality, verdict.shed_frames};
  if (!is_single) own = verdict.block.trains.empty() ? BlockTrain{} : verdict.block.trains[offset];
  LedgerRow row{.train = verdict.train + offset * step,
                .reason = verdict.reason,
                .decided_at = verdict.decided_at,
                .lost_packets = verdict.lost_packets,
                .detail = verdict.detail,
                .triggered_at = own.triggered_at,
                .time_quality = own.time_quality,
                .out_of_step = verdict.out_of_step,
                .more_on = verdict.more_on,
                .maybe_more_on = verdict.maybe_more_on,
                .block_first = verdict.train,
                .block_count = is_single ? 1 : verdict.block.count,
                .offset = offset};
  unsigned modules = verdict.pieces.size();
  for (const BlockGap& gap : verdict.block.gaps) modules = std::max(modules, gap.modules.width());
  for (unsigned module = 0; module < modules; ++module) read_module(verdict, module, row);
  const auto first_gap = std::ranges::find_if(
      verdict.block.gaps, [&](const BlockGap& it) { return covers(it.trains, offset); });
  if (first_gap != verdict.block.gaps.end()) {
    row.reason = first_gap->reason;
    row.detail = first_gap->detail;
  }
  if (row.modules.empty()) return row;

  const bool is_whole = row.modules.size() == verdict.pieces.size() && row.out_of_step.empty();
  row.outcome = is_whole ? Outcome::complete : Outcome::partial;
  if (is_whole && !is_single) row.reason = Reason::none;
  row.attempt = verdict.attempt;
  row.frames = own.frames;
  row.shed_frames = own.shed_frames;
  row.pieces = verdict.pieces;
  row.layout = verdict.layout;
  row.result = verdict.results.empty() ? verdict.result : verdict.results.at(offset);
  return row;
}

std::vector<LedgerRow> true_rows(const Verdict& verdict, std::uint64_t step) {
  std::vector<LedgerRow> rows;
  for (std::uint32_t offset = 0; offset < std::max(verdict.block.count, 1U); ++offset) {
    if (!is_trimmed(verdict, offset)) rows.push_back(true_row(verdict, offset, step));
  }
  return rows;
}

std::vector<LedgerRow> true_rows(const LedgerBlock& ledger, std::uint64_t step) {
  std::vector<LedgerRow> rows;
  for (const Verdict& verdict : ledger) {
    for (LedgerRow& row : true_rows(verdict, step)) rows.push_back(std::move(row));
  }
  std::ranges::sort(rows, {}, &LedgerRow::train);
  return rows;
}

const char* misreading(const Verdict& verdict, std::uint64_t step) {
  std::vector<LedgerRow> rows = true_rows(verdict, step);
  if (!std::ranges::equal(rows, rows_of(verdict, step), {}, gist_of, gist_of)) {
    return "other rows than its verdict says";
  }
  std::erase_if(rows, [](const LedgerRow& it) { return !it.saved(); });
  if (!std::ranges::equal(rows, saved_trains(verdict, step), {}, &LedgerRow::train)) {
    return "other saved trains than its verdict says";
  }
  return nullptr;
}

const char* flaw_in_index(const Verdict& verdict, unsigned module, const Bytes& piece) {
  const std::optional<PieceIndex> index = read_piece_index(piece.span(), piece.size());
  if (!index) return "no index";
  std::vector<std::uint32_t> frames(std::max(verdict.block.count, 1U));
  for (const Chunk& chunk : index->chunks) {
    if (chunk.train >= frames.size()) return "frames of a train outside its block";
    ++frames[chunk.train];
  }
  for (std::uint32_t offset = 0; offset < frames.size(); ++offset) {
    if (is_trimmed(verdict, offset)) continue;
    const LedgerRow row = true_row(verdict, offset, 1);
    if (!row.modules.contains(module) && frames[offset] != 0) {
      return "frames of a train that is said to lack it";
    }
    if (row.modules.contains(module) && frames[offset] != row.frames) {
      return "a wrong number of frames";
    }
  }
  return nullptr;
}

}  // namespace trainline::sim
