#include "launch/storage_node.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kLinger = 30s;  // Runs are often exported one after another.

bool is_being_exported(const Run& run) {
  return std::ranges::any_of(run.exports, [](const Export& copy) {
    return copy.archive == ArchiveId{} && copy.state == Export::State::writing;
  });
}

}  // namespace

Duration StorageNode::on_tick() {
  if (const Instant now = host_.now(); now >= look_at_) {
    look_at_ = now + kLookEvery;
    if (std::ranges::any_of(storage_.catalog().runs(RunIndex::Group::exporting),
                            is_being_exported)) {
      wanted_until_ = now + kLinger;
    }
    for_archive_.set_wanted(config_.archive.exists());
    for_orders_.set_wanted(now < wanted_until_);
  }
  return NodeWrapper::on_tick();
}

void StorageNode::on_roster() {
  NodeWrapper::on_roster();
  for_archive_.restart();
  for_orders_.restart();
}

}  // namespace trainline
