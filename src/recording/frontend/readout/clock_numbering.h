#pragma once

#include <optional>

#include "frontend/readout/numbering.h"

namespace trainline {

// For a source that makes each train when the hall's time reaches its ID.
class ClockNumbering final : public Numbering {
 public:
  explicit ClockNumbering(const Parts& parts) : parts_(parts) {}

  void take(ReadTrain delivery) override;
  [[nodiscard]] std::optional<Evidence> admit(const Demand::Window& window,
                                              const WaitingRoom::Train& train,
                                              bool is_asked_for) const override;

  [[nodiscard]] TrainId newest_triggered() const override { return due_in({}); }
  [[nodiscard]] TrainId newest_delivered() const override { return newest_delivered_; }
  [[nodiscard]] TrainId started_after() const override { return started_after_; }
  [[nodiscard]] bool has_passed(TrainKey train, TrainId read_through) const override {
    return train.train <= read_through;
  }

 private:
  [[nodiscard]] TrainId due_in(Duration time) const {
    return parts_.detector.beat.train_at(parts_.clock.now() + time);
  }

  Parts parts_;
  TrainId started_after_ = due_in({});
  TrainId newest_delivered_{};
};

}  // namespace trainline
