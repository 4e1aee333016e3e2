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
    bool left = false;        // It was told to leave, and is no longer a member.
    std::string waiting_for;  // A sentence, while it is not voting or cannot write.
  };

  // The data and etcd's log go in the node's folder. One that is `leaving` does not join first.
  EtcdMember(const Config& config, NodeId self, std::filesystem::path etcd_program,
             bool leaving = false);
  ~EtcdMember();

  // Neither blocks. Any thread may call them.
  [[nodiscard]] Status status() const;
  // It leaves the cluster if the others have a quorum without it, and rejoins when told to stay.
  void set_leaving(bool leaving);
  // Whether the node has found, since it started, that etcd has forgotten nothing or has been
  // mended.
  void set_checked(bool checked);
  // The member sets its data aside, and goes on like one that has lost its disk.
  void give_up_damaged_data();

 private:
  class Keeper;
  std::unique_ptr<Keeper> keeper_;
};

}  // namespace trainline
