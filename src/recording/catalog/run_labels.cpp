#include "catalog/run_labels.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cctype>

#include "catalog/catalog.h"
#include "catalog/tracks.h"

namespace trainline {
namespace {

constexpr std::size_t kMostKeys = 100;
constexpr std::size_t kMostMetadataBytes = 16'000;
constexpr int kDeepestValue = 16;

std::optional<std::string> fault_in_text(const char* name, const std::string& text,
                                         std::size_t most_bytes) try {
  if (text.size() > most_bytes) {
    return fmt::format("a run's {} has at most {} bytes, not {}", name, most_bytes, text.size());
  }
  if (std::ranges::any_of(text, [](unsigned char c) { return c < ' ' || c == 127; })) {
    return fmt::format("a run's {} is one line, with no tab or other control character", name);
  }
  std::ignore = nlohmann::json(text).dump();
  return std::nullopt;
} catch (const nlohmann::json::type_error&) {
  return fmt::format("a run's {} must be text in UTF-8", name);
}

// Only * is special, since the names of samples have brackets, as in [Fe(bpy)3]2+.
bool fits_pattern(const std::string& pattern, const std::string& text) {
  std::string escaped;
  for (const char letter : pattern) {
    if (letter == '[' || letter == '?' || letter == '\\') escaped += '\\';
    escaped += letter;
  }
  return fnmatch(escaped.c_str(), text.c_str(), FNM_CASEFOLD) == 0;
}

// Both are JSON. Text is matched as a pattern, and 2 is 2.0.
bool fits_value(const std::string& wanted, const std::string& value) {
  const auto pattern = nlohmann::json::parse(wanted, nullptr, false);
  const auto given = nlohmann::json::parse(value, nullptr, false);
  if (!pattern.is_string()) return pattern == given;
  return fits_pattern(pattern.get<std::string>(),
                      given.is_string() ? given.get<std::string>() : value);
}

// Programs that print JSON recurse.
bool is_shallow_json(const std::string& text) {
  bool is_shallow = true;
  const auto note = [&](int depth, nlohmann::json::parse_event_t, const nlohmann::json&) {
    is_shallow = is_shallow && depth <= kDeepestValue;
    return is_shallow;
  };
  return !nlohmann::json::parse(text, note, false).is_discarded() && is_shallow;
}

std::optional<std::string> fault_in_metadata(const RunLabels& labels) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : labels.metadata) bytes += key.size() + value.size();
  if (labels.metadata.size() > kMostKeys || bytes > kMostMetadataBytes) {
    return fmt::format("a run's metadata has at most {} keys and {} bytes, not {} and {}",
                       kMostKeys, kMostMetadataBytes, labels.metadata.size(), bytes);
  }
  for (const auto& [key, value] : labels.metadata) {
    if (auto fault = fault_in_name("key", key)) return fault;
    if (!is_shallow_json(value)) {
      return fmt::format("the value of {} must be JSON in UTF-8, nested at most {} deep", key,
                         kDeepestValue);
    }
  }
  return std::nullopt;
}

}  // namespace

RunLabels SomeLabels::applied_to(const RunLabels& labels) const {
  RunLabels next{sample.value_or(labels.sample), proposal.value_or(labels.proposal),
                 comment.value_or(labels.comment), labels.edits, labels.metadata};
  for (const auto& [key, value] : metadata) next.metadata[key] = value;
  std::erase_if(next.metadata, [](const auto& it) { return it.second.empty(); });
  return next;
}

bool SomeLabels::match(const RunLabels& labels) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  const bool has_comment =
      !comment ||
      (comment->empty() ? labels.comment.empty()
                        : !std::ranges::search(labels.comment, *comment, {}, lower, lower).empty());
  const auto has = [&](const auto& wanted) {
    const auto found = labels.metadata.find(wanted.first);
    if (found == labels.metadata.end()) return wanted.second.empty();
    return fits_value(wanted.second, found->second);
  };
  return has_comment && std::ranges::all_of(metadata, has) &&
         (!sample || fits_pattern(*sample, labels.sample)) &&
         proposal.value_or(labels.proposal) == labels.proposal;
}

std::optional<std::string> fault_in(const RunLabels& labels) {
  if (auto fault = fault_in_text("sample", labels.sample, 200)) return fault;
  if (auto fault = fault_in_text("comment", labels.comment, 1000)) return fault;
  return fault_in_metadata(labels);
}

std::optional<std::string> fault_in_name(const char* what, const std::string& name) {
  if (name.empty()) return fmt::format("a run's {} must have a name", what);
  return fault_in_text(fmt::format("name for a {}", what).c_str(), name, 100);
}

std::string metadata_json(const RunLabels& labels) {
  auto all = nlohmann::json::object();
  for (const auto& [key, value] : labels.metadata) all[key] = nlohmann::json::parse(value);
  return all.dump();
}

bool Catalog::execute(const EditLabels& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.labels.edits != run->settings.labels.edits + 1) return false;
  if (is_track(run->id) || fault_in(command.labels)) return false;
  for (const RunId id : with_tracks(*run)) live_run(id)->settings.labels = command.labels;
  return true;
}

}  // namespace trainline
