#include "metrics/exposition.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <map>
#include <set>

namespace trainline {
namespace {

// The figures that only rise while a process lives. All others are gauges.
const std::set<std::string_view> kCounters{"accepted_trains",
                                           "bad_readouts",
                                           "commands",
                                           "complete_trains",
                                           "cpu_s",
                                           "cpu_wait_s",
                                           "disk_busy_s",
                                           "declined_offers",
                                           "lost_trains",
                                           "overflows",
                                           "parkings",
                                           "partial_trains",
                                           "received_bytes",
                                           "repaired_bytes",
                                           "scrubbed_bytes",
                                           "sent_bytes",
                                           "shared_memory_bytes",
                                           "source_cpu_s",
                                           "second_copies",
                                           "takeovers",
                                           "trains_read",
                                           "unjudged_trains",
                                           "updates",
                                           "written_bytes",
                                           "intake_cpu_s",
                                           "packets",
                                           "packets_foreign",
                                           "packets_late",
                                           "packets_lost_in_socket",
                                           "packets_lost_on_wire",
                                           "packets_repeated",
                                           "packets_surplus",
                                           "packets_without_id"};

// "" unless it is a figure.
std::string value_of(const nlohmann::json& figure) {
  if (figure.is_boolean()) return std::to_string(figure == true ? 1 : 0);
  if (figure.is_array()) return std::to_string(figure.size());
  if (figure.is_number_float()) return fmt::format("{}", figure.get<double>());
  return figure.is_number() ? figure.dump() : "";
}

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char letter : text) {
    if (letter == '\\' || letter == '"') safe += '\\';
    safe += letter;
  }
  return safe;
}

// The samples of one metric must stand together.
using Families = std::map<std::string, std::string>;

std::string histogram_lines(const std::string& name, const nlohmann::json& family,
                            const std::string& labels) {
  const nlohmann::json& bounds = family.at("bounds");
  std::string text = fmt::format("# TYPE {} histogram\n", name);
  for (const auto& [value, histogram] : family.at("histograms").items()) {
    const std::string own = fmt::format(R"({},{}="{}")", labels, family.value("label", ""), value);
    std::uint64_t so_far = 0;
    for (std::size_t bucket = 0; bucket <= bounds.size(); ++bucket) {
      so_far += histogram.at("counts").at(bucket).get<std::uint64_t>();
      text += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, own,
                          bucket < bounds.size() ? value_of(bounds[bucket]) : "+Inf", so_far);
    }
    text += fmt::format("{0}_sum{{{1}}} {2}\n{0}_count{{{1}}} {3}\n", name, own,
                        value_of(histogram.at("sum")), so_far);
  }
  return text;
}

void add_figures(Families& families, std::string_view prefix, const nlohmann::json& figures,
                 const std::string& labels) {
  for (const auto& [key, figure] : figures.items()) {
    const bool counter = kCounters.contains(key);
    const std::string name = fmt::format(
        "{}{}{}{}", prefix, key, key.ends_with("_s") ? "econds" : "", counter ? "_total" : "");
    if (figure.contains("histograms")) families[name] = histogram_lines(name, figure, labels);
    const std::string value = value_of(figure);
    if (value.empty()) continue;
    std::string& text = families[name];
    if (text.empty()) text = fmt::format("# TYPE {} {}\n", name, counter ? "counter" : "gauge");
    text += fmt::format("{}{{{}}} {}\n", name, labels, value);
  }
}

}  // namespace

std::string exposition(NodeId node, const nlohmann::json& status) {
  const std::string labels =
      fmt::format(R"(node="{}",role="{}")", node_name(node), role_name(node.role));
  Families families;
  add_figures(families, "trainline_", status, labels);
  for (const nlohmann::json& disk : status.value("disks", nlohmann::json::array())) {
    add_figures(families, "trainline_disk_", disk,
                fmt::format(R"({},disk="{}")", labels, escaped(disk.value("path", ""))));
  }
  std::string text;
  for (const auto& [name, family] : families) text += family;
  return text;
}

}  // namespace trainline
