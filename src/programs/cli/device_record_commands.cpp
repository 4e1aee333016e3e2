#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "cli/deferred_signals.h"
#include "cli/device_frame.h"
#include "cli/replace_file.h"
#include "cli/terminal.h"
#include "client/runs/timing.h"
#include "device_client/restore.h"
#include "device_protocol/values.h"

namespace trainline::cli {
namespace {

using devices::Client;
using devices::Difference;
using devices::to_text;
using nlohmann::json;

struct Settings {
  std::string file;
  std::vector<std::string> patterns = {"*"};
  bool move = false;
  devices::CommandOptions options;
};

struct Lookup {
  std::string device;
  std::string property;
  Duration last = 1h;
  std::optional<double> from;
  std::optional<double> to;
  std::vector<std::uint64_t> trains;
};

std::string text_of(const std::string& path) {
  std::ifstream file(path);
  std::ostringstream text;
  if (!(text << file.rdbuf())) {
    throw devices::Error(devices::Status::invalid, path + " is empty or cannot be read");
  }
  return text.str();
}

devices::SavedSettings read_settings(const std::string& path) {
  return devices::parse_settings(text_of(path));
}

json row(const Difference& difference) {
  return {{"device", difference.device},
          {"property", difference.property},
          {"saved", devices::as_json(difference.saved)},
          {"was", devices::as_json(difference.now)},
          {"moves", difference.moves}};
}

devices::SavedSettings earlier_settings(const std::string& path) {
  if (!std::filesystem::is_regular_file(path) || std::filesystem::is_empty(path)) return {};
  const std::string text = text_of(path);
  try {
    return devices::parse_settings(text);
  } catch (const devices::Error&) {
    return {};  // Nothing could be restored from it.
  }
}

Exit save(const Invocation& invocation, Client& client, const Settings& settings) {
  devices::Snapshot snapshot = save_settings(client, settings.patterns);
  if (!snapshot.left_out.empty()) fill_in(client, snapshot, earlier_settings(settings.file));
  const devices::SavedSettings& saved = snapshot.saved;
  replace_file(settings.file, devices::format_settings(saved));
  if (invocation.json) {
    print_json({{"devices", saved.size()}, {"unknown", snapshot.left_out}});
  } else {
    fmt::print("Saved the settings of {}.\n", count_text(saved.size(), "device"));
  }
  if (snapshot.left_out.empty()) return Exit::done;
  return complain(Exit::done, snapshot.left_out_text() + "; the file keeps any that it had");
}

Exit compare(const Invocation& invocation, Client& client, const Settings& settings) {
  const auto differences = compare_settings(client, read_settings(settings.file));
  for (const Difference& each : differences) {
    if (invocation.json) {
      print_json(row(each));
    } else {
      fmt::print("{}  {}  is {}, saved as {}\n", each.device, each.property, to_text(each.now),
                 to_text(each.saved));
    }
  }
  return differences.empty() ? Exit::done : Exit::failed;
}

Exit restore(const Invocation& invocation, Client& client, const Settings& settings) {
  const devices::SavedSettings saved = read_settings(settings.file);
  Exit worst = Exit::done;
  bool has_written = false;
  const auto report = [&](const Difference& each, const devices::Outcome& outcome) {
    worst = std::max(worst, exit_of_end(outcome));
    has_written = has_written || outcome.status == devices::Status::done;
    // The lower codes promise that nothing was applied.
    if (has_written && worst != Exit::done) worst = Exit::unknown;
    if (invocation.json) {
      json line = row(each);
      line.update({{"outcome", end_name(outcome)}, {"cause", outcome.cause}});
      print_json(line);
    } else {
      fmt::print("{}  {}  {} -> {}  {}  {}\n", each.device, each.property, to_text(each.now),
                 to_text(each.saved), end_name(outcome), outcome.cause);
    }
    std::fflush(stdout);
  };
  const DeferredSignals deferred;  // So that every write that has begun is listed.
  const auto [not_begun, targets_left] = restore_settings(
      client, saved, {settings.move, settings.options, report, DeferredSignals::caught});
  if (not_begun != 0) {
    return complain(Exit::refused, fmt::format("interrupted; {} not written",
                                               count_text(not_begun, "other value")));
  }
  if (targets_left == 0) return worst;
  return complain(worst,
                  fmt::format("{} position(s) still differ; --move restores them", targets_left));
}

devices::HistoryQuery plan(const Lookup& lookup, const Beat& beat) {
  constexpr double kLatest = 9e9;  // Near the end of what nanoseconds can count.
  const auto at = [](double seconds) {
    if (!(seconds >= 0 && seconds < kLatest)) {
      throw devices::Error(devices::Status::invalid, "a time or train ID is out of range");
    }
    return WallTime(from_seconds(seconds));
  };
  if (!lookup.trains.empty()) {
    const double seconds_per_id = to_seconds(beat.period) / beat.step;
    const double train_zero =
        beat.anchors.empty() ? 0
                             : to_seconds(beat.anchors[0].time) -
                                   static_cast<double>(raw(beat.anchors[0].train)) * seconds_per_id;
    for (const auto train : lookup.trains) {
      at(train_zero + static_cast<double>(train) * seconds_per_id);
    }
    return {lookup.device, lookup.property, beat.trigger_of(TrainId{lookup.trains.front()}),
            beat.trigger_of(TrainId{lookup.trains.back()} + 1) - 1ns};
  }
  const WallTime to = at(lookup.to.value_or(kLatest - 1));
  const WallTime end = lookup.to ? to : std::chrono::system_clock::now();
  return {lookup.device, lookup.property, lookup.from ? at(*lookup.from) : end - lookup.last, to};
}

// Text with a control character is quoted, so that it cannot pass for other lines.
std::string on_one_line(const std::string& text) {
  const bool is_plain = std::ranges::none_of(text, [](unsigned char it) { return it < ' '; });
  return is_plain ? text : json_text(text);
}

Exit history(const Invocation& invocation, Client& client, const Lookup& lookup) {
  const Beat beat = lookup.trains.empty()
                        ? Beat{}
                        : beat_of_train(invocation.config(), TrainId{lookup.trains.front()});
  const devices::History found = client.whole_history(plan(lookup, beat));
  // A run that the clock has numbered may have had another rate.
  const bool keeps_beat = !lookup.trains.empty() && !invocation.config().detector.gives_train_ids();
  const auto train_at = train_finder(invocation.config());
  const auto print = [&](WallTime time, json fields, const std::string& text) {
    const auto train = raw(keeps_beat ? beat.train_at(time) : train_at(time));
    fields.update({{"device", lookup.device}, {"time", to_seconds(time)}, {"train_id", train}});
    fmt::print("{}\n", invocation.json ? json_text(fields)
                                       : fmt::format("{}  {}  {}", local_time(time), train, text));
  };
  for (const devices::Reading& reading : found.readings) {
    print(reading.time, {{"property", lookup.property}, {"value", devices::as_json(reading.value)}},
          to_text(reading.value));
  }
  for (const devices::CommandRecord& command : found.commands) {
    const std::string_view outcome = status_name(command.status);
    print(command.time,
          {{"who", command.who},
           {"command", command.what},
           {"outcome", outcome},
           {"cause", command.cause}},
          fmt::format("{}  {}  {}  {}", on_one_line(command.who), on_one_line(command.what),
                      outcome, on_one_line(command.cause)));
  }
  return Exit::done;
}

const Registration kRecords([](Commands& commands) {
  commands.add_group("settings", "Save, compare and restore devices' settings");
  const auto add = [&](const std::string& name, const std::string& help, auto handler) {
    auto added = add_device_command(commands, "settings " + name, help, handler);
    added.first.add_option("FILE", added.second.file, "JSON")->required();
    return added;
  };
  const auto saving = add("save", "Write devices' settings and positions to a file", save);
  saving.first.add_option("PATTERN", saving.second.patterns, "By default, all devices");
  add("compare", "List what differs from a file; exit 1 if anything does", compare);
  const auto restoring = add("restore", "Write the settings that differ from a file", restore);
  restoring.first.add_flag("--move", restoring.second.move, "Restore positions too");
  add_command_options(restoring.first, restoring.second.options);

  const auto [command, lookup] = add_device_command(
      commands, "history", "Show a property's past values, or who commanded a device", history);
  command.add_option("DEVICE", lookup.device)->required();
  command.add_option("PROPERTY", lookup.property, "Without one, the commands are shown");
  add_seconds_option(command, "--last", lookup.last, "How far back");
  auto* from = command.add_option("--from", lookup.from, "Unix seconds");
  auto* to = command.add_option("--to", lookup.to, "Unix seconds");
  command.add_option("--trains", lookup.trains, "One train ID, or the first and the last")
      ->transform(decimal())
      ->expected(1, 2)
      ->excludes(from, to);
});

}  // namespace
}  // namespace trainline::cli
