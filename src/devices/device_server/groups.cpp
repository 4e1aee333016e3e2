#include "device_server/groups.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cctype>
#include <ranges>
#include <set>
#include <unordered_set>

#include "base/plugin.h"
#include "config/file_length.h"
#include "device_bus/bus.h"
#include "device_classes/classes.h"
#include "device_protocol/directory.h"
#include "device_protocol/values.h"
#include "live/detector_device.h"

namespace trainline::devices {
namespace {

using nlohmann::json;

constexpr std::string_view kServerPrefix = "device-server-";
constexpr std::size_t kMaxNameBytes = 200;
constexpr std::size_t kMaxRecorded = 250;
constexpr std::array kIndexNames = {"/trainId/", "/timestamp/", "/flag/", "/origin/"};
// One train's values are one entry in the catalog's log, which takes 16 MiB.
constexpr std::size_t kMaxRecordedBytes = 128 * kMaxValueBytes;
// A range's values are in its ledger block, which travels whole, in at most 1 GiB.
constexpr std::size_t kMaxRecordedRangeBytes = 900'000'000;
constexpr std::uint64_t kMaxDevices = 2'000'000;

void load_plugin(const std::filesystem::path& file, Classes& classes) {
  plugin_function<void(Classes&)>(file, "trainline_device_plugin_1")(classes);
}

bool is_identifier(const std::string& name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_';
  });
}

void convert_to_utf8(Schema& schema) {
  const auto convert = [](auto&... texts) { ((texts = as_utf8(texts)), ...); };
  convert(schema.help);
  for (Property& property : schema.properties) convert(property.unit, property.help);
  for (CommandSpec& command : schema.commands) {
    convert(command.help);
    for (Property& argument : command.arguments) convert(argument.unit, argument.help);
  }
}

void complete(Schema& schema) {
  convert_to_utf8(schema);
  const auto add = [&](const char* name, std::string_view initial, const char* help) {
    schema.properties.push_back(
        {.name = name, .type = Type::text, .initial = std::string(initial), .help = help});
  };
  add("state", state_name(State::init), "What it is doing.");
  add("status", "", "What is wrong with it, as when it is in ERROR.");
  add("alarm", "none", "none, warning or alarm: the worst of its properties.");
  add("lockedBy", "", "The name of its lock, if it is locked.");
  schema.commands.push_back({.name = std::string(kResetCommand),
                             .allowed_in = {State::error},
                             .help = "Starts its driver afresh."});
  std::set<std::string> names;
  for (Property& property : schema.properties) {
    if (!is_identifier(property.name) || !names.insert(property.name).second) {
      throw std::invalid_argument("its class has a bad or repeated property " + property.name);
    }
    if (type_of(property.initial) != Type::unknown) {
      property.initial = admit_value(property, property.initial, false);
    }
  }
}

void check_recorded(const json& record, const Group* group) {
  if (record.is_null() || record.is_boolean()) return;
  if (!record.is_array() || !std::ranges::all_of(record, &json::is_string)) {
    throw std::invalid_argument("record must be true, false or a list of properties");
  }
  for (const std::string property : record) {
    if (group != nullptr && !group->find(property)) {
      throw std::invalid_argument("record names " + property + ", which its class lacks");
    }
  }
}

