#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "delivery/growing_parity.h"
#include "delivery/storage_timer.h"
#include "delivery/storage_view.h"
#include "protocol/train_log.h"

namespace trainline {

// Gets one attempt's pieces and parity fsynced on storage, so that the train would survive the loss
// of any one node or machine. It sends them while they are still growing.
//
// The run's table says which node gets each piece. A node may be dead, silent or far behind before
// the table has taken it out. Its pieces are then "parked": sent to the other nodes instead.
class Delivery : public std::enable_shared_from_this<Delivery> {
 public:
  struct Context {
    Host& host;
    StorageTimer& sender;
    StorageView& view;
    TrainLog& log;
    const Config& config;
  };

  // `first` names the attempt; its part does not matter. The piece of a track or a block has a size
  // of its own.
  Delivery(const Context& context, const RunSettings& settings, PieceKey first,
           std::optional<std::size_t> piece_bytes = std::nullopt);

  // Whether the rows of parity are plain copies of the piece.
  [[nodiscard]] static bool makes_copies(const Shape& shape) { return shape.modules == 1; }

  // A module's piece has grown. `crc` counts once it is whole.
  void grow(unsigned module, Bytes so_far, std::uint32_t crc, bool whole);
  // Before any piece is offered: they hold fewer frames than the train.
  void set_frames(unsigned frames) { frames_ = frames; }
  // Likewise, of a single train.
  void set_shed_frames(unsigned frames) { shed_frames_ = frames; }
  // Likewise: what the modules' headers have shown.
  void set_trigger(WallTime time, FrameHeaders out_of_step) {
    triggered_at_ = time;
    out_of_step_ = std::move(out_of_step);
  }
  // Likewise: what the attempt knows of the trains of its block.
  void set_block(TrainBlock block) { block_ = std::move(block); }
  void withdraw(unsigned module);
  // While it is held back it sends nothing, and only keeps the pieces.
  void hold_back(bool held);
  // No other module will come, and these are whole.
  void close(ModuleSet present);

  void on_ended(unsigned node, Part part, bool accepted);
  // The node has come back, perhaps with another folder, so it gets its pieces again.
  void forget_acknowledgements(unsigned node);
  // Replaces nodes that have failed, and repeats what was refused.
  void tend();
  void cancel_transfers();

  // The share of the train's pieces that no node has acknowledged yet.
  [[nodiscard]] double unstored() const;
  // A layout of which every piece has been acknowledged, or null.
  [[nodiscard]] const Layout* stored() const;
  // Too few storage nodes answer this builder, so its train is in no queue that moves.
  [[nodiscard]] bool is_cut_off() const;
  // It waits for so many nodes that parking their pieces on others would not help.
  [[nodiscard]] bool has_no_way_round() const;
  // It waits only for disks that have a queue, and another builder would have to wait for them too.
  [[nodiscard]] bool awaits_disks() const;
  // A node of its layout keeps refusing pieces.
  [[nodiscard]] bool is_refused() const {
    return !refusals_.empty() && !layouts_.empty() &&
           !(refusing() & layouts_.back().nodes()).empty();
  }
  [[nodiscard]] bool is_making_parity() const { return making_parity_; }

 private:
  struct Outgoing {
    Bytes bytes;
    std::uint32_t crc = 0;
    bool whole = false;
    std::size_t offered = 0;
    Instant stepped{};
    Instant offered_at{};
    StorageSet sending;
    StorageSet acknowledged;
  };

  // That have followed each other closely.
  struct Refusals {
    Instant first{};
    Instant last{};
  };

  [[nodiscard]] PieceKey key(Part part) const;
  [[nodiscard]] StorageSet owing(const Layout& layout) const;
  [[nodiscard]] const StorageTable* table() const;
  [[nodiscard]] bool may_spare(StorageSet slow, StorageSet nodes) const;
  [[nodiscard]] Layout wanted_layout(StorageSet nodes) const;
  [[nodiscard]] Duration time_to_answer(unsigned node) const;
  [[nodiscard]] StorageSet refusing() const;
  void choose_layout();
  [[nodiscard]] bool have_fallen_behind(StorageSet nodes) const;
  void offer_to_trials(unsigned module, const Outgoing& piece);
  void note_parking(StorageSet nodes, std::string_view cause) const;
  void stop_sending(const std::function<bool(Part, unsigned node)>& is_over);
  void stop_sending();
  void send_due(Part part, Outgoing& piece);
  void offer(unsigned node, Part part, Outgoing& piece);
  [[nodiscard]] std::size_t step_bytes() const;
  void pass_on(Part part, Outgoing& piece);
  void extend_parity();
  void extend_copies();
  [[nodiscard]] std::vector<Bytes> module_bytes() const;

  Context context_;
  RunSettings settings_;
  PieceKey first_;
  std::uint32_t max_piece_;
  std::uint32_t frames_ = settings_.frames();
  std::uint32_t shed_frames_ = 0;
  WallTime triggered_at_{};
  FrameHeaders out_of_step_;
  TrainBlock block_;
  std::uint64_t number_;        // Its turn in the table,
  TrainId turn_;                // and at the nodes that take what the table does not place.
  std::uint32_t revision_ = 0;  // Of the table that the layout follows.
  StorageSet behind_;
  std::map<unsigned, Refusals> refusals_;  // By node, until it accepts a piece.
  std::vector<Layout> layouts_;            // The last is the current one, but any will do.
  std::map<Part, Outgoing> pieces_;
  std::optional<ModuleSet> present_;
  ModuleSet withdrawn_;
  GrowingParity parity_{max_piece_};
  bool making_parity_ = false;
  Instant sending_since_{};  // When the current layout's last piece was ready.
  Duration longest_wait_{};  // From the offer of a whole piece to its acknowledgement.
  Instant acknowledged_at_{};
  bool held_back_ = false;
};

}  // namespace trainline
