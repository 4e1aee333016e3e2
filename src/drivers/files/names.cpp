#include "files/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <span>

#include "catalog/places.h"

namespace trainline {
namespace {

// By Part::Kind.
constexpr std::string_view kKinds[] = {"module", "parity", "ledger", "constants"};

// What a module's file is called, by a part of the detector's name. The list is short, so that a
// storage node can look for a file under each of its names.
constexpr std::pair<std::string_view, std::string_view> kTagsByName[] = {
    {"AGIPD", "AGIPD"}, {"JNGFR", "JNGFR"}, {"JUNGF", "JNGFR"}, {"JF", "JNGFR"},
    {"LPD", "LPD"},     {"DSSC", "DSSC"},   {"", "DET"}};
constexpr std::string_view kTags[] = {"AGIPD", "JNGFR", "LPD", "DSSC", "DET"};

std::string_view tag_of(std::string_view detector) {
  return std::ranges::find_if(
             kTagsByName,
             [&](const auto& it) { return detector.find(it.first) != std::string_view::npos; })
      ->second;
}

std::string sequence(RangeKey range) {
  return range.is_constants() ? "" : fmt::format("-S{:05}", range.index);
}

std::string stem(FileKey key) {
  const Part::Kind kind = key.part.kind;
  const bool numbered = kind == Part::Kind::module || kind == Part::Kind::constants;
  return fmt::format("{}{}{}", kKinds[raw(kind)],
                     numbered ? fmt::format("{:02}", key.part.index) : "", sequence(key.range));
}

template <class Number>
Number number_after(std::string_view label, std::string_view name, Number otherwise) {
  const std::size_t at = name.find(label);
  if (at != std::string_view::npos) {
    std::from_chars(name.data() + at + label.size(), name.data() + name.size(), otherwise);
  }
  return otherwise;
}

// The track whose tag follows `label` in the name, or else the run itself.
RunId track_in(std::string_view name, std::string_view label, RunId run) {
  const unsigned index = number_after(label, name, 0U) - kFirstTrackTag;
  return index < kMostTracks && raw(run) <= raw(kLastRunWithTracks) ? track_id(run, index) : run;
}

}  // namespace

std::string open_name(FileKey key) { return stem(key) + ".log"; }
std::string sealed_name(FileKey key) { return stem(key) + ".sealed"; }

std::string visible_name(FileKey key, Processing processing, std::string_view detector,
                         unsigned segment) {
  const RunId run = key.range.run;
  const std::string tag = is_track(run) ? track_tag(run) + "M" : std::string(tag_of(detector));
  std::string name =
      exdf_name(key.range, processing,
                is_track(run) && detector.empty() ? track_tag(run)
                                                  : fmt::format("{}{:02}", tag, key.part.index));
  if (segment != 0) name.insert(name.rfind('.'), 1, static_cast<char>('a' + segment));
  return name;
}

std::string source_name(std::string_view detector, unsigned module) {
  return fmt::format("{}/DET/{}CH0:xtdf", detector, module);
}

std::string exdf_name(RangeKey range, Processing processing, std::string_view source) {
  return fmt::format("{}-R{:04}-{}{}.h5", processing == Processing::raw ? "RAW" : "CORR",
                     run_number(range.run), source, sequence(range));
}

RunId owner_in(std::string_view name) {
  const RunId run{number_after<std::uint32_t>("-R", name, 0)};
  return track_in(name, name.find("-LEDGER") == std::string_view::npos ? "-DA" : "-LEDGER", run);
}

bool is_exdf_name(std::string_view name) {
  return name.ends_with(".h5") && (name.starts_with("RAW-R") || name.starts_with("CORR-R"));
}

std::vector<std::string> possible_names(FileKey key) {
  std::vector<std::string> names{open_name(key), sealed_name(key)};
  if (key.part.kind != Part::Kind::module) return names;
  if (is_track(key.range.run)) {
    for (unsigned segment = 0; segment < kMostSegments && key.part.index == 0; ++segment) {
      names.push_back(visible_name(key, Processing::raw, "", segment));
    }
  }
  // All detectors give a track's files the same names.
  for (const std::string_view tag :
       std::span(kTags).first(is_track(key.range.run) ? 1 : std::size(kTags))) {
    for (unsigned segment = 0; segment < kMostSegments; ++segment) {
      names.push_back(visible_name(key, Processing::raw, tag, segment));
      names.push_back(visible_name(key, Processing::offset, tag, segment));
    }
  }
  return names;
}

std::optional<RunId> parse_run_folder_name(std::string_view name) {
  const RunId run = track_in(name, "-DA", RunId{number_after<std::uint32_t>("r", name, 0)});
  if (run_folder_name(run) != name) return std::nullopt;
  return run;
}

std::uint32_t range_index_in(std::string_view name) {
  return number_after("-S", name, RangeKey::kConstants);
}

std::optional<FileKey> parse_file_name(RunId run, std::string_view name) {
  const std::string tag = is_track(run) ? track_tag(run) + "M" : std::string(tag_of(name));
  const bool is_of_program = is_track(run) && name.find(tag) == std::string_view::npos;
  FileKey key{{run, range_index_in(name)}, module_part(number_after<std::uint8_t>(tag, name, 0))};
  for (std::size_t kind = 0; kind < std::size(kKinds); ++kind) {
    if (name.starts_with(kKinds[kind])) {
      key.part = {static_cast<Part::Kind>(kind), number_after<std::uint8_t>(kKinds[kind], name, 0)};
    }
  }
  if (key.part.index >= ModuleSet::kCapacity) return std::nullopt;
  if (name == open_name(key) || name == sealed_name(key)) return key;
  if (key.part.kind != Part::Kind::module || !is_exdf_name(name)) return std::nullopt;
  const char last = name[name.rfind('.') - 1];
  const unsigned segment = last >= 'a' ? last - 'a' : 0;
  const bool is_raw = name.starts_with("RAW");
  if (segment >= kMostSegments || (is_of_program && !is_raw)) {
    return std::nullopt;
  }
  const Processing processing = is_raw ? Processing::raw : Processing::offset;
  return name == visible_name(key, processing, is_of_program ? "" : tag, segment)
             ? std::optional(key)
             : std::nullopt;
}

}  // namespace trainline
