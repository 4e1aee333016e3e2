#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace trainline {

struct Progress {
  enum class Stage : std::uint8_t { recording, fetching, verifying, draining, exporting };
  Stage stage{};
  std::uint64_t trains = 0;            // Done so far.
  std::optional<std::uint64_t> total;  // Nothing in an open-ended run.
  std::uint64_t bytes = 0;             // Of compressed frames, so far.
};

// How a long call keeps in touch with its caller. Each is optional, and runs on the caller's
// thread.
struct Watcher {
  std::function<void(const Progress&)> on_progress;    // At most ten times a second.
  std::function<void(const std::string&)> on_waiting;  // What has held the call up for seconds.
  std::function<bool()> cancelled;  // Polled. If true, the call throws a ClientError.
  // Asked once the control nodes have answered. If true, the call is refused before it has begun.
  std::function<bool()> is_too_late;
};

}  // namespace trainline
