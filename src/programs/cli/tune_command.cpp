#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <regex>

#include "cli/client_command.h"
#include "client/client.h"
#include "client/runs/tuning_json.h"

namespace trainline::cli {
namespace {

struct Options {
  RetuneRequest request;
  std::vector<std::string> regions;
  std::vector<std::string> mask;
  std::string from;
};

std::optional<PixelArea> parse_area(const std::string& text) {
  constexpr std::size_t kLongest = 200;
  static const std::regex kForm(
      R"( *(\d{1,6}) *, *(\d{1,6}) *: *(\d{1,6}) *, *(\d{1,6}) *: *(\d{1,6}) *)");
  std::smatch match;
  if (text.size() > kLongest || !std::regex_match(text, match, kForm)) return std::nullopt;
  const auto at = [&](int index) { return static_cast<std::uint32_t>(std::stoul(match[index])); };
  return PixelArea{at(1), at(2), at(4), at(3) - std::min(at(2), at(3)),
                   at(5) - std::min(at(4), at(5))};
}

Region parse_region(const std::string& text) {
  const std::size_t sign = text.rfind('=');
  const std::optional<PixelArea> area = parse_area(text.substr(sign + 1));
  if (sign == std::string::npos || !area) {
    throw ClientError(ClientError::Kind::bad_request,
                      fmt::format("--region {} is not NAME=MODULE,ROW:ROW,COL:COL, such as "
                                  "beam=0,0:64,32:96",
                                  text));
  }
  return {boost::trim_copy(text.substr(0, sign)),
          area->module,
          area->row,
          area->col,
          area->rows,
          area->cols};
}

std::vector<PixelArea> parse_mask(const std::vector<std::string>& texts) {
  std::vector<PixelArea> areas;
  if (texts == std::vector<std::string>{"none"}) return areas;
  for (const std::string& text : texts) {
    const std::optional<PixelArea> area = parse_area(text);
    if (!area) {
      throw ClientError(
          ClientError::Kind::bad_request,
          fmt::format("--spot-mask {} is not MODULE,ROW:ROW,COL:COL, such as 0,0:64,32:96", text));
    }
    areas.push_back(*area);
  }
  return areas;
}

void print(const Tuning& tuning) {
  if (tuning.revision == 0) {
    fmt::print("The default tuning:\n");
  } else {
    fmt::print("Tuning {}, from train {}:\n", tuning.revision, raw(tuning.from));
  }
  fmt::print("  A pixel is lit above {:g} photons.\n", tuning.lit_photons);
  fmt::print("  A frame is a hit if over {:g}% of its pixels are lit.\n", tuning.hit_percent);
  const SpotTuning& spots = tuning.spots;
  fmt::print("  With --keep spots, it is a hit with {} or more spots.\n", spots.min_spots);
  fmt::print("  A spot has {} or more pixels, at sigma {:g} and dispersion {:g}.\n",
             spots.min_pixels, spots.sigma, spots.dispersion);
  if (const std::string left_out = spots.left_out(); !left_out.empty()) {
    fmt::print("  The search leaves out {}.\n", left_out);
  }
  for (const Region& region : tuning.regions) {
    fmt::print("  Region {}={},{}:{},{}:{}\n", region.name, region.module, region.row,
               region.row + region.rows, region.col, region.col + region.cols);
  }
}

Exit tune(const Invocation& in, const Options& options) {
  RetuneRequest request = options.request;
  for (const std::string& text : options.regions) request.regions.push_back(parse_region(text));
  if (!options.mask.empty()) request.spot_mask = parse_mask(options.mask);
  const bool changes = request.lit_photons || request.hit_percent || !request.regions.empty() ||
                       !request.dropped_regions.empty() || request.min_spots ||
                       request.spot_pixels || request.spot_sigma || request.spot_dispersion ||
                       request.spot_d_min || request.spot_d_max || request.ice_ring_width ||
                       request.spot_mask;
  if (!options.from.empty()) {
    if (!changes) return complain(Exit::usage, "--from needs something to change");
    request.from = TrainId{parse_number("--from", options.from, 1, UINT64_MAX)};
  }
  const Client client(in.config());
  const Tuning tuning = changes ? client.retune(request) : client.tuning();
  in.json ? fmt::print("{}\n", tuning_json(tuning).dump()) : print(tuning);
  return Exit::done;
}

const Registration kTune([](Commands& commands) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_client_command(commands, "tune", "Show or change hit thresholds and regions of interest",
                         [options](const Invocation& in) { return tune(in, *options); });
  commands.for_any_detector(command);
  RetuneRequest& request = options->request;
  command.add_option("--lit", request.lit_photons, "A pixel is lit above this many photons")
      ->type_name("PHOTONS");
  command
      .add_option("--hit", request.hit_percent, "A frame is a hit above this share of lit pixels")
      ->type_name("PERCENT");
  command
      .add_option("--spots", request.min_spots, "With --keep spots, a hit has at least this many")
      ->transform(decimal())
      ->type_name("N");
  command.add_option("--spot-pixels", request.spot_pixels, "A spot has at least this many pixels")
      ->transform(decimal())
      ->type_name("N");
  command.add_option("--spot-sigma", request.spot_sigma, "Each is this far above its background")
      ->type_name("SIGMAS");
  command
      .add_option("--spot-dispersion", request.spot_dispersion,
                  "The variance around them is this far above shot noise")
      ->type_name("SIGMAS");
  command
      .add_option("--spot-d-min", request.spot_d_min,
                  "Seek no spots at a finer resolution; 0 for no limit")
      ->type_name("ANGSTROM");
  command.add_option("--spot-d-max", request.spot_d_max, "Nor at a coarser one")
      ->type_name("ANGSTROM");
  CLI::Option* const without_ice = command.add_flag_callback(
      "--ice-rings",
      [&request] {
        request.ice_ring_width = request.ice_ring_width.value_or(SpotTuning::kUsualIceRingWidth);
      },
      "Nor in the rings of ice");
  CLI::Option* const ice_width =
      command
          .add_option("--ice-ring-width", request.ice_ring_width,
                      "The same, with this width in 1/d^2 (default: 0.002)")
          ->type_name("WIDTH");
  command
      .add_flag_callback(
          "--no-ice-rings", [&request] { request.ice_ring_width = 0; }, "Seek spots in them again")
      ->excludes(without_ice, ice_width);
  command
      .add_option("--spot-mask", options->mask,
                  "Seek no spots in these rectangles, or none; they replace the earlier ones")
      ->type_name("MODULE,ROW:ROW,COL:COL");
  command.add_option("--region", options->regions, "Add or move a region; ends are exclusive")
      ->type_name("NAME=MODULE,ROW:ROW,COL:COL");
  command.add_option("--drop-region", request.dropped_regions, "Remove a region")
      ->type_name("NAME");
  command.add_option("--from", options->from, "The first train (default: in half a second)")
      ->transform(decimal())
      ->type_name("TRAIN");
});

}  // namespace
}  // namespace trainline::cli
