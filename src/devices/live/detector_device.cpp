#include "live/detector_device.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "live/live_feed.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

using namespace devices;

constexpr Duration kPatience = 5s;  // For a measurement's next train.

std::string values_property(const std::string& stage) { return "stage_" + stage; }
std::string state_property(const std::string& stage) { return "outcome_" + stage; }
std::string listed(ModuleSet modules) { return fmt::to_string(fmt::join(modules.members(), ",")); }

// The feed runs on a thread of its own, and hands each train to the driver as a job.
class Detector : public Driver {
 public:
  Detector(Context& device, std::shared_ptr<const Config> config)
      : device_(device),
        config_(std::move(config)),
        host_(*config_, SocketHost::new_client(), {.dial = LiveFeed::dials}),
        feed_(host_, host_.config(),
              {.clocks = true, .on_train = [this](const LiveTrain& train, bool newest) {
                 device_.after(0s, [this, train, newest, lag = feed_.clock_lag()] {
                   take(train, newest, lag);
                 });
               }}) {
    device_.publish("alignment", false);
    thread_ = std::jthread([this] { host_.run(feed_); });
  }
  ~Detector() override { host_.stop(); }

  Progress write(std::string_view property, const Value& value) override {
    if (property == "alignment") aligning_ = std::get<bool>(value);
    state_wishes();
    return Progress::finished;
  }

  Progress call(std::string_view command, std::span<const Value> arguments) override {
    if (measurement_) end(command == "stop" ? "it was stopped" : "a later one replaced it");
    if (command == "stop") return Progress::finished;
    measurement_ = {.after = std::chrono::system_clock::now(),
                    .wanted = std::get<std::int64_t>(arguments.front())};
    device_.set_state(State::acquiring);
    state_wishes();
    expect_train();
    return Progress::underway;
  }

 private:
  struct Measurement {
    WallTime after{};
    std::int64_t wanted = 0;
    std::int64_t trains = 0;
    double frames = 0;
    double hits = 0;
    double photons = 0;
    ModuleSet missing;      // From the trains that were averaged.
    ModuleSet passed_over;  // From the trains since the last of those.
  };

  void take(const LiveTrain& train, bool newest, Duration clock_lag) {
    if (!train.result) return;
    if (newest) show(train, *train.result);
    if (!measurement_ || train.triggered <= measurement_->after + clock_lag) return;
    Measurement& sums = *measurement_;
    const bool may_lack_some = device_.value("allowMissingModules") == Value(true);
    if (!train.result->is_measured() || (!train.result->missing.empty() && !may_lack_some)) {
      sums.passed_over = sums.passed_over | train.result->missing;
      return;
    }
    sums.passed_over = {};
    sums.missing = sums.missing | train.result->missing;
    sums.frames += train.result->frames;
    sums.hits += train.result->hits;
    sums.photons += train.result->intensity * train.result->frames;
    if (++sums.trains < sums.wanted) return expect_train();
    publish_change("meanMissingModules", listed(sums.missing));
    device_.publish("meanHitRate", sums.hits / sums.frames);
    device_.publish("meanIntensity", sums.photons / sums.frames);
    end({});
  }

  // The train's ID comes last, so that a subscriber who sees it has seen the rest.
  void show(const LiveTrain& train, const TrainResult& result) {
    std::vector<std::string> names;
    for (const Region& region : train.tuning.regions) names.push_back(region.name);
    publish_change("runNumber", std::int64_t{raw(train.run)});
    publish_change("tuning", std::int64_t{train.tuning.revision});
    publish_change("regionNames", fmt::to_string(fmt::join(names, ",")));
    publish_change("frames", std::int64_t{result.frames});
    publish_change("missingModules", listed(result.missing));
    publish_change("clipped", static_cast<std::int64_t>(result.clipped));
    device_.publish("hits", std::int64_t{result.hits});
    device_.publish("hitRate", result.hit_rate());
    device_.publish("intensity", result.intensity);
    publish_change("regions", result.regions);
    for (const StageResult& stage : result.stages) {
      if (std::ranges::count(config_->processing.stages, stage.name, &StageConfig::name) == 0)
        continue;
      publish_change(state_property(stage.name), std::string(stage_state_name(stage.state)));
      device_.publish(values_property(stage.name),
                      std::vector<double>(stage.values.begin(), stage.values.end()));
    }
    device_.publish("trainId", static_cast<std::int64_t>(raw(train.train)));
  }

