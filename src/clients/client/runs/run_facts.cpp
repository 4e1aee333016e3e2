#include "client/runs/run_facts.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "catalog/exports.h"
#include "catalog/trigger_time.h"
#include "client/error.h"

namespace trainline {
namespace {

std::size_t index_in(std::span<const std::string_view> names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found != names.end()) return found - names.begin();
  throw ClientError(ClientError::Kind::bad_request,
                    fmt::format("\"{:.40}\" is not one of {}", name, fmt::join(names, ", ")));
}

}  // namespace

RunState state_of(const Run& run, WallTime now) {
  if (run.finished()) return RunState::finished;
  if (run.all_decided()) return RunState::draining;
  return has_triggers_left(run, now + 1ns) ? RunState::recording : RunState::draining;
}

std::string_view state_name(RunState state) {
  return std::array{"queued", "recording", "draining", "finished"}.at(raw(state));
}

Processing processing_named(std::string_view name) {
  return static_cast<Processing>(index_in(kProcessings, name));
}

Keep keep_named(std::string_view name) { return static_cast<Keep>(index_in(kKeeps, name)); }

std::optional<std::uint64_t> train_count(const Run& run) {
  return run.last ? std::optional(run.trains_before(*run.last + 1)) : std::nullopt;
}

std::uint32_t decided_ranges(const Run& run) {
  return run.newest_decided < run.first ? 0 : run.range_of(run.newest_decided).index + 1;
}

const Export* foremost_export(const Run& run) {
  if (const Export* complete = complete_export(run)) return complete;
  return run.exports.empty() ? nullptr : &run.exports.back();
}

std::uint64_t listed_trains(const Run& run, const Export& copy) {
  std::uint64_t trains = 0;
  for (const auto& [range, done] : copy.ranges)
    trains += done.listed ? trains_in_range(run, range) : 0;
  return trains;
}

std::uint64_t freed_trains(const Run& run) {
  std::uint64_t trains = 0;
  for (const auto& [range, placement] : run.placements) {
    trains += placement.is_freed() ? trains_in_range(run, range) : 0;
  }
  return trains;
}

std::string trains_of(const Run& run, std::uint32_t range) {
  return fmt::format("trains {} to {}", raw(run.range_first(range)), raw(run.range_last(range)));
}

std::string index_list(IndexSet set) {
  std::vector<std::string> spans;
  for (const unsigned first : set.members()) {
    if (first > 0 && set.contains(first - 1)) continue;
    unsigned last = first;
    while (set.contains(last + 1)) ++last;
    spans.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::to_string(fmt::join(spans, ", "));
}

std::string modules_text(ModuleSet modules) {
  return fmt::format("module{} {}", modules.size() == 1 ? "" : "s", index_list(modules));
}

std::string storage_names(StorageSet nodes) {
  std::vector<std::string> names;
  for (const unsigned node : nodes.members()) names.push_back(node_name(storage_node(node)));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace trainline
