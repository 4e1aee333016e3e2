#pragma once

#include <map>
#include <memory>
#include <vector>

#include "builder/attempt.h"
#include "builder/constants_loader.h"
#include "builder/sampler.h"
#include "protocol/catalog_mirror.h"

namespace trainline {

// Accepts trains for which it has memory, runs an attempt at each, and proposes their verdicts.
class Builder : public Node {
 public:
  Builder(Host& host, const Config& config, ConstantsCache& cache, StageRunner* stages = nullptr);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return receiver_.landing(from, message, size);
  }
  void set_draining(bool draining) override { draining_ = draining; }
  void describe(nlohmann::json& status) override;

 private:
  struct Open {
    Attempt attempt;
    std::uint64_t reserved = 0;
    Instant proposed{};
    unsigned proposals = 0;
  };
  using Attempts = std::map<TrainKey, Open>;

  void from_frontend(unsigned module, const Message& message, const Bytes& payload);
  void receive(unsigned module, const Offer& offer);
  // Hands an event to the train's attempt, if it has one, and acts on what comes of it.
  template <class Event>
  void update(TrainKey train, Event&& event);
  Attempts::iterator begin_attempt(const Run& run, TrainId train);
  void review(Attempts::iterator open);
  void drop(Attempts::iterator open);
  void on_command(const Command& command);
  void drop_closed();
  void follow_tuning();

  [[nodiscard]] bool can_build(const Run& run, TrainId train);
  [[nodiscard]] bool is_busy(const Run& run);
  [[nodiscard]] std::uint64_t memory_for(const Run& run) const;
  [[nodiscard]] bool stalled() const;
  void send_claims(Attempts::iterator begin, Attempts::iterator end);
  void repeat_proposals();
  void grant();

  Host& host_;
  const Config& config_;
  CatalogMirror mirror_;
  PieceReceiver receiver_;
  RangeReader reader_;
  ConstantsLoader constants_;
  LiveDesk desk_;
  Analyst analyst_;
  Sampler sampler_;
  PieceSender sender_;
  StorageView storage_;
  GrantScheduler<TrainKey> grants_;
  FrameQueue queue_;
  std::vector<Instant> heard_;
  Attempt::Context context_;
  Attempts attempts_;
  bool draining_ = false;
  std::uint64_t reserved_ = 0;
  Instant claimed_{};
  unsigned overdue_in_a_row_ = 0;  // Attempts that were overdue when they ended unfinished.
  Instant overdue_at_{};
  Instant slow_until_{};
  std::uint64_t accepted_ = 0;
  std::uint64_t declined_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace trainline
