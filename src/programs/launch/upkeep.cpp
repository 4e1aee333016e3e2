#include "launch/upkeep.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "config/roster.h"
#include "files/disk_file.h"
#include "launch/roles.h"

namespace trainline {
namespace {

// The first node of a hall cannot become ready, and must not hold up its machine's boot for ever.
constexpr Duration kReadyAnywayAfter = 30s;

std::pair<std::uint64_t, std::uint64_t> identity_of(const std::filesystem::path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) return {};
  return {status.st_dev, status.st_ino};
}

}  // namespace

Upkeep::Upkeep(const Config& config, NodeId self, Node& node)
    : config_(config),
      self_(self),
      node_(node),
      mark_(drain_mark(config, self)),
      folder_(identity_of(mark_.parent_path())) {
  if (std::filesystem::exists(mark_)) drain(true);
}

void Upkeep::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (from.role != Role::client) return node_.on_message(from, message, payload);
  if (std::holds_alternative<ReloadRequest>(message)) {
    reload();
  } else if (const auto* order = std::get_if<Drain>(&message)) {
    drain(order->draining);
  } else {
    node_.on_message(from, message, payload);
  }
}

Duration Upkeep::on_tick() {
  if (readiness_.awaited()) {
    nlohmann::json status = nlohmann::json::object();
    node_.describe(status);
    const Duration waited = std::chrono::steady_clock::now() - born_;
    if (status.value("ready", false) || waited > kReadyAnywayAfter) readiness_.announce();
  }
  return node_.on_tick();
}

void Upkeep::describe(nlohmann::json& status) {
  node_.describe(status);
  status["version"] = TRAINLINE_VERSION;
  status["config"] = config_.file.string();
  status["roster"] = newest_roster(config_).fingerprint();
  if (!reload_refusal_.empty()) status["reload_refusal"] = reload_refusal_;
  // A storage node reads its folder's label, and says more.
  const bool keeps_data = self_.role == Role::control || self_.role == Role::device_server;
  if (keeps_data && identity_of(mark_.parent_path()) != folder_) {
    status["warnings"].push_back(
        "its folder was mounted over, moved or removed after it started, so it is not using what "
        "is there now. If data_dir was mounted late, stop the whole hall and start it again");
  }
  status["draining"] = draining_;
  status["drained"] = draining_ && status.value("drained", false);
}

void Upkeep::reload() {
  reload_refusal_.clear();
  try {
    reload_roster(config_, self_, [this](const Config& next) {
      if (self_.role == Role::control || self_.role == Role::device_server) {
        check_inputs(next, {&self_, 1});
      }
    });
  } catch (const std::exception& error) {
    reload_refusal_ = error.what();
    spdlog::warn("keeps its nodes and devices: {}", reload_refusal_);
  }
}

// A failing disk is a reason to drain a node, so it must not stop the drain.
void Upkeep::drain(bool draining) {
  if (draining == draining_) return;
  draining_ = draining;
  spdlog::info("{} {}", node_name(self_), draining ? "is draining" : "is back in service");
  try {
    if (draining) {
      DiskFile(mark_, DiskFile::Mode::create).sync();
    } else {
      std::filesystem::remove(mark_);
    }
    sync_folder(mark_.parent_path());
  } catch (const std::runtime_error&) {
    spdlog::warn("cannot change {}, so a restart will undo this", mark_.string());
  }
  node_.set_draining(draining);
}

}  // namespace trainline
