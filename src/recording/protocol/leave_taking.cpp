#include "protocol/leave_taking.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kLookWhileLeaving = 20ms;
constexpr Duration kFarewellWithin = 500ms;
// A front-end also waits for the trains of this time. So it notices if the hall saves none, or is
// stopping as a whole.
constexpr Duration kWatchInRun = 200ms;
// What it leaves of `buffer_s` for the next process to start, and to get to the trains.
constexpr Duration kTimeToStart = 750ms;

}  // namespace

LeaveTaking::LeaveTaking(Host& host, const Config& config, Node& node, Hooks hooks)
    : host_(host),
      config_(config),
      node_(node),
      hooks_(std::move(hooks)),
      life_(host.wall().time_since_epoch().count()) {}

void LeaveTaking::stop() {
  const bool was_restarting = std::exchange(end_.restarts, false);
  if (phase_ == Phase::serving || (phase_ == Phase::handing_over && was_restarting)) {
    enter(Phase::handing_over);
  }
}

void LeaveTaking::receive(const RestartRequest& request) {
  if (request.life != life_ || phase_ != Phase::serving) return;
  refusal_ = hooks_.objection_to_restart();
  if (!refusal_.empty()) return spdlog::warn("does not restart: {}", refusal_);
  end_.restarts = true;
  enter(Phase::handing_over);
}

void LeaveTaking::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* request = std::get_if<RestartRequest>(&message)) return receive(*request);
  if (phase_ >= Phase::farewell) {
    if (std::holds_alternative<Farewell>(message)) unaware_.erase(from);
    return host_.tick_within({});
  }
  if (from.role != Role::storage && role_ == Role::storage &&
      (std::holds_alternative<PieceOffer>(message) || std::holds_alternative<PieceData>(message))) {
    piece_came_at_ = host_.now();
  }
  node_.on_message(from, message, payload);
}

void LeaveTaking::on_link(NodeId peer, bool up) {
  unaware_.erase(peer);
  if (phase_ >= Phase::farewell) return;
  node_.on_link(peer, up);
  if (role_ != Role::storage || (peer.role != Role::builder && peer.role != Role::client)) return;
  senders_.erase(peer);
  if (up) senders_.insert(peer);
  if (up && phase_ == Phase::handing_over) host_.send(peer, Drain{});
}

Duration LeaveTaking::on_tick() {
  if (phase_ == Phase::serving) return node_.on_tick();
  if (phase_ == Phase::handing_over) hand_over();
  if (phase_ == Phase::farewell && (unaware_.empty() || waited() > kFarewellWithin)) {
    enter(Phase::ended);
    hooks_.end(end_);
  }
  return phase_ >= Phase::farewell ? kLookWhileLeaving
                                   : std::min(node_.on_tick(), kLookWhileLeaving);
}

void LeaveTaking::set_draining(bool draining) {
  is_draining_ = draining;
  node_.set_draining(draining);
  if (phase_ == Phase::handing_over) turn_work_away();
}

void LeaveTaking::describe(nlohmann::json& status) {
  node_.describe(status);
  status["life"] = std::to_string(life_);
  status["leaving"] = phase_ != Phase::serving;
  if (!refusal_.empty()) status["restart_refusal"] = refusal_;
}

void LeaveTaking::enter(Phase phase) {
  phase_ = phase;
  since_ = host_.now();
  if (phase <= Phase::handing_over) turn_work_away();
  host_.tick_within({});
}

// A storage node that really drained would give its files away.
void LeaveTaking::turn_work_away() {
  const bool draining = is_draining_ || phase_ != Phase::serving;
  if (role_ == Role::builder || role_ == Role::frontend) node_.set_draining(draining);
  for (const NodeId sender : senders_) host_.send(sender, Drain{draining});
}

void LeaveTaking::hand_over() {
  std::string left = what_is_left();
  if (left.empty()) return say_farewell();
  if (end_.restarts) {
    if (waited() <= kRestartWithin) return;
    refusal_ = std::move(left);
    spdlog::warn("does not restart: {}", refusal_);
    end_ = {};
    enter(Phase::serving);
  } else if (!has_control()) {
    end_ = {};  // The whole hall is stopping, or nobody could take anything over.
    say_farewell();
  } else if (waited() > kStopWithin) {
    spdlog::warn("stops although {}", left);
    say_farewell();
  }
}

std::string LeaveTaking::what_is_left() {
  if (role_ == Role::storage) {
    const bool is_quiet = host_.now() - piece_came_at_ > config_.recovery.takeover;
    return is_quiet ? "" : "the builders still need it for new trains";
  }
  if (role_ != Role::builder && role_ != Role::frontend) return {};
  nlohmann::json status = nlohmann::json::object();
  node_.describe(status);
  if (role_ == Role::frontend) return what_frontend_has_left(status);
  return status.value("drained", false) ? "" : "it has trains that are not saved";
}

std::string LeaveTaking::what_frontend_has_left(const nlohmann::json& status) {
  const bool is_in_run = status.contains("unsaved_s");
  end_.source_goes_on = is_in_run || end_.restarts;
  if (!is_in_run) return {};
  const Duration unsaved = from_seconds(status.at("unsaved_s").get<double>());
  if (waited() < unsaved + kWatchInRun) return "it has trains that are not saved";
  if (!config_.detector_numbered(detector_of(host_.self())).keeps_trains_in_restart()) {
    return end_.restarts ? "a run is open, and its detector's frames would be lost meanwhile" : "";
  }
  const Duration buffer = config_.detector_numbered(detector_of(host_.self())).buffer;
  if (unsaved <= buffer - std::min(kTimeToStart, buffer / 2)) return {};
  return fmt::format(
      "its trains take {:.1f} s to be saved, which leaves too little of detector.buffer_s to read "
      "them again",
      to_seconds(unsaved));
}

void LeaveTaking::say_farewell() {
  enter(Phase::farewell);
  for (unsigned index = 0; role_ == Role::storage && index < config_.hall.control; ++index) {
    if (!host_.linked(control_node(index))) continue;
    unaware_.insert(control_node(index));
    host_.send(control_node(index), Farewell{});
  }
}

bool LeaveTaking::has_control() const {
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    if (host_.linked(control_node(index))) return true;
  }
  return false;
}

}  // namespace trainline
