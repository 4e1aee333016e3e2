#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <charconv>
#include <memory>

#include "cli/client_command.h"
#include "cli/deferred_signals.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/runs/run_facts.h"
#include "files/folders/manifest.h"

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

FetchReport fetch_with_progress(const Config& config, RunId run, const fs::path& folder,
                                const FetchOptions& options) {
  const DeferredSignals deferred;  // So that it can remove its unfinished files.
  ProgressBar bar;
  Watcher watcher = bar.watcher();
  watcher.cancelled = DeferredSignals::caught;
  return Client(config, watcher).fetch(run, folder, options);
}

std::string fetch_text(RunId run, const fs::path& folder, const FetchReport& report,
                       bool without_frames) {
  std::string text = silence_text(report.silent);
  if (report.rebuilt_trains != 0) {
    text += fmt::format("Parity was used to rebuild parts of {}.\n",
                        count_text(report.rebuilt_trains, "train"));
  }
  if (!report.losses.empty()) {
    return text + fmt::format("Fetched only part of run {}: {} in {}\n", raw(run),
                              count_text(report.files.size(), "file"), folder.string());
  }
  if (report.kept_trains != 0) {
    text += fmt::format("The folder had {} already.\n", count_text(report.kept_trains, "train"));
  }
  if (report.more_to_come) {
    text += fmt::format(
        "Run {} is still recording. Fetch it again for the rest, or use --follow.\n", raw(run));
  }
  if (without_frames) {
    text += fmt::format("Fetched run {} without its frames: {}, in {}\n", raw(run),
                        count_text(report.trains, "saved train"), folder.string());
  } else if (report.files.empty()) {
    return text + fmt::format("Run {} has no saved trains.\n", raw(run));
  } else {
    text += fmt::format("Fetched run {}: {}, {} in {}, all checked, in {}\n", raw(run),
                        count_text(report.trains, "train"),
                        bytes_text(static_cast<double>(report.bytes)),
                        count_text(report.files.size(), "file"), folder.string());
  }
  for (const auto& [name, trains] : report.sources) {
    text += fmt::format("{} has {}.\n", name, count_text(trains, "train"));
  }
  if (report.offsets) text += fmt::format("The offsets are in {}\n", report.offsets->string());
  if (!report.crystallography.empty()) {
    text += fmt::format("For DIALS and CrystFEL, there are {} and {}\n",
                        report.crystallography.front().string(),
                        report.crystallography.back().string());
  }
  return text;
}

Exit fetch(const Invocation& invocation, RunId run, const fs::path& folder,
           const FetchOptions& options) {
  const FetchReport report = fetch_with_progress(invocation.config(), run, folder, options);
  if (invocation.json) {
    print_json_line({{"run", raw(run)},
                     {"ok", report.losses.empty()},
                     {"complete", report.losses.empty() && !report.more_to_come},
                     {"dir", folder},
                     {"files", report.files},
                     {"tables", report.tables},
                     {"offsets", report.offsets ? nlohmann::json(*report.offsets) : nullptr},
                     {"crystallography", report.crystallography},
                     {"trains", report.trains},
                     {"sources", report.sources},
                     {"bytes", report.bytes},
                     {"kept_trains", report.kept_trains},
                     {"rebuilt_trains", report.rebuilt_trains},
                     {"silent", names_of(report.silent)},
                     {"notes", report.notes},
                     {"problems", report.losses}});
  } else {
    print_now(fetch_text(run, folder, report, options.modules == ModuleSet{}));
    for (const std::string& note : report.notes) print_now(note + "\n");
  }
  for (const std::string& loss : report.losses) complain(Exit::failed, "not recovered: " + loss);
  return report.losses.empty() ? Exit::done : Exit::failed;
}

std::string verify_text(RunId run, const VerifyReport& report) {
  std::string text;
  for (const std::string& problem : report.problems) text += problem + "\n";
  text += silence_text(report.silent);
  if (report.freed_trains != 0) {
    text += fmt::format("The hall has freed {}, which only the archive has.\n",
                        count_text(report.freed_trains, "train"));
  }
  if (!report.problems.empty()) {
    return text + fmt::format("Run {} has {}. Of {}: {} unreadable, {} without redundancy.\n",
                              raw(run), count_text(report.problems.size(), "problem"),
                              count_text(report.trains, "saved train"), report.unreadable_trains,
                              report.unprotected_trains);
  }
  return text + fmt::format("Run {} is intact: {}, {} read and checked. {}\n", raw(run),
                            count_text(report.trains, "saved train"),
                            bytes_text(static_cast<double>(report.bytes)),
                            report.redundancy
                                ? fmt::format("It survives the loss of {}.", report.survives.text())
                                : "It was recorded with no redundancy.");
}

