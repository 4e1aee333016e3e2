#include "sim/triggers.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "catalog/ledger_row.h"
#include "processing/piece.h"
#include "sim/blocks.h"
#include "sim/jungfrau.h"
#include "sim/schedule.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

constexpr Duration kRestWithin = 180s;
constexpr Duration kFastPeriod = 5ms;  // Below it, stories are kept short.

enum class Story : std::uint8_t {
  harmless,  // Late packets, pauses and changes of rate. Every train must be complete.
  one_slip,  // A missed or spurious trigger in one module, which may cost only so much.
  rough,     // Any faults of the detector.
  storm,     // And of the hall.
  // Arrivals show nothing, as their tolerance is wide. One module slips: before the run, after a
  // long pause, or before its front-end restarts.
  blind,
};

Plan draw_plan(Random& random, Story story, Travel travel) {
  Plan plan = small_hall();
  DetectorConfig& detector = plan.config.detector;
  detector.source = DetectorConfig::Source::udp;
  detector.shape.modules = random.pick({1U, 2U, 2U, 3U, 3U, 3U, 5U});
  detector.shape.frames = random.pick({1U, 1U, 2U, 4U});
  detector.beat.period = random.pick<Duration>({20ms, 100ms, 100ms, 100ms, 500ms});
  if (random.percent(6)) detector.beat.period = random.pick<Duration>({500us, 2500us, 2500us});
  if (story == Story::blind) detector.arrival_tolerance = 1500ms;
  if (random.percent(50)) detector.udp.train_id = UdpConfig::TrainIdType::frame_number;
  plan.config.hall.builders = random.between(2, 4);
  plan.config.hall.trains_per_file = random.pick({8U, 256U});
  plan.network.encode = random.percent(10);
  if (travel == Travel::in_blocks) draw_blocks(random, plan.config);
  plan.travels_singly = travel == Travel::in_blocks || detector.beat.period >= 20ms;
  return plan;
}

Jungfrau::Options draw_options(Random& random, DetectorConfig& detector, Story story) {
  const bool counts = detector.identified_by() == IdentifiedBy::frame_number;
  // Without timestamps no header shows a slip, so nothing is promised of one.
  const bool has_clocks = story != Story::harmless || random.percent(60);
  detector.trust_frame_counter = counts && !has_clocks;
  const bool has_room = detector.beat.period / detector.shape.frames >= 500us;
  return {has_clocks, counts && detector.shape.frames > 1 && random.percent(40) && has_room};
}

class Triggers {
 public:
  Triggers(World& world, Travel travel)
      : world_(world),
        random_(world.random),
        travel_(travel),
        story_(static_cast<Story>(random_.below(5))),
        plan_(draw_plan(random_, story_, travel)),
        options_(draw_options(random_, plan_.config.detector, story_)),
        jungfrau_(world, detector_, options_),
        hall_(world, with_sources(plan_)) {}

  Result play() {
    world_.note("story {}: {} modules, {} frames, period {} s, by {}, clocks {}, even {}",
                raw(story_), detector_.shape.modules, detector_.shape.frames,
                to_seconds(detector_.beat.period), name_of(detector_.identified_by()),
                options_.has_clocks, options_.has_even_frames);
    if (has_blocks()) world_.note("cells of {} trains", plan_.config.hall.block_trains);
    hall_.await_rest(kRestWithin);
    hall_.wait(1s + period() * random_.between(3, 40));
    before_the_run();
    if (const Run* run = start()) {
      record();
      stop(*run);
      jungfrau_.is_on = false;
      hall_.await_rest(kRestWithin);
    }

    Result result{.simulated = world_.now(), .faults = schedule_.count() + faults_};
    for (const auto& [key, train] : hall_.checker.trains()) {
      count_in(result.trains, train.verdict);
      for (const LedgerRow& row : train.rows) {
        rows_.emplace(TrainKey{key.run, row.train}, row);
        if (!world_.failed() && row.saved()) check_trigger({key.run, row.train}, row, train);
      }
    }
    if (!world_.failed() && story_ <= Story::one_slip) check_cost();
    result.failure = world_.failure();
    result.fingerprint = world_.fingerprint();
    return result;
  }

 private:
  using Tags = std::vector<std::pair<unsigned, unsigned>>;  // Each frame's trigger and position.

