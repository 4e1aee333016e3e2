#include "disks/disk_call.h"

#include <fmt/core.h>

namespace trainline {
namespace {

constexpr Duration kLate = 150ms;
constexpr Duration kStep = 50ms;

class Misplaced : public std::runtime_error {
 public:
  Misplaced() : std::runtime_error("has been unmounted, emptied or replaced") {}
};

DiskOut out_of_use(const Volume& volume) {
  return DiskOut{fmt::format("{} has just gone out of use", volume.label.parent_path().string())};
}

// The others tell of one file, or of the process.
bool is_of_the_disk(const std::error_code& error) {
  using enum std::errc;
  return error != no_such_file_or_directory && error != too_many_files_open &&
         error != too_many_files_open_in_system && error != not_enough_memory &&
         error != file_too_large && !is_refusal(error);
}

}  // namespace

// The label is checked afterwards too, so that nothing counts which went to a bare mount point.
void DiskWait::perform(Volume& volume, const std::function<void()>& work) {
  ++volume.calls;
  const std::unique_ptr<Volume, void (*)(Volume*)> counted(&volume,
                                                           [](Volume* it) { --it->calls; });
  if (volume.is_out || !volume.is_in_place()) throw Misplaced();
  try {
    work();
  } catch (const std::runtime_error&) {
    if (volume.is_in_place()) throw;
    throw Misplaced();
  }
  if (!volume.is_in_place()) throw Misplaced();
}

// Time is counted in steps, so that a pause of the process does not count.
void DiskWait::await(const std::function<bool(Duration)>& ends_within, Duration longest) {
  if (ends_within(kLate)) return;
  const std::uint64_t before = disks_->note_waiting(*volume_);
  std::uint64_t seen = before;
  for (Duration waited = kLate; !ends_within(kStep); waited += kStep) {
    const std::uint64_t earlier = std::exchange(seen, disks_->note_waiting(*volume_));
    was_late_ = seen != before;
    if (waited > longest && seen != earlier) disks_->note_failure(*volume_, "hung", "hangs");
    if (volume_->is_out) throw out_of_use(*volume_);
  }
}

void DiskWait::rethrow() {
  try {
    throw;
  } catch (const Misplaced& error) {
    disks_->note_failure(*volume_, "missing", error.what());
  } catch (const std::system_error& error) {
    if (means_full(error.code())) {
      disks_->note_full(*volume_);
      throw DiskFull(error.what());
    }
    if (!is_of_the_disk(error.code()) || !volume_->label_stamp) throw;
    disks_->note_failure(*volume_, "failed", fmt::format("has failed: {}", error.what()));
  }
  throw out_of_use(*volume_);
}

}  // namespace trainline
