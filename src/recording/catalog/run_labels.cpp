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

}  // namespace

RunLabels SomeLabels::applied_to(const RunLabels& labels) const {
  return {sample.value_or(labels.sample), proposal.value_or(labels.proposal),
          comment.value_or(labels.comment), labels.edits};
}

bool SomeLabels::match(const RunLabels& labels) const {
  const auto lower = [](unsigned char c) { return std::tolower(c); };
  const bool has_comment =
      !comment ||
      (comment->empty() ? labels.comment.empty()
                        : !std::ranges::search(labels.comment, *comment, {}, lower, lower).empty());
  return has_comment && (!sample || fits_pattern(*sample, labels.sample)) &&
         proposal.value_or(labels.proposal) == labels.proposal;
}

std::optional<std::string> fault_in(const RunLabels& labels) {
  const std::optional<std::string> fault = fault_in_text("sample", labels.sample, 200);
  return fault ? fault : fault_in_text("comment", labels.comment, 1000);
}

bool Catalog::execute(const EditLabels& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.labels.edits != run->settings.labels.edits + 1) return false;
  if (is_track(run->id) || fault_in(command.labels)) return false;
  for (const RunId id : with_tracks(*run)) live_run(id)->settings.labels = command.labels;
  return true;
}

}  // namespace trainline