  [[nodiscard]] Duration period() const { return detector_.beat.period; }
  [[nodiscard]] bool has_blocks() const { return travel_ == Travel::in_blocks; }
  [[nodiscard]] bool has_feed() const {
    return detector_.identified_by() == IdentifiedBy::facility_id;
  }

  Plan with_sources(Plan plan) {
    plan.source_for = [this](Process& frontend) { return jungfrau_.source_for(frontend); };
    return plan;
  }

  [[nodiscard]] Duration longest_hold_up() const { return period() < kFastPeriod ? 60ms : 600ms; }

  void before_the_run() {
    if (story_ <= Story::one_slip || random_.percent(60)) return;
    has_early_fault_ = true;
    story_ == Story::blind ? slip(random_.below(detector_.shape.modules)) : harm();
    hall_.wait(1s + period() * (period() < kFastPeriod ? random_.between(3, 6000) : 5));
  }

  const Run* start() {
    const auto reply = hall_.await(hall_.client().start({}), kRestWithin);
    if (reply && reply->result == Reply::Result::done) return hall_.catalog().find(reply->run);
    if (reply && has_early_fault_ && reply->cause.find("train ID") != std::string::npos) {
      return nullptr;
    }
    world_.fail("no run could be started: {}", reply ? reply->cause : "no answer");
    return nullptr;
  }

  void stop(const Run& run) {
    const Duration deadline = world_.now() + kRestWithin;
    while (!run.last && !world_.failed()) {
      if (world_.now() > deadline) world_.fail("the run could not be stopped");
      hall_.await(hall_.client().stop(), kRestWithin);
      hall_.wait(10ms);
    }
  }

  void record() {
    hall_.wait(300ms + period() * 2);
    if (story_ == Story::one_slip) return slip_once();
    if (story_ == Story::blind) return slip_unseen();

    const unsigned faults = random_.between(1, 5);
    if (story_ == Story::storm) {
      const Duration span = (period() * 6 + longest_hold_up() * 5 / 3) * faults;
      schedule_.begin_round(span);
      schedule_.spare_disks();
      for (unsigned more = random_.between(1, 3); more > 0; --more) schedule_.add(span);
      watch_clocks();
    }
    for (unsigned left = faults; left > 0; --left) {
      story_ == Story::harmless || random_.percent(40) ? disturb() : harm();
      hall_.wait(random_.between(period() * 3, period() * 10));
    }
    hall_.await([&] { return schedule_.healed(); }, kRestWithin);
    hall_.wait(longest_hold_up() + period() * 3);
  }

  // A module that goes by its counter comes back when the detector is stopped and started.
  void slip_once() {
    slipped_ = random_.below(detector_.shape.modules);
    slip(slipped_);
    hall_.wait(period() * random_.between(4, 90));
    if (has_feed()) return;
    stop_and_start();
    back_from_ = world_.wall();
    hall_.wait(period() * 8 + 1s);
  }

  void slip_unseen() {
    const unsigned module = random_.below(detector_.shape.modules);
    if (has_early_fault_) {
      for (unsigned left = random_.below(10); left > 0; --left) {
        jungfrau_.pause(period() * random_.between(1, 20), false);
        hall_.wait(period() * 25);
      }
    } else if (random_.percent(50)) {
      const Duration time = random_.between(0s, std::min<Duration>(period() * 8000, 50s));
      world_.note("FAULT module {} misses the trigger after {} s", module, to_seconds(time));
      hall_.wait(period() < kFastPeriod ? 1s : 0s);
      jungfrau_.pause(time, false);
      jungfrau_.modules[module].to_miss = 1;
      hall_.wait(time);
    } else {
      slip(module);
      hall_.wait(period() * 3 + 500ms);
      restart_unheard(frontend_node(module));
    }
    hall_.wait(period() * 20);
  }

  // It finds packets, but none from before the slip, and reads them before it has the catalog.
  void restart_unheard(NodeId node) {
    world_.note("FAULT {} restarts", node_name(node));
    hall_.crash(node);
    hall_.wait(detector_.buffer);
    hall_.start(node);
    hall_.wait(500ms);
  }

  void slip(unsigned module) {
    ++faults_;
    if (random_.percent(50)) {
      world_.note("FAULT module {} misses a trigger", module);
      jungfrau_.modules[module].to_miss = 1;
    } else {
      world_.note("FAULT module {} may get a spurious trigger", module);
      jungfrau_.trigger_spuriously(module);
    }
  }

