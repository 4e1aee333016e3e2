#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/descriptor.h"

namespace trainline::devices {

// Keeps every other server out of a folder, which it makes if need be. Throws std::system_error.
class FolderLock {
 public:
  explicit FolderLock(const std::filesystem::path& folder);
  ~FolderLock();

  // A server holds one for as long as any of its drivers runs. So such a process is none, even if
  // it has the number of one that has died.
  static bool is_certainly_not_held_by(pid_t process);

  // The same for all who take this lock in turn, and different for a copy of the folder.
  [[nodiscard]] const std::string& identity() const { return identity_; }
  // Not empty once the folder's path leads elsewhere, as when a disk is mounted over it.
  [[nodiscard]] std::string displacement() const;

 private:
  std::filesystem::path folder_;
  Descriptor file_;
  std::string identity_;
};

}  // namespace trainline::devices
