#pragma once

#include <algorithm>
#include <cstring>
#include <deque>
#include <map>
#include <memory>
#include <set>

#include "builder/step_check.h"
#include "frontend/readout/id_order.h"
#include "frontend/readout/step_record.h"
#include "sources/packet_sorter.h"

namespace trainline {

// The way from each module's packets to the fragments that a builder finds good, on a made-up
// clock. A frame is one packet, whose pixels say what it is of.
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

  enum class Headers : std::uint8_t { with_ids, with_timestamps, with_neither };

  PacketHall(unsigned modules, unsigned frames, Duration period, Headers headers)
      : detector_{.shape = {modules, frames, 64, 64}, .source = DetectorConfig::Source::udp},
        frontends_(modules) {
    detector_.beat.period = period;
    if (headers != Headers::with_ids) detector_.udp.train_id = UdpConfig::TrainIdType::frame_number;
    detector_.trust_frame_counter = headers == Headers::with_neither;
    for (unsigned module = 0; module < modules; ++module) restart(0s, module);
  }

  void send(Duration at, jungfrau::Header header, Tag tag) {
    events_.emplace(at, [=, this] {
      arrived_[tag.trigger] = at;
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
  void tolerate_arrivals(Duration apart) { detector_.arrival_tolerance = apart; }

  std::vector<Stored> run() {
    const Duration end = events_.rbegin()->first + 2 * kPatience;
    for (Duration at = kTick; at < end; at += kTick) events_.emplace(at, [this] { tick(); });
    for (const auto& [at, event] : events_) {
      elapsed_ = at;
      event();
    }
    return stored_;
  }
  // From a train's last packet until all modules had offered it.
  [[nodiscard]] Duration longest_wait() const { return longest_wait_; }

 private:
  using ReadTrain = FrameIntake::ReadTrain;
  static constexpr Duration kTick = 20ms;
  static constexpr Duration kPatience = 8s;

  struct Front {
    Front(PacketHall& hall, unsigned module)
        : sorter(hall.detector_, module,
                 [&hall, module](const auto& it) { hall.take(module, it); }),
          ids(hall.detector_, {[&hall, module](const ReadTrain& it, bool is_break) {
                                 if (is_break) hall.note_break(module);
                                 hall.offer(module, it);
                               },
                               [](TrainId /*discarded*/) {}}),
          record(hall.detector_) {
      sorter.set_runs({{TrainId{}, TrainId{UINT64_MAX}, hall.detector_.shape.frames}});
    }

    PacketSorter sorter;
    IdOrder ids;
    StepRecord record;
    std::map<TrainId, std::vector<Tag>> frames;  // By the train's `previous`.
  };

  struct Offers {
    Duration since;
    std::map<unsigned, Evidence> evidence;
    std::map<unsigned, std::vector<Tag>> frames;
  };

  [[nodiscard]] Instant now() const { return Instant{1h + elapsed_}; }

  void take(unsigned module, const PacketSorter::Train& train) {
    Front& front = *frontends_[module];
    // IdOrder passes `previous` on unread, so it can say which frames these are.
    std::optional<TrainId> label;
    if (!train.fault) label = TrainId{front.frames.size()};
    for (const PacketSorter::Frame& frame : train.frames) {
      Tag& tag = front.frames[label.value()].emplace_back();
      std::memcpy(static_cast<void*>(&tag), frame.packets[0], sizeof tag);
    }
    front.ids.add({.outcome = train.fault ? ReadTrain::Outcome::failed : ReadTrain::Outcome::whole,
                   .train = train.id,
                   .sighting = train.sighting,
                   .previous = label},
                  false, 1, now());
  }

  // Once all have other IDs, a new run may use the old ones again.
  void note_break(unsigned module) {
    broken_.insert(module);
    if (broken_.size() < frontends_.size()) return;
    broken_.clear();
    decided_.clear();
  }

  void offer(unsigned module, const ReadTrain& train) {
    Front& front = *frontends_[module];
    auto [evidence, triggered] = front.record.add(train.train, train.sighting);
    if (!train.previous || decided_.contains(train.train)) return;
    evidence.triggered_at = WallTime{triggered.time_since_epoch()};
    Offers& offers = offers_.try_emplace(train.train, Offers{elapsed_}).first->second;
    offers.evidence.try_emplace(module, evidence);
    offers.frames.try_emplace(module, front.frames[*train.previous]);
    if (offers.frames.size() == frontends_.size()) build(train.train);
  }

  void build(TrainId train) {
    const Offers offers = std::move(offers_.extract(train).mapped());
    // In a hall, the other front-ends would say that they have other IDs.
    const auto is_new = [](const auto& it) { return it.second.is_new || it.second.out_since; };
    if (2 * offers.frames.size() <= frontends_.size() &&
        std::ranges::all_of(offers.evidence, is_new))
      return;
    decided_.insert(train);
    const unsigned last = offers.frames.begin()->second.back().trigger;
    longest_wait_ = std::max(longest_wait_, elapsed_ - arrived_.at(last));
    const StepCheck step = check_step(detector_, offers.evidence);
    for (const auto& [module, evidence] : offers.evidence) {
      const bool is_good = step.good.contains(module);
      if (is_good) stored_.push_back({module, train, offers.frames.at(module)});
      using enum StepFinding::Kind;
      const StepFinding finding{{{}, train}, is_good ? in_step : out_of_step};
      if ((step.slipped | step.confirmed).contains(module))
        frontends_[module]->record.hear(finding);
    }
  }

  void tick() {
    for (const std::unique_ptr<Front>& front : frontends_) {
      front->sorter.advance(now());
      front->ids.advance(now());
    }
    while (!offers_.empty() && elapsed_ - offers_.begin()->second.since > kPatience)
      build(offers_.begin()->first);
  }

  DetectorConfig detector_;
  std::vector<std::unique_ptr<Front>> frontends_;
  std::multimap<Duration, std::function<void()>> events_;
  std::deque<std::vector<std::byte>> datagrams_;
  std::vector<Stored> stored_;
  Duration elapsed_{};
  std::map<unsigned, Duration> arrived_;  // By trigger.
  Duration longest_wait_{};
  std::map<TrainId, Offers> offers_;
  std::set<TrainId> decided_;
  std::set<unsigned> broken_;
};

}  // namespace trainline
