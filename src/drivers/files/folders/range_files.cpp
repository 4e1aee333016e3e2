#include "files/folders/range_files.h"

#include <algorithm>
#include <set>

#include "catalog/saved_trains.h"
#include "files/folders/manifest.h"
#include "files/names.h"
#include "files/store/seal.h"

namespace trainline {

RangeFiles::RangeFiles(const Run& run, std::uint32_t range, LedgerBlock ledger)
    : range_{run.id, range},
      processing_(run.settings.processing),
      step_(run.step()),
      detector_(run.settings.detector_in_names()),
      saved_(std::move(ledger)) {
  std::erase_if(saved_, [](const Verdict& verdict) { return saved_trains(verdict, 1).empty(); });
  if (!saved_.empty()) modules_ = ModuleSet::first(run.settings.shape.modules);
}

std::string RangeFiles::name_of(unsigned module) const {
  return visible_name({range_, module_part(module)}, processing_, detector_);
}

std::optional<std::string> RangeFiles::find_flaw(const std::filesystem::path& folder,
                                                 unsigned module, Depth depth,
                                                 const Gaps& gaps) const {
  const std::filesystem::path path = folder / name_of(module);
  const FileKey key{range_, module_part(module)};
  using Entry = std::pair<PieceKey, Digest>;
  std::vector<Entry> wanted;
  std::set<PieceKey> in_gaps;
  for (const Verdict& verdict : saved_) {
    if (!verdict.present().contains(module)) continue;
    wanted.emplace_back(verdict.key(range_, key.part), verdict.pieces[module]);
    for (const Damage::Span& gap : gaps) {
      if (!gap.modules.contains(module)) continue;
      Verdict part = verdict;
      if (narrow(part, gap.first, gap.last, step_)) in_gaps.insert(wanted.back().first);
    }
  }
  std::ranges::sort(wanted);
  const auto may_lack = [&](const Entry& it) { return in_gaps.contains(it.first); };
  if (!stamp_of(path)) {
    if (!wanted.empty() && std::ranges::all_of(wanted, may_lack)) return std::nullopt;
    return path.string() + " is missing";
  }
  const DiskFile file(path, DiskFile::Mode::read_only);
  const std::optional<Seal> seal = read_seal(file, key);
  if (!seal) return path.string() + " fails its checksum";

  std::vector<Entry> found;
  found.reserve(seal->entries.size());
  for (const Seal::Entry& entry : seal->entries) {
    found.emplace_back(entry.info.key, entry.info.digest);
  }
  std::erase_if(wanted, [&](const Entry& it) {
    return may_lack(it) && !std::ranges::binary_search(found, it);
  });
  if (found != wanted) return path.string() + " has other trains than the ledger";
  if (depth == Depth::index) return std::nullopt;
  const auto damage = find_damage(file, *seal, scan_log(file, key, seal->log_end));
  return damage ? std::optional(path.string() + ": " + *damage) : std::nullopt;
}

void RangeFiles::require_nothing_more(const std::filesystem::path& folder, unsigned module) const {
  const std::filesystem::path path = folder / name_of(module);
  if (!stamp_of(path)) return;
  const std::optional<Seal> seal =
      read_seal(DiskFile(path, DiskFile::Mode::read_only), {range_, module_part(module)});
  if (!seal) return;
  std::set<TrainId> known;
  for (const Verdict& verdict : saved_) {
    for (const PieceStretch& stretch : stretches_of(verdict, module, step_)) {
      for (TrainId train = stretch.first(); train <= stretch.last(); train = train + step_) {
        known.insert(train);
      }
    }
  }
  for (const TrainId train : seal->trains_with_frames()) {
    if (!known.contains(train)) throw FolderIsFuller(path);
  }
}

}  // namespace trainline
