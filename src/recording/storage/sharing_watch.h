#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "protocol/node.h"
#include "storage/shelf.h"

namespace trainline {

// Finds the ranges of which one of this node's disks has another node's files too, so that its loss
// would cost more than parity covers. A pass over such a range moves the files as it seals them.
class SharingWatch {
 public:
  SharingWatch(Host& host, const Config& config, LabelledShelf& disk,
               std::function<void(RangeKey)> start_pass)
      : host_(host), config_(config), disk_(disk), start_pass_(std::move(start_pass)) {}

  void on_tick(const DisksReport& disks);

  [[nodiscard]] std::size_t shared_ranges() const { return found_.exposed_ranges; }
  // Not 0 either while it has yet to look at the disks as they are now.
  [[nodiscard]] std::size_t ranges_to_move(const DisksReport& disks) const;
  void add_warnings(std::vector<std::string>& warnings) const;

 private:
  void on_found(DiskSharing found);

  Host& host_;
  const Config& config_;
  LabelledShelf& disk_;
  std::function<void(RangeKey)> start_pass_;
  DiskSharing found_;
  std::optional<std::uint64_t> found_after_;    // So many changes of the disks.
  std::optional<Instant> look_at_ = Instant{};  // None while it looks.
  Instant repeat_at_{};
  Instant shared_since_{};
};

}  // namespace trainline
