#include "launch/preflight.h"

#include <fmt/core.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/process.h"
#include "config/load.h"
#include "launch/boot.h"
#include "launch/lock.h"
#include "launch/machine.h"
#include "launch/roles.h"
#include "launch/secrets.h"
#include "security/local_users.h"

namespace trainline {
namespace {

// A process that was just killed holds its ports until the kernel has freed its memory.
constexpr Duration kPortPatience = 2s;

void refuse_root_in_services_folder(const Config& config) {
  const passwd* service = ::geteuid() == 0 ? ::getpwnam("trainline") : nullptr;
  struct stat folder {};
  if (service == nullptr || service->pw_uid == 0 ||
      ::stat(config.hall.data_dir.c_str(), &folder) != 0 || folder.st_uid != service->pw_uid) {
    return;
  }
  throw ConfigError(
      fmt::format("{} belongs to the user trainline, who could not write to the files that root "
                  "would leave there; use `systemctl start trainline@NODE`",
                  config.hall.data_dir.string()));
}

void make_folder(const Config& config, NodeId node) {
  const std::filesystem::path folder = config.node_dir(node);
  require_mounted(folder);
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (!error && ::access(folder.c_str(), W_OK) != 0) error = {errno, std::generic_category()};
  if (!error) return security::keep_private(config, folder);
  const std::string cause = fmt::format("{}: hall.data_dir: cannot write to {}: {}",
                                        config.file.string(), folder.string(), error.message());
  // Anything else may be a bare mount point, or a link to a disk that has yet to come.
  if (error == std::errc::not_a_directory || error == std::errc::filename_too_long) {
    throw ConfigError(cause);
  }
  throw NotYet(cause + "; is its disk mounted?");
}

}  // namespace

void prepare_to_start(const Config& config, std::span<const NodeId> nodes) {
  const auto runs_elsewhere = [&](NodeId node) {
    return running_pid(config, node).value_or(::getpid()) != ::getpid();
  };
  std::vector<NodeId> starting(nodes.begin(), nodes.end());
  std::erase_if(starting, runs_elsewhere);
  for (const NodeId node : starting) {
    const DetectorConfig& detector = config.detector_numbered(detector_of(node));
    if (node.role == Role::frontend && detector.source == DetectorConfig::Source::replay) {
      require_mounted(detector.replay_file);
    }
  }
  if (!starting.empty()) refuse_root_in_services_folder(config);
  check_inputs(config, starting);
  // Before the ports are tried: from now on this file is a hall of its own, and not a copy of the
  // one that holds them (config/fingerprint.h).
  for (const NodeId node : starting) make_folder(config, node);
  if (!starting.empty()) prepare_secrets(config);

  const Instant deadline = std::chrono::steady_clock::now() + kPortPatience;
  for (const NodeId node : starting) {
    while (const auto problem = busy_port(config, node)) {
      if (runs_elsewhere(node)) break;
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error(*problem);
      std::this_thread::sleep_for(20ms);
    }
    if (node.role == Role::control) {
      bundled_program("etcd");
      bundled_program("nats-server");
    }
  }
}

}  // namespace trainline
