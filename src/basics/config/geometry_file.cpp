#include "config/geometry_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <cmath>
#include <fstream>
#include <map>
#include <ranges>

#include "base/panels.h"
#include "config/load.h"
#include "config/spelling.h"

// The format is described in CrystFEL's manual page crystfel_geometry(5). Only the keys that place
// or mask pixels are read. A line that might be meant to do so, and would have no effect, is
// refused if it places pixels. A mask decides nothing that is stored, so it never stops a run.
namespace trainline {
namespace {

constexpr std::size_t kMostBytes = 16 << 20;
constexpr double kFurthestPixels = 1e7;
// Refinement stretches and shears a panel by far less than this.
constexpr double kMostDistortion = 0.02;

constexpr std::array<std::string_view, 11> kPlacingKeys{"min_fs",   "max_fs",   "min_ss", "max_ss",
                                                        "corner_x", "corner_y", "fs",     "ss",
                                                        "res",      "clen",     "coffset"};
constexpr std::array<std::string_view, 2> kMaskingKeys{"no_index", "mask_edge_pixels"};
constexpr std::array kShadowKeys{"min_x", "max_x", "min_y", "max_y"};
constexpr std::array kBoxKeys{"min_ss", "max_ss", "min_fs", "max_fs"};
constexpr std::size_t kMostBadAreas = 4096;  // Each run's record in the catalog has them.
// These move panels by what the data files say, or along another axis than the beam.
constexpr std::array<std::string_view, 4> kUnusableKeys{"detector_shift_x", "detector_shift_y",
                                                        "rail_direction", "clen_for_centering"};
// How CrystFEL's other keys begin. They describe the beam, the data, masks and groups.
constexpr std::array<std::string_view, 14> kOtherKeys{
    "wavelength", "photon_energy",  "electron_voltage", "bandwidth",
    "data",       "adu_per_",       "max_adu",          "flag_",
    "mask",       "saturation_map", "badrow_direction", "peak_",
    "group_",     "rigid_group"};

struct Value {
  std::string text;  // Without blanks.
  std::size_t line = 0;
};

// Takes a number from the front of `text`.
std::optional<double> take_number(std::string_view& text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || !std::isfinite(number)) return std::nullopt;
  text.remove_prefix(end - text.data());
  return number;
}

// The value of one of kMaskingKeys. Nothing if it has none that CrystFEL would read.
std::optional<double> masking_value(std::string_view field, std::string_view text) {
  if (field == "no_index" && boost::iequals(text, "true")) return 1;
  if (field == "no_index" && boost::iequals(text, "false")) return 0;
  const std::optional<double> value = take_number(text);
  return text.empty() ? value : std::nullopt;
}

// One panel's keys, with those that stood at the top level when it was first mentioned.
struct Keys {
  std::string file;
  std::string panel;
  std::map<std::string, Value> values;

  [[noreturn]] void fail(const std::string& key, std::string_view cause) const {
    const auto found = values.find(key);
    throw ConfigError(fmt::format(
        "{}{}: {}/{}: {}", file,
        found == values.end() ? "" : fmt::format(":{}", found->second.line), panel, key, cause));
  }

  [[nodiscard]] std::string_view text(const std::string& key) const {
    if (!values.contains(key)) fail(key, "must be given");
    return values.at(key).text;
  }

  [[nodiscard]] double number(const std::string& key) const {
    std::string_view rest = text(key);
    const std::optional<double> value = take_number(rest);
    if (!value || !rest.empty() || std::abs(*value) > kFurthestPixels) {
      fail(key, fmt::format(R"(must be a number, but is "{}")", text(key)));
    }
    return *value;
  }

  [[nodiscard]] Panel::Vector direction(const std::string& key) const {
    Panel::Vector vector{};
    for (std::string_view rest = text(key); !rest.empty(); rest.remove_prefix(1)) {
      const double sign = rest.starts_with('-') ? -1 : 1;
      if (rest.starts_with('-') || rest.starts_with('+')) rest.remove_prefix(1);
      const double length = take_number(rest).value_or(1);
      if (rest.empty() || rest.front() < 'x' || rest.front() > 'z') {
        fail(key, fmt::format(R"(must be like "+0.999x -0.002y", but is "{}")", text(key)));
      }
      vector.at(rest.front() - 'x') = sign * length;
    }
    if (std::abs(std::hypot(vector[0], vector[1], vector[2]) - 1) > kMostDistortion) {
      fail(key, "must have a length of about 1");
    }
    return vector;
  }

