#pragma once

#include <string>

#include "device_protocol/messages.h"
#include "device_server/commands/command_queue.h"
#include "device_server/groups.h"

namespace trainline::devices {

// The rules that a command must pass before a driver sees it.

inline constexpr double kLongestLockSeconds = 7 * 24 * 3600;

// Gives the arguments their declared types. Throws std::invalid_argument if no state of the device
// would allow the command.
void check_form(const Group& group, Command& command);

// What a well-formed command is to a stop. A move is a write to a target, or any call but `stop`
// and `reset`, since the server cannot know which of a driver's commands set something going.
CommandQueue::Kind kind_of(const Group& group, const Command& command);

// Why a well-formed command is refused for now, or "". `lock` is the device's, or "".
std::string obstacle(const Group& group, const Command& command, State state,
                     const std::string& lock);
// Likewise, but whatever the state.
std::string lock_obstacle(const Command& command, const std::string& lock);

// Throws std::invalid_argument, listing the properties that there are.
std::uint32_t require_property(const Group& group, const std::string& device,
                               const std::string& property);

// The command as the history shows it.
std::string summarise(const Command& command);

}  // namespace trainline::devices
