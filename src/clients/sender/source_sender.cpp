#include "sender/source_sender.h"

#include <fmt/core.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "client/client.h"
#include "client/operator_rank.h"
#include "net/socket_host.h"
#include "processing/plain/source_piece.h"
#include "supplier/supplier.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kTimeToSayGoodbye = 20ms;

void require_fit(const SourceSpec& source, std::span<const std::span<const std::byte>> arrays) {
  const auto refuse = [](const std::string& cause) { throw ClientError(Kind::bad_request, cause); };
  if (arrays.size() != source.arrays.size()) {
    refuse(fmt::format("{} has {} arrays", source.name, source.arrays.size()));
  }
  std::map<std::string, std::size_t> rows_by_group;
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    const ArraySpec& array = source.arrays[index];
    const std::size_t rows = array.varies ? arrays[index].size() / array.row_bytes() : 1;
    if (arrays[index].size() != rows * array.row_bytes()) {
      refuse(fmt::format("{} bytes do not fit the shape of {}", arrays[index].size(), array.key));
    }
    if (rows_by_group.try_emplace(array.group(), rows).first->second != rows) {
      refuse(fmt::format(R"(the arrays whose keys begin with "{}." must be equally long)",
                         array.group()));
    }
    bytes += arrays[index].size();
  }
  if (bytes > kMostSourceBytes) {
    refuse(fmt::format("a source has at most {} MiB in a train", kMostSourceBytes >> 20U));
  }
}

}  // namespace

class SourceSender::Engine {
 public:
  Engine(const Config& config, SourceSpec spec, std::uint64_t memory_bytes)
      : source(std::move(spec)),
        host_(config, SocketHost::new_client(),
              {.on_dial_failed =
                   [this](NodeId peer, const std::string& cause) {
                     if (peer.role != Role::control) return;
                     publish(
                         [&] { dial_failure_ = fmt::format(" ({}: {})", node_name(peer), cause); });
                   }}),
        supplier_(host_, host_.config(), source, memory_bytes),
        thread_([this] { serve(); }) {}
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() { close(); }

  void await_hall(Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (; !is_ready(); std::this_thread::sleep_for(2ms)) {
      if (std::chrono::steady_clock::now() >= deadline) throw out_of_reach();
    }
  }

  std::shared_future<TrainFate> send(TrainId train,
                                     std::span<const std::span<const std::byte>> arrays) {
    const WallTime at = std::chrono::system_clock::now();
    require_fit(source, arrays);
    const Bytes piece = encode_arrays(source, arrays);
    const Digest digest = digest_of(piece);
    const auto fate = std::make_shared<std::promise<TrainFate>>();
    if (!is_ready()) throw out_of_reach();

    const std::scoped_lock in_turn(sending_);
    std::uint64_t number = 0;
    publish([&] { open_.insert(number = accepted_); });
    const Supplier::Arrival arrival{train, piece, digest, at,
                                    [this, fate, number, train](const TrainFate& met) {
                                      fate->set_value(met);
                                      publish([&] { note(number, train, met); });
                                    }};
    std::optional<Supplier::Refusal> refusal = supplier_.admit(arrival);
    if (!refusal) {
      host_.post([this] { supplier_.take_in(); });
    } else if (refusal->obstacle != Supplier::Refusal::Obstacle::none) {
      try_on_loop([&] { refusal = supplier_.hand_in(arrival); });
    }
    publish([&] { refusal ? open_.erase(number) : ++accepted_; });
    if (refusal) throw ClientError(refusal->kind, refusal->cause);
    return fate->get_future();
  }

  std::uint64_t accepted() {
    const std::scoped_lock lock(mutex_);
    return accepted_;
  }

  void hurry(std::optional<TrainId> train) {
    host_.post([this, train] { supplier_.hurry(train); });
  }

