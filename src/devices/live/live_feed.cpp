#include "live/live_feed.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <utility>

#include "config/addresses.h"
#include "protocol/live_choice.h"

namespace trainline {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kRenewEvery = 500ms;
constexpr Duration kAskClocksEvery = 2s;
// After this, a wish also tries a newer train. The first answer is still welcome.
constexpr Duration kAskAnotherAfter = 700ms;
// After this much silence any train counts as the newest, as the clock may have stepped back.
constexpr Duration kForgetNewestAfter = 3s;
constexpr std::size_t kMostSeen = 8192;
// Bounds what a builder queues for a viewer on a slow link.
constexpr std::ptrdiff_t kMostQuestionsPerBuilder = 4;

}  // namespace

LiveFeed::LiveFeed(Host& host, const Config& config, Options options)
    : host_(host), config_(config), options_(std::move(options)) {}

void LiveFeed::set_wishes(bool frames, bool align) {
  if (frames == options_.frames && align == options_.align) return;
  options_.frames = frames;
  options_.align = align;
  renew();
}

std::uint64_t LiveFeed::next_frames(FrameChoice choice, TrainId after, FramesHandler handler) {
  if (std::exchange(options_.choice, choice) != choice) renew();
  const std::uint64_t ticket = ++last_number_;
  wishes_[ticket] = {std::move(choice), after, std::move(handler), std::nullopt};
  ask();
  return ticket;
}

Duration LiveFeed::clock_lag() const {
  std::vector<Duration> ahead{0s};
  for (const auto& [builder, lead] : clocks_ahead_) ahead.push_back(lead);
  std::ranges::sort(ahead);
  return std::max<Duration>(ahead[ahead.size() / 2], 0s);  // A late answer seems to be behind.
}

void LiveFeed::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* train = std::get_if<LiveTrain>(&message)) receive(from, *train);
  if (const auto* reply = std::get_if<FramesReply>(&message)) receive(*reply, payload);
  if (const auto* status = std::get_if<StatusReply>(&message);
      status != nullptr && options_.clocks) {
    const auto fields = nlohmann::json::parse(status->json, nullptr, false);
    if (const auto time = fields.find("time"); time != fields.end() && time->is_number()) {
      clocks_ahead_[from] = WallTime(from_seconds(time->get<double>())) - host_.wall();
    }
  }
  ask();
}

void LiveFeed::on_link(NodeId peer, bool up) {
  if (!dials(peer)) return;
  if (up) {
    ++builders_;
    host_.send(peer, watch());
    if (options_.clocks) host_.send(peer, StatusRequest{});
  } else {
    --builders_;
    std::erase_if(questions_, [&](const auto& entry) { return entry.second.builder == peer; });
  }
}

Duration LiveFeed::on_tick() {
  if (host_.now() - renewed_ >= kRenewEvery) renew();
  if (host_.now() - clocks_asked_ >= kAskClocksEvery) {
    clocks_asked_ = host_.now();
    for (const auto& [builder, lead] : clocks_ahead_) host_.send(builder, StatusRequest{});
  }
  ask();
  if (options_.on_tick) options_.on_tick(builders_);
  return kTick;
}

void LiveFeed::receive(NodeId from, const LiveTrain& train) {
  if (options_.on_built) options_.on_built(from, train);
  // Two builders may build one train, but a detector that is restarted gives its IDs to new ones.
  if (const auto seen = seen_.find(train.train); seen != seen_.end()) {
    const auto& [run, triggered] = seen->second;
    if (run != RunId{} && run == train.run) return;
    if (abs(train.triggered - triggered) < config_.detector.beat.period / 2) return;
  }
  seen_[train.train] = {train.run, train.triggered};
  if (seen_.size() > kMostSeen) seen_.erase(seen_.begin());
  const bool is_newest =
      !newest_ || train.train > newest_->train || host_.now() - newest_at_ > kForgetNewestAfter;
  if (is_newest) {
    if (newest_ && train.train <= newest_->train) {  // The IDs have gone back.
      for (auto& [ticket, wish] : wishes_) wish.after = {};
    }
    newest_ = train;
    newest_holder_ = from;
    newest_at_ = host_.now();
  }
  if (options_.on_train) options_.on_train(train, is_newest);
}

void LiveFeed::receive(const FramesReply& reply, const Bytes& payload) {
  auto question = questions_.extract(reply.token);
  if (question.empty()) return;
  const auto wish = wishes_.find(question.mapped().ticket);
  if (wish == wishes_.end()) return;
  LiveFrames& frames = question.mapped().frames;
  const Shape& shape = config_.detector.shape;
  if (payload.size() != frames.positions.size() * live_frame_bytes(shape)) {
    wish->second.asked.reset();
    return;
  }
  // A small payload may lie anywhere in the link's buffer.
  const bool aligned = reinterpret_cast<std::uintptr_t>(payload.data()) % alignof(float) == 0;
  frames.bytes = aligned ? payload : Bytes::copy_of(payload.span());
  frames.spots = reply.spots;
  wishes_.extract(wish).mapped().handler(std::move(frames));
}

void LiveFeed::renew() {
  renewed_ = host_.now();
  // Builders may have been added since the configuration was read.
  for (unsigned builder = 0; builder < kMaxBuilders; ++builder) {
    if (!host_.linked(builder_node(builder))) continue;
    host_.send(builder_node(builder), watch());
  }
}

void LiveFeed::ask() {
  if (!newest_ || !host_.linked(newest_holder_)) return;
  for (auto& [ticket, wish] : wishes_) {
    if (newest_->train <= wish.after ||
        (wish.asked && host_.now() - *wish.asked < kAskAnotherAfter)) {
      continue;
    }
    if (std::ranges::count_if(questions_, [&](const auto& entry) {
          return entry.second.builder == newest_holder_;
        }) >= kMostQuestionsPerBuilder) {
      return;
    }
    wish.after = newest_->train;
    const auto positions = chosen_frames(wish.choice, *newest_, config_.detector.shape);
    if (positions.empty() || !are_at_hand(*newest_, positions)) continue;
    wish.asked = host_.now();
    questions_[++last_number_] = {ticket, newest_holder_, {*newest_, positions, {}}};
    host_.send(newest_holder_, FramesRequest{last_number_, newest_->train, positions});
  }
}

}  // namespace trainline
