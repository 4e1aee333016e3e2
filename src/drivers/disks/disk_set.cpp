#include "disks/disk_set.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "disks/disk_claim.h"
#include "disks/disk_owners.h"
#include "disks/drives.h"
#include "files/store/run_folders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Lock = std::scoped_lock<std::mutex>;

constexpr Duration kTick = 50ms;
constexpr Duration kLookEvery = 250ms;
constexpr Duration kLongestLook = 3s;
constexpr Duration kProbeEvery = 10s;
constexpr Duration kProbeInDoubtEvery = 300ms;
constexpr Duration kQuickProbe = 100ms;
// A disk hangs if another passes this many probes during one of its own. No clock is asked, so a
// pause of the process, or of all its disks, puts none out.
constexpr unsigned kOutrunsToHang = 5;
constexpr Duration kLabelAfter = 1s;  // A folder that has just lost its label may be being removed.
constexpr Duration kShortestRest = 2s;
constexpr Duration kLongestRest = 5min;
constexpr Duration kFullFor = 5s;
constexpr Duration kWarnFor = 60s;
constexpr Duration kBackUpEvery = 2s;
constexpr double kBackupBytesPerS = 1e6;
constexpr double kMuchFaster = 2;
constexpr std::uint64_t kMostKeptOneIn = 16;
constexpr const char* kMayBeTheOriginals =
    "still has files, and may belong to a hall of which this is a copy. If not, put it back in "
    "hall.disks for one start";

Instant now() { return std::chrono::steady_clock::now(); }

template <class Result>
bool is_ready(const std::future<Result>& job) {
  return job.valid() && job.wait_for(0s) == std::future_status::ready;
}

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

bool means_read_only(const std::exception& error) {
  const auto* known = dynamic_cast<const std::system_error*>(&error);
  return known != nullptr && known->code() == std::errc::read_only_file_system;
}

// The oldest move first.
bool has_any_file(const fs::path& folder) {
  const RunFolders runs(folder);
  const std::vector<RunId> all = runs.runs();
  return std::ranges::any_of(all | std::views::reverse,
                             [&runs](RunId run) { return !runs.ranges_of(run).empty(); });
}

}  // namespace

DiskSet::DiskSet(DiskOptions options)
    : options_(std::move(options)),
      home_device_(space_at(options_.home).device),
      owner_(LabelFile<DiskLabel>(options_.home).get().label),
      roll_(DiskRoll::read(options_.home)) {
  for (const fs::path& folder : options_.folders) add(folder, Duty::listed);
  add(options_.home, Duty::keeping);
  for (const DiskRoll::Entry& entry : roll_.entries) add(entry.folder, Duty::leaving);
  roll_.home = options_.home;
  follow_host_nodes();
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch(stop); });
  await_looks();
}

void DiskSet::add(const fs::path& folder, Duty duty) {
  if (std::ranges::count(disks_, folder, &Disk::folder) != 0) return;
  disks_.push_back({folder, duty, std::make_shared<LabelFile<DiskLabel>>(folder)});
  Disk& disk = disks_.back();
  if (is_home(disk)) disk.volume = std::make_shared<Volume>(index_of(disk), folder, std::nullopt);
}

void DiskSet::set_owner(const std::optional<DiskLabel>& label) {
  const Lock lock(mutex_);
  owner_ = label;
}

void DiskSet::await_looks() {
  std::unique_lock lock(mutex_);
  const Instant wanted = look_wanted_ = now();
  changed_.wait_for(lock, kLongestLook, [&] {
    return std::ranges::all_of(disks_, [&](const Disk& disk) {
      return disk.duty == Duty::left || (disk.looked >= wanted && !is_being_dealt(disk));
    });
  });
}

// ---- Watching

void DiskSet::watch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  DiskRoll written;
  Instant write_at{};
  while (!stop.stop_requested()) {
    for (Disk& disk : disks_) {
      if (disk.duty == Duty::left) continue;
      tend_look(disk, now());
      if (disk.duty != Duty::keeping) tend_probe(disk, now());
      if (keeps_backup(disk)) tend_backup(disk, now());
    }
    follow_host_nodes();
    deal();
    update_roll();
    if (roll_ != written && owner_ && owner_->node == options_.node && now() >= write_at) {
      DiskRoll roll = roll_;
      lock.unlock();
      try {
        roll.write(options_.home);
        written = std::move(roll);
      } catch (const std::exception& error) {
        spdlog::warn("cannot keep its list of disks: {}", error.what());
        write_at = now() + kProbeEvery;
      }
      lock.lock();
    }
    changed_.notify_all();
    changed_.wait_for(lock, stop, kTick, [] { return false; });
  }
}

