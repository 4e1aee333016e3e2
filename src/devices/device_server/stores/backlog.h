#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/descriptor.h"

namespace trainline::devices {

// Numbered entries on their way into a database. They wait in two files that are never synced, so
// they survive the process, and adding one waits for no disk. One file fills while the other is
// drained. Methods throw std::runtime_error.
class Backlog {
 public:
  using Entries = std::map<std::int64_t, std::string>;
  // Must store the last number in the same transaction as the entries.
  using Take = std::function<void(const Entries&)>;

  // Of what an earlier process left in STEM-0 and STEM-1, `take` gets the numbers above `taken`.
  Backlog(const std::filesystem::path& stem, std::int64_t taken, const Take& take);

  // Any thread may call this at any time. It throws if too much waits already. It also throws if
  // the file does not take the entry, which then waits only in memory.
  void add(std::string entry);
  // For one thread at a time. If `take` throws, the next call offers the same entries again.
  void drain(const Take& take);

 private:
  struct Half {
    explicit Half(const std::string& name);
    [[nodiscard]] Entries read() const;
    void drain(const Take& take);
    void truncate() const;

    std::string path;
    Descriptor file;
    std::size_t bytes = 0;  // In the file.
    std::size_t bytes_in_memory = 0;
    Entries entries;
  };

  std::mutex mutex_;
  std::array<Half, 2> halves_;
  std::size_t filling_ = 0;
  std::int64_t last_;
};

}  // namespace trainline::devices
