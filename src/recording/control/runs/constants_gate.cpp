#include "control/runs/constants_gate.h"

#include <fmt/core.h>

#include <utility>

#include "control/log/quorum.h"
#include "control/runs/run_waits.h"

namespace trainline {
namespace {

// As long as a silent node counts as up, and some time for the way.
constexpr Duration kOldestSignOfLife = 1200ms;

// Its pieces stay on storage.
Verdict given_up(const Verdict& saved, RunId dark) {
  return {.train = saved.train,
          .outcome = Outcome::lost,
          .reason = Reason::given_up,
          .detail = fmt::format("too few copies of dark run {}'s constants were in reach",
                                run_number(dark)),
          .triggered_at = saved.triggered_at,
          .time_quality = saved.time_quality,
          .more_on = saved.layout.nodes(),
          .block = {saved.block.count, saved.block.trains}};
}

}  // namespace

void ConstantsGate::screen(std::vector<Command>& commands) {
  std::pair<RunId, Passage> last{};
  std::vector<Command> passed;
  passed.reserve(commands.size());
  for (Command& command : commands) {
    auto* decide = std::get_if<Decide>(&command);
    const Run* run =
        decide != nullptr && decide->verdict.saved() ? catalog_.find(decide->run) : nullptr;
    if (run != nullptr && last.first != run->id) last = {run->id, passage_of(*run)};
    if (run != nullptr && last.second != Passage::free) {
      if (last.second == Passage::barred || !run->gives_up_on(run->last_of(decide->verdict)))
        continue;
      decide->verdict = given_up(decide->verdict, run->settings.dark_run);
    }
    passed.push_back(std::move(command));
  }
  commands = std::move(passed);
}

std::optional<ConstantsReach::Shortfall> ConstantsGate::shortfall_of(const Run& run) {
  const Instant now = host_.now();
  StorageSet outdated;
  for (const auto& [node, age] : ages_) {
    if (age.at(now) > kOldestSignOfLife) outdated.insert(node);
  }
  return reach_.shortfall(run, outdated);
}

// Constants that can still be read get the patience to be copied, whatever has been given up.
ConstantsGate::Passage ConstantsGate::passage_of(const Run& run) {
  const auto shortfall = run.all_decided() ? std::nullopt : shortfall_of(run);
  if (!shortfall) {
    barred_since_.erase(run.id);
    return Passage::free;
  }
  std::erase_if(barred_since_, [&](const auto& it) {
    const Run* barred = catalog_.find(it.first);
    return barred == nullptr || barred->all_decided();
  });
  const Instant since = barred_since_.try_emplace(run.id, host_.now()).first->second;
  return shortfall->is_unreadable || host_.now() - since > config_.recovery.patience
             ? Passage::hopeless
             : Passage::barred;
}

std::optional<std::string> ConstantsGate::wait_of(const Run& run) {
  if (passage_of(run) == Passage::free) return std::nullopt;
  const Duration waited = host_.now() - barred_since_.at(run.id);
  if (waited < kTellOfWaitAfter) return std::nullopt;
  return fmt::format("{}, because too few copies of dark run {}'s constants are in reach{}",
                     list_storage(shortfall_of(run).value().awaited),
                     run_number(run.settings.dark_run),
                     waited > config_.recovery.patience ? kAdviceToGiveUp : "");
}

}  // namespace trainline
