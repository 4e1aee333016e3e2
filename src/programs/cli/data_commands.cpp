#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <memory>

#include "cli/client_command.h"
#include "cli/deferred_signals.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/run_facts.h"

namespace trainline::cli {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> names_of(StorageSet nodes) {
  std::vector<std::string> names;
  for (const unsigned node : nodes.members()) names.push_back(node_name(storage_node(node)));
  return names;
}

std::string silence_text(StorageSet silent) {
  return silent.empty() ? "" : fmt::format("No answer from {}.\n", storage_names(silent));
}

FetchReport fetch_with_progress(const Config& config, RunId run, const fs::path& folder) {
  const DeferredSignals deferred;  // So that it can remove its unfinished files.
  ProgressBar bar;
  Watcher watcher = bar.watcher();
  watcher.cancelled = DeferredSignals::caught;
  return Client(config, watcher).fetch(run, folder);
}

std::string fetch_text(RunId run, const fs::path& folder, const FetchReport& report) {
  std::string text = silence_text(report.silent);
  if (report.rebuilt_trains != 0) {
    text += fmt::format("Parity was used to rebuild parts of {}.\n",
                        count_text(report.rebuilt_trains, "train"));
  }
  if (!report.losses.empty()) {
    return text + fmt::format("Fetched only part of run {}: {} in {}\n", raw(run),
                              count_text(report.files.size(), "file"), folder.string());
  }
  if (report.files.empty()) return text + fmt::format("Run {} has no saved trains.\n", raw(run));
  text +=
      fmt::format("Fetched run {}: {}, {} in {}, all checked, in {}\n", raw(run),
                  count_text(report.trains, "train"), bytes_text(static_cast<double>(report.bytes)),
                  count_text(report.files.size(), "file"), folder.string());
  if (report.offsets) text += fmt::format("The offsets are in {}\n", report.offsets->string());
  return text;
}

Exit fetch(const Invocation& invocation, RunId run, const fs::path& folder) {
  const FetchReport report = fetch_with_progress(invocation.config(), run, folder);
  if (invocation.json) {
    print_json_line({{"run", raw(run)},
                     {"ok", report.losses.empty()},
                     {"dir", folder},
                     {"files", report.files},
                     {"tables", report.tables},
                     {"offsets", report.offsets ? nlohmann::json(*report.offsets) : nullptr},
                     {"trains", report.trains},
                     {"bytes", report.bytes},
                     {"rebuilt_trains", report.rebuilt_trains},
                     {"silent", names_of(report.silent)},
                     {"problems", report.losses}});
  } else {
    print_now(fetch_text(run, folder, report));
  }
  for (const std::string& loss : report.losses) complain(Exit::failed, "not recovered: " + loss);
  return report.losses.empty() ? Exit::done : Exit::failed;
}

std::string verify_text(RunId run, const VerifyReport& report) {
  std::string text;
  for (const std::string& problem : report.problems) text += problem + "\n";
  text += silence_text(report.silent);
  if (!report.problems.empty()) {
    return text + fmt::format("Run {} has {}. Of {}: {} unreadable, {} without redundancy.\n",
                              raw(run), count_text(report.problems.size(), "problem"),
                              count_text(report.trains, "saved train"), report.unreadable_trains,
                              report.unprotected_trains);
  }
  return text + fmt::format("Run {} is intact: {}, {} read and checked. {}\n", raw(run),
                            count_text(report.trains, "saved train"),
                            bytes_text(static_cast<double>(report.bytes)),
                            report.redundancy ? "It survives the loss of any one storage node."
                                              : "It was recorded with no redundancy.");
}

Exit verify(const Invocation& invocation, RunId run) {
  ProgressBar bar;
  const VerifyReport report = Client(invocation.config(), bar.watcher()).verify(run);
  bar.clear();
  if (invocation.json) {
    print_json_line({{"run", raw(run)},
                     {"ok", report.problems.empty()},
                     {"trains", report.trains},
                     {"bytes", report.bytes},
                     {"unreadable_trains", report.unreadable_trains},
                     {"unprotected_trains", report.unprotected_trains},
                     {"silent", names_of(report.silent)},
                     {"problems", report.problems}});
  } else {
    print_now(verify_text(run, report));
  }
  return report.problems.empty() ? Exit::done : Exit::failed;
}

const Registration kDataCommands([](Commands& commands) {
  const auto folder = std::make_shared<std::string>();
  add_command_on_run(
      commands, "fetch", "Gather a run's files in a folder, checked",
      [folder](const Invocation& invocation, RunId run) { return fetch(invocation, run, *folder); })
      .add_option("DIR", *folder, "The folder, which is made if need be")
      ->type_name("")
      ->required();
  add_command_on_run(commands, "verify", "Read all that is stored of a run, and check it", verify);
});

}  // namespace
}  // namespace trainline::cli
