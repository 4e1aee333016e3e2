#include "config/load.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <iterator>

#include "config/block_length.h"
#include "config/detector_section.h"
#include "config/file_length.h"
#include "config/folders.h"
#include "config/further_detectors.h"
#include "config/geometry_section.h"
#include "config/hall_section.h"
#include "config/hosts_section.h"
#include "config/processing_section.h"
#include "config/protection_section.h"
#include "config/roster.h"
#include "config/section.h"
#include "config/sources_section.h"
#include "config/units.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kMaxDevices = 1'000'000;

// With two storage nodes left, parity is as large as the train. Blocks are made to fit.
void check_memory(const Section& hall, const Config& config) {
  const Shape& shape = config.detector.shape;
  const auto need = [&](std::string_view key, std::uint64_t has, std::uint64_t bytes,
                        std::string_view what) {
    if (has >= bytes) return;
    hall.fail(key, fmt::format("{:g} GB cannot hold {}, which takes {:g} GB",
                               static_cast<double>(has) / kGiga, what,
                               static_cast<double>(bytes) / kGiga));
  };
  const Protection protection = roster_of(config).protection;
  const unsigned parity = protection.aim.parity_rows(
      shape.modules,
      protection.domains(protection.aim.of, StorageSet::first(config.hall.storage)).size());
  const std::uint64_t fragment = shape.fragment_bytes();
  need("builder_memory_gb", config.hall.builder_memory_bytes, fragment * (shape.modules + parity),
       "one train with its parity");
  need("storage_memory_gb", config.hall.storage_memory_bytes, fragment, "one fragment");
}

DeviceGroup read_device_group(Section& section) {
  DeviceGroup group;
  group.device_class = section.text("class").value_or("counter");
  group.name = section.text("name").value_or(group.device_class + "/{n}");
  section.read("count", group.count, 1, kMaxDevices);
  if (group.count > 1 && group.name.find("{n}") == std::string::npos) {
    section.fail("name",
                 fmt::format("must contain {{n}}, to tell its {} devices apart", group.count));
  }
  group.options_json = section.unread_as_json();
  return group;
}

std::string read_text(const fs::path& file) {
  std::error_code error;
  if (!fs::is_regular_file(file, error)) {
    throw ConfigError(
        fmt::format("{}: {}; name a configuration with --config, or write one with "
                    "`trainline init`",
                    file.string(), error ? error.message() : "not a file"));
  }
  std::ifstream in(file, std::ios::binary);
  if (!in) {
    throw ConfigError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
  }
  return {std::istreambuf_iterator<char>(in), {}};
}

toml::table parse(const std::string& text, const fs::path& file) {
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& failure) {
    const bool is_bare = failure.description().ends_with("could not determine value type");
    throw ConfigError(fmt::format(
        "{}:{}: not valid TOML in UTF-8: {}{}", file.string(), failure.source().begin.line,
        failure.description(), is_bare ? R"(; text goes in straight quotes, as in "data")" : ""));
  }
}

}  // namespace

Config load_config(const fs::path& file) { return load_config_text(file, file); }

Config load_config_text(const fs::path& file, const fs::path& text_file) {
  const std::string text = read_text(text_file);
  const toml::table document = parse(text, file);
  Config config;
  const fs::path folder = fs::canonical(fs::absolute(file).parent_path());
  config.file = folder / file.filename();

  Section root(file.string(), "", document);
  Section hall = root.table("hall");
  Section hosts = root.table("hosts");
  Section spares = root.table("spares");
  Section racks = root.table("racks");
  Section detector = root.table("detector");
  Section geometry = root.table("geometry");
  Section processing = root.table("processing");
  Section network = root.table("network");
  Section recovery = root.table("recovery");
  Section archive = root.table("archive");
  std::vector<Section> devices = root.tables("devices");
  std::vector<Section> sources = root.tables("sources");
  root.refuse_unread();

  read_hall(hall, folder, config.hall);
  read_detector(detector, folder, config.detector);
  config.hall.block_trains = block_trains_for(config);
  config.hall.trains_per_file =
      document.at_path("hall.trains_per_file")
          ? in_whole_blocks(config.hall.trains_per_file, config.hall.block_trains)
          : default_trains_per_file(config.detector.shape, config.detector.beat.period,
                                    config.hall.block_trains);
  config.geometry = read_geometry(geometry, folder, config.detector);

  read_bytes(network, "port_queue_kib", config.network.port_queue_bytes, 1024, 0, 1 << 20);
  network.refuse_unread();

  read_seconds(recovery, "takeover_s", config.recovery.takeover, 0.01, 3600);
  read_seconds(recovery, "patience_s", config.recovery.patience, 0.1, 86400);
  read_seconds(recovery, "repair_after_s", config.recovery.repair_after, 0.1, 1e7);
  read_seconds(recovery, "return_within_s", config.recovery.return_within, 0, 1e7);
  read_bytes(recovery, "scrub_mb_per_s", config.recovery.scrub_bytes_per_s, 1e6, 0, 1e5);
  recovery.refuse_unread();
  read_processing(processing, folder, config);
  if (const auto dir = archive.path("dir")) {
    if (dir->empty()) archive.fail("dir", "must name a folder; leave it out to have no archive");
    config.archive.dir = (folder / *dir / "").lexically_normal().parent_path();
    if (const auto fault = fault_of_archive(config.hall, config.archive.dir)) {
      archive.fail("dir", *fault);
    }
  }
  archive.refuse_unread();

  for (Section& source : sources) read_source(source, folder, config);
  if (document.at_path("hall.trains_per_file")) {
    for (FurtherDetector& it : config.further) {
      it.trains_per_file = in_whole_blocks(config.hall.trains_per_file, it.block_trains);
    }
  }
  for (Section& group : devices) config.devices.push_back(read_device_group(group));
  if (!config.devices.empty() && config.hall.device_servers == 0) {
    hall.fail("device_servers", "must be at least 1, since there are [[devices]]");
  }
  read_hosts(hosts, config);
  read_spares(spares, folder, config);
  read_racks(racks, hall, config);
  check_further_detectors(root, config);
  for (unsigned number = 0; number < config.detectors(); ++number) {
    check_memory(hall, config.view_of(number));
  }
  config.roster_board = std::make_shared<RosterBoard>(config);
  config.roster_board->text = text;
  return config;
}

}  // namespace trainline
