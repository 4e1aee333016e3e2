#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/time.h"

namespace trainline {

// What `work` returns in a child process, or nothing after `patience`. A thread would not do: one
// that hangs in a disk keeps its process from exiting. Throws std::runtime_error if the child dies.
// Call it only while this process has one thread.
std::optional<std::string> run_apart(const std::function<std::string()>& work, Duration patience);

}  // namespace trainline
