#pragma once

// Checks and repairs of the store of an etcd member that is running. They throw Error.

#include "config/config.h"
#include "etcd/gateway.h"

namespace trainline::etcd {

// Whether this reply to /v3/maintenance/status has the alarm NOSPACE, under which the whole cluster
// refuses to write. The store has no quota, but an alarm lasts in data from when it had one.
bool is_out_of_space(const Json& status);
Task<> clear_space_alarms(Gateway& member);

// etcd looks only every 30 s for files of its log that it no longer needs, which is hundreds of
// megabytes too late. `is_same_process` says that etcd has not been restarted since the call.
Task<> remove_old_wal_files(Gateway& member, std::filesystem::path data_dir,
                            std::function<bool()> is_same_process);

// A member that had more of the log than a leader which was elected from old disks keeps what it
// had, and applies the leader's entries on top. etcd does not notice that the two then differ.
Task<bool> differs_from_leader(asio::io_context& context, const Config& config, Gateway& member,
                               std::uint64_t leader);

}  // namespace trainline::etcd
