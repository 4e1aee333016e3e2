#include "catalog/phase_names.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace trainline {
namespace {

struct CauseWords {
  std::string_view name;
  std::string_view of_one;
  std::string_view of_many;
};

const CauseWords& words_for(DelayCause cause) {
  static constexpr std::array<CauseWords, 8> kWords{
      {{"link", "has a slow link", "have slow links"},
       {"disk", "has a slow disk", "have slow disks"},
       {"pauses", "pauses", "pause"},
       {"silent", "is silent", "are silent"},
       {"cpu", "is short of CPU", "are short of CPU"},
       {"thread", "needs more than one core for one thread",
        "each need more than one core for one thread"},
       {"work", "is slow at its part", "are slow at their part"},
       {"unknown", "holds trains up", "hold trains up"}}};
  return kWords[std::min<std::size_t>(raw(cause), kWords.size() - 1)];
}

std::string_view hint_for(const Delay& delay) {
  if (delay.cause != DelayCause::work) return "";
  switch (delay.phase) {
    case TrainPhase::offer:
      return ": it reads trains out late, or no builder can take them";
    case TrainPhase::processing:
      return ", as with a slow stage";
    default:
      return ": look at the disks and links of etcd";
  }
}

}  // namespace

std::string_view name_of(TrainPhase phase) {
  constexpr std::array<std::string_view, kTrainPhases + 1> kNames{
      "offer", "transfer", "processing", "storage", "verdict", "saved", "commit", "unknown"};
  return kNames[std::min<unsigned>(raw(phase), kTrainPhases)];
}

std::string_view name_of(DelayCause cause) { return words_for(cause).name; }

std::string cause_text(const Delay& delay) {
  const NodeId node = delay.node;
  const CauseWords& words = words_for(delay.cause);
  // Nothing shows at which end.
  if (delay.phase == TrainPhase::transfer && node.role == Role::builder &&
      delay.cause == DelayCause::link) {
    return fmt::format("the links from front-ends to {}{} are slow", node_name(node),
                       delay.is_shared ? " and other builders" : "");
  }
  if (delay.is_shared) {
    return fmt::format("{} and other {} nodes {}{}", node_name(node), role_name(node.role),
                       words.of_many, hint_for(delay));
  }
  const std::string module =
      node.role == Role::frontend ? fmt::format(" (module {})", node.index) : "";
  return fmt::format("{}{} {}{}", node_name(node), module, words.of_one, hint_for(delay));
}

std::string present_text(const Delay& delay) {
  const std::string_view state = delay.falls_behind ? "the hall is falling behind"
                                 : delay.is_late    ? "trains are late"
                                                    : "trains are held up";
  return fmt::format("{} in the {} phase, because {}", state, name_of(delay.phase),
                     cause_text(delay));
}

}  // namespace trainline
