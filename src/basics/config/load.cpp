#include "config/load.h"

#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>

#include "config/addresses.h"
#include "config/folders.h"
#include "config/geometry_section.h"
#include "config/roster.h"
#include "config/section.h"
#include "config/spelling.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr double kGiga = 1e9;
constexpr double kMaxFragmentBytes = 1e9;
constexpr unsigned kMaxStages = 4;
constexpr unsigned kMaxSlots = 100'000;
constexpr unsigned kMaxDevices = 1'000'000;
constexpr double kJungfrauAduPerPhoton = 508;  // At 12.4 keV.
constexpr std::uint16_t kJungfrauCeilingAdu = 16383;

void read_seconds(Section& section, std::string_view key, Duration& into, double least,
                  double most) {
  if (const auto value = section.number(key, least, most)) into = from_seconds(*value);
}

template <class Size>
void read_bytes(Section& section, std::string_view key, Size& into, double unit, double least,
                double most) {
  if (const auto value = section.number(key, least, most)) into = std::llround(*value * unit);
}

std::vector<fs::path> read_disks(Section& section, const fs::path& folder) {
  constexpr std::size_t kMostDisks = 64;
  std::vector<fs::path> disks = section.paths("disks");
  for (fs::path& disk : disks) disk = (folder / disk / "").lexically_normal().parent_path();
  std::ranges::sort(disks);
  if (const auto twice = std::ranges::adjacent_find(disks); twice != disks.end()) {
    section.fail("disks", fmt::format("lists {} twice", twice->string()));
  }
  if (disks.size() > kMostDisks) {
    section.fail("disks", fmt::format("may list at most {} disks", kMostDisks));
  }
  return disks;
}

std::vector<uid_t> read_users(Section& section) {
  std::vector<uid_t> users;
  for (const std::string& name : section.names("users")) {
    uid_t& user = users.emplace_back();
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), user);
    if (error == std::errc{} && *end == '\0') continue;
    passwd entry{};
    passwd* found = nullptr;
    std::array<char, 16384> texts{};
    ::getpwnam_r(name.c_str(), &entry, texts.data(), texts.size(), &found);
    if (found == nullptr) section.fail("users", fmt::format("this machine has no user {}", name));
    user = entry.pw_uid;
  }
  return users;
}

void read_hall(Section& section, const fs::path& folder, HallConfig& hall) {
  hall.data_dir = (folder / section.path("data_dir").value_or(hall.data_dir)).lexically_normal();
  hall.secrets_dir = (folder / section.path("secrets_dir").value_or(hall.secrets_dir) / "")
                         .lexically_normal()
                         .parent_path();
  hall.disks = read_disks(section, folder);
  hall.users = read_users(section);
  section.read("base_port", hall.base_port, 1024, 65536 - kHallPorts);
  section.read("builders", hall.builders, 1, kMaxBuilders);
  section.read("storage", hall.storage, 1, StorageSet::kCapacity);
  section.read("control", hall.control, 1, kMaxControl);
  section.read("device_servers", hall.device_servers, 0, kMaxDeviceServers);
  hall.redundancy = section.flag("redundancy").value_or(hall.redundancy);
  read_bytes(section, "builder_memory_gb", hall.builder_memory_bytes, kGiga, 1e-6, 1e5);
  read_bytes(section, "storage_memory_gb", hall.storage_memory_bytes, kGiga, 1e-6, 1e5);
  read_bytes(section, "device_history_gb", hall.device_history_bytes, kGiga, 1e-3, 1e5);
  hall.id = section.text("id").value_or("");
  read_bytes(section, "keep_free_gb", hall.keep_free_bytes, kGiga, 0, 1e6);
  section.read("trains_per_file", hall.trains_per_file, 1, kMostTrainsPerFile);
  section.refuse_unread();

  const auto need = [&](std::string_view key, unsigned count, unsigned least) {
    if (!hall.redundancy || count >= least) return;
    section.fail(key, fmt::format("redundancy needs at least {} {} nodes, but there {}; add nodes, "
                                  "or set redundancy = false and accept that one failure can "
                                  "lose data",
                                  least, key, count == 1 ? "is 1" : fmt::format("are {}", count)));
  };
  need("storage", hall.storage, 2);
  need("control", hall.control, 3);
}

