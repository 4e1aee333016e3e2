#include "sim/hall.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <memory>

#include "builder/builder.h"
#include "catalog/exports.h"
#include "config/block_length.h"
#include "config/file_length.h"
#include "control/control.h"
#include "frontend/frontend.h"
#include "frontend/readout/clocked_source.h"
#include "protocol/detector_node.h"
#include "sim/drains.h"
#include "sim/restarts.h"
#include "sim/show.h"
#include "sim/verdict_judge.h"
#include "storage/storage.h"
#include "supplier/supplier.h"

namespace trainline::sim {
namespace {

// In a node's status, all of which are zero at rest.
constexpr std::array kIdleFigures{"open_trains", "reserved_bytes", "granted_bytes", "transfers"};

// Puts the nodes' log lines into the trace.
class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    world_.note("{} says: {}", Process::acting != nullptr ? Process::acting->machine().name : "",
                std::string_view(line.payload.data(), line.payload.size()));
  }
  void flush_() override {}

  const World& world_;
};

Plan with_blocks(Plan plan) {
  HallConfig& hall = plan.config.hall;
  if (hall.block_trains == 1 && !plan.travels_singly)
    hall.block_trains = block_trains_for(plan.config);
  hall.trains_per_file = in_whole_blocks(hall.trains_per_file, hall.block_trains);
  for (FurtherDetector& it : plan.config.further) {
    it.block_trains = block_trains_for({.hall = hall, .detector = it.detector});
    it.trains_per_file = in_whole_blocks(it.trains_per_file, it.block_trains);
  }
  return plan;
}

}  // namespace

Plan small_hall() {
  Plan plan;
  plan.config.hall.builders = 3;
  plan.config.hall.storage = 3;
  plan.config.hall.trains_per_file = 4;
  plan.config.detector.shape = {.modules = 3, .frames = 2, .rows = 2, .cols = 8};
  return plan;
}

Hall::Hall(World& world, Plan chosen)
    : world(world),
      plan(with_blocks(std::move(chosen))),
      network(world, plan.network),
      log(world, network, plan.log),
      checker(world, config, disks) {
  if (world.traces(Trace::events)) {
    spdlog::default_logger()->sinks() = {std::make_shared<TraceSink>(world)};
  }
  spdlog::set_level(world.traces(Trace::events) ? spdlog::level::debug : spdlog::level::off);
  log.on_commit = [this](std::string_view entry) { checker.on_commit(entry); };
  log.on_roll_back = [this](const Log::Image& image) { checker.on_roll_back(image.entries); };
  log.take_snapshot = [this] { return checker.catalog_in_log().snapshot(); };
  const auto judge = std::make_shared<VerdictJudge>(*this);
  checker.on_decided = [this, judge](const Run& run, const Verdict& verdict) {
    if (run.settings.source) return;
    if (!is_track(run.id)) causes_.on_verdict(run, verdict);
    judge->on_verdict(run, verdict);
  };
  network.on_sent = [this, judge](NodeId from, NodeId to, const Message& message, bool dropped) {
    judge->on_sent(from, message);
    if (detector_of(from) == 0 && detector_of(to) == 0)
      causes_.on_message(from, to, message, dropped);
    checker.saved.on_sent(from, to, message);
    if (const auto* propose = std::get_if<Propose>(&message)) checker.on_proposed(*propose);
  };
  control_disks.resize(config.hall.control);

  std::vector<NodeId> nodes = config.nodes();
  nodes.push_back(kClient);
  for (unsigned index = 0; index < config.sources.size() + config.spares.hosts.size(); ++index) {
    nodes.push_back(program_node(index));
  }
  for (const NodeId node : nodes) {
    Machine& added = machines_[node] = {node, node_name(node)};
    added.byte_time = plan.byte_time;
    network.add(added);
    if (node.role == Role::control) log.add(added);
    if (node.role == Role::frontend && detector_of(node) == 0) {
      modules.emplace_back(config.detector.shape, node.index);
    } else if (node.role == Role::frontend) {
      further_modules_.try_emplace(node, config.detector_numbered(detector_of(node)).shape,
                                   within_detector(node).index);
    }
    if (node.role == Role::builder) constants_.try_emplace(node, world);
    if (node.role != Role::storage) continue;
    Disk& disk = disks.emplace_back(world, added.name);
    disk.between_calls = [&added] { added.process->interleave(); };
    disk.on_dropped = [this, node](RangeKey range, const std::vector<PieceInfo>& sound) {
      checker.on_dropped(node.index, range, sound);
    };
    disk.on_visible = [this, node](FileKey name, const Disk::File& file) {
      checker.on_visible(node.index, name, file);
    };
  }
  for (const NodeId node : nodes) start(node);
}

Hall::~Hall() {
  spdlog::set_level(spdlog::level::off);
  Process::acting = nullptr;
}