  void stop_and_start() {
    const Duration rest = period() * 4 + random_.between(500ms, 3s);
    world_.note("FAULT the detector is stopped for {} s", to_seconds(rest));
    jungfrau_.stop_and_start(rest, random_.percent(50));
    hall_.wait(rest);
  }

  // These cost nothing.
  void disturb() {
    ++faults_;
    const unsigned roll = random_.below(has_blocks() ? 6 : 4);
    if (roll == 4) {
      trigger_singly();
    } else if (roll == 5) {
      slow_down();
    } else if (roll == 0) {
      const Duration time = random_.between(0s, random_.pick<Duration>({40ms, 1s, 8s, 25s}));
      world_.note("FAULT the triggers pause for {} s", to_seconds(time));
      jungfrau_.pause(time, story_ != Story::harmless && random_.percent(50));
      hall_.wait(time);
    } else if (roll == 1) {
      hall_.wait(longest_hold_up());
      // Even frames that came faster would be one endless burst.
      jungfrau_.slowness = random_.between(options_.has_even_frames ? 90 : 20, 150) / 100.0;
      world_.note("FAULT the triggers are {} periods apart", jungfrau_.slowness);
    } else {
      // The buffers hold so many trains, and not so many seconds.
      const Duration time = from_seconds(to_seconds(random_.between(0s, longest_hold_up())) *
                                         std::min(jungfrau_.slowness, 1.0));
      const bool are_all = random_.percent(30);
      const unsigned one = random_.below(detector_.shape.modules);
      world_.note("FAULT packets of module {}{} are held up for {} s", one,
                  are_all ? " and all others" : "", to_seconds(time));
      for (unsigned module = 0; module < detector_.shape.modules; ++module) {
        if (are_all || module == one) jungfrau_.modules[module].held_until = world_.now() + time;
      }
      longest_delay_ = std::max(longest_delay_, time);
    }
  }

  // The IDs stand still in between, so nothing but time can end a block.
  void trigger_singly() {
    world_.note("FAULT the triggers come singly");
    for (unsigned left = random_.between(2, 12); left > 0; --left) {
      const Duration time = random_.between(30ms, random_.pick<Duration>({100ms, 1500ms}));
      jungfrau_.pause(time, false);
      hall_.wait(time + jungfrau_.interval());
    }
  }

  // Front-ends then end their blocks at different trains, which pauses alone do not bring about.
  void slow_down() {
    hall_.wait(longest_hold_up());
    jungfrau_.slowness = random_.between(150, 600) / 100.0;
    world_.note("FAULT the triggers are {} periods apart", jungfrau_.slowness);
    hall_.wait(jungfrau_.interval() * random_.between(5, 40));
  }

