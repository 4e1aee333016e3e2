#include "config/fingerprint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <sstream>

namespace trainline {
namespace {

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// The time of birth tells a new folder from a deleted one whose inode it was given.
std::uint64_t hash_of_folder(const std::filesystem::path& folder) {
  struct statx found {};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) return 0;
  return hash_of(fmt::format("{} {} {} {} {}", found.stx_dev_major, found.stx_dev_minor,
                             found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec));
}

}  // namespace

HallFingerprint HallFingerprint::of(const Config& config) {
  return {hash_of(config.hall.id), hash_of((config.hall.data_dir / "").native()),
          hash_of_folder(config.hall.data_dir)};
}

std::string HallFingerprint::text() const {
  return fmt::format("{:x}_{:x}_{:x}", id, path, folder);
}

std::optional<HallFingerprint> HallFingerprint::parse(std::string_view text) {
  std::istringstream in{std::string(text)};
  HallFingerprint parsed;
  char gap = 0;
  in >> std::hex >> parsed.id >> gap >> parsed.path >> gap >> parsed.folder;
  return in ? std::optional(parsed) : std::nullopt;
}

ExpectedHall::ExpectedHall(const Config& config, NodeId peer)
    : own_(HallFingerprint::of(config)), file_(config.file) {
  // The peer's folder may be a mount that hangs. A listing does not enter it, as a look-up would.
  const std::filesystem::path folder = config.node_dir(peer);
  std::error_code unreadable;
  for (std::filesystem::directory_iterator next(folder.parent_path(), unreadable), end;
       !unreadable && next != end; next.increment(unreadable)) {
    if (next->path().filename() == folder.filename()) peer_folder_ = folder;
  }
}

std::string ExpectedHall::objection_to(const HallFingerprint& theirs) const {
  if (theirs.path == own_.path || (own_.folder != 0 && theirs.folder == own_.folder)) return {};
  // A configuration with no data of its own is a copy of the hall's if its ID says so.
  const bool has_id = own_.id != hash_of("");
  if (peer_folder_.empty() && has_id && theirs.id == own_.id) return {};
  std::string sign =
      has_id ? "it has another hall.id" : "it has another data_dir, and this file has no hall.id";
  if (!peer_folder_.empty()) sign = "it does not store in " + peer_folder_.parent_path().string();
  return fmt::format(
      "{}: {}; use that hall's own configuration file, or change hall.base_port in {}",
      kAnotherHall, sign, file_.string());
}

}  // namespace trainline
