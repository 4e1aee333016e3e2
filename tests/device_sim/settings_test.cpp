// One setting of a power supply, while users steer it, drivers fail, and its server crashes or
// loses its disk. The hardware's true state is the judge of what each new driver is given.

#include <gtest/gtest.h>

#include <cmath>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>

#include "device_server/settings/freshness.h"
#include "device_server/settings/setting.h"

namespace trainline::devices {
namespace {

const Setting::Record kFirst{100.0};

using Counts = std::map<std::string, int>;

// A disk, or the control nodes' copy.
struct Store {
  std::optional<Setting::Record> record;
  std::int64_t record_round = 0;
  Watermark mark;
  bool is_whole = false;
};

// What a server does with a setting's record. One of its two stores may be out at a time.
class Stores {
 public:
  enum class Out : std::uint8_t { neither, disk, copy };

  void write(const Setting::Record& record) {
    if (record == live_.record.value_or(kFirst)) return;
    live_.record = record;
    live_.mark.change = ++clock_;
    catch_up();
  }

  void take_out(Out out) {
    out_ = Out::neither;
    catch_up();
    out_ = out;
  }

  void back_up() { backup_ = disk_; }
  void lose_disk() { disk_ = {}; }
  // Nothing could tell a backup that is as far as the copy from the disk itself.
  void restore_backup() {
    if (backup_.mark.round < copy_.mark.round) disk_ = backup_;
  }

  // Returns whether the copy is whole.
  bool end_cleanly() {
    if (out_ == Out::disk) take_out(Out::neither);
    copy_.is_whole = out_ == Out::neither;
    return copy_.is_whole;
  }

  Setting begin_life() {
    const bool outdated = may_be_outdated(disk_.mark, copy_.mark, copy_.is_whole);
    live_ = copy_.record_round > disk_.mark.round ? copy_ : disk_;
    Setting setting(live_.record.value_or(kFirst));
    if (outdated) setting.on_maybe_outdated();
    live_.record = setting.record();
    live_.mark.change = ++clock_;
    copy_.is_whole = false;
    take_out(Out::neither);
    return setting;
  }

 private:
  void catch_up() {
    if (out_ == Out::disk) {
      copy_.mark.change = live_.mark.change;
      return;
    }
    live_.record_round = live_.mark.round = ++clock_;
    disk_ = live_;
    if (out_ != Out::copy) copy_ = {live_.record, clock_, {clock_, copy_.mark.change}};
  }

  Out out_ = Out::neither;
  std::int64_t clock_ = 0;
  Store live_, disk_, copy_, backup_;
};

class Lab {
 public:
  Lab(std::uint64_t seed, Counts& counts) : random_(seed), counts_(counts) { start_driver(); }

  void step() {
    const auto choice = random_() % 20;
    if (choice == 0) return stores_.take_out(static_cast<Stores::Out>(random_() % 3));
    if (choice == 1) return stores_.back_up();
    if (choice == 2) return restart();
    if (choice == 3) return end_server();
    if (!has_driver_) return help_to_start();
    if (choice == 4) return reset();
    if (choice == 5) return end_ramp();
    if (choice == 6) return switch_off();
    if (choice == 7) return poll();
    choice < 12 ? write() : go_on();
  }

 private:
  // What a driver publishes of a ramp.
  enum class Habit : std::uint8_t { nothing, the_goal, each_step, where_it_ends };
  struct Ramp {
    double goal;
    Habit habit;
  };

  bool one_in(unsigned chances) { return random_() % chances == 0; }
  double any_goal() { return 100.0 * static_cast<double>(random_() % 8) - 200; }

  template <class Event, class... Arguments>
  void tell(Event event, const Arguments&... arguments) {
    (setting_.*event)(arguments...);
    stores_.write(setting_.record());
  }

  void show_volts() {
    known_ = volts_;
    tell(&Setting::on_shown, Value{volts_});
  }

  // Never onto a value that could be a goal.
  void move_towards(double goal) {
    volts_ += (goal - volts_) * std::uniform_real_distribution(0.1, 0.4)(random_);
  }

  void write() {
    const double goal = any_goal();
    tell(&Setting::on_write, Value{goal});
    if (one_in(8)) return tell(&Setting::on_refused);
    end_ramp();
    const auto habit = static_cast<Habit>(random_() % 4);
    echo_ = habit == Habit::the_goal ? Value{goal} : Value{};
    tell(&Setting::on_shown, echo_);
    move_towards(goal);
    if (habit == Habit::each_step) show_volts();
    if (one_in(10)) return restart();
    tell(&Setting::on_not_refused);
    if (one_in(10)) return reset();  // The call threw.
    ramp_ = {goal, habit};
    if (one_in(4)) arrive();
  }

  void go_on() {
    if (!ramp_) return;
    if (one_in(3)) return arrive();
    move_towards(ramp_->goal);
    if (ramp_->habit == Habit::each_step) show_volts();
  }

  void arrive() {
    const bool shows_it = ramp_->habit == Habit::each_step;
    known_ = volts_ = ramp_->goal;
    if (shows_it) show_volts();
    tell(&Setting::on_finished, Value{volts_}, shows_it ? Value{volts_} : Value{});
    ramp_.reset();
    expect_no_doubt();
  }

