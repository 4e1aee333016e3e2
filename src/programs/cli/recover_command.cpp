#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/client.h"

namespace trainline::cli {
namespace {

Exit recover(const Invocation& invocation) {
  ProgressBar bar;
  const Recovery recovery = Client(invocation.config(), bar.watcher()).recover();
  if (invocation.json) {
    print_json_line({{"runs", recovery.runs}, {"newest_run", raw(recovery.newest_run)}});
  } else {
    print_now(fmt::format(
        "The catalog has all that the running nodes know of it: {}. The next run will be run {}.\n",
        count_text(recovery.runs, "run"), raw(recovery.newest_run) + 1));
  }
  return Exit::done;
}

const Registration kRecover([](Commands& commands) {
  add_client_command(commands, "recover",
                     "Rebuild the catalog from the storage nodes that are running", recover);
});

}  // namespace
}  // namespace trainline::cli