Glitch read_glitch(Section& section, unsigned modules) {
  Glitch glitch;
  const auto kind =
      section.choice("kind", {"short_train", "id_zero", "id_repeat", "id_back", "id_jump"});
  glitch.kind = static_cast<Glitch::Kind>(kind.value_or(0));
  section.read("module", glitch.module, 0, modules - 1);
  section.read("every", glitch.every, 1, 1'000'000'000);
  section.refuse_unread();
  return glitch;
}

bool is_detector_name(std::string_view name) {
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-';
  });
}

void read_udp(Section& section, DetectorConfig& detector) {
  UdpConfig& udp = detector.udp;
  const unsigned modules = detector.shape.modules;
  udp.host = section.text("udp_host").value_or("");
  if (!udp.host.empty() && !is_host_name(udp.host)) {
    section.fail("udp_host", "must be a host name or an IPv4 address");
  }
  section.read("udp_port", udp.port, 1, 65536 - modules);
  section.read("udp_second_port", udp.second_port, 1, 65536 - modules);
  if (const auto type = section.choice("udp_train_id", {"integer", "double", "frame_number"})) {
    udp.train_id = static_cast<UdpConfig::TrainIdType>(*type);
  }
  for (Section& table : section.tables("udp_senders")) {
    UdpConfig::Sender sender;
    table.read("module_id", sender.module_id, 0, UINT16_MAX);
    table.read("row", sender.row, 0, UINT16_MAX - 1);
    table.read("column", sender.column, 0, UINT16_MAX);
    table.refuse_unread();
    if (std::ranges::count(udp.senders, sender) != 0) {
      section.fail("udp_senders", "two modules have the same module_id, row and column");
    }
    udp.senders.push_back(sender);
  }
  if (!udp.senders.empty() && udp.senders.size() != modules) {
    section.fail("udp_senders", fmt::format("must list all {} modules, or none", modules));
  }
  if (udp.second_port == 0) return;
  if (const unsigned apart =
          std::max(udp.port, udp.second_port) - std::min(udp.port, udp.second_port);
      apart != 1 && apart < modules) {
    section.fail("udp_second_port", fmt::format("must be udp_port + 1, so that each module takes "
                                                "two in a row, or else at least {} from it",
                                                modules));
  }
  if (std::max(udp.port_of(modules - 1, 0), udp.port_of(modules - 1, 1)) > UINT16_MAX) {
    section.fail("udp_second_port", "gives the last module a port above 65535");
  }
  if (detector.shape.frame_pixels() % 8192 != 0) {
    section.fail("udp_second_port", "two ports need rows x cols to be a multiple of 8192");
  }
}

void read_source_plugin(Section& section, const fs::path& folder, DetectorConfig& detector) {
  if (const auto file = section.path("plugin")) {
    detector.plugin = (folder / *file).lexically_normal();
  } else if (detector.source == DetectorConfig::Source::plugin) {
    section.fail("source", "a plugin needs detector.plugin, the path of its library");
  }
  detector.plugin_options_json = section.table("plugin_options").unread_as_json();
}

