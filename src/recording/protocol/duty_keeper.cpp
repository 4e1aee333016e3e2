#include "protocol/duty_keeper.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "config/addresses.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 200ms;

}  // namespace

DutyKeeper::DutyKeeper(Host& host, Node& node, DrainMark mark)
    : host_(host), node_(node), mark_(std::move(mark)) {
  if (mark_.is_set) node_.set_draining(true);
}

void DutyKeeper::follow(const Roster& roster) {
  duty_ = roster.duty_of(host_.self());
  drained_mark_ = duty_ == Duty::drained ? roster.members.at(host_.self()).drain_mark : 0;
  revision_ = roster.revision;
  look_at_ = {};
  if (duty_ == Duty::serving && mark_.is_set && !mark_.is_unlisted) drain(false);
  if ((duty_ == Duty::draining && !mark_.is_set) || (duty_ != Duty::serving && mark_.is_unlisted))
    drain(true);
}

void DutyKeeper::on_tick() {
  if (revision_ == 0 || host_.now() < look_at_) return;
  look_at_ = host_.now() + kLookEvery;
  const std::optional<Duty> duty = duty_to_propose();
  for (unsigned control = 0; duty && control < kMaxControl; ++control) {
    host_.send(control_node(control),
               Propose{{SetDuty{revision_ + 1, host_.self(), *duty, mark_.id}}});
  }
}

void DutyKeeper::describe(nlohmann::json& status) const {
  status["roster_revision"] = revision_;
  status["draining"] = mark_.is_set;
  status["drained"] =
      mark_.is_set && status.value("drained", false) && (revision_ == 0 || duty_ == Duty::drained);
}

std::optional<Duty> DutyKeeper::duty_to_propose() {
  if (mark_.is_unlisted) return Duty::draining;
  if (duty_ == Duty::drained && is_replacement()) return Duty::serving;
  if (duty_ != Duty::draining) return std::nullopt;
  nlohmann::json status = nlohmann::json::object();
  node_.describe(status);
  return status.value("drained", false) ? std::optional(Duty::drained) : std::nullopt;
}

bool DutyKeeper::is_replacement() const {
  return !mark_.is_set || (mark_.id != 0 && drained_mark_ != 0 && mark_.id != drained_mark_);
}

void DutyKeeper::drain(bool draining) {
  mark_.is_unlisted = false;
  mark_.id = draining ? host_.random() | 1U : 0;
  mark_.store(draining, mark_.id);
  if (std::exchange(mark_.is_set, draining) == draining) return;
  spdlog::info("{} {}", node_name(host_.self()), draining ? "is draining" : "is back in service");
  node_.set_draining(draining);
}

}  // namespace trainline
