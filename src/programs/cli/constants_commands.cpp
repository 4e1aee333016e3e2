#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/constants_text.h"
#include "cli/terminal.h"
#include "client/client.h"

namespace trainline::cli {
namespace {

Exit print(const Invocation& invocation, const std::optional<ConstantsReport>& constants) {
  if (invocation.json) {
    print_json_line(constants ? constants_json(*constants)
                              : nlohmann::ordered_json{{"dark_run", nullptr}});
  } else if (constants) {
    print_now(fmt::format("Constants {}.\n", constants_text(*constants)));
    for (const std::string& line : constants_warnings(*constants, true)) print_now(line + "\n");
  } else {
    print_now("No constants are in use. Take a dark run with `trainline run start --dark`.\n");
  }
  return Exit::done;
}

const Registration kConstantsCommands([](Commands& commands) {
  commands.add_group("constants", "Show, choose or import the calibration constants");
  add_client_command(commands, "constants show", "Show which constants new runs get",
                     [](const Invocation& invocation) {
                       return print(invocation, Client(invocation.config()).constants());
                     });
  add_command_on_run(commands, "constants use", "Give new runs the constants of this dark run",
                     [](const Invocation& invocation, RunId run) {
                       return print(invocation, Client(invocation.config()).use_constants(run));
                     });
  const auto file = std::make_shared<std::string>();
  add_client_command(
      commands, "constants import", "Give new runs the pedestals and gains in a file",
      [file](const Invocation& invocation) {
        return print(invocation, Client(invocation.config()).import_constants(*file));
      })
      .add_option("FILE", *file, "An HDF5 file with /pedestal and /gain")
      ->required();
});

}  // namespace
}  // namespace trainline::cli
