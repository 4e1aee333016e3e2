#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace trainline::etcd {

// One run of the etcd program. It ends with this object, or with the thread that made it.
class EtcdProcess {
 public:
  // It runs in `folder`.
  EtcdProcess(const std::filesystem::path& program, std::vector<std::string> arguments,
              const std::filesystem::path& folder, const std::filesystem::path& log);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool is_running();

 private:
  pid_t pid_ = 0;  // Zero once it has been reaped.
};

}  // namespace trainline::etcd
