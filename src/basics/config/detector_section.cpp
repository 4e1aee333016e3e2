#include "config/detector_section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "config/addresses.h"
#include "config/units.h"

namespace trainline {

namespace {

namespace fs = std::filesystem;

constexpr double kMaxFragmentBytes = 1e9;
constexpr double kFastestByArrivalsHz = 175;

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

void read_checks(Section& section, DetectorConfig& detector) {
  detector.trust_frame_counter = section.flag("trust_frame_counter").value_or(false);
  if (detector.trust_frame_counter &&
      detector.udp.train_id != UdpConfig::TrainIdType::frame_number) {
    section.fail("trust_frame_counter", "needs detector.udp_train_id = \"frame_number\"");
  }
  read_seconds(section, "timestamp_tolerance_s", detector.timestamp_tolerance, 0, 100);
  if (const auto ppm = section.number("clock_tolerance_ppm", 0, 100'000)) {
    detector.clock_tolerance = *ppm / 1e6;
  }
  if (const auto seconds = section.number("arrival_tolerance_s", 0.00001, 3600)) {
    detector.arrival_tolerance = from_seconds(*seconds);
  } else if (detector.trust_frame_counter && detector.shape.modules > 1 &&
             detector.beat.period < from_seconds(1 / kFastestByArrivalsHz)) {
    section.fail(
        "trust_frame_counter",
        fmt::format(
            "above {:g} Hz, a module's missed trigger can hide in the jitter of "
            "its packets. Set detector.arrival_tolerance_s, or send timestamps and remove this key",
            kFastestByArrivalsHz));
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

}  // namespace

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
  const auto stages = section.choice("gain_stages", {"none", "jungfrau", "agipd"});
  shape.gain_stages = static_cast<GainStages>(stages.value_or(raw(usual)));
  detector.are_stages_unstated = !stages && (detector.source == DetectorConfig::Source::replay ||
                                             detector.source == DetectorConfig::Source::plugin);
  section.read("modules", shape.modules, 1, kMaxModules);
  section.read("frames_per_train", shape.frames, 1, 2700);
  section.read("rows", shape.rows, 1, 65535);
  section.read("cols", shape.cols, 1, 65535);
  if (const auto rate = section.number("train_rate_hz", 0.01, 10'000)) {
    detector.beat.period = from_seconds(1 / *rate);
  }
  read_seconds(section, "buffer_s", detector.buffer, 0.001, 3600);
  if (const auto size = section.number("buffer_gb", 1e-9, 10'000)) {
    detector.buffer_bytes = std::llround(*size * kGiga);
  }
  detector.replay_file =
      (folder / section.path("replay_file").value_or("input/module{module}.h5")).lexically_normal();
  detector.replay_dataset = section.text("replay_dataset").value_or(detector.replay_dataset);
  section.read("seed", detector.seed, 0, 1'000'000'000'000'000);
  detector.scene = static_cast<DetectorConfig::Scene>(
      section.choice("scene", {"sparse", "bright", "noise", "crystals"}).value_or(0));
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
  read_checks(section, detector);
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
  if (trains < 0.999 || detector.slots() > DetectorConfig::kMaxSlots) {
    section.fail("buffer_s", fmt::format("buffer_s x train_rate_hz must be from 1 to {} trains, "
                                         "but is {:g}",
                                         DetectorConfig::kMaxSlots, trains));
  }
  if (detector.room() < 1 || detector.room() > DetectorConfig::kMaxSlots) {
    section.fail("buffer_gb", fmt::format("must hold from 1 to {} raw fragments, of {:g} GB each",
                                          DetectorConfig::kMaxSlots,
                                          static_cast<double>(shape.fragment_bytes()) / kGiga));
  }
}

}  // namespace trainline
