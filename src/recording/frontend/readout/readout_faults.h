#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <string_view>

#include "frontend/dispatch/contents.h"
#include "protocol/node.h"
#include "sources/readout_fault.h"

namespace trainline {

// Counts what is wrong with a module's trains, and puts it in words for `status` and the ledger.
// Each `cause` completes "The detector ...".
class ReadoutFaults {
 public:
  static constexpr Duration kWarnFor = 60s;

  explicit ReadoutFaults(Host& host) : host_(host) {}

  void count() { ++bad_readouts_; }
  void warn(TrainId train, std::string_view cause) {
    last_ = fmt::format("the detector {} for train {}", cause, raw(train));
    last_at_ = host_.now();
  }
  void count_and_warn(TrainId train, std::string_view cause) {
    count();
    warn(train, cause);
  }

  [[nodiscard]] std::uint64_t bad_readouts() const { return bad_readouts_; }
  [[nodiscard]] std::optional<std::string> warning() const {
    return host_.now() - last_at_ < kWarnFor ? std::optional(last_) : std::nullopt;
  }
  [[nodiscard]] WhyGone account_of(const ReadoutFault& fault) const {
    if (fault.cause.empty()) return {fault.reason, fault.lost_packets};
    return {fault.reason, fault.lost_packets,
            fmt::format("at {}, the detector {:.300}", host_.name_of(host_.self()), fault.cause)};
  }

 private:
  Host& host_;
  std::uint64_t bad_readouts_ = 0;
  std::string last_;
  Instant last_at_{};
};

}  // namespace trainline
