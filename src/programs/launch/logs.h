#pragma once

#include <filesystem>

namespace trainline {

// While it lives, the default logger writes to `file`, with rotation, and to a terminal if stderr
// is one. A thread of its own does the writing: when the disk stalls, the oldest lines are dropped
// and no caller waits.
class LogFile {
 public:
  explicit LogFile(const std::filesystem::path& file);
  LogFile(const LogFile&) = delete;
  LogFile& operator=(const LogFile&) = delete;
  ~LogFile();
};

}  // namespace trainline
