#include <fmt/format.h>

#include <cstdio>

#include "cli/client_command.h"
#include "cli/replace_file.h"
#include "client/nodes/status.h"
#include "client/runs/run_facts.h"
#include "client/runs/tuning_json.h"
#include "live/live_feed.h"
#include "net/socket_host.h"

namespace trainline::cli {
namespace {

constexpr Duration kPatience = 10s;

struct Options {
  std::string trains;
  bool no_align = false;
  std::filesystem::path image;
};

nlohmann::ordered_json train_json(const LiveTrain& train) {
  nlohmann::ordered_json object{
      {"train_id", raw(train.train)},
      {"run",
       train.run == RunId{} ? nlohmann::ordered_json() : nlohmann::ordered_json(raw(train.run))},
      {"triggered_at", to_seconds(train.triggered)},
      {"seen_at", to_seconds(WallTime{std::chrono::system_clock::now()})},
      {"modules", train.modules.members()},
      {"tuning", train.tuning.revision}};
  if (train.result) {
    object.update(result_json(*train.result, train.tuning));
    object.update({{"lit", train.lit}, {"hit_frames", train.hits}});
    for (unsigned at = 0; at < train.lit.size(); ++at) {
      if (!train.result->by_frame.is_measured(at)) object["lit"][at] = nullptr;
    }
    const FrameResults& frames = train.result->by_frame;
    for (unsigned at = 0; at < frames.spots.size(); ++at) {
      object["spots"][at] = nullptr;
      if (frames.is_judged(at)) object["spots"][at] = frames.spots[at];
    }
    for (const FrameReason reason : frames.reasons) object["reasons"].push_back(name_of(reason));
  }
  return object;
}

void print_text(const LiveTrain& train) {
  std::string text =
      fmt::format("{}  {:<8}", raw(train.train),
                  train.run == RunId{} ? "no run" : fmt::format("run {}", raw(train.run)));
  if (!train.result)
    return fmt::print("{}  no results: hits are found only after a dark run\n", text);
  const TrainResult& result = *train.result;
  if (!result.is_measured()) {
    return fmt::print(
        "{}  no results: no constants fit its frames; see `trainline constants show`\n", text);
  }
  text += fmt::format("  {:3} of {} frames are hits ({:5.1f}%)  {:9.1f} photons a frame",
                      result.hits, result.frames, 100 * result.hit_rate(), result.intensity);
  for (std::size_t i = 0; i < std::min(result.regions.size(), train.tuning.regions.size()); ++i) {
    text += fmt::format("  {} {:.1f}", train.tuning.regions[i].name, result.regions[i]);
  }
  for (const StageResult& stage : result.stages) {
    text += fmt::format("  {}: {}", stage.name, stage_state_name(stage.state));
  }
  if (!result.missing.empty()) text += fmt::format("  WITHOUT {}", modules_text(result.missing));
  if (result.clipped != 0) text += fmt::format("  {} values clipped", result.clipped);
  fmt::print("{}\n", text);
}

// In NumPy's format, version 1.0, whose header is padded to a multiple of 64 bytes.
void save_image(const std::filesystem::path& path, const LiveFrames& frames, const Shape& shape) {
  constexpr std::string_view kPrefix("\x93NUMPY\x01\x00\x76\x00", 10);
  const std::span pixels = frames.pixels();
  const std::string header =
      fmt::format("{{'descr': '<f4', 'fortran_order': False, 'shape': ({}, {}, {})}}",
                  shape.modules, shape.rows, shape.cols);
  std::string contents = fmt::format("{}{:<117}\n", kPrefix, header);
  contents.append(reinterpret_cast<const char*>(pixels.data()), pixels.size_bytes());
  replace_file(path, contents);
}

Exit live(const Invocation& in, const Options& options) {
  const Config& config = in.config();
  const bool wants_image = !options.image.empty();
  std::uint64_t left =
      options.trains.empty() ? UINT64_MAX : parse_number("--trains", options.trains, 1, UINT64_MAX);
  require_own_hall(config);
  SocketHost host(config, SocketHost::new_client(), {.dial = LiveFeed::dials});
  const auto show = [&](const LiveTrain& train, const LiveFrames* image = nullptr) {
    auto object = train_json(train);
    if (image != nullptr)
      object.update({{"position", image->positions[0]},
                     {"pulse_id", pulse_at(image->train.pulses, image->positions[0]).id},
                     {"unit", image->unit()}});
    in.json ? fmt::print("{}\n", object.dump()) : print_text(train);
    if (image != nullptr && !in.json) {
      fmt::print("Saved frame {}, in {}.\n", image->positions[0], image->unit());
    }
    std::fflush(stdout);
  };
  std::string failure;
  Instant heard = host.now();
  const auto on_train = [&](const LiveTrain& train, bool /*newest*/) {
    if (wants_image || left == 0) return;
    show(train);
    if (--left == 0) host.stop();
  };
  const auto on_tick = [&](unsigned builders) {
    if (builders != 0) heard = host.now();
    if (host.now() - heard < kPatience) return;
    failure = "no builder answers; see `trainline status`";
    host.stop();
  };
  LiveFeed feed(host, config,
                {.frames = wants_image,
                 .align = !options.no_align,
                 .on_train = on_train,
                 .on_tick = on_tick});
  if (wants_image) {
    feed.next_frames({}, {}, [&](const LiveFrames& frames) {
      save_image(options.image, frames, config.detector.shape);
      show(frames.train, &frames);
      host.stop();
    });
  }
  host.run(feed);
  return failure.empty() ? Exit::done : complain(Exit::refused, failure);
}

const Registration kLive([](Commands& commands) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_client_command(commands, "live", "Print each train's hits and intensity as it is built",
                         [options](const Invocation& in) { return live(in, *options); });
  auto* trains =
      command.add_option("--trains", options->trains, "Stop after this many")->transform(decimal());
  trains->type_name("N");
  command.add_flag("--runs-only", options->no_align, "Do not sample the detector between runs");
  command
      .add_option("--image", options->image,
                  "Save the next train's brightest frame as a NumPy file")
      ->type_name("FILE")
      ->excludes(trains);
});

}  // namespace
}  // namespace trainline::cli
