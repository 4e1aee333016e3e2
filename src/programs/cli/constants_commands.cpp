#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/constants_text.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "files/import/import_file.h"

namespace trainline::cli {
namespace {

Exit print(const Invocation& invocation, const std::optional<ConstantsReport>& constants) {
  if (invocation.json) {
    print_json_line(constants ? constants_json(*constants)
                              : nlohmann::ordered_json{{"dark_run", nullptr}});
  } else if (constants) {
    print_now(
        fmt::format("Constants {}.\n{}", constants_text(*constants), constants_table(*constants)));
    for (const std::string& line : constants_warnings(*constants, true)) print_now(line + "\n");
  } else if (!invocation.config().detector.shape.takes_constants()) {
    print_now("This detector takes no constants.\n");
  } else {
    print_now("No constants are in use. Take a dark run with `trainline run start --dark`.\n");
  }
  return Exit::done;
}

const Registration kConstantsCommands([](Commands& commands) {
  commands.add_group("constants", "Show, choose or import the calibration constants");
  commands.for_any_detector(
      add_client_command(commands, "constants show", "Show which constants new runs get",
                         [](const Invocation& invocation) {
                           return print(invocation, Client(invocation.config()).constants());
                         }));
  commands.for_any_detector(
      add_command_on_run(commands, "constants use", "Give new runs the constants of this dark run",
                         [](const Invocation& invocation, RunId run) {
                           return print(invocation, Client(invocation.config()).use_constants(run));
                         }));
  const auto request = std::make_shared<ImportRequest>();
  CLI::App& import = add_client_command(
      commands, "constants import", "Renew the gains, pedestals or mask in use from files",
      [request](const Invocation& invocation) {
        return print(invocation, Client(invocation.config()).import_constants(*request));
      });
  commands.for_any_detector(import);
  import
      .add_option("FILE", request->files,
                  "HDF5 files with /pedestal, /gain or /mask; PSI's with /gains or /pixel_mask; or "
                  "PSI's binary gain files, one for each module")
      ->required();
  import.add_option("--module", request->module, "The files are of this module alone")
      ->transform(decimal());
  import.add_flag("--high-gain", request->high_gain,
                  "Files with three planes are for a JUNGFRAU's high-gain mode");
  import
      .add_option_function<std::string>(
          "--gain-unit",
          [request](const std::string& unit) {
            request->unit = unit == "kev" ? GainUnit::per_kev : GainUnit::per_photon;
          },
          "ADU a keV or a photon. By default /gain is a photon, and PSI's files are a keV")
      ->transform(CLI::IsMember({"kev", "photon"}, CLI::ignore_case));
});

}  // namespace
}  // namespace trainline::cli
