#include "control/spare_desk.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace trainline {
namespace {

constexpr Duration kOfferHoldsFor = 1s;
constexpr Duration kProposeEvery = 200ms;
constexpr Duration kMissedAfter = 10s;
constexpr Duration kRedirectWithin = 10s;

}  // namespace

void SpareDesk::on_offer(const SpareOffer& offer) {
  if (std::ranges::count(config_.spares.hosts, offer.host) == 0) return;
  spares_[offer.host] = {host_.now(), offer.trouble};
}

void SpareDesk::on_command(const Command& command) {
  if (config_.spares.hosts.empty()) return;
  if (const auto* set = std::get_if<SetDuty>(&command); set && set->node.role == Role::frontend) {
    moved_at_[set->node.index] = host_.now();
  } else if (const auto* decide = std::get_if<Decide>(&command); decide && !is_track(decide->run)) {
    for (const unsigned module : decide->verdict.present().members())
      saved_at_[module] = host_.now();
  }
}

void SpareDesk::on_tick() {
  const Catalog& catalog = keeper_.catalog();
  if (spares_.empty() || catalog.open_runs().empty() ||
      host_.now() - proposed_at_ < kProposeEvery) {
    return;
  }
  // If it hears none of several, the fault is hardly a front-end's.
  const unsigned modules = config_.detector.shape.modules;
  if (view_.up(Role::builder).empty() || (modules > 1 && view_.up(Role::frontend).empty())) return;
  for (unsigned module = 0; module < modules; ++module) {
    const std::optional<std::string> spare = next_stand_in(module);
    if (!spare) continue;
    proposed_at_ = host_.now();
    return keeper_.propose({SetDuty{.revision = catalog.roster().revision + 1,
                                    .node = frontend_node(module),
                                    .spare = *spare}});
  }
}

// Its own machine may only have paused, and then still gets the packets. If it is dead, the spares
// get another try.
std::optional<std::string> SpareDesk::next_stand_in(unsigned module) const {
  if (cannot_be_redirected(module)) return free_spare(/*may_be_in_trouble=*/false).value_or("");
  if (!is_dead(module)) return std::nullopt;
  const std::optional<std::string> sound = free_spare(/*may_be_in_trouble=*/false);
  return sound ? sound : free_spare(/*may_be_in_trouble=*/true);
}

bool SpareDesk::cannot_be_redirected(unsigned module) const {
  const auto& members = keeper_.catalog().roster().members;
  const auto member = members.find(frontend_node(module));
  if (member == members.end()) return false;
  const auto spare = spares_.find(member->second.spare);
  return spare != spares_.end() && !spare->second.trouble.empty() &&
         std::min(since(moved_at_, module), since(saved_at_, module)) > kRedirectWithin;
}

bool SpareDesk::is_dead(unsigned module) const {
  const Duration buffer = config_.detector.buffer;
  const auto& members = keeper_.catalog().roster().members;
  const auto member = members.find(frontend_node(module));
  if (member == members.end() || view_.silence(member->first) <= buffer ||
      since(moved_at_, module) <= buffer || since(saved_at_, module) <= buffer / 2) {
    return false;
  }
  // A spare that runs is starting its front-end.
  return member->second.spare.empty() || silence_of(member->second.spare) > buffer;
}

Duration SpareDesk::since(const std::map<unsigned, Instant>& times, unsigned module) const {
  return host_.now() - (times.contains(module) ? times.at(module) : born_);
}

std::optional<std::string> SpareDesk::free_spare(bool may_be_in_trouble) const {
  for (const std::string& spare : config_.spares.hosts) {
    if (spares_.contains(spare) && silence_of(spare) < kOfferHoldsFor &&
        (may_be_in_trouble || spares_.at(spare).trouble.empty()) &&
        !keeper_.catalog().roster().frontend_on(spare)) {
      return spare;
    }
  }
  return std::nullopt;
}

Duration SpareDesk::silence_of(const std::string& spare) const {
  return host_.now() - (spares_.contains(spare) ? spares_.at(spare).heard : born_);
}

void SpareDesk::add_warnings(std::vector<std::string>& warnings) const {
  for (const auto& [node, spare] : keeper_.catalog().roster().stand_ins()) {
    warnings.push_back(
        fmt::format("the spare {} stands in for {}; once its own machine is mended, run `trainline "
                    "spare --release {}`",
                    spare, node_name(node), node_name(node)));
  }
  for (const std::string& spare : config_.spares.hosts) {
    if (silence_of(spare) > kMissedAfter) {
      warnings.push_back(fmt::format("the spare {} is silent; run `trainline spare` there", spare));
    } else if (spares_.contains(spare) && !spares_.at(spare).trouble.empty()) {
      warnings.push_back(fmt::format("at the spare {}, {}", spare, spares_.at(spare).trouble));
    }
  }
}

}  // namespace trainline
