#include "stream/group_seat.h"

#include <algorithm>

namespace trainline {

using Step = StreamWish::Step;

// Far older than any train that can be dealt. A dealer ignores the age that a leap of years gives.
constexpr Duration kMostAgeByWall = 24h;

GroupSeat::GroupSeat(Host& host, const Config& config, std::string group, Duration max_lag)
    : host_(host), config_(config), wish_{.group = std::move(group), .max_lag = max_lag} {
  send();
}

void GroupSeat::on_deal(const StreamDeal& deal) {
  if (deal.term < wish_.term) return;
  if (std::exchange(wish_.term, deal.term) != deal.term) send();
  if (!deal.state) return;
  wish_.state = *deal.state;
  answered_ = deal.answers;
  if (wish_.step == Step::idle) return;

  const GroupState::Hand* mine = hand();
  if (dealt_ && (mine == nullptr || mine->train != dealt_->key)) {
    dealt_.reset();
    wish_.train = {};
    set_step(Step::asking);
  }
  if (!dealt_ && mine != nullptr && deal.verdict) {
    dealt_ = {mine->train, *deal.verdict};
    wish_.train = mine->train;
  }
}

void GroupSeat::on_tick() {
  if (host_.now() - sent_ >= kStreamHeartbeat) send();
}

void GroupSeat::ask() {
  if (wish_.step != Step::idle) return;
  ++wish_.turn;
  set_step(Step::asking);
}

void GroupSeat::confirm() {
  ++wish_.turn;
  wish_.step = Step::idle;
  send();
}

void GroupSeat::give_back(TrainKey rest) {
  wish_.rest = rest;
  wish_.rest_turn = wish_.turn;
}

std::optional<std::uint64_t> GroupSeat::collect() {
  if (wish_.step != Step::taking || hand() == nullptr || !hand()->taken) return std::nullopt;
  // After a pause, another dealer may have carried on without this worker. It will soon hear.
  if (host_.wall() - answered_ > kStreamLease / 2) return std::nullopt;
  dealt_.reset();
  set_step(Step::idle);
  return hand()->skipped;
}

const GroupState::Hand* GroupSeat::hand() const {
  const auto found = wish_.state.hands.find(host_.self().index);
  return found != wish_.state.hands.end() && found->second.turn == wish_.turn ? &found->second
                                                                              : nullptr;
}

void GroupSeat::set_step(Step step) {
  if (std::exchange(wish_.step, step) != step) send();
}

// To all, so that whichever deals next knows the group.
void GroupSeat::send() {
  sent_ = host_.now();
  wish_.sent = host_.wall();
  wish_.age = sent_ - born_;
  if (has_joined()) {  // Only the wall clock counts this process's pauses.
    wish_.age = std::max(wish_.age, std::min<Duration>(wish_.sent - born_by_wall_, kMostAgeByWall));
  }
  const Message message = wish_;
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    host_.send(control_node(index), message);
  }
}

}  // namespace trainline
