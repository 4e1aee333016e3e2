#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "client/watcher.h"

namespace trainline::cli {

// Shows a long call on stderr: what it waits for, and on a terminal a progress bar.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { clear(); }

  Watcher watcher();
  // Call before printing anything else.
  void clear();

 private:
  void draw(const Progress& progress);

  struct Start {
    Instant time;
    Progress progress;
  };
  std::optional<Start> start_;  // Of the stage that is being shown.
  bool drawn_ = false;
};

// Writes to stdout and flushes it. Throws if that fails, so that a full disk is not taken for an
// end.
void print_now(std::string_view text);
void print_json_line(const nlohmann::ordered_json& object);

// Asks on stderr, and reads the answer. Anything but a yes is a no.
bool user_agrees(std::string_view question);

std::string bytes_text(double bytes);                                 // "1.25 GB"
std::string duration_text(Duration span);                             // "4.2 s", "3 h 05 min"
std::string local_time_text(WallTime time);                           // "2027-01-05 13:04:59"
std::string count_text(std::uint64_t count, std::string_view thing);  // "1 train", "2 trains"

}  // namespace trainline::cli
