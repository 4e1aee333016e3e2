#include "sim/scenario.h"

#include <algorithm>

#include "catalog/dark_runs.h"
#include "catalog/ledger_row.h"
#include "processing/piece.h"
#include "sim/below_the_floor.h"
#include "sim/blocks.h"
#include "sim/control_loss.h"
#include "sim/control_outage.h"
#include "sim/drains.h"
#include "sim/full_disks.h"
#include "sim/operator.h"
#include "sim/programs.h"
#include "sim/schedule.h"
#include "sim/show.h"
#include "sim/stale_catalog.h"
#include "sim/triggers.h"

namespace trainline::sim {
namespace {

constexpr Duration kRestWithin = 180s;

enum class Weather : std::uint8_t {
  calm,      // No faults, so every train must be complete.
  single,    // One fault a round, which may cost only what it says.
  storm,     // Faults overlap. Trains may be lost, but no promise broken.
  overload,  // Too little of something, and perhaps a storm as well.
};

Weather draw_weather(Random& random, Focus focus) {
  const unsigned roll = focus == Focus::storms ? random.between(55, 99) : random.below(100);
  if (roll < 5) return Weather::calm;
  if (roll < 55) return Weather::single;
  return roll < 92 ? Weather::storm : Weather::overload;
}

// Small halls are the likeliest: they are the quickest, and have the least to spare.
Plan draw_plan(Random& random, Weather weather, Travel travel) {
  Plan plan;
  Config& config = plan.config;
  config.detector.shape = {
      .modules = random.pick({1U, 2U, 2U, 2U, 3U, 3U, 4U, random.between(5, 7)}),
      .frames = random.pick({1U, 1U, 2U, 3U}),
      .rows = random.between(1, 2),
      .cols = random.pick({5U, 8U, 16U})};
  config.detector.beat.period = random.pick<Duration>({20ms, 50ms, 100ms, 100ms, 200ms});
  config.hall.builders = random.pick({2U, 2U, 3U, 3U, 4U});
  config.hall.storage = random.pick({2U, 3U, 3U, 3U, 4U, 4U, random.between(5, 9)});
  config.hall.trains_per_file = random.pick({1U, 2U, 3U, 4U, 8U, 256U});
  config.network.port_queue_bytes = random.pick({0U, 256U, 256U << 10U, 256U << 10U, 256U << 10U});
  config.recovery.repair_after = random.pick<Duration>({1s, 1s, 2s, 10s});

  if (random.percent(2)) config.hall.control = 5;
  if (random.percent(8)) config.hall.builders = random.between(5, 44);  // Often more than slots.
  if (random.below(200) == 0) {  // As many nodes as the real hall.
    config.detector.shape.modules = 16;
    config.detector.beat.period = 100ms;
    config.hall.storage = 8;
    config.hall.builders = 40;
  } else if (random.below(500) == 0) {  // Pieces that go to storage while they are still growing.
    config.detector.shape = {.modules = 2, .frames = 8, .rows = 64, .cols = 128};
    config.network.port_queue_bytes = 256 << 10;
  }
  if (travel == Travel::in_blocks) draw_blocks(random, config);
  plan.travels_singly = true;  // Unless blocks were drawn.

  plan.network.latency = random.pick<Duration>({100us, 500us, 2ms});
  plan.network.link_timeout = random.pick<Duration>({1s, 3s, 10s});
  plan.network.one_host = random.percent(25);
  plan.network.encode = random.percent(3);
  plan.log.latency = random.pick<Duration>({1ms, 5ms, 20ms});
  plan.log.compact_every = random.pick({0U, 0U, 3U, 10U});
  plan.job_time = random.pick<Duration>({200us, 2ms, 10ms});
  // Up to where a train's pieces and parity fill one port for half of its period.
  const Shape& shape = config.detector.shape;
  plan.byte_time = config.detector.beat.period * random.pick({0, 1, 10, 50}) / 100 /
                   static_cast<unsigned>(2 * shape.modules * max_piece_bytes(shape));
  if (weather == Weather::calm || weather == Weather::single) return plan;

  config.detector.buffer = random.pick<Duration>({500ms, 1s, 2s});
  config.recovery.patience = random.pick<Duration>({2s, 5s, 45s});
  plan.log.flaky_percent = random.pick({0U, 0U, 5U, 20U});
  if (random.percent(10)) config.hall.builders = 1;
  if (random.percent(5)) {
    config.hall.redundancy = false;
    config.hall.storage = random.between(1, 3);
    config.hall.control = random.pick({1U, 3U});
  }
  if (weather == Weather::overload) {
    config.hall.builder_memory_bytes = 2 * config.detector.shape.modules *
                                       max_piece_bytes(config.detector.shape) *
                                       config.hall.block_trains * random.between(1, 4);
    config.hall.storage_memory_bytes = random.pick({1U, 2000U, 1'000'000U});
  }
  return plan;
}

Plan with_archive(Plan plan, bool has_archive) {
  if (has_archive) plan.config.archive.dir = "/archive";
  return plan;
}

// Racks, or any two machines or nodes.
Plan with_higher_aim(Plan plan, Random& random) {
  Config& config = plan.config;
  config.hall.storage = random.between(5, 8);
  config.hall.survive =
      random.pick<Tolerance>({{1, Domain::rack}, {2, Domain::machine}, {2, Domain::node}});
  const unsigned machines = random.between(4, config.hall.storage);
  const unsigned racks = random.between(3, 4);
  for (unsigned node = 0; node < config.hall.storage; ++node) {
    config.hosts[storage_node(node)] = fmt::format("127.0.1.{}", node % machines);
    config.racks[storage_node(node)] = std::to_string(node % machines % racks);
  }
  return plan;
}

Plan with_machines(Plan plan, Random& random, bool are_shared) {
  Config& config = plan.config;
  if (!are_shared || !config.hall.redundancy) return plan;
  if (random.percent(50)) return with_higher_aim(std::move(plan), random);
  config.hall.storage = std::max(config.hall.storage, random.pick({4U, 4U, 5U, 6U}));
  const unsigned machines = random.between(config.hall.storage % 2 + 2, config.hall.storage - 1);
  for (unsigned node = 0; node < config.hall.storage; ++node) {
    config.hosts[storage_node(node)] = fmt::format("127.0.1.{}", node % machines);
  }
  return plan;
}

// A scenario is a few rounds. Each records runs while faults come and go, heals, waits for rest and
// looks at what is left.
class Scenario {
 public:
  Scenario(World& world, bool has_archive, Focus focus, Travel travel)
      : world_(world),
        random_(world.random),
        travel_(travel),
        weather_(draw_weather(random_, focus)),
        noise_(random_.percent(15) ? std::make_unique<PureNoise>() : nullptr),
        hall_(world,
              with_archive(
                  with_machines(focus == Focus::sources
                                    ? with_sources(draw_plan(random_, weather_, travel), random_)
                                    : draw_plan(random_, weather_, travel),
                                random_, focus == Focus::machines),
                  has_archive)) {}