void DiskSet::tend_look(Disk& disk, Instant now) {
  if (is_ready(disk.look)) {
    disk.looked = disk.look_began;
    try {
      const Look look = disk.look.get();
      on_sighting(disk, look.seen, look.has_files);
      note_owner(disk, look);
    } catch (const std::exception& error) {
      disk.is_own = false;
      put_out(disk, "failed", fmt::format("has failed: {}", error.what()));
    }
  }
  if (disk.look.valid()) {
    if (now - disk.look_began > kLookEvery && disk.in_use()) waited_at_ = now;
    if (now - disk.look_began > kLongestLook && !disk.in_use()) put_out(disk, "hung", "hangs");
    return;
  }
  if (disk.duty == Duty::left ||
      (now - disk.look_began < kLookEvery && disk.look_began >= look_wanted_)) {
    return;
  }
  disk.look_began = now;
  Expectation expected{.node = options_.node,
                       .mount_point = roll_.mount_point_of(disk.folder),
                       .require_mounted = options_.require_mounted,
                       .keep_private = options_.keep_private};
  if (owner_) {
    expected.hall = owner_->hall;
    expected.may_label = disk.duty == Duty::listed && owner_->node == options_.node &&
                         !disk.in_use() && (!disk.volume || now - disk.out_since > kLabelAfter);
  }
  const auto sight = [folder = disk.folder, label = disk.label, expected, home = options_.home,
                      is_new = !disk.in_use(), is_home = is_home(disk),
                      leaves = disk.duty == Duty::leaving]() -> FolderSighting {
    if (is_home) return {.space = space_at(folder)};
    if (const auto other = is_new ? running_user_of(folder, home) : std::nullopt) {
      return {FolderSighting::Kind::foreign, "is used by the node in " + other->string()};
    }
    // That other folder may also be where this node was before its data_dir moved.
    if (is_new && leaves && other_user_of(folder, home)) {
      return {FolderSighting::Kind::foreign, has_any_file(folder) ? kMayBeTheOriginals : ""};
    }
    return inspect(folder, *label, expected);
  };
  const bool may_be_empty = !is_home(disk) && duty_of(disk) == Duty::leaving &&
                            (disk.duty == Duty::leaving || !roll_.is_unused(disk.folder));
  const bool is_dealt = disk.duty == Duty::listed && owner_ && owners_.size() > 1;
  disk.look =
      threads_.start([sight, may_be_empty, expected, folder = disk.folder, label = disk.label,
                      claimants = is_dealt ? owners_ : StorageSet{}, claims = disk.is_to_be_claimed,
                      volume = disk.in_use() ? disk.volume : nullptr] {
        Look look{sight()};
        if (look.seen.kind != FolderSighting::Kind::own) return look;
        if (volume && volume->shelf.is_refused_room()) look.seen.space.free_bytes = 0;
        look.has_files =
            !may_be_empty || has_any_file(folder) || label->get().stamp != look.seen.label_stamp;
        if (claimants.empty()) return look;
        if (claims) claim_disk(folder.parent_path(), *expected.hall, expected.node);
        look.claimants = claimants;
        look.owner = owner_of_disk(folder.parent_path(), *expected.hall, claimants);
        return look;
      });
}

void DiskSet::on_sighting(Disk& disk, const FolderSighting& seen, bool has_files) {
  disk.space = seen.space;
  disk.is_own = seen.kind == FolderSighting::Kind::own;
  if (is_home(disk)) return;
  if (seen.kind == FolderSighting::Kind::missing) return put_out(disk, "missing", seen.cause);
  if (seen.kind == FolderSighting::Kind::foreign) return put_out(disk, "foreign", seen.cause);
  if (!disk.is_own) return put_out(disk, "waiting", {});
  if (disk.duty == Duty::leaving && has_files && roll_.is_inherited(disk.folder)) {
    disk.is_own = false;
    return put_out(disk, "foreign", kMayBeTheOriginals);
  }
  if (disk.in_use() && disk.volume->label_stamp != seen.label_stamp) {
    put_out(disk, "waiting", {});
  }
  if (!disk.in_use()) admit(disk, seen);
  if (disk.duty == Duty::leaving && disk.in_use() && !has_files) {
    put_out(disk, "left", {});
    disk.duty = Duty::left;
    roll_.forget(disk.id);
  }
}

