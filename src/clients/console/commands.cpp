#include <fmt/core.h>

#include "client/client.h"
#include "client/runs/run_facts.h"
#include "client/runs/run_json.h"
#include "client/runs/tuning_json.h"
#include "console/api.h"

namespace trainline::console {
namespace {

constexpr std::uint64_t kMostTrains = 1'000'000'000;

// False if `name` is not that of a label.
bool read_label(const std::string& name, const Json& value, SomeLabels& labels) {
  if (name == "sample" || name == "comment") {
    (name == "sample" ? labels.sample : labels.comment) = value.get<std::string>();
    return true;
  }
  if (name != "proposal") return false;
  if (!value.is_number_unsigned() || value > UINT32_MAX) {
    throw std::invalid_argument("a proposal is a whole number of at most 32 bits");
  }
  labels.proposal = value.get<std::uint32_t>();
  return true;
}

void refuse_other_keys(const Json& given, std::initializer_list<std::string_view> known) {
  for (const auto& item : given.items()) {
    if (std::ranges::count(known, item.key()) == 0) {
      throw std::invalid_argument(fmt::format("this request has no option \"{:.40}\"", item.key()));
    }
  }
}

RunId run_named(const Json& run) {
  if (!run.is_number_unsigned() || run > UINT32_MAX)
    throw std::invalid_argument("run must be a run's number");
  return RunId{run.get<std::uint32_t>()};
}

Json edit_run(const Call& call) {
  SomeLabels labels;
  for (const auto& [name, value] : call.arguments.items()) {
    if (name != "run" && !read_label(name, value, labels)) {
      throw std::invalid_argument(fmt::format("a run has no label \"{:.40}\"", name));
    }
  }
  return run_json(
      Client(call.config, call.watcher).edit_labels(run_named(call.arguments.at("run")), labels));
}

Json start_run(const Call& call) {
  RunRequest request;
  for (const auto& [name, value] : call.arguments.items()) {
    if (value.is_null()) continue;
    if (name == "trains") {
      if (!value.is_number_unsigned() || value > kMostTrains) {
        throw std::invalid_argument(
            fmt::format("trains must be a whole number from 1 to {}", kMostTrains));
      }
      request.trains = value.get<std::uint64_t>();
    } else if (name == "dark") {
      request.dark = value;
    } else if (name == "processing") {
      request.processing = processing_named(value.get<std::string>());
    } else if (name == "keep") {
      request.keep = keep_named(value.get<std::string>());
    } else if (name == "also_keep") {
      request.also_keep = value.get<double>();
    } else if (name == "pulses" || name == "cells") {
      (name == "pulses" ? request.pulses.ids : request.pulses.cells) =
          parse_pulse_list(name, value.get<std::string>());
    } else if (!read_label(name, value, request.labels)) {
      throw std::invalid_argument(fmt::format("a run has no option \"{:.40}\"", name));
    }
  }
  return run_json(Client(call.config, call.watcher).start_run(request));
}

Json stop_run(const Call& call) {
  refuse_other_keys(call.arguments, {"run"});
  std::optional<RunId> named;
  if (call.arguments.contains("run")) named = run_named(call.arguments.at("run"));
  const std::optional<Run> run = Client(call.config, call.watcher).stop_run(named);
  return run ? Json(run_json(*run)) : Json{{"run", nullptr}};
}

Json tune(const Call& call) {
  RetuneRequest request;
  for (const auto& [name, value] : call.arguments.items()) {
    if (name == "lit_photons" || name == "hit_percent") {
      (name == "lit_photons" ? request.lit_photons : request.hit_percent) = value.get<double>();
    } else if (name == "spot_sigma" || name == "spot_dispersion") {
      (name == "spot_sigma" ? request.spot_sigma : request.spot_dispersion) = value.get<double>();
    } else if (name == "min_spots" || name == "spot_pixels") {
      if (!value.is_number_unsigned())
        throw std::invalid_argument(name + " must be a whole number");
      (name == "min_spots" ? request.min_spots : request.spot_pixels) =
          std::min<std::uint64_t>(value.get<std::uint64_t>(), UINT32_MAX);
    } else {
      throw std::invalid_argument(fmt::format("there is no threshold \"{:.40}\"", name));
    }
  }
  if (call.arguments.empty()) throw std::invalid_argument("give a threshold to change");
  return tuning_json(Client(call.config, call.watcher).retune(request));
}

// Values come as the operator typed them, and the device's server reads them as its types.
devices::Command set(const Json& given) {
  refuse_other_keys(given, {"device", "property", "value"});
  return {.verb = devices::Command::Verb::set,
          .device = given.at("device"),
          .name = given.at("property"),
          .arguments = {given.at("value").get<std::string>()},
          .typed_in = true};
}

devices::Command call_device(const Json& given) {
  refuse_other_keys(given, {"device", "command", "arguments"});
  const auto texts = given.value("arguments", std::vector<std::string>{});
  return {.verb = devices::Command::Verb::call,
          .device = given.at("device"),
          .name = given.at("command"),
          .arguments = {texts.begin(), texts.end()},
          .typed_in = true};
}

}  // namespace

const Endpoints& commands() {
  static const Endpoints kCommands{{"/api/run/start", start_run},
                                   {"/api/run/stop", stop_run},
                                   {"/api/run/edit", edit_run},
                                   {"/api/tune", tune}};
  return kCommands;
}

const std::map<std::string, devices::Command (*)(const Json&)>& device_commands() {
  static const std::map<std::string, devices::Command (*)(const Json&)> kCommands{
      {"/api/device/set", set}, {"/api/device/call", call_device}};
  return kCommands;
}

}  // namespace trainline::console
