#include "catalog/scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <string_view>
#include <utility>

#include "catalog/catalog.h"

namespace trainline {
namespace {

TrainId end_of(const Run& run, const auto& step) { return step.first + step.trains * run.step(); }

std::optional<std::string> misfit(const Run& run, const ScanStep& step, TrainId earliest) {
  const TrainId end = run.last ? *run.last + run.step() : kNoHorizon;
  if (step.first < run.first || step.first > end || run.train_from(step.first) != step.first ||
      step.trains > (end - step.first) / run.step()) {
    return fmt::format("run {} does not have all trains of the step that begins at {}", raw(run.id),
                       raw(step.first));
  }
  if (step.first < earliest) {
    return fmt::format("the step before has train {}, so the next cannot begin at {}",
                       raw(earliest - run.step()), raw(step.first));
  }
  for (const auto& [name, position] : step.positions) {
    if (auto fault = fault_in_name("position", name)) return fault;
    if (!std::isfinite(position)) return fmt::format("the position {} is {}", name, position);
  }
  return std::nullopt;
}

std::pair<std::size_t, std::size_t> numbers_among(const Run& run, TrainId first, TrainId last) {
  const std::vector<Scan::Row>& rows = run.scan.rows;
  const auto is_before = [&](const Scan::Row& it) {
    return it.first < first && end_of(run, it) <= first;
  };
  // Those that the run's end has left without trains go with its last.
  const auto has_begun = [&](const Scan::Row& it) { return it.first <= last || last == run.last; };
  const auto begin = std::ranges::partition_point(rows, is_before);
  const auto end = std::ranges::partition_point(begin, rows.end(), has_begun);
  return {begin - rows.begin(), end - rows.begin()};
}

}  // namespace

ScanStep Scan::step(std::size_t number) const {
  const Row& row = rows.at(number);
  ScanStep step{row.first, row.trains};
  for (const auto& [axis, position] : row.positions) step.positions[axes.at(axis)] = position;
  return step;
}

std::optional<std::string> fault_in(const Run& run, const std::vector<ScanStep>& steps) {
  const Scan& scan = run.scan;
  if (scan.rows.size() + steps.size() > Scan::kMostSteps) {
    return fmt::format("a run has at most {} steps", Scan::kMostSteps);
  }
  std::set<std::string_view> axes(scan.axes.begin(), scan.axes.end());
  TrainId earliest = scan.rows.empty() ? run.first : end_of(run, scan.rows.back());
  for (const ScanStep& step : steps) {
    if (auto fault = misfit(run, step, earliest)) return fault;
    earliest = end_of(run, step);
    for (const auto& position : step.positions) axes.insert(position.first);
  }
  if (axes.size() <= Scan::kMostAxes) return std::nullopt;
  return fmt::format("a run's steps have at most {} kinds of position", Scan::kMostAxes);
}

bool has_steps(const Run& run, std::size_t number, const std::vector<ScanStep>& steps) {
  return number + steps.size() <= run.scan.rows.size() &&
         std::ranges::all_of(steps,
                             [&](const ScanStep& it) { return it == run.scan.step(number++); });
}

std::vector<ListedStep> steps_of(const Run& run) { return steps_among(run, {}, kNoHorizon); }

std::vector<ListedStep> steps_among(const Run& run, TrainId first, TrainId last) {
  std::vector<ListedStep> steps;
  const auto [begin, end] = numbers_among(run, first, last);
  for (std::size_t number = begin; number < end; ++number) {
    ScanStep step = run.scan.step(number);
    if (run.last && end_of(run, step) > *run.last) {
      step.trains = step.first > *run.last ? 0 : (*run.last - step.first) / run.step() + 1;
    }
    steps.push_back({number, step, end_of(run, step) - run.step()});
  }
  return steps;
}

std::size_t count_steps_among(const Run& run, TrainId first, TrainId last) {
  const auto [begin, end] = numbers_among(run, first, last);
  return end - begin;
}

bool Catalog::execute(const AddSteps& command) {
  Run* run = is_track(command.run) ? nullptr : live_run(command.run);
  if (run == nullptr || run->uid != command.uid || command.steps.empty() ||
      fault_in(*run, command.steps) || command.number != run->scan.rows.size()) {
    return false;
  }
  Scan& scan = run->scan;
  for (const ScanStep& step : command.steps) {
    Scan::Row& row = scan.rows.emplace_back(Scan::Row{step.first, step.trains});
    for (const auto& [name, position] : step.positions) {
      const auto axis = std::ranges::find(scan.axes, name) - scan.axes.begin();
      if (axis == std::ssize(scan.axes)) scan.axes.push_back(name);
      row.positions[static_cast<std::uint8_t>(axis)] = position;
    }
  }
  return true;
}

}  // namespace trainline
