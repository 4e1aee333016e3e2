#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "delivery/delivery.h"
#include "protocol/hall_clock.h"
#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/verdict_queue.h"
#include "protocol/survey/range_reader.h"
#include "supplier/id_watch.h"
#include "supplier/reception.h"
#include "supplier/train_fate.h"

namespace trainline {

// The node inside a program that hands in one source's arrays. It is that source's front-end and
// builder in one: it keeps each train, cuts consecutive ones into a block if its track has blocks,
// sends that piece and parity to storage with a Delivery, proposes the verdict in the source's
// track (catalog/tracks.h), and lets go once that is decided.
//
// Whether a train is late is settled as it is handed in. From then on its reports keep the
// coordinator from calling it missing, however long the hall takes (control/runs/suppliers.h).
class Supplier : public Node {
 public:
  using Arrival = Reception::Arrival;
  using Refusal = Reception::Refusal;

  // It holds up to `memory_bytes` of trains.
  Supplier(Host& host, const Config& config, SourceSpec source, std::uint64_t memory_bytes);

  // It knows the hall's runs and time. No train may be handed in before that.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // The one call that any thread may make. take_in() must follow, on the node's. A refusal that
  // names an obstacle is not final, since hand_in() may remove that.
  std::optional<Refusal> admit(const Arrival& arrival) { return reception_.admit(arrival); }
  void take_in();
  // Both in one.
  std::optional<Refusal> hand_in(const Arrival& arrival);
  // Somebody waits for this train's fate, or for all, so it does not wait for its block to fill.
  void hurry(std::optional<TrainId> train);
  // Gives up all trains, and tells the control nodes not to wait for this program.
  void leave();

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return receiver_.landing(from, message, size);
  }

 private:
  // A block ends once it has this many bytes.
  static constexpr std::size_t kFullBlockBytes = 256 << 10;

  struct Held {
    enum class Phase : std::uint8_t { waiting, ready, in_block, looking_up };
    Bytes piece;
    Digest digest;
    Reception::Done done;
    WallTime handed_in;  // By the hall's time.
    Instant since;       // When it was handed in or triggered.
    Phase phase = Phase::waiting;
    bool is_awaited = false;
    RunId track{};  // None while no run is known to have the train.
    RunUid uid{};
    TrainId block{};              // Its first train.
    std::vector<Digest> sent_in;  // Its own piece, and those of its blocks so far.
    std::shared_ptr<std::optional<TrainFate>> found;  // In its ledger, while that is looked up.
  };
  // One attempt at consecutive trains, or at a single one. It ends once any of them leaves it.
  struct Block {
    TrainKey key;
    TrainId last{};
    Verdict verdict;
    Instant since;
    Duration in_touch_before{};          // As `in_touch_for_` was then.
    std::shared_ptr<Delivery> delivery;  // While it is being stored.
    bool is_proposed = false;
  };

  [[nodiscard]] const Catalog& catalog() const { return mirror_.catalog(); }
  [[nodiscard]] const Run* track_for(TrainId train) const {
    return reception_.track_for(train, clock_.now());
  }
  [[nodiscard]] bool is_ahead(TrainId train) const {
    return reception_.is_after(train, clock_.now());
  }
  // Whether the trigger that it was handed in for is the next with its ID.
  [[nodiscard]] bool is_approached(TrainId train, const Held& held) const {
    return !config_.detector.gives_train_ids() ||
           ids_.approaches(config_.detector.beat, train, held.handed_in, reception_.source().late);
  }

  bool release_one_without_a_run();
  void advance(TrainId train);
  // Each of these gives the train's fate, if it has now met one.
  std::optional<TrainFate> advance(TrainId train, Held& held);
  std::optional<TrainFate> find_track(TrainId train, Held& held);
  std::optional<TrainFate> make_ready(TrainId train, Held& held, const Run& track);
  std::optional<TrainFate> look_up(TrainId train, Held& held, const Run& track);
  void advance_unblocked();
  void take_out(TrainId train, Held& held);
  void release(TrainId train, const TrainFate& fate);
  void note_dropped(TrainId train, Reason reason);

  // These are in supplier_blocks.cpp.
  void cut_blocks();
  void begin_block(const Run& track, TrainId first, std::uint32_t trains);
  void advance_block(TrainId first);
  void give_up_if_neglected(const Block& block);
  void stop_storing(Block& block);
  void end_block(TrainId first);

  // True if the message was for the mirror.
  bool learn_of_the_hall(NodeId from, const Message& message, const Bytes& payload);
  void on_command(const Command& command);
  void on_transfer_ended(NodeId node, const PieceKey& key, bool accepted);
  void fill_in(Report& report) const;

  Host& host_;
  const Config& config_;
  HallClock clock_{host_};
  IdWatch ids_;
  CatalogMirror mirror_;
  Reception reception_;
  PieceReceiver receiver_{host_, config_.network, 0};
  RangeReader reader_{host_, receiver_, config_.hall.storage};
  TrainLog log_{host_};
  PieceSender sender_;
  IntakeMeter meter_{host_, config_};
  StorageTimer timer_{host_, sender_, meter_, ScheduleTimes(config_).lease};
  StorageView storage_{host_, config_, mirror_.catalog()};
  VerdictQueue verdicts_{host_, mirror_, 0};
  std::map<TrainId, Held> held_;
  std::set<TrainId> trackless_;
  std::set<TrainId> ready_;
  bool may_cut_ = false;                  // A train has become ready that may end a block.
  std::map<TrainId, Block> blocks_;       // By their first trains.
  std::set<TrainId> storing_;             // Those that have a Delivery.
  std::map<TrainId, TrainFate> decided_;  // To be released once the reception is unlocked.
  std::map<TrainId, Reason> dropped_;     // Of open tracks, for the coordinator to quote.
  // The held trains that the run's last verdicts may have let go on.
  std::optional<std::pair<TrainId, TrainId>> unblocked_;
  TrainId held_visited_{};
  TrainId block_visited_{};
  TrainId dropped_visited_{};
  Instant out_of_touch_at_{};
  Duration in_touch_for_{};  // With the control nodes, in all.
  Instant ticked_ = host_.now();
  bool knows_the_time_ = false;
  bool is_ready_ = false;
};

}  // namespace trainline
