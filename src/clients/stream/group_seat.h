#pragma once

#include <optional>
#include <string>

#include "config/config.h"
#include "protocol/node.h"

namespace trainline {

// A worker's side of the dealing of trains (protocol/messages/stream_messages.h). It asks for one
// train, or block, at a time. The train that it is dealt may be withdrawn until it has been taken.
class GroupSeat {
 public:
  struct Dealt {
    TrainKey key;
    Verdict verdict;
  };

  GroupSeat(Host& host, const Config& config, std::string group, Duration max_lag);

  void on_deal(const StreamDeal& deal);
  void on_tick();

  // Does nothing if it is asking already.
  void ask();
  // Confirms that the program has had the last train, as asking for the next would.
  void confirm();
  // Before either: the program will not have these, the last trains of its block.
  void give_back(TrainKey rest);
  // The dealt train is ready, or cannot be had. After the second, it goes on asking.
  // A worker that leaves may also fail a train that it has taken, which then goes to another.
  void take() { set_step(StreamWish::Step::taking); }
  void fail() { set_step(StreamWish::Step::failing); }

  // The train that it should be fetching or taking.
  [[nodiscard]] const std::optional<Dealt>& dealt() const { return dealt_; }
  [[nodiscard]] bool is_asking() const { return wish_.step == StreamWish::Step::asking; }
  [[nodiscard]] bool is_taking() const { return wish_.step == StreamWish::Step::taking; }
  [[nodiscard]] bool holds_train() const { return wish_.state.hands.contains(host_.self().index); }
  // Gives once, when the dealt train is this worker's for good, how many the group skipped before.
  std::optional<std::uint64_t> collect();

  [[nodiscard]] bool has_joined() const { return wish_.state.term != DealerTerm{}; }
  [[nodiscard]] const GroupState& group() const { return wish_.state; }

 private:
  [[nodiscard]] const GroupState::Hand* hand() const;
  void set_step(StreamWish::Step step);
  void send();

  Host& host_;
  const Config& config_;
  StreamWish wish_;
  std::optional<Dealt> dealt_;
  Instant born_ = host_.now();
  WallTime born_by_wall_ = host_.wall();
  Instant sent_{};
  WallTime answered_{};  // When it sent the wish that its copy of the state answers.
};

}  // namespace trainline
