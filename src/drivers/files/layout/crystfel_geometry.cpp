#include "files/layout/crystfel_geometry.h"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <utility>

#include "base/panels.h"
#include "files/layout/peak_lists.h"

namespace trainline {
namespace {

// CrystFEL 0.13 reads no more. Each panel counts as a group too.
constexpr std::size_t kMostGroups = 512;
constexpr std::size_t kMostMembers = 64;

using Names = std::vector<std::string>;
using Groups = std::map<std::string, Names>;

std::string crystfel_direction(const Panel::Vector& step) {
  return fmt::format("{:+.9f}x {:+.9f}y", step[0], step[1]) +
         (step[2] == 0 ? "" : fmt::format(" {:+.9f}z", step[2]));
}

// The lines for `groups`, and for those that join `members` into "all". Nothing if CrystFEL would
// refuse them.
std::optional<std::string> group_lines(Groups groups, Names members, std::size_t panels) {
  if (members.size() > kMostMembers) {
    const Names joined = std::exchange(members, {});
    for (std::size_t at = 0; at < joined.size(); ++at) {
      if (at % kMostMembers == 0) members.push_back(fmt::format("part{}", members.size()));
      groups[members.back()].push_back(joined[at]);
    }
  }
  if (panels + groups.size() + 1 > kMostGroups) return std::nullopt;
  std::string lines;
  for (const auto& [name, its] : groups) {  // "p9" sorts before "part0", which may name it.
    if (its.size() > kMostMembers) return std::nullopt;
    lines += fmt::format("\ngroup_{} = {}", name, fmt::join(its, ","));
  }
  return lines + fmt::format("\ngroup_all = {}\n", fmt::join(members, ","));
}

// Groups say what refinement may move together, and place no pixel. So they go first.
std::string hierarchy(const Groups& modules, std::size_t panels, std::vector<std::string>& notes) {
  const bool has_chips = panels > modules.size();
  if (!has_chips && panels <= kMostMembers) return {};  // CrystFEL joins them itself.
  Names module_names, panel_names;
  for (const auto& [module, chips] : modules) {
    module_names.push_back(module);
    panel_names.insert(panel_names.end(), chips.begin(), chips.end());
  }
  if (const auto lines = group_lines(has_chips ? modules : Groups{}, module_names, panels)) {
    return *lines;
  }
  const std::optional<std::string> coarse = group_lines({}, panel_names, panels);
  const char* const effect = panels > kMostGroups ? "cannot read the geometry file"
                             : coarse ? "reads the geometry file, but cannot refine it by module"
                                      : "reads the geometry file, but cannot refine it";
  notes.push_back(fmt::format(
      "CrystFEL {}: it takes {} panels and groups in all, and this detector has {} panels. DIALS "
      "has no such limit.",
      effect, kMostGroups, panels));
  return coarse.value_or("");
}

}  // namespace

std::string crystfel_geometry(RunId id, const RunSettings& run, const ValueMeaning& values,
                              std::vector<std::string>& notes) {
  const Geometry& geometry = run.geometry.value();
  std::string out = fmt::format(
      "; {} as it is stored in the master file of run {}\n\n"
      "wavelength = {} A\nclen = {:.9g}\nres = {:.9g}\nadu_per_photon = {:.7g}\n\n"
      "data = /entry/data/data\ndim0 = %\ndim1 = ss\ndim2 = fs\n"
      "flag_equal = {}\nflag_lessthan = {}\nflag_morethan = {}\n"
      "mask0_data = /entry/instrument/detector/pixel_mask\nmask0_goodbits = 0\n"
      "mask0_badbits = {:#x}\n",
      run.detector_name, run_number(id), geometry.wavelength_angstrom, geometry.distance_mm / 1000,
      1000 / geometry.pixel_mm, values.per_photon, values.fill, values.lowest, values.highest,
      kNxmxMasked);
  if (run.keep == Keep::spots) {
    out += fmt::format("peak_list = /{}\npeak_list_type = cxi\n", kPeakListPath);
  }
  const std::vector<Panel> panels = panels_of(geometry, run.shape);
  const bool has_chips = panels.size() > run.shape.modules;
  Groups modules;
  for (const Panel& panel : panels) {
    const std::string module = fmt::format("p{}", panel.module);
    const std::string name = has_chips ? fmt::format("{}a{}", module, panel.chip) : module;
    modules[module].push_back(name);
    const ChipArea& area = panel.area;
    const unsigned first_row = panel.module * run.shape.rows + area.row;
    out += fmt::format(
        "\n{0}/min_fs = {1}\n{0}/max_fs = {2}\n{0}/min_ss = {3}\n{0}/max_ss = {4}\n"
        "{0}/fs = {5}\n{0}/ss = {6}\n{0}/corner_x = {7:.9g}\n{0}/corner_y = {8:.9g}\n"
        "{0}/coffset = {9:.9f}\n",
        name, area.col, area.col + area.cols - 1, first_row, first_row + area.rows - 1,
        crystfel_direction(panel.col_step), crystfel_direction(panel.row_step), panel.corner[0],
        panel.corner[1], panel.corner[2] * geometry.pixel_mm / 1000);
  }
  return out + hierarchy(modules, panels.size(), notes);
}

}  // namespace trainline