  Result play(Focus focus) {
    is_amid_faults_ = focus == Focus::outages;
    queues_runs_ = focus == Focus::queues;
    hall_.checker.expects_shortage = weather_ != Weather::calm || focus == Focus::outages;
    slow_builders_ports();
    if (focus == Focus::machines) {
      for (Disk& disk : hall_.disks) disk.drives = random_.between(1, 4);
    }
    introduce();
    hall_.await_rest(kRestWithin);
    // In its first 15 s, a hall calls no source's train missing.
    if (focus == Focus::sources && random_.percent(70)) hall_.wait(15s);
    stand_by();
    for (unsigned rounds = random_.pick({1, 1, 1, 2, 2, 3}); rounds > 0 && !is_overruled_;
         --rounds) {
      if (focus == Focus::outages) {
        if (!world_.failed()) play_outage();
        continue;
      }
      const std::vector<Disk::Image> backup = back_up();
      if (!world_.failed()) play_round(focus);
      if (focus == Focus::storms || is_overruled_) continue;
      if (!world_.failed() && weather_ != Weather::calm && random_.percent(20)) blunder(backup);
      if (!world_.failed() && random_.percent(5)) run_out_of_room();
      if (!world_.failed() && weather_ != Weather::calm && random_.percent(6)) outlive_control();
      if (!world_.failed() && focus == Focus::machines && random_.percent(30)) drain_a_node();
    }
    if (!world_.failed() && !is_overruled_ && weather_ != Weather::calm && random_.percent(5)) {
      fall_below_the_floor();
    }
    Result result{world_.failure(), world_.fingerprint(), world_.now(), {}, schedule_.count()};
    for (const auto& [key, train] : hall_.checker.trains()) count_in(result.trains, train.verdict);
    return result;
  }

