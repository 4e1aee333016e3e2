#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "cli/client_command.h"
#include "cli/deferred_signals.h"
#include "cli/terminal.h"
#include "salvage/salvage.h"

namespace trainline::cli {
namespace {

namespace fs = std::filesystem;

std::string title_of(const SalvagedRun& run) {
  return fmt::format("{}{}{}", run_number(run.run), run.source.empty() ? "" : ", source ",
                     run.source);
}

void print_json(const SalvagedRun& run) {
  const FetchReport& fetched = run.fetched;
  print_json_line({{"run", run_number(run.run)},
                   {"source", run.source.empty() ? nlohmann::ordered_json()
                                                 : nlohmann::ordered_json(run.source)},
                   {"ok", fetched.losses.empty()},
                   {"dir", run.folder},
                   {"files", fetched.files},
                   {"trains", fetched.trains},
                   {"bytes", fetched.bytes},
                   {"complete", run.tally.complete},
                   {"partial", run.tally.partial},
                   {"lost", run.tally.lost},
                   {"rebuilt_trains", fetched.rebuilt_trains},
                   {"unconfirmed_trains", run.unconfirmed_trains},
                   {"damaged_trains", run.damaged_trains},
                   {"notes", fetched.notes},
                   {"problems", fetched.losses}});
}

void print_text(const SalvagedRun& run) {
  const FetchReport& fetched = run.fetched;
  if (fetched.files.empty()) {
    print_now(fmt::format("Run {}: no train was salvaged.\n", title_of(run)));
  } else {
    print_now(fmt::format("Run {}: {} complete, {} partial, {} lost; {} in {}\n", title_of(run),
                          run.tally.complete, run.tally.partial, run.tally.lost,
                          bytes_text(static_cast<double>(fetched.bytes)), run.folder.string()));
  }
  if (fetched.rebuilt_trains != 0) {
    print_now(fmt::format("  Parity was used to rebuild parts of {}.\n",
                          count_text(fetched.rebuilt_trains, "train")));
  }
  if (run.unconfirmed_trains != 0) {
    print_now(fmt::format("  No verdict confirms {}. The folder's ledger says which.\n",
                          count_text(run.unconfirmed_trains, "train")));
  }
  for (const std::string& note : fetched.notes) print_now("  " + note + "\n");
}

Exit salvage_runs(const Invocation& invocation, const std::vector<fs::path>& folders,
                  const fs::path& to) {
  const DeferredSignals deferred;  // So that it can remove its unfinished files.
  ProgressBar bar;
  Watcher watcher = bar.watcher();
  watcher.cancelled = DeferredSignals::caught;
  Exit code = Exit::done;
  bool has_any = false;
  const auto tell = [&](const SalvagedRun& run) {
    bar.clear();
    has_any = true;
    invocation.json ? print_json(run) : print_text(run);
    for (const std::string& loss : run.fetched.losses) {
      code = complain(Exit::failed, fmt::format("run {}: {}", title_of(run), loss));
    }
  };
  for (const std::string& problem : salvage(folders, to, watcher, tell)) {
    code = complain(Exit::failed, "not read: " + problem);
  }
  if (has_any) return code;
  return complain(Exit::failed, "these folders have no stored run; name data_dir, or the disks");
}

const Registration kSalvage([](Commands& commands) {
  const auto folders = std::make_shared<std::vector<std::string>>();
  const auto to = std::make_shared<std::string>();
  CLI::App& command = add_client_command(
      commands, "salvage", "Write every run that storage folders can give, with no hall",
      [folders, to](const Invocation& invocation) {
        return salvage_runs(invocation, std::vector<fs::path>(folders->begin(), folders->end()),
                            *to);
      });
  command.add_option("FOLDER", *folders, "Storage nodes' folders, or the folders that hold those")
      ->type_name("")
      ->check(CLI::ExistingDirectory.description(""))
      ->required();
  command.add_option("--to", *to, "The folder that gets one folder for each run")
      ->type_name("DIR")
      ->required();
});

}  // namespace
}  // namespace trainline::cli
