#include "catalog/pulse_plan.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "catalog/dark_runs.h"

namespace trainline {
namespace {

bool has_pedestals_by_cell(const ModuleConstants& module) {
  return std::ranges::any_of(module.parts, [](const ConstantsPart& it) {
    return it.kind == ConstantsPart::Kind::pedestals && it.last_cell != ConstantsPart::kEveryCell;
  });
}

}  // namespace

std::span<const std::uint16_t> cells_by_row(const Run* dark) {
  if (dark == nullptr) return {};
  for (const ModuleConstants& module : dark->constants) {
    if (!module.cells.empty()) return module.cells;
  }
  return {};
}

bool goes_by_rows(const RunSettings& run, const Run* dark) {
  if (dark == nullptr) return false;
  return !is_renewed_by_next_dark(*dark) ||
         (run.shape.stages() == 1 && run.processing == Processing::offset &&
          std::ranges::any_of(dark->constants, has_pedestals_by_cell));
}

std::optional<unsigned> cell_of_row(const RunSettings& run, const Run* dark, unsigned module,
                                    unsigned row) {
  if (!goes_by_rows(run, dark) || module >= dark->constants.size()) return std::nullopt;
  return cell_in_row(dark->constants[module], row);
}

std::optional<unsigned> cell_in_row(const ModuleConstants& constants, unsigned row) {
  if (row < constants.cells.size()) return constants.cells[row];
  // An import puts each cell's offsets in the row of that number.
  return has_pedestals_by_cell(constants) ? std::optional(row) : std::nullopt;
}

bool has_other_cells(const RunSettings& run, const Run* dark,
                     std::span<const std::uint16_t> cells) {
  if (!goes_by_rows(run, dark)) return false;
  if (const auto named = cells_by_row(dark); !named.empty()) {
    return !std::ranges::equal(cells, named);
  }
  return std::ranges::any_of(dark->constants, has_pedestals_by_cell) &&
         !std::ranges::equal(cells, std::views::iota(std::size_t{0}, cells.size()));
}

std::optional<unsigned> row_of_cell(const Shape& shape, const Run* dark, unsigned cell,
                                    unsigned position) {
  const std::span cells = cells_by_row(dark);
  if (cells.empty()) return cell < shape.frames ? std::optional(cell) : std::nullopt;
  if (cell == ModuleConstants::kNoCell) return std::nullopt;
  if (position < cells.size() && cells[position] == cell) return position;
  const auto found = std::ranges::find(cells, cell);
  return found == cells.end() ? std::nullopt : std::optional<unsigned>(found - cells.begin());
}

Pulses plan_pulses(const Shape& shape, const Run* dark, const PulseRequest& request,
                   const FramePattern& sending) {
  const std::span usual =
      sending.cells.size() == request.size() ? std::span(sending.cells) : cells_by_row(dark);
  Pulses pulses;
  for (unsigned position = 0; position < request.size(); ++position) {
    Pulse& pulse = pulses.emplace_back(pulse_at({}, position));
    if (!request.ids.empty()) pulse.id = request.ids[position];
    if (!request.cells.empty()) {
      pulse.cell = request.cells[position];
    } else if (position < usual.size() && usual[position] != ModuleConstants::kNoCell) {
      pulse.cell = usual[position];
    }
    pulse.row = row_of_cell(shape, dark, pulse.cell, position).value_or(position);
  }
  return pulses;
}

Pulses pulses_sent(const Shape& shape, const Run* dark, const FramePattern& sending) {
  PulseRequest request{.ids = std::vector<std::uint16_t>(std::min(sending.frames, shape.frames))};
  std::iota(request.ids.begin(), request.ids.end(), 0);
  return plan_pulses(shape, dark, request, sending);
}

}  // namespace trainline
