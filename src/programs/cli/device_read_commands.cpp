#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cli/device_frame.h"
#include "cli/replace_file.h"
#include "device_protocol/values.h"

namespace trainline::cli {
namespace {

using devices::Client;
using devices::Event;
using nlohmann::json;

struct Patterns {
  std::vector<std::string> patterns;
  std::vector<std::string> properties;
};

struct Question {
  std::string device;
  std::string property;
  std::string file;
  Duration timeout = devices::kDefaultTimeout;
};

Exit list(const Invocation& invocation, Client& client, const Patterns& arguments) {
  const auto found = client.directory().find(
      arguments.patterns.empty() ? std::vector<std::string>{"*"} : arguments.patterns);
  if (invocation.config().devices.empty()) {
    warn(invocation.config_file.string() + " has no [[devices]]");
  } else if (found.empty()) {
    warn("no device matches; a pattern is a whole name, in which * stands for anything");
  }
  std::vector<std::string> names;
  std::size_t width = 0;
  for (const auto& device : found) width = std::max(width, names.emplace_back(device.name).size());
  auto readings = client.read(names, {"state", "alarm", "lockedBy"});
  for (const auto& device : found) {
    const auto text = [&](const char* property) {
      return devices::as_json(readings[device.name][property].value);
    };
    const json state = text("state").is_null() ? "UNKNOWN" : text("state");
    if (invocation.json) {
      print_json({{"device", device.name},
                  {"class", client.class_of(device)},
                  {"server", device.server},
                  {"state", state},
                  {"alarm", text("alarm")},
                  {"locked_by", text("lockedBy")}});
      continue;
    }
    std::string notes;
    if (text("alarm").is_string() && text("alarm") != "none") {
      notes += "  " + text("alarm").get<std::string>();
    }
    if (text("lockedBy").is_string() && !text("lockedBy").get<std::string>().empty()) {
      notes += "  locked by " + json_text(text("lockedBy"));
    }
    fmt::print("{:{}}  {:8}  {}{}\n", device.name, width, client.class_of(device),
               state.get<std::string>(), notes);
  }
  return Exit::done;
}

Exit get(const Invocation& invocation, Client& client, const Question& question) {
  const auto reading = client.get(question.device, question.property, question.timeout);
  if (invocation.json) {
    print_json({{"device", question.device},
                {"property", question.property},
                {"value", devices::as_json(reading.value)},
                {"time", to_seconds(reading.time)}});
  } else if (const auto* text = std::get_if<std::string>(&reading.value)) {
    fmt::print("{}\n", *text);
  } else {
    fmt::print("{}\n", devices::to_text(reading.value));
  }
  return Exit::done;
}

std::string conditions(const std::vector<devices::State>& states) {
  if (states.empty()) return "";
  return fmt::format(" Only when {}.",
                     fmt::join(std::views::transform(states, devices::state_name), " or "));
}

Exit describe(const Invocation& invocation, Client& client, const Question& question) {
  const devices::Schema schema = client.describe(question.device, question.timeout);
  const std::string& device_class = client.class_of(client.locate(question.device));
  if (invocation.json) {
    json description = as_json(schema);
    description.update({{"device", question.device}, {"class", device_class}});
    print_json(description);
    return Exit::done;
  }
  auto readings = client.read({question.device})[question.device];
  fmt::print("{} ({}). {}\n\nProperties\n", question.device, device_class, schema.help);
  for (const devices::Property& property : schema.properties) {
    const std::string limits =
        property.limits == devices::Range{}
            ? ""
            : fmt::format(" From {} to {}.", property.limits.low, property.limits.high);
    fmt::print("  {:16} {:18} {:9}  {}{}{}\n", property.name,
               devices::to_text(readings[property.name].value) + " " + property.unit,
               access_name(property.access), property.help, limits,
               conditions(property.allowed_in));
  }
  fmt::print("\nCommands\n");
  for (const devices::CommandSpec& command : schema.commands) {
    std::string usage = command.name;
    for (const auto& argument : command.arguments) usage += " <" + argument.name + ">";
    fmt::print("  {:35} {}{}\n", usage, command.help, conditions(command.allowed_in));
  }
  return Exit::done;
}

Exit image(const Invocation& invocation, Client& client, const Question& question) {
  const devices::Image image = client.image(question.device, question.timeout);
  std::string pgm = fmt::format("P5 {} {} 65535\n", image.cols, image.rows);
  for (const std::uint16_t pixel : image.pixels) {
    pgm += {static_cast<char>(pixel >> 8U), static_cast<char>(pixel)};
  }
  replace_file(question.file, pgm);
  if (invocation.json) print_json({{"number", image.number}, {"time", to_seconds(image.time)}});
  return Exit::done;
}

// Writes lines by hand: building a JSON object for each of a million changes a second is too slow.
class EventPrinter {
 public:
  explicit EventPrinter(bool json) : json_(json) {}

