#include "config/detector_section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <regex>

#include "base/pixel_type.h"
#include "config/addresses.h"
#include "config/units.h"

namespace trainline {

namespace {

namespace fs = std::filesystem;

constexpr double kMaxFragmentBytes = 1e9;
constexpr double kFastestByArrivalsHz = 175;
constexpr unsigned kDectrisPort = 31001;
constexpr std::uint32_t kLongestStep = 100'000;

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

void read_pixels(Section& section, DetectorConfig& detector) {
  using Source = DetectorConfig::Source;
  Shape& shape = detector.shape;
  const auto& names = kPixelNames;
  shape.pixel = static_cast<PixelType>(
      section.choice("pixel", {names[0], names[1], names[2], names[3], names[4], names[5]})
          .value_or(0));
  shape.counts_photons =
      section.flag("counts_photons").value_or(detector.source == Source::dectris);
  if (detector.source == Source::dectris) shape.compression = Compression::bslz4;
  if (shape.takes_constants()) return;
  const char* key = shape.pixel == PixelType::uint16 ? "counts_photons" : "pixel";
  if (detector.source == Source::synthetic || detector.source == Source::udp) {
    section.fail(key, R"(needs source = "replay", "plugin" or "dectris")");
  }
  if (shape.gain_stages != GainStages::none) {
    section.fail("gain_stages", "only uint16 pixels that are not photon counts can have them");
  }
  detector.are_stages_unstated = false;
}

void read_dectris(Section& section, DetectorConfig& detector) {
  const std::optional<std::string> address = section.text("dectris_address");
  if (detector.source != DetectorConfig::Source::dectris) return;
  static const std::regex kAddress("(?:tcp://)?([^:/]+)(?::([0-9]{1,5}))?/?");
  std::smatch parts;
  const std::string text = address.value_or("");
  const bool is_address =
      text.size() < 300 && std::regex_match(text, parts, kAddress) && is_host_name(parts.str(1));
  const unsigned long port =
      is_address && parts[2].matched ? std::stoul(parts.str(2)) : kDectrisPort;
  if (!is_address || port == 0 || port > UINT16_MAX) {
    section.fail("dectris_address", "must be the detector's, such as \"tcp://eiger:31001\"");
  }
  detector.dectris_address = fmt::format("tcp://{}:{}", parts.str(1), port);
  if (detector.shape.modules != 1) {
    section.fail("modules", "must be 1, because a DECTRIS detector sends each image whole");
  }
  if (detector.beat.step != 1) section.fail("train_id_step", "must be 1 for a DECTRIS detector");
}

// All detectors count the same IDs, so a further one's rate and its step each follow from the
// other.
void follow_ids_of(const Beat& main, Section& section, std::optional<double> rate, Beat& beat) {
  constexpr double kRounding = 1e-3;
  const double ids_per_s = main.step / to_seconds(main.period);
  if (!section.whole("train_id_step", 1, kLongestStep)) {
    const double step = rate ? std::round(ids_per_s / *rate) : main.step;
    beat.step = static_cast<std::uint32_t>(std::clamp<double>(step, 1, kLongestStep));
  }
  if (rate && std::abs(*rate * beat.step / ids_per_s - 1) > kRounding) {
    section.fail("train_rate_hz",
                 fmt::format("train IDs rise by {:g} a second, by [detector], so it must be that "
                             "divided by a whole train_id_step, such as {:g}",
                             ids_per_s, ids_per_s / beat.step));
  }
  beat.period = main.period * beat.step / main.step;
}

}  // namespace

void read_detector(Section& section, const fs::path& folder, DetectorConfig& detector,
                   const DetectorConfig* main) {
  Shape& shape = detector.shape;
  detector.name = section.text("name").value_or(detector.name);
  if (!is_detector_name(detector.name)) {
    section.fail("name", "must have 1 to 64 letters, digits, underscores and hyphens");
  }
  detector.source = static_cast<DetectorConfig::Source>(
      section.choice("source", {"synthetic", "replay", "udp", "plugin", "dectris"}).value_or(0));
  // UDP packets are a JUNGFRAU's.
  const GainStages usual =
      detector.source == DetectorConfig::Source::udp ? GainStages::jungfrau : GainStages::none;
  const auto stages = section.choice("gain_stages", {"none", "jungfrau", "agipd"});
  shape.gain_stages = static_cast<GainStages>(stages.value_or(raw(usual)));
  detector.are_stages_unstated = !stages && (detector.source == DetectorConfig::Source::replay ||
                                             detector.source == DetectorConfig::Source::plugin);
  read_pixels(section, detector);
  if (detector.sends_series()) shape.modules = shape.frames = 1;
  section.read("modules", shape.modules, 1, kMaxModules);
  section.read("frames_per_train", shape.frames, 1, 2700);
  section.read("rows", shape.rows, 1, 65535);
  section.read("cols", shape.cols, 1, 65535);
  const std::optional<double> rate = section.number("train_rate_hz", 0.01, 40'000);
  if (rate) detector.beat.period = from_seconds(1 / *rate);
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
  section.read("train_id_step", detector.beat.step, 1, kLongestStep);
  if (main != nullptr) {
    follow_ids_of(main->beat, section, rate, detector.beat);
  } else if (detector.beat.step != 1 && !detector.gives_train_ids()) {
    section.fail("train_id_step",
                 "needs a detector that gives its own IDs: source = \"udp\" or \"plugin\"");
  }
  read_udp(section, detector);
  read_dectris(section, detector);
  read_checks(section, detector);
  read_source_plugin(section, folder, detector);
  for (Section& glitch : section.tables("glitches")) {
    detector.glitches.push_back(read_glitch(glitch, shape.modules));
  }
  section.refuse_unread();

  if (const auto bytes = static_cast<double>(shape.fragment_bytes()); bytes > kMaxFragmentBytes) {
    section.fail("frames_per_train",
                 fmt::format("frames_per_train x rows x cols x {} bytes makes a fragment of {:.3f} "
                             "GB, and the limit is 1 GB",
                             bytes_of(shape.pixel), bytes / kGiga));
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
