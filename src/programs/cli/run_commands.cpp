#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include <boost/algorithm/string/trim.hpp>
#include <iostream>
#include <memory>
#include <ranges>

#include "cli/client_command.h"
#include "cli/local_time.h"
#include "cli/run_text.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/fetch/other_copy.h"
#include "client/runs/run_control.h"
#include "client/runs/run_facts.h"

namespace trainline::cli {
namespace {

constexpr std::uint64_t kMostTrains = 1'000'000'000;

struct StartOptions {
  RunRequest request;
  bool wait = false;
};

Exit show(const Invocation& invocation, const RunSummary& summary) {
  if (invocation.json) {
    print_json_line(summary_json(summary));
  } else {
    print_now(summary_text(summary));
  }
  return Exit::done;
}

Exit wait(const Invocation& invocation, RunId run) {
  ProgressBar bar;
  const RunSummary summary = Client(invocation.config(), bar.watcher()).wait(run);
  bar.clear();
  return show(invocation, summary);
}

Exit start(const Invocation& invocation, const StartOptions& options) {
  ProgressBar bar;
  const Run run = Client(invocation.config(), bar.watcher()).start_run(options.request);
  bar.clear();
  if (invocation.json) {
    print_json_line(run_json(run));
  } else {
    print_now(started_text(run));
  }
  if (!options.wait) return Exit::done;
  try {
    return wait(invocation, run.id);
  } catch (const ClientError& error) {
    // A script would take "refused" to mean that no run was started.
    if (error.kind() != ClientError::Kind::refused) throw;
    return complain(Exit::unknown, error.what());
  }
}

Exit stop(const Invocation& invocation) {
  const std::optional<Run> run = Client(invocation.config()).stop_run();
  if (invocation.json) {
    print_json_line(run ? run_json(*run) : nlohmann::ordered_json{{"run", nullptr}});
  } else if (run) {
    print_now(fmt::format("Run {0} stopped after {1}. For its summary: trainline run wait {0}\n",
                          raw(run->id), count_text(train_count(*run).value_or(0), "train")));
  } else {
    print_now("No run is recording.\n");
  }
  return Exit::done;
}

struct Search {
  SomeLabels labels;
  WallTime since = WallTime::min();
  WallTime before = WallTime::max();

