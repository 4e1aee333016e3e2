#include "epics/pv_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "device_protocol/values.h"

namespace trainline::devices::epics {
namespace {

constexpr Duration kFirstConnection = 1s;
constexpr std::size_t kMaxNameBytes = 200;
// For a record that converts to raw units and back.
constexpr double kRounding = 1e-12;

bool agrees(const Value& held, const Value& sent, double tolerance) {
  const auto near = [&](double a, double b) {
    return std::abs(a - b) <= tolerance + kRounding * std::abs(b);
  };
  if (type_of(held) == Type::numbers && type_of(sent) == Type::numbers) {
    return std::ranges::equal(std::get<std::vector<double>>(held),
                              std::get<std::vector<double>>(sent), near);
  }
  const auto a = as_number(held);
  const auto b = as_number(sent);
  return a && b ? near(*a, *b) : held == sent;
}

}  // namespace

Pv& PvDriver::add(std::string name, Type type, std::string property, bool tells_each_value) {
  for (std::size_t at = 0; (at = name.find("{n}", at)) != std::string::npos;) {
    name.replace(at, 3, std::to_string(device_.index()));
  }
  const auto on_change = [this] {
    if (refresh_is_due_.exchange(true)) return;
    device_.after(0s, [this] {
      refresh_is_due_ = false;
      refresh();
    });
  };
  return pvs_.emplace_back(device_, std::move(name), type,
                           Pv::Use{std::move(property), on_change, tells_each_value});
}

void PvDriver::connect() {
  device_.publish_writes_myself();
  const Instant deadline = std::chrono::steady_clock::now() + kFirstConnection;
  for (Pv& pv : pvs_) pv.await_connection(deadline);
  refresh();
}

std::size_t PvDriver::show_health(const std::string& note) {
  std::size_t reached = 0;
  std::size_t faults = 0;
  std::string status = note;
  Alarm alarm = Alarm::none;
  for (Pv& pv : pvs_) {
    const Sample sample = pv.latest();
    reached += sample.reached ? 1 : 0;
    alarm = std::max(alarm, sample.alarm);
    if (!sample.fault.empty() && faults++ == 0) status = pv.name() + ' ' + sample.fault;
  }
  if (faults > 1) status += fmt::format(", and {} more of its PVs are unknown", faults - 1);
  device_.set_status(status);
  device_.set_alarm(alarm);
  return reached;
}

void confirm(Pv& pv, const Value& sent, double tolerance) {
  const Sample sample = pv.read();
  if (!sample.fault.empty()) {
    throw Unconfirmed(fmt::format("{} was sent the value, but {}", pv.name(), sample.fault));
  }
  if (!agrees(sample.value, sent, tolerance)) {
    pv.renew_monitor();  // It may yet tell of what was sent, and never of what replaced that.
    throw Unconfirmed(fmt::format("{} was sent {:.100}, but holds {:.100}", pv.name(),
                                  to_text(sent), to_text(sample.value)));
  }
}

void check_pv_name(const std::string& key, const std::string& name) {
  const bool plain = std::ranges::all_of(name, [](unsigned char c) { return c > ' ' && c < 127; });
  if (name.empty() || name.size() > kMaxNameBytes || !plain) {
    throw std::invalid_argument(fmt::format(
        "{} must name a PV, in 1 to {} ASCII characters with no space", key, kMaxNameBytes));
  }
}

}  // namespace trainline::devices::epics

TRAINLINE_DEVICE_PLUGIN(classes) {
  classes["epics"] = trainline::devices::epics::plain_class;
  classes["epics_motor"] = trainline::devices::epics::motor_record_class;
}
