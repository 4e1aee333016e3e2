#include "salvage/salvage.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <stdexcept>
#include <utility>

#include "catalog/run_sums.h"
#include "catalog/tracks.h"
#include "client/error.h"
#include "files/folders/archive_label.h"
#include "files/folders/manifest.h"
#include "files/names.h"
#include "salvage/folder_host.h"
#include "salvage/reckoning.h"
#include "salvage/run_from_files.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// For files that were written with no catalog, so that whoever has one writes them anew.
constexpr std::uint32_t kUnknownLabels = UINT32_MAX;

Placement sealed_placement(const RunSettings& settings) {
  Placement placement{.version = 1};
  placement.nodes = placement.holding = StorageSet::first(settings.storage);
  placement.sealed = true;
  return placement;
}

// As `run` began, and ended before its first train.
Run without_trains(const Run& run) {
  Run empty{.id = run.id, .settings = run.settings, .first = run.first, .last = run.first - 1};
  empty.missing_by_module.resize(run.settings.shape.modules);
  empty.constants.resize(run.settings.dark ? run.settings.shape.modules : 0);
  empty.undecided = empty.unread = run.first;
  empty.newest_decided = run.first - 1;
  empty.tunings = run.tunings;
  empty.uid = run.uid;
  return empty;
}

// A catalog has a run only with all its tracks. Each is salvaged by itself, so the rest are empty.
std::map<RunId, Run> group_of(const Run& salvaged) {
  Run run = salvaged;
  run.settings.tracks = 0;  // Its manifest must not promise a track that has left no file.
  if (is_track(salvaged.id)) {
    run = without_trains(salvaged);
    run.id = main_of(salvaged.id);
    run.settings.source.reset();
    run.settings.shape.detector = {};
    run.deleted = salvaged.deleted;
    run.settings.tracks = static_cast<std::uint8_t>(track_index(salvaged.id) + 1);
  }
  const SourceSpec unknown{.name = "UNKNOWN:output", .arrays = {{.key = "data.unknown"}}};
  std::map<RunId, Run> runs{{run.id, run}, {salvaged.id, salvaged}};
  for (const RunId id : track_ids(run)) {
    runs.try_emplace(id, make_track(without_trains(run), track_index(id), unknown));
  }
  return runs;
}

// Makes up the catalog of a hall that has just what the folders have of one run, and fetches that.
class RunSalvage {
 public:
  RunSalvage(const FoundRuns& all, const FoundRun& found, const Watcher& watcher,
             SalvagedRun& report)
      : all_(all),
        found_(found),
        watcher_(watcher),
        report_(report),
        copies_(all.copies_with(found)),
        pieces_(found, report.fetched.losses) {}

  [[nodiscard]] bool has_trains() const { return !pieces_.ranges().empty(); }

  void perform() {
    check_files();
    copies_.empty() ? describe_from_files() : describe_from_catalog();
    if (is_track(run_.id)) report_.source = source_name_of(run_.settings);
    const std::optional<TrainId> newest = find_newest();
    require_one_run(newest);
    run_.last = std::max(run_.last, newest);
    reckon_ranges();
    // The ledger of a source that sent nothing is all that it adds to its run.
    const bool was_silent =
        is_track(run_.id) && report_.fetched.losses.empty() && report_.fetched.notes.empty();
    if (was_silent || run_.tally.lost != run_.tally.total()) fetch();
  }

 private:
  void check_files() {
    for (const RangeKey range : pieces_.ranges()) {
      heed_interruption();
      pieces_.check(range);
    }
  }

  std::optional<TrainId> find_newest() {
    std::optional<TrainId> newest;
    for (const RangeKey range : pieces_.ranges()) {
      heed_interruption();
      newest = std::max(newest, newest_train(run_, range, known_, pieces_));
    }
    return newest;
  }

