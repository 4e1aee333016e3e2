#include "device_client/saved_settings.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <ranges>

#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

// Asks once for each table of devices.
class Schemas {
 public:
  explicit Schemas(Client& client) : client_(client) {}

  const std::vector<Property>& properties(const std::string& device) {
    const std::size_t group = client_.locate(device).group;
    if (!by_group_.contains(group)) by_group_.emplace(group, client_.describe(device));
    return by_group_.at(group).properties;
  }

  const Property& writable(const std::string& device, const std::string& name) {
    const std::vector<Property>& all = properties(device);
    const auto found = std::ranges::find(all, name, &Property::name);
    if (found != all.end() && found->access != Access::read_only) return *found;
    throw Error(Status::invalid, fmt::format("{} has no writable property \"{}\"", device, name));
  }

 private:
  Client& client_;
  std::map<std::size_t, Schema> by_group_;
};

const DeviceReadings& readings_of(const std::map<std::string, DeviceReadings>& devices,
                                  const std::string& device) {
  const auto found = devices.find(device);
  if (found != devices.end() && !found->second.empty()) return found->second;
  throw Error(Status::refused, fmt::format("the server of {} is out of reach", device));
}

const Value& given(const DeviceReadings& readings, const std::string& name) {
  const auto found = readings.find(name);
  if (found != readings.end()) return found->second.value;
  throw Error(Status::refused, fmt::format("its server has not given {}", name));
}

// The server keeps the settings, but only a driver knows where its hardware is.
Value current(const DeviceReadings& readings, const Property& property) {
  if (property.access == Access::target && !is_working(given(readings, "state"))) return {};
  return given(readings, property.name);
}

bool add_if_admitted(SavedSettings& saved, const std::string& device, const Property& property,
                     const Value& value) {
  try {
    Value admitted = admit_value(property, value, false);
    saved[device][property.name] = std::move(admitted);
    return true;
  } catch (const std::invalid_argument&) {
    return false;
  }
}

// Fills in all of `difference` but its names.
void compare(Difference& difference, const DeviceReadings& readings, Schemas& schemas) {
  const Property& property = schemas.writable(difference.device, difference.property);
  difference.now = current(readings, property);
  difference.moves = property.access == Access::target;
  try {
    difference.saved = admit_value(property, difference.saved, false);
  } catch (const std::invalid_argument& error) {
    throw Error(Status::invalid, difference.device + ": " + error.what());
  }
}

}  // namespace

std::string Snapshot::left_out_text() const {
  constexpr std::size_t kNamed = 5;
  std::string text;
  for (const auto& [device, property] : left_out | std::views::take(kNamed)) {
    text +=
        fmt::format("{} {} {}", text.empty() ? "no value that could be restored is known for" : ",",
                    device, property);
  }
  if (left_out.size() > kNamed) text += fmt::format(" and {} more", left_out.size() - kNamed);
  return text;
}

void fill_in(Client& client, Snapshot& snapshot, const SavedSettings& earlier) {
  Schemas schemas(client);
  for (const auto& [device, name] : snapshot.left_out) {
    if (!earlier.contains(device) || !earlier.at(device).contains(name)) continue;
    add_if_admitted(snapshot.saved, device, schemas.writable(device, name),
                    earlier.at(device).at(name));
  }
}

Snapshot save_settings(Client& client, const std::vector<std::string>& patterns) {
  Schemas schemas(client);
  Snapshot snapshot;
  const auto devices = client.read(patterns, {}, /*only_reached=*/true);
  for (const std::string& device : std::views::keys(devices)) {
    const DeviceReadings& readings = readings_of(devices, device);
    for (const Property& property : schemas.properties(device)) {
      if (property.access == Access::read_only) continue;
      if (!add_if_admitted(snapshot.saved, device, property, current(readings, property))) {
        snapshot.left_out.emplace_back(device, property.name);
      }
    }
  }
  return snapshot;
}

std::vector<Difference> compare_settings(
    Client& client, const SavedSettings& saved,
    const std::function<void(const Difference&, const Error&)>& on_error) {
  Schemas schemas(client);
  std::vector<std::string> names;
  for (const std::string& device : std::views::keys(saved)) {
    if (client.directory().locate(device)) names.push_back(device);
  }
  const auto devices = client.read(names, {}, /*only_reached=*/true);
  std::vector<Difference> differences;
  for (const auto& [device, values] : saved) {
    for (const auto& [property, value] : values) {
      Difference difference{device, property, value};
      try {
        compare(difference, readings_of(devices, client.locate(device).name), schemas);
        if (difference.saved != difference.now) differences.push_back(std::move(difference));
      } catch (const Error& error) {
        if (!on_error) throw;
        on_error(difference, error);
      }
    }
  }
  return differences;
}

std::string format_settings(const SavedSettings& saved) {
  nlohmann::json devices = nlohmann::json::object();
  for (const auto& [device, values] : saved) {
    for (const auto& [property, value] : values) devices[device][property] = as_json(value);
  }
  return devices.dump(2) + '\n';
}

SavedSettings parse_settings(const std::string& text) {
  const auto wrong = [](const std::string& cause) {
    return Error(Status::invalid, "these are not saved settings: " + cause);
  };
  nlohmann::json devices;
  try {
    devices = nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    throw wrong(error.what());
  }
  if (!devices.is_object()) throw wrong("they must be a JSON object");
  SavedSettings saved;
  for (const auto& [device, values] : devices.items()) {
    if (!values.is_object()) throw wrong(device + " must have an object of properties");
    for (const auto& [property, json] : values.items()) {
      auto value = value_from_json(json);
      if (!value) throw wrong(fmt::format("{} of {} has no usable value", property, device));
      saved[device][property] = std::move(*value);
    }
  }
  return saved;
}

}  // namespace trainline::devices