 private:
  // With many builders, each may need up to a third of the buffer's time for a train, as in the
  // real hall. Together they still have twice what the beam needs.
  void slow_builders_ports() {
    const Config& config = hall_.config;
    if (config.hall.builders < 5 || random_.percent(30)) return;
    const Duration longest = std::min(config.detector.buffer / 3,
                                      config.detector.beat.period * config.hall.builders / 2);
    const Shape& shape = config.detector.shape;
    const Duration byte_time = random_.between(longest / 2, longest) /
                               static_cast<unsigned>(2 * shape.modules * max_piece_bytes(shape));
    for (unsigned builder = 0; builder < config.hall.builders; ++builder) {
      hall_.machine(builder_node(builder)).byte_time = byte_time;
    }
  }

  void stand_by() {
    if (is_overruled_) return;
    write_off_lost_folders(hall_);
    world_.after(3s, [this] { stand_by(); });
  }

  void introduce() const {
    const Config& config = hall_.config;
    world_.note("{}: {} modules, {} builders, {} storage, {} control, redundancy {}",
                std::array{"calm", "single", "storm", "overload"}[raw(weather_)],
                config.detector.shape.modules, config.hall.builders, config.hall.storage,
                config.hall.control, config.hall.redundancy);
    world_.note("period {} s, buffer {} s, {} trains a file, patience {} s, repair after {} s",
                to_seconds(config.detector.beat.period), to_seconds(config.detector.buffer),
                config.hall.trains_per_file, to_seconds(config.recovery.patience),
                to_seconds(config.recovery.repair_after));
    if (travel_ == Travel::in_blocks) world_.note("cells of {} trains", config.hall.block_trains);
    world_.note("latency {} s, link timeout {} s, jobs {} s, port queue {} B, flaky appends {}%",
                to_seconds(hall_.plan.network.latency), to_seconds(hall_.plan.network.link_timeout),
                to_seconds(hall_.plan.job_time), config.network.port_queue_bytes,
                hall_.plan.log.flaky_percent);
  }

  // With blocks, a run has about as many of those as it would otherwise have trains.
  unsigned draw_trains(unsigned fewest, unsigned most) {
    const unsigned scale = (hall_.config.hall.block_trains + 1) / 2;
    return random_.between(fewest * scale, most * scale);
  }

  void play_round(Focus focus) {
    if (weather_ == Weather::single) hall_.outwait_slow_disks();
    world_.note("ROUND");
    const RunId before = hall_.catalog().newest_run();
    const bool long_run = random_.percent(weather_ == Weather::overload ? 80 : 20);
    const unsigned trains = long_run ? draw_trains(15, 60) : draw_trains(1, 8);
    const Duration span = hall_.config.detector.beat.period * trains + 600ms;

    schedule_.begin_round(span);
    if (weather_ == Weather::single) schedule_.add(span);
    if (weather_ == Weather::single && hall_.storage_up().size() > 2 && random_.percent(30)) {
      schedule_.persist();
    }
    if (weather_ == Weather::overload) overload(span);
    if (weather_ == Weather::storm || (weather_ == Weather::overload && random_.percent(30))) {
      storm(span);
    }
    record(trains);
    if (random_.percent(25)) record(random_.between(1, 3));
    if (random_.percent(10)) erase_a_run();
    const bool had_a_node_to_spare = finish_despite_fault(trains);
    settle();
    if (weather_ <= Weather::single && had_a_node_to_spare) check_cost(before);
    if (focus == Focus::storms) return;
    if (weather_ != Weather::calm && random_.percent(12)) lose_a_storage_node();
    if (random_.percent(20)) read_back();
    if (weather_ != Weather::calm && random_.percent(15)) lose_control_disks();
    if (weather_ != Weather::calm && random_.percent(12)) meet_a_stale_catalog();
  }

