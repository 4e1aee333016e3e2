#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "device_sdk/value.h"

namespace trainline::devices {

// What a new driver may give the hardware for one setting, at a start or a `reset`. Free of
// threads, disks and clocks. tests/device_sim checks its invariants:
//
// 1. A new driver gets the last value that the hardware was known to have: that of a write which
//    finished, or one that the driver showed in a call that did not fail. It never gets the goal
//    of an unfinished write.
// 2. That takes an unfinished write back only if it leads towards zero. Otherwise no driver starts.
//    Hardware may go on from the last step that was shown, unless its driver has ended the write.
// 3. No driver starts with a value that may not be the last, until someone has confirmed it.
// 4. Only a running driver can refuse a value. So none starts with one that only a user has chosen,
//    or further from zero than its record.
//
// record() is right to start from at every moment, so neither a stop nor a crash needs a rule.
class Setting {
 public:
  enum class State : std::uint8_t {
    reached,     // The hardware had the value when it was last heard of.
    unfinished,  // A write has since taken it some way further from zero.
    lost,        // It may be anywhere, so the value must be given again.
    copied,      // A later value may have been lost with a disk.
    tripped,     // Its driver showed another value as it failed.
  };
  struct Record {
    Value value;
    State state = State::reached;  // Never `unfinished`.
    Value taken;                   // If lost or tripped: another value that the hardware may have.
    bool operator==(const Record&) const = default;
  };

  explicit Setting(Record record);

  [[nodiscard]] Record record() const;
  [[nodiscard]] State state() const;
  [[nodiscard]] bool lets_driver_start() const;
  [[nodiscard]] bool is_at_rest() const { return writes_ == 0 && state_ == State::reached; }
  // What a user may give for the next driver, whose class has this first value.
  [[nodiscard]] std::vector<Value> values_to_start_with(const Value& initial) const;

  // The record must be stored between this and the driver's call. One of the next two follows.
  void on_write(const Value& goal);
  void on_refused();
  void on_not_refused();
  // The setter has returned, and the write is underway.
  void on_taken(const Value& goal);
  // The driver has ended it of its own accord, which may be a late refusal.
  void on_given_up();
  // The driver has ended a write without finishing it. One that outlives its driver has no end.
  void on_cut_short();
  // `shown` is what the driver has shown since the write began, if anything.
  void on_finished(const Value& goal, const Value& shown);

  // The driver has published this. Many publish a goal as soon as they are given it.
  void on_shown(const Value& value);
  // Likewise in a command's own call, while no write of it is underway. So that is no such echo.
  void on_shown_by_command(const Value& value);
  // Likewise as its server ends. A driver that only parks its hardware then gets the setting back.
  void on_shown_at_exit(const Value& value);
  // The driver vouches for this value, or a user has given it for the next driver.
  void on_settled(const Value& value);

  // The driver has failed in a call that found the setting at rest, with the value `before`. If
  // that was a client's command, the client may have wanted what it has shown since.
  void on_driver_failed(const Value& before, bool in_command);

  void on_maybe_outdated();
  void on_new_driver();

 private:
  using Goals = std::array<Value, 2>;  // Of the last unfinished writes, the newest first.
  struct Before {
    State state;
    Goals goals;
  };

  void aim_at(const Value& goal);
  void head_for(const Value& goal);

  Value value_;
  State state_;
  Value taken_;
  Goals goals_;
  int writes_ = 0;                    // That have not ended.
  std::optional<Before> if_refused_;  // During the driver's call.
};

}  // namespace trainline::devices
