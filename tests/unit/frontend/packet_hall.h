#pragma once

#include <cstring>
#include <deque>
#include <map>
#include <memory>

#include "frontend/id_check.h"
#include "protocol/id_ruling.h"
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
      : detector_{.shape = {modules, frames, 64, 64}}, frontends_(modules), witnesses_(modules) {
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
  void set_clock(unsigned module, Duration ahead) { witnesses_[module].clock_ahead = ahead; }
  void stop_control() { has_control_ = false; }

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
    std::map<std::uint64_t, std::vector<Tag>> frames;  // By the number of a train's first.
  };

  [[nodiscard]] Instant now() const { return Instant{1h + elapsed_}; }

  void take(unsigned module, const PacketSorter::Train& train) {
    Front& front = *frontends_[module];
    for (const PacketSorter::Frame& frame : train.frames) {
      Tag& tag = front.frames[train.count->number].emplace_back();
      std::memcpy(static_cast<void*>(&tag), frame.packets[0], sizeof tag);
    }
    front.ids.add(
        {.outcome = train.fault ? PackedTrain::Outcome::failed : PackedTrain::Outcome::whole,
         .train = train.id,
         .arrived = WallTime{train.began.time_since_epoch() + witnesses_[module].clock_ahead},
         .pattern = {detector_.shape.frames},
         .lost_before = train.lost_before,
         .count = train.count},
        false, 1, now());
  }

  void tick() {
    for (unsigned module = 0; module < frontends_.size(); ++module) {
      Front& front = *frontends_[module];
      front.sorter.advance(now());
      if (has_control_ && (front.ids.standing().awaits_ruling() || elapsed_ % 200ms == 0s)) {
        witnesses_[module].ids = front.ids.standing().report();
        front.ids.hear(rule_on_ids(detector_, witnesses_, module), now());
      }
      for (const PackedTrain& train : front.ids.release(now(), detector_.slots())) {
        if (train.count)
          stored_.push_back({module, train.train, front.frames[train.count->number]});
      }
    }
  }

  DetectorConfig detector_;
  std::vector<std::unique_ptr<Front>> frontends_;
  std::vector<IdWitness> witnesses_;
  std::multimap<Duration, std::function<void()>> events_;
  std::deque<std::vector<std::byte>> datagrams_;
  std::vector<Stored> stored_;
  Duration elapsed_{};
  bool has_control_ = true;
};

}  // namespace trainline