  void play_outage() {
    if (random_.percent(40)) {
      record(random_.between(1, 8));
      settle();
    }
    hall_.disks.size() >= 3 && random_.percent(60) ? meet_a_stale_catalog() : lose_control_disks();
  }

  // Makes it likely that an outage finds partial trains, several attempts, and verdicts that few
  // nodes have heard of.
  void unsettle(Duration span) {
    if (!is_amid_faults_) return;
    schedule_.begin_round(span);
    schedule_.spare_disks();
    for (unsigned faults = random_.between(0, 4); faults > 0; --faults) {
      schedule_.add_passing(span, [this] { return draw_unsettling_fault(hall_); });
    }
  }

  void meet_a_stale_catalog() {
    const unsigned nodes = hall_.disks.size();
    if (nodes < 3 || hall_.storage_up().size() != nodes || world_.failed()) return;
    world_.note("STALE CATALOG'S ROUND");
    const auto story = std::make_shared<StaleCatalog>(hall_);
    const Duration period = hall_.config.detector.beat.period;
    const unsigned trains = draw_trains(2, 30);
    const Duration span = period * trains + 600ms;
    unsettle(span);
    const Duration until_death = random_.between(0s, span);
    after_the_next_start(hall_.catalog().newest_run(), until_death,
                         [story] { story->kill_early_nodes(); });
    // The run may go on beyond the end that the stale catalog will give it.
    const Duration patience = hall_.config.recovery.patience;
    const Duration more = story->proves_by_pieces() && patience <= 5s ? patience + 1s : 0s;
    record(trains + more / period);
    hall_.wait(until_death + 10ms + more + random_.between(0s, random_.pick<Duration>({span, 8s})));
    if (random_.percent(20)) erase_a_run();
    if (random_.percent(25)) record_raw(trains);
    story->cut_power_and_start_early_nodes();
    is_overruled_ = !hall_.checker.is_confirmed() && random_.percent(20);
    if (is_overruled_) {
      story->write_off_late_nodes();
      if (story->can_record() && random_.percent(50)) record_raw(trains);
      return story->check_that_late_folders_are_left_alone();
    }
    if (random_.percent(50)) {
      story->lose_late_nodes_again();
      if (story->can_record() && random_.percent(50)) record_raw(trains);
    }
    story->start_late_nodes();
    settle();
    hall_.checker.may_forget = false;
    if (random_.percent(30)) read_back();
  }

  void after_the_next_start(RunId newest, Duration delay, const Action& action) {
    if (hall_.catalog().newest_run() != newest) return world_.after(delay, action);
    world_.after(5ms, [=, this] { after_the_next_start(newest, delay, action); });
  }

  // It needs no constants, which may be on nodes that are down.
  void record_raw(unsigned trains) {
    if (hall_.catalog().triggering_at(WallTime::max()) != nullptr) stop();
    start({.trains = trains, .processing = Processing::raw});
    hall_.wait(random_.between(0s, hall_.config.detector.beat.period * trains + 1s));
  }

  // Any number of them, during a run or at rest. The next run shows that no number is used again.
  void lose_control_disks() {
    world_.note("ROUND WITHOUT CONTROL DISKS");
    const unsigned trains = draw_trains(1, 20);
    const Duration span = hall_.config.detector.beat.period * trains + 600ms;
    for (unsigned times = random_.pick({1, 1, 2}); times > 0 && !world_.failed(); --times) {
      control_backups_.push_back(back_up_control(hall_));
      unsettle(span);
      if (random_.percent(80)) record(trains);
      if (random_.percent(20)) erase_a_run();
      hall_.wait(random_.between(0s, span / 2));
      control_backups_.push_back(back_up_control(hall_));
      hall_.wait(random_.between(0s, span / 2));
      if (random_.percent(15) && hall_.storage_up().size() == hall_.disks.size()) {
        lose_control_behind_a_cut(hall_, [this] {
          hall_.client().mirror().propose({WithdrawStart{random_.next()}});
          erase_a_run();
        });
      } else {
        suffer_control_loss(hall_, control_backups_);
      }
      settle();
    }
    record(random_.between(1, 3));
    settle();
    if (random_.percent(20)) read_back();
  }

