#include "base/source_spec.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/ids.h"

namespace trainline {
namespace {

constexpr std::size_t kLongestName = 200;
constexpr std::size_t kMostAxes = 8;

// Whether it is one or more words, with `separator` between them.
bool is_path(std::string_view text, char separator) {
  const auto is_allowed = [separator](char it) {
    return (it >= 'a' && it <= 'z') || (it >= 'A' && it <= 'Z') || (it >= '0' && it <= '9') ||
           it == '_' || it == '-' || it == separator;
  };
  return !text.empty() && text.size() <= kLongestName && std::ranges::all_of(text, is_allowed) &&
         text.front() != separator && text.back() != separator &&
         text.find(std::string(2, separator)) == std::string_view::npos;
}

std::string flaw_of(const ArraySpec& array) {
  if (!is_path(array.key, '.') || array.group() == array.key) {
    return R"(needs a key of the form GROUP.NAME, such as "data.intensity", in quotes)";
  }
  if ((array.key + ".").starts_with(array.group() + ".trainId.")) {
    return "has a key that is kept for the train IDs";
  }
  if (raw(array.type) >= kElementTypeNames.size()) return "has an unknown type";
  if (array.row.size() > kMostAxes) return fmt::format("has more than {} axes", kMostAxes);
  return array.row_bytes() == 0 ? "has an axis of length 0" : "";
}

std::string conflict_of(const ArraySpec& one, const ArraySpec& other) {
  if (other.key == one.key ||
      (other.key.starts_with(one.key) && other.key[one.key.size()] == '.')) {
    return fmt::format(R"(cannot have both "{}" and "{}")", one.key, other.key);
  }
  if (!one.varies || other.varies || one.group() != other.group()) return {};
  return fmt::format(
      R"(has "{}", whose length varies, in one group with "{}", whose length does not. Begin )"
      "their keys with different words",
      one.key, other.key);
}

}  // namespace

std::string_view name_of(ElementType type) { return kElementTypeNames.at(raw(type)); }

std::size_t bytes_of(ElementType type) {
  constexpr std::array<std::size_t, kElementTypeNames.size()> kBytes{1, 2, 4, 8, 1, 2, 4, 8, 4, 8};
  return kBytes.at(raw(type));
}

// It stops counting just beyond the limit, and so cannot overflow.
std::size_t ArraySpec::row_bytes() const {
  std::size_t bytes = bytes_of(type);
  for (const std::uint32_t length : row) bytes = std::min(bytes * length, kMostSourceBytes + 1);
  return bytes;
}

std::size_t SourceSpec::usual_bytes() const {
  std::size_t bytes = 0;
  for (const ArraySpec& array : arrays) bytes += array.row_bytes();
  return bytes;
}

std::string SourceSpec::flaw() const {
  const std::size_t colon = name.find(':');
  if (colon == std::string::npos || !is_path(name.substr(0, colon), '/') ||
      !is_path(name.substr(colon + 1), '.')) {
    return R"(needs a name of the form DEVICE:CHANNEL, such as "HLS_EXP_XGM/DOOCS/MAIN:output")";
  }
  if (arrays.empty() || arrays.size() > kMostArrays) {
    return fmt::format("needs from 1 to {} arrays", kMostArrays);
  }
  for (const ArraySpec& array : arrays) {
    if (const std::string flaw = flaw_of(array); !flaw.empty()) {
      return fmt::format(R"(has an array "{}", which {})", array.key, flaw);
    }
    for (const ArraySpec& other : arrays) {
      if (&other == &array) continue;
      if (std::string conflict = conflict_of(array, other); !conflict.empty()) return conflict;
    }
  }
  if (usual_bytes() > kMostSourceBytes) {
    return fmt::format("has more than {} MiB in a train", kMostSourceBytes >> 20U);
  }
  if (offset >= step) return "needs a train_id_offset below its train_id_step";
  if (step > kLongestSourceStep || late <= 0ns || late > kMostLate) {
    return "has a train_id_step or late_s that is out of range";
  }
  return {};
}

std::string flaw_among(const std::vector<SourceSpec>& sources, const SourceSpec& source,
                       std::string_view detector) {
  if (sources.size() > kMostTracks) return fmt::format("a run has at most {} sources", kMostTracks);
  std::string flaw = source.flaw();
  if (std::ranges::count(sources, source.name, &SourceSpec::name) > 1) flaw = "is listed twice";
  if (source.name.starts_with("HLS_DAQ/") ||
      source.name.starts_with(fmt::format("{}/DET/", detector))) {
    flaw = "has a name that is kept for the detector's modules, or for the ledger and results";
  }
  return flaw.empty() ? "" : fmt::format(R"(the source "{}" {})", source.name, flaw);
}

std::string flaw_of(const std::vector<SourceSpec>& sources, std::string_view detector) {
  for (const SourceSpec& source : sources) {
    if (std::string flaw = flaw_among(sources, source, detector); !flaw.empty()) return flaw;
  }
  return {};
}

}  // namespace trainline
