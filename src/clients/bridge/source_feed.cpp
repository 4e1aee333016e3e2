#include "bridge/source_feed.h"

#include <span>
#include <utility>

namespace trainline::bridge {

SourceFeed::SourceFeed(Host& host, const Config& config, StreamOptions options)
    : options_(std::move(options)), session_(host, config, {}) {
  session_.on_forked = [this] { sources_.forget_constants(); };
}

void SourceFeed::gather(RunId run, TrainId train, Handler handler) {
  cancel();
  if (run == RunId{}) return handler(Sources{});  // Between runs, none is due.
  wish_ = Wish{.order = {.train = {.key = {run, train}}},
               .handler = std::move(handler),
               .deadline = session_.host().now() + options_.max_lag};
  advance();
}

void SourceFeed::on_message(NodeId from, const Message& message, const Bytes& payload) {
  session_.on_message(from, message, payload);
  advance();
}

Duration SourceFeed::on_tick() {
  const Duration rest = session_.on_tick();
  sources_.on_tick();
  advance();
  return rest;
}

void SourceFeed::advance() {
  if (!wish_) return;
  Wish& wish = *wish_;
  const std::span orders(&wish.order, 1);
  const Run* run = session_.catalog().find(wish.order.train.key.run);
  if (run != nullptr && !std::exchange(wish.has_begun, true)) sources_.begin(*run, orders);
  const bool is_whole = wish.has_begun && sources_.advance();
  if (!is_whole && session_.host().now() < wish.deadline) return;

  std::optional<Sources> found;
  if (wish.has_begun) {
    sources_.add_to(orders);
    found = std::move(wish.order.train.sources);
  }
  const Handler handler = std::move(wish.handler);
  wish_.reset();
  handler(std::move(found));
}

}  // namespace trainline::bridge