  // Without labels, only their trains tell the files of two halls apart.
  void require_one_run(std::optional<TrainId> newest) {
    const RunLabel label = label_of({}, run_);
    const auto is_own = [&](RangeKey range) {
      return std::ranges::all_of(pieces_.list(range),
                                 [&](const PieceInfo& it) { return label.fits(it.key); });
    };
    const std::vector<RangeKey> ranges = pieces_.ranges();
    if (newest < run_.range_first(ranges.back().index + 1) &&
        (found_.label || std::ranges::all_of(ranges, is_own))) {
      return;
    }
    throw std::runtime_error("its files are of several halls, so salvage each hall by itself");
  }

  void heed_interruption() const {
    if (watcher_.cancelled && watcher_.cancelled()) {
      throw ClientError(ClientError::Kind::unknown, "interrupted");
    }
  }

  void describe_from_catalog() {
    const Run& listed = *copies_.front()->find(found_.id);
    run_ = without_trains(listed);
    run_.scan = listed.scan;
    for (const Catalog* copy : copies_) {
      known_.push_back(copy->find(found_.id));
      run_.last = std::max(*run_.last, known_.back()->newest_decided);
    }
    if (!run_.settings.needs_constants()) return;
    const Run& dark = *copies_.front()->find(run_.settings.dark_run);
    dark_ = without_trains(dark);
    dark_->constants = dark.constants;
    for (const FoundRun& it : all_.runs) {
      if (it.id == dark.id && it.label && it.label->run == dark.uid) open_constants(it);
    }
  }

  void describe_from_files() {
    const DescribedRun described = run_from_files(found_, pieces_);
    run_ = without_trains(described.run);
    if (!has_files_with_known_labels()) run_.settings.labels.edits = kUnknownLabels;
    report_.fetched.notes.push_back(fmt::format(
        "No copy of the catalog has run {}, so its files lack its labels, steps, geometry and "
        "results.",
        run_number(run_.id)));
    if (!run_.settings.needs_constants()) return;
    Run dark{.id = run_.settings.dark_run, .settings = run_.settings, .first = run_.first};
    dark.settings.dark = true;
    // Only imported constants of a further detector are a run of their own.
    dark.settings.imported = is_track(run_.id) && !is_track(dark.id);
    dark_ = without_trains(dark);
    const auto& crcs = described.constants_crcs;
    dark_->uid = run_uid(dark.id, crcs.begin()->second, {});
    for (const auto& [module, crc] : crcs) {
      if (module < dark_->constants.size()) dark_->constants[module].digest.crc = crc;
    }
    const auto is_named = [&](const PieceInfo& it) { return crcs.contains(it.key.part.index); };
    const auto fits = [&](const PieceInfo& it) {
      return is_named(it) && crcs.at(it.key.part.index) == it.digest.crc;
    };
    for (const FoundRun& it : all_.runs) {
      if (it.id != dark.id) continue;
      const std::vector<PieceInfo> stored = open_constants(it);
      if (std::ranges::none_of(stored, fits)) continue;
      for (const PieceInfo& info : stored) {
        const unsigned module = info.key.part.index;
        if (module < dark_->constants.size() && (fits(info) || !is_named(info))) {
          dark_->constants[module].digest = info.digest;
        }
      }
      if (it.label) dark_->uid = it.label->run;
      return;
    }
  }

  [[nodiscard]] bool has_files_with_known_labels() const {
    const Manifest there = read_manifest(report_.folder, found_.id).value_or(Manifest{});
    return std::ranges::any_of(there.batches | std::views::values, [](const Manifest::Batch& it) {
      return it.files && it.kind != Manifest::Batch::Kind::constants &&
             it.label_edits != kUnknownLabels;
    });
  }

  std::vector<PieceInfo> open_constants(const FoundRun& dark) {
    const RangeKey range{dark.id, RangeKey::kConstants};
    constants_.emplace(dark, report_.fetched.losses).check(range);
    return constants_->list(range);
  }

