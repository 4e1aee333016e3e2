#include "sources/train_numbering.h"

#include <fmt/core.h>

namespace trainline {
namespace {

using Type = UdpConfig::TrainIdType;

bool is_absent(std::uint64_t bunch_id) { return bunch_id == 0 || bunch_id == UINT64_MAX; }

// Such a double, read as an integer, is over 4e18, and no facility has counted that far.
std::optional<TrainId> as_double(std::uint64_t bunch_id) {
  const auto number = std::bit_cast<double>(bunch_id);
  if (!(number >= 1 && number <= 0x1p53)) return std::nullopt;
  const auto id = static_cast<std::uint64_t>(number);
  return static_cast<double>(id) == number ? std::optional(TrainId{id}) : std::nullopt;
}

}  // namespace

std::optional<TrainId> facility_id_of(const jungfrau::Header& header, Type type) {
  const std::optional<TrainId> from_double = as_double(header.bunch_id);
  if (type == Type::floating) return from_double;
  if (from_double || is_absent(header.bunch_id)) return std::nullopt;
  return TrainId{header.bunch_id};
}

std::string why_no_facility_id(const jungfrau::Header& header) {
  if (is_absent(header.bunch_id)) {
    return "sends no train IDs (check its timing feed, or if it has none set "
           "detector.udp_train_id = \"frame_number\")";
  }
  if (const std::optional<TrainId> id = as_double(header.bunch_id)) {
    return fmt::format(
        "sends train IDs as doubles, such as {}, not as integers (set detector.udp_train_id = "
        "\"double\")",
        raw(*id));
  }
  return fmt::format(
      "sends train IDs as integers, such as {}, not as doubles (set detector.udp_train_id = "
      "\"integer\")",
      header.bunch_id);
}

}  // namespace trainline