  bool await_fates(std::uint64_t count, Duration timeout) {
    hurry(std::nullopt);
    const auto have_come = [&] { return open_.empty() || *open_.begin() >= count; };
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] { return have_come() || ended_; });
    if (fatal_error_) std::rethrow_exception(fatal_error_);
    return have_come();
  }

  Failures take_failures() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(failures_, {});
  }

  void close() {
    if (try_on_loop([this] { supplier_.leave(); })) std::this_thread::sleep_for(kTimeToSayGoodbye);
    host_.stop();
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return ended_; });
  }

  [[nodiscard]] bool is_forked() const { return getpid() != pid_; }

  const SourceSpec source;

 private:
  void serve() {
    try {
      host_.run(supplier_);
    } catch (...) {
      publish([this] { fatal_error_ = std::current_exception(); });
    }
    publish([this] { ended_ = true; });
  }

  // Once it is, this does not wait for the loop.
  bool is_ready() {
    if (const std::scoped_lock lock(mutex_); was_ready_ && !ended_) return true;
    bool is_ready = false;
    on_loop([&] { publish([&] { is_ready = was_ready_ = supplier_.is_ready(); }); });
    return is_ready;
  }

  // Returns once `task` has run, or false once it never will.
  bool try_on_loop(const std::function<void()>& task) {
    bool has_run = false;
    std::unique_lock lock(mutex_);
    if (ended_) return false;
    host_.post([&] {
      task();
      publish([&] { has_run = true; });
    });
    changed_.wait(lock, [&] { return has_run || ended_; });
    return has_run;
  }

  void on_loop(const std::function<void()>& task) {
    if (try_on_loop(task)) return;
    if (fatal_error_) std::rethrow_exception(fatal_error_);
    throw ClientError(Kind::bad_request, "the source has been closed");
  }

  void publish(const std::function<void()>& change) {
    const std::scoped_lock lock(mutex_);
    change();
    changed_.notify_all();
  }

  void note(std::uint64_t number, TrainId train, const TrainFate& fate) {
    open_.erase(number);
    if (fate.kind >= TrainFate::Kind::missing && failures_.trains++ == 0) {
      failures_.first = fmt::format("train {}: {}", raw(train), fate.cause);
    }
  }

  ClientError out_of_reach() {
    const std::scoped_lock lock(mutex_);
    return {Kind::refused,
            fmt::format("the control nodes do not answer{}; is the hall up?", dial_failure_)};
  }

  const pid_t pid_ = getpid();
  std::mutex sending_;
  std::mutex mutex_;  // Guards the next eight.
  std::condition_variable changed_;
  std::uint64_t accepted_ = 0;
  std::set<std::uint64_t> open_;  // Those of the accepted trains that have no fate yet, by number.
  Failures failures_;
  std::string dial_failure_;
  std::exception_ptr fatal_error_;
  bool was_ready_ = false;
  bool ended_ = false;

  SocketHost host_;
  Supplier supplier_;
  std::jthread thread_;
};

SourceSender::SourceSender(const Config& config, std::string_view name,
                           std::uint64_t memory_bytes) {
  require_operator(config);
  engine_ = std::make_unique<Engine>(config, source_named(config, name), memory_bytes);
}

// A forked process has none of the engine's threads to end.
SourceSender::~SourceSender() {
  if (engine_->is_forked()) std::ignore = engine_.release();
}

SourceSender::Engine& SourceSender::engine() const {
  if (engine_->is_forked()) {
    throw ClientError(Kind::failed,
                      "a forked process cannot use its parent's source; connect again");
  }
  return *engine_;
}

const SourceSpec& SourceSender::source() const { return engine_->source; }
void SourceSender::await_hall(Duration timeout) { engine().await_hall(timeout); }
std::shared_future<TrainFate> SourceSender::send(
    TrainId train, std::span<const std::span<const std::byte>> arrays) {
  return engine().send(train, arrays);
}
void SourceSender::hurry(TrainId train) { engine().hurry(train); }
std::uint64_t SourceSender::accepted() const { return engine().accepted(); }
bool SourceSender::await_fates(std::uint64_t count, Duration timeout) {
  return engine().await_fates(count, timeout);
}
SourceSender::Failures SourceSender::take_failures() { return engine().take_failures(); }
void SourceSender::close() {
  if (!engine_->is_forked()) engine_->close();
}

}  // namespace trainline
