#include "files/store/mapped_constants_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <fstream>
#include <memory>
#include <random>
#include <set>
#include <thread>

#include "base/crc.h"
#include "base/descriptor.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemoryName = "trainline-constants";
constexpr int kSeals = F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW;
constexpr Duration kLookEvery = 5ms;

// The digest is in the name, so no process changes a file once it has it.
fs::path path_of(const fs::path& folder, const PieceKey& key, Digest digest) {
  return folder / run_folder_name(key.range.run) /
         fmt::format("constants{:02}-{}-{:08x}", key.part.index, digest.size, digest.crc);
}

fs::path claim_of(fs::path constants) { return constants += ".claim"; }

// It names the descriptor by which a process has those constants in memory.
fs::path note_of(const fs::path& constants) {
  return constants.parent_path() / ("memory-of-" + constants.filename().string());
}

// Empty unless the memory can no longer change, and has these very bytes. They keep it open.
Bytes map_sealed(const std::shared_ptr<Descriptor>& memory, Digest digest) {
  const std::size_t size = digest.size;
  const int seals = ::fcntl(memory->get(), F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals ||
      ::lseek(memory->get(), 0, SEEK_END) != static_cast<off_t>(size)) {
    return {};
  }
  void* mapping = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, memory->get(), 0);
  if (mapping == MAP_FAILED) return {};
  const auto release = [size, memory](std::byte* data) { ::munmap(data, size); };
  const Bytes bytes{{static_cast<std::byte*>(mapping), release}, size};
  return crc32c(bytes.span()) == digest.crc ? bytes : Bytes{};
}

std::shared_ptr<Descriptor> adopt(int descriptor) {
  return descriptor < 0 ? nullptr : std::make_shared<Descriptor>(descriptor, "open");
}

// The note may be of a process that has ended, or of another host's.
Bytes map_noted(const fs::path& path, Digest digest) {
  std::string noted;
  std::ifstream(note_of(path)) >> noted;
  std::error_code gone;
  if (!fs::read_symlink(noted, gone).native().starts_with(fmt::format("/memfd:{}", kMemoryName))) {
    return {};
  }
  const auto memory = adopt(::open(noted.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return memory ? map_sealed(memory, digest) : Bytes{};
}

// Null unless the file has `size` bytes that can be read.
std::shared_ptr<Descriptor> copy_to_memory(const Descriptor& file, std::size_t size) {
  auto memory = adopt(::memfd_create(kMemoryName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory) return nullptr;
  for (std::size_t left = size; left != 0;) {
    const ssize_t sent = ::sendfile(memory->get(), file.get(), nullptr, left);
    if (sent <= 0) return nullptr;
    left -= static_cast<std::size_t>(sent);
  }
  return ::fcntl(memory->get(), F_ADD_SEALS, kSeals) == 0 ? memory : nullptr;
}

// No fsync: what a power cut spoils fails its checksum.
bool write_file(const fs::path& path, std::string_view text) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  const fs::path part = fs::path(path) += fmt::format(".{:08x}.part", std::random_device()());
  std::ofstream out(part, std::ios::binary);
  out << text;
  out.close();
  if (out) fs::rename(part, path, error);
  if (out && !error) return true;
  fs::remove(part, error);
  return false;
}

// False once it has the lock, or must do without.
bool has_waited_for_lock(const Descriptor& file, std::chrono::steady_clock::time_point deadline) {
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return false;
  std::this_thread::sleep_for(kLookEvery);
  return std::chrono::steady_clock::now() < deadline;
}

// The file itself is never mapped: its pages could be read from the disk again, unchecked.
// Builders that start together take turns, so that the first one's copy serves them all.
Bytes load(const fs::path& path, Digest digest, Duration patience) {
  const auto file = adopt(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + patience;
  do {
    if (Bytes shared = map_noted(path, digest); !shared.empty() || !file) return shared;
  } while (has_waited_for_lock(*file, deadline));
  if (Bytes shared = map_noted(path, digest); !shared.empty()) return shared;
  std::error_code ignored;
  fs::remove(note_of(path), ignored);  // Or it could name the descriptor that is about to be made.
  const auto memory = copy_to_memory(*file, digest.size);
  Bytes copy = memory ? map_sealed(memory, digest) : Bytes{};
  if (copy.empty()) return {};
  // One that ran out of patience may have been overtaken.
  if (Bytes shared = map_noted(path, digest); !shared.empty()) return shared;
  const fs::path process = fs::read_symlink("/proc/self", ignored);
  write_file(note_of(path), fmt::format("/proc/{}/fd/{}", process.native(), memory->get()));
  return copy;
}

}  // namespace

MappedConstantsCache::MappedConstantsCache(fs::path folder, Duration patience)
    : folder_(std::move(folder)), patience_(patience) {}

std::optional<Bytes> MappedConstantsCache::find(const PieceKey& key, Digest digest) {
  Bytes loaded = load(path_of(folder_, key, digest), digest, patience_);
  if (!loaded.empty()) return loaded;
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
  if (!write_file(path, constants.bytes.text())) {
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
