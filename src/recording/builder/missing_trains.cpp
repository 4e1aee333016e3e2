#include "builder/missing_trains.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace trainline {
namespace {

// Of a train that no module has. It is what most of those say that know anything, and it was a
// train if any of them says so.
Reason reason_of_loss(std::span<const BlockGap> absences) {
  const auto weight = [&](const BlockGap& it) {
    const bool knows = it.reason != Reason::not_read_out && it.reason != Reason::frontend_silent;
    return std::tuple(knows, it.reason != Reason::no_trigger,
                      std::ranges::count(absences, it.reason, &BlockGap::reason));
  };
  return std::ranges::max_element(absences, {}, weight)->reason;
}

bool continues(const TrainStep& before, const TrainStep& next, bool brief) {
  return before.modules - before.good == next.modules - next.good &&
         (brief || before.failures == next.failures);
}

}  // namespace

std::optional<std::vector<std::uint32_t>> trains_outside(std::span<const BlockGap> gaps,
                                                         std::uint32_t trains) {
  std::vector<std::uint32_t> offsets;
  offsets.reserve(trains);
  std::uint32_t next = 0;
  for (const BlockGap& gap : gaps) {
    const auto [offset, count] = gap.trains;
    if (offset < next || offset >= trains || count == 0 || count > trains - offset) {
      return std::nullopt;
    }
    for (; next < offset; ++next) offsets.push_back(next);
    next += count;
  }
  for (; next < trains; ++next) offsets.push_back(next);
  return offsets;
}

bool was_let_go(const BlockGap& gap) {
  return gap.reason == Reason::overload || gap.reason == Reason::builder_died ||
         gap.reason == Reason::no_builder || gap.reason == Reason::builders_unreachable ||
         gap.reason == Reason::no_storage || gap.reason == Reason::storage_full;
}

void MissingTrains::offer(unsigned module, std::span<const BlockGap> gaps) {
  if (offered_.contains(module)) {
    std::erase_if(all_, [&](const BlockGap& it) { return it.modules.contains(module); });
  }
  offered_.insert(module);
  for (const BlockGap& gap : gaps) {
    all_.push_back({gap.trains, ModuleSet::only(module), gap.reason, gap.lost_packets, gap.detail});
  }
}

void MissingTrains::lack(unsigned module, BlockGap others, std::span<const BlockGap> gaps) {
  const std::optional<std::vector<std::uint32_t>> rest = trains_outside(gaps, trains_);
  if (!rest) gaps = {};
  const BlockGap& foremost = rest && rest->empty() ? gaps.front() : others;
  why_lacking_.add(module, in_saved_train(foremost.reason), foremost.detail);
  offered_.erase(module);
  offer(module, gaps);
  others.trains = {0, trains_};
  others.modules = ModuleSet::only(module);
  all_.push_back(std::move(others));
}

std::vector<BlockGap> MissingTrains::gaps(std::span<const TrainStep> steps, bool brief) const {
  std::vector<bool> is_edge(trains_ + 1);
  for (const BlockGap& it : all_) {
    is_edge[it.trains.offset] = is_edge[it.trains.offset + it.trains.count] = true;
  }
  std::vector<BlockGap> all;
  std::size_t open = 0;  // The gaps from here on reach the train before.
  for (std::uint32_t offset = 0; offset < trains_; ++offset) {
    const TrainStep& step = steps[offset];
    if (offset == 0 || is_edge[offset] || !continues(steps[offset - 1], step, brief)) {
      open = all.size();
      for (BlockGap& gap : gaps_of(offset, step)) {
        if (brief) gap.detail.clear();
        all.push_back(std::move(gap));
      }
      continue;
    }
    for (BlockGap& gap : std::span(all).subspan(open)) {
      ++gap.trains.count;
      if (!gap.headers.empty()) gap.headers.push_back(step.apart.at(gap.modules.members().front()));
    }
  }
  return all;
}

std::vector<BlockGap> MissingTrains::gaps_of(std::uint32_t offset, const TrainStep& step) const {
  std::vector<BlockGap> absent;
  ModuleSet missing;
  for (const BlockGap& it : all_) {
    if (!it.trains.contains(offset) || !(it.modules & missing).empty()) continue;
    missing = missing | it.modules;
    absent.push_back(it);
  }
  const bool is_lost = (step.modules - missing).empty();
  // A module that has lost packets has had the trigger.
  const auto has_lost_packets = [](const BlockGap& it) { return it.lost_packets != 0; };
  if (!step.modules.empty() || std::ranges::any_of(absent, has_lost_packets)) {
    for (BlockGap& it : absent) it.reason = in_saved_train(it.reason);
  }
  if (is_lost && !absent.empty()) {
    const Reason reason = reason_of_loss(absent);
    std::ranges::stable_partition(absent, [&](const BlockGap& it) { return it.reason == reason; });
  }

  ModuleCauses causes;
  std::vector<BlockGap> gaps;
  for (const BlockGap& it : absent) {
    causes.add(it.modules.members().front(), it.reason, it.detail);
    const auto alike = std::ranges::find_if(gaps, [&](const BlockGap& gap) {
      return gap.reason == it.reason && gap.lost_packets == it.lost_packets;
    });
    if (alike == gaps.end()) {
      gaps.push_back({{offset, 1}, it.modules, it.reason, it.lost_packets});
    } else {
      alike->modules = alike->modules | it.modules;
    }
  }
  for (const auto& [module, header] : step.apart) {
    if (missing.contains(module)) continue;
    causes.add(module, Reason::out_of_step, step.failures.at(module));
    gaps.push_back({{offset, 1}, ModuleSet::only(module), Reason::out_of_step, 0, {}, {header}});
  }
  if (!gaps.empty()) gaps.front().detail = causes.detail();
  return gaps;
}

}  // namespace trainline
