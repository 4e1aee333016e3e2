#include "cli/other_hall.h"

#include <fmt/core.h>

#include "cli/command.h"
#include "config/addresses.h"
#include "config/fingerprint.h"

namespace trainline::cli {

void warn_of_other_hall(const Config& config, std::span<const NodeStatus> statuses) {
  if (spans_hosts(config)) return;
  std::error_code unreadable;
  const bool has_data = std::filesystem::exists(config.hall.data_dir, unreadable);
  for (const NodeStatus& status : statuses) {
    const std::string cause = status.fields.value("cause", "");
    if (cause.starts_with(kAnotherHall)) return warn(cause);
    const std::string theirs = status.fields.value("config", config.file.string());
    if (!has_data && theirs != config.file) {
      return warn(fmt::format(
          "this file has no data of its own, and is taken for a copy of {}; if it is meant for "
          "another hall, change hall.base_port",
          theirs));
    }
  }
}

}  // namespace trainline::cli