  void reckon_ranges() {
    std::uint64_t unknown = 0;
    std::uint64_t freed = 0;
    for (RangeKey range{run_.id, 0}; run_.range_first(range.index) <= *run_.last; ++range.index) {
      heed_interruption();
      Reckoning reckoning = reckon(run_, range, known_, pieces_);
      report_.unconfirmed_trains += reckoning.unconfirmed;
      report_.damaged_trains += reckoning.damaged;
      unknown += reckoning.unknown;
      freed += reckoning.freed;
      add(range, std::move(reckoning));
    }
    report_.tally = run_.tally;
    const auto tell = [](auto& list, std::uint64_t trains, std::string_view what) {
      if (trains != 0) list.push_back(fmt::format("{} of its trains {}", trains, what));
    };
    tell(report_.fetched.losses, report_.damaged_trains,
         "were saved with more modules than these folders can give");
    tell(report_.fetched.losses, unknown,
         "have no verdict in these folders, and lack some or all of their modules");
    tell(report_.fetched.notes, freed, "had been freed, and are only in the archive.");
  }

  void add(RangeKey range, Reckoning reckoning) {
    run_.newest_decided = run_.range_last(range.index);
    run_.undecided = run_.newest_decided + run_.step();
    if (!reckoning.readings.empty()) run_.unread = run_.undecided;
    const std::uint64_t bytes_before = run_.stored_bytes;
    for (const Verdict& verdict : reckoning.verdicts) count(run_, verdict);
    bytes_from_[run_.range_first(range.index)] = run_.stored_bytes - bytes_before;
    Placement& placement = run_.placements[range.index] = sealed_placement(run_.settings);
    if (reckoning.stored_as) {
      placement.ledger = *reckoning.stored_as;
      return;
    }
    for (const Verdict& verdict : reckoning.verdicts) {
      run_.verdicts[verdict.train + verdict.live().front().offset * run_.step()] = verdict;
    }
    for (Readings& readings : reckoning.readings)
      std::swap(run_.readings[readings.first], readings);
  }

  std::optional<Piece> read(const PieceKey& key) {
    if (is_of_train(key.part)) return pieces_.read(key);
    if (key.range.run == run_.id) {
      return pieces_.read(key, run_.placements.at(key.range.index).ledger);
    }
    if (!constants_) return std::nullopt;
    return constants_->read(key, dark_->constants.at(key.part.index).digest);
  }

  // A fetch keeps the frames that its folder has, and renews the rest from the catalog. A salvage
  // may know more or less than whoever wrote them. So it only adds to what it would write itself.
  void require_same_files() const {
    const std::optional<Manifest> there = read_manifest(report_.folder, run_.id);
    if (!there) return;
    const auto is_same = [this](const Manifest::Batch& batch) {
      using Kind = Manifest::Batch::Kind;
      if (!batch.files || batch.kind == Kind::constants) return true;
      const bool has_other_labels =
          batch.label_edits != kUnknownLabels && batch.label_edits != run_.settings.labels.edits;
      if (batch.sequence >= Manifest::Batch::kFirstShort || has_other_labels ||
          batch.last > run_.last) {
        return false;
      }
      if (batch.kind != Kind::frames) return batch.last == run_.last;
      std::uint64_t bytes = 0;
      for (auto it = bytes_from_.lower_bound(batch.first);
           it != bytes_from_.end() && it->first <= batch.last; ++it) {
        bytes += it->second;
      }
      return bytes == batch.stored_bytes;
    };
    if (std::ranges::all_of(there->batches | std::views::values, is_same)) return;
    throw std::runtime_error(report_.folder.string() +
                             " already has other trains or labels, so choose another folder");
  }

  void fetch() {
    FolderHall hall{.list = [this](RangeKey range) { return pieces_.list(range); },
                    .read = [this](const PieceKey& key) { return read(key); }};
    hall.catalog.index = 1;
    hall.catalog.hall = found_.label.value_or(RunLabel{}).hall;
    hall.catalog.newest_run = main_of(run_.id);
    hall.catalog.runs = group_of(run_);
    if (dark_) {
      dark_->placements[RangeKey::kConstants] = sealed_placement(dark_->settings);
      hall.catalog.runs.merge(group_of(*dark_));
    }
    require_same_files();
    FetchReport fetched = fetch_from(hall, run_.id, report_.folder, watcher_);
    for (const auto list : {&FetchReport::losses, &FetchReport::notes}) {
      std::ranges::copy(report_.fetched.*list, std::back_inserter(fetched.*list));
    }
    report_.fetched = std::move(fetched);
  }

