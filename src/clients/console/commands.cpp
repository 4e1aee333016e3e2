#include <fmt/core.h>

#include "client/client.h"
#include "client/run_facts.h"
#include "client/run_json.h"
#include "client/tuning_json.h"
#include "console/api.h"
#include "device_protocol/values.h"

namespace trainline::console {
namespace {

constexpr std::uint64_t kMostTrains = 1'000'000'000;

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
    } else {
      throw std::invalid_argument(fmt::format("a run has no option \"{:.40}\"", name));
    }
  }
  return run_json(Client(call.config).start_run(request));
}

Json stop_run(const Call& call) {
  const std::optional<Run> run = Client(call.config).stop_run();
  return run ? Json(run_json(*run)) : Json{{"run", nullptr}};
}

Json tune(const Call& call) {
  RetuneRequest request;
  for (const auto& [name, value] : call.arguments.items()) {
    if (name != "lit_photons" && name != "hit_percent") {
      throw std::invalid_argument(fmt::format("there is no threshold \"{:.40}\"", name));
    }
    (name == "lit_photons" ? request.lit_photons : request.hit_percent) = value.get<double>();
  }
  if (call.arguments.empty()) throw std::invalid_argument("give a threshold to change");
  return tuning_json(Client(call.config).retune(request));
}

Json conclude(const devices::Outcome& outcome) {
  if (outcome.status != devices::Status::done) throw devices::Error(outcome.status, outcome.cause);
  if (outcome.completion == devices::Completion::unknown) {
    throw devices::Error(devices::Status::unknown, "applied, but " + outcome.cause);
  }
  return {{"outcome", devices::status_name(outcome.status)},
          {"completion", devices::completion_name(outcome.completion)},
          {"cause", outcome.cause}};
}

// Values come as the operator typed them, and the device's server reads them as its types.
Json set(const Call& call) {
  const Json& given = call.arguments;
  return conclude(call.devices.client()
                      ->set(given.at("device"), given.at("property"),
                            given.at("value").get<std::string>(),
                            {.typed_in = true, .who = call.who})
                      .secured());
}

Json call_device(const Call& call) {
  const Json& given = call.arguments;
  const auto texts = given.value("arguments", std::vector<std::string>{});
  return conclude(call.devices.client()
                      ->call(given.at("device"), given.at("command"), {texts.begin(), texts.end()},
                             {.typed_in = true, .who = call.who})
                      .secured());
}

}  // namespace

const Endpoints& commands() {
  static const Endpoints kCommands{{"/api/run/start", start_run},
                                   {"/api/run/stop", stop_run},
                                   {"/api/tune", tune},
                                   {"/api/device/set", set},
                                   {"/api/device/call", call_device}};
  return kCommands;
}

}  // namespace trainline::console
