#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "cli/command.h"
#include "input/open_frames.h"
#include "sources/crystals.h"
#include "sources/synthetic.h"

namespace trainline::cli {
namespace {

struct FramesOptions {
  unsigned module = 0;
  std::uint64_t first_train = 0;
  std::uint64_t trains = 1;
  bool dark = false;
};

Exit print_hits(const DetectorConfig& detector, const FramesOptions& options) {
  if (detector.source != DetectorConfig::Source::synthetic) {
    return complain(Exit::usage, "--json lists hits, which only the synthetic source knows");
  }
  for (std::uint64_t i = 0; i < options.trains; ++i) {
    const TrainId train{options.first_train + i};
    std::vector<unsigned> hits;
    for (unsigned position = 0; position < detector.shape.frames && !options.dark; ++position) {
      if (detector.scene == DetectorConfig::Scene::crystals
              ? meets_crystal({detector.seed, train, position})
              : is_synthetic_hit(detector.seed, train, position)) {
        hits.push_back(position);
      }
    }
    fmt::print("{}\n", nlohmann::json{{"train_id", raw(train)}, {"hits", hits}}.dump());
  }
  return Exit::done;
}

Exit write_pixels(const DetectorConfig& detector, const FramesOptions& options) {
  if (options.module >= detector.shape.modules) {
    return complain(Exit::usage, fmt::format("--module must be below {}", detector.shape.modules));
  }
  if (!detector.shape.takes_constants() && detector.source != DetectorConfig::Source::replay) {
    return complain(Exit::usage, "only detector.source = \"replay\" has such frames to write");
  }
  if (isatty(STDOUT_FILENO) != 0) {
    return complain(Exit::usage, "the output is binary: send it to a file or a pipe");
  }
  const auto source = open_frame_maker(detector, options.module);
  std::vector<std::byte> frame(detector.shape.frame_bytes());
  for (std::uint64_t i = 0; i < options.trains; ++i) {
    for (unsigned position = 0; position < detector.shape.frames; ++position) {
      source->read(TrainId{options.first_train + i}, options.dark, position, frame);
      std::fwrite(frame.data(), 1, frame.size(), stdout);
    }
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      return complain(Exit::failed, "the output could not be written");
    }
  }
  return Exit::done;
}

const Registration kFrames([](Commands& commands) {
  const auto options = std::make_shared<FramesOptions>();
  CLI::App& command =
      commands.add("frames", "Write a module's source frames to stdout; with --json, list the hits",
                   [options](const Invocation& in) {
                     return (in.json ? print_hits : write_pixels)(in.config().detector, *options);
                   });
  commands.for_any_detector(command);
  command.add_option("--module", options->module, "The module (default 0)")->transform(decimal());
  command.add_option("--first-train", options->first_train, "The first train's ID")
      ->transform(decimal())
      ->required();
  command.add_option("--trains", options->trains, "How many consecutive trains (default 1)")
      ->transform(decimal());
  command.add_flag("--dark", options->dark, "Close the shutter");
});

}  // namespace
}  // namespace trainline::cli
