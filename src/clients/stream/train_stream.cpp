#include "stream/train_stream.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <iterator>
#include <mutex>
#include <thread>

#include "device_recorder/recorder.h"
#include "net/socket_host.h"
#include "protocol/observers_group.h"
#include "security/credentials.h"
#include "stream/stream_worker.h"

namespace trainline {
namespace {

constexpr Duration kTimeToTake = 50ms;  // For a round trip to the dealer.

// A stream without a group has one of its own, under a name that no other can have.
StreamOptions checked(StreamOptions options, NodeId self, security::Rank rank) {
  const auto refuse = [](const std::string& cause) {
    throw ClientError(ClientError::Kind::bad_request, cause);
  };
  if (options.group && (options.group->empty() || options.group->size() > kLongestGroupName)) {
    refuse(fmt::format("a group's name has from 1 to {} bytes", kLongestGroupName));
  }
  if (options.max_lag < kShortestStreamLag || options.max_lag > kLongestStreamLag) {
    refuse(fmt::format("max_lag is from {} to {} s", to_seconds(kShortestStreamLag),
                       to_seconds(kLongestStreamLag)));
  }
  options.group = options.group ? "group " + *options.group : node_name(self);
  if (rank < security::Rank::operator_) options.group->insert(0, kObserversGroup);
  return options;
}

}  // namespace

class TrainStream::Engine {
 public:
  Engine(const Config& config, StreamOptions options)
      : host_(config, SocketHost::new_client(),
              {.dial =
                   [](NodeId peer) {
                     return peer.role == Role::control ||
                            (peer.role == Role::builder && detector_of(peer) == 0) ||
                            peer.role == Role::storage;
                   },
               .on_dial_failed =
                   [this](NodeId peer, const std::string& cause) {
                     worker_->on_dial_failed(peer, cause);
                   }}),
        devices_(std::in_place, config) {
    StreamWorker::Hooks hooks{
        .on_group =
            [this](const GroupState& group) {
              publish([&] { counts_ = Counts{group.taken, group.skipped, group.unconfirmed}; });
            },
        .offer =
            [this] {
              const std::scoped_lock lock(mutex_);
              offered_ = !wanted_;
              return wanted_;
            },
        .on_trains =
            [this](std::vector<StreamedTrain> trains, Duration left) {
              publish([&] {
                std::ranges::move(trains, std::back_inserter(trains_));
                is_unused_ = true;
                stale_at_ = std::chrono::steady_clock::now() + left;
              });
            },
        .on_unusable =
            [this](const ClientError& error) {
              publish([&] {
                if (!was_refused_) passing_error_ = std::make_exception_ptr(error);
              });
            }};
    worker_.emplace(host_, host_.config(), *devices_,
                    checked(std::move(options), host_.self(), security::own_rank(config)),
                    std::move(hooks));
    worker_->outlast_lost_changes();
    thread_ = std::jthread([this] { serve(); });
  }
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() { close(); }

  bool await_joining(Duration timeout) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [this] { return counts_ || ended_; });
    if (fatal_error_) std::rethrow_exception(fatal_error_);
    return counts_.has_value();
  }

  std::optional<StreamedTrain> next(Duration timeout) {
    if (!await_joining(timeout)) return std::nullopt;
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, timeout, [this] { return !is_awaited_; })) return std::nullopt;
    was_refused_ = false;
    if (!asked_ && !trains_.empty()) {
      if (std::chrono::steady_clock::now() < stale_at_) return take();
      host_.post([this, rest = drop_rest()] { worker_->give_back(rest); });
    }
    if (!std::exchange(asked_, true)) host_.post([this] { worker_->ask(); });
    const bool is_ready = std::exchange(offered_, false);
    wanted_ = is_awaited_ = true;
    changed_.wait_for(lock, is_ready ? std::max(timeout, kTimeToTake) : timeout,
                      [this] { return !trains_.empty() || passing_error_ || ended_; });
    is_awaited_ = false;
    changed_.notify_all();
    wanted_ = is_ready && trains_.empty();
    was_refused_ = passing_error_ != nullptr;
    if (passing_error_) std::rethrow_exception(std::exchange(passing_error_, {}));
    asked_ = trains_.empty();
    return asked_ ? std::nullopt : std::optional(take());
  }

  Counts counts() {
    const std::scoped_lock lock(mutex_);
    return counts_.value_or(Counts{});
  }

  void close() {
    host_.post([this] {
      bool unused = false;
      TrainKey rest;
      publish([&] {
        unused = std::exchange(is_unused_, false);
        if (!trains_.empty()) rest = drop_rest();
      });
      if (rest.count != 0 && !unused) worker_->give_back(rest);
      worker_->leave(unused, [this] { host_.stop(); });
    });
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return ended_; });
  }

  [[nodiscard]] bool is_forked() const { return getpid() != pid_; }

 private:
  StreamedTrain take() {
    StreamedTrain train = std::move(trains_.front());
    trains_.pop_front();
    is_unused_ = false;
    return train;
  }

  TrainKey drop_rest() {
    TrainKey rest = trains_.front().key;
    rest.count = std::exchange(trains_, {}).size();
    return rest;
  }

  void serve() {
    try {
      host_.run(*worker_);
    } catch (...) {
      publish([this] { fatal_error_ = std::current_exception(); });
    }
    worker_.reset();
    devices_.reset();
    publish([this] { ended_ = true; });
  }

  void publish(const std::function<void()>& change) {
    const std::scoped_lock lock(mutex_);
    change();
    changed_.notify_all();
  }

  const pid_t pid_ = getpid();
  SocketHost host_;
  std::optional<devices::Recorder> devices_;
  std::optional<StreamWorker> worker_;

  std::mutex mutex_;  // Guards what follows.
  std::condition_variable changed_;
  std::optional<Counts> counts_;  // None until it has joined.
  bool asked_ = false;
  bool is_awaited_ = false;           // Threads that share the stream wait for its trains in turn.
  bool wanted_ = false;               // A call is waiting, or has come for the train that is ready.
  bool offered_ = false;              // A train has become ready since the last call.
  bool was_refused_ = false;          // The last call threw, so errors until the next are no news.
  std::deque<StreamedTrain> trains_;  // What is left of those that it was last dealt.
  bool is_unused_ = false;            // The program has had none of them.
  std::chrono::steady_clock::time_point stale_at_;  // They have then waited for `max_lag`.
  std::exception_ptr passing_error_;
  std::exception_ptr fatal_error_;
  bool ended_ = false;

  std::jthread thread_;
};

TrainStream::TrainStream(const Config& config, StreamOptions options)
    : engine_(std::make_unique<Engine>(config, std::move(options))) {}

// A forked process has none of the engine's threads to end.
TrainStream::~TrainStream() {
  if (engine_->is_forked()) std::ignore = engine_.release();
}

TrainStream::Engine& TrainStream::engine() const {
  if (engine_->is_forked()) {
    throw ClientError(ClientError::Kind::failed,
                      "a forked process cannot use its parent's stream; in Python, give "
                      "multiprocessing the spawn method, and open a stream in each worker");
  }
  return *engine_;
}

bool TrainStream::await_joining(Duration timeout) { return engine().await_joining(timeout); }
std::optional<StreamedTrain> TrainStream::next(Duration timeout) { return engine().next(timeout); }
TrainStream::Counts TrainStream::counts() const { return engine().counts(); }
void TrainStream::close() {
  if (!engine_->is_forked()) engine_->close();
}

}  // namespace trainline