Group load(const Config& config, const DeviceGroup& table, Classes classes) {
  Group group{.definition = definition_of(table), .kind = table.device_class};
  Classes without_hardware = built_in_classes();
  without_hardware.emplace("detector", detector_class(config));
  for (auto& [name, device_class] : without_hardware) {
    classes.emplace(name, [make = std::move(device_class), &group](Options& options) {
      group.confirms_settings = false;
      group.is_simulated = true;
      group.kind += " (simulated)";
      return make(options);
    });
  }
  for (const char* name : {"epics", "epics_motor"}) {
    classes.emplace(name, [name, &group](Options& options) {
      group.starts_with_stored_values = false;
      Classes gateway;
      load_plugin("libtrainline_epics.so", gateway);
      return gateway.at(name)(options);
    });
  }
  std::map<std::string, Value> values;
  const json keys = json::parse(table.options_json);
  for (const auto& [key, option] : keys.items()) {
    if (key == "server" || key == "record") continue;
    if (key == "confirm_settings" && option.is_boolean()) continue;
    if (key == "plugin" && option.is_string()) {
      load_plugin(std::filesystem::absolute(config.file).parent_path() / option.get<std::string>(),
                  classes);
    } else if (key == "applied_log" && option.is_boolean()) {
      group.applied_log = option;
    } else {
      values[key] = option_from_json(option);
    }
  }
  const auto found = classes.find(table.device_class);
  if (found == classes.end()) {
    throw std::invalid_argument(fmt::format("there is no class \"{}\"; there are {}",
                                            table.device_class,
                                            fmt::join(std::views::keys(classes), ", ")));
  }
  TableOptions options{{table.count, std::move(values)}, table.name};
  group.blueprint = found->second(options);
  if (!options.unread().empty()) {
    throw std::invalid_argument(fmt::format("class {} has no key {}, or none of that type",
                                            table.device_class, options.unread().begin()->first));
  }
  group.confirms_settings = keys.value("confirm_settings", group.confirms_settings);
  complete(group.blueprint.schema);
  check_recorded(keys.value("record", json()), &group);
  return group;
}

// Whether device servers host its devices, and not a program of the user's own.
bool is_on_device_servers(const DeviceGroup& table) {
  const std::string server = json::parse(table.options_json).value("server", "");
  return server.empty() || server == kAnyServer || server.starts_with(kServerPrefix);
}

void check_server(const Config& config, const json& server) {
  if (server.is_null() || server == kAnyServer) return;
  if (!server.is_string() || !is_endpoint_name(server.get<std::string>())) {
    throw std::invalid_argument(R"(server must be "*", or a name of letters, digits, - and _)");
  }
  const std::string name = server;
  const auto node = parse_node_name(name);
  if (name.starts_with(kServerPrefix) && !(node && config.has(*node))) {
    throw std::invalid_argument(fmt::format("there is no {}; the last is {}{}", name, kServerPrefix,
                                            config.hall.device_servers - 1));
  }
}

void check_table(const Config& config, const DeviceGroup& table) {
  const bool plain = std::ranges::all_of(
      table.name, [](unsigned char c) { return c >= ' ' && c != 127 && c != '*'; });
  if (table.name.empty() || table.name.size() > kMaxNameBytes || !plain) {
    throw std::invalid_argument(
        fmt::format("a name has 1 to {} bytes, and no * or control character", kMaxNameBytes));
  }
  json options = json::parse(table.options_json);
  check_server(config, options["server"]);
  check_recorded(options["record"], nullptr);
}

// A recorded device's name is a path in an HDF5 file, beside those of the others' properties.
void check_recordable(const Config& config) {
  std::vector<bool> recorded;
  std::ranges::transform(config.devices, std::back_inserter(recorded), is_recorded);
  std::set<std::string> paths;
  Directory(config).for_each([&](const Directory::Entry& entry) {
    if (recorded[entry.group]) paths.insert('/' + entry.name + '/');
  });
  if (paths.size() > kMaxRecorded) {
    throw std::invalid_argument(
        fmt::format("[[devices]]: at most {} can be recorded, not {}", kMaxRecorded, paths.size()));
  }
  std::string_view before = "*";
  for (const std::string& path : paths) {
    const auto refuse_if = [&](bool wrong, std::string_view cause) {
      if (!wrong) return;
      throw std::invalid_argument(fmt::format("[[devices]]: \"{}\" cannot be recorded: {}",
                                              path.substr(1, path.size() - 2), cause));
    };
    const auto has = [&](std::string_view part) { return path.find(part) != std::string::npos; };
    refuse_if(has("//") || has("/./"), R"(a part of its name is empty or ".")");
    refuse_if(path.starts_with(std::exchange(before, path)),
              "it lies under another recorded device");
    refuse_if(std::ranges::any_of(kIndexNames,
                                  [&](std::string_view name) { return path.starts_with(name); }),
              "the index of a run's files has an entry of that name");
  }
}

