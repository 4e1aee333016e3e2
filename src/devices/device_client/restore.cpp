#include "device_client/restore.h"

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <set>

#include "device_bus/bus.h"
#include "device_protocol/first_value.h"
#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

constexpr std::size_t kUnansweredPerServer = 1024;
constexpr Duration kPoll = 50ms;
constexpr int kMostPasses = 10;
constexpr unsigned kTriesInCompany = 2;
constexpr double kNoisePerRounding = 10;

using Name = std::pair<std::string, std::string>;  // A device, and its property.

// Nothing unless they are numbers, or arrays of one length.
std::optional<double> distance(const Value& one, const Value& other) {
  const std::vector<double> these = numbers_in(one);
  const std::vector<double> those = numbers_in(other);
  if (these.empty() || these.size() != those.size()) return std::nullopt;
  double most = 0;
  for (std::size_t at = 0; at < these.size(); ++at) {
    const double apart = std::abs(these[at] - those[at]);
    if (std::isnan(apart)) return std::nullopt;
    most = std::max(most, apart);
  }
  return most;
}

// What the earlier passes of a restoration have done.
//
// Hardware may round a value, and writing it again would not help. But another write may as well
// have changed it. Only a write with no other beside it tells the two apart.
struct Written {
  std::map<Name, unsigned> times;
  std::map<Name, Value> rounded;  // As such a write left it.
  std::set<Name> drifted;         // From that.
  std::set<std::string> failed;   // Devices.

  bool is_as_its_write_left_it(const Difference& each) {
    const Name name{each.device, each.property};
    const auto left = rounded.find(name);
    if (left == rounded.end()) return false;
    if (left->second == each.now) return true;
    // One that drifts a second time, and hardly further than it is rounded, is read back with
    // noise.
    const auto off = distance(each.now, each.saved);
    const auto rounding = distance(left->second, each.saved);
    return !drifted.insert(name).second && off && rounding && *off <= kNoisePerRounding * *rounding;
  }

  void read_back(Client& client, const Difference& each) {
    rounded.erase({each.device, each.property});
    const auto leave_to_the_next_pass = [](const Difference&, const Error&) {};
    for (const Difference& left : compare_settings(
             client, {{each.device, {{each.property, each.saved}}}}, leave_to_the_next_pass)) {
      rounded[{each.device, each.property}] = left.now;
    }
  }
};

// The device's next write would interrupt it.
bool is_moving(const Outcome& outcome) {
  return outcome.underway() && outcome.completion != Completion::storing;
}

// Outcomes on their way from the client's threads to the restoring one.
class Answers {
 public:
  using Batch = std::vector<std::pair<std::size_t, Outcome>>;

  void add(std::size_t write, const Outcome& outcome) {
    const std::lock_guard lock(mutex_);
    batch_.emplace_back(write, outcome);
    arrived_.notify_one();
  }

