#pragma once

#include <functional>
#include <stdexcept>

#include "base/time.h"
#include "config/config.h"

namespace trainline {

// A machine that is still booting may lack its name, its address or its disk. That is no mistake in
// the configuration, so it is waited for.
struct NotYet : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Repeats `attempt` for as long as it throws NotYet, and prints each new cause. After `patience`,
// the exception comes out.
void wait_for_machine(const std::function<void()>& attempt, Duration patience = Duration::max());

// Throws NotYet if /etc/fstab names a disk for `path` that is not mounted. Files that were written
// there now would land on the disk beneath, and be hidden later.
void require_mounted(const std::filesystem::path& path);

}  // namespace trainline