void read_detector(Section& section, const fs::path& folder, DetectorConfig& detector) {
  Shape& shape = detector.shape;
  detector.name = section.text("name").value_or(detector.name);
  if (!is_detector_name(detector.name)) {
    section.fail("name", "must have 1 to 64 letters, digits, underscores and hyphens");
  }
  detector.source = static_cast<DetectorConfig::Source>(
      section.choice("source", {"synthetic", "replay", "udp", "plugin"}).value_or(0));
  // UDP packets are a JUNGFRAU's.
  const GainStages usual =
      detector.source == DetectorConfig::Source::udp ? GainStages::jungfrau : GainStages::none;
  shape.gain_stages = static_cast<GainStages>(
      section.choice("gain_stages", {"none", "jungfrau", "agipd"}).value_or(raw(usual)));
  section.read("modules", shape.modules, 1, ModuleSet::kCapacity);
  section.read("frames_per_train", shape.frames, 1, 2700);
  section.read("rows", shape.rows, 1, 65535);
  section.read("cols", shape.cols, 1, 65535);
  if (const auto rate = section.number("train_rate_hz", 0.01, 10'000)) {
    detector.beat.period = from_seconds(1 / *rate);
  }
  read_seconds(section, "buffer_s", detector.buffer, 0.001, 3600);
  detector.replay_file =
      (folder / section.path("replay_file").value_or("input/module{module}.h5")).lexically_normal();
  detector.replay_dataset = section.text("replay_dataset").value_or(detector.replay_dataset);
  section.read("seed", detector.seed, 0, 1'000'000'000'000'000);
  detector.scene = static_cast<DetectorConfig::Scene>(
      section.choice("scene", {"sparse", "bright", "noise"}).value_or(0));
  detector.sample_motor = section.text("sample_motor").value_or("");
  detector.sample_position = section.number("sample_position", -1e9, 1e9).value_or(0);
  detector.sample_pumped = section.flag("sample_pumped").value_or(false);
  detector.sample_width = section.number("sample_width", 1e-9, 1e9).value_or(1);
  section.read("train_id_step", detector.beat.step, 1, 100'000);
  if (detector.beat.step != 1 && !detector.gives_train_ids()) {
    section.fail("train_id_step",
                 "needs a detector that gives its own IDs: source = \"udp\" or \"plugin\"");
  }
  read_udp(section, detector);
  read_source_plugin(section, folder, detector);
  for (Section& glitch : section.tables("glitches")) {
    detector.glitches.push_back(read_glitch(glitch, shape.modules));
  }
  section.refuse_unread();

  if (const auto bytes = static_cast<double>(shape.fragment_bytes()); bytes > kMaxFragmentBytes) {
    section.fail("frames_per_train",
                 fmt::format("frames_per_train x rows x cols x 2 bytes makes a fragment of {:.3f} "
                             "GB, and the limit is 1 GB",
                             bytes / kGiga));
  }
  const double trains = to_seconds(detector.buffer) / to_seconds(detector.beat.period);
  if (trains < 0.999 || detector.slots() > kMaxSlots) {
    section.fail("buffer_s", fmt::format("buffer_s x train_rate_hz must be from 1 to {} trains, "
                                         "but is {:g}",
                                         kMaxSlots, trains));
  }
}

void read_processing(Section& section, const fs::path& folder, Config& config) {
  ProcessingConfig& processing = config.processing;
  Conversion& conversion = processing.conversion;
  if (config.detector.shape.gain_stages == GainStages::jungfrau) {
    if (config.detector.source != DetectorConfig::Source::synthetic)
      conversion.adu_per_photon = kJungfrauAduPerPhoton;
    conversion.common_mode = false;
  }
  const std::optional<double> adu_per_photon = section.number("adu_per_photon", 1, 32767);
  conversion.adu_per_photon = adu_per_photon.value_or(conversion.adu_per_photon);
  processing.follows_wavelength = !adu_per_photon && config.detector.shape.stages() > 1 &&
                                  config.detector.source != DetectorConfig::Source::synthetic;
  conversion.common_mode = section.flag("common_mode").value_or(conversion.common_mode);
  // UDP packets come from a JUNGFRAU. If its gain stages are not decoded, the words of later stages
  // are above its 14-bit ceiling, and must not pass for the values of a 16-bit detector.
  if (config.detector.source == DetectorConfig::Source::udp &&
      config.detector.shape.gain_stages == GainStages::none) {
    conversion.ceiling_adu = kJungfrauCeilingAdu;
  }
  conversion.ceiling_adu =
      section.whole("ceiling_adu", 1, UINT16_MAX).value_or(conversion.ceiling_adu);
  if (const auto file = section.path("gain_file")) {
    processing.gain_file = (folder / *file).lexically_normal();
  }
  processing.gain_dataset = section.text("gain_dataset").value_or(processing.gain_dataset);
  // A train that waits three times takeover_s for its verdict is handed to another builder.
  const Duration longest = 2 * config.recovery.takeover;
  processing.stage_deadline = std::min(processing.stage_deadline, longest);
  read_seconds(section, "stage_deadline_s", processing.stage_deadline, 0.001, to_seconds(longest));
  for (Section& table : section.tables("stages")) {
    StageConfig stage{table.text("name").value_or("")};
    if (!is_plain_name(stage.name)) table.fail("name", kPlainNameRule);
    if (std::ranges::count(processing.stages, stage.name, &StageConfig::name) != 0) {
      table.fail("name", "another stage has this name");
    }
    const auto plugin = table.path("plugin");
    if (!plugin) table.fail("plugin", "must name the stage's shared library");
    stage.plugin = (folder / *plugin).lexically_normal();
    stage.options_json = table.unread_as_json();
    processing.stages.push_back(std::move(stage));
  }
  if (processing.stages.size() > kMaxStages) {
    section.fail("stages", fmt::format("there may be at most {}", kMaxStages));
  }
  section.refuse_unread();
}

// With two storage nodes left, parity is as large as the train.
void check_memory(const Section& hall, const Config& config) {
  const Shape& shape = config.detector.shape;
  const auto need = [&](std::string_view key, std::uint64_t has, std::uint64_t bytes,
                        std::string_view what) {
    if (has >= bytes) return;
    hall.fail(key, fmt::format("{:g} GB cannot hold {}, which takes {:g} GB",
                               static_cast<double>(has) / kGiga, what,
                               static_cast<double>(bytes) / kGiga));
  };
  const unsigned others = std::max(config.hall.storage, 2U) - 1;
  const unsigned parity = config.hall.redundancy ? (shape.modules + others - 1) / others : 0;
  need("builder_memory_gb", config.hall.builder_memory_bytes,
       shape.fragment_bytes() * (shape.modules + parity), "one train with its parity");
  need("storage_memory_gb", config.hall.storage_memory_bytes, shape.fragment_bytes(),
       "one fragment");
}

void read_hosts(Section section, Config& config) {
  std::vector<std::string> names;
  for (const NodeId node : config.nodes()) names.push_back(node_name(node));
  for (const std::string& name : section.unread_keys()) {
    const auto node = parse_node_name(name);
    if (!node) section.fail(name, "not a node's name" + did_you_mean(name, names));
    const std::string host = section.text(name).value_or("");
    if (!is_host_name(host)) {
      section.fail(name, fmt::format(R"("{}" is not a host name or an IPv4 address)", host));
    }
    // Hosts may be listed for device servers before there are any devices.
    const bool serves_devices = node->role == Role::device_server;
    const unsigned count = serves_devices ? config.hall.device_servers : config.count(node->role);
    if (node->index >= count) {
      section.fail(name, fmt::format("no such node: the hall has {} {} nodes, counted from 0",
                                     count, role_name(node->role)));
    }
    config.hosts[*node] = host;
  }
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

toml::table parse(const fs::path& file) {
  std::error_code error;
  if (!fs::is_regular_file(file, error)) {
    throw ConfigError(
        fmt::format("{}: {}; name a configuration with --config, or write one with "
                    "`trainline init`",
                    file.string(), error ? error.message() : "not a file"));
  }
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& failure) {
    const bool is_bare = failure.description().ends_with("could not determine value type");
    throw ConfigError(fmt::format(
        "{}:{}: not valid TOML in UTF-8: {}{}", file.string(), failure.source().begin.line,
        failure.description(), is_bare ? R"(; text goes in straight quotes, as in "data")" : ""));
  }
}

}  // namespace

Config load_config(const fs::path& file) {
  const toml::table document = parse(file);
  Config config;
  const fs::path folder = fs::canonical(fs::absolute(file).parent_path());
  config.file = folder / file.filename();

  Section root(file.string(), "", document);
  Section hall = root.table("hall");
  Section hosts = root.table("hosts");
  Section detector = root.table("detector");
  Section geometry = root.table("geometry");
  Section processing = root.table("processing");
  Section network = root.table("network");
  Section recovery = root.table("recovery");
  Section archive = root.table("archive");
  std::vector<Section> devices = root.tables("devices");
  root.refuse_unread();

  read_hall(hall, folder, config.hall);
  read_detector(detector, folder, config.detector);
  config.geometry = read_geometry(geometry, folder, config.detector);
  check_memory(hall, config);

  read_bytes(network, "port_queue_kib", config.network.port_queue_bytes, 1024, 0, 1 << 20);
  network.refuse_unread();

  read_seconds(recovery, "takeover_s", config.recovery.takeover, 0.01, 3600);
  read_seconds(recovery, "patience_s", config.recovery.patience, 0.1, 86400);
  read_seconds(recovery, "repair_after_s", config.recovery.repair_after, 0.1, 1e7);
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

  for (Section& group : devices) config.devices.push_back(read_device_group(group));
  if (!config.devices.empty() && config.hall.device_servers == 0) {
    hall.fail("device_servers", "must be at least 1, since there are [[devices]]");
  }
  read_hosts(hosts, config);
  config.roster_board = std::make_shared<RosterBoard>();
  config.roster_board->newest = roster_of(config);
  return config;
}

}  // namespace trainline
