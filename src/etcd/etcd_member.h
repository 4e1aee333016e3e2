#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/config.h"

namespace trainline {

// Keeps one control node's etcd process running and in the cluster, from a thread of its own.
// The process stays in this process group, and ends with this object or this process.
class EtcdMember {
 public:
  struct Status {
    bool voting = false;  // It is a full member of a cluster that has a leader.
    bool leader = false;
    std::string waiting_for;  // A sentence, while it is not voting.
  };

  // The data and etcd's log go in the node's folder.
  EtcdMember(const Config& config, NodeId self, std::filesystem::path etcd_program);
  ~EtcdMember();

  // Does not block. Any thread may call it.
  [[nodiscard]] Status status() const;

 private:
  class Keeper;
  std::unique_ptr<Keeper> keeper_;
};

}  // namespace trainline
