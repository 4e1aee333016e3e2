#include "sim/jungfrau.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <utility>

#include "sources/packet_sorter.h"

namespace trainline::sim {
namespace {

constexpr Duration kSpacingInBurst = 20us;
constexpr Duration kShortestReadout = 150us;

Instant steady(Duration time) { return Instant{1h + time}; }

// Like the UDP source, it finds the last `buffer_s` of packets after a pause or a restart.
class PacketSource final : public Source {
 public:
  PacketSource(const World& world, Process& process, const DetectorConfig& detector,
               const std::vector<Jungfrau::Packet>& sent)
      : world_(world),
        process_(process),
        detector_(detector),
        sent_(sent),
        sorter_(detector, within_detector(process.self()).index,
                [this](const auto& train) { deliver(train); }) {}

  void start(Intake& intake, const Demand& demand) override {
    intake_ = &intake;
    demand_ = &demand;
  }

  Duration on_tick() override {
    std::vector<PacketSorter::Run> runs;
    for (const Demand::Window& it : demand_->windows) {
      runs.push_back({it.first, it.last, detector_.shape.frames});
    }
    sorter_.set_runs(std::move(runs));
    for (; next_ < sent_.size() && sent_[next_].arrived <= world_.now(); ++next_) {
      if (world_.now() - sent_[next_].arrived <= detector_.buffer) {
        receive(sent_[next_]);
      } else {
        sorter_.forget_packets();
        intake_->note_interruption();
      }
    }
    sorter_.advance(steady(world_.now()));
    const Instant in_use = sorter_.open_since().value_or(Instant::max());
    while (!datagrams_.empty() && datagrams_.front().arrived < in_use) datagrams_.pop_front();
    return 20ms;
  }

 private:
  struct Datagram {
    Instant arrived;
    std::array<std::byte, jungfrau::kPacketBytes> bytes{};
  };

  void receive(const Jungfrau::Packet& packet) {
    auto& [arrived, bytes] = datagrams_.emplace_back(Datagram{steady(packet.arrived)});
    const std::array tag{static_cast<std::uint16_t>(packet.trigger), packet.position,
                         static_cast<std::uint16_t>(packet.trigger >> 16U)};
    std::memcpy(bytes.data(), &packet.header, sizeof packet.header);
    std::memcpy(bytes.data() + sizeof packet.header, tag.data(), sizeof tag);
    sorter_.advance(arrived);
    sorter_.add(bytes, 0, arrived);
  }

  void deliver(const PacketSorter::Train& train) {
    Sighting sighting = train.sighting;
    sighting.arrived_by_wall = process_.wall() - (steady(world_.now()) - sighting.arrived);
    intake_->describe_train(train.id, sighting);
    if (train.fault) return intake_->fail_train(train.id, *train.fault);
    intake_->expect_frames(train.id, train.frames.size());
    for (unsigned position = 0; position < train.frames.size(); ++position) {
      const Slot slot = intake_->take_slot().value();
      std::memcpy(slot.bytes.data(), train.frames[position].packets[0],
                  detector_.shape.frame_bytes());
      intake_->commit(slot, train.id, position, 1);
    }
  }

  const World& world_;
  Process& process_;
  const DetectorConfig& detector_;
  const std::vector<Jungfrau::Packet>& sent_;
  PacketSorter sorter_;
  Intake* intake_ = nullptr;
  const Demand* demand_ = nullptr;
  std::size_t next_ = 0;
  std::deque<Datagram> datagrams_;
};

}  // namespace

Jungfrau::Jungfrau(World& world, const DetectorConfig& detector, Options options)
    : modules(detector.shape.modules), world_(world), options_(options) {
  detector_ = detector;
  Random& random = world.random;
  const bool has_feed = detector.identified_by() == IdentifiedBy::facility_id;
  const unsigned run_on = detector.trust_frame_counter ? 0 : random.below(1000);
  for (Module& module : modules) {
    module.counter += has_feed ? random.below(100'000) : run_on;
    if (random.percent(70)) module.clock_began = -random.between(0s, 100h);
    module.clock_rate = 1 + (random.between(0, 120) - 60.0) / 1e6;
    // Within the default `arrival_tolerance`, also at five times the rate.
    module.delay = random.between(0s, std::min<Duration>(300us, interval() / 12));
  }
  world_.after(interval(), [this] { tick(); });
}

std::unique_ptr<Source> Jungfrau::source_for(Process& frontend) const {
  return std::make_unique<PacketSource>(world_, frontend, detector_,
                                        modules.at(within_detector(frontend.self()).index).sent);
}

Duration Jungfrau::interval() const {
  return from_seconds(to_seconds(detector_.beat.period) * slowness) /
         (options_.has_even_frames ? detector_.shape.frames : 1);
}

void Jungfrau::tick() {
  if (!is_on) return;
  if (pause_ > 0s) return world_.after(std::exchange(pause_, 0s), [this] { tick(); });
  triggers_.push_back(world_.wall());
  for (unsigned module = 0; module < modules.size(); ++module) {
    if (modules[module].to_miss == 0) {
      take(module, next_id);
    } else {
      --modules[module].to_miss;
    }
  }
  ++next_id;
  world_.after(interval(), [this] { tick(); });
}

void Jungfrau::take(unsigned module, std::uint64_t id) {
  Module& own = modules[module];
  const Duration began = own.clock_began.value_or(world_.now());
  own.clock_began = began;
  const unsigned frames = options_.has_even_frames ? 1 : detector_.shape.frames;
  for (unsigned position = 0; position < frames; ++position) {
    const Duration taken =
        world_.now() + std::min(kSpacingInBurst, detector_.beat.period / 250) * position;
    const auto ticks = static_cast<double>((taken - began) / 100ns) * own.clock_rate;
    const jungfrau::Header header{
        .frame = own.counter++,
        .bunch_id = jungfrau::bunch_id_of(TrainId{id + own.id_offset}, detector_.udp.train_id),
        .time = options_.has_clocks ? static_cast<std::uint64_t>(ticks) : 0,
        .module = static_cast<std::uint16_t>(module)};
    if (own.to_lose != 0) {
      --own.to_lose;
      continue;
    }
    const Duration before = own.sent.empty() ? 0s : own.sent.back().arrived;
    own.sent.push_back({std::max({taken + own.delay, own.held_until, before}), header,
                        static_cast<std::uint32_t>(triggers_.size() - 1),
                        static_cast<std::uint16_t>(position)});
  }
}

void Jungfrau::trigger_spuriously(unsigned module) {
  // A module ignores a trigger while it is busy.
  const Duration since = world_.wall() - triggers_.back();
  const Duration busy = std::max(interval() / 8, kShortestReadout);
  if (since < busy || since > interval() - busy) return;
  triggers_.push_back(world_.wall());
  take(module, next_id - world_.random.below(2));
}

void Jungfrau::stop_and_start(Duration rest, bool resets_clocks) {
  const auto [lowest, highest] = std::ranges::minmax_element(modules, {}, &Module::counter);
  const std::uint64_t next = highest->counter + (lowest->counter == highest->counter ? 0 : 1);
  for (Module& module : modules) {
    module.counter = next;
    if (resets_clocks) module.clock_began.reset();
  }
  pause(rest, true);
}

void Jungfrau::pause(Duration time, bool ids_count_on) {
  pause_ += time;
  if (ids_count_on) next_id += time / interval();
}

}  // namespace trainline::sim