  const FoundRuns& all_;
  const FoundRun& found_;
  const Watcher& watcher_;
  SalvagedRun& report_;
  std::vector<const Catalog*> copies_;
  std::vector<const Run*> known_;  // In each of those.
  StoredPieces pieces_;
  Run run_;
  std::map<TrainId, std::uint64_t> bytes_from_;  // Of each range, by its first train.
  std::optional<Run> dark_;
  std::optional<StoredPieces> constants_;
};

// Without a catalog, a track goes with the last run of its hall and number that began before it.
RunUid uid_of_its_run(const FoundRuns& all, const FoundRun& found) {
  const RunLabel own = found.label.value_or(RunLabel{});
  if (!is_track(found.id)) return own.run;
  if (const auto copies = all.copies_with(found); !copies.empty()) {
    return copies.front()->find(main_of(found.id))->uid;
  }
  RunLabel best{.run = own.run};
  for (const FoundRun& run : all.runs) {
    if (run.id == main_of(found.id) && run.label && run.label->hall == own.hall &&
        best.first <= run.label->first && run.label->first <= own.first) {
      best = *run.label;
    }
  }
  return best.run;
}

void require_apart(const FoundRuns& found, const fs::path& to) {
  const fs::path target = fs::weakly_canonical(fs::absolute(to) / "run");
  for (fs::path above = target; above.has_relative_path();) {
    above = above.parent_path();
    if (!is_an_archive(above)) continue;
    throw ClientError(ClientError::Kind::bad_request,
                      above.string() + " is an archive, which only its hall may write");
  }
  for (const FoundRun& run : found.runs) {
    for (const fs::path& folder : run.folders) {
      const fs::path runs = folder.parent_path();
      const fs::path kept = runs.filename() == "runs" ? runs.parent_path() : folder;
      if (target.parent_path() == runs || std::ranges::mismatch(kept, target).in1 == kept.end()) {
        throw ClientError(ClientError::Kind::bad_request,
                          fmt::format("writing to {} would change the storage folder {}",
                                      to.string(), kept.string()));
      }
    }
  }
}

}  // namespace

std::vector<std::string> salvage(std::span<const fs::path> folders, const fs::path& to,
                                 const Watcher& watcher,
                                 const std::function<void(const SalvagedRun&)>& on_run) {
  const FoundRuns found(folders);
  require_apart(found, to);
  std::map<RunId, RunUid> first_uids;
  std::vector<std::reference_wrapper<const FoundRun>> in_order(found.runs.begin(),
                                                               found.runs.end());
  std::ranges::stable_sort(in_order, {}, [](const FoundRun& it) {
    return std::pair(run_number(it.id), is_track(it.id));
  });
  for (const FoundRun& run : in_order) {
    SalvagedRun report{run.id, to / run_folder_name(main_of(run.id))};
    if (is_track(run.id)) report.source = track_tag(run.id);
    RunSalvage work(found, run, watcher, report);
    if (!work.has_trains() && run.saved_trains != 0) {
      report.fetched.losses.push_back(fmt::format(
          "{} of its trains were saved, but these folders have no file of them", run.saved_trains));
    }
    if (!work.has_trains() && report.fetched.losses.empty()) continue;
    const RunUid uid = uid_of_its_run(found, run);
    if (first_uids.try_emplace(main_of(run.id), uid).first->second != uid) {
      report.folder += "-" + in_hex(uid);
    }
    try {
      if (work.has_trains()) work.perform();
    } catch (const std::runtime_error& error) {
      if (watcher.cancelled && watcher.cancelled()) throw;
      report.fetched.losses.emplace_back(error.what());
    }
    on_run(report);
  }
  return found.problems;
}

}  // namespace trainline
