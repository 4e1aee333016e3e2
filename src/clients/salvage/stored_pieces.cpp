#include "salvage/stored_pieces.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <set>
#include <stdexcept>
#include <thread>

#include "files/names.h"
#include "files/store/file_owner.h"
#include "files/store/label_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostCheckedAtOnce = 8;
constexpr std::size_t kMostIndexes = 1024;

}  // namespace

StoredPieces::StoredPieces(const FoundRun& run, std::vector<std::string>& problems)
    : label_(run.label), problems_(problems) {
  for (const fs::path& folder : run.folders) {
    try {
      for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
        const std::string name = entry.path().filename();
        const auto key = parse_file_name(run.id, name.substr(0, name.find(".aside-")));
        if (key) files_[*key].push_back({entry.path()});
      }
    } catch (const fs::filesystem_error& error) {
      problems_.emplace_back(error.what());
    }
  }
}

std::vector<RangeKey> StoredPieces::ranges() const {
  std::set<RangeKey> ranges;
  for (const FileKey& key : files_ | std::views::keys) {
    if (!key.range.is_constants()) ranges.insert(key.range);
  }
  return {ranges.begin(), ranges.end()};
}

std::optional<std::pair<fs::path, Seal>> StoredPieces::hdf5_file(RangeKey range,
                                                                 ModuleSet but) const {
  for (auto it = files_.lower_bound({range, {}}); it != files_.end() && it->first.range == range;
       ++it) {
    if (but.contains(it->first.part.index)) continue;
    for (const File& file : it->second) {
      if (file.intact && file.intact->empty()) continue;
      const DiskFile opened(file.path, DiskFile::Mode::read_only);
      std::optional<Seal> seal = read_seal(opened, it->first);
      if (seal && seal->processing && !find_damage(opened, *seal, seal->log())) {
        return std::pair(file.path, std::move(*seal));
      }
    }
  }
  return std::nullopt;
}

void StoredPieces::check(RangeKey range) {
  std::vector<std::pair<FileKey, File*>> unchecked;
  for (auto it = files_.lower_bound({range, {}}); it != files_.end() && it->first.range == range;
       ++it) {
    for (File& file : it->second) {
      if (!std::exchange(file.is_checked, true)) unchecked.emplace_back(it->first, &file);
    }
  }
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(kMostCheckedAtOnce, unchecked.size())) {
    threads.emplace_back([&] {
      for (std::size_t own = next++; own < unchecked.size(); own = next++) {
        check(unchecked[own].first, *unchecked[own].second);
      }
    });
  }
}

void StoredPieces::check(FileKey key, File& file) try {
  if (!stamp_of(file.path)) return;
  const DiskFile opened(file.path, DiskFile::Mode::read_only);
  const Log log = scan_log(opened, key, opened.stamp().size);
  if ((label_ && names_another_run(opened, *label_)) || has_trains_of_another(log, label_)) {
    throw std::runtime_error(file.path.string() +
                             " is of another run with this number, so salvage it by itself");
  }
  std::vector<Seal::Entry> intact;
  for (const Record& record : log.records | std::views::values) {
    intact.push_back(record.entry());
  }
  const std::optional<Seal> seal = read_seal(opened, key);
  file.intact = seal && seal->entries == intact ? std::nullopt : std::optional(std::move(intact));

  const std::scoped_lock lock(mutex_);
  for (const Record& record : log.records | std::views::values) {
    if (!record.index) continue;
    for (const Chunk& chunk : record.index->chunks) {
      if (!chunk.pulse || chunk.position >= kMostPulses) continue;
      if (pulses_.size() <= chunk.position) pulses_.resize(chunk.position + 1);
      pulses_[chunk.position] = *chunk.pulse;
    }
  }
} catch (const std::runtime_error& error) {
  const std::scoped_lock lock(mutex_);
  problems_.emplace_back(error.what());
}

std::shared_ptr<const StoredPieces::Index> StoredPieces::index_of(FileKey key) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = indexes_.find(key); known != indexes_.end()) return known->second;
  auto index = std::make_shared<Index>();
  if (!files_.contains(key)) return index;
  for (const File& file : files_.at(key)) {
    const auto listed = [&] {
      return read_seal({file.path, DiskFile::Mode::read_only}, key).value_or(Seal{}).entries;
    };
    for (const Seal::Entry& entry : file.intact ? *file.intact : listed()) {
      index->emplace(entry.info.key, Place{&file, entry});
    }
  }
  if (indexes_.size() == kMostIndexes) indexes_.clear();
  return indexes_[key] = index;
}

std::vector<PieceInfo> StoredPieces::list(RangeKey range) {
  std::set<PieceInfo> pieces;
  for (auto it = files_.lower_bound({range, {}}); it != files_.end() && it->first.range == range;
       ++it) {
    const std::shared_ptr<const Index> index = index_of(it->first);
    for (const Place& place : *index | std::views::values) pieces.insert(place.entry.info);
  }
  return {pieces.begin(), pieces.end()};
}

std::optional<Piece> StoredPieces::read(const PieceKey& key, std::optional<Digest> digest) {
  const std::shared_ptr<const Index> index = index_of(file_of(key));
  for (auto [it, end] = index->equal_range(key); it != end; ++it) {
    const auto& [file, entry] = it->second;
    if (digest && digest != entry.info.digest) continue;
    const DiskFile opened(file->path, DiskFile::Mode::read_only);
    if (auto piece = read_record(opened, entry.piece_offset(), entry.info)) return piece;
  }
  return std::nullopt;
}

}  // namespace trainline
