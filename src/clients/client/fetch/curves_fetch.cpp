#include "client/fetch/curves_fetch.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "catalog/damage.h"
#include "catalog/exports.h"
#include "catalog/ledger_row.h"
#include "client/fetch/folder_copy.h"
#include "client/verify/freed_audit.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

constexpr std::size_t kMostPiecesAsked = 32;
constexpr std::uint64_t kMostBytesAsked = 128 << 20;

}  // namespace

CurvesFetch::CurvesFetch(FetchContext& context, const Manifest::Batch& batch, RangeKey range,
                         LedgerBlock verdicts)
    : context_(context), session_(context.session), range_(range), verdicts_(std::move(verdicts)) {
  const Run& run = session_.run(range.run);
  for (const Verdict& verdict : verdicts_) {
    std::map<unsigned, std::map<std::uint32_t, TrainId>> by_module;
    for (const LedgerRow& row : rows_of(verdict, run.step())) {
      if (row.good().empty() || row.train < batch.first || row.train > batch.last) continue;
      const unsigned module = row.good().members().front();
      if (destroyed_modules(run, row.train).contains(module)) continue;
      by_module[module][row.offset] = row.train;
    }
    for (auto& [module, trains] : by_module)
      pieces_.push_back({&verdict, module, std::move(trains)});
  }
}

std::optional<CurveTable::Curves> CurvesFetch::next() {
  session_.reader().bundle([this] {
    std::uint64_t bytes = 0;
    for (Wanted& wanted : pieces_ | std::views::take(kMostPiecesAsked)) {
      if (bytes > kMostBytesAsked) break;
      bytes += wanted.verdict->pieces[wanted.module].size;
      if (wanted.answer.idle()) ask(wanted);
    }
  });
  Wanted& first = pieces_.front();
  if (!first.answer.ready()) return std::nullopt;
  const std::optional<RangeReader::Pieces> answer = first.answer.take();
  if (!answer) {
    if (std::exchange(first.has_tried_folders, true)) give_up_or_retry();
    session_.host().tick_within(0ns);
    return std::nullopt;
  }
  if (std::exchange(failures_, 0) != 0) session_.recovered();
  const Bytes& piece = answer->at(module_part(first.module)).bytes;
  CurveTable::Curves curves;
  for (auto& [offset, values] : read_curves(piece)) {
    const auto train = first.trains.find(offset);
    if (train != first.trains.end()) curves[train->second] = std::move(values);
  }
  pieces_.pop_front();
  return curves;
}

void CurvesFetch::ask(Wanted& wanted) {
  if (!wanted.has_tried_folders && ask_folders(wanted)) return;
  wanted.has_tried_folders = true;
  if (survey_.idle() && session_.host().now() >= survey_at_) {
    session_.reader().survey(range_, /*audit=*/false, survey_.expect(), verdicts_);
  }
  if (!survey_.ready()) return;
  session_.reader().gather(survey_.peek(), *wanted.verdict, {module_part(wanted.module)},
                           wanted.answer.expect());
}

bool CurvesFetch::ask_folders(Wanted& wanted) {
  const Run& run = session_.run(range_.run);
  const Manifest::Selection& selection = context_.manifest.selection;
  FileKey key{range_, module_part(wanted.module)};
  Folders folders;
  if (freed_to(run, range_.index) != nullptr) {
    folders = folders_with(session_, range_);
  } else if (selection.modules.contains(wanted.module) && !selection.as_photons) {
    const TrainId train = wanted.trains.begin()->second;
    for (const Manifest::Batch* batch : context_.manifest.all(Manifest::Batch::Kind::frames)) {
      if (!batch->files || train < batch->first || train > batch->last) continue;
      folders = {context_.folder};
      key.range.index = batch->sequence;
    }
  }
  if (folders.empty()) return false;
  const auto pieces = std::make_shared<std::optional<RangeReader::Pieces>>();
  session_.host().offload(
      Host::Pool::read,
      [pieces, folders, key, verdict = *wanted.verdict,
       name = visible_name(key, run.settings.processing, run.settings.detector_name)] {
        *pieces = {{key.part, read_any_copy(folders, name, key, verdict)}};
      },
      [pieces, done = wanted.answer.expect()](const std::exception_ptr& /*failure*/) {
        done(std::move(*pieces));
      });
  return true;
}

// Repair may have moved the piece since the survey, or a node may have come back.
void CurvesFetch::give_up_or_retry() {
  if (const auto retry_at = session_.retry_at(++failures_)) {
    survey_ = {};
    survey_at_ = *retry_at;
    return;
  }
  loss_ = fmt::format("the I(q) of train {} is stored with module {}, which cannot be read",
                      raw(pieces_.front().trains.begin()->second), pieces_.front().module);
  pieces_.clear();
}

std::optional<std::string> destroyed_curves(const Run& run, const Manifest::Selection& selection) {
  if (!run.settings.integration) return std::nullopt;
  // Only a partial train has its curves with another module than the first.
  const ModuleSet keepers =
      ModuleSet::first(run.tally.partial == 0 ? 1 : run.settings.shape.modules) - selection.modules;
  std::vector<Damage::Span> spans = damage_of(run).spans;
  std::erase_if(spans, [&](const Damage::Span& it) {
    return (it.modules & keepers).empty() || it.last < selection.first || it.first > selection.last;
  });
  if (spans.empty()) return std::nullopt;
  return fmt::format(
      "the I(q) that was destroyed with the frames of trains between {} and {} is NaN",
      raw(spans.front().first), raw(spans.back().last));
}

}  // namespace trainline
