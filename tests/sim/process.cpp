#include "sim/process.h"

#include <algorithm>
#include <utility>

namespace trainline::sim {
namespace {

bool uses_disk(Host::Pool pool) { return pool == Host::Pool::write || pool == Host::Pool::read; }
bool runs_in_order(Host::Pool pool) {
  return pool == Host::Pool::source || pool == Host::Pool::compute;
}

}  // namespace

void Process::run(std::unique_ptr<Node> node) {
  node_ = std::move(node);
  tick_within({});
}

void Process::tick_within(Duration wait) {
  if (real_time() + wait >= tick_at_) return;
  tick_at_ = real_time() + wait;
  awake_.read(real_time());
  awake_.set_alarm(tick_at_);
  const auto tick = [this, plan = ++ticks_planned_] {
    if (plan != ticks_planned_) return;
    if (const Duration late = real_time() - tick_at_; late > 10ms) cpu_use_.paused += late;
    tick_at_ = Instant::max();
    tick_within(node_->on_tick());
  };
  // As in a real loop, it waits for the work that has come before it.
  after(wait + world_.random.between(10us, 200us), [this, tick] {
    const Duration busy = machine_.busy_until - world_.now();
    busy > 0ns ? after(busy, tick) : tick();
  });
}

Host::CpuUse Process::take_cpu_use() { return std::exchange(cpu_use_, {}); }

void Process::time_round_trips(NodeId peer) {
  if (peer.role == Role::client || !lag_.is_due(peer, now())) return;
  const auto [mean, deviation] = network_.round_trip(*this, peer);
  lag_.note(peer, mean, deviation, now());
}

void Process::resume() {
  paused_ = false;
  for (Action& action : std::exchange(waiting_, {})) {
    after(world_.random.between(0us, 500us), std::move(action));
  }
}

void Process::die(const Action& before_each) {
  for (const Pool pool : {Pool::write, Pool::read}) {
    for (Job& job : jobs_[raw(pool)]) {
      if (!job.work || world_.random.percent(30)) continue;
      before_each();
      perform(job);
    }
  }
  jobs_ = {};
  waiting_.clear();
  node_.reset();
}

void Process::interleave() {
  if (!world_.random.percent(20)) return;
  Jobs& jobs = jobs_[raw(world_.random.pick({Pool::write, Pool::read}))];
  const auto job = std::ranges::find_if(jobs, [](const Job& it) { return it.work != nullptr; });
  if (job != jobs.end()) perform(*job);
}

void Process::offload(Pool pool, Action work, Done done) {
  Jobs& jobs = jobs_[raw(pool)];
  jobs.push_back({std::move(work), std::move(done), nullptr});
  if (!runs_in_order(pool) || jobs.size() == 1) begin(pool, std::prev(jobs.end()));
}

void Process::begin(Pool pool, Jobs::iterator job) {
  Random& random = world_.random;
  Duration time = random.between(job_time_ / 10, job_time_);
  if (uses_disk(pool)) {
    time *= random.percent(3) ? 10 : 1;
    time = time * machine_.slowness() + machine_.disk_delay;
    if (machine_.disk_delay > 0s) {
      machine_.delayed_until = std::max(machine_.delayed_until, world_.now() + time);
    }
  } else if (pool == Pool::compute || pool == Pool::encode) {
    const Duration running = time / 4 * machine_.slowness();
    cpu_use_.running += running;
    cpu_use_.queued += machine_.compute_delay;
    time = running + machine_.compute_delay;
  } else if (const Duration delay = machine_.readout_delay; delay > 0s) {
    time = random.between(delay * 9 / 10, delay * 11 / 10);
  } else {
    time /= 10;  // A source stands for hardware, which is never slow.
  }
  const Duration until_work = random.between({}, time);
  after(until_work, [this, pool, job, rest = time - until_work] {
    if (job->work) perform(*job);
    Duration queued{};
    if (uses_disk(pool)) {
      machine_.writing_until = std::max(machine_.writing_until, world_.now()) +
                               machine_.disk_byte_time * std::exchange(machine_.unpaid_bytes, 0);
      queued = machine_.writing_until - world_.now();
    }
    after(rest + queued, [this, pool, job] { finish(pool, job); });
  });
}

void Process::perform(Job& job) {
  try {
    std::exchange(job.work, nullptr)();
  } catch (const std::exception&) {
    job.error = std::current_exception();
  }
}

void Process::finish(Pool pool, Jobs::iterator job) {
  Jobs& jobs = jobs_[raw(pool)];
  const Job finished = std::move(*job);
  jobs.erase(job);
  if (runs_in_order(pool) && !jobs.empty()) begin(pool, jobs.begin());
  if (finished.done) finished.done(finished.error);
}

}  // namespace trainline::sim
