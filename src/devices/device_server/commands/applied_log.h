#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <string_view>

#include "device_protocol/messages.h"
#include "device_server/commands/command_gate.h"

namespace trainline::devices {

// For checkers: a JSON line just before and just after each call of a driver, each handed to the
// kernel before the server goes on. Any thread may call it.
class AppliedLog {
 public:
  explicit AppliedLog(std::filesystem::path file) : file_(std::move(file)) {}

  void write(std::string_view event, const CommandGate::Ticket& ticket, const Command& command,
             WallTime time);

 private:
  std::filesystem::path file_;
  std::mutex mutex_;
  std::ofstream stream_;
};

}  // namespace trainline::devices
