#pragma once

#include <cstring>
#include <deque>
#include <map>
#include <memory>

#include "frontend/id_check.h"
#include "protocol/id_judge.h"
#include "sources/packet_sorter.h"

namespace trainline {

// The way from each module's packets to the trains that its front-end believes, with a control node
// to rule on their IDs, on a made-up clock. A frame is one packet, whose pixels say what it is of.
class PacketHall {
 public:
  struct Tag {
    unsigned trigger = 0;
    unsigned position = 0;
    bool operator==(const Tag&) const = default;
  };
  struct Stored {
    unsigned module = 0;
    TrainId id{};
    std::vector<Tag> frames;
  };

  PacketHall(unsigned modules, unsigned frames, Duration period)
      : detector_{.shape = {modules, frames, 64, 64}}, frontends_(modules), clocks_ahead_(modules) {
    detector_.beat.period = period;
    for (unsigned module = 0; module < modules; ++module) restart(0s, module);
  }

  void send(Duration at, jungfrau::Header header, Tag tag) {
    events_.emplace(at, [=, this] {
      std::vector<std::byte>& datagram = datagrams_.emplace_back(jungfrau::kPacketBytes);
      std::memcpy(datagram.data(), &header, sizeof header);
      std::memcpy(datagram.data() + sizeof header, &tag, sizeof tag);
      frontends_[header.module]->sorter.advance(now());
      frontends_[header.module]->sorter.add(datagram, 0, now());
    });
  }
  // The front-end forgets all that it has heard.
  void restart(Duration at, unsigned module) {
    events_.emplace(at, [=, this] { frontends_[module] = std::make_unique<Front>(*this, module); });
  }
  void set_clock(unsigned module, Duration ahead) { clocks_ahead_[module] = ahead; }
  // Trains come with no frame numbers or timestamps.
  void act_as_plugin() { is_plugin_ = true; }
  void stop_control() { has_control_ = false; }
  // The front-ends take turns, so that their reports are of different trains.
  void stagger_reports() { stagger_ = 3 * kTick; }

  std::vector<Stored> run() {
    const Duration end = events_.rbegin()->first + 5s;
    for (Duration at = kTick; at < end; at += kTick) events_.emplace(at, [this] { tick(); });
    for (const auto& [at, event] : events_) {
      elapsed_ = at;
      event();
    }
    return stored_;
  }

 private:
  using PackedTrain = PackingIntake::PackedTrain;
  static constexpr Duration kTick = 20ms;

  struct Front {
    Front(PacketHall& hall, unsigned module)
        : sorter(hall.detector_, module,
                 [&hall, module](const auto& it) { hall.take(module, it); }),
          ids(hall.detector_, [](TrainId /*discarded*/) {}) {
      sorter.set_runs({{TrainId{}, TrainId{UINT64_MAX}, hall.detector_.shape.frames}});
    }

    PacketSorter sorter;
    IdCheck ids;
    std::map<TrainId, std::vector<Tag>> frames;  // By the train's `previous`.
  };

  [[nodiscard]] Instant now() const { return Instant{1h + elapsed_}; }
  [[nodiscard]] WallTime wall() const { return WallTime{now().time_since_epoch()}; }

  void take(unsigned module, const PacketSorter::Train& train) {
    Front& front = *frontends_[module];
    // IdCheck passes `previous` on unread, so it can say which frames these are.
    std::optional<TrainId> label;
    if (train.count) label = TrainId{front.frames.size()};
    for (const PacketSorter::Frame& frame : train.frames) {
      Tag& tag = front.frames[label.value()].emplace_back();
      std::memcpy(static_cast<void*>(&tag), frame.packets[0], sizeof tag);
    }
    front.ids.add(
        {.outcome = train.fault ? PackedTrain::Outcome::failed : PackedTrain::Outcome::whole,
         .train = train.id,
         .arrived = WallTime{train.began.time_since_epoch() + clocks_ahead_[module]},
         .pattern = {detector_.shape.frames},
         .previous = label,
         .lost_before = train.lost_before,
         .count = is_plugin_ ? std::nullopt : train.count},
        false, 1, now());
  }

  void tick() {
    for (unsigned module = 0; module < frontends_.size(); ++module) {
      Front& front = *frontends_[module];
      front.sorter.advance(now());
      const bool is_due = (elapsed_ + stagger_ * module) % 200ms == 0s;
      if (has_control_ && (front.ids.standing().awaits_ruling() || is_due)) {
        const IdReport report{wall() + clocks_ahead_[module], front.ids.standing().report()};
        if (const auto ruling = judge_.rule(module, report, true, now(), wall())) {
          front.ids.hear(*ruling, now());
        }
      }
      for (const PackedTrain& train : front.ids.release(now(), detector_.slots())) {
        if (train.previous) stored_.push_back({module, train.train, front.frames[*train.previous]});
      }
    }
  }

  DetectorConfig detector_;
  std::vector<std::unique_ptr<Front>> frontends_;
  std::vector<Duration> clocks_ahead_;
  std::multimap<Duration, std::function<void()>> events_;
  std::deque<std::vector<std::byte>> datagrams_;
  std::vector<Stored> stored_;
  Duration elapsed_{};
  Duration stagger_{};
  IdJudge judge_{detector_, now(), wall()};
  bool has_control_ = true;
  bool is_plugin_ = false;
};

}  // namespace trainline
