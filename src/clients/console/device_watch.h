#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "console/bulletin.h"
#include "console/standby.h"
#include "device_client/client.h"

namespace trainline::console {

// Every device's state and alarm, from one subscription that lasts while somebody wants it.
// Any thread may call it.
class DeviceWatch {
 public:
  DeviceWatch(const Config& config, Bulletin& bulletin);

  void want() { standby_.want(); }
  // The connection closes when its last user lets go.
  std::shared_ptr<devices::Client> client();

  // The first devices whose name, class or state has each of the words, and how many there are.
  // Case does not matter, and `*` matches anything.
  Json search(const std::string& words);

 private:
  struct Row {
    std::string name;
    std::string device_class;
    std::string folded;  // Those two, in lower case.
    std::string state;   // Empty until it is known.
    std::string alarm;
    std::string status;
    WallTime since{};  // When the state or the alarm last changed.
    bool stale = false;

    [[nodiscard]] int severity() const;
    [[nodiscard]] Json json() const;
  };

  void watch(const Standby::Wanted& wanted);
  void list_devices();
  void apply(const devices::Event& event);
  Json alarms();

  const Config& config_;
  Bulletin& bulletin_;
  std::mutex mutex_;
  std::weak_ptr<devices::Client> client_;
  std::vector<Row> rows_;  // Filled all at once, so that they stay where they are.
  std::unordered_map<std::string_view, Row*> by_name_;
  Standby standby_;
};

}  // namespace trainline::console
