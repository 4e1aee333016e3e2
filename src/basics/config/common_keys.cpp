#include "config/common_keys.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/crc.h"
#include "config/roster.h"

namespace trainline {
namespace {

using namespace std::string_view_literals;

constexpr std::array kComparedElsewhere{"devices"sv,       "hosts"sv,        "racks"sv,
                                        "hall.builders"sv, "hall.storage"sv, "hall.control"sv,
                                        "hall.survive"sv,  "hall.at_least"sv};
// These say where a machine has things, or how a user's copy finds the hall.
constexpr std::array kOwn{"hall.data_dir"sv, "hall.secrets_dir"sv, "hall.id"sv, "hall.users"sv,
                          "detector.udp_host"sv};
// Their folders may differ between machines.
constexpr std::array kInputFiles{"file"sv, "gain_file"sv, "replay_file"sv, "plugin"sv,
                                 "redirect"sv};

// Equal for values that mean the same, such as 10 and 10.0.
std::string text_of(std::string_view key, const toml::node& value) {
  if (const toml::table* table = value.as_table()) {
    std::string text;
    for (const auto& [name, it] : *table)
      if (name != "udp_host") text += fmt::format("{}={},", name.str(), text_of(name, it));
    return "{" + text + "}";
  }
  if (const toml::array* array = value.as_array()) {
    std::vector<std::string> items;
    for (const toml::node& it : *array) items.push_back(text_of(key, it));
    if (key == "disks") std::ranges::sort(items);
    return fmt::format("[{}]", fmt::join(items, ","));
  }
  if (const auto* text = value.as_string()) {
    if (std::ranges::count(kInputFiles, key) == 0) return text->get();
    return std::filesystem::path(text->get()).filename();
  }
  if (const auto* number = value.as_floating_point()) return fmt::format("{}", number->get());
  std::ostringstream text;
  if (const auto* whole = value.as_integer()) {
    text << whole->get();
  } else {
    text << toml::node_view(value);
  }
  return text.str();
}

}  // namespace

std::map<std::string, std::string> common_keys(const Config& config) {
  std::map<std::string, std::string> keys;
  const auto is_left_out = [](std::string_view name) {
    return std::ranges::count(kComparedElsewhere, name) + std::ranges::count(kOwn, name) != 0;
  };
  const auto add = [&](const std::string& name, std::string_view key, const toml::node& value) {
    if (is_left_out(name)) return;
    const std::string text = text_of(key, value);
    keys[name] = fmt::format("{:08x}", crc32c(std::as_bytes(std::span(text))));
  };
  const toml::table document = toml::parse(text_of_file(config));
  for (const auto& [name, part] : document) {
    if (!part.is_table()) {
      add(std::string(name), name, part);
    } else if (!is_left_out(name)) {
      for (const auto& [key, value] : *part.as_table()) {
        add(fmt::format("{}.{}", name.str(), key.str()), key, value);
      }
    }
  }
  return keys;
}

std::string detectors_fingerprint(const Config& config) {
  std::string text = fmt::format("{}\n", config.detector.shape.modules);
  for (const FurtherDetector& it : config.further) {
    text += fmt::format("{} {} {}\n", it.detector.name, it.detector.shape.modules, it.builders);
  }
  return fmt::format("{:08x}", crc32c(std::as_bytes(std::span(text))));
}

}  // namespace trainline
