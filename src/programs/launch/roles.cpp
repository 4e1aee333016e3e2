#include "launch/roles.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <nlohmann/json.hpp>

#include "base/process.h"
#include "builder/builder.h"
#include "config/load.h"
#include "config/roster.h"
#include "control/control.h"
#include "dectris/dectris_source.h"
#include "device_recorder/recorder.h"
#include "device_server/groups.h"
#include "device_server/ownership/lost_claims.h"
#include "device_server/stores/depot.h"
#include "etcd/etcd_log.h"
#include "etcd/etcd_member.h"
#include "files/import/gain_file.h"
#include "files/store/disk_catalog_file.h"
#include "files/store/mapped_constants_cache.h"
#include "frontend/frontend.h"
#include "frontend/readout/clocked_source.h"
#include "input/open_frames.h"
#include "launch/broker_key.h"
#include "launch/companion.h"
#include "launch/device_node.h"
#include "launch/drain_mark.h"
#include "launch/epoch_tap.h"
#include "launch/node_disks.h"
#include "launch/rebirth.h"
#include "launch/sample_motor.h"
#include "launch/storage_node.h"
#include "launch/upkeep.h"
#include "launch/working_memory.h"
#include "metrics/metrics_server.h"
#include "net/socket_host.h"
#include "protocol/detector_node.h"
#include "protocol/leave_taking.h"
#include "source_plugin/plugin_source.h"
#include "stages/child_stages.h"
#include "udp/udp_source.h"

namespace trainline {
namespace {

// A coordinator whose status also speaks for the servers beside it.
class ControlNode final : public NodeWrapper {
 public:
  ControlNode(SocketHost& host, const Config& config)
      : config_(config),
        member_(config, host.self(), bundled_program("etcd"),
                drain_mark_of(config, host.self()).is_set),
        broker_key_(config, host.self()),
        broker_(Companion::broker(config, host.self(), broker_key_.password())),
        console_(Companion::console(config, host.self())),
        log_(host.context(), address_of(config, host.self(), Service::etcd_client),
             security::client_tls(config), [this] { member_.give_up_damaged_data(); }),
        tap_(
            log_, [this]() -> const Catalog& { return control_.catalog(); },
            [this](const BeginEpoch& begin) {
              lost_claims_.on_epoch(config_, raw(begin.epoch), begin.copy.has_value());
              tell_whether_checked();
            }),
        recorder_(config),
        catalog_file_(config.node_dir(host.self())),
        control_(host, config, tap_, catalog_file_, &recorder_),
        self_(host.self()) {
    open_depot();
  }

  Duration on_tick() override {
    control_.set_duty(!draining_              ? Duty::serving
                      : member_.status().left ? Duty::drained
                                              : Duty::draining);
    has_served_ |= control_.serves_catalog();
    tell_whether_checked();
    return NodeWrapper::on_tick();
  }
  void on_roster() override {
    NodeWrapper::on_roster();
    recorder_.reload(config_);
    open_depot();
    console_.restart();
  }
  void set_draining(bool draining) override {
    draining_ = draining;
    member_.set_leaving(draining);
  }

  void describe(nlohmann::json& status) override {
    NodeWrapper::describe(status);
    const EtcdMember::Status member = member_.status();
    const bool broker_serving = broker_.serving();
    status["device_tables"] = devices_fingerprint(config_);
    status["leader"] = member.leader;
    status["console"] = console_.serving();
    // The member learns of a cancelled drain a little later, and must vote before it is ready.
    const bool drained = draining_ && member.left;
    status["drained"] = drained;
    status["ready"] =
        (drained || (status.value("ready", false) && member.voting)) && broker_serving;
    if (!member.waiting_for.empty()) status["warnings"].push_back(member.waiting_for);
    if (!broker_serving) status["warnings"].push_back("Its NATS server is not running.");
  }

