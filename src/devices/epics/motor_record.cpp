#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <thread>

#include "device_protocol/values.h"
#include "epics/pv_driver.h"

namespace trainline::devices::epics {
namespace {

// The field SPMG: in its first two positions, Stop and Pause, the motor does not move.
constexpr double kFirstEnabledMode = 2;
// In case a monitor misses the end of a short move.
constexpr Duration kPollEvery = 500ms;
constexpr Duration kAwaitStopEvery = 50ms;
constexpr int kMostWithdrawals = 10;

// A field's present value, whatever its record's alarm. Throws Error if there is none.
template <class Error>
double number_of(Pv& pv) {
  const Sample sample = pv.read();
  if (const auto number = as_number(sample.value)) return *number;
  throw Error(pv.name() + ' ' + sample.fault);
}

// The record takes a write to VAL whatever then happens, and rewrites VAL when it is stopped. So a
// move has finished only if the record is done, with RBV at the target that we gave it.
class MotorRecord final : public PvDriver {
 public:
  MotorRecord(Context& device, const std::string& record)
      : PvDriver(device),
        target_(add(record + ".VAL", Type::number, "targetPosition", /*tells_each_value=*/true)),
        position_(add(record + ".RBV", Type::number, "actualPosition")),
        speed_(add(record + ".VELO", Type::number, "speed")),
        done_(add(record + ".DMOV", Type::number)),
        moving_(add(record + ".MOVN", Type::number)),
        puts_disabled_(add(record + ".DISP", Type::number)),
        stop_(device, record_of(done_.name()) + ".STOP", Type::number, {}),
        dial_target_(device, record_of(done_.name()) + ".DVAL", Type::number, {}),
        last_dial_target_(device, record_of(done_.name()) + ".LDVL", Type::number, {}),
        mode_(add(record + ".SPMG", Type::number)),
        calibrating_(add(record + ".SET", Type::number)),
        beyond_limit_(add(record + ".LVIO", Type::number)),
        high_switch_(add(record + ".HLS", Type::number)),
        low_switch_(add(record + ".LLS", Type::number)),
        deadband_(add(record + ".RDBD", Type::number)),
        retries_(add(record + ".RCNT", Type::number)) {
    connect();
  }

  Progress write(std::string_view property, const Value& value) override {
    if (property == "targetPosition") return move(std::get<double>(value));
    speed_.check(value);
    device().require_wanted();
    confirm(speed_, put(speed_, value));
    return Progress::finished;
  }

  Progress call(std::string_view /*stop*/, std::span<const Value> /*arguments*/) override {
    stop_.await_connection(done_.reached_at() + kPatience);
    const bool ends_a_move =
        done_.latest().value == Value{0.0} || (goal_ && (goal_->position || goal_->ends_a_move));
    supersede("a stop", [&] {
      put(stop_, 1.0);
      require_processed();
    });
    device().interrupt("it was stopped");
    return begin({.ends_a_move = ends_a_move});
  }

 private:
  struct Goal {
    std::optional<double> position;  // None for a stop.
    bool ends_a_move = false;        // It is a stop, and the motor was not at rest.
    int withdrawals = 0;
  };

  // Returns what was sent. The record also reports an error after it has acted, as when one of its
  // links is broken.
  Value put(Pv& pv, const Value& value) {
    try {
      return pv.require(pv.put(value));
    } catch (const PutFailed&) {
      if (number_of<Unconfirmed>(puts_disabled_) == 0) throw;
      throw Refusal(pv.name() + " rejected the write, as its DISP is set");
    }
  }

  Progress move(double position) {
    target_.check(position);
    // As it ends a stop, the record overwrites VAL with the position.
    while (goal_ && !goal_->position) {
      device().require_wanted();
      follow_goal();
      if (goal_) std::this_thread::sleep_for(kAwaitStopEvery);
    }
    if (number_of<Refusal>(mode_) < kFirstEnabledMode) {
      throw Refusal(mode_.name() + " is Stop or Pause, so the motor would move only later");
    }
    if (number_of<Refusal>(calibrating_) != 0) {
      throw Refusal(calibrating_.name() + " is Set, so a target would redefine the position");
    }
    const bool was_at_rest = number_of<Refusal>(done_) != 0;
    device().require_wanted();
    supersede("a later move", [&] {
      put(target_, position);
      const double held = require_processed();
      if (held == position || number_of<Unconfirmed>(beyond_limit_) == 0) return;
      const std::string cause = target_.name() + " would pass a soft limit";
      if (was_at_rest) throw Refusal(cause);
      throw Unconfirmed(cause + ", and the earlier move may have been stopped");
    });
    device().interrupt("a later move replaced it");
    return begin({position});
  }

