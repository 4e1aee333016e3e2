#include "etcd/member_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <random>
#include <system_error>

#include "base/descriptor.h"

namespace trainline::etcd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kProgress =
    "progress";                              // Inside the member's data, so that it moves with it.
constexpr const char* kAddress = "address";  // Likewise.
constexpr const char* kVoters = "voters";    // Likewise.
constexpr const char* kPrevious = "previous-member";
constexpr const char* kUnmeasured = "member-before-upgrade";

void flush(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str());
  if (fsync(file.get()) != 0)
    throw std::system_error(errno, std::generic_category(), path.string());
}

// Zero or empty if there is no such note.
template <class Value = std::uint64_t>
Value read_note(const fs::path& path) {
  Value value{};
  std::ifstream note(path);
  if (note.is_open() ? (note >> std::hex >> value).bad() : errno != ENOENT) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  return value;
}

void write_note(const fs::path& path, const auto& value) {
  const fs::path draft = path.string() + ".new";
  if (!(std::ofstream(draft) << std::hex << value << std::endl)) {
    throw std::system_error(errno, std::generic_category(), draft.string());
  }
  flush(draft);
  fs::rename(draft, path);
  flush(path.parent_path());
}

// Release 0.3.1 noted no address. But etcd's store has each member as JSON, and the ticket is in
// its name. Pages that are no longer in use may add earlier addresses.
std::set<std::string> addresses_in_store(const fs::path& store, const std::string& ticket) {
  constexpr std::string_view kBefore = R"("peerURLs":[")";
  std::ifstream file(store, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  std::set<std::string> urls;
  for (auto at = bytes.find(kBefore); at != std::string::npos; at = bytes.find(kBefore, at)) {
    at += kBefore.size();
    const std::string_view member = std::string_view(bytes).substr(at, bytes.find('}', at) - at);
    if (member.find("." + ticket) != std::string::npos) {
      urls.emplace(member.substr(0, member.find('"')));
    }
  }
  return urls;
}

}  // namespace

MemberDisk::MemberDisk(fs::path folder)
    : folder_(std::move(folder)),
      cluster_(read_note(folder_ / "cluster")),
      generation_(read_note(folder_ / "generation")) {
  fs::create_directories(folder_);
  fs::permissions(folder_, fs::perms::owner_all);
  if (const std::uint64_t ticket = read_note(folder_ / "ticket"); ticket != 0) {
    ticket_ = fmt::format("{:x}", ticket);
  } else {
    draw_ticket();
    flush(folder_.parent_path());
  }
  if (fs::exists(folder_ / kPrevious)) set_aside_ = read_note(folder_ / kPrevious / kProgress);
  if (addresses().empty()) {
    unnoted_addresses_ = addresses_in_store(folder_ / "member" / "snap" / "db", ticket_);
  }
}

void MemberDisk::draw_ticket() {
  std::random_device random;
  const auto ticket = std::uniform_int_distribution<std::uint64_t>(1)(random);
  write_note(folder_ / "ticket", ticket);
  ticket_ = fmt::format("{:x}", ticket);
}

// A folder that has merely been emptied is still this node's.
bool MemberDisk::is_same_folder() const {
  const std::uint64_t found = read_note(folder_ / "ticket");
  return found == 0 || fmt::format("{:x}", found) == ticket_;
}

void MemberDisk::require_same_folder() const {
  if (is_same_folder()) return;
  throw std::runtime_error(fmt::format(
      "another folder has taken the place of {}, and is left untouched; restart this node",
      folder_.string()));
}

// etcd makes this folder under another name, and renames it when it is whole.
bool MemberDisk::has_log() const {
  const fs::path wal = folder_ / "member" / "wal";
  return fs::exists(wal) && !fs::is_empty(wal);
}

void MemberDisk::note_cluster(std::uint64_t cluster) {
  if (cluster == cluster_) return;
  require_same_folder();
  write_note(folder_ / "cluster", cluster);
  cluster_ = cluster;
}

void MemberDisk::note_generation(std::uint64_t number) {
  if (number == generation_) return;
  write_note(folder_ / "generation", number);
  generation_ = number;
}

std::uint64_t MemberDisk::progress() const { return read_note(folder_ / "member" / kProgress); }

void MemberDisk::note_progress(std::uint64_t index) {
  if (!progress_.is_open() && is_same_folder()) progress_.open(folder_ / "member" / kProgress);
  progress_.clear();
  progress_.seekp(0) << fmt::format("{:016x}", index) << std::endl;
  if (set_aside_ && index >= *set_aside_ && is_same_folder()) {
    fs::remove_all(folder_ / kPrevious);
    set_aside_.reset();
  }
}

