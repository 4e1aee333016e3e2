#include "exporter/exporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>

#include "catalog/exports.h"
#include "exporter/archive_watch.h"
#include "exporter/job.h"
#include "exporter/left_behind.h"
#include "net/socket_host.h"
#include "protocol/mirror/proposer.h"

namespace trainline::exporter {
namespace {

using Kind = ExportJob::Kind;

constexpr Duration kPollEvery = 200ms;
constexpr Duration kOrdersLast = 1s;
// Several, so that the way out stays busy while one begins or ends. Others are read back meanwhile.
constexpr std::size_t kMostWriting = 3;
constexpr std::size_t kMostJobs = 8;  // Of those that write frames, and again of the others.
constexpr std::int64_t kMostBytesHeld = std::int64_t{256} << 20;  // One more train may come on top.
// A job that has failed rests for four times as long as it took, within these bounds.
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 30s;
constexpr Duration kRestIfBusy = 50ms;
constexpr Duration kBusyIsTroubleAfter = 60s;

// Two such jobs would get in each other's way.
bool clash(const ExportJob& one, const ExportJob& other) {
  return one.id == other.id && one.kind == other.kind &&
         (one.kind != Kind::write ||
          (one.ranges == other.ranges && !(one.modules & other.modules).empty()));
}

// Null unless the job is still of use, to judge by this catalog.
const Export* export_for(const Catalog& catalog, const ExportJob& order) {
  const Run* run = catalog.find(order.run);
  const Export* copy = run == nullptr ? nullptr : find_export(*run, order.id);
  const auto is_placed = [run](std::uint32_t range) { return run->is_placed(range); };
  if (copy == nullptr || !std::ranges::all_of(order.ranges, is_placed)) return nullptr;
  if (order.kind == Kind::free) {
    const auto may_go = [&](std::uint32_t range) { return may_be_freed(*run, range, *copy); };
    return std::ranges::any_of(order.ranges, may_go) ? copy : nullptr;
  }
  if (order.kind == Kind::write &&
      (order.ranges.size() != 1 ||
       (order.modules - copy->range(order.ranges[0]).written).empty())) {
    return nullptr;
  }
  if (order.kind == Kind::close && !has_nothing_to_write(*run, *copy)) return nullptr;
  return copy->state == Export::State::writing ? copy : nullptr;
}

class Exporter {
 public:
  Exporter(Session& session, unsigned node, Duty duty) : node_(node), shop_{session} {
    if (duty == Duty::archive) watch_.emplace(session);
    // The log of a restored catalog counts from the beginning.
    session.on_replaced = [this] { fresh_from_ = std::min(fresh_from_, catalog().index()); };
    session.on_other_message = [this](NodeId /*from*/, const Message& message) {
      if (const auto* jobs = std::get_if<ExportJobs>(&message)) on_orders(*jobs);
    };
    session.on_command = [this](const Command& command) {
      if (const auto* barrier = std::get_if<Barrier>(&command)) on_barrier(barrier->token);
    };
  }

  bool operator()() {
    if (!shop_.session.mirror().synced()) return false;
    if (watch_ && !watch_->advance()) return false;
    start_jobs();
    shop_.room = kMostBytesHeld;
    for (const Task& task : tasks_) {
      if (task.job) shop_.room -= static_cast<std::int64_t>(task.job->held_bytes());
    }
    tasks_.remove_if([this](Task& task) { return advance(task); });
    if (now() >= poll_at_) poll();
    return false;
  }

 private:
  // A job that is under way, has an outcome to propose, or rests after a failure.
  struct Task {
    ExportJob order;
    std::unique_ptr<Job> job;
    Instant began;
    std::vector<Command> outcome;  // It ends with a barrier.
    Proposer proposer;
    Instant ended{};
    Instant rest_until{};
    std::optional<Instant> busy_since;
    std::string trouble;
  };

  [[nodiscard]] Instant now() const { return shop_.session.host().now(); }
  [[nodiscard]] const Catalog& catalog() const { return shop_.session.catalog(); }

  // Files that another node has been given meanwhile would be written twice.
  void on_orders(const ExportJobs& orders) {
    orders_ = orders;
    ordered_at_ = now();
    tasks_.remove_if([&](const Task& task) {
      const auto includes_it = [&](const ExportJob& order) {
        return clash(order, task.order) && (task.order.modules - order.modules).empty();
      };
      return task.job && task.order.kind == Kind::write &&
             std::ranges::none_of(orders.jobs, includes_it);
    });
  }