  // Nothing if it is absent, or is a place in the data files.
  [[nodiscard]] std::optional<double> clen_mm() const {
    if (!values.contains("clen") || text("clen").starts_with('/')) return std::nullopt;
    std::string_view unit = text("clen");
    const std::optional<double> value = take_number(unit);
    if (!value || (!unit.empty() && unit != "m" && unit != "mm")) {
      fail("clen", fmt::format(R"(must be a number of m or mm, but is "{}")", text("clen")));
    }
    return unit == "mm" ? *value : *value * 1000;
  }

  // In a file for data that has an axis of modules.
  [[nodiscard]] std::optional<double> module() const {
    for (const auto& [key, value] : values) {
      std::string_view rest = value.text;
      if (key.starts_with("dim") && take_number(rest)) return number(key);
    }
    return std::nullopt;
  }
};

bool is_shadow(const Keys& region) {
  return std::ranges::any_of(region.values | std::views::keys, [](const std::string& key) {
    return key.ends_with("_x") || key.ends_with("_y");
  });
}

// Sorts a file's lines into panels, and keeps account of those that have no effect.
class Panels {
 public:
  explicit Panels(std::string file) : file_(std::move(file)) {}

  void add(const std::string& key, const Value& value) {
    const std::size_t slash = key.find('/');
    if (slash == std::string::npos) return add_default(key, value);
    const std::string name = key.substr(0, slash), field = key.substr(slash + 1);
    if (key.starts_with("bad")) {
      bad_regions_.try_emplace(name, Keys{file_, name, {}}).first->second.values[field] = value;
      return;
    }
    const auto [panel, is_new] = panels_.try_emplace(name);
    if (is_new) {
      panel->second = {file_, name, defaults_};
      for (const Value& inherited : defaults_ | std::views::values) idle_.erase(inherited.line);
    }
    if (!places_pixels(key, field, value)) return;
    const Value& first = own_.try_emplace(key, value).first->second;
    if (first.text != value.text) {
      idle_[first.line] = {
          field,
          fmt::format("{}: has another value in line {}; remove one of them", key, value.line)};
    }
    panel->second.values[field] = value;
  }

  // Call it once, after the last line.
  std::vector<Keys> take() {
    if (panels_.empty()) throw ConfigError(file_ + ": has no panels");
    std::vector<Keys> found;
    const auto clen = defaults_.find("clen");  // It may stand anywhere.
    for (Keys& keys : panels_ | std::views::values) {
      if (clen != defaults_.end() && keys.values.insert(*clen).second)
        idle_.erase(clen->second.line);
      found.push_back(std::move(keys));
    }
    return found;
  }

  [[nodiscard]] auto bad_regions() const { return bad_regions_ | std::views::values; }

  void drop_unusable_regions() {
    std::erase_if(bad_regions_, [&](const auto& named) {
      const Keys& region = named.second;
      try {
        for (const std::string& key : region.values | std::views::keys) {
          if (key != "panel" && std::ranges::count(kShadowKeys, key) == 0 &&
              std::ranges::count(kBoxKeys, key) == 0) {
            region.fail(key, "is not a key of a bad region");
          }
        }
        for (const char* key : is_shadow(region) ? kShadowKeys : kBoxKeys) {
          static_cast<void>(region.number(key));
        }
        if (!is_shadow(region) && region.values.contains("panel") &&
            !panels_.contains(std::string(region.text("panel")))) {
          region.fail("panel", "names no panel");
        }
        return false;
      } catch (const ConfigError& error) {
        fmt::print(stderr, "{}; so {} masks nothing\n", error.what(), named.first);
        return true;
      }
    });
  }

  void refuse_idle_lines() const {
    for (const auto& [line, idle] : idle_) {
      if (std::ranges::count(kMaskingKeys, idle.field) == 0) fail(line, idle.cause);
      fmt::print(stderr, "{}:{}: {}. This line masks nothing\n", file_, line, idle.cause);
    }
  }

 private:
  struct IdleLine {
    std::string field;
    std::string cause;
  };

