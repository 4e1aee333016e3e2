#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/hall_view.h"
#include "control/log/quorum.h"

namespace trainline {

// Knows which changes are confirmed, which is when enough storage nodes' copies of the catalog have
// them (quorum.h). No later epoch lacks those.
class CopyDesk {
 public:
  CopyDesk(Host& host, const Config& config, const HallView& view, const Catalog& catalog)
      : host_(host), config_(config), view_(view), catalog_(catalog) {}

  // True if the message was for it. A client is answered "done", or "unknown" if storage nodes are
  // slow, or "refused" if too few can copy.
  bool on_message(NodeId from, const Message& message);
  void on_report(unsigned node, const StorageReport& report);
  void on_tick();

  // As far as the storage nodes' reports show it.
  [[nodiscard]] Watermark confirmed() const { return confirmed_; }
  // A warning, if enough storage nodes are left to save trains, but too few to confirm a change.
  [[nodiscard]] std::optional<std::string> shortfall() const;

 private:
  struct Request {
    NodeId client;
    Instant received;
    std::optional<std::uint64_t> first_changes;
    StorageSet copied;
    StorageSet unable;
  };
  struct Copy {
    std::uint64_t changes = 0;
    Stamp last_change;
  };

  [[nodiscard]] bool were_confirmed(std::uint64_t first_changes) const;
  bool answer(std::uint64_t id, const Request& request);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  const Catalog& catalog_;
  Quorum quorum_;  // As of the last tick.
  std::map<std::uint64_t, Request> requests_;
  Watermark confirmed_;
  // Each storage node's last copy of an epoch, also once it has promised the next, or has died.
  std::map<Epoch, std::map<unsigned, Copy>> reported_;
};

}  // namespace trainline