  void publish_change(std::string_view property, Value value) {
    if (device_.value(property) != value) device_.publish(property, std::move(value));
  }

  void expect_train() {
    device_.after(kPatience + config_->detector.beat.period, [this, turn = ++turn_] {
      if (turn != turn_ || !measurement_) return;
      const ModuleSet missing = measurement_->passed_over;
      end(missing.empty()
              ? "no results come: they need a dark run, a builder and a front-end"
              : fmt::format("the results lack module {}; to measure with the other modules, set "
                            "allowMissingModules",
                            listed(missing)));
    });
  }

  void end(const std::string& failure) {
    ++turn_;
    measurement_.reset();
    device_.set_state(State::on);
    failure.empty() ? device_.finish() : device_.interrupt(failure);
    state_wishes();
  }

  void state_wishes() {
    host_.post([this, align = aligning_ || measurement_] { feed_.set_wishes(false, align); });
  }

  Context& device_;
  std::shared_ptr<const Config> config_;
  bool aligning_ = false;
  std::optional<Measurement> measurement_;
  std::uint64_t turn_ = 0;  // Timeouts from earlier turns do nothing.
  SocketHost host_;
  LiveFeed feed_;
  std::jthread thread_;
};

Schema schema_for(const Config& config) {
  const auto shown = [](std::string name, Type type, std::string help, std::string unit = {}) {
    return Property{
        .name = std::move(name), .type = type, .unit = std::move(unit), .help = std::move(help)};
  };
  Schema schema{
      .help = "What the builders measured on the newest train.",
      .properties =
          {shown("trainId", Type::integer,
                 "The train that the other values are of. It changes last."),
           shown("runNumber", Type::integer, "0 between runs."),
           shown("frames", Type::integer, "How many were looked at."),
           shown("hits", Type::integer, "How many frames are hits."),
           shown("hitRate", Type::number, "Hits over frames."),
           shown("intensity", Type::number, "In the lit pixels of a mean frame.", "photons"),
           shown("regions", Type::numbers, "The intensity in each region.", "photons"),
           shown("regionNames", Type::text, "Separated by commas."),
           shown("clipped", Type::integer, "Values that saturated."),
           shown("missingModules", Type::text, "Those that the results lack, separated by commas."),
           shown("tuning", Type::integer, "The revision of the thresholds and regions."),
           shown("meanHitRate", Type::number, "Over the trains of the last `measure`."),
           shown("meanIntensity", Type::number, "Over the trains of the last `measure`.",
                 "photons"),
           shown("meanMissingModules", Type::text, "Those that the last `measure` lacks."),
           {.name = "allowMissingModules",
            .type = Type::boolean,
            .access = Access::setting,
            .initial = false,
            .help = "Lets `measure` average results that lack modules."},
           {.name = "alignment",
            .type = Type::boolean,
            .access = Access::target,
            .help = "Keeps the results coming between runs."}},
      .commands = {{.name = "measure",
                    .arguments = {{.name = "trains", .type = Type::integer, .limits = {1, 1e6}}},
                    .help = "Averages trains that are triggered from now on, also between runs."},
                   {.name = "stop", .help = "Gives up a measurement."}}};
  for (const StageConfig& stage : config.processing.stages) {
    schema.properties.push_back(
        shown(values_property(stage.name), Type::numbers, "The stage's result."));
    schema.properties.push_back(
        shown(state_property(stage.name), Type::text, "Whether the stage got through."));
  }
  return schema;
}

}  // namespace

DeviceClass detector_class(const Config& config) {
  return [&config](Options& /*options*/) -> Blueprint {
    return {schema_for(config), [copy = std::make_shared<const Config>(config)](Context& device) {
              return std::make_unique<Detector>(device, copy);
            }};
  };
}

}  // namespace trainline
