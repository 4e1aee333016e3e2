#include "launch/upkeep.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "config/common_keys.h"
#include "config/processing_section.h"
#include "config/roster.h"
#include "launch/drain_mark.h"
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

Upkeep::Upkeep(Host& host, const Config& config, Node& node)
    : config_(config),
      self_(host.self()),
      node_(node),
      duty_(host, node, drain_mark_of(config, self_)),
      folder_(identity_of(config.node_dir(self_))),
      file_keys_(common_keys(config)) {}

void Upkeep::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* news = std::get_if<RosterNews>(&message)) {
    duty_.follow(news->roster);
  } else if (from.role == Role::client && std::holds_alternative<ReloadRequest>(message)) {
    reload();
  } else {
    node_.on_message(from, message, payload);
  }
}

Duration Upkeep::on_tick() {
  duty_.on_tick();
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
  status["roster"] = std::to_string(roster_of(config_).fingerprint());
  status["detector_order"] = detectors_fingerprint(config_);
  status["processing"] = processing_keys(config_.processing, self_.role);
  status["file_keys"] = file_keys_;
  if (!reload_refusal_.empty()) status["reload_refusal"] = reload_refusal_;
  // A storage node reads its folder's label, and says more.
  const bool keeps_data = self_.role == Role::control || self_.role == Role::device_server;
  if (keeps_data && identity_of(config_.node_dir(self_)) != folder_) {
    status["warnings"].push_back(
        "its folder was mounted over, moved or removed after it started, so it is not using what "
        "is there now. If data_dir was mounted late, stop the whole hall and start it again");
  }
  duty_.describe(status);
}

void Upkeep::reload() {
  reload_refusal_.clear();
  try {
    reload_file(config_, self_, [this](const Config& next) {
      if (self_.role == Role::control || self_.role == Role::device_server) {
        check_inputs(next, {&self_, 1});
      }
    });
    file_keys_ = common_keys(config_);
  } catch (const std::exception& error) {
    reload_refusal_ = error.what();
    spdlog::warn("keeps its nodes and devices: {}", reload_refusal_);
  }
}

}  // namespace trainline
