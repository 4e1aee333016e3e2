#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "builder/analyst.h"
#include "builder/delivery.h"
#include "builder/frame_queue.h"
#include "protocol/grant_scheduler.h"

namespace trainline {

// One builder's try at one train: it pulls from every front-end, streams the pieces to storage, and
// ends with a verdict to propose. Any number of attempts may run at once; the catalog picks one.
class Attempt {
 public:
  struct Context {
    const Config& config;
    GrantScheduler<TrainKey>& grants;
    const std::vector<Instant>& heard;  // From each front-end, on any train.
    Delivery::Context delivery;
    Analyst& analyst;
    FrameQueue& queue;
  };

  Attempt(const Context& context, const Run& run, TrainId train);

  void on_offer(unsigned module, const Offer& offer);
  void on_data(unsigned module, const FragmentData& data, const Bytes& payload);
  void on_assembled(const FrameQueue::Entry& entry);
  void on_lack(unsigned module, Reason reason);
  void on_unlinked(unsigned module);
  void on_outbid(bool stand_down);
  void on_transfer_ended(unsigned node, const PieceKey& key, bool accepted);
  // Acts on timeouts.
  void tend();
  // Withdraws its grants and transfers, and frees its memory.
  void release();

  // Its verdict will carry no result, because the tuning has changed.
  void disown_result() {
    disowned_ = true;
    if (verdict_) verdict_->result.reset();
  }

  [[nodiscard]] AttemptId id() const { return id_; }
  // Its claim on each module's fragment.
  [[nodiscard]] std::vector<Claim> claims() const;
  // Set once storage has everything, unless a builder with more modules should go first.
  [[nodiscard]] const Verdict* proposal() const;
  // Why the train should be given up, if it should. `Reason::none` leaves it to another builder.
  [[nodiscard]] std::optional<Reason> abandoned() const { return abandoned_; }

  [[nodiscard]] bool assembling() const { return !pulled_at_; }
  [[nodiscard]] bool holds_memory() const { return assembly_ != nullptr; }
  // How long it has waited for its own computing, for storage or for its verdict.
  [[nodiscard]] Duration waited() const;
  [[nodiscard]] bool stuck() const;
  // Fragments that are there to be pulled are overdue.
  [[nodiscard]] bool behind() const;
  // It is behind with most front-ends, so the cause is not one of them.
  [[nodiscard]] bool slow() const;

 private:
  // One module's packed fragment, as it arrives.
  struct Intake {
    std::shared_ptr<FragmentUnpacker> unpacker;  // Only the frame queue may call it.
    std::uint32_t size = 0;
    std::uint32_t received = 0;
  };

  [[nodiscard]] Instant now() const { return context_.delivery.host.now(); }
  [[nodiscard]] ModuleSet unsettled() const { return asking_ | pulling_; }
  [[nodiscard]] ModuleSet silent_for(Duration span) const;
  [[nodiscard]] bool outbid() const { return now() < outbid_until_; }
  [[nodiscard]] bool most_are_pressed() const { return pressed_.size() * 2 > shape_.modules; }
  void pull(unsigned module);
  void admit_if_kept();
  void ask_again(unsigned module);
  void do_without(unsigned module, Reason reason);
  void close();
  void advance();

  const Context& context_;
  TrainKey train_;
  AttemptId id_;
  Shape shape_;
  Instant started_;
  std::vector<Intake> intakes_;  // By module.
  std::shared_ptr<Assembly> assembly_;
  unsigned queued_ = 0;  // Its entries in the frame queue.
  std::shared_ptr<Delivery> delivery_;
  bool keeps_all_;
  std::shared_ptr<const Findings> findings_;  // Once it is closed.
  bool disowned_ = false;

  // Each module is in one of these five.
  ModuleSet asking_;
  ModuleSet pulling_;
  ModuleSet checking_;  // All its bytes have arrived, and the frame queue has yet to check some.
  ModuleSet whole_;
  ModuleSet lacking_;
  ModuleSet pressed_;
  bool admitted_ = false;
  bool overflowed_ = false;  // A front-end could not keep its fragment.
  Reason why_lacking_ = Reason::none;

  Instant outbid_until_{};
  std::optional<Instant> pulled_at_;  // When it had all that it will get.
  std::optional<Verdict> verdict_;
  std::optional<Reason> abandoned_;
};

}  // namespace trainline
