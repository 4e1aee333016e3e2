#pragma once

#include <filesystem>
#include <vector>

namespace trainline::etcd {

// The files of its write-ahead log that a running etcd is done with, oldest first. It holds a lock
// on the others, and on none once it has ended. So make sure afterwards that it still runs.
std::vector<std::filesystem::path> released_wal_files(const std::filesystem::path& data_dir);

}  // namespace trainline::etcd
