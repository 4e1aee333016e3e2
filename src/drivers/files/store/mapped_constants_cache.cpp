#include "files/store/mapped_constants_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <set>

#include "base/crc.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// The digest is in the name, so a file never changes once it has it, and mappings stay true.
fs::path path_of(const fs::path& folder, const PieceKey& key, Digest digest) {
  return folder / run_folder_name(key.range.run) /
         fmt::format("constants{:02}-{}-{:08x}", key.part.index, digest.size, digest.crc);
}

fs::path claim_of(fs::path constants) { return constants += ".claim"; }

// Empty unless the file has exactly `size` bytes.
Bytes map_file(const fs::path& path, std::size_t size) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return {};
  void* mapping = ::lseek(descriptor, 0, SEEK_END) == static_cast<off_t>(size)
                      ? ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, 0)
                      : MAP_FAILED;
  ::close(descriptor);
  if (mapping == MAP_FAILED) return {};
  return {{static_cast<std::byte*>(mapping), [size](std::byte* data) { ::munmap(data, size); }},
          size};
}

// No fsync: what a power cut spoils fails its checksum.
bool write_file(const fs::path& path, const Bytes& bytes) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  const fs::path part = fs::path(path) += fmt::format(".{:08x}.part", std::random_device()());
  std::ofstream out(part, std::ios::binary);
  out << bytes.text();
  out.close();
  if (out) fs::rename(part, path, error);
  if (out && !error) return true;
  fs::remove(part, error);
  return false;
}

}  // namespace

MappedConstantsCache::MappedConstantsCache(fs::path folder, Duration patience)
    : folder_(std::move(folder)), patience_(patience) {}

std::optional<Bytes> MappedConstantsCache::find(const PieceKey& key, Digest digest) {
  Bytes mapped = map_file(path_of(folder_, key, digest), digest.size);
  if (!mapped.empty() && crc32c(mapped.span()) == digest.crc) return mapped;
  const auto own = own_.find(key);
  if (own != own_.end() && own->second.info.digest == digest) return own->second.bytes;
  return std::nullopt;
}

bool MappedConstantsCache::volunteer(const PieceKey& key, Digest digest) {
  const fs::path claim = claim_of(path_of(folder_, key, digest));
  std::error_code error;
  fs::create_directories(claim.parent_path(), error);
  const auto now = fs::file_time_type::clock::now();
  if (!fs::create_directory(claim, error)) {
    const auto claimed = fs::last_write_time(claim, error);
    // Renewing it would let a builder whose fetches keep failing shut the others out.
    if (!error && claimed == claims_[claim]) return true;
    // A claim from the future means that the clock has stepped back.
    if (!error && std::chrono::abs(now - claimed) < patience_) {
      return false;
    }
    fs::last_write_time(claim, now, error);
  }
  claims_[claim] = fs::last_write_time(claim, error);
  return true;
}

void MappedConstantsCache::put(const Piece& constants) {
  const PieceKey& key = constants.info.key;
  const Digest digest = constants.info.digest;
  const fs::path path = path_of(folder_, key, digest);
  drop_old_runs(key.range.run);
  if (!write_file(path, constants.bytes)) {
    spdlog::warn("cannot write {}; this builder keeps its own copy", path.string());
    own_[key] = constants;
  }
  std::error_code ignored;
  fs::remove(claim_of(path), ignored);
  claims_.erase(claim_of(path));
}

void MappedConstantsCache::drop_old_runs(RunId newest) {
  std::set<RunId> older;
  std::error_code error;
  for (fs::directory_iterator entry(folder_, error), end; !error && entry != end;
       entry.increment(error)) {
    const auto run = parse_run_folder_name(entry->path().filename().native());
    if (run && *run < newest) older.insert(*run);
  }
  for (const auto& [key, piece] : own_) {
    if (key.range.run < newest) older.insert(key.range.run);
  }
  if (!older.empty()) older.erase(std::prev(older.end()));
  for (const RunId run : older) fs::remove_all(folder_ / run_folder_name(run), error);
  std::erase_if(own_, [&older](const auto& own) { return older.contains(own.first.range.run); });
}

}  // namespace trainline