  [[noreturn]] void fail(std::size_t line, std::string_view cause) const {
    throw ConfigError(fmt::format("{}:{}: {}", file_, line, cause));
  }

  void add_default(const std::string& key, const Value& value) {
    if (!places_pixels(key, key, value)) return;
    if (defaults_.contains(key) && defaults_.at(key).text == value.text) return;
    defaults_[key] = value;
    idle_[value.line] = {key, fmt::format("{0}: holds for no panel; give it once before the panels "
                                          "that it is for, or as PANEL/{0}",
                                          key)};
  }

  [[nodiscard]] bool places_pixels(const std::string& key, const std::string& field,
                                   const Value& value) const {
    if (std::ranges::count(kPlacingKeys, field) != 0) return true;
    if (std::ranges::count(kMaskingKeys, field) != 0) {
      if (masking_value(field, value.text)) return true;
      fmt::print(stderr, "{}:{}: {}: must be {}a number; so it masks nothing\n", file_, value.line,
                 key, field == "no_index" ? "true, false or " : "");
      return false;
    }
    if (field.starts_with("mask") && field.ends_with("_file")) {
      fmt::print(stderr,
                 "{}:{}: {} masks nothing; give that mask to `trainline constants import`\n", file_,
                 value.line, key);
    }
    if (field.size() == 4 && field.starts_with("dim")) return true;
    if (std::ranges::count(kUnusableKeys, field) != 0) {
      fail(value.line, key + " cannot be used; move the panels' corners instead");
    }
    if (std::ranges::none_of(kOtherKeys, [&](auto it) { return field.starts_with(it); })) {
      const std::vector<std::string> known(kPlacingKeys.begin(), kPlacingKeys.end());
      fail(value.line, key + ": is not a key of CrystFEL's" + did_you_mean(field, known));
    }
    return false;
  }