void DiskSet::admit(Disk& disk, const FolderSighting& seen) {
  if (disk.volume && disk.id == seen.disk &&
      (disk.volume->calls != 0 || !disk.has_passed || now() - disk.out_since < disk.rest)) {
    return;
  }
  // Under two names, each file would seem to have a spare copy, which would be removed.
  for (Disk& other : disks_) {
    const bool is_same =
        is_home(other) ? owner_ && owner_->disk == seen.disk : other.id == seen.disk;
    if (!is_same || !other.in_use()) continue;
    if (other.duty == Duty::leaving && disk.duty == Duty::listed) {
      put_out(other, "waiting", {});
    } else {
      disk.is_own = false;
      return put_out(disk, "foreign",
                     fmt::format("has the same folder as {}, or a copy of it",
                                 other.folder.parent_path().string()));
    }
  }
  if (disk.id != seen.disk || now() - disk.out_since > 2 * kLongestRest) disk.rest = {};
  const auto was_here = [&](const DiskRoll::Entry& it) { return it.folder == disk.folder; };
  if (std::ranges::count(roll_.entries, seen.disk, &DiskRoll::Entry::disk) == 0 &&
      std::ranges::any_of(roll_.entries, was_here)) {
    disk.new_until = now() + kWarnFor;
  }
  disk.id = seen.disk;
  disk.volume = std::make_shared<Volume>(index_of(disk), disk.folder, seen.label_stamp);
  disk.probe = {};
  disk.probe_began = {};
  disk.meter = {};
  disk.backup = std::make_shared<HomeBackup>(options_.home, disk.folder);
  disk.backing_up = {};
  roll_.note_present({seen.disk, disk.folder, seen.mount_point});
  ++changes_;
  spdlog::info("uses {} (disk {})", disk.folder.string(), in_hex(seen.disk));
}

void DiskSet::put_out(Disk& disk, std::string_view state, const std::string& cause) {
  if (is_home(disk)) return;
  if (cause != disk.cause && !cause.empty()) spdlog::warn("{} {}", disk.folder.string(), cause);
  disk.state = state;
  disk.cause = cause;
  if (!disk.in_use()) return;
  disk.volume->is_out = true;
  if (state == "hung") disk.stranded = std::make_shared<StrandedFiles>(disk.folder);
  disk.rest = now() - disk.out_since > 2 * kLongestRest
                  ? kShortestRest
                  : std::clamp(2 * disk.rest, kShortestRest, kLongestRest);
  disk.out_since = now();
  disk.has_passed = false;
  ++changes_;
  update_roll();
}

void DiskSet::tend_probe(Disk& disk, Instant now) {
  if (is_ready(disk.probe)) {
    const std::shared_ptr<StrandedFiles> stranded = std::exchange(disk.stranded, nullptr);
    try {
      disk.quick_probes += disk.probe.get() < kQuickProbe ? 1 : 0;
      disk.has_passed = disk.probe_began > disk.out_since;
      if (!disk.in_use() && disk.state == "hung") disk.stranded = stranded;
      for (Disk& other : disks_) {
        if (!disk.in_use() || !other.in_use() || !other.probe.valid()) continue;
        if (++other.outrun_by[index_of(disk)] >= kOutrunsToHang) put_out(other, "hung", "hangs");
      }
    } catch (const std::exception& error) {
      disk.has_passed = false;
      put_out(disk, "failed", fmt::format("has failed: {}", error.what()));
      if (means_read_only(error)) {
        disk.stranded = stranded ? stranded : std::make_shared<StrandedFiles>(disk.folder);
      }
    }
  }
  if (disk.probe.valid()) {
    if (disk.in_use() && now - disk.probe_began > kProbeInDoubtEvery) waited_at_ = now;
    return;
  }
  const bool in_doubt = !disk.in_use() || now - waited_at_ < kProbeInDoubtEvery;
  if (!disk.is_own || now - disk.probe_began < (in_doubt ? kProbeInDoubtEvery : kProbeEvery))
    return;
  disk.probe_began = now;
  disk.outrun_by.assign(disks_.size(), 0);
  disk.probe = threads_.start([folder = disk.folder, now] {
    probe(folder);
    return trainline::now() - now;
  });
}