  // Once a write may have reached the record, nobody can tell how the earlier command ends.
  template <class Write>
  void supersede(std::string_view what, Write write) {
    try {
      write();
    } catch (const Unconfirmed&) {
      goal_.reset();
      device().abandon(fmt::format("{} may have replaced it", what));
      throw;
    }
  }

  // Returns VAL.
  double require_processed() {
    const Sample sample = target_.read();
    if (sample.fault.empty()) return std::get<double>(sample.value);
    throw Unconfirmed(fmt::format("the write was sent, but {} {}", target_.name(), sample.fault));
  }

  Progress begin(Goal goal) {
    goal_ = goal;
    poll(++goals_, 0s);
    return Progress::underway;
  }

  void poll(std::uint64_t goal, Duration delay) {
    device().after(delay, [this, goal] {
      if (!goal_ || goal != goals_) return;
      refresh();
      poll(goal, kPollEvery);
    });
  }

  void refresh() override {
    follow_goal();
    // The monitor may still show a move that has just finished.
    if (device().state() == State::moving && (goal_ || done_.read().value != Value{1.0})) {
      return device().set_reached("targetPosition", {});
    }
    // VAL can outlast a move that never arrived, whoever gave it.
    const auto target = as_number(target_.latest().trusted());
    const auto position = as_number(position_.latest().trusted());
    const auto deadband = as_number(deadband_.latest().value);
    if (goal_ || device().state() != State::on || !target || !position || !deadband) return;
    if (std::abs(*position - *target) <= *deadband) {
      return device().set_reached("targetPosition", *target);
    }
    const Value present = position_.read().trusted();  // The monitor may be behind.
    const bool is_there = std::abs(as_number(present).value_or(NAN) - *target) <= *deadband;
    device().set_reached("targetPosition", is_there ? *target : present);
  }

  void follow_goal() {
    const bool held =
        as_number(mode_.latest().value).value_or(kFirstEnabledMode) < kFirstEnabledMode;
    show_health(held ? mode_.name() + " is Stop or Pause" : "");
    // The monitor may still show the record done from before our write.
    const Sample done = goal_ && done_.latest().reached ? done_.read() : done_.latest();
    const bool resting = done.value != Value{0.0};
    const bool reached = done.reached && target_.latest().reached && position_.latest().reached;
    device().set_state(!reached ? State::error : resting ? State::on : State::moving);
    device().rely_on("state", reached ? done.source : nullptr);
    if (!goal_) return;
    const std::optional<double> position = goal_->position;
    try {
      if (!reached) throw Unconfirmed("its IOC went out of reach");
      if (!position && (!resting || number_of<Unconfirmed>(moving_) != 0)) {
        // While the record is itself stopping to turn round, it forgets a stop, and then retries.
        put(stop_, 1.0);
        return;
      }
      if (!resting) return;
      if (!position && withdraw_target()) return;
      const std::string cause = position ? shortfall(*position) : "";
      if (!cause.empty() && may_yet_set_off_for(*position)) return;
      // It may have set off for such a target while that was looked for.
      if ((!position || !cause.empty()) && number_of<Unconfirmed>(done_) == 0) return;
      goal_.reset();
      cause.empty() ? device().finish() : device().interrupt(cause);
    } catch (const std::runtime_error& error) {
      goal_.reset();
      device().abandon(error.what());
    }
  }

  // The record can be done and yet keep a move's target, if it was halted before it had set off for
  // it. Under Stop or Pause, the move then waits for Go. Otherwise the target is withdrawn.
  bool may_yet_set_off_for(double position) {
    const bool is_redirected =
        std::abs(number_of<Unconfirmed>(target_) - position) > number_of<Unconfirmed>(deadband_);
    if (is_redirected && goal_->withdrawals == 0) return false;
    await_dial_targets();
    if (number_of<Unconfirmed>(last_dial_target_) == number_of<Unconfirmed>(dial_target_)) {
      return false;
    }
    if (number_of<Unconfirmed>(mode_) < kFirstEnabledMode) return true;
    return number_of<Unconfirmed>(done_) == 0 || withdraw_target();
  }