  [[nodiscard]] bool finds(const Run& run) const {
    const WallTime started = run.settings.beat.trigger_of(run.first);
    return labels.match(run.settings.labels) && since <= started && started < before;
  }
};

Exit list(const Invocation& invocation, const Search& search) {
  ProgressBar bar;
  std::vector<RunSummary> runs = Client(invocation.config(), bar.watcher()).runs_with_tracks();
  const auto others =
      std::erase_if(runs, [&](const RunSummary& it) { return !search.finds(it.run); });
  if (invocation.json) {
    for (const RunSummary& it : runs) print_json_line(run_json(it.run, it.tracks));
  } else {
    print_now(runs.empty() && others != 0 ? "No run fits that search.\n" : run_table(runs));
  }
  return Exit::done;
}

Exit edit(const Invocation& invocation, RunId id, const SomeLabels& labels) {
  const Run run = Client(invocation.config()).edit_labels(id, labels);
  if (invocation.json) {
    print_json_line(run_json(run));
  } else {
    print_now(fmt::format("Run {} has its new labels. Fetch it again to put them in its files.\n",
                          raw(id)));
  }
  return Exit::done;
}

bool user_confirms(const RunSummary& summary, const std::string& archived) {
  return user_agrees(fmt::format("{}{} Delete run {} from every storage node, for good?",
                                 summary_text(summary), archived, raw(summary.run.id)));
}

Exit remove(const Invocation& invocation, RunId run, bool yes) {
  const Client client(invocation.config());
  const RunSummary summary = client.summary_before_change(run);
  std::optional<OtherCopy> shown;
  if (!yes) {
    require_deletable(summary.run);
    std::ranges::for_each(summary.tracks, require_deletable);
    if (isatty(STDIN_FILENO) == 0) {
      return complain(Exit::usage, "there is no terminal to ask on; add --yes to delete the run");
    }
    shown = find_other_copy(summary.run, summary.tracks, invocation.config().archive);
    if (!user_confirms(summary, shown->text)) return complain(Exit::failed, "nothing was deleted");
  }
  // The question may have waited for hours.
  const OtherCopy copy =
      shown && !shown->is_proved
          ? *shown
          : find_other_copy(shown ? client.summary_before_change(run).run : summary.run,
                            summary.tracks, invocation.config().archive);
  if (shown && shown->is_proved && !copy.is_proved) {
    return complain(Exit::failed, "nothing was deleted. " + copy.text);
  }
  client.delete_run(run, summary.run.uid);
  if (invocation.json) {
    print_json_line({{"run", raw(run)}, {"deleted", true}, {"archived", copy.is_proved}});
  } else {
    print_now(fmt::format("Run {} is deleted. {}\n", raw(run), copy.text));
  }
  return Exit::done;
}

// An option that takes the name of one of `choices`, or DETECTOR=NAME for a further detector.
template <class Enum, class Target>
void add_choice(CLI::App& command, const std::string& option, const std::string& help,
                std::initializer_list<Enum> choices, std::string_view (*name_of)(Enum),
                Target& target, std::map<std::string, Enum>& by_detector) {
  std::map<std::string, Enum> by_name;
  for (const Enum choice : choices) by_name.emplace(name_of(choice), choice);
  const auto read = [option, by_name, &target, &by_detector](const std::string& text) {
    const std::size_t sign = text.find('=');
    std::string name = text.substr(sign + 1);
    if (const std::string fault = CLI::IsMember(by_name)(name); !fault.empty()) {
      throw CLI::ValidationError(option, fault);
    }
    if (sign == std::string::npos) {
      target = by_name.at(name);
    } else {
      by_detector[text.substr(0, sign)] = by_name.at(name);
    }
  };
  command
      .add_option_function<std::string>(
          option, read,
          fmt::format("{}: {}. DETECTOR=NAME is for a further one", help,
                      fmt::join(by_name | std::views::keys, ", ")))
      ->trigger_on_parse()
      ->type_name("NAME");
}

// A value that is JSON, such as a number, keeps its type. Any other is text.
void read_key_and_value(const std::string& text, SomeLabels& labels) {
  const std::size_t sign = text.find('=');
  if (sign == std::string::npos) {
    throw CLI::ValidationError("--meta", "give KEY=VALUE, such as fluence=1.5");
  }
  const std::string value = boost::trim_copy(text.substr(sign + 1));
  try {
    labels.metadata[boost::trim_copy(text.substr(0, sign))] =
        value.empty() || nlohmann::json::accept(value) ? value : nlohmann::json(value).dump();
  } catch (const nlohmann::json::type_error&) {
    throw CLI::ValidationError("--meta", "give text in UTF-8");
  }
}

void add_labels(CLI::App& command, SomeLabels& labels, const std::string& lead,
                const std::string& comment_help) {
  command
      .add_option_function<std::string>(
          "--sample", [&labels](const std::string& text) { labels.sample = text; },
          lead + " sample")
      ->type_name("TEXT");
  command
      .add_option_function<std::string>(
          "--proposal",
          [&labels](const std::string& text) {
            labels.proposal = text.empty() ? 0 : parse_number("--proposal", text, 0, UINT32_MAX);
          },
          lead + " proposal's number")
      ->type_name("N");
  command
      .add_option_function<std::string>(
          "--comment", [&labels](const std::string& text) { labels.comment = text; }, comment_help)
      ->type_name("TEXT");
  command
      .add_option_function<std::string>(
          "--meta", [&labels](const std::string& text) { read_key_and_value(text, labels); },
          lead + " value of a free key; can be repeated")
      ->trigger_on_parse()
      ->type_name("KEY=VALUE");
}

void add_integration(CLI::App& command, std::optional<IntegrationRequest>& request) {
  const auto wanted = [&request]() -> auto& { return request ? *request : request.emplace(); };
  CLI::Option* flag = command.add_flag_callback(
      "--integrate", [wanted] { wanted(); }, "Store each frame's I(q). It needs a [geometry]");
  const auto add_edge = [&](const char* name, auto edge, const char* help) {
    command
        .add_option_function<double>(
            name, [wanted, edge](double q) { wanted().*edge = q; }, help)
        ->type_name("Q")
        ->needs(flag);
  };
  add_edge("--q-min", &IntegrationRequest::q_min,
           "Where the bins begin, in 1/Å (default: at the innermost pixel)");
  add_edge("--q-max", &IntegrationRequest::q_max,
           "Where the bins end, in 1/Å (default: at the outermost pixel)");
  command
      .add_option_function<std::string>(
          "--q-bins",
          [wanted](const std::string& text) {
            wanted().bins = parse_number("--q-bins", text, 1, Binning::kMostBins);
          },
          "How many bins I(q) has (default: 400)")
      ->type_name("N")
      ->needs(flag);
}

void add_start(Commands& commands) {
  const auto options = std::make_shared<StartOptions>();
  CLI::App& command = add_client_command(
      commands, "run start", "Start a run",
      [options](const Invocation& invocation) { return start(invocation, *options); });
  RunRequest& request = options->request;
  command
      .add_option_function<std::string>(
          "--trains",
          [&request](const std::string& text) {
            request.trains = parse_number("--trains", text, 1, kMostTrains);
          },
          "How many trains to record (default: until `run stop`)")
      ->type_name("N");
  command.add_flag("--dark", request.dark, "Take a dark run, which gives later runs their offsets");
  command
      .add_option_function<std::string>(
          "--gain-stage",
          [&request](const std::string& text) {
            request.gain_stage = parse_number("--gain-stage", text, 0, 2);
          },
          "The gain stage that an AGIPD is held in for this dark run (default: 0)")
      ->type_name("N");
  add_choice(command, "--processing", "What to store (default: offset, or raw with no dark run)",
             {Processing::raw, Processing::offset, Processing::photons}, processing_name,
             request.processing, request.processing_of);
  add_choice(command, "--keep", "Which frames to store (default: all)",
             {Keep::all, Keep::hits, Keep::spots, Keep::none}, keep_name, request.keep,
             request.keep_of);
  add_integration(command, request.integration);
  command
      .add_option("--also-keep", request.also_keep,
                  "Keep this share of all frames, whatever they hold (default: 1 with spots)")
      ->type_name("PERCENT");
  add_pulse_list(
      command, "--pulses",
      "The IDs of the pulses that each train has, such as 0-124/4 (default: full trains)",
      request.pulses.ids);
  add_pulse_list(command, "--cells",
                 "The memory cell of each pulse (default: the detector's own, or the first ones)",
                 request.pulses.cells);
  command
      .add_option_function<std::vector<std::string>>(
          "--sources",
          [&request](const std::vector<std::string>& names) {
            request.sources = names;
            if (names == std::vector<std::string>{"none"}) request.sources->clear();
          },
          "Record only these of the [[sources]], or none (default: all; no program in a dark run)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("LIST");
  add_labels(command, request.labels, "Label it with this", "Label it with this comment");
  command
      .add_option_function<std::string>(
          "--first-train",
          [&request](const std::string& text) {
            request.first_train = TrainId{parse_number("--first-train", text, 1, INT64_MAX)};
          },
          "The ID for the first image of a detector that gives no train IDs")
      ->type_name("ID");
  command.add_flag("--queue", request.may_queue,
                   "If runs have triggers to come, begin on the trigger after their last");
  command.add_flag("--wait", options->wait, "Then wait for the run, as `run wait` does");
}

void add_list(Commands& commands) {
  const auto search = std::make_shared<Search>();
  CLI::App& command = add_client_command(
      commands, "run list", "List the runs",
      [search](const Invocation& invocation) { return list(invocation, *search); });
  add_labels(command, search->labels, "Only those with this",
             "Only those whose comment contains this");
  const auto add_time = [&](const char* name, WallTime& limit, WallTime NamedTime::*edge,
                            const char* help) {
    const auto read = [name, &limit, edge](const std::string& text) {
      const std::optional<NamedTime> time = parse_local_time(text);
      if (!time)
        throw CLI::ValidationError(name,
                                   R"(give a local time, as 2027-01-05 or "2027-01-05 13:04")");
      limit = *time.*edge;
    };
    command.add_option_function<std::string>(name, read, help)->type_name("TIME");
  };
  add_time("--since", search->since, &NamedTime::begin,
           "Only those that began at this day or time, or later");
  add_time("--until", search->before, &NamedTime::end,
           "Only those that began at this day or time, or earlier");
}

const Registration kRunCommands([](Commands& commands) {
  commands.add_group("run", "Start, stop, list and delete runs");
  add_start(commands);
  add_client_command(commands, "run stop", "Stop the run that is recording, and those queued",
                     stop);
  add_list(commands);
  const auto labels = std::make_shared<SomeLabels>();
  add_labels(add_command_on_run(commands, "run edit", "Change a run's labels; \"\" removes one",
                                [labels](const Invocation& invocation, RunId run) {
                                  return edit(invocation, run, *labels);
                                }),
             *labels, "Label it with this", "Label it with this comment");
  add_command_on_run(commands, "run wait", "Wait until a run has finished, and sum it up", wait);
  add_command_on_run(commands, "run show", "Sum up a run as it is now",
                     [](const Invocation& invocation, RunId run) {
                       return show(invocation, Client(invocation.config()).summary(run));
                     });
  const auto yes = std::make_shared<bool>(false);
  add_command_on_run(
      commands, "run delete", "Delete a run from storage",
      [yes](const Invocation& invocation, RunId run) { return remove(invocation, run, *yes); })
      .add_flag("-y,--yes", *yes, "Do not ask first");
});

}  // namespace
}  // namespace trainline::cli
