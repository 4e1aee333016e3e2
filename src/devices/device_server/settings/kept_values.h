#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "device_server/groups.h"
#include "device_server/settings/setting.h"
#include "device_server/stores/settings_store.h"

namespace trainline::devices {

// All that one device must find again after a restart: its settings with their states, the readings
// that its driver remembers, and its lock. Only the last of each waits to be written, so a stalled
// disk costs no memory. Any thread may call it.
class KeptValues {
 public:
  using Values = SettingsStore::Values;

  // If a device has this value, and it is true, all its values may be outdated. Like the other
  // names that are stored beside properties, it has a space.
  static constexpr const char* kMaybeOutdated = "maybe outdated";
  static constexpr const char* kWrittenThrough = "written through";

  // `on_unwritten` must have take_unwritten() called later. `on_setting` follows each change of
  // one.
  KeptValues(const Group& group, std::function<void()> on_unwritten,
             std::function<void()> on_setting);

  // Replaces all that it has. Returns the first value of each property.
  std::vector<Value> load(const std::string& device, const Values& stored);
  // Once the folder is known to be this server's. Keeps what load() has concluded.
  void begin();

  void keep(const Values& values);
  void remember(std::uint32_t property, Value value);  // Unless has_setting().
  [[nodiscard]] bool is_remembered(std::uint32_t property) const;
  [[nodiscard]] bool has_setting(std::uint32_t property) const;
  // Does nothing unless has_setting(). `event` must not call this object.
  void change(std::uint32_t property, const std::function<void(Setting&)>& event,
              bool even_if_unchanged = false);
  Values take_unwritten();
  // Those, and the last that were taken, which may not be written yet. kWrittenThrough gets the
  // number, and is written along with them.
  Values number_unwritten(std::int64_t number);
  // Takes values that were missed at the start, in place of those that nobody has confirmed or
  // changed since. They stay in doubt. Returns what to show, by property.
  std::map<std::uint32_t, Value> adopt(const Values& missed);
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

  // The properties whose settings do not let a driver start, or would not if it had hardware.
  [[nodiscard]] std::vector<std::uint32_t> doubtful() const;
  [[nodiscard]] bool lets_driver_start() const;  // No setting or remembered reading is in doubt.
  [[nodiscard]] std::string doubts() const;      // For people. Empty if there are none.
  void confirm();                                // Unless a setting is lost.
  // Why a device that waits for its settings cannot take this write. Empty if it can.
  [[nodiscard]] std::string objection_to_first(std::uint32_t property, const Value& value) const;
  // Ends the doubt. False if the driver is to start without the value, which only its setter gets.
  bool settle_first(std::uint32_t property, const Value& value);
  // What a new driver starts with, by property. The others stay as they are.
  std::map<std::uint32_t, Value> for_new_driver();

 private:
  [[nodiscard]] Setting setting_from(const Property& property, const Values& stored) const;
  [[nodiscard]] Setting::Record record_of(const Setting& setting) const;
  [[nodiscard]] std::vector<Value> values_to_start_with(std::uint32_t property) const;
  [[nodiscard]] std::string names_in(Setting::State state) const;
  void keep_setting(std::uint32_t property, bool with_value);
  void add_tenure();
  void add_unwritten(const std::string& name, Value value);

  struct Entry {
    Setting setting;
    std::string note;  // As stored.
    Value taken;       // Likewise.
  };

  const Group& group_;
  std::function<void()> on_unwritten_;
  std::function<void()> on_setting_;
  std::atomic<std::uint64_t> changes_ = 0;
  mutable std::mutex mutex_;
  std::map<std::uint32_t, Entry> settings_;
  std::set<std::uint32_t> remembered_;
  bool maybe_outdated_ = false;
  std::string doubtful_readings_;  // Their names, until a user has confirmed them.
  bool has_values_ = false;
  bool has_tenure_ = false;
  Values unwritten_;
  Values last_taken_;
};

}  // namespace trainline::devices
