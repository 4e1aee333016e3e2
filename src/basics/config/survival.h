#pragma once

#include <string>
#include <vector>

#include "config/config.h"

// What may fail at once, going by where the configuration puts the storage nodes.
namespace trainline {

// The storage nodes on the host of this one.
StorageSet storage_beside(const Config& config, unsigned node);

// The storage nodes of each host that has any.
std::vector<StorageSet> storage_machines(const Config& config);

// Those, if new runs are to survive the loss of each, and otherwise none. They are not if one host
// has most of the nodes, since the few others would need a whole copy of the beam.
std::vector<StorageSet> machines_to_survive(const Config& config);

// What every run survives the loss of.
struct Survival {
  bool node = false;
  bool machine = false;
  bool disk = false;           // One of hall.disks on one host, with all the nodes' folders on it.
  bool too_few_disks = false;  // For a host's nodes to take turns at them, which matters.
  std::string text;            // A sentence.
};
// What the nodes have found some saved train to depend on, for now.
struct Exposure {
  bool node = false;  // A share is missing already, so parity may cover no further loss.
  bool machine = false;
  bool disk = false;
  bool is_unknown = false;  // No control node can say whether one depends on a machine.
};
Survival survival_of(const Config& config, Exposure exposure = {});

}  // namespace trainline
