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

const Value& current(const std::map<std::string, DeviceReadings>& devices,
                     const std::string& device, const std::string& property) {
  const auto found = devices.find(device);
  if (found == devices.end() || !found->second.contains(property)) {
    throw Error(Status::refused, fmt::format("the server of {} is out of reach", device));
  }
  return found->second.at(property).value;
}

}  // namespace

SavedSettings save_settings(Client& client, const std::vector<std::string>& patterns) {
  Schemas schemas(client);
  SavedSettings saved;
  const auto devices = client.read(patterns);
  for (const std::string& device : std::views::keys(devices)) {
    for (const Property& property : schemas.properties(device)) {
      if (property.access == Access::read_only) continue;
      const Value& value = current(devices, device, property.name);
      if (type_of(value) != Type::unknown) saved[device][property.name] = value;
    }
  }
  return saved;
}

std::vector<Difference> compare_settings(Client& client, const SavedSettings& saved) {
  Schemas schemas(client);
  std::vector<std::string> names;
  for (const std::string& device : std::views::keys(saved)) {
    names.push_back(client.locate(device).name);
  }
  const auto devices = client.read(names);
  std::vector<Difference> differences;
  for (const auto& [device, values] : saved) {
    for (const auto& [name, value] : values) {
      const Property& property = schemas.writable(device, name);
      try {
        Difference found{device, name, admit_value(property, value, false),
                         current(devices, device, name), property.access == Access::target};
        if (found.saved != found.now) differences.push_back(std::move(found));
      } catch (const std::invalid_argument& error) {
        throw Error(Status::invalid, device + ": " + error.what());
      }
    }
  }
  return differences;
}

std::vector<Restored> restore_settings(Client& client, const SavedSettings& saved, bool move,
                                       const CommandOptions& options) {
  std::vector<Difference> differences = compare_settings(client, saved);
  if (!move) std::erase_if(differences, std::mem_fn(&Difference::moves));
  std::ranges::stable_sort(differences, {}, &Difference::moves);
  std::vector<Receipt> receipts;
  for (const Difference& each : differences) {
    receipts.push_back(client.set(each.device, each.property, each.saved, options));
  }
  std::vector<Restored> restored;
  for (std::size_t at = 0; at < differences.size(); ++at) {
    restored.push_back({std::move(differences[at]), receipts[at].ended.get()});
  }
  return restored;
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