// A failure is left for the probes to judge.
void DiskSet::tend_backup(Disk& disk, Instant now) {
  if (is_ready(disk.backing_up)) disk.back_up_at = now + disk.backing_up.get();
  if (disk.backing_up.valid() || !disk.in_use() || now < disk.back_up_at || !owner_ ||
      owner_->node != options_.node) {
    return;
  }
  disk.backing_up =
      threads_.start([volume = disk.volume, backup = disk.backup, hall = owner_->hall] {
        try {
          const std::uint64_t bytes = volume->is_in_place() ? backup->renew(hall) : 0;
          return kBackUpEvery + from_seconds(static_cast<double>(bytes) / kBackupBytesPerS);
        } catch (const std::runtime_error&) {
          return kProbeEvery;
        }
      });
}

void DiskSet::update_roll() {
  std::vector<DiskId> present;
  for (const Disk& disk : disks_) {
    if (disk.in_use()) present.push_back(disk.id);
  }
  if (owner_) present.push_back(owner_->disk);
  roll_.note_missing_except(present, std::chrono::system_clock::now());
}

// ---- Owning

void DiskSet::follow_host_nodes() {
  const StorageSet self = StorageSet::only(options_.node);
  const StorageSet nodes = options_.host_nodes() | self;
  is_crowded_ = nodes.size() > options_.folders.size();
  const StorageSet owners = is_crowded_ ? self : nodes;
  if (std::exchange(owners_, owners) == owners) return;
  has_its_share_ = false;
  ++changes_;
}

void DiskSet::note_owner(Disk& disk, const Look& look) {
  if (disk.duty != Duty::listed || !disk.in_use()) return;
  const Duty before = duty_of(disk);
  disk.claimants = look.claimants;
  if (std::exchange(disk.owner, look.owner) != look.owner && look.owner) {
    spdlog::info("{} is {}'s", disk.folder.parent_path().string(),
                 node_name(storage_node(*look.owner)));
  }
  if (duty_of(disk) != before) ++changes_;
  if (!look.has_files) roll_.note_unused(disk.id, true);
}

// Each node works out the same deal from the same claims, and then claims what it is due.
// Nodes with different lists of disks must not take one from each other by turns. So one that has
// had its share takes another's only if it has no disk left.
void DiskSet::deal() {
  const std::span listed = std::span(disks_).first(options_.folders.size());
  std::vector<DiskTitle> titles;
  bool knows_all = owners_.size() > 1 && owner_ && owner_->node == options_.node;
  for (const Disk& disk : listed) {
    titles.push_back({disk.in_use(), disk.in_use() ? disk.owner : std::nullopt});
    knows_all &= disk.in_use() ? disk.claimants == owners_ : disk.state != "waiting";
  }
  if (knows_all) titles = deal_disks(std::move(titles), owners_);
  const bool may_take =
      !has_its_share_ || std::ranges::count(listed, options_.node, &Disk::owner) == 0;
  for (Disk& disk : listed) {
    const bool is_due = titles[index_of(disk)].owner == options_.node &&
                        disk.owner != options_.node && (may_take || !disk.owner);
    if (!std::exchange(disk.is_to_be_claimed, is_due) && is_due) look_wanted_ = now();
    if (disk.in_use() && may_take_files(disk)) roll_.note_unused(disk.id, false);
  }
  has_its_share_ |= knows_all && std::ranges::none_of(listed, &Disk::is_to_be_claimed);
}

std::optional<unsigned> DiskSet::owner_of(const Disk& disk) const {
  if (disk.duty != Duty::listed) return std::nullopt;
  return owners_.size() == 1 ? options_.node : disk.owner;
}

bool DiskSet::is_being_dealt(const Disk& disk) const {
  return disk.duty == Duty::listed && disk.in_use() && owners_.size() > 1 &&
         (disk.claimants.empty() || disk.is_to_be_claimed);
}

bool DiskSet::may_take_files(const Disk& disk) const {
  if (!disk.in_use()) return disk.duty == Duty::listed && disk.state == "waiting";
  return owner_of(disk) == options_.node || is_being_dealt(disk);
}

// ---- What users of the disks report

std::uint64_t DiskSet::note_waiting(const Volume& volume) {
  const Lock lock(mutex_);
  waited_at_ = now();
  std::uint64_t probes = 0;
  for (const Disk& disk : disks_) probes += index_of(disk) == volume.disk ? 0 : disk.quick_probes;
  return probes;
}

