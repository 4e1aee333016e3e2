#include "metrics/exposition.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <set>

namespace trainline {
namespace {

// The figures that only rise while a process lives. All others are gauges.
const std::set<std::string_view> kCounters{"accepted_trains",
                                           "bad_readouts",
                                           "commands",
                                           "complete_trains",
                                           "cpu_s",
                                           "declined_offers",
                                           "lost_trains",
                                           "overflows",
                                           "parkings",
                                           "partial_trains",
                                           "received_bytes",
                                           "repaired_bytes",
                                           "scrubbed_bytes",
                                           "sent_bytes",
                                           "source_cpu_s",
                                           "second_copies",
                                           "takeovers",
                                           "trains_read",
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

}  // namespace

std::string exposition(NodeId node, const nlohmann::json& status) {
  std::string text;
  for (const auto& [key, figure] : status.items()) {
    std::string value;
    if (figure.is_boolean()) {
      value = std::to_string(figure == true ? 1 : 0);
    } else if (figure.is_array()) {
      value = std::to_string(figure.size());
    } else if (figure.is_number_float()) {
      value = fmt::format("{}", figure.get<double>());
    } else if (figure.is_number()) {
      value = figure.dump();
    } else {
      continue;
    }
    const bool counter = kCounters.contains(key);
    text +=
        fmt::format("# TYPE {0} {1}\n{0}{{node=\"{2}\",role=\"{3}\"}} {4}\n",
                    fmt::format("trainline_{}{}{}", key, key.ends_with("_s") ? "econds" : "",
                                counter ? "_total" : ""),
                    counter ? "counter" : "gauge", node_name(node), role_name(node.role), value);
  }
  return text;
}

}  // namespace trainline
