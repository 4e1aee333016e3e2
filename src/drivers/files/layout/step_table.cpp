#include "files/layout/step_table.h"

#include <cmath>
#include <limits>
#include <set>
#include <stdexcept>

#include "files/hdf5.h"

namespace trainline {

void write_steps(hid_t file, const std::vector<ListedStep>& steps) {
  if (steps.empty()) return;
  std::set<std::string> axes;
  for (const ListedStep& it : steps) {
    for (const auto& position : it.step.positions) axes.insert(position.first);
  }
  std::vector<std::uint64_t> numbers, firsts, lasts, trains;
  std::vector<double> positions;
  for (const auto& [number, step, last] : steps) {
    numbers.push_back(number);
    firsts.push_back(raw(step.first));
    lasts.push_back(raw(last));
    trains.push_back(step.trains);
    for (const std::string& axis : axes) {
      const auto found = step.positions.find(axis);
      positions.push_back(found != step.positions.end() ? found->second
                                                        : std::numeric_limits<double>::quiet_NaN());
    }
  }
  const hdf5::Handle group = hdf5::create_group(file, "STEPS");
  hdf5::write_array(group, "step", numbers);
  hdf5::write_array(group, "firstTrainId", firsts);
  hdf5::write_array(group, "lastTrainId", lasts);
  hdf5::write_array(group, "trains", trains);
  if (axes.empty()) return;
  hdf5::write_texts(group, "axes", {axes.begin(), axes.end()}, H5T_CSET_UTF8);
  hdf5::write_shaped(group, "positions", positions, {steps.size(), axes.size()});
}

std::vector<ListedStep> read_steps(hid_t file) {
  if (!hdf5::has(file, "STEPS")) return {};
  const auto numbers = hdf5::read_all<std::uint64_t>(file, "STEPS/step");
  const auto firsts = hdf5::read_all<std::uint64_t>(file, "STEPS/firstTrainId");
  const auto lasts = hdf5::read_all<std::uint64_t>(file, "STEPS/lastTrainId");
  const auto trains = hdf5::read_all<std::uint64_t>(file, "STEPS/trains");
  std::vector<std::string> axes;
  std::vector<double> positions;
  if (hdf5::has(file, "STEPS/axes")) {
    axes = hdf5::read_texts(file, "STEPS/axes");
    positions = hdf5::read_all<double>(file, "STEPS/positions");
  }
  const std::size_t rows = numbers.size();
  if (firsts.size() != rows || lasts.size() != rows || trains.size() != rows ||
      positions.size() != rows * axes.size()) {
    throw std::runtime_error("the columns of STEPS differ in length");
  }
  std::vector<ListedStep> steps;
  for (std::size_t row = 0; row < rows; ++row) {
    ScanStep step{TrainId{firsts[row]}, trains[row]};
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      const double position = positions[row * axes.size() + axis];
      if (!std::isnan(position)) step.positions[axes[axis]] = position;
    }
    steps.push_back({numbers[row], step, TrainId{lasts[row]}});
  }
  return steps;
}

}  // namespace trainline
