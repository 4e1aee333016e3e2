#include "config/further_detectors.h"

#include <fmt/format.h>

#include <map>
#include <span>
#include <utility>

#include "base/crc.h"
#include "config/addresses.h"
#include "config/block_length.h"
#include "config/detector_section.h"
#include "config/file_length.h"
#include "config/geometry_section.h"
#include "config/processing_section.h"

namespace trainline {
namespace {

// Stored: never change this.
DetectorId id_of(std::string_view name) {
  return DetectorId{crc32c(std::as_bytes(std::span(name))) | 1U};
}

void check_udp_ports(const Section& root, const Config& config) {
  std::map<std::pair<std::string, unsigned>, unsigned> takers;
  for (const NodeId node : config.nodes()) {
    const DetectorConfig& detector = config.detector_numbered(detector_of(node));
    if (node.role != Role::frontend || detector.source != DetectorConfig::Source::udp) continue;
    const UdpConfig& udp = detector.udp;
    for (unsigned half = 0; half < udp.ports(); ++half) {
      const std::pair place(udp.host.empty() ? address_of(config, node).host : udp.host,
                            udp.port_of(within_detector(node).index, half));
      const unsigned taker = takers.try_emplace(place, detector_of(node)).first->second;
      if (taker == detector_of(node)) continue;
      root.fail("sources",
                fmt::format("{} and {} both listen on UDP port {}; set udp_port",
                            config.detector_numbered(taker).name, detector.name, place.second));
    }
  }
}

}  // namespace

void read_further_detector(Section& section, const std::filesystem::path& folder, Config& config) {
  if (config.further.size() == kMostFurtherDetectors) {
    section.fail("source",
                 fmt::format("a hall has at most {} further detectors", kMostFurtherDetectors));
  }
  if (!section.text("name")) section.fail("name", "must be given");
  FurtherDetector further;
  further.required = section.flag("required").value_or(false);
  section.read("builders", further.builders, 1, kMaxBuilders);
  Section geometry = section.table("geometry");
  Section processing = section.table("processing");
  DetectorConfig& detector = further.detector;
  read_detector(section, folder, detector, &config.detector);
  detector.shape.detector = id_of(detector.name);
  for (unsigned number = 0; number < config.detectors(); ++number) {
    const DetectorConfig& other = config.detector_numbered(number);
    if (other.name == detector.name || other.shape.detector == detector.shape.detector) {
      section.fail("name", fmt::format("must be told apart from {}; choose another", other.name));
    }
  }
  further.block_trains = block_trains_for({.hall = config.hall, .detector = detector});
  further.trains_per_file =
      default_trains_per_file(detector.shape, detector.beat.period, further.block_trains);
  further.geometry = read_geometry(geometry, folder, detector);

  Config own{.detector = detector, .recovery = config.recovery};
  read_processing(processing, folder, own);
  if (!own.processing.gain_file.empty()) {
    processing.fail("gain_file",
                    "a further detector gets its gains from `trainline constants import`");
  }
  further.processing = std::move(own.processing);
  config.further.push_back(std::move(further));
}

void check_further_detectors(const Section& root, const Config& config) {
  if (config.further.empty()) return;
  unsigned nodes = config.hall.builders;
  for (const FurtherDetector& further : config.further) {
    nodes += further.builders + further.detector.shape.modules;
    if (const std::string flaw = flaw_of(config.sources, further.detector.name); !flaw.empty()) {
      root.fail("sources", flaw);
    }
  }
  if (config.sources.size() + config.further.size() > kMostTracks) {
    root.fail("sources", fmt::format("there may be at most {}", kMostTracks));
  }
  if (nodes > kMaxBuilders) {
    root.fail("sources", fmt::format("all builders and the further detectors' modules come to {}, "
                                     "and the hall has ports for {}",
                                     nodes, kMaxBuilders));
  }
  check_udp_ports(root, config);
}

}  // namespace trainline