  void end_ramp() {
    if (!ramp_) return;
    if (ramp_->habit == Habit::where_it_ends) show_volts();
    ramp_.reset();
    tell(&Setting::on_cut_short);
  }

  void switch_off() {
    end_ramp();
    known_ = volts_ = 0;
    echo_ = {};
    tell(&Setting::on_shown_by_command, Value{0.0});
    expect_no_doubt();
  }

  void poll() {
    if (one_in(3)) return tell(&Setting::on_shown, one_in(2) ? Value{} : Value{std::nan("")});
    if (ramp_ || one_in(2)) return tell(&Setting::on_shown, echo_);
    move_towards(1);  // Someone has turned its knob.
    echo_ = {};
    show_volts();
    expect_no_doubt();
  }

  void expect_no_doubt() const {
    EXPECT_EQ(setting_.record(), Setting::Record{volts_}) << "a known value is not kept";
  }

  void reset() {
    if (one_in(2)) end_ramp();
    start_driver();
  }

  void end_server() {
    if (ramp_ && ramp_->habit == Habit::where_it_ends) {
      known_ = volts_;
      tell(&Setting::on_shown_at_exit, Value{volts_});
    }
    if (!stores_.end_cleanly()) return restart();
    const Setting::Record before = setting_.record();
    restart();
    EXPECT_EQ(setting_.record(), before) << "a clean end leaves a doubt";
  }

  void restart() {
    if (one_in(4)) one_in(2) ? stores_.lose_disk() : stores_.restore_backup();
    setting_ = stores_.begin_life();
    start_driver();
  }

  void help_to_start() {
    const bool confirms = setting_.state() == Setting::State::copied && one_in(2);
    known_ = volts_ = confirms ? std::get<double>(setting_.record().value) : any_goal();
    tell(&Setting::on_settled, Value{volts_});
    start_driver();
    EXPECT_TRUE(has_driver_);
  }

  void start_driver() {
    if (ramp_ && one_in(2)) move_towards(ramp_->goal);  // The supply ramps by itself.
    ramp_.reset();
    echo_ = {};
    has_driver_ = setting_.lets_driver_start();
    if (!has_driver_) {
      ++counts_[setting_.state() == Setting::State::lost ? "lost" : "copied"];
      return;
    }
    tell(&Setting::on_new_driver);
    const double given = std::get<double>(setting_.record().value);
    EXPECT_EQ(given, known_) << "the hardware gets a value that nobody asked for";
    EXPECT_TRUE(given * volts_ >= 0 && std::abs(given) <= std::abs(volts_))
        << "a start drives the hardware away from zero: " << volts_ << " to " << given;
    ++counts_[given == volts_ ? "kept" : "taken back"];
    volts_ = given;
  }

  std::mt19937_64 random_;
  Counts& counts_;
  Stores stores_;
  Setting setting_ = stores_.begin_life();
  bool has_driver_ = false;
  double volts_ = 100;
  double known_ = 100;  // The last value of the hardware's that anyone was told of.
  std::optional<Ramp> ramp_;
  Value echo_;  // A goal that the driver goes on publishing.
};

TEST(Settings, NoStartGivesTheHardwareAValueThatNobodyAskedFor) {
  Counts counts;
  for (std::uint64_t seed = 1; seed <= 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Lab lab(seed, counts);
    for (int step = 0; step < 300 && !HasFailure(); ++step) lab.step();
  }
  for (const char* start : {"kept", "taken back", "lost", "copied"}) {
    EXPECT_GT(counts[start], 1000) << start;
  }
}

TEST(Settings, AFinishedWriteKeepsItsGoalUnlessItsDriverShowsLess) {
  const auto kept = [](double goal, double shown) {
    Setting setting({500.0});
    setting.on_write(goal);
    setting.on_not_refused();
    setting.on_shown(shown);
    setting.on_finished(goal, shown);
    return std::get<double>(setting.record().value);
  };
  EXPECT_EQ(kept(0, 100), 0);
  EXPECT_EQ(kept(1000, 0), 0);
  EXPECT_EQ(kept(1000, 1000.02), 1000);
}

TEST(Settings, AWriteOfAnyTypeIsTakenBackOnlyTowardsZero) {
  const auto goes_back = [](const Value& from, const Value& goal) {
    Setting setting({from});
    setting.on_write(goal);
    return setting.lets_driver_start();
  };
  EXPECT_TRUE(goes_back(false, true));
  EXPECT_FALSE(goes_back(true, false));
  EXPECT_FALSE(goes_back(std::string("on"), std::string("off")));
  EXPECT_TRUE(goes_back(std::vector{0.0, -1.0}, std::vector{5.0, -2.0}));
  EXPECT_FALSE(goes_back(std::vector{0.0, -1.0}, std::vector{5.0, 2.0}));
  EXPECT_TRUE(goes_back({}, 5.0));
}

TEST(Settings, AWriteThatFinishesWithinTheNextOnesCallDoesNotFinishThat) {
  Setting setting({0.0});
  setting.on_write(10.0);
  setting.on_not_refused();
  setting.on_write(1000.0);
  setting.on_finished(10.0, {});
  setting.on_shown(1000.0);
  EXPECT_EQ(setting.record(), Setting::Record{10.0});
}

}  // namespace
}  // namespace trainline::devices