  [[nodiscard]] std::vector<Disk::Image> back_up() const {
    std::vector<Disk::Image> images;
    for (const Disk& disk : hall_.disks) images.push_back(disk.image());
    return images;
  }

  // An operator's mistake (operator.h), at rest or during a run, and perhaps in a storm.
  void blunder(const std::vector<Disk::Image>& backup) {
    if (hall_.storage_up().size() != hall_.disks.size()) return;
    world_.note("OPERATOR'S ROUND");
    const unsigned trains = draw_trains(1, 12);
    const Duration span = hall_.config.detector.beat.period * trains + 600ms;
    schedule_.begin_round(span);
    schedule_.spare_disks();
    if (weather_ >= Weather::storm && random_.percent(50)) storm(span);
    const bool during_a_run = random_.percent(50);
    if (during_a_run) {
      record(trains);
      hall_.wait(random_.between(0s, span));
    }
    const Fault mistake = draw_mistake(hall_, backup);
    const Duration lasts = random_.between(0s, random_.pick<Duration>({1s, 5s, 20s}));
    const Duration over = world_.now() + lasts + mistake.heals_within;
    world_.after(lasts, mistake.heal);
    if (random_.percent(20)) erase_a_run();
    if (!during_a_run && random_.percent(60)) record(trains);
    hall_.wait(std::max<Duration>(over - world_.now(), 0s) + 1ms);
    settle();
    if (random_.percent(30)) read_back();
  }

  void run_out_of_room() {
    if (weather_ == Weather::overload || hall_.storage_up().size() != hall_.disks.size()) return;
    world_.note("FULL DISKS' ROUND");
    // A storm's hall may be too tight to record for seconds without loss, even when all is well.
    hall_.checker.saved.archive.is_there = false;
    record_until_full(hall_, schedule_, weather_ == Weather::storm);
    hall_.checker.saved.archive.is_there = true;
    settle();
    if (random_.percent(30)) read_back();
  }

  void fall_below_the_floor() {
    if (!hall_.config.hall.redundancy) return;
    world_.note("ROUND BELOW THE FLOOR");
    if (dark_in_use(hall_.catalog(), hall_.config.detector.shape) == nullptr) {
      start({.trains = 2, .dark = true});
      settle();
    }
    record_below_the_floor(hall_);
    settle();
  }

  void outlive_control() {
    if (hall_.storage_up().size() != hall_.disks.size()) return;
    world_.note("ROUND WITHOUT CONTROL NODES");
    record_without_control(hall_, weather_ != Weather::single);
    settle();
  }

  // At rest or during a run, and perhaps in a storm. The drain is cancelled, or else the node is
  // replaced by an empty one.
  void drain_a_node() {
    const unsigned node = random_.below(hall_.disks.size());
    if (hall_.storage_up().size() != hall_.disks.size() || !can_be_spared(hall_, node)) return;
    world_.note("DRAIN'S ROUND");
    const unsigned trains = draw_trains(1, 30);
    const Duration span = hall_.config.detector.beat.period * trains + 600ms;
    schedule_.begin_round(span);
    schedule_.spare_disks();
    if (weather_ >= Weather::storm) storm(span);
    if (weather_ == Weather::single) schedule_.add(span);
    if (random_.percent(70)) record(trains);
    hall_.wait(random_.between(0s, span));
    order_drain(hall_, node);
    if (random_.percent(30)) {
      hall_.wait(random_.between(0s, 3s));
      cancel_drain(hall_, node);
    } else {
      replace_once_drained(node);
    }
    await_serving(hall_, node);
    record(random_.between(1, 3));
    settle();
    if (random_.percent(30)) read_back();
  }

  void replace_once_drained(unsigned node) {
    await_drained(hall_, node);
    hall_.await([&] { return schedule_.healed(); }, kRestWithin);
    const Fault fault = swap_disk(hall_, node, {});
    hall_.machine(storage_node(node)).drain_mark = 0;
    settle();
    fault.heal();
  }