  std::string file_;
  std::map<std::string, Value> defaults_;
  std::map<std::string, Value> own_;  // The first line of each PANEL/KEY.
  std::map<std::string, Keys> panels_;
  std::map<std::string, Keys> bad_regions_;
  std::map<std::size_t, IdleLine> idle_;  // By line, those that have had no effect so far.
};

Panels read_panels(std::istream& in, const std::string& file) {
  std::string all(kMostBytes + 1, '\0');
  all.resize(in.read(all.data(), std::ssize(all)).gcount());
  if (all.size() > kMostBytes) throw ConfigError(file + ": is too large for a geometry file");
  if (all.starts_with("\xEF\xBB\xBF")) all.erase(0, 3);
  boost::replace_all(all, "\r\n", "\n");
  std::ranges::replace(all, '\r', '\n');

  Panels panels(file);
  std::size_t number = 0;
  for (const auto range : std::views::split(all, '\n')) {
    std::string line(range.begin(), std::ranges::find(range, ';'));
    std::erase_if(line, [](unsigned char letter) { return std::isspace(letter) != 0; });
    boost::erase_all(line, "\u00A0");  // The no-break space of text from a web page.
    ++number;
    if (line.empty()) continue;
    const std::size_t equals = line.find('=');
    if (equals == std::string::npos) {
      throw ConfigError(
          fmt::format("{}:{}: is not of the form key = value, and no comment, which begins with ;",
                      file, number));
    }
    const std::string key = line.substr(0, equals);
    if (std::ranges::any_of(key, [](unsigned char letter) { return letter > '~'; })) {
      throw ConfigError(
          fmt::format("{}:{}: the key has a character that is not ASCII", file, number));
    }
    panels.add(key, {line.substr(equals + 1), number});
  }
  return panels;
}

// With the distance that the file states, if the configuration has none.
double agreed_distance(const Keys& keys, double distance_mm) {
  const std::optional<double> clen = keys.clen_mm();
  if (!clen && distance_mm == 0) {
    keys.fail("clen", "is not a length, so geometry.distance_mm must be given");
  }
  if (clen && distance_mm != 0 && std::abs(*clen - distance_mm) > 1e-3) {
    keys.fail("clen",
              fmt::format("is {:g} mm, but geometry.distance_mm is {:g}; remove one of them", *clen,
                          distance_mm));
  }
  return clen.value_or(distance_mm);
}

Panel place_of(const Keys& keys, const Geometry& geometry, double configured_mm) {
  const double pixel_mm = 1000 / keys.number("res");
  if (!(std::abs(pixel_mm / geometry.pixel_mm - 1) < kMostDistortion)) {
    keys.fail("res", fmt::format("gives pixels of {:.4g} mm, but geometry.pixel_mm is {:g}",
                                 pixel_mm, geometry.pixel_mm));
  }
  const double z_mm = agreed_distance(keys, configured_mm) - geometry.distance_mm +
                      (keys.values.contains("coffset") ? 1000 * keys.number("coffset") : 0);
  if (const double away = geometry.distance_mm + z_mm; !(away >= 1 && away <= 1e6)) {
    keys.fail(
        "clen",
        fmt::format("with coffset, it puts the panel at {:g} mm, and the limits are 1 and 1000000",
                    away));
  }
  Panel panel{.corner = {keys.number("corner_x"), keys.number("corner_y"), z_mm / pixel_mm},
              .col_step = keys.direction("fs"),
              .row_step = keys.direction("ss")};
  double shear = 0;
  for (std::size_t axis = 0; axis < 3; ++axis) shear += panel.col_step[axis] * panel.row_step[axis];
  if (std::abs(shear) > kMostDistortion) keys.fail("ss", "must be at a right angle to fs");
  for (Panel::Vector* vector : {&panel.corner, &panel.col_step, &panel.row_step}) {
    for (double& part : *vector) part *= pixel_mm / geometry.pixel_mm;
  }
  return panel;
}

// Pixels as the file numbers them. The ends are inclusive.
struct Box {
  double min_ss = 0, max_ss = 0, min_fs = 0, max_fs = 0;
};

Box box_of(const Keys& keys) {
  return {keys.number("min_ss"), keys.number("max_ss"), keys.number("min_fs"),
          keys.number("max_fs")};
}

// Some may reach beyond the panel.
std::vector<Box> bad_boxes_of(const Keys& panel, const Panels& lines) {
  const Box all = box_of(panel);
  std::vector<Box> boxes;
  const auto value_of = [&](const std::string& key) {
    return panel.values.contains(key) ? masking_value(key, panel.text(key)).value_or(0) : 0;
  };
  if (value_of("no_index") != 0) return {all};
  if (const double inward = value_of("mask_edge_pixels") - 1; inward >= 0) {
    boxes = {{all.min_ss, all.min_ss + inward, all.min_fs, all.max_fs},
             {all.max_ss - inward, all.max_ss, all.min_fs, all.max_fs},
             {all.min_ss, all.max_ss, all.min_fs, all.min_fs + inward},
             {all.min_ss, all.max_ss, all.max_fs - inward, all.max_fs}};
  }
  for (const Keys& region : lines.bad_regions()) {
    if (is_shadow(region)) continue;
    if (!region.values.contains("panel") || region.text("panel") == panel.panel) {
      boxes.push_back(box_of(region));
    }
  }
  return boxes;
}

// The file has the chip's first pixel at `ss` and `fs`.
void add_bad_areas(const std::vector<Box>& boxes, unsigned module, const ChipArea& chip, double ss,
                   double fs, Geometry& geometry) {
  const auto within = [](double at, std::uint32_t size) {
    return static_cast<std::uint32_t>(std::clamp<double>(at, 0, size));
  };
  for (const Box& box : boxes) {
    const std::uint32_t top = within(box.min_ss - ss, chip.rows);
    const std::uint32_t bottom = within(box.max_ss - ss + 1, chip.rows);
    const std::uint32_t left = within(box.min_fs - fs, chip.cols);
    const std::uint32_t right = within(box.max_fs - fs + 1, chip.cols);
    if (top >= bottom || left >= right) continue;
    geometry.bad_areas.push_back(
        {module, chip.row + top, chip.col + left, bottom - top, right - left});
  }
}

void add_shadows(const Panels& lines, const std::vector<Keys>& panels, Geometry& geometry) {
  const double scale = 1000 / panels.front().number("res") / geometry.pixel_mm;
  for (const Keys& region : lines.bad_regions()) {
    if (is_shadow(region)) {
      geometry.shadows.push_back({scale * region.number("min_x"), scale * region.number("max_x"),
                                  scale * region.number("min_y"), scale * region.number("max_y")});
    }
  }
}

std::array<float, 3> narrowed(const Panel::Vector& v) {
  return {static_cast<float>(v[0]), static_cast<float>(v[1]), static_cast<float>(v[2])};
}

}  // namespace

