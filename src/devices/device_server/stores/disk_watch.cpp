#include "device_server/stores/disk_watch.h"

#include <string>
#include <utility>

namespace trainline::devices {
namespace {

constexpr Duration kPatience = 500ms;

}  // namespace

void DiskWatch::on_tick(Instant now) {
  if (now < due_) return;
  report_if_late();
  if (changed_) due_ = now + kPatience;
  mark_changes();
}

void DiskWatch::on_exit() {
  mark_changes();
  report_if_late();
}

void DiskWatch::mark_changes() {
  if (!changed_.exchange(false)) return;
  writes_.post([this, number = ++marked_] {
    copy_.store_change_number(number);
    syncer_.await([this, number](const std::string& failure) {
      if (failure.empty()) synced_ = number;
    });
  });
}

void DiskWatch::report_if_late() {
  if (synced_ != marked_ && std::exchange(reported_, marked_) != marked_) {
    copy_.send_change_number(marked_);
  }
}

}  // namespace trainline::devices
