#include <fmt/core.h>
#include <unistd.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/runs/run_facts.h"

namespace trainline::cli {
namespace {

struct Order {
  std::vector<std::string> without;
  bool give_up = false;
  bool yes = false;
};

std::string what_is_at_stake(StorageSet nodes, RunId newest) {
  return fmt::format(
      "This writes off the folders of {} for good. The other nodes know of {}. The hall forgets "
      "any later run or change that only those folders have. If there can be such a run, run "
      "numbers jump ahead. "
      "Trains of open runs that only they have are called lost. If the folders return, nothing in "
      "them is deleted, and `trainline salvage` reads them.",
      storage_names(nodes),
      newest == RunId{} ? "no run" : fmt::format("the runs up to run {}", raw(newest)));
}

Exit recover(const Invocation& invocation, const Order& order) {
  StorageSet without;
  for (const std::string& name : order.without) {
    const std::optional<NodeId> node = parse_node_name(name);
    if (!node || node->role != Role::storage || node->index >= StorageSet::kCapacity) {
      return complain(Exit::usage, fmt::format("{} is not the name of a storage node", name));
    }
    without.insert(node->index);
  }
  if (!without.empty() && !order.yes) {
    const RunId newest = Client(invocation.config()).newest_run_without(without);
    fmt::print(stderr, "{}\n", what_is_at_stake(without, newest));
    if (isatty(STDIN_FILENO) == 0) {
      return complain(Exit::usage, "there is no terminal to ask on; add --yes to write them off");
    }
    if (!user_agrees("Are they gone?")) return complain(Exit::failed, "nothing was changed");
  }
  ProgressBar bar;
  const Recovery recovery =
      Client(invocation.config(), bar.watcher()).recover(without, order.give_up);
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
  const auto order = std::make_shared<Order>();
  CLI::App& command = add_client_command(
      commands, "recover", "Go on without storage nodes or trains that the hall waits for",
      [order](const Invocation& invocation) { return recover(invocation, *order); });
  command
      .add_option("--without", order->without,
                  "Write off the folders of these storage nodes, with commas between them")
      ->type_name("NODES")
      ->delimiter(',');
  command.add_flag("--give-up", order->give_up,
                   "Call the trains lost, for good, that only absent storage nodes may have");
  command.add_flag("-y,--yes", order->yes, "Do not ask before folders are written off");
});

}  // namespace
}  // namespace trainline::cli