  bool print(const std::vector<Event>& events) {
    lines_.clear();
    for (const Event& event : events) json_ ? add_json(event) : add_text(event);
    return std::fwrite(lines_.data(), 1, lines_.size(), stdout) == lines_.size() &&
           std::fflush(stdout) == 0;
  }

 private:
  static std::string_view mark(const Event& event) {
    return event.kind == Event::Kind::gap ? "gap" : "stale";
  }

  void add_text(const Event& event) {
    if (event.property.empty()) {
      lines_ += fmt::format("{:23}  {}  ({})\n", "", event.device, mark(event));
    } else {
      lines_ += fmt::format("{}  {}  {}  {}\n", local_time(event.reading.time), event.device,
                            event.property, devices::to_text(event.reading.value));
    }
  }

  void add_json(const Event& event) {
    std::string& quoted = quoted_[event.device.data()];
    if (quoted.empty()) quoted = json_text(event.device);
    lines_.append(R"({"device":)").append(quoted);
    if (event.property.empty()) {
      lines_.append(R"(,"event":")").append(mark(event)).append("\"}\n");
      return;
    }
    const auto* whole = std::get_if<std::int64_t>(&event.reading.value);
    const auto nanoseconds = event.reading.time.time_since_epoch().count();
    lines_.append(R"(,"property":")").append(event.property).append(R"(","value":)");
    lines_.append(whole != nullptr ? fmt::to_string(*whole)
                                   : devices::to_text(event.reading.value));
    lines_.append(fmt::format(R"(,"time":{}.{:09})", nanoseconds / 1'000'000'000,
                              nanoseconds % 1'000'000'000));
    if (event.is_doubt_mark) lines_.append(R"(,"doubt_mark":true)");
    lines_.append(event.kind == Event::Kind::current ? ",\"current\":true}\n" : "}\n");
  }

  bool json_;
  std::string lines_;
  std::unordered_map<const char*, std::string> quoted_;
};

Exit watch(const Invocation& invocation, Client& client, const Patterns& arguments) {
  client.require_properties(arguments.patterns, arguments.properties);
  auto subscription = client.watch(arguments.patterns,
                                   {.properties = arguments.properties, .with_doubt_marks = true});
  EventPrinter printer(invocation.json);
  while (printer.print(subscription.next(1s))) {
  }
  throw std::system_error(errno, std::generic_category(), "cannot write the output");
}

std::pair<CLI::App&, Question&> add_question(Commands& commands, const std::string& name,
                                             const std::string& help,
                                             Exit (*handler)(const Invocation&, Client&,
                                                             const Question&)) {
  auto added = add_device_command(commands, name, help, handler);
  added.first.add_option("DEVICE", added.second.device)->required();
  add_seconds_option(added.first, "--timeout", added.second.timeout, "How long to try");
  return added;
}

const Registration kReading([](Commands& commands) {
  const auto listing = add_device_command(commands, "devices", "List devices", list);
  listing.first.add_option("PATTERN", listing.second.patterns, "* matches anything");

  const auto getting = add_question(commands, "get", "Read a device's property", get);
  getting.first.add_option("PROPERTY", getting.second.property)->required();

  add_question(commands, "describe", "Show a device's properties and commands", describe);

  const auto imaging = add_question(commands, "image", "Save a camera's newest image", image);
  imaging.first.add_option("FILE", imaging.second.file, "Written as 16-bit PGM")->required();

  const auto watching =
      add_device_command(commands, "watch", "Print current values, then every change", watch);
  watching.first.add_option("PATTERN", watching.second.patterns, "* matches anything")->required();
  watching.first.add_option("--property", watching.second.properties, "Only this one; may repeat")
      ->allow_extra_args(false);
});

}  // namespace
}  // namespace trainline::cli
