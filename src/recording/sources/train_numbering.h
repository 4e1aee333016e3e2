#pragma once

#include <optional>
#include <string>

#include "sources/jungfrau_packet.h"

namespace trainline {

// A packet's train ID, from its bunch ID.
std::optional<TrainId> facility_id_of(const jungfrau::Header& header, UdpConfig::TrainIdType type);
// Why it has none. It completes "The detector ...".
std::string why_no_facility_id(const jungfrau::Header& header);

}  // namespace trainline
