#include "sim/exporter.h"

#include "catalog/exports.h"

namespace trainline::sim {
namespace {

using Kind = ExportJob::Kind;
using Finding = NoteExport::Finding;

constexpr Duration kPollEvery = 200ms;
constexpr Duration kBeginAgainAfter = 2s;
constexpr std::size_t kMostBegun = 256;

}  // namespace

void Exporter::on_tick() {
  const Instant now = host_.now();
  while (!proposals_.empty() && proposals_.begin()->first <= now) {
    mirror_.propose({proposals_.extract(proposals_.begin()).mapped()}, world_.random.below(3));
  }
  if (now < poll_at_) return;
  poll_at_ = now + kPollEvery;
  std::erase_if(begun_, [&](const auto& job) { return now - job.second > kBeginAgainAfter; });
  // The other nodes' modules are written as if those were dead.
  for (unsigned node = 0; node < std::min(config_.hall.storage, 2U); ++node) {
    const ExportPoll poll = archive_.is_there
                                ? ExportPoll{node, Archive::kId, {}, {}, config_.archive.dir}
                                : ExportPoll{node, {}, "it is gone"};
    for (unsigned index = 0; index < config_.hall.control; ++index) {
      host_.send(control_node(index), poll);
    }
  }
  if (is_reckless && archive_.is_there) free_at_random();
}

void Exporter::on_jobs(const ExportJobs& jobs) {
  for (const ExportJob& job : jobs.jobs) {
    const Run* run = mirror_.catalog().find(job.run);
    if (run == nullptr || find_export(*run, job.id) == nullptr || !archive_.is_there) continue;
    if (job.kind == Kind::close) propose(FinishExport{job.run, job.id, run->tally});
    for (const std::uint32_t index : job.ranges) begin(*run, job, index);
  }
}

void Exporter::begin(const Run& run, const ExportJob& job, std::uint32_t index) {
  const RangeKey range{run.id, index};
  if (!run.is_placed(index) || begun_.size() >= kMostBegun ||
      !begun_.try_emplace({job.kind, range, job.modules}, host_.now()).second) {
    return;
  }
  const NoteExport note{range, job.id, run.placement(index)->ledger, Finding::written, job.modules};
  reader_.ledger(
      run, index, [this, note, kind = job.kind](const std::optional<LedgerBlock>& ledger) {
        if (!ledger) return;
        kind == Kind::write ? write(note, *ledger) : inspect(note, *ledger, kind == Kind::free);
      });
}

void Exporter::write(NoteExport note, const LedgerBlock& ledger) {
  const std::shared_ptr<bool> is_whole = std::make_shared<bool>(true);
  const auto end = [this, note](const std::shared_ptr<bool>& whole, std::size_t& left) {
    if (--left == 0 && *whole && archive_.is_there) propose(note);
  };
  reader_.survey(
      note.range, false,
      [=, this](const std::shared_ptr<Survey>& survey) {
        const auto left = std::make_shared<std::size_t>(1);
        for (const Verdict& verdict : ledger) {
          std::vector<Part> wanted;
          for (const unsigned module : note.modules.members()) {
            if (!archive_.has(note.range, verdict, module)) wanted.push_back(module_part(module));
          }
          if (wanted.empty()) continue;
          ++*left;
          reader_.gather(
              survey, verdict, wanted, [=, this](const std::optional<RangeReader::Pieces>& pieces) {
                *is_whole = *is_whole && pieces && archive_.is_there;
                for (const auto& [part, piece] : *is_whole ? *pieces : RangeReader::Pieces{}) {
                  archive_.pieces.emplace(piece.info.key, digest_of(piece.bytes));
                }
                end(is_whole, *left);
              });
        }
        end(is_whole, *left);
      },
      ledger);
}

void Exporter::inspect(NoteExport note, const LedgerBlock& ledger, bool frees) {
  if (!archive_.is_there) return;
  for (const Verdict& verdict : ledger) {
    for (const unsigned module : verdict.present().members()) {
      if (!archive_.has(note.range, verdict, module)) note.modules.insert(module);
    }
  }
  note.finding = note.modules.empty() ? Finding::listed : Finding::missing;
  if (frees && note.modules.empty())
    return propose(FreeRange{note.range, note.id, note.ledger, hall_time_});
  propose(note);
}

void Exporter::free_at_random() {
  for (const auto& [id, run] : mirror_.catalog().runs()) {
    const Export* copy = export_to(run, Archive::kId);
    for (const auto& [index, placement] : run.placements) {
      if (copy == nullptr || placement.is_freed() || index == RangeKey::kConstants ||
          !world_.random.percent(15)) {
        continue;
      }
      propose(FreeRange{{id, index}, copy->id, placement.ledger, hall_time_});
    }
  }
}

void Exporter::propose(Command command) {
  const Duration delay = world_.random.percent(10) ? world_.random.between(0s, 5s) : 0s;
  proposals_.emplace(host_.now() + delay, std::move(command));
}

}  // namespace trainline::sim