  [[nodiscard]] bool has_room_for(Kind kind) const {
    std::size_t alike = 0;
    std::size_t writing = 0;
    for (const Task& task : tasks_) {
      if (!task.job || (task.order.kind == Kind::write) != (kind == Kind::write)) continue;
      ++alike;
      writing += task.job->has_frames_to_write() ? 1 : 0;
    }
    return alike < kMostJobs && writing < kMostWriting;
  }

  // Orders from before an outcome was committed may still name its job.
  void on_barrier(std::uint64_t token) {
    const auto is_committed = [token](const Task& task) {
      return !task.outcome.empty() && std::get<Barrier>(task.outcome.back()).token == token;
    };
    if (tasks_.remove_if(is_committed) == 0) return;
    fresh_from_ = catalog().index();
    poll_at_ = {};
  }

  void start_jobs() {
    if (orders_.index < fresh_from_ || orders_.index > catalog().index() ||
        now() - ordered_at_ > kOrdersLast)
      return;
    for (const ExportJob& order : orders_.jobs) {
      const Export* copy = has_room_for(order.kind) ? export_for(catalog(), order) : nullptr;
      if (copy == nullptr) continue;
      auto task =
          std::ranges::find_if(tasks_, [&](const Task& it) { return clash(it.order, order); });
      if (task == tasks_.end()) {
        task = tasks_.insert(task, {.proposer = {shop_.session.host(), shop_.session.mirror()}});
      }
      if (task->job || !task->outcome.empty() || now() < task->rest_until) continue;
      constexpr std::array kMakers{write_job, inspect_job, close_job, inspect_job};
      task->order = order;
      task->job = kMakers.at(raw(order.kind))(shop_, order, *copy);
      task->began = now();
      shop_.session.recovered();  // Each job gets the whole patience of a fetch.
    }
  }

  // True if it can be forgotten.
  bool advance(Task& task) {
    if (export_for(catalog(), task.order) == nullptr) return true;
    if (task.job) work_on(task);
    if (task.job) return false;
    if (task.outcome.empty()) return now() > task.rest_until + kForgetAfter;
    if (now() - task.ended > kForgetAfter) return true;  // What it found may no longer hold.
    task.proposer.pursue(task.outcome);
    return false;
  }

  void work_on(Task& task) {
    try {
      Job::Outcome outcome = task.job->advance();
      if (!outcome) return;
      task.outcome = std::move(*outcome);
      task.outcome.emplace_back(Barrier{shop_.session.host().random()});
      task.trouble.clear();
    } catch (const FolderIsBusy& error) {
      if (!task.busy_since) task.busy_since = now();
      if (now() - *task.busy_since > kBusyIsTroubleAfter) task.trouble = error.what();
      task.rest_until = now() + kRestIfBusy;
    } catch (const std::exception& error) {
      if (std::exchange(task.trouble, error.what()) != task.trouble) {
        spdlog::warn("run {}: {}", run_number(task.order.run), task.trouble);
      }
      task.rest_until = now() + std::clamp(4 * (now() - task.began), kShortestRest, kLongestRest);
    }
    task.job.reset();
    task.ended = now();
    poll_at_ = std::min(poll_at_, now() + kRestIfBusy);
  }

  void poll() {
    poll_at_ = now() + kPollEvery;
    ExportPoll poll{node_};
    if (watch_) watch_->fill_in(poll);
    for (const Task& task : tasks_) {
      if (!task.trouble.empty()) poll.troubles.try_emplace(task.order.id, task.trouble);
    }
    left_behind_.advance(poll.archive);
    poll.troubles.insert(left_behind_.troubles().begin(), left_behind_.troubles().end());
    for (unsigned index = 0; index < shop_.session.config().hall.control; ++index) {
      shop_.session.host().send(control_node(index), poll);
    }
  }

  static constexpr Duration kForgetAfter = 5s;

  unsigned node_;
  Workshop shop_;
  std::optional<ArchiveWatch> watch_;
  LeftBehind left_behind_{shop_.session};
  ExportJobs orders_;
  Instant ordered_at_{};
  std::uint64_t fresh_from_ = 0;
  std::list<Task> tasks_;
  Instant poll_at_{};
};

}  // namespace

void serve(const Config& config, unsigned node, Duty duty) {
  SocketHost host(config, SocketHost::new_client(), {.dial = [](NodeId peer) {
                    return peer.role == Role::control || peer.role == Role::storage;
                  }});
  Session session(host, config, {});
  session.mirror().take_values_of(std::nullopt);
  session.perform({Session::make_step<Exporter>(session, node, duty)}, {});
  host.run(session);
}

}  // namespace trainline::exporter
