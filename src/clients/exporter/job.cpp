#include "exporter/job.h"

#include "catalog/saved_trains.h"
#include "client/runs/ledger_pages.h"

namespace trainline::exporter {

const std::shared_ptr<const std::vector<Job::Range>>& Job::ranges() {
  if (ranges_) return ranges_;
  for (std::size_t next = reads_.size(); next < order_.ranges.size(); ++next) {
    const std::uint32_t range = order_.ranges[next];
    reads_.emplace_back(run().placements.at(range).ledger,
                        StubbornRead<LedgerBlock>(session(), [this, range](auto done) {
                          session().reader().ledger(run(), range, std::move(done));
                        }));
  }
  bool have_ended = true;
  for (auto& [ledger, read] : reads_) have_ended = read.advance() && have_ended;
  if (!have_ended) return ranges_;

  std::vector<Range> found;
  for (auto& [ledger, read] : reads_) {
    const std::uint32_t index = order_.ranges[found.size()];
    std::optional<LedgerBlock> verdicts = read.take();
    if (!verdicts) throw std::runtime_error(describe_unreadable_ledger(run(), index));
    Range& range = found.emplace_back(Range{
        {run(), index, std::move(*verdicts)},
        ledger,
        {Manifest::Batch::Kind::frames, index, run().range_first(index), run().range_last(index)}});
    range.batch.saved_trains = count_saved_trains(range.files.saved());
    for (const Verdict& verdict : range.files.saved()) {
      range.batch.stored_bytes += stored_bytes(verdict);
    }
  }
  return ranges_ = std::make_shared<const std::vector<Range>>(std::move(found));
}

NoteExport Job::note(const Range& range, NoteExport::Finding finding, ModuleSet modules) const {
  return {range.files.range(), order_.id, range.ledger, finding, modules};
}

}  // namespace trainline::exporter
