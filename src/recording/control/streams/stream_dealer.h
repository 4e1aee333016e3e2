#pragma once

#include <map>
#include <string>

#include "control/streams/stream_group.h"

namespace trainline {

// Shares the saved trains among the workers of each stream group, while this node coordinates.
// Nothing of it enters the catalog, and with no worker it does nothing.
class StreamDealer {
 public:
  StreamDealer(Host& host, const Catalog& catalog) : host_(host), catalog_(catalog) {}

  void on_wish(NodeId from, const StreamWish& wish);
  void on_unlinked(NodeId peer);
  void on_command(const Command& command);
  void on_tick(bool coordinates);

  [[nodiscard]] std::size_t workers() const { return group_of_.size(); }

 private:
  [[nodiscard]] bool has_room_in(const std::string& group) const;

  Host& host_;
  const Catalog& catalog_;
  RecentVerdicts recent_;
  std::map<std::string, StreamGroup> groups_;  // Each lasts while one of its workers is linked.
  std::map<NodeId, std::string> group_of_;
  bool coordinates_ = false;
};

}  // namespace trainline
