#pragma once

#include <condition_variable>
#include <future>
#include <list>
#include <mutex>

#include "device_sdk/device.h"
#include "epics/channel.h"

namespace trainline::devices::epics {

// How long a driver waits for an IOC to answer what takes it no time.
inline constexpr Duration kPatience = 1500ms;

// The IOC has answered a write with an error, which does not tell whether it took the value.
class PutFailed : public Unconfirmed {
 public:
  using Unconfirmed::Unconfirmed;
};

// The parts of a PV's name. The field is VAL if it names none.
std::string record_of(const std::string& pv);
std::string field_of(const std::string& pv);

// One PV as a driver uses it, from its own calls and jobs. It follows the PV with a monitor.
class Pv {
 public:
  struct Use {
    std::string property;  // If not empty, it shows the PV's value.
    // Called from another thread when the fault or alarm changes, or a value that is not shown.
    std::function<void()> on_change = [] {};
    bool tells_each_value = false;  // Also one that is shown.
    const Pv* sibling = nullptr;    // As for a Channel. It must outlive this one.
  };

  Pv(Context& device, std::string name, Type type, Use use);
  ~Pv();
  Pv(const Pv&) = delete;
  Pv& operator=(const Pv&) = delete;

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Sample latest();  // From the monitor.
  void await_connection(Instant deadline);
  // When it last came within reach, or else when it was made.
  [[nodiscard]] Instant reached_at();
  [[nodiscard]] bool was_ever_reached();

  // Asks the IOC, after all earlier writes. The property shows the answer when this returns.
  Sample read();
  // Drops what the monitor has yet to tell, and waits for it to begin anew with the present value.
  void renew_monitor();
  // Throws Refusal if the IOC does not answer, or the value is outside the PV's control limits.
  Limits check(const Value& value);

  std::future<Receipt> put(const Value& value);
  std::future<Receipt> put_and_await(const Value& value);
  // Returns what was sent. Throws Refusal, or Unconfirmed if the write may have had an effect.
  Value require(const std::shared_future<Receipt>& receipt, Duration patience = kPatience) const;

 private:
  template <class Answer, class Ask>
  std::future<Answer> ask(Ask ask);
  void take(const Sample& sample);

  Context& device_;
  std::string name_;
  Use use_;
  std::list<Channel>::iterator channel_;                       // Only for the client's thread.
  std::optional<std::list<Channel>::iterator> alarm_channel_;  // Likewise.

  std::mutex mutex_;
  std::condition_variable changed_;
  Sample latest_ = out_of_reach("is disconnected");
  Instant reached_at_ = std::chrono::steady_clock::now();
  bool was_ever_reached_ = false;
  std::uint64_t changes_ = 0;
};

}  // namespace trainline::devices::epics