void DiskSet::note_failure(Volume& volume, std::string_view state, const std::string& cause) {
  const Lock lock(mutex_);
  if (!volume.is_out) put_out(disks_[volume.disk], state, cause);
}

void DiskSet::note_full(const Volume& volume) {
  const Lock lock(mutex_);
  disks_[volume.disk].full_until = now() + kFullFor;
}

void DiskSet::begin_write(const Volume& volume) {
  const Lock lock(mutex_);
  if (!volume.is_out) disks_[volume.disk].meter.begin(now());
}

void DiskSet::end_write(const Volume& volume, std::uint64_t bytes, bool of_trains, bool was_late) {
  const Lock lock(mutex_);
  if (volume.is_out) return;
  Disk& disk = disks_[volume.disk];
  disk.meter.end(now(), of_trains ? bytes : 0, was_late);
  disk.written_bytes += bytes;
  roll_.note_unused(disk.id, false);
  disk.space.free_bytes = less(disk.space.free_bytes, bytes);
  if (bytes != 0) std::ranges::fill(disk.outrun_by, 0);
}

// ---- Telling

// All nodes have their own folders on one disk. If that is one of several that are listed, its loss
// must be survived like theirs.
DiskSet::Duty DiskSet::duty_of(const Disk& disk) const {
  if (disk.duty == Duty::listed && owner_of(disk) != options_.node) return Duty::leaving;
  if (disk.duty != Duty::keeping) return disk.duty;
  std::set<std::uint64_t> devices;
  for (const Disk& other : disks_) {
    if (other.duty == Duty::listed && other.in_use()) devices.insert(other.space.device);
  }
  return devices.size() > 1 && devices.contains(home_device_) ? Duty::leaving : Duty::keeping;
}

// A file that went on on another disk is joined up when it is sealed, which takes room.
std::uint64_t DiskSet::kept_for_joining(const Disk& disk) const {
  return std::min(options_.file_bytes, disk.space.capacity_bytes / kMostKeptOneIn);
}

DiskOffer DiskSet::offer_of(const Disk& disk) const {
  const Instant now = trainline::now();
  DiskOffer offer{.s_per_byte = disk.meter.s_per_byte(now)};
  if (now >= disk.full_until) {
    const bool has_home = disk.space.device == home_device_;
    offer.free_bytes = less(disk.space.free_bytes,
                            has_home ? options_.keep_free_home_bytes : options_.keep_free_bytes);
  }
  offer.room_bytes =
      less(offer.free_bytes, options_.folders.size() > 1 ? kept_for_joining(disk) : 0);
  offer.is_slow = disk.meter.was_late(now) && std::ranges::any_of(disks_, [&](const Disk& other) {
                    const double time = other.in_use() ? other.meter.s_per_byte(now) : 0;
                    return time != 0 && kMuchFaster * time < offer.s_per_byte;
                  });
  return offer;
}

std::map<VolumePtr, std::shared_ptr<HomeBackup>> DiskSet::backups() {
  const Lock lock(mutex_);
  std::map<VolumePtr, std::shared_ptr<HomeBackup>> backups;
  for (const Disk& disk : disks_) {
    if (disk.in_use() && keeps_backup(disk)) backups[disk.volume] = disk.backup;
  }
  return backups;
}

std::vector<std::shared_ptr<StrandedFiles>> DiskSet::stranded() {
  const Lock lock(mutex_);
  std::vector<std::shared_ptr<StrandedFiles>> all;
  for (const Disk& disk : disks_) {
    if (disk.stranded && disk.is_own && !disk.in_use()) all.push_back(disk.stranded);
  }
  return all;
}

// Constants leave the node's own folder, since new runs on the disks depend on them. But on
// disks that nodes share, all their copies could be lost at once, so they then lie in both places.
DiskSet::View DiskSet::View::of(RangeKey range) const {
  View view = *this;
  const auto is_shared = [this](const Member& own) {
    return own.duty == Duty::listed && std::ranges::any_of(members, [&](const Member& other) {
             return other.owner && other.owner != self && share_a_drive(own.device, other.device);
           });
  };
  if (!range.is_constants()) return view;
  for (Member& member : view.members) {
    if (member.duty != Duty::keeping) continue;
    member.duty = Duty::leaving;
    if (is_crowded || std::ranges::any_of(members, is_shared)) view.lasting = member.volume;
  }
  return view;
}