 private:
  Node& inner() override { return control_; }
  void open_depot() {
    if (!depot_ && !config_.devices.empty()) depot_.emplace(config_, self_);
  }
  // Only the catalog's witnesses can tell that etcd's disks are old or empty.
  void tell_whether_checked() {
    member_.set_checked(has_served_ && lost_claims_.has_made_up_for_all());
  }

  const Config& config_;  // The host's, which follows a reload.
  EtcdMember member_;
  BrokerKey broker_key_;
  Companion broker_;
  Companion console_;
  EtcdLog log_;
  devices::LostClaims lost_claims_;
  EpochTap tap_;
  devices::Recorder recorder_;
  DiskCatalogFile catalog_file_;
  Control control_;
  NodeId self_;
  std::optional<devices::Depot> depot_;
  bool has_served_ = false;
  bool draining_ = false;
};

// `down` and the supervisor each send SIGTERM, and the second must not cut the shutdown short.
// Asio keeps its handler and its pipe for as long as any set exists, and this one always will.
struct StopSignals {
  boost::asio::io_context context;
  boost::asio::signal_set signals{context, SIGTERM, SIGINT};

  static StopSignals& lasting() {
    static auto* const kSignals = new StopSignals;
    return *kSignals;
  }
  // Whether any has come. From now on one ends the process.
  bool give_up() {
    std::signal(SIGTERM, SIG_DFL);
    std::signal(SIGINT, SIG_DFL);
    signals.async_wait([](const boost::system::error_code& /*error*/, int /*number*/) {});
    context.poll();
    return context.stopped();
  }
};

// It sets `end` before the role is destroyed.
void serve(SocketHost& host, LeaveTaking::End& end, Node&& role) {
  const Config& config = host.config();
  LeaveTaking leave(host, config, role,
                    {.objection_to_restart = rebirth_check(config, host.self()),
                     .end = [&](LeaveTaking::End how) {
                       end = how;
                       host.stop();
                     }});
  Upkeep node(host, config, leave);
  const MetricsServer metrics(config, host.self(), host, node);
  boost::asio::signal_set signals(host.context(), SIGTERM, SIGINT);
  StopSignals::lasting();
  signals.async_wait([&leave](const boost::system::error_code& error, int /*number*/) {
    if (!error) leave.stop();
  });
  host.run(node);
}

void serve_detector(SocketHost& host, LeaveTaking::End& end, const MakeNode& make) {
  serve(host, end, std::move(*make_for_its_detector(host, host.config(), make)));
}

Overlap overlap_of(Config config, const DetectorConfig& detector) {
  if (detector.sample_motor.empty()) return {};
  config.detector = detector;
  return [motor = std::make_shared<SampleMotor>(config)] { return motor->overlap(); };
}

void check_stages(const Config& config) {
  for (const StageConfig& stage : config.processing.stages) {
    if (std::filesystem::is_regular_file(stage.plugin)) continue;
    throw std::runtime_error(fmt::format("processing.stages: the plugin of {}, {}, is not a file",
                                         stage.name, stage.plugin.string()));
  }
}

void check_sample_motor(const Config& config, const std::string& name) {
  if (name.empty() || devices::Directory(config).locate(name)) return;
  throw std::runtime_error(fmt::format("detector.sample_motor: there is no device {}", name));
}

// For those of the nodes that serve it.
void check_detector(const Config& config, unsigned number, std::span<const NodeId> nodes) {
  const DetectorConfig& detector = config.detector_numbered(number);
  const auto starts = [&](Role role) {
    return std::ranges::any_of(
        nodes, [&](NodeId node) { return node.role == role && detector_of(node) == number; });
  };
  for (const NodeId node : nodes) {
    if (node.role != Role::frontend || detector_of(node) != number) continue;
    check_source(detector, within_detector(node).index);
  }
  if (starts(Role::frontend)) check_sample_motor(config, detector.sample_motor);
  if (starts(Role::frontend) && detector.source == DetectorConfig::Source::plugin) {
    check_plugin_source(detector);
  }
  if (starts(Role::builder)) check_stages(config.view_of(number));
}

}  // namespace

void check_inputs(const Config& config, std::span<const NodeId> nodes) {
  try {
    for (unsigned number = 0; number < config.detectors(); ++number) {
      check_detector(config, number, nodes);
    }
    const auto starts = [&](Role role) {
      return std::ranges::count(nodes, role, &NodeId::role) != 0;
    };
    if (starts(Role::device_server) || starts(Role::control)) devices::check_devices(config);
    if (starts(Role::device_server)) devices::check_classes(config);
    if (starts(Role::storage)) read_gain_file(config);
  } catch (const std::exception& error) {
    throw ConfigError(fmt::format("{}: {}", config.file.string(), error.what()));
  }
}

// A node listens only once its slow preparations are over, so that peers do not wait on it.
AfterServing serve_role(const Config& config, NodeId self) {
  const Config own = detector_of(self) == 0 ? config : config.view_of(detector_of(self));
  const unsigned index = within_detector(self).index;
  ready_working_memory(own, within_detector(self));
  LeaveTaking::End end;
  switch (self.role) {
    case Role::frontend: {
      std::unique_ptr<FrameMaker> maker;
      std::unique_ptr<Source> source;
      if (own.detector.source == DetectorConfig::Source::udp) {
        source = open_udp_source(own, index, [&end] { return end.source_goes_on; });
      } else if (own.detector.source == DetectorConfig::Source::plugin) {
        source = open_plugin_source(own.detector, index);
      } else if (own.detector.source == DetectorConfig::Source::dectris) {
        source = open_dectris_source(own.detector);
      } else {
        maker = open_frame_maker(own.detector, index, overlap_of(config, own.detector));
      }
      SocketHost host(config, self);
      if (maker) {
        source = std::make_unique<ClockedSource>(host, own.detector, *maker,
                                                 take_note_that_source_went_on(config, self));
      }
      Feed feed{std::move(source), [&host](auto task) { host.post(std::move(task)); }};
      serve_detector(host, end, [&](Host& its, const Config& view) {
        return std::make_unique<Frontend>(its, view, std::move(feed));
      });
      if (maker && end.source_goes_on) note_that_source_goes_on(config, self);
      break;
    }
    case Role::builder: {
      MappedConstantsCache cache(config.hall.data_dir / ".cache");
      std::optional<stages::SharedFrames> frames;
      if (!own.processing.stages.empty()) frames.emplace(own);
      SocketHost host(config, self);
      const auto runner =
          frames ? std::make_unique<stages::ChildStages>(host, own, *frames) : nullptr;
      serve_detector(host, end, [&](Host& its, const Config& view) {
        return std::make_unique<Builder>(its, view, cache, runner.get());
      });
      break;
    }
    case Role::storage: {
      Config with_gain = config;
      const std::unique_ptr<LabelledShelf> shelf = open_shelf(with_gain, self);
      if (!config.processing.gain_file.empty()) {
        with_gain.processing.read_gain = [&config] { return read_gain_file(config); };
      }
      SocketHost host(with_gain, self);
      serve(host, end, StorageNode(host, host.config(), *shelf));
      shelf->back_up_catalog();
      break;
    }
    case Role::control: {
      SocketHost host(config, self);
      serve(host, end, ControlNode(host, host.config()));
      break;
    }
    case Role::device_server: {
      DeviceNode node(config, self);
      SocketHost host(config, self);
      serve(host, end, std::move(node));
      break;
    }
    case Role::client:
      throw ConfigError(fmt::format("{} cannot be run as a node", node_name(self)));
  }
  return end.restarts && !StopSignals::lasting().give_up() ? AfterServing::restart
                                                           : AfterServing::stop;
}

}  // namespace trainline