  Batch take() {
    std::unique_lock lock(mutex_);
    arrived_.wait_for(lock, kPoll, [this] { return !batch_.empty(); });
    return std::exchange(batch_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  Batch batch_;
};

class Restoration {
 public:
  // One device's writes are next to each other.
  Restoration(Client& client, const RestoreOptions& options, Instant given_at,
              std::vector<Difference> writes)
      : client_(client), options_(options), given_at_(given_at), writes_(std::move(writes)) {}

  // Returns how many writes were not begun.
  std::size_t run() {
    for (const bool moves : {false, true}) {
      for (std::size_t write = 0; write < writes_.size(); ++write) {
        if (writes_[write].moves == moves && !follows_another(write)) {
          server_of(write).ready.push_back(write);
        }
      }
      for (begin_writes(); is_busy(); begin_writes()) take_answers();
    }
    // After an interruption only the settings are waited for, which reach their disks in a moment.
    const auto is_storing = [](const auto& open) {
      return open.second.completion == Completion::storing;
    };
    while (!underway_.empty() && !options_.interrupted()) take_answers();
    const Instant patience_ends = boot_clock() + options_.command.timeout;
    while (std::ranges::any_of(underway_, is_storing) && boot_clock() < patience_ends) {
      take_answers();
    }
    for (const auto& [write, outcome] : underway_) options_.report(writes_[write], outcome);
    return writes_.size() - begun_;
  }

 private:
  struct Server {
    std::deque<std::size_t> ready;
    std::size_t unanswered = 0;
  };

  [[nodiscard]] bool is_busy() const {
    return unanswered_ != 0 || (moving_ != 0 && !options_.interrupted());
  }

  [[nodiscard]] bool follows_another(std::size_t write) const {
    return write > 0 && write < writes_.size() &&
           writes_[write].device == writes_[write - 1].device &&
           writes_[write].moves == writes_[write - 1].moves;
  }

  Server& server_of(std::size_t write) {
    return servers_[client_.locate(writes_[write].device).server];
  }

  void begin_writes() {
    if (options_.interrupted()) return;
    for (auto& [name, server] : servers_) {
      for (; !server.ready.empty() && server.unanswered < kUnansweredPerServer;
           ++server.unanswered) {
        begin(server.ready.front());
        server.ready.pop_front();
      }
    }
  }

  void begin(std::size_t write) {
    const Difference& each = writes_[write];
    const auto held = options_.locks.find(each.device);
    ++begun_;
    ++unanswered_;
    client_.submit(
        Command{.verb = Command::Verb::set,
                .device = each.device,
                .name = each.property,
                .arguments = {each.saved},
                .lock = held != options_.locks.end() ? held->second : options_.command.lock,
                .who = options_.command.who,
                .given_at = given_at_},
        options_.command.timeout, [answers = answers_, write](const Outcome& outcome, const Body&) {
          answers->add(write, outcome);
        });
  }

  void take_answers() {
    for (auto& [write, outcome] : answers_->take()) {
      const auto before = underway_.extract(write);
      const bool was_moving = before && is_moving(before.mapped());
      Server& server = server_of(write);
      if (!before) {
        --server.unanswered;
        --unanswered_;
      }
      if (was_moving) --moving_;
      if (is_moving(outcome)) {
        ++moving_;
      } else if ((!before || was_moving) && follows_another(write + 1)) {
        server.ready.push_front(write + 1);
      }
      if (outcome.underway()) {
        underway_.emplace(write, std::move(outcome));
      } else {
        options_.report(writes_[write], outcome);
      }
    }
  }

  Client& client_;
  const RestoreOptions& options_;
  Instant given_at_;
  std::vector<Difference> writes_;
  std::map<std::string, Server> servers_;
  std::map<std::size_t, Outcome> underway_;
  std::size_t begun_ = 0;
  std::size_t unanswered_ = 0;
  std::size_t moving_ = 0;
  std::shared_ptr<Answers> answers_ = std::make_shared<Answers>();
};

// A device that waits for several settings applies only the last, which starts its driver. So the
// others are written again. Returns how many writes were not begun.
std::size_t write_all(Client& client, const RestoreOptions& options, Instant given_at,
                      std::vector<Difference> writes) {
  std::vector<Difference> kept;
  RestoreOptions first = options;
  first.report = [&](const Difference& each, const Outcome& outcome) {
    if (outcome.status == Status::unknown && outcome.cause.starts_with(kKeptToStartWith)) {
      kept.push_back(each);
    } else {
      options.report(each, outcome);
    }
  };
  const std::size_t not_begun = Restoration(client, first, given_at, std::move(writes)).run();
  std::ranges::stable_sort(kept, {}, &Difference::device);
  RestoreOptions second = options;
  second.report = [&](const Difference& each, const Outcome& outcome) {
    std::erase_if(kept, [&](const Difference& it) {
      return it.device == each.device && it.property == each.property;
    });
    const bool had_no_effect = outcome.status != Status::done && outcome.status != Status::unknown;
    options.report(
        each, had_no_effect ? Outcome{Status::unknown, kKeptToStartWith + outcome.cause} : outcome);
  };
  Restoration(client, second, given_at, kept).run();
  for (const Difference& each : kept) {
    options.report(each, {Status::unknown, kKeptToStartWith + std::string("it was not applied")});
  }
  return not_begun;
}

}  // namespace

RestoreSummary restore_settings(Client& client, const SavedSettings& saved,
                                const RestoreOptions& options) {
  const Instant given_at = boot_clock();  // A stop from now on cancels that device's move.
  RestoreSummary summary;
  std::set<Name> targets_left;
  Written written;
  // A write can change other values, of any device, so all are then looked at again.
  SavedSettings unsure = saved;
  for (int pass = 0; !unsure.empty(); ++pass) {
    std::vector<Difference> writes =
        compare_settings(client, unsure, [&](const Difference& each, const Error& error) {
          options.report(each, {pass == 0 ? error.status : Status::unknown, error.what()});
          written.failed.insert(each.device);
        });
    std::erase_if(writes, [&](const Difference& each) {
      if (each.moves && !options.move) targets_left.emplace(each.device, each.property);
      return (each.moves && !options.move) || written.is_as_its_write_left_it(each);
    });
    if (writes.empty()) break;
    if (pass == kMostPasses) {
      for (const Difference& each : writes) {
        options.report(each, {Status::unknown, "other values keep changing it"});
      }
      break;
    }
    std::ranges::stable_sort(writes, {}, &Difference::moves);
    bool one_at_a_time = writes.size() == 1;
    for (const Difference& each : writes) {
      if (++written.times[{each.device, each.property}] > kTriesInCompany) one_at_a_time = true;
    }
    RestoreOptions watched = options;
    watched.report = [&](const Difference& each, const Outcome& outcome) {
      if (outcome.status != Status::done || outcome.completion != Completion::finished) {
        written.failed.insert(each.device);
      }
      options.report(each, outcome);
    };
    if (one_at_a_time) {
      for (const Difference& each : writes) {
        summary.not_begun += write_all(client, watched, given_at, {each});
        if (!options.interrupted() && !written.failed.contains(each.device)) {
          written.read_back(client, each);
        }
      }
    } else {
      summary.not_begun = write_all(client, watched, given_at, std::move(writes));
    }
    if (options.interrupted()) break;
    std::erase_if(unsure, [&](const auto& entry) { return written.failed.contains(entry.first); });
  }
  summary.targets_left = targets_left.size();
  return summary;
}

}  // namespace trainline::devices
