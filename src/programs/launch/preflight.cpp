#include "launch/preflight.h"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "base/process.h"
#include "config/load.h"
#include "launch/lock.h"
#include "launch/machine.h"
#include "launch/roles.h"
#include "launch/secrets.h"

namespace trainline {
namespace {

// A process that was just killed holds its ports until the kernel has freed its memory.
constexpr Duration kPortPatience = 2s;

void make_folder(const Config& config, NodeId node) {
  const std::filesystem::path folder = config.node_dir(node);
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (!error && ::access(folder.c_str(), W_OK) != 0) error = {errno, std::generic_category()};
  if (error) {
    throw ConfigError(fmt::format("{}: hall.data_dir: cannot write to {}: {}", config.file.string(),
                                  folder.string(), error.message()));
  }
}

}  // namespace

void prepare_to_start(const Config& config, std::span<const NodeId> nodes) {
  const auto runs_elsewhere = [&](NodeId node) {
    return running_pid(config, node).value_or(::getpid()) != ::getpid();
  };
  std::vector<NodeId> starting(nodes.begin(), nodes.end());
  std::erase_if(starting, runs_elsewhere);
  check_inputs(config, starting);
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
  for (const NodeId node : starting) make_folder(config, node);
}

}  // namespace trainline