  void storm(Duration span) {
    for (unsigned faults = random_.between(2, 7); faults > 0; --faults) {
      schedule_.add(span + random_.pick<Duration>({0s, 1s, 3s, 8s}));
    }
  }

  // Makes one role too slow for the beam.
  void overload(Duration span) {
    const Duration period = hall_.config.detector.beat.period;
    const Duration cost = random_.between(period / 2, period * 6);
    const Role role = random_.pick({Role::frontend, Role::builder, Role::storage});
    const auto field = role == Role::storage ? &Machine::disk_delay : &Machine::compute_delay;
    const auto set = [this, role, field](Duration delay) {
      world_.note("FAULT each {} job takes {} s more", role_name(role), to_seconds(delay));
      for (unsigned index = 0; index < hall_.config.count(role); ++index) {
        hall_.machine({role, index}).*field = delay;
      }
    };
    set(cost);
    world_.after(span + 1s, [set] { set({}); });
  }

  void record(unsigned trains) {
    const bool first = hall_.catalog().newest_run() == RunId{};
    const bool stopped = random_.percent(20);
    StartRequest request{.trains = trains, .dark = random_.percent(first ? 40 : 10)};
    if (stopped && random_.percent(60)) request.trains.reset();
    if (random_.percent(15)) request.processing = Processing::raw;
    // These need a dark run, which a deletion that is still on its way may take.
    const Run* dark = dark_in_use(hall_.catalog(), hall_.config.detector.shape);
    const bool may_filter = !request.dark && !erased_ && dark != nullptr;
    // A run that stores photons is refused unless every module has constants.
    if (may_filter && random_.percent(30) && modules_without_dark(*dark).empty()) {
      request.processing = Processing::photons;
    }
    if (may_filter && random_.percent(50)) {
      request.keep = trains % 2 == 0 ? Keep::hits : Keep::spots;
      if (trains % 3 == 0) request.audited_per_million = kMillion / 5;
    }
    start(request);
    if (world_.failed()) return;
    if (request.keep != Keep::all && random_.percent(60)) retune_during(trains);
    if (queues_runs_ && request.trains && !request.dark) queue_behind(request);
    if (!stopped) return;
    hall_.wait(random_.between(0s, hall_.config.detector.beat.period * trains + 400ms));
    stop();
  }

  void queue_behind(StartRequest request) {
    request.may_queue = true;
    for (unsigned more = random_.between(1, 5); more > 0 && !world_.failed(); --more) {
      request.trains = random_.pick({1U, 2U, 5U, 12U});
      start(request);
      const Run* run = hall_.catalog().find(hall_.catalog().newest_run());
      if (run == nullptr || !run->was_queued) continue;
      const Run* ahead = hall_.catalog().find(RunId{raw(run->id) - 1});
      if (ahead != nullptr && ahead->end_cause == EndCause::none &&
          ahead->last != run->first - run->step()) {
        world_.fail("run {} was queued, but does not follow the one before", raw(run->id));
      }
    }
  }

  // A start may be refused while the hall is in trouble, but not for ever.
  void start(const StartRequest& request) {
    const Duration began = world_.now();
    while (!world_.failed()) {
      const auto reply = hall_.await(hall_.client().start(request), kRestWithin);
      if (reply && reply->result == Reply::Result::done) break;
      if (!reply || reply->result != Reply::Result::refused || world_.now() - began > kRestWithin) {
        return world_.fail("no run could be started: {}", reply ? reply->cause : "no answer");
      }
      if (world_.now() - began > 20s) schedule_.relent();  // Such as a full disk.
      if (world_.now() - began > 20s && asks_to_give_up(hall_)) give_up_if_two_folders_are_gone();
      hall_.wait(random_.between(20ms, 300ms));
    }
  }

