#pragma once

#include <functional>

#include "device_client/saved_settings.h"

namespace trainline::devices {

struct RestoreOptions {
  bool move = false;  // Write the targets too.
  CommandOptions command;
  // Told of each saved value that differs or cannot be compared, as soon as its write has ended.
  std::function<void(const Difference&, const Outcome&)> report;
  // Asked now and then. Once it says true no write begins, and those that have begun are reported
  // as soon as they are answered.
  std::function<bool()> interrupted = [] { return false; };
  std::map<std::string, std::string> locks;  // By device. For the others, `command` names the lock.
};

struct RestoreSummary {
  std::size_t not_begun = 0;     // Because of the interruption.
  std::size_t targets_left = 0;  // They differ, but `move` was false.
};

// Writes the settings that differ, and after them the targets. Devices are written in parallel, and
// each device's properties in turn. Nothing that goes wrong with one value holds back the others.
// A value that another's write has changed is written too, or again.
// Both callbacks run on the caller's thread.
RestoreSummary restore_settings(Client& client, const SavedSettings& saved,
                                const RestoreOptions& options);

}  // namespace trainline::devices