DiskSet::View DiskSet::view() {
  const Lock lock(mutex_);
  View view{
      .changes = changes_, .self = options_.node, .owners = owners_, .is_crowded = is_crowded_};
  for (const Disk& disk : disks_) {
    if (!disk.in_use()) continue;
    view.members.push_back(
        {disk.volume, duty_of(disk), offer_of(disk), disk.space.device, owner_of(disk)});
  }
  return view;
}

// A small disk keeps less than a file's size for joining. The rest of that size is its tail, which
// only a file that is there already can count on: one that went on there might never be sealed.
// While none is growing, nothing says that the next files will be too large for the tails.
std::uint64_t DiskSet::room_bytes(const std::vector<VolumePtr>& heads) {
  struct Room {
    std::uint64_t bytes = 0;
    std::uint64_t tail = 0;
    unsigned heads = 0;
  };
  const Lock lock(mutex_);
  std::map<std::uint64_t, Room> by_device;
  for (const Disk& disk : disks_) {
    if (!may_take_files(disk)) continue;
    Room& room = by_device[disk.space.device];
    room.bytes = std::max(room.bytes, offer_of(disk).room_bytes);
    room.tail =
        heads.empty() ? 0 : std::min(room.bytes, options_.file_bytes - kept_for_joining(disk));
    room.heads += std::ranges::count(heads, disk.volume);
  }
  std::uint64_t bytes = 0;
  std::uint64_t longest_tail = 0;
  std::uint64_t for_each_head = UINT64_MAX;
  unsigned growing = 0;
  for (const auto& [device, room] : by_device) {
    bytes += room.bytes - room.tail;
    longest_tail = std::max(longest_tail, room.tail);
    if (room.heads == 0 || room.tail == 0) continue;
    growing += room.heads;
    for_each_head = std::min(for_each_head, room.tail / room.heads);
  }
  return bytes + (growing == 0 ? longest_tail : growing * for_each_head);
}

// That of its first disk, so that nodes which share their disks agree on it also if one has lost
// some.
std::uint64_t DiskSet::device() {
  const Lock lock(mutex_);
  const auto first =
      std::ranges::find_if(disks_, [this](const Disk& disk) { return may_take_files(disk); });
  return (first != disks_.end() ? first->space.device : home_device_) + 1;
}

DisksReport::Disk DiskSet::describe(const Disk& disk) const {
  const std::string path = disk.folder.parent_path();
  const DiskOffer offer = offer_of(disk);
  const auto told = [&](std::string_view state, std::string_view warning) {
    return DisksReport::Disk{
        .path = path,
        .state = state,
        .warning = warning.empty() ? "" : fmt::format("its disk {} {}", path, warning),
        .in_use = disk.in_use(),
        .free_bytes = disk.in_use() ? disk.space.free_bytes : 0,
        .written_bytes = disk.written_bytes,
        .owner = is_crowded_ ? std::nullopt : owner_of(disk)};
  };
  if (!disk.in_use()) {
    if (disk.cause.empty()) return told(disk.state, {});
    return told(disk.state, disk.cause + ". It is left as it is, and its share goes to the others");
  }
  if (disk.duty == Duty::leaving) {
    return told("leaving",
                "is no longer in hall.disks, but still has files. Keep it until they have moved");
  }
  if (owner_of(disk) != options_.node) return told("ok", {});
  if (offer.room_bytes == 0) return told("full", "is full, so it takes no new files");
  if (offer.is_slow) return told("slow", "is slow, so the others take more");
  return told("ok",
              now() < disk.new_until ? "was replaced or emptied, so what it had is rebuilt" : "");
}

DisksReport DiskSet::report() {
  const Lock lock(mutex_);
  DisksReport report{.changes = changes_, .lacks_until = roll_.lacks_until(), .has_none = true};
  for (const Disk& disk : disks_) {
    const bool is_listed = disk.duty == Duty::listed;
    if (may_take_files(disk)) report.has_none = false;
    const bool is_there = disk.in_use() || disk.state == "failed" || disk.state == "hung" ||
                          disk.cause == kMayBeTheOriginals;
    if (is_listed || (disk.duty == Duty::leaving && is_there)) {
      report.disks.push_back(describe(disk));
      report.lacks_a_disk |=
          !disk.in_use() && disk.state != "waiting" && !roll_.is_unused(disk.folder);
    }
  }
  return report;
}

}  // namespace trainline