  void retune_during(unsigned trains) {
    const Beat& beat = hall_.config.detector.beat;
    const Duration late = random_.percent(50) ? 0s : random_.between(0s, 5s);
    world_.after(random_.between(0s, beat.period * trains) + late, [this, &beat, late] {
      CatalogMirror& mirror = hall_.client().mirror();
      Retune retune{{.revision = mirror.catalog().newest_tuning().revision + 1,
                     .from = beat.train_at(world_.wall() - late) + random_.between(1, 4),
                     .hit_percent = static_cast<double>(random_.between(0, 100))}};
      // These frames are so noisy that only a high dispersion leaves them a background.
      const auto strictness = static_cast<unsigned>(retune.tuning.hit_percent);
      retune.tuning.spots = {1 + strictness % 2, 1, 1, 1 + strictness * 9.0};
      retune.tuning.lit_photons += strictness * 3.0;
      // It was held up on its way to a control node, or else on its way into the log.
      if (late == 0s || random_.percent(50)) return mirror.propose({retune});
      if (hall_.checker.is_confirmed())
        hall_.log.commit(encode_entry({1, {retune}, random_.next()}));
    });
  }

  void stop() {
    const Duration deadline = world_.now() + kRestWithin;
    do {
      if (!hall_.await(hall_.client().stop(), kRestWithin) || world_.now() > deadline) {
        return world_.fail("the run could not be stopped");
      }
      hall_.wait(10ms);
    } while (hall_.catalog().triggering_at(WallTime::max()) != nullptr);
  }

  void erase_a_run() {
    erased_ = true;
    const unsigned newest = raw(hall_.catalog().newest_run());
    if (newest > 0) hall_.client().erase(RunId{random_.between(1, newest)});
  }

  // A hall with a node to spare does not wait for one fault to be mended. False if it had none.
  bool finish_despite_fault(unsigned trains) {
    const auto finished = [&] {
      return std::ranges::all_of(hall_.catalog().runs(), [](const auto& entry) {
        return entry.second.deleted || entry.second.finished();
      });
    };
    // After an earlier loss for good, the fault may take one machine or rack too many.
    const auto storing = [&] { return hall_.storage_up() - schedule_.allowed().disables; };
    const auto is_below_floor = [&] {
      const Protection& protection = hall_.catalog().roster().protection;
      return !protection.can_meet(protection.floor, storing());
    };
    const auto is_over = [&] { return finished() || !schedule_.persists() || is_below_floor(); };
    hall_.await(is_over, 60s);
    // A slow disk is not a dead one, and may take its time over each file.
    if (std::ranges::any_of(hall_.storage_up().members(), [&](unsigned node) {
          return hall_.machine(storage_node(node)).disk_delay > 0s;
        })) {
      hall_.await(is_over, 5s * (trains / hall_.config.hall.trains_per_file));
    }
    if (!is_over()) {
      world_.fail("one lasting fault keeps a run from finishing");
    }
    if (!finished() && schedule_.persists() && is_below_floor() && random_.percent(50)) {
      hall_.wait(hall_.config.detector.beat.period * trains);
      outlast_the_patience(hall_, storing(), [this] { schedule_.relent(); });
      return false;
    }
    schedule_.relent();
    return true;
  }

  void settle() {
    hall_.await([&] { return schedule_.healed(); }, kRestWithin);
    if (hall_.catalog().triggering_at(WallTime::max()) != nullptr) stop();
    give_up_if_two_folders_are_gone();
    hall_.await_rest(kRestWithin);
  }

  // Or one, without redundancy. With fewer gone, the hall must not need its operator.
  void give_up_if_two_folders_are_gone() {
    unsigned gone = 0;
    for (unsigned node = 0; node < hall_.disks.size(); ++node) {
      const Disk& disk = hall_.disks[node];
      gone += !hall_.is_up(storage_node(node)) || disk.harmed || disk.lost_a_drive ? 1 : 0;
    }
    if (gone < (hall_.config.hall.redundancy ? 2 : 1)) return;
    hall_.await(
        [&] {
          if (asks_to_give_up(hall_)) give_up(hall_);
          return hall_.checker.is_confirmed() && hall_.catalog().open_runs_and_tracks().empty();
        },
        kRestWithin);
  }

  void check_cost_to_source(TrainKey key, const Checker::Train& train) {
    const Run* track = hall_.catalog().find(key.run);
    for (const LedgerRow& row : train.rows) {
      if (track != nullptr && !row.saved() &&
          programs_.is_owed(track->settings.source.value(), row.train, train.committed)) {
        world_.fail("{} was handed in in time, but is missing: {}",
                    show(TrainKey{key.run, row.train}), explain(row));
      }
    }
  }

