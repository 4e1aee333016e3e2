#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <memory>

#include "cli/client_command.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "exporter/exporter.h"
#include "launch/node.h"

namespace trainline::cli {
namespace {

namespace fs = std::filesystem;

Exit export_run(const Invocation& invocation, RunId id, const std::string& dir) {
  if (dir.empty()) return complain(Exit::usage, "DIR must name a folder");
  const fs::path folder = (fs::absolute(dir) / "").lexically_normal().parent_path();
  ProgressBar bar;
  const Run run = Client(invocation.config(), bar.watcher()).export_run(id, folder);
  bar.clear();
  const std::uint64_t trains = run.tally.complete + run.tally.partial;
  if (invocation.json) {
    print_json_line({{"run", raw(id)},
                     {"archived", true},
                     {"dir", folder},
                     {"trains", trains},
                     {"bytes", run.stored_bytes}});
  } else {
    print_now(fmt::format("Exported run {}: {}, {}, all read back and checked, in {}\n", raw(id),
                          count_text(trains, "train"),
                          bytes_text(static_cast<double>(run.stored_bytes)), folder.string()));
    if (std::error_code out_of_reach; fs::exists(folder / "changed", out_of_reach)) {
      print_now(
          "Files that had been edited or damaged, or could not be renewed, now or earlier, are in "
          "its changed/.\n");
    }
  }
  return Exit::done;
}

Exit init(const Invocation& invocation) {
  const Config& config = invocation.config();
  if (!config.archive.exists()) {
    return complain(Exit::usage, config.file.string() + " has no dir under [archive]");
  }
  const bool is_new = Client(config).init_archive();
  if (invocation.json) {
    print_json_line({{"dir", config.archive.dir}, {"new", is_new}});
  } else {
    print_now(fmt::format("{} is {} this hall's archive.\n", config.archive.dir.string(),
                          is_new ? "now" : "already"));
  }
  return Exit::done;
}

Exit serve(const Invocation& invocation, const std::string& name, bool orders) {
  const NodeId node = find_node(invocation.config(), name);
  if (node.role != Role::storage) return complain(Exit::usage, name + " is not a storage node");
  exporter::serve(invocation.config(), node.index,
                  orders ? exporter::Duty::orders : exporter::Duty::archive);
  return Exit::done;
}

const Registration kExportCommands([](Commands& commands) {
  const auto text = std::make_shared<std::string>();
  add_command_on_run(commands, "export", "Have the storage nodes write a run to a shared folder",
                     [text](const Invocation& invocation, RunId run) {
                       return export_run(invocation, run, *text);
                     })
      .add_option("DIR", *text, "The folder, at a path that is the same on all storage nodes")
      ->type_name("")
      ->required();
  commands.add_group("archive", "Set up the archive");
  add_client_command(commands, "archive init", "Label the configured folder as this hall's archive",
                     init);
  const auto orders = std::make_shared<bool>();
  CLI::App& server = add_client_command(
      commands, "archive serve", "Run an exporter, as a storage node does by itself",
      [text, orders](const Invocation& invocation) { return serve(invocation, *text, *orders); });
  server.add_option("NODE", *text, "The storage node")->type_name("")->required();
  server.add_flag("--orders", *orders, "Serve `export` commands, and not the archive");
});

}  // namespace
}  // namespace trainline::cli