// What the recorded devices' values may take for one train.
struct RecordedSize {
  static constexpr std::size_t kStepBytes = 32;
  static constexpr std::size_t kNameBytes = 256;
  static constexpr std::size_t kShortBytes =
      256;  // Longer values have their own limit in each range.

  std::size_t whole = 0;    // With all values, and their names.
  std::size_t changes = 0;  // If every value changes with every train.

  void add(const DeviceGroup& table, const Group& group) {
    if (!is_recorded(table)) return;
    const json record = json::parse(table.options_json).at("record");
    for (std::size_t at = 0; at + kCommonProperties < group.properties().size(); ++at) {
      const Property& property = group.properties()[at];
      if (record.is_array() && std::ranges::count(record, json(property.name)) == 0) continue;
      const bool sized = property.type == Type::numbers || property.type == Type::text;
      whole += table.count * (kNameBytes + (sized ? kMaxValueBytes : 0));
      changes += table.count * (kStepBytes + (sized ? kShortBytes : 0));
    }
  }
};

[[noreturn]] void blame(const DeviceGroup& table, const std::exception& error) {
  throw std::invalid_argument(fmt::format("[[devices]] \"{}\": {}", table.name, error.what()));
}

}  // namespace

std::optional<std::uint32_t> Group::find(std::string_view property) const {
  const auto found = std::ranges::find(properties(), property, &Property::name);
  if (found == properties().end()) return std::nullopt;
  return found - properties().begin();
}

std::uint32_t Group::find(Common property) const {
  return properties().size() - kCommonProperties + static_cast<std::size_t>(property);
}

std::string definition_of(const DeviceGroup& table) {
  json keys = json::parse(table.options_json);
  keys.erase("server");
  keys.erase("record");
  return table.device_class + keys.dump();
}

Group load_group(const Config& config, const DeviceGroup& table, const Classes& extra) {
  try {
    return load(config, table, extra);
  } catch (const std::exception& error) {
    blame(table, error);
  }
}

void check_classes(const Config& config) {
  RecordedSize size;
  for (const DeviceGroup& table : config.devices) {
    if (is_on_device_servers(table)) {
      size.add(table, load_group(config, table));
    }
  }
  if (size.whole > kMaxRecordedBytes) {
    throw std::invalid_argument(fmt::format(
        "[[devices]]: the recorded values may take {} KiB for each train, and at most {} can be "
        "stored. Each text or array counts as {} KiB; list fewer properties under `record`",
        size.whole >> 10, kMaxRecordedBytes >> 10, kMaxValueBytes >> 10));
  }
  // A longer default is for faster trains, and devices change no more often for those.
  const bool is_default =
      config.hall.trains_per_file == default_trains_per_file(config.detector.shape,
                                                             config.detector.beat.period,
                                                             config.hall.block_trains);
  const unsigned trains = is_default ? kFewestDefaultTrainsPerFile : config.hall.trains_per_file;
  if (size.changes * trains > kMaxRecordedRangeBytes) {
    throw std::invalid_argument(fmt::format(
        "[[devices]]: the recorded values may outgrow a file; lower hall.trains_per_file to {}, or "
        "list fewer properties under `record`",
        kMaxRecordedRangeBytes / size.changes));
  }
}

void check_devices(const Config& config) {
  std::uint64_t total = 0;
  for (const DeviceGroup& table : config.devices) {
    try {
      total += table.count;
      if (total > kMaxDevices) {
        throw std::invalid_argument(fmt::format("a hall has at most {} devices", kMaxDevices));
      }
      check_table(config, table);
    } catch (const std::exception& error) {
      blame(table, error);
    }
  }
  std::unordered_set<std::string> names;
  Directory(config).for_each([&](const Directory::Entry& entry) {
    if (!names.insert(entry.name).second) {
      throw std::invalid_argument(fmt::format(
          "[[devices]]: two are named \"{}\"; a table of several needs {{n}} in its name",
          entry.name));
    }
  });
  check_recordable(config);
}

}  // namespace trainline::devices