Exit verify(const Invocation& invocation, RunId run) {
  ProgressBar bar;
  const VerifyReport report = Client(invocation.config(), bar.watcher()).verify(run);
  bar.clear();
  if (invocation.json) {
    print_json_line(
        {{"run", raw(run)},
         {"ok", report.problems.empty()},
         {"trains", report.trains},
         {"bytes", report.bytes},
         {"freed_trains", report.freed_trains},
         {"unreadable_trains", report.unreadable_trains},
         {"unprotected_trains", report.unprotected_trains},
         {"survives", {{"any", report.survives.any}, {"of", domain_name(report.survives.of)}}},
         {"silent", names_of(report.silent)},
         {"problems", report.problems}});
  } else {
    print_now(verify_text(run, report));
  }
  return report.problems.empty() ? Exit::done : Exit::failed;
}

Exit verify_fetched(const Invocation& invocation, const fs::path& folder) {
  if (!fs::is_directory(folder)) {
    return complain(Exit::usage,
                    fmt::format("\"{}\" is neither a run's number nor a folder", folder.string()));
  }
  const FolderReport report = verify_folder(folder);
  if (invocation.json) {
    print_json_line({{"run", raw(report.run)},
                     {"ok", report.problems.empty()},
                     {"dir", folder},
                     {"files", report.files},
                     {"trains", report.trains},
                     {"bytes", report.bytes},
                     {"problems", report.problems}});
  } else if (report.problems.empty()) {
    print_now(fmt::format("{} is intact: {} of run {}, {} in {}.\n", folder.string(),
                          count_text(report.trains, "saved train"), raw(report.run),
                          bytes_text(static_cast<double>(report.bytes)),
                          count_text(report.files, "file")));
  } else {
    for (const std::string& problem : report.problems) print_now(problem + "\n");
    print_now(fmt::format("{} has {}.\n", folder.string(),
                          count_text(report.problems.size(), "problem")));
  }
  return report.problems.empty() ? Exit::done : Exit::failed;
}

std::pair<TrainId, TrainId> parse_trains(const std::string& text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string::npos) {
    throw CLI::ValidationError("--trains", "give the first and the last train ID as A:B");
  }
  const auto id = [](const std::string& digits, std::uint64_t otherwise) {
    return TrainId{digits.empty() ? otherwise : parse_number("--trains", digits, 0, INT64_MAX)};
  };
  return {id(text.substr(0, colon), 0), id(text.substr(colon + 1), UINT64_MAX)};
}

void add_fetch(Commands& commands) {
  const auto folder = std::make_shared<std::string>();
  const auto options = std::make_shared<FetchOptions>();
  CLI::App& command =
      add_command_on_run(commands, "fetch", "Gather a run's files in a folder, checked",
                         [folder, options](const Invocation& invocation, RunId run) {
                           return fetch(invocation, run, *folder, *options);
                         });
  command.add_option("DIR", *folder, "The folder, which is made if need be")
      ->type_name("")
      ->required();
  command.add_flag("--follow", options->follow, "Add trains as they are saved, until the run ends");
  const auto read_trains = [options](const std::string& text) {
    options->trains = parse_trains(text);
  };
  command
      .add_option_function<std::string>("--trains", read_trains,
                                        "Only these train IDs, both included")
      ->type_name("A:B");
  const auto read_modules = [options](const std::vector<std::string>& numbers) {
    ModuleSet& modules = options->modules.emplace();
    for (const std::string& number : numbers) {
      modules.insert(parse_number("--modules", number, 0, ModuleSet::kCapacity - 1));
    }
  };
  command
      .add_option_function<std::vector<std::string>>("--modules", read_modules,
                                                     "Only these modules, such as 0,3")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("LIST");
  command
      .add_option_function<std::string>(
          "--as", [options](const std::string& /*form*/) { options->as_photons = true; },
          "Store counts of photons, as a photons run does")
      ->check(CLI::IsMember({"photons"}));
  command
      .add_flag_callback(
          "--no-frames", [options] { options->modules.emplace(); },
          "Only the ledger, results, devices' values and further sources")
      ->excludes("--modules", "--as");
}

void add_verify(Commands& commands) {
  const auto target = std::make_shared<std::string>();
  const auto handler = [target](const Invocation& invocation) {
    std::uint32_t run = 0;
    const char* const end = target->data() + target->size();
    const auto [stop, error] = std::from_chars(target->data(), end, run);
    return error == std::errc{} && stop == end ? verify(invocation, RunId{run})
                                               : verify_fetched(invocation, *target);
  };
  add_client_command(commands, "verify", "Read all that is stored of a run, and check it", handler)
      .add_option("RUN", *target,
                  "The run's number, or a folder that it was fetched or exported to")
      ->type_name("")
      ->required();
}

const Registration kDataCommands([](Commands& commands) {
  add_fetch(commands);
  add_verify(commands);
});

}  // namespace
}  // namespace trainline::cli
