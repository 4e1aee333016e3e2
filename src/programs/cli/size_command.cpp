#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/terminal.h"
#include "config/roster.h"
#include "launch/sizing.h"

namespace trainline::cli {
namespace {

nlohmann::json traffic_json(const Traffic& traffic) {
  return {{"in_bytes_per_s", traffic.in},
          {"out_bytes_per_s", traffic.out},
          {"disk_bytes_per_s", traffic.disk}};
}

// As in "3.2 (4.8)".
std::string both_figures(const MachineNeeds& needs, double Traffic::*figure, double scale) {
  std::string text = fmt::format("{:.2f}", needs.healthy.*figure * scale);
  if (needs.after_loss) text += fmt::format(" ({:.2f})", (*needs.after_loss).*figure * scale);
  return text;
}

Exit size_hall(const Invocation& invocation, double shrink) {
  constexpr double kInGbit = 8e-9;
  constexpr double kInGb = 1e-9;
  constexpr const char* kRow = "{:<20} {:>9} {:>16} {:>16} {:>14} {:>10} {:>10}\n";
  const Config& config = invocation.config();
  const auto machines = needs_of_machines(config, shrink);
  if (invocation.json) {
    for (const auto& [host, needs] : machines) {
      print_json_line(
          {{"host", host},
           {"detector_bytes_per_s", needs.from_detector},
           {"healthy", traffic_json(needs.healthy)},
           {"after_loss", needs.after_loss ? traffic_json(*needs.after_loss) : nlohmann::json()},
           {"memory_bytes", needs.most_bytes}});
    }
    return Exit::done;
  }
  fmt::print(kRow, "", "detector", "link in", "link out", "disk", "disk room", "memory");
  fmt::print(kRow, "host", "Gbit/s", "Gbit/s", "Gbit/s", "GB/s", "TB an hour", "GB");
  bool has_loss = false;
  for (const auto& [host, needs] : machines) {
    has_loss = has_loss || needs.after_loss;
    fmt::print(kRow, host, fmt::format("{:.2f}", needs.from_detector * kInGbit),
               both_figures(needs, &Traffic::in, kInGbit),
               both_figures(needs, &Traffic::out, kInGbit),
               both_figures(needs, &Traffic::disk, kInGb),
               fmt::format("{:.2f}", needs.healthy.disk * 3600 / 1e12),
               fmt::format("{:.1f}", needs.most_bytes * kInGb));
  }
  fmt::print("Frames shrink {:g} to 1.", shrink);
  if (has_loss)
    fmt::print(" In brackets: after the loss of {}.", roster_of(config).protection.aim.text());
  fmt::print("\n");
  return Exit::done;
}

const Registration kSize([](Commands& commands) {
  const auto shrink = std::make_shared<double>(kMeasuredShrink);
  commands
      .add("size", "Work out the links, disks and memory that each machine needs",
           [shrink](const Invocation& invocation) { return size_hall(invocation, *shrink); })
      .add_option("--shrink", *shrink,
                  "How far frames compress (default 1.27, as measured ones do)")
      ->check(CLI::Range(1.0, 1e6));
});

}  // namespace
}  // namespace trainline::cli
