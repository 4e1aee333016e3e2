#pragma once

#include <filesystem>
#include <thread>

#include "config/config.h"

namespace trainline {

// What a storage node leaves free on its disk: hall.keep_free_gb, or else enough for the control
// and device nodes that store on the same disk.
std::uint64_t bytes_to_keep_free(const Config& config, NodeId storage);

// Keeps a node working when another program fills its disk, so that runs can still be sealed and
// deleted. It holds some space in the file `spare-room`, and gives that up when the disk is full.
// For a control node it also allocates space for etcd's database ahead of its growth.
class SpareRoom {
 public:
  // Make it before the node writes anything: on a full disk it frees the space at once.
  SpareRoom(const Config& config, NodeId self);

 private:
  void tend();
  void hold(std::uint64_t bytes);
  void allocate_ahead_of_etcd() const;

  std::filesystem::path file_;
  std::filesystem::path etcd_database_;  // Empty on other nodes.
  unsigned looks_while_full_ = 0;
  std::jthread keeper_;
};

}  // namespace trainline
