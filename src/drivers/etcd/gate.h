#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "config/addresses.h"

namespace trainline::security {
class StreamServer;
}

namespace trainline::etcd {

// Without TLS, etcd cannot tell who calls it. So in a hall on one machine it listens on Unix
// sockets in a private folder, and the gate passes on what this user sends to its two TCP ports.
class Gate {
 public:
  // Throws std::runtime_error if it cannot have the ports.
  Gate(const Config& config, NodeId self);
  ~Gate();

  // Where etcd must listen, with folder() as its working folder: before 3.5 it takes no path.
  static std::string inner_url(Service service);
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path; }
  // Somebody has removed them or their folder. It must be asked regularly.
  [[nodiscard]] bool has_lost_sockets();

 private:
  // A temporary one, since not every file system takes sockets, nor every way to copy data_dir.
  struct Folder {
    explicit Folder(const std::filesystem::path& last_resort);
    ~Folder();
    std::filesystem::path path;
    Descriptor lock;
  };

  Folder folder_;
  std::atomic<bool> was_reached_ = false;  // So etcd has made its sockets.
  Instant intact_at_ = std::chrono::steady_clock::now();
  std::vector<std::unique_ptr<security::StreamServer>> servers_;
};

}  // namespace trainline::etcd
