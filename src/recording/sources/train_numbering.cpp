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

bool TrainNumbering::counts_frames() const {
  return type_ == Type::frame_number || type_ == Type::unstated;
}

bool TrainNumbering::goes_by_frame(const jungfrau::Header& header) const {
  return type_ == Type::frame_number || (counts_frames() && is_absent(header.bunch_id));
}

void TrainNumbering::hear(const jungfrau::Header& header) {
  if (type_ == Type::unstated && !is_absent(header.bunch_id)) type_ = Type::integer;
}

std::optional<TrainId> TrainNumbering::train_of(const jungfrau::Header& header) const {
  const std::optional<TrainId> from_double = as_double(header.bunch_id);
  if (type_ == Type::floating) return from_double;
  if (from_double || is_absent(header.bunch_id)) return std::nullopt;
  return TrainId{header.bunch_id};
}

std::string TrainNumbering::objection(const jungfrau::Header& header) const {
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
