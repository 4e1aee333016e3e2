#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "etcd/gate.h"

namespace trainline::etcd {

// One run of the etcd program. It ends with this object, or with the thread that made it.
class EtcdProcess {
 public:
  // Its data is in `folder`. `gate` is null in a hall with credentials.
  EtcdProcess(const std::filesystem::path& program, std::vector<std::string> arguments,
              const std::filesystem::path& folder, const std::filesystem::path& log,
              std::unique_ptr<Gate> gate);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] bool is_running();
  // Somebody has removed its sockets.
  [[nodiscard]] bool is_walled_in();

 private:
  std::unique_ptr<Gate> gate_;
  pid_t pid_ = 0;  // Zero once it has been reaped.
};

}  // namespace trainline::etcd
