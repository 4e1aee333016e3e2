#pragma once

#include <optional>
#include <vector>

#include "protocol/node.h"
#include "protocol/schedule_times.h"

namespace trainline {

// Measures how long this builder needs to take in a train, and when it last heard each front-end.
//
// Time counts only while several front-ends that answer have bytes for it. A wait for one slow
// front-end, or for silent or crowded ones, says nothing about this builder, and another would do
// no better.
class IntakeMeter {
 public:
  IntakeMeter(Host& host, const Config& config);

  void heard_from(unsigned module) { modules_.at(module).heard = host_.now(); }
  [[nodiscard]] Instant heard(unsigned module) const { return modules_[module].heard; }
  // Whether it has said nothing for `span`, beyond the time that its word may spend in queues.
  [[nodiscard]] bool is_unheard(unsigned module, Duration span, Instant since = {}) const;

  [[nodiscard]] bool is_pulling(unsigned module) const { return modules_[module].fragments > 0; }
  // An attempt begins or ceases to pull a fragment from this front-end.
  void begin(unsigned module);
  void end(unsigned module);
  // So many bytes of a fragment have arrived.
  void arrived(std::size_t bytes, std::size_t fragment_bytes, bool crowded);
  // An attempt has all that it will get, which is a measurement however brief it was.
  void note_train() { measured_ = true; }
  // An attempt has pulled these. It waited far longer for `laggard` than for all the others.
  void note_modules(ModuleSet pulled, std::optional<unsigned> laggard);
  // An attempt has chosen to pull this share of its fragments' bytes.
  void note_share(double share) { usual_share_ += (share - usual_share_) / 2; }
  void on_tick() { advance(); }

  // The module that has been so in the last trains that had it.
  [[nodiscard]] std::optional<unsigned> laggard() const;
  [[nodiscard]] double usual_share() const { return usual_share_; }
  // With all of its frames. Nothing if it has not been measured lately.
  [[nodiscard]] std::optional<Duration> train_time() const;
  // At that speed. Zero if it is not known.
  [[nodiscard]] Duration time_for(std::size_t bytes) const;

 private:
  struct Module {
    Instant heard{};
    unsigned fragments = 0;  // Being pulled.
  };

  void advance();
  [[nodiscard]] bool is_stale() const;

  Host& host_;
  ScheduleTimes times_;
  std::vector<Module> modules_;
  unsigned fragments_ = 0;      // Being pulled, from all modules.
  std::size_t fragment_bytes_;  // Of the latest.
  double usual_share_ = 1;
  unsigned laggard_ = 0;
  unsigned lags_ = 0;  // In a row.
  Instant lagged_at_{};
  bool counting_ = false;
  bool measured_ = false;
  Instant advanced_{};
  Instant used_{};  // When it last finished a fragment, or ended a rest.
  Duration gap_{};  // Counted since the last arrival.
  // Sums up to the last arrival, in which the last takeover delay weighs most.
  double seconds_ = 0;
  double arrived_ = 0;  // In fragments.
};

}  // namespace trainline