std::set<std::string> MemberDisk::addresses() const {
  const auto noted = read_note<std::string>(folder_ / "member" / kAddress);
  return noted.empty() ? unnoted_addresses_ : std::set{noted};
}

std::string MemberDisk::address() const {
  const std::set<std::string> known = addresses();
  return known.empty() ? "" : *known.begin();
}

bool MemberDisk::is_from_elsewhere(const std::string& peer_url) const {
  const std::set<std::string> known = addresses();
  return has_log() && !known.empty() && !known.contains(peer_url);
}

void MemberDisk::note_address(const std::string& peer_url) {
  unnoted_addresses_.clear();
  if (peer_url == address()) return;
  require_same_folder();
  write_note(folder_ / "member" / kAddress, peer_url);
}

unsigned MemberDisk::voters() const { return read_note<unsigned>(folder_ / "member" / kVoters); }

void MemberDisk::note_voters(unsigned count) {
  if (count == voters()) return;
  require_same_folder();
  write_note(folder_ / "member" / kVoters, count);
}

std::uint64_t MemberDisk::store_bytes() const {
  std::error_code absent;
  const std::uintmax_t size = fs::file_size(folder_ / "member" / "snap" / "db", absent);
  return absent ? 0 : size;
}

// A forced new cluster drops the end of the log, which etcd's store may have applied already. Until
// the first snapshot, new members replay the log instead of copying the store, and would differ
// from the survivor for ever. So the survivor replays it too.
void MemberDisk::prepare_to_be_copied() {
  // By the clock, because an old disk does not know of the survivals since its time.
  note_generation(std::max(generation_ + 1, static_cast<std::uint64_t>(std::time(nullptr))));
  note_voters(1);
  const fs::path snapshots = folder_ / "member" / "snap";
  if (!fs::exists(snapshots / "db")) return;
  for (const fs::path& file : fs::directory_iterator(snapshots)) {
    if (file.extension() == ".snap") return;
  }
  fs::rename(snapshots / "db", folder_ / "store-before-survival");
  flush(snapshots);
}

void MemberDisk::remove_sole_survivor_mark() {
  if (fs::remove(sole_survivor_mark())) flush(folder_);
}

fs::path MemberDisk::keep_data_as(const std::string& name) {
  fs::path kept = folder_ / name;
  while (fs::exists(kept)) kept += "+";
  fs::rename(folder_ / "member", kept);
  return kept;
}

void MemberDisk::give_up_log() {
  require_same_folder();
  unnoted_addresses_.clear();
  draw_ticket();  // Or it could take its old member's seat as a founder, with an empty log.
  progress_.close();
  spdlog::warn("etcd: this disk's data is kept in {}", keep_data_as("member-given-up").string());
  flush(folder_);
  note_cluster(0);
  note_generation(0);
}

void MemberDisk::clear_for(std::uint64_t cluster, std::uint64_t generation) {
  require_same_folder();
  const fs::path data = folder_ / "member";
  const fs::path discarded = folder_ / "discarded";
  const fs::path previous = folder_ / kPrevious;
  fs::remove_all(discarded);
  progress_.close();
  if (has_log() && cluster_ != 0 && cluster_ != cluster) {
    const fs::path kept = keep_data_as(fmt::format("member-of-{:x}", cluster_));
    spdlog::error("etcd: the others are in another cluster; this disk's data is kept in {}",
                  kept.string());
  } else if (has_log() && progress() == 0 && !fs::exists(previous) &&
             !fs::exists(folder_ / kUnmeasured)) {
    // Release 0.1.0 noted no progress and made no copies, so this may be the only current catalog.
    fs::rename(data, folder_ / kUnmeasured);
  } else if (has_log() && generation > generation_) {
    // Its progress was made on another branch, so that of the new member says nothing about it.
    keep_data_as(fmt::format("member-of-generation-{:x}", generation_));
  } else if (has_log() && (!fs::exists(previous) || progress() > read_note(previous / kProgress))) {
    if (fs::exists(previous)) fs::rename(previous, discarded);
    set_aside_ = progress();
    fs::rename(data, previous);
  } else if (fs::exists(data)) {
    fs::rename(data, discarded);  // At once, so that a crash cannot leave part of a log.
  }
  flush(folder_);
  unnoted_addresses_.clear();
  note_cluster(cluster);
  note_generation(generation);
  fs::remove_all(discarded);
}

}  // namespace trainline::etcd
