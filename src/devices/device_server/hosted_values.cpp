// How a hosted device publishes its driver's values, and gives them to those who ask.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "device_protocol/values.h"
#include "device_server/commands/command_checks.h"
#include "device_server/hosted_device.h"

namespace trainline::devices {

bool HostedDevice::has_alarm_limits(const Property& property) {
  return property.warning != Range{} || property.alarm != Range{};
}

std::uint32_t HostedDevice::require(std::string_view property) const {
  const auto index = group_.find(property);
  if (!index) throw std::logic_error(fmt::format("the schema has no property {}", property));
  return *index;
}

Reading HostedDevice::read(std::uint32_t property) const {
  return services_.publisher_thread.read(first_slot_ + property);
}

History HostedDevice::recall(const Recall& query) const {
  const std::uint32_t slot = first_slot_ + require_property(group_, name_, query.property);
  return services_.publisher_thread.with([&](const Publisher& publisher) {
    return publisher.past().read(slot, query.from, query.to);
  });
}

Value HostedDevice::value(std::string_view property) const {
  const std::uint32_t index = require(property);
  return unpublished_[index] ? group_.properties()[index].initial : read(index).value;
}

void HostedDevice::publish(std::string_view property, Value value) {
  const std::uint32_t index = require(property);
  const Property& declared = group_.properties()[index];
  if (type_of(value) != declared.type && type_of(value) != Type::unknown) {
    throw std::logic_error(fmt::format("{} is of type {}", property, type_name(declared.type)));
  }
  if (payload_bytes(value) > kMaxValueBytes || index >= group_.find(Common::state)) {
    throw std::logic_error(fmt::format("{} is too large, or is the server's to set", property));
  }
  if (kept_.has_setting(index)) {
    const std::uint64_t changes = kept_.changes();
    // Both at once, so that the value which is kept is also the last that was shown.
    kept_.change(index, [&](Setting& setting) {
      tell_setting(setting, index, value);
      services_.publisher_thread.publish(first_slot_ + index, std::move(value));
    });
    // The driver may end the process next, and the old value would then go to its hardware.
    if (group_.confirms_settings && kept_.changes() != changes) writer_.secure();
  } else {
    services_.publisher_thread.publish(first_slot_ + index, std::move(value));
    unpublished_[index] = false;
  }
  calls_.on_sign_of_life();
  if (has_alarm_limits(declared)) update_alarm();
}

void HostedDevice::tell_setting(Setting& setting, std::uint32_t property, const Value& shown) {
  if (exiting_) return setting.on_shown_at_exit(shown);
  if (calling_ == this && setting.is_at_rest()) {
    before_call_.try_emplace(property, setting.record().value);
  }
  const bool is_commands =
      in_command_ == std::this_thread::get_id() &&
      !(underway_ && underway_->write && underway_->write->property == property);
  is_commands ? setting.on_shown_by_command(shown) : setting.on_shown(shown);
}

void HostedDevice::rely_on(std::string_view property, std::shared_ptr<const LastHeard> source) {
  calls_.stop_watching();  // Its values do not depend on its calls.
  const std::uint32_t slot = first_slot_ + require(property);
  services_.publisher_thread.with([&](Publisher& publisher) { publisher.rely_on(slot, source); });
}

void HostedDevice::set_reached(std::string_view property, Value value) {
  const std::uint32_t slot = first_slot_ + require(property);
  services_.publisher_thread.with([&](Publisher& publisher) {
    publisher.mark_unreached(slot, publisher.latest()[slot].reading.time, std::move(value));
  });
}

void HostedDevice::update_alarm() {
  const std::lock_guard lock(mutex_);
  Alarm level = driver_alarm_;
  for (std::uint32_t index = 0; index < group_.properties().size(); ++index) {
    const Property& property = group_.properties()[index];
    if (!has_alarm_limits(property)) continue;
    for (const double number : numbers_in(read(index).value)) {
      if (std::isnan(number) || property.alarm.excludes(number)) level = Alarm::alarm;
      if (property.warning.excludes(number)) level = std::max(level, Alarm::warning);
    }
  }
  constexpr std::array kNames = {"none", "warning", "alarm"};
  show(Common::alarm, kNames.at(static_cast<std::size_t>(level)));
}

void HostedDevice::set_alarm(Alarm alarm) {
  driver_alarm_ = alarm;
  update_alarm();
}

void HostedDevice::set_status(std::string_view status) {
  show(Common::status, fmt::format("{:.1000}", status));
}

void HostedDevice::show(Common property, std::string_view text) {
  const std::uint32_t index = group_.find(property);
  if (std::get<std::string>(read(index).value) != text) {
    services_.publisher_thread.publish(first_slot_ + index, std::string(text));
  }
}

void HostedDevice::publish_image(Image image) {
  if (image.pixels.size() != std::size_t{image.rows} * image.cols) {
    throw std::logic_error("an image has rows times cols pixels");
  }
  auto shared = std::make_shared<const Image>(std::move(image));
  const std::lock_guard lock(mutex_);
  image_ = std::move(shared);
}

std::shared_ptr<const Image> HostedDevice::image() const {
  const std::lock_guard lock(mutex_);
  return image_;
}

void HostedDevice::set_state(State state) {
  state_ = state;
  state_set_at_ = std::chrono::steady_clock::now();
  blocked_ = false;
  calls_.on_sign_of_life();
  const std::lock_guard lock(mutex_);
  if (!retired_) show(Common::state, state_name(state));
}

void HostedDevice::remember(std::string_view property) {
  const std::uint32_t index = require(property);
  if (unpublished_[index]) return;  // The next driver gets the initial value too.
  const Value value = read(index).value;
  if (kept_.has_setting(index)) {
    before_call_.erase(index);
    kept_.change(
        index, [&](Setting& it) { it.on_settled(value); }, /*even_if_unchanged=*/true);
  } else {
    kept_.remember(index, value);
  }
  writer_.secure();
}

}  // namespace trainline::devices