  void await_dial_targets() {
    const Instant deadline = std::chrono::steady_clock::now() + kPatience;
    for (Pv* pv : {&dial_target_, &last_dial_target_}) pv->await_connection(deadline);
  }

  // A target that was given under Stop or Pause outlasts a stop, and Go would start its move.
  // So does one for which the record was just about to set off, and the controller's next report
  // would start that. So does that of a retry, such as a move that turned it round, and Pause and
  // Go would resume that. Returns whether there was one.
  bool withdraw_target() {
    const Instant deadline = std::chrono::steady_clock::now() + kPatience;
    await_dial_targets();
    const double goal = number_of<Unconfirmed>(dial_target_);
    // Only once, since a noisy readback may never stay within the deadband.
    const bool ends_a_retry =
        goal_->ends_a_move && goal_->withdrawals == 0 && number_of<Unconfirmed>(retries_) != 0;
    const bool may_move = ends_a_retry || number_of<Unconfirmed>(mode_) < kFirstEnabledMode ||
                          number_of<Unconfirmed>(last_dial_target_) != goal;
    if (!may_move || number_of<Unconfirmed>(calibrating_) != 0) return false;
    Pv dial_position(device(), record_of(done_.name()) + ".DRBV", Type::number, {});
    dial_position.await_connection(deadline);
    const double here = number_of<Unconfirmed>(dial_position);
    if (std::abs(goal - here) <= number_of<Unconfirmed>(deadband_)) return false;
    if (++goal_->withdrawals > kMostWithdrawals) {
      throw Unconfirmed(target_.name() + " keeps a target, to which the motor may yet move");
    }
    // It takes both: VAL overwrites DVAL, unless it is that of the last move.
    put(target_, number_of<Unconfirmed>(position_));
    put(dial_target_, here);
    return true;
  }

  // Empty if the motor is there.
  std::string shortfall(double target) {
    const Sample sample = position_.read();
    if (!sample.fault.empty()) throw Unconfirmed(position_.name() + ' ' + sample.fault);
    const double position = std::get<double>(sample.value);
    if (std::abs(position - target) <= number_of<Unconfirmed>(deadband_)) return {};
    const bool at_switch =
        number_of<Unconfirmed>(high_switch_) != 0 || number_of<Unconfirmed>(low_switch_) != 0;
    return fmt::format("it ended at {}, not {}: {}", position, target,
                       at_switch ? "it is at a limit switch"
                                 : "it was stopped or redirected in EPICS, or fell short");
  }

  Pv& target_;
  Pv& position_;
  Pv& speed_;
  Pv& done_;
  Pv& moving_;
  Pv& puts_disabled_;
  Pv stop_;  // Its changes cause no refresh, which may write to it.
  Pv dial_target_;
  Pv last_dial_target_;  // For which it has set off.
  Pv& mode_;
  Pv& calibrating_;
  Pv& beyond_limit_;
  Pv& high_switch_;
  Pv& low_switch_;
  Pv& deadband_;
  Pv& retries_;               // A retry must cause a refresh.
  std::optional<Goal> goal_;  // Of the command that is underway.
  std::uint64_t goals_ = 0;
};

}  // namespace

Blueprint motor_record_class(Options& options) {
  const std::string record = options.text("pv", "");
  check_pv_name("pv", record);
  if (record.find('.') != std::string::npos) {
    throw std::invalid_argument("pv must name the motor record, with no field");
  }
  const bool writable = options.flag("writable", false);
  const std::string unit = options.text("unit", "");
  const std::vector<State> connected{State::on, State::moving};
  Schema schema{
      .help = "The EPICS motor record " + record,
      .properties = {{.name = "targetPosition",
                      .access = writable ? Access::target : Access::read_only,
                      .unit = unit,
                      .allowed_in = connected,
                      .help = "VAL. Setting it starts a move."},
                     {.name = "actualPosition", .unit = unit, .help = "RBV: where it is."},
                     {.name = "speed",
                      .access = writable ? Access::setting : Access::read_only,
                      .unit = unit.empty() ? "" : unit + "/s",
                      .allowed_in = connected,
                      .help = "VELO, for later moves."}}};
  if (writable) schema.commands = {{.name = "stop", .help = "Stops it, whoever moved it."}};
  return {std::move(schema),
          [record](Context& device) { return std::make_unique<MotorRecord>(device, record); }};
}

}  // namespace trainline::devices::epics