Geometry read_crystfel_geometry(std::istream& text, Geometry geometry, const Shape& shape) {
  Panels lines = read_panels(text, geometry.file);
  lines.drop_unusable_regions();
  const std::vector<Keys> panels = lines.take();
  const double configured_mm = geometry.distance_mm;
  geometry.distance_mm = agreed_distance(panels.front(), configured_mm);
  const std::vector<ChipArea> chips = chips_of(geometry.sensor, shape);
  // PSI's files describe images into which the seams' pixels have been put: a panel is a module.
  const double whole_rows = chips.back().rows_away + chips.back().rows;
  const double whole_cols = chips.back().cols_away + chips.back().cols;

  std::map<std::size_t, ChipPlace> placed;
  geometry.bad_areas.clear();
  geometry.shadows.clear();
  for (const Keys& keys : panels) {
    const double first_row = keys.number("min_ss"), col = keys.number("min_fs");
    const double rows = keys.number("max_ss") - first_row + 1;
    const double cols = keys.number("max_fs") - col + 1;
    const bool is_whole = rows == whole_rows && cols == whole_cols;
    const double pitch = is_whole ? whole_rows : shape.rows;
    const double module = keys.module().value_or(std::floor(first_row / pitch));
    const double row = keys.module() ? first_row : first_row - module * pitch;
    if (module < 0 || module >= shape.modules) {
      keys.fail("min_ss", fmt::format("the panel is of module {}, but detector.modules is {}",
                                      module, shape.modules));
    }
    const Panel panel = place_of(keys, geometry, configured_mm);
    const std::vector<Box> bad = bad_boxes_of(keys, lines);
    const std::size_t before = placed.size();
    for (std::size_t index = 0; index < chips.size(); ++index) {
      const ChipArea& chip = chips[index];
      const bool is_chip =
          row == chip.row && col == chip.col && rows == chip.rows && cols == chip.cols;
      if (!is_chip && !(is_whole && row == 0 && col == 0)) continue;
      const ChipPlace place{
          narrowed(is_chip ? panel.corner : panel.at(chip.rows_away, chip.cols_away)),
          narrowed(panel.col_step), narrowed(panel.row_step)};
      if (!placed.emplace(static_cast<std::size_t>(module) * chips.size() + index, place).second) {
        keys.fail("min_ss", "another panel has the same pixels");
      }
      add_bad_areas(bad, static_cast<unsigned>(module), chip,
                    first_row + (is_chip ? 0 : chip.rows_away),
                    col + (is_chip ? 0 : chip.cols_away), geometry);
    }
    if (placed.size() == before) {
      keys.fail(
          "min_ss",
          fmt::format("the panel has {} x {} pixels from row {}, column {} of its module. It "
                      "must be one chip of {} x {}, or a module of {} x {} with its seams",
                      rows, cols, row, col, chips[0].rows, chips[0].cols, whole_rows, whole_cols));
    }
  }
  geometry.chips.clear();
  for (std::size_t index = 0; index < shape.modules * chips.size(); ++index) {
    if (!placed.contains(index)) {
      const ChipArea& chip = chips[index % chips.size()];
      throw ConfigError(fmt::format("{}: has no panel for module {} at row {}, column {}",
                                    geometry.file, index / chips.size(), chip.row, chip.col));
    }
    geometry.chips.push_back(placed.at(index));
  }
  add_shadows(lines, panels, geometry);
  if (geometry.bad_areas.size() + geometry.shadows.size() > kMostBadAreas) {
    fmt::print(stderr,
               "{}: masks over {} rectangles of chips, so it masks nothing; use `trainline "
               "constants import` for such a mask\n",
               geometry.file, kMostBadAreas);
    geometry.bad_areas.clear();
    geometry.shadows.clear();
  }
  lines.refuse_idle_lines();
  return geometry;
}

std::optional<Geometry> with_file_read(std::optional<Geometry> geometry, const Shape& shape) {
  if (!geometry || geometry->file.empty()) return geometry;
  std::ifstream text(geometry->file);
  if (!text) throw ConfigError("geometry.file: cannot read " + geometry->file);
  return read_crystfel_geometry(text, *geometry, shape);
}

}  // namespace trainline
