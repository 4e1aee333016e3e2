#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace trainline {

// What people say of a run. Empty and 0 stand for none. Stored: add only at the end.
struct RunLabels {
  std::string sample;
  std::uint32_t proposal = 0;
  std::string comment;
  std::uint32_t edits = 0;  // How often they have been changed since the run began.
  std::map<std::string, std::string> metadata;  // Free keys. Each value is JSON.
  bool operator==(const RunLabels&) const = default;
};

// Some of the labels: those to set, or those to look for.
struct SomeLabels {
  std::optional<std::string> sample;
  std::optional<std::uint32_t> proposal;
  std::optional<std::string> comment;
  std::map<std::string, std::string> metadata;  // An empty value stands for none.

  [[nodiscard]] bool empty() const { return !sample && !proposal && !comment && metadata.empty(); }
  [[nodiscard]] RunLabels applied_to(const RunLabels& labels) const;
  // The comment need only contain this one, in either case of the letters A to Z.
  [[nodiscard]] bool match(const RunLabels& labels) const;
};

// Why a run cannot have these labels, if it cannot.
std::optional<std::string> fault_in(const RunLabels& labels);
// The same for a free key, or a position's name. `what` says which.
std::optional<std::string> fault_in_name(const char* what, const std::string& name);

// All free keys and their values, as one JSON object.
std::string metadata_json(const RunLabels& labels);

}  // namespace trainline
