#include "files/folders/archive_label.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <nlohmann/json.hpp>

#include "base/descriptor.h"
#include "files/disk_file.h"
#include "files/whole_file.h"
#include "storage/labels.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLabel = "archive.json";
constexpr unsigned kFormat = 1;

std::pair<HallId, ArchiveId> read_label(const fs::path& path) {
  const DiskFile file(path, DiskFile::Mode::read_only);
  const Bytes text = file.read(0, file.stamp().size);
  try {
    const auto label = nlohmann::json::parse(text.text());
    const auto number = [&](const char* key) {
      return std::stoull(label.at(key).get<std::string>(), nullptr, 16);
    };
    if (label.at("trainline_archive") == kFormat && number("archive") != 0) {
      return {HallId{number("hall")}, ArchiveId{number("archive")}};
    }
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("cannot understand {}: {}", path.string(), error.what()));
  }
  throw std::runtime_error(path.string() + " was written by another version of Trainline");
}

}  // namespace

ArchiveId identify_archive(const fs::path& dir, HallId hall) {
  if (!stamp_of(dir / kLabel)) {
    throw std::runtime_error(
        fmt::format("{} has no {}; mount the archive there or, if it is a new one, run `trainline "
                    "archive init`",
                    dir.string(), kLabel));
  }
  const auto [owner, archive] = read_label(dir / kLabel);
  if (owner == hall) return archive;
  throw std::runtime_error(
      fmt::format("{} is the archive of another hall ({}; this one is {}), whose runs have the "
                  "same numbers; give this hall a folder of its own",
                  dir.string(), in_hex(owner), in_hex(hall)));
}

void make_folder_in_archive(const fs::path& folder) {
  const std::string failure = "cannot make the folder " + folder.string();
  const Descriptor dir(::open(folder.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC),
                       failure.c_str());
  if (::faccessat(dir.get(), kLabel, F_OK, 0) != 0 ||
      (::mkdirat(dir.get(), folder.filename().c_str(), 0777) != 0 && errno != EEXIST)) {
    throw std::system_error(errno, std::generic_category(), failure);
  }
}

void require_file_locks(const fs::path& dir) {
  DiskFile(dir / kLabel, DiskFile::Mode::read_only).try_lock(DiskFile::LockKind::shared);
}

bool is_an_archive(const fs::path& dir) try {
  read_label(dir / kLabel);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

bool label_archive(const fs::path& dir, HallId hall, ArchiveId archive) {
  if (!fs::is_directory(dir)) {
    throw std::runtime_error(dir.string() + " is not a folder; mount or make it first");
  }
  if (stamp_of(dir / kLabel)) {
    identify_archive(dir, hall);
    require_file_locks(dir);
    return false;
  }
  const nlohmann::ordered_json label{
      {"trainline_archive", kFormat}, {"hall", in_hex(hall)}, {"archive", in_hex(archive)}};
  write_text_file(dir / kLabel, label.dump(2) + '\n');
  require_file_locks(dir);
  return true;
}

}  // namespace trainline