std::unique_ptr<Node> Hall::make_node(Process& process) {
  const unsigned index = process.self().index;
  switch (process.self().role) {
    case Role::frontend:
      return make_for_its_detector(process, config, [&](Host& host, const Config& view) {
        std::unique_ptr<Source> source = plan.source_for ? plan.source_for(process) : nullptr;
        Module& module =
            view.detector_number == 0 ? modules[index] : further_modules_.at(process.self());
        if (!source)
          source = std::make_unique<ClockedSource>(
              process, view.detector, module,
              std::exchange(process.machine().source_went_on, false));
        return std::make_unique<Frontend>(host, view,
                                          Feed{std::move(source), [&process](Action task) {
                                                 process.after({}, std::move(task));
                                               }});
      });
    case Role::builder:
      return make_for_its_detector(process, config, [&](Host& host, const Config& view) {
        return std::make_unique<Builder>(
            host, view, constants_.at(plan.network.one_host ? builder_node(0) : process.self()));
      });
    case Role::storage:
      disks[index].remount();
      return std::make_unique<Storage>(process, config, disks[index]);
    case Role::control:
      return std::make_unique<Control>(process, config, log.member_for(process),
                                       control_disks[index]);
    default:
      if (index > config.sources.size()) {
        return plan.spare_for(process, config,
                              config.spares.hosts.at(index - spare_node(config, 0).index));
      }
      if (index != 0) {
        return std::make_unique<Supplier>(process, config, config.sources[index - 1], 1 << 20);
      }
      return std::make_unique<Client>(process, config, world, checker);
  }
}

StorageSet Hall::storage_up() const {
  StorageSet up;
  for (unsigned node = 0; node < disks.size(); ++node) {
    if (is_up(storage_node(node))) up.insert(node);
  }
  return up;
}

Client& Hall::client() { return static_cast<Client&>(machine(kClient).process->node()); }

nlohmann::json Hall::status(NodeId node) {
  nlohmann::json status = nlohmann::json::object();
  machine(node).process->node().describe(status);
  return status;
}

void Hall::start(NodeId node) {
  Machine& host = machine(node);
  if (host.process != nullptr) return;
  if (world.now() > 0s) world.note("FAULT {} starts", host.name);
  Process& process = processes_.emplace_back(world, network, host, plan.job_time);
  Process::acting = host.process = &process;
  host.powered = true;
  network.on_started(process);
  std::unique_ptr<Node> role = make_node(process);
  if (node.role != Role::client) role = with_leave_taking(*this, process, std::move(role));
  if (node.role == Role::storage) role = with_duties(process, std::move(role));
  process.run(std::move(role));
}

void Hall::crash(NodeId node) {
  Machine& host = machine(node);
  if (host.process == nullptr) return;
  world.note("FAULT {} {}", host.name, host.powered ? "crashes" : "loses power");
  host.process->die([&] {
    if (node.role == Role::storage) disks[node.index].doom();
  });
  network.on_died(*std::exchange(host.process, nullptr));
  // The node may have been etcd's leader.
  if (node.role == Role::control && world.random.percent(30)) {
    log.stall(world.random.between(100ms, 1500ms));
  }
}

void Hall::power_off(NodeId node) {
  if (!is_up(node)) return;
  machine(node).powered = false;
  crash(node);
  if (node.role == Role::builder) constants_.at(node).clear();
}

void Hall::pause(NodeId node) {
  if (!is_up(node)) return;
  world.note("FAULT {} pauses", machine(node).name);
  machine(node).process->pause();
}

void Hall::resume(NodeId node) {
  if (!is_up(node)) return;
  world.note("FAULT {} resumes", machine(node).name);
  machine(node).process->resume();
}

void Hall::move_storage(unsigned node, const std::string& host) {
  crash(storage_node(node));
  plan.config.hosts[storage_node(node)] = host;
  start(storage_node(node));
}

void Hall::wait(Duration time) {
  const Duration end = world.now() + time;
  do {
    causes_.observe();
  } while (!world.failed() && world.step(end));
}

bool Hall::await(const std::function<bool()>& reached, Duration limit) {
  const Duration start = world.now();
  while (!world.failed() && !reached()) {
    const Duration waited = world.now() - start;
    if (waited >= limit) return false;
    wait(std::clamp<Duration>(waited / 4, 2ms, 100ms));
  }
  return !world.failed();
}

std::string Hall::unrest() {
  if (!checker.is_confirmed()) return "the catalog has not been confirmed";
  for (const auto& [id, run] : catalog().runs()) {
    if (config.archive.exists() && checker.saved.archive.is_there && !run.deleted &&
        run.finished() && complete_export(run) == nullptr) {
      return fmt::format("run {} has not been archived", raw(id));
    }
  }
  if (std::string why = checker.unrest(storage_up()); !why.empty()) return why;
  for (const auto& [node, host] : machines_) {
    if (host.process == nullptr || node.role == Role::client) continue;
    const nlohmann::json now = status(node);
    if (!now.value("ready", false)) return host.name + " is not ready";
    if (now.value("free_slots", 0) != now.value("slots", 0)) return host.name + " has lost a slot";
    for (const char* figure : kIdleFigures) {
      if (now.value(figure, 0ULL) != 0) return fmt::format("{} has {}", host.name, now.dump());
    }
  }
  return {};
}

void Hall::outwait_slow_disks() {
  for (const unsigned node : storage_up().members()) {
    const Duration left = machine(storage_node(node)).delayed_until - world.now();
    if (left > 0s) wait(left + 1s);
  }
}

void Hall::await_rest(Duration limit) {
  if (!await([this] { return unrest().empty(); }, limit) && !world.failed()) {
    world.fail("no progress after healing: {}", unrest());
  }
  if (!std::exchange(has_rested_, true)) causes_.begin();
  for (Disk& disk : disks) {
    disk.destroyed.clear();
    disk.harmed = disk.exchanged = disk.lost_a_drive = false;
  }
}

}  // namespace trainline::sim
