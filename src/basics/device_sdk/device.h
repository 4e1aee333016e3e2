#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "device_sdk/schema.h"

namespace trainline::devices {

// A driver throws this to turn a command down, and must have changed nothing. Any exception but
// these two destroys the driver, puts the device in ERROR, and leaves the command's outcome
// unknown.
class Refusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A driver throws this if a command may have had an effect, but not surely the one that was asked.
// The outcome is unknown, and the driver carries on.
class Unconfirmed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What a driver says of a command that it has applied.
enum class Progress : std::uint8_t {
  finished,
  underway,  // Until the driver ends it. It interrupts the one that was underway before.
};

// When something that reports only changes, such as a remote controller, was last heard from.
using LastHeard = std::atomic<WallTime>;
// A change that follows a longer silence may have happened at any time during it.
inline constexpr std::chrono::milliseconds kLongestSilence{200};

// A driver's link to its server.
class Context {
 public:
  virtual ~Context() = default;

  // These may be called from any thread, until the driver's destructor returns.
  [[nodiscard]] virtual const std::string& name() const = 0;
  [[nodiscard]] virtual unsigned index() const = 0;  // The {n} in its name.
  [[nodiscard]] virtual Value value(std::string_view property) const = 0;
  // Throws std::logic_error if the schema has no such property, or gives it another type.
  virtual void publish(std::string_view property, Value value) = 0;
  virtual void publish_image(Image image) = 0;
  // Runs `job` in turn with the driver's other calls.
  virtual void after(Duration delay, std::function<void()> job) = 0;

  // These only from the driver's own calls and jobs.
  [[nodiscard]] virtual State state() const = 0;
  virtual void set_state(State state) = 0;
  // Makes the property's present value its first one after a restart.
  virtual void remember(std::string_view property) = 0;
  // These end the command that is underway, if there is one.
  virtual void finish() = 0;
  virtual void interrupt(std::string cause) = 0;
  virtual void abandon(std::string cause) = 0;  // Its end will never be known.

  virtual void set_status(std::string_view status) = 0;
  // The device's `alarm` is then at least this, whatever its properties' limits.
  virtual void set_alarm(Alarm alarm) = 0;
  // The server then no longer publishes the values that write() has taken.
  virtual void publish_writes_myself() = 0;
  // Throws Refusal if the present command's deadline has passed, or a stop has cancelled it. A
  // call that has had to wait calls this just before it acts.
  virtual void require_wanted() = 0;

  // From any thread. Runs then store the property as known only up to that time.
  virtual void rely_on(std::string_view property, std::shared_ptr<const LastHeard> source) = 0;
  // The hardware is at `value`, whatever the writable property says. Until that next changes,
  // saving and comparing settings go by this.
  virtual void set_reached(std::string_view property, Value value) = 0;

  [[nodiscard]] double number(std::string_view property) const {
    return std::get<double>(value(property));
  }
};

// One device's driver. Its calls run one at a time, and may block: other devices carry on.
// Its constructor finds the stored settings in place, must move nothing, and leaves INIT (the state
// becomes ON if it does not). Types, limits, states and locks are checked before every call.
class Driver {
 public:
  virtual ~Driver() = default;

  // Returns once the hardware has taken the value. The server then publishes it.
  virtual Progress write(std::string_view /*property*/, const Value& /*value*/) {
    return Progress::finished;
  }
  virtual Progress call(std::string_view /*command*/, std::span<const Value> /*arguments*/) {
    return Progress::finished;
  }
};

}  // namespace trainline::devices
