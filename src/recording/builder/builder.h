#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "builder/admission.h"
#include "builder/open_attempts.h"
#include "builder/sampler.h"
#include "protocol/constants/constants_loader.h"
#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/verdict_queue.h"

namespace trainline {

// The node that gathers whole trains and stores them. Its Admission decides which of the
// front-ends' offers it accepts. Each block that it accepts is an Attempt:
//
//   front-ends -> IncomingFragment -> Assembly  ->  Delivery  ->  VerdictQueue
//                 checks              adds up,      sends to      proposes to the
//                                     chooses       storage       control nodes
//
// See docs/architecture/builders.md.
class Builder : public Node {
 public:
  Builder(Host& host, const Config& config, ConstantsCache& cache, StageRunner* stages = nullptr);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  void on_roster() override { analyst_.set_geometry(config_.geometry); }
  Bytes landing(NodeId from, const Message& message, std::size_t size) override;
  void set_draining(bool draining) override { admission_.set_draining(draining); }
  void describe(nlohmann::json& status) override;

 private:
  WaitsByNode take_storage_waits();
  void from_frontend(unsigned module, const Message& message, const Bytes& payload);
  void receive(unsigned module, const Offer& offer);
  // Hands an event to the train's attempt, if it has one, and acts on what comes of it.
  template <class Event>
  void update(TrainKey train, Event&& event);
  void begin_attempt(const Run& run, TrainKey train, bool is_copy);
  void on_transfer_ended(unsigned node, const PieceKey& key, bool accepted);
  void review(TrainKey train, const Attempt& attempt);
  void tend_attempts();
  void note_strain();
  void drop(TrainKey train);
  void close(TrainKey train);
  void abandon(TrainKey train, Reason reason);
  void on_command(const Command& command);
  void drop_closed(CatalogChange change);
  void follow_tuning();

  [[nodiscard]] bool can_build(const Run& run, TrainKey train);
  [[nodiscard]] bool stalled();
  [[nodiscard]] bool is_behind();
  [[nodiscard]] unsigned modules() const { return config_.detector.shape.modules; }
  [[nodiscard]] std::size_t open_blocks() const {
    return attempts_.all().size() + verdicts_.size();
  }
  void repeat_stored_claims(unsigned module);
  // Of one new attempt, or else all that are due.
  void send_claims(std::optional<TrainKey> only = {});
  void grant();
  void spare_silent_frontends();
  void tell_of_free_memory();

  Host& host_;
  const Config& config_;
  CatalogMirror mirror_;
  PieceReceiver receiver_;
  RangeReader reader_;
  ConstantsLoader constants_;
  LiveDesk desk_;
  RecentPieces recent_;
  Analyst analyst_;
  Sampler sampler_;
  TrainLog log_;
  PieceSender sender_;
  IntakeMeter meter_;
  FrontendWatch frontends_{host_, config_, meter_};
  StorageTimer timer_;
  StorageView storage_;
  GrantScheduler<PullKey> grants_;
  ComputeWatch compute_{host_};
  SavingProgress progress_;
  Attempt::Strain strain_;
  Attempt::Context context_;
  OpenAttempts attempts_{config_};
  Admission admission_{host_, config_, mirror_, storage_, meter_, attempts_};
  std::array<StorageSet, 3> storage_seen_;  // When all attempts were last tended.
  VerdictQueue verdicts_;
  std::map<unsigned, WallTime> linked_at_;  // By module.
  std::optional<Quote> quoted_ = Quote{};   // What all front-ends were last told, if they agree.
  Instant quoted_busy_until_{};
  Instant claimed_{};
  unsigned overdue_in_a_row_ = 0;  // Attempts that were overdue when they ended unfinished.
  Instant overdue_at_{};
  std::uint64_t accepted_ = 0;
  std::uint64_t declined_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace trainline
