#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "console/bulletin.h"
#include "console/standby.h"
#include "device_client/client.h"

namespace trainline::console {

inline constexpr const char* kOutOfReach = "its server is out of reach";

// Every device's state and alarm, from one subscription that lasts while somebody wants it.
// Any thread may call it.
class DeviceWatch {
 public:
  DeviceWatch(const Config& config, Bulletin& bulletin);

  void want() { standby_.want(); }
  // The connection closes when its last user lets go.
  std::shared_ptr<devices::Client> client();
  // Throws devices::Error if the device is known to be out of reach. A read of it would wait, and
  // keep the browser's few connections from the other devices.
  std::shared_ptr<devices::Client> client_for(const std::string& device);

  // The first devices whose name, class or condition has each of the words, and how many there are.
  // Case does not matter, and `*` matches anything.
  Json search(const std::string& words);
  // The worst devices in reach that have a value outside its limits.
  std::vector<std::string> out_of_limits();

 private:
  struct Row {
    std::string name;
    std::string device_class;
    std::string folded;  // Those two, in lower case.
    std::string state;   // Empty until it is known.
    std::string alarm;
    std::string status;
    std::string locked_by;
    WallTime state_since{};
    WallTime alarm_since{};
    bool stale = false;

    [[nodiscard]] bool is_unheard() const { return state.empty() && !stale; }
    [[nodiscard]] int state_severity() const;
    [[nodiscard]] int alarm_severity() const;
    [[nodiscard]] int severity() const { return std::max(state_severity(), alarm_severity()); }
    // When that which makes it so severe began.
    [[nodiscard]] WallTime since() const;
    // The words that find it by its condition, in lower case.
    [[nodiscard]] std::string condition() const;
    [[nodiscard]] Json json() const;
  };

  void watch(const Standby::Wanted& wanted);
  void list_devices();
  void apply(const devices::Event& event);
  [[nodiscard]] std::vector<const Row*> worst_first() const;
  Json alarms();

  const Config& config_;
  Bulletin& bulletin_;
  std::mutex mutex_;
  std::condition_variable heard_;
  std::weak_ptr<devices::Client> client_;
  std::vector<Row> rows_;  // Filled all at once, so that they stay where they are.
  std::unordered_map<std::string_view, Row*> by_name_;
  Standby standby_;
};

}  // namespace trainline::console
