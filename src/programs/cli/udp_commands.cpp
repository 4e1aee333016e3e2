#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <future>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>

#include "cli/client_command.h"
#include "dectris/emulator.h"
#include "udp/emulator.h"
#include "udp/intake_process.h"

namespace trainline::cli {
namespace {

constexpr Duration kMostLead = 2ms;  // Of one module over another, in whole trains.

constexpr std::array<std::string_view, 6> kSeriesOptions{"--trains", "--replay", "--lose",
                                                         "--config", "--json",   "--detector"};

struct EmulateOptions {
  const CLI::App* command = nullptr;
  Emulation emulation;
  std::vector<unsigned> modules;
  std::optional<std::uint64_t> first_train;
  std::optional<double> start_at;
  std::vector<double> pauses;  // These two hold pairs.
  std::vector<std::int64_t> jumps;
};

template <class Amount>
std::map<std::uint64_t, Amount> by_train(const std::vector<Amount>& pairs) {
  std::map<std::uint64_t, Amount> amounts;
  for (std::size_t i = 0; i < pairs.size(); i += 2) {
    if (i + 1 == pairs.size() || !(pairs[i] >= 0 && pairs[i] < 1'000'000'000'000)) {
      throw ConfigError("--pause and --jump take a number of trains, a colon, and an amount");
    }
    amounts[static_cast<std::uint64_t>(pairs[i])] = pairs[i + 1];
  }
  return amounts;
}

// From now on they wait to be asked for.
sigset_t hold_stop_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) ::sigaddset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Exit emulate_dectris(const Invocation& invocation, const EmulateOptions& options) {
  for (const CLI::Option* option : options.command->get_options()) {
    const std::string name = option->get_name();
    if (option->count() != 0 && std::ranges::count(kSeriesOptions, name) == 0) {
      return complain(Exit::usage, fmt::format("{} does not apply to a DECTRIS detector", name));
    }
  }
  const sigset_t signals = hold_stop_signals();
  bool is_stopped = false;
  const Emulation& asked = options.emulation;
  const dectris::SeriesSent sent = dectris::emulate_series(
      invocation.config().detector, {asked.trains, asked.replay, asked.lose}, [&] {
        const timespec no_time{};
        return is_stopped = is_stopped || ::sigtimedwait(&signals, nullptr, &no_time) > 0;
      });
  const nlohmann::json figures{{"trains", sent.images}, {"withheld_images", sent.withheld}};
  fmt::print("{}\n", invocation.json
                         ? figures.dump()
                         : fmt::format("Sent {} images. Withheld {}.", sent.images, sent.withheld));
  return Exit::done;
}

Exit emulate(const Invocation& invocation, EmulateOptions options) {
  const Config& config = invocation.config();
  const DetectorConfig& detector = config.detector;
  if (detector.source == DetectorConfig::Source::dectris)
    return emulate_dectris(invocation, options);
  if (detector.source != DetectorConfig::Source::udp) {
    return complain(Exit::usage, "the emulator needs a hall with detector.source = \"udp\"");
  }
  if (options.modules.empty()) {
    options.modules.resize(detector.shape.modules);
    std::iota(options.modules.begin(), options.modules.end(), 0);
  }
  if (std::ranges::max(options.modules) >= detector.shape.modules) {
    return complain(Exit::usage, fmt::format("--modules must be below {}", detector.shape.modules));
  }
  if (std::ranges::any_of(options.emulation.positions,
                          [&](unsigned it) { return it >= detector.shape.frames; }) ||
      options.emulation.positions.size() > detector.shape.frames) {
    return complain(Exit::usage, fmt::format("--frames takes up to {0} positions below {0}",
                                             detector.shape.frames));
  }
  // By default IDs follow the clock, so that emulators on several machines agree.
  const TrainId next =
      detector.beat.train_at(std::chrono::system_clock::now() + 500ms) + detector.beat.step;
  Emulation& emulation = options.emulation;
  emulation.start =
      options.start_at ? WallTime(from_seconds(*options.start_at)) : detector.beat.trigger_of(next);
  emulation.first_train = TrainId{options.first_train.value_or(raw(next))};
  emulation.pauses = by_train(options.pauses);
  emulation.jumps = by_train(options.jumps);

  const sigset_t signals = hold_stop_signals();
  const std::stop_source stop;
  Lockstep lockstep(options.modules.size(), kMostLead / detector.beat.period);
  std::vector<std::future<Emulated>> modules;
  modules.reserve(options.modules.size());
  for (const unsigned module : options.modules) {
    modules.push_back(std::async(std::launch::async, [&, module, member = modules.size()] {
      try {
        return emulate_module(config, module, emulation, lockstep, member, stop.get_token());
      } catch (...) {
        stop.request_stop();
        throw;
      }
    }));
  }
  Emulated all;
  for (std::future<Emulated>& module : modules) {
    const timespec patience{.tv_nsec = 50'000'000};
    while (module.wait_for(0s) != std::future_status::ready) {
      if (::sigtimedwait(&signals, nullptr, &patience) > 0) stop.request_stop();
    }
    const Emulated one = module.get();
    all = {std::max(all.trains, one.trains), all.packets + one.packets, all.withheld + one.withheld,
           std::max(all.late_trains, one.late_trains), std::max(all.most_late, one.most_late)};
  }
  const nlohmann::json figures{{"trains", all.trains},
                               {"packets", all.packets},
                               {"withheld_packets", all.withheld},
                               {"late_trains", all.late_trains},
                               {"most_late_s", to_seconds(all.most_late)}};
  fmt::print("{}\n",
             invocation.json
                 ? figures.dump()
                 : fmt::format("Sent {} trains, {} of them late, in {} packets. Withheld {}.",
                               all.trains, all.late_trains, all.packets, all.withheld));
  return Exit::done;
}

const Registration kEmulate([](Commands& commands) {
  const auto options = std::make_shared<EmulateOptions>();
  Emulation& it = options->emulation;
  CLI::App& command =
      commands.add("emulate", "Play the detector: send its frames to the front-ends as UDP packets",
                   [options](const Invocation& in) { return emulate(in, *options); });
  options->command = &commands.for_any_detector(command);
  command.add_option("--modules", options->modules, "Which to play (default: all)")
      ->transform(decimal())
      ->delimiter(',');
  command.add_option("--to", it.host, "The host to send to (default: each front-end's)");
  command.add_flag("--replay", it.replay, "Send detector.replay_file, not synthetic frames");
  command.add_flag("--dark", it.dark, "Close the shutter");
  command.add_option("--trains", it.trains, "How many to send (default: until interrupted)")
      ->transform(decimal());
  command.add_option("--gbit", it.gbit_per_s, "The rate within a burst, in Gbit/s (default 10)")
      ->check(CLI::Range(0.001, 1000.0));
  command.add_flag("!--no-offload", it.offload, "Hand the kernel one packet at a time");
  command.add_option("--first-cell", it.first_cell, "The first frame's storage cell (default 0)")
      ->transform(decimal())
      ->check(CLI::Range(0, 15));
  add_pulse_list(command, "--frames",
                 "Send only the frames at these positions of a full train, such as 0,4-7",
                 it.positions);
  command.add_flag("--high-gain", it.mode.high_gain, "Put the first gain stage in high gain");
  std::map<std::string, GainMode::Switching> switchings;
  for (std::uint8_t index = 0; index < raw(GainMode::Switching::unknown); ++index) {
    switchings.emplace(GainMode::kSwitchingNames.at(index), GainMode::Switching{index});
  }
  command
      .add_option_function<std::string>(
          "--gain-mode",
          [&it, switchings](const std::string& name) { it.mode.switching = switchings.at(name); },
          "Force or fix a gain stage (default dynamic)")
      ->check(CLI::IsMember(switchings));
  command.add_option("--first-train", options->first_train, "The first ID (default: by the clock)")
      ->transform(decimal());
  command.add_option("--start-at", options->start_at, "The first trigger, in Unix seconds")
      ->check(CLI::Range(0.0, 9e9));
  command.add_option("--drift-ppm", it.drift_ppm, "How much longer a period is than configured")
      ->check(CLI::Range(-5e5, 1e6));
  command.add_option("--pause", options->pauses, "N:SECONDS pauses the IDs after N trains")
      ->check(CLI::Range(0.0, 1e9))
      ->delimiter(':');
  command.add_option("--jump", options->jumps, "N:BY adds BY to the IDs after N trains")
      ->delimiter(':');
  for (const auto& [name, share, fate] :
       {std::tuple{"--lose", &it.lose, "are lost"},
        {"--repeat", &it.repeat, "come twice"},
        {"--reorder", &it.reorder, "change places"},
        {"--delay", &it.delay, "come after the next train"},
        {"--shorten", &it.shorten, "are cut short"},
        {"--foreign", &it.foreign, "come with another module's"}}) {
    command.add_option(name, *share, fmt::format("The share of packets that {}", fate))
        ->check(CLI::Range(0.0, 1.0));
  }
});

// Front-ends start this. It is not for users.
const Registration kIntake([](Commands& commands) {
  const auto settings = std::make_shared<IntakeSettings>();
  CLI::App& command = commands.add("intake", "Receive a module's packets for its front-end",
                                   [settings](const Invocation& /*invocation*/) {
                                     run_intake(*settings);
                                     return Exit::done;
                                   });
  command.group("");
  command.add_option("folder", settings->folder)->required();
  command.add_option("host", settings->host)->required();
  command.add_option("socket-bytes", settings->socket_bytes)->required();
  command.add_option("log-bytes", settings->log_bytes)->required();
  command.add_option("intakes", settings->intakes)->required();
  command.add_option("ports", settings->ports)->required()->expected(1, 2);
});

}  // namespace
}  // namespace trainline::cli
