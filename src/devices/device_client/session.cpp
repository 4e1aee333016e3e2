#include "device_client/session.h"

#include <unistd.h>

#include <algorithm>

#include "base/overloaded.h"
#include "device_bus/subjects.h"
#include "device_client/error.h"

namespace trainline::devices {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kReaderAtWork = 1s;  // For this long after it last took events.

}  // namespace

bool Session::forked() {
  static const pid_t kFirstUser = getpid();
  return getpid() != kFirstUser;
}

void Session::refuse_if_forked() {
  if (!forked()) return;
  throw Error(Status::failed,
              "a process that was forked after its parent connected cannot use devices; in Python, "
              "give multiprocessing the spawn method");
}

Session::Session(const Config& config)
    : bus_(
          config, Bus::Kind::client, client_name(security::own_rank(config), random_id()),
          [this](const Peer&, std::vector<Message> messages) { on_messages(std::move(messages)); }),
      ticker_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          tick();
          std::unique_lock lock(mutex_);
          tick_wait_.wait_for(lock, stop, kTick, [] { return false; });
        }
      }) {
  bus_.listen();
}

Session::~Session() {
  ticker_ = {};
  bus_.stop_listening();
  std::unique_lock lock(mutex_);
  Effects effects;
  requester_.give_up_all(effects);
  perform(lock, std::move(effects));
}

// Callbacks run without the lock, so that they may submit, but one at a time and in order.
void Session::perform(std::unique_lock<std::mutex>& lock, Effects effects) {
  std::ranges::move(effects.calls, std::back_inserter(calls_));
  lock.unlock();
  bus_.send(std::move(effects.out));
  if (effects.calls.empty()) return;
  lock.lock();
  if (std::exchange(performing_, true)) return;
  while (!calls_.empty()) {
    const auto calls = std::exchange(calls_, {});
    lock.unlock();
    for (const auto& call : calls) call();
    lock.lock();
  }
  performing_ = false;
}

template <class Step>
void Session::with_feed(std::uint64_t stream, Effects& effects, Step step) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  auto [mailbox, feed] = found->second;
  const bool busy = mailbox->bytes > kBusyBytes && boot_clock() - mailbox->taken_at < kReaderAtWork;
  step(*feed, Feed::Sink{mailbox->events, effects.out, mailbox->bytes > kMailboxBytes, busy});
  if (mailbox->weighed == mailbox->events.size()) return;
  if (mailbox->weighed == 0 && mailbox->on_events) mailbox->on_events();
  for (; mailbox->weighed < mailbox->events.size(); ++mailbox->weighed) {
    mailbox->bytes +=
        sizeof(Event) + payload_bytes(mailbox->events[mailbox->weighed].reading.value);
  }
  mailbox->changed.notify_all();
}

void Session::on_messages(std::vector<Message> messages) {
  std::unique_lock lock(mutex_);
  Effects effects;
  const Overloaded handle{
      [&](Answer& answer) { requester_.on_answer(std::move(answer), boot_clock(), effects); },
      [&](Begin& begin) {
        with_feed(begin.stream, effects,
                  [&](Feed& feed, const Feed::Sink& sink) { feed.on_begin(begin, awake(), sink); });
      },
      [&](Batch& batch) {
        with_feed(batch.stream, effects, [&](Feed& feed, const Feed::Sink& sink) {
          feed.on_batch(std::move(batch), awake(), sink);
        });
      },
      [](auto&) {}};
  for (Message& message : messages) std::visit(handle, message);
  perform(lock, std::move(effects));
}

void Session::tick() {
  std::unique_lock lock(mutex_);
  Effects effects;
  requester_.on_tick(boot_clock(), effects);
  const Instant now = awake();
  for (const auto& [stream, owners] : streams_) {
    with_feed(stream, effects,
              [&](Feed& feed, const Feed::Sink& sink) { feed.on_tick(now, sink); });
  }
  perform(lock, std::move(effects));
}

void Session::submit(std::string server, Query query, Duration timeout, Requester::Done done) {
  std::unique_lock lock(mutex_);
  Effects effects;
  requester_.submit(std::move(server), std::move(query), timeout, std::move(done), boot_clock(),
                    effects);
  perform(lock, std::move(effects));
}

void Session::open(Mailbox& mailbox, std::vector<Feed::Plan>&& plans) {
  std::unique_lock lock(mutex_);
  Effects effects;
  for (Feed::Plan& plan : plans) {
    const std::uint64_t stream = ++last_stream_;
    const auto added =
        mailbox.feeds.try_emplace(stream, stream, std::move(plan), awake(), effects.out);
    streams_.emplace(stream, std::pair(&mailbox, &added.first->second));
  }
  perform(lock, std::move(effects));
}

void Session::close(Mailbox& mailbox) {
  std::unique_lock lock(mutex_);
  if (std::exchange(mailbox.closed, true)) return;
  Effects effects;
  for (const auto& [stream, feed] : mailbox.feeds) {
    feed.close(effects.out);
    streams_.erase(stream);
  }
  mailbox.changed.notify_all();
  perform(lock, std::move(effects));
}

void Session::take(Mailbox& mailbox, std::vector<Event>& events, Duration timeout) {
  events.clear();
  std::unique_lock lock(mutex_);
  mailbox.changed.wait_for(lock, timeout,
                           [&] { return mailbox.closed || !mailbox.events.empty(); });
  events.swap(mailbox.events);
  const bool was_busy = mailbox.bytes > kBusyBytes;
  mailbox.weighed = mailbox.bytes = 0;
  mailbox.taken_at = boot_clock();
  if (!was_busy || mailbox.closed) return;
  Effects effects;
  for (auto& [stream, feed] : mailbox.feeds) {
    feed.acknowledge(awake(), {mailbox.events, effects.out});
  }
  perform(lock, std::move(effects));
}

bool Session::settled(const Mailbox& mailbox) {
  const std::lock_guard lock(mutex_);
  return mailbox.closed ||
         std::ranges::all_of(mailbox.feeds, [](const auto& feed) { return feed.second.settled(); });
}

}  // namespace trainline::devices
