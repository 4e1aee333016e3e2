#include "device_server/settings/setting.h"

#include <algorithm>
#include <utility>

#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

bool is_known(const Value& value) { return type_of(value) != Type::unknown && is_finite(value); }

// Whether `near` lies on the way from zero, or from false, to `far`.
bool is_on_the_way(const Value& near, const Value& far) {
  if (near == far || near == Value{false}) return true;
  if (type_of(near) == Type::boolean || type_of(near) == Type::text) return false;
  return std::ranges::equal(numbers_in(near), numbers_in(far), [](double at, double end) {
    return std::min(0.0, end) <= at && at <= std::max(0.0, end);
  });
}

bool is_doubtful(Setting::State state) {
  return state != Setting::State::reached && state != Setting::State::unfinished;
}

}  // namespace

Setting::Setting(Record record)
    : value_(std::move(record.value)), state_(record.state), taken_(std::move(record.taken)) {}

Setting::Record Setting::record() const {
  return {value_, state() == State::unfinished ? State::reached : state(),
          state() == State::lost || state() == State::tripped ? taken_ : Value{}};
}

Setting::State Setting::state() const {
  const bool may_go_on = writes_ > 0 && is_known(goals_[0]) && is_known(value_);
  return may_go_on && !is_on_the_way(value_, goals_[0]) ? State::lost : state_;
}

bool Setting::lets_driver_start() const { return !is_doubtful(state()); }

std::vector<Value> Setting::values_to_start_with(const Value& initial) const {
  std::vector<Value> values;
  if (!is_known(value_)) return values;
  for (const Value& each : {value_, taken_, initial}) {
    if (is_known(each) && is_on_the_way(each, value_) && std::ranges::count(values, each) == 0) {
      values.push_back(each);
    }
  }
  return values;
}

void Setting::head_for(const Value& goal) {
  if (is_doubtful(state_)) return;
  const bool may_go_back = !is_known(value_) || is_on_the_way(value_, goal);
  state_ = may_go_back ? State::unfinished : State::lost;
}

void Setting::on_write(const Value& goal) {
  ++writes_;
  aim_at(goal);
}

void Setting::aim_at(const Value& goal) {
  if_refused_ = {state_, goals_};
  if (goal != goals_[0]) goals_[1] = std::exchange(goals_[0], goal);
  head_for(goal);
}

void Setting::on_refused() {
  --writes_;
  state_ = if_refused_->state;
  goals_ = std::move(if_refused_->goals);
  if_refused_.reset();
}

void Setting::on_not_refused() { if_refused_.reset(); }

void Setting::on_taken(const Value& goal) { taken_ = goal; }

void Setting::on_given_up() { taken_ = {}; }

// What the driver showed as it ended the old write is where a new one starts from, and no step of
// it.
void Setting::on_cut_short() {
  --writes_;
  if (if_refused_ && is_known(goals_[0])) head_for(goals_[0]);
}

// A driver may give up quietly on the way, and may as well leave out its last step.
void Setting::on_finished(const Value& goal, const Value& shown) {
  --writes_;
  const Value next_goal = if_refused_ ? goals_[0] : Value{};
  on_settled(is_known(shown) && is_on_the_way(shown, goal) ? shown : goal);
  if (is_known(next_goal)) aim_at(next_goal);
}

void Setting::on_shown(const Value& value) {
  if (!is_known(value) || value == value_) return;
  if (std::ranges::count(goals_, value) != 0) {
    head_for(value);
  } else {
    value_ = value;
    state_ = State::reached;
    if (if_refused_) if_refused_->state = state_;
  }
}

void Setting::on_shown_by_command(const Value& value) {
  if (is_known(value)) on_settled(value);
}

void Setting::on_shown_at_exit(const Value& value) {
  if (writes_ > 0 && is_known(goals_[0])) on_shown(value);
}

void Setting::on_settled(const Value& value) {
  value_ = value;
  state_ = State::reached;
  taken_ = {};
  goals_ = {};
  if (if_refused_) if_refused_ = {state_, goals_};
}

void Setting::on_driver_failed(const Value& before, bool in_command) {
  if (value_ == before || !is_known(before)) return;
  taken_ = std::exchange(value_, before);
  state_ = in_command ? State::lost : State::tripped;
}

void Setting::on_maybe_outdated() {
  if (lets_driver_start() && type_of(value_) != Type::unknown) state_ = State::copied;
}

void Setting::on_new_driver() { *this = Setting(record()); }

}  // namespace trainline::devices
