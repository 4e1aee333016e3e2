#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "disks/disk_choice.h"
#include "disks/disk_folder.h"
#include "disks/disk_roll.h"
#include "disks/home_backup.h"
#include "disks/other_halls.h"
#include "disks/spare_threads.h"
#include "disks/stranded_files.h"
#include "disks/volume.h"
#include "disks/write_meter.h"

namespace trainline {

struct DiskOptions {
  std::filesystem::path home;  // The node's own folder.
  std::vector<std::filesystem::path>
      folders;  // DISK/NODE for each of hall.disks. It may be `home`.
  unsigned node = 0;
  // The storage nodes of its host, as they are now. It is called by one thread at a time.
  std::function<StorageSet()> host_nodes = [] { return StorageSet{}; };
  std::uint64_t keep_free_bytes = 0;       // On each disk.
  std::uint64_t keep_free_home_bytes = 0;  // On one that `home` is on too.
  std::uint64_t file_bytes = 0;            // The most that a file grows to.
  std::function<void(const std::filesystem::path&)> require_mounted;
  std::function<void(const std::filesystem::path&)> keep_private;  // Is given the node's folders.
};

// Keeps track of which of a host's disks can be used, and which are this node's. Thread-safe. Its
// own thread looks at each, through jobs that may hang, and no call here waits for a disk without a
// limit.
//
// A disk goes out of use if its label goes, if it fails, or if it hangs while another does not.
// The node's own folder never does: if that fails, the node has failed.
class DiskSet {
 public:
  enum class Duty : std::uint8_t {
    listed,   // It takes new files.
    keeping,  // The node's own folder, if it is not listed. Its trains stay.
    leaving,  // It was listed once, or is another node's. Its files are moved to the others.
    left,
  };
  struct Member {
    VolumePtr volume;
    Duty duty{};
    DiskOffer offer;
    std::uint64_t device = 0;  // Of its file system.
    std::optional<unsigned> owner;
  };
  struct View {
    std::uint64_t changes = 0;
    std::vector<Member> members;  // The disks in use, always in the same order.
    unsigned self = 0;
    StorageSet owners;        // The nodes that the disks are dealt to.
    bool is_crowded = false;  // There are too few to deal, so each node takes all for its own.
    VolumePtr lasting;        // A stray there is copied to the disks, but not removed.

    // As it holds for this range's files.
    [[nodiscard]] View of(RangeKey range) const;
  };

  explicit DiskSet(DiskOptions options);

  // The label of the node's own folder, which says whose disks are the node's.
  void set_owner(const std::optional<DiskLabel>& label);
  // Returns once every disk has been looked at anew and dealt, or after a few seconds.
  void await_looks();

  View view();
  // Of the disks in use that keep one.
  std::map<VolumePtr, std::shared_ptr<HomeBackup>> backups();
  // Of the node's own disks that are out of use because they are read-only.
  std::vector<std::shared_ptr<StrandedFiles>> stranded();
  DisksReport report();
  // For new trains. Disks that are one file system count once. `heads` has the disk of each file
  // that is growing.
  std::uint64_t room_bytes(const std::vector<VolumePtr>& heads);
  std::uint64_t device();

  SpareThreads& threads() { return threads_; }
  // ---- For those who use the disks.
  // A call is taking long, so all disks are probed. Returns how many probes of others than this
  // one have been quick so far.
  std::uint64_t note_waiting(const Volume& volume);
  void note_failure(Volume& volume, std::string_view state, const std::string& cause);
  void note_full(const Volume& volume);
  void begin_write(const Volume& volume);
  void end_write(const Volume& volume, std::uint64_t bytes, bool of_trains, bool was_late);

 private:
  struct Look {
    FolderSighting seen;
    bool has_files = true;  // As far as it was asked.
    StorageSet claimants;   // Whose claims it has read.
    std::optional<unsigned> owner;
  };
  struct Disk {
    std::filesystem::path folder;
    Duty duty{};
    std::shared_ptr<LabelFile<DiskLabel>> label;
    VolumePtr volume;  // The present one, or the last.
    DiskId id{};
    std::string_view state = "waiting";  // Why it is not in use.
    std::string cause;
    Instant out_since{};
    Duration rest{};  // That the same disk must stay out for. It grows if it keeps failing.
    DiskSpace space;
    Instant full_until{};
    Instant new_until{};  // It is told of as a replacement.
    WriteMeter meter;
    std::uint64_t written_bytes = 0;

    StorageSet claimants;  // These two are as of the last look.
    std::optional<unsigned> owner;
    bool is_to_be_claimed = false;

    std::future<Look> look;
    Instant look_began{};
    Instant looked{};  // When the last look that has ended began.
    bool is_own = false;
    std::future<Duration> probe;
    Instant probe_began{};
    bool has_passed = false;                  // A probe, since it went out.
    std::shared_ptr<StrandedFiles> stranded;  // If it hangs, or is read-only.
    std::uint64_t quick_probes = 0;
    std::vector<unsigned> outrun_by;  // How many probes each disk has passed during its own.
    std::shared_ptr<HomeBackup> backup;
    std::future<Duration> backing_up;  // Gives the time to rest after it.
    Instant back_up_at{};

    [[nodiscard]] bool in_use() const { return volume && !volume->is_out; }
  };

  void add(const std::filesystem::path& folder, Duty duty);
  void watch(const std::stop_token& stop);
  void tend_look(Disk& disk, Instant now);
  void tend_probe(Disk& disk, Instant now);
  void tend_backup(Disk& disk, Instant now);
  void on_sighting(Disk& disk, const FolderSighting& seen, bool has_files);
  void admit(Disk& disk, const FolderSighting& seen);
  void put_out(Disk& disk, std::string_view state, const std::string& cause);
  void update_roll();
  void note_owner(Disk& disk, const Look& look);
  void follow_host_nodes();
  void deal();
  [[nodiscard]] std::optional<unsigned> owner_of(const Disk& disk) const;
  // It is the node's own, or may be about to be.
  [[nodiscard]] bool may_take_files(const Disk& disk) const;
  [[nodiscard]] bool is_being_dealt(const Disk& disk) const;
  [[nodiscard]] bool is_home(const Disk& disk) const { return disk.folder == options_.home; }
  [[nodiscard]] bool keeps_backup(const Disk& disk) const {
    return disk.duty == Duty::listed && !is_home(disk);
  }
  [[nodiscard]] std::size_t index_of(const Disk& disk) const { return &disk - disks_.data(); }
  [[nodiscard]] Duty duty_of(const Disk& disk) const;
  [[nodiscard]] std::uint64_t kept_for_joining(const Disk& disk) const;
  [[nodiscard]] DiskOffer offer_of(const Disk& disk) const;
  [[nodiscard]] DisksReport::Disk describe(const Disk& disk) const;

  const DiskOptions options_;
  const Descriptor home_lock_ = lock_home(options_.home);
  const std::uint64_t home_device_;
  SpareThreads threads_;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any changed_;
  std::vector<Disk> disks_;  // The listed ones are first, in the order of the options.
  std::optional<DiskLabel> owner_;
  DiskRoll roll_;
  StorageSet owners_;  // As in View.
  bool is_crowded_ = false;
  bool has_its_share_ = false;  // It has had all that it was due since the owners last changed.
  std::uint64_t changes_ = 0;
  Instant look_wanted_{};
  Instant waited_at_{};
  std::jthread watcher_;
};

}  // namespace trainline
