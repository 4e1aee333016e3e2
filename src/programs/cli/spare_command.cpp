#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/error.h"
#include "client/nodes/duty_control.h"
#include "client/operator_rank.h"
#include "launch/node.h"
#include "launch/spare_machine.h"

namespace trainline::cli {
namespace {

Exit release_spare(const Invocation& invocation, const std::string& name) {
  const Config& config = invocation.config();
  const NodeId node = find_node(config, name);
  require_operator(config);
  for (bool is_first = true;; is_first = false) {
    const Roster roster = read_catalog(config).roster();
    if (!roster.stand_ins().contains(node)) {
      if (is_first) return complain(Exit::refused, "no spare stands in for " + name);
      break;
    }
    propose_duty(config, {.revision = roster.revision + 1, .node = node});
  }
  await_copies(config);
  if (invocation.json) {
    print_json_line({{"released", name}});
  } else {
    print_now(name + " belongs to its own machine again.\n");
  }
  return Exit::done;
}

const Registration kSpare([](Commands& commands) {
  const auto released = std::make_shared<std::string>();
  add_client_command(commands, "spare",
                     "Keep this machine ready to stand in for a front-end that dies",
                     [released](const Invocation& invocation) {
                       if (!released->empty()) return release_spare(invocation, *released);
                       run_spare(invocation.config());
                       return Exit::done;
                     })
      .add_option("--release", *released, "Instead, give this front-end back to its own machine");
});

}  // namespace
}  // namespace trainline::cli
