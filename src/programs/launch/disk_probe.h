#pragma once

#include <filesystem>

#include "base/time.h"

namespace trainline {

struct DiskSpeed {
  double bytes_per_s = 0;  // Of large writes, each made durable.
  Duration sync{};         // The median time to make a small write durable.
};

// Writes to a nameless file in `folder` for about a second. Throws std::system_error.
DiskSpeed probe_disk(const std::filesystem::path& folder);

bool is_in_memory(const std::filesystem::path& folder);

}  // namespace trainline