  void check_cost(RunId after) {
    const Fault& allowed = schedule_.allowed();
    if (allowed.may_lose) return;
    programs_.check_nothing_was_passed_over(after);
    const DetectorConfig& detector = hall_.config.detector;
    const ModuleSet due = ModuleSet::first(detector.shape.modules) - allowed.may_miss;
    // Many builders have slow ports.
    const bool is_prompt =
        travel_ == Travel::in_blocks && weather_ == Weather::calm && hall_.config.hall.builders < 5;
    for (const auto& [key, train] : hall_.checker.trains()) {
      if (key.run <= after || main_of(key.run) == allowed.may_lose_run) continue;
      if (is_track(key.run)) {
        check_cost_to_source(key, train);
        continue;
      }
      for (const LedgerRow& row : train.rows) {
        const TrainKey own{key.run, row.train};
        if (!(due - row.present()).empty()) {
          world_.fail("one fault cost too much: {} is {}: {}", show(own), outcome_name(row.outcome),
                      explain(row.reason));
        }
        const Duration took = train.committed - detector.beat.trigger_of(row.train);
        if (!allowed.may_delay && took > 2500ms) {
          world_.fail("one fault held {} up for {:.1f} s", show(own), to_seconds(took));
        }
        if (is_prompt) check_saved_in_time(world_, own, took);
      }
    }
    for (const auto& [id, run] : hall_.catalog().runs()) {
      if (weather_ == Weather::calm && run.filtered_by_older_tuning != 0) {
        world_.fail("run {} has trains that their tuning did not filter", raw(id));
      }
      if (id > after && main_of(id) != allowed.may_lose_run &&
          run.end_cause == EndCause::hall_down && !due.empty()) {
        world_.fail("one fault interrupted run {}", raw(id));
      }
    }
  }

  // For good, disk and all. The others must restore redundancy, so that a later round can lose
  // more.
  void lose_a_storage_node() {
    const StorageSet up = hall_.storage_up();
    if (up.size() < 3 || !hall_.config.hall.redundancy) return;
    const unsigned node = random_.pick(up.members());
    const Protection& protection = hall_.catalog().roster().protection;
    if (!protection.can_meet(protection.floor, up - StorageSet::only(node))) return;
    const Fault fault = swap_disk(hall_, node, {});
    if (random_.percent(50)) read_back();
    if (weather_ == Weather::storm) {
      schedule_.begin_round(0s);
      schedule_.spare_disks();
      storm(hall_.config.recovery.repair_after);
    }
    settle();
    if (random_.percent(50)) return;
    fault.heal();
    settle();
  }

  // Pieces may move under a reader, so it gets a few tries.
  void read_back() {
    const std::uint64_t index = hall_.catalog().index();
    Client& client = hall_.client();
    hall_.await([&] { return client.mirror().catalog().index() >= index; }, kRestWithin);
    const RunId run = client.mirror().catalog().newest_run();
    for (unsigned tries = 0; tries < 10 && !world_.failed(); ++tries) {
      const Run* found = client.mirror().catalog().find(run);
      if (found == nullptr || found->deleted) return;
      if (hall_.await(client.read_back(run), kRestWithin).value_or(false)) return;
      hall_.wait(1500ms);
    }
    world_.fail("run {} could not be read back", raw(run));
  }

  World& world_;
  Random& random_;
  Travel travel_;
  Weather weather_;
  std::unique_ptr<PureNoise> noise_;
  Hall hall_;
  Schedule schedule_{hall_};
  Programs programs_{hall_};
  std::vector<ControlBackup> control_backups_;
  bool erased_ = false;
  bool is_overruled_ = false;  // That ends the scenario.
  bool queues_runs_ = false;
  bool is_amid_faults_ = false;
};

}  // namespace

Result simulate(std::uint64_t seed, Trace trace, Focus focus, Travel travel) {
  World world(seed, trace);
  if (focus == Focus::triggers) return play_triggers(world, travel);
  return Scenario(world, /*has_archive=*/seed % 8 == 7, focus, travel).play(focus);
}

}  // namespace trainline::sim
