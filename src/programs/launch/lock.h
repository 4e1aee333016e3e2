#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "config/config.h"

namespace trainline {

// Which processes of a hall run on this machine. Each holds a name, made from the hall's data_dir,
// in the kernel's abstract socket namespace. The kernel frees the name when the process ends and
// vouches for its pid, so nothing goes stale and no deleted folder hides a process.
// Any user can take such a name. So a stranger's counts for nothing, and the hall's process then
// adds a random ending to its own.

// Each holds its name until this process ends. False if the node is already running.
[[nodiscard]] bool lock_node(const Config& config, NodeId node);
void register_supervisor(const Config& config);

// Each process holds a second name, made from the path of its configuration file. The result finds
// the processes by that name, whatever the file says now, and is good for nothing else.
Config hall_started_from(const std::filesystem::path& file);
// Likewise a third, made from that path and base_port. Halls that run side by side do not share it.
Config hall_started_like(const Config& config);

// These do not need the process to answer, so they find a paused one too.
std::optional<pid_t> running_pid(const Config& config, NodeId node);
std::vector<pid_t> running_supervisors(const Config& config);
// Includes nodes that the configuration no longer has.
std::vector<pid_t> running_nodes(const Config& config);

}  // namespace trainline