  void harm() {
    const unsigned index = random_.below(detector_.shape.modules);
    Jungfrau::Module& module = jungfrau_.modules[index];
    const unsigned roll = random_.below(has_feed() ? 8 : 4);
    if (roll < 2) return slip(index);
    ++faults_;
    if (roll == 2) {
      module.to_lose = random_.between(1, 3 * detector_.shape.frames);
      world_.note("FAULT module {} loses {} packets", index, module.to_lose);
    } else if (roll == 3) {
      stop_and_start();
    } else if (roll == 4) {
      const int by = random_.pick({1, 3, 30, -5, 100'000});
      world_.note("FAULT the IDs jump by {}", by);
      jungfrau_.next_id += by;
    } else if (roll == 5) {
      world_.note("FAULT module {} restarts", index);
      module.counter = 1;
      module.clock_began.reset();
      module.to_miss = random_.between(1, 3);
    } else {
      module.id_offset = module.id_offset != 0 ? 0 : random_.pick({-30, -2, -1, 1, 2, 30, 100'000});
      world_.note("FAULT module {}'s IDs are off by {}", index, module.id_offset);
    }
  }

  void watch_clocks() {
    for (const NodeId node : hall_.config.nodes()) {
      had_wrong_clock_ = had_wrong_clock_ || hall_.machine(node).clock_error != 0s;
    }
    if (jungfrau_.is_on) world_.after(1ms, [this] { watch_clocks(); });
  }

  [[nodiscard]] Tags tags_in(const Bytes& piece, const LedgerRow& row) const {
    Tags tags;
    std::vector<std::uint16_t> pixels(detector_.shape.frame_pixels());
    const PieceIndex index = read_piece_index(piece.span(), piece.size()).value();
    for (const Chunk& chunk : index.chunks) {
      if (chunk.train != row.offset) continue;
      check(decode_chunk(piece.span().subspan(chunk.offset, chunk.size), pixels), "it decodes");
      tags.emplace_back(pixels[0] + (unsigned{pixels[2]} << 16U), pixels[1]);
    }
    return tags;
  }

  void check_trigger(TrainKey key, const LedgerRow& row, const Checker::Train& train) {
    const std::vector<unsigned> good = row.good().members();
    if (good.empty()) return;
    const Tags first = tags_in(train.pieces[good.front()], row);
    if (first.empty()) return world_.fail("{} has no frames of module {}", show(key), good.front());
    for (const unsigned module : good) {
      const Tags own = tags_in(train.pieces[module], row);
      if (own.empty()) return world_.fail("{} has no frames of module {}", show(key), module);
      if (own == first) continue;
      return world_.fail("{} mixes triggers: {} of module {}, and {} of module {}", show(key),
                         first.front().first, good.front(), own.front().first, module);
    }
    for (unsigned at = 0; at < first.size() && !options_.has_even_frames; ++at) {
      if (first[at] != std::pair(first.front().first, at)) {
        return world_.fail("{} mixes triggers: it is no whole burst", show(key));
      }
    }

    // A module's clock makes up for a delay, once any of its trains has come promptly.
    const Duration late = row.triggered_at - jungfrau_.time_of(first.front().first);
    const bool knows_delay = options_.has_clocks && story_ <= Story::one_slip;
    const bool is_excused = had_wrong_clock_ && (row.time_quality == TimeQuality::doubtful ||
                                                 good.size() < 3 || abs(late) < 1s);
    if (!is_excused && (late < 0s || late > 2ms + (knows_delay ? 0s : longest_delay_))) {
      world_.fail("{} has a wrong time: {}, and late by {} s", show(key), name_of(row.time_quality),
                  to_seconds(late));
    }
    if (has_blocks() && story_ == Story::harmless && longest_delay_ == 0s) {
      // Without timestamps, a late train first waits to be told from one that was held up. That is
      // so with single trains too (frontend/readout/hold_ups.h).
      const Duration to_identify = options_.has_clocks ? 0s : detector_.buffer / 2;
      check_saved_in_time(world_, key,
                          train.committed - jungfrau_.time_of(first.back().first) - to_identify);
    }
  }

  void check_cost() {
    const unsigned modules = detector_.shape.modules;
    unsigned costs = 0;
    unsigned at_the_stop = 0;
    for (const auto& [key, row] : rows_) {
      ModuleSet missing = ModuleSet::first(modules) - row.good();
      if (missing.empty() || row.reason == Reason::no_trigger) continue;
      if (story_ == Story::one_slip) {
        // A stop in the middle of a train's even frames spoils it, and perhaps the next.
        if (options_.has_even_frames && !row.saved() && ++at_the_stop <= 2) continue;
        const bool is_before_stop = row.triggered_at < back_from_;
        if (has_feed() ? ++costs <= 2 : is_before_stop) missing.erase(slipped_);
        // The number that a spurious trigger has added is one that the others never had.
        if (missing.empty() || (!has_feed() && row.good().empty() && ++costs <= 1)) continue;
      }
      return world_.fail("the detector's faults cost too much: {} is {}: {}", show(key),
                         outcome_name(row), explain(row));
    }
    if (rows_.size() < 3) world_.fail("the run has ended early");
  }

  World& world_;
  Random& random_;
  Travel travel_;
  Story story_;
  Plan plan_;
  const DetectorConfig& detector_ = plan_.config.detector;
  Jungfrau::Options options_;
  Jungfrau jungfrau_;
  Hall hall_;
  Schedule schedule_{hall_};

  std::map<TrainKey, LedgerRow> rows_;  // Once the run is over.
  unsigned faults_ = 0;
  unsigned slipped_ = 0;
  WallTime back_from_ = WallTime::max();
  Duration longest_delay_{};
  bool has_early_fault_ = false;
  bool had_wrong_clock_ = false;
};

}  // namespace

Result play_triggers(World& world, Travel travel) { return Triggers(world, travel).play(); }

}  // namespace trainline::sim
