#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace trainline::v4 {

// What people say of a run. Empty and 0 stand for none. Stored: add only at the end.
struct RunLabels {
  std::string sample;
  std::uint32_t proposal = 0;
  std::string comment;
  std::uint32_t edits = 0;  // How often they have been changed since the run began.
  bool operator==(const RunLabels&) const = default;
};

// Some of the labels: those to set, or those to look for.
struct SomeLabels {
  std::optional<std::string> sample;
  std::optional<std::uint32_t> proposal;
  std::optional<std::string> comment;

  [[nodiscard]] bool empty() const { return !sample && !proposal && !comment; }
  [[nodiscard]] RunLabels applied_to(const RunLabels& labels) const;
  // The comment need only contain this one, in either case of the letters A to Z.
  [[nodiscard]] bool match(const RunLabels& labels) const;
};

// Why a run cannot have these labels, if it cannot.
std::optional<std::string> fault_in(const RunLabels& labels);

}  // namespace trainline::v4
