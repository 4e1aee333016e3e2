#include "config/sources_section.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "config/further_detectors.h"
#include "config/units.h"

namespace trainline {
namespace {

constexpr std::int64_t kVaries = -1;
constexpr std::size_t kLeastToCompress = 512;  // Bytes. Codes and headers would eat the gain.

ArraySpec read_array(const std::string& key, Section section) {
  ArraySpec array{.key = key};
  const std::string type = section.text("type").value_or("");
  const std::vector<std::int64_t> shape = section.wholes("shape");
  const bool compress = section.flag("compress").value_or(true);
  array.unit = section.text("unit").value_or("");
  section.refuse_unread();
  if (array.unit.size() > kLongestUnit || array.unit.find('\0') != std::string::npos) {
    section.fail("unit", fmt::format("must be a text of at most {} bytes", kLongestUnit));
  }
  const auto* named = std::ranges::find(kElementTypeNames, type);
  if (named == kElementTypeNames.end()) {
    section.fail("type",
                 fmt::format(R"(must be one of "{}")", fmt::join(kElementTypeNames, R"(", ")")));
  }
  array.type = static_cast<ElementType>(named - kElementTypeNames.begin());
  array.varies = !shape.empty() && shape.front() == kVaries;
  for (const std::int64_t length : std::span(shape).subspan(array.varies ? 1 : 0)) {
    if (length < 1 || length > std::int64_t{kMostSourceBytes}) {
      section.fail("shape", fmt::format("lengths go from 1 to {}. The first may also be -1, if it "
                                        "varies from train to train",
                                        kMostSourceBytes));
    }
    array.row.push_back(static_cast<std::uint32_t>(length));
  }
  array.is_deflated = compress && !array.varies && array.row_bytes() >= kLeastToCompress;
  return array;
}

}  // namespace

void read_source(Section& section, const std::filesystem::path& folder, Config& config) {
  if (section.text("source").value_or("program") != "program") {
    return read_further_detector(section, folder, config);
  }
  SourceSpec& source = config.sources.emplace_back();
  source.name = section.text("name").value_or("");
  source.required = section.flag("required").value_or(false);
  read_seconds(section, "late_s", source.late, 0.01, to_seconds(kMostLate));
  section.read("train_id_step", source.step, 1, kLongestSourceStep);
  section.read("train_id_offset", source.offset, 0, source.step - 1);
  Section arrays = section.table("arrays");
  section.refuse_unread();
  for (const std::string& key : arrays.unread_keys()) {
    if (key.find('.') == std::string::npos) {
      arrays.fail(key, R"(an array's key is GROUP.NAME in quotes, such as "data.intensity")");
    }
    source.arrays.push_back(read_array(key, arrays.table(key)));
  }
  if (const std::string flaw = flaw_among(config.sources, source, config.detector.name);
      !flaw.empty()) {
    section.fail("name", flaw);
  }
}

}  // namespace trainline
