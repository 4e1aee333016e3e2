#include "config/processing_section.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/crc.h"
#include "config/units.h"

namespace trainline {

namespace {

namespace fs = std::filesystem;

constexpr unsigned kMaxStages = 4;
constexpr double kJungfrauAduPerPhoton = 508;  // At 12.4 keV.
constexpr std::uint16_t kJungfrauCeilingAdu = 16383;

void do_without_correction(Section& section, Config& config) {
  ProcessingConfig& processing = config.processing;
  const auto refuse = [&](const char* key) {
    section.fail(key,
                 config.detector.shape.counts_photons
                     ? "does not apply to a photon counter, whose frames are stored as they come"
                     : "needs uint16 pixels; others are stored as they come");
  };
  if (!processing.stages.empty()) refuse("stages");
  if (!processing.gain_file.empty()) refuse("gain_file");
  if (processing.conversion.ceiling_adu != 0) refuse("ceiling_adu");
  if (!processing.unstated.gain && processing.conversion.adu_per_photon != 1)
    refuse("adu_per_photon");
  processing.conversion = {.adu_per_photon = 1, .common_mode = false};
  processing.unstated = {};
}

}  // namespace

void read_processing(Section& section, const fs::path& folder, Config& config) {
  ProcessingConfig& processing = config.processing;
  Conversion& conversion = processing.conversion;
  const bool is_real = config.detector.source != DetectorConfig::Source::synthetic;
  const bool has_stages = config.detector.shape.stages() > 1;
  if (config.detector.shape.gain_stages == GainStages::jungfrau) {
    if (is_real) conversion.adu_per_photon = kJungfrauAduPerPhoton;
    conversion.common_mode = false;
  }
  const std::optional<double> adu_per_photon = section.number("adu_per_photon", 1, 32767);
  conversion.adu_per_photon = adu_per_photon.value_or(conversion.adu_per_photon);
  processing.follows_wavelength = is_real && !adu_per_photon && has_stages;
  conversion.common_mode = section.flag("common_mode").value_or(conversion.common_mode);
  // UDP packets come from a JUNGFRAU. If its gain stages are not decoded, the words of later stages
  // are above its 14-bit ceiling, and must not pass for the values of a 16-bit detector.
  if (config.detector.source == DetectorConfig::Source::udp &&
      config.detector.shape.gain_stages == GainStages::none) {
    conversion.ceiling_adu = kJungfrauCeilingAdu;
  }
  conversion.ceiling_adu =
      section.whole("ceiling_adu", 1, UINT16_MAX).value_or(conversion.ceiling_adu);
  // A JUNGFRAU and an AGIPD both have 14 bits.
  processing.unstated = {.gain_stages = config.detector.are_stages_unstated,
                         .gain = is_real && !adu_per_photon,
                         .ceiling = is_real && !has_stages && conversion.ceiling_adu == 0};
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
  if (!config.detector.shape.takes_constants()) do_without_correction(section, config);
  section.refuse_unread();
}

std::map<std::string, std::string> processing_keys(const ProcessingConfig& processing, Role role) {
  if (role == Role::frontend || role == Role::device_server) return {};
  const Conversion& conversion = processing.conversion;
  std::map<std::string, std::string> keys{
      {"adu_per_photon", fmt::format("{}{}", conversion.adu_per_photon,
                                     processing.unstated.gain ? " by default" : "")},
      {"common_mode", fmt::format("{}", conversion.common_mode)},
      {"ceiling_adu", fmt::format("{}", conversion.ceiling_adu)}};
  if (role == Role::storage) {
    keys["gain_file"] = processing.gain_file.filename();
    keys["gain_dataset"] = processing.gain_dataset;
  } else if (role == Role::builder) {
    std::string stages;
    for (const auto& [name, plugin, options] : processing.stages) {
      stages += fmt::format("{}\n{}\n{}\n", name, plugin.filename().string(), options);
    }
    keys["stages"] = fmt::format("{:08x}", crc32c(std::as_bytes(std::span(stages))));
    keys["stage_deadline_s"] = fmt::format("{}", to_seconds(processing.stage_deadline));
  }
  return keys;
}

}  // namespace trainline
