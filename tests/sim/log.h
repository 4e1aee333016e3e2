#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "control/log/replicated_log.h"
#include "sim/network.h"
#include "sim/process.h"

namespace trainline::sim {

// Stands for etcd: one linearizable log, which a control node can use while it reaches a majority.
class Log {
 public:
  struct Options {
    Duration latency = 2ms;
    unsigned flaky_percent = 0;  // Of appends: they time out, and commit late or never.
    // Compacts this often at the least, so that short simulations see snapshots too. 0 for never.
    unsigned compact_every = 0;
  };

  struct Image {
    std::deque<std::string> entries;
    std::uint64_t snapshot_index = 0;
    std::string snapshot;
  };

  Log(World& world, const Network& network, Options options)
      : world_(world), network_(network), options_(options) {}

  void add(const Machine& control) { machines_.push_back(&control); }
  ReplicatedLog& member_for(Process& process) { return members_.emplace_back(*this, process); }

  // Nothing commits for this long, as during an election.
  void stall(Duration time) { stalled_until_ = std::max(stalled_until_, world_.now() + time); }
  [[nodiscard]] bool compacted() const { return snapshot_index_ != 0; }
  // Commits an entry that no node sent just now, such as one that was long delayed.
  void commit(std::string entry);
  void compact(std::uint64_t index, std::string snapshot) {
    snapshot_index_ = index;
    snapshot_ = std::move(snapshot);
  }
  [[nodiscard]] Image image() const { return {entries_, snapshot_index_, snapshot_}; }
  // As if the members had elected one with an old or empty disk.
  void roll_back(Image image);

  std::function<void(std::string_view entry)> on_commit;
  std::function<bool(std::string_view entry)> loses;  // Such an append times out.
  std::function<void(const Image&)> on_roll_back;
  std::function<std::string()> take_snapshot;  // For `compact_every`.

 private:
  class Member final : public ReplicatedLog {
   public:
    Member(Log& log, Process& process) : log_(log), process_(process) {}
    void start(Reader& reader) override;
    void append(std::string entry, std::function<void(bool)> done) override;
    void compact(std::uint64_t index, std::string snapshot) override;
    void wake();
    void rewind() { rewound_ = true; }
    // Its entries would take effect in a log that has gone back to this length.
    [[nodiscard]] bool could_write_to(std::size_t length) const {
      return process_.alive() && read_ <= length;
    }

   private:
    struct Append {
      std::string entry;
      std::function<void(bool)> done;
      Duration deadline;
      unsigned roll_backs = 0;  // When it was sent.
    };
    void attempt(Append append);
    void give_up(Append append);
    void read();

    Log& log_;
    Process& process_;
    Reader* reader_ = nullptr;
    std::optional<std::uint64_t> read_;
    bool reading_ = false;
    bool rewound_ = false;  // The reader has yet to learn that the log has gone back.
    Duration woken_{};
  };

  [[nodiscard]] bool has_majority(const Machine& from) const;
  void commit_late(const Machine& from, std::string entry);
  Duration latency() { return world_.random.between(options_.latency / 4, options_.latency); }

  World& world_;
  const Network& network_;
  Options options_;
  std::vector<const Machine*> machines_;
  std::deque<Member> members_;
  std::deque<std::string> entries_;
  std::uint64_t snapshot_index_ = 0;
  std::string snapshot_;
  Duration stalled_until_{};
  Duration fenced_until_{};
  unsigned roll_backs_ = 0;
};

}  // namespace trainline::sim
