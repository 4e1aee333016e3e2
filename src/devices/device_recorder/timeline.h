#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/beat.h"
#include "catalog/readings.h"
#include "device_client/event.h"

namespace trainline::devices {

// The recent past of some devices, from a subscription with horizons. A value counts as known at
// a time only if its server has vouched for all changes up to then, none of them was skipped, and
// the device's driver was working. One that changed as its server woke from a pause is unknown
// during the pause, and so is one whose own source was silent. Free of sockets and clocks.
class Timeline {
 public:
  // If the triggers are known beforehand, only the last change before each of them is kept.
  explicit Timeline(std::optional<Beat> triggers) : triggers_(std::move(triggers)) {}

  // The subscription must include the property `state` of each device. It and `properties` are
  // listed even if the server never answers.
  void add_device(const std::string& name, const std::string& server,
                  const std::vector<std::string>& properties = {});
  // A server whose clock is well ahead of this one vouches for nothing.
  void on_clock(WallTime now);
  void on_event(const Event& event);
  // What a property was before its first event.
  void add_past(std::string_view device, std::string_view property, std::string_view unit,
                std::vector<Reading> past);
  void forget_before(WallTime time);
  // Likewise, but only of properties with arrays, long texts or very many changes. Their devices
  // count as silent then.
  void shed_large_before(WallTime time);

  // The least of the servers' horizons, and of the times since which a value is in doubt.
  [[nodiscard]] WallTime horizon() const;
  // Adds these devices to `readings`, for its trains.
  void sample(const Beat& beat, Readings& readings) const;
  // About what the changes from train to train would take in such a sample. It copies no value.
  [[nodiscard]] std::size_t changed_bytes(const Beat& beat, TrainId first, TrainId last) const;
  [[nodiscard]] std::size_t large_bytes() const;      // Of all that can be shed.
  [[nodiscard]] std::size_t bytes_per_train() const;  // As in ReadingSource.
  [[nodiscard]] std::vector<std::string> silent_at(WallTime time) const;

 private:
  struct Track {
    std::string unit;
    std::deque<Reading> readings;           // Times rise.
    std::size_t large_bytes = 0;            // Of those.
    WallTime newest{};                      // The last reading's own time.
    bool confirmed = false;                 // Its server has given it since it was last stale.
    bool ended = false;                     // Its server came back without it.
    std::optional<WallTime> doubted_since;  // As of its server's last horizon,
    std::optional<WallTime> next_doubt;     // and of the coming one.
    // Unknown if there is none so early, or if it is in doubt.
    [[nodiscard]] const Reading& at(WallTime time) const;
    [[nodiscard]] std::size_t bytes_to_shed() const;
    void drop_after(WallTime time);
    void drop_last();
    // Keeps the reading that was in force then. Returns whether any went.
    bool drop_before(WallTime time);
  };
  struct Device {
    std::string server;
    std::map<std::string, Track, std::less<>> tracks;
    WallTime shed_until = WallTime::min();
  };

  void on_horizon(std::string_view server, WallTime time);
  void on_reading(Track& track, const Event& event, WallTime horizon) const;
  void review(Track& track, WallTime horizon) const;
  void append(Track& track, Reading reading) const;
  [[nodiscard]] bool in_view(const Device& device, WallTime time) const;
  [[nodiscard]] bool working(const Device& device, WallTime time) const;

  std::optional<Beat> triggers_;
  std::map<std::string, Device, std::less<>> devices_;
  std::map<std::string, WallTime, std::less<>> horizons_;
  std::set<std::string> unsettled_;  // Devices that are stale, or have a value in doubt.
  WallTime latest_credible_ = WallTime::max();
};

}  // namespace trainline::devices
