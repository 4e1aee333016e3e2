#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "client/session.h"

namespace trainline {

// A client's host whose peers are scripted: one control node, and storage nodes with maps for
// disks.
class FakeHall : public Host {
 public:
  static constexpr RunId kRun{1};
  static constexpr TrainId kFirst{1000};

  // Starts run 1: 4 modules on 3 storage nodes, 4 trains or cells a file.
  explicit FakeHall(unsigned trains, unsigned block_trains = 0);

  void append(Command command);
  // Stores train `kFirst + n` and gives it its verdict.
  void save(unsigned n);
  // The same for `count` trains from there. A module's piece lacks those in its gaps, unless they
  // are out of step.
  void save_block(unsigned n, unsigned count, const std::vector<BlockGap>& gaps = {});
  // Of all that module's pixels in that train.
  static std::uint16_t pixel_of(unsigned n, unsigned module) { return 100 * n + module; }
  // Stores the ledger of a range that is wholly decided, and lets the catalog drop its verdicts.
  void archive(std::uint32_t range);
  void record_all();
  void send_snapshot();
  void kill(unsigned storage);
  void reply(NodeId from, const Message& message, const Bytes& payload = {});

  // Runs a synced session's steps to their end, or until `limit`. True if they ended.
  bool perform(Session& session, std::vector<Session::Step> steps);
  void at(Duration time, std::function<void()> action) { script_.emplace(time, std::move(action)); }

  [[nodiscard]] NodeId self() const override { return {Role::client, 1}; }
  Instant now() override { return Instant{24h + elapsed}; }
  WallTime wall() override { return WallTime{1000h + elapsed}; }
  std::uint64_t random() override { return random_(); }
  void send(NodeId to, const Message& message, Bytes payload) override;
  [[nodiscard]] bool linked(NodeId peer) const override {
    return peer.role == Role::control || !dead_.contains(peer.index);
  }
  void tick_within(Duration /*wait*/) override {}
  void offload(Pool pool, std::function<void()> work, Done done) override;

  Config config;
  Catalog catalog;
  std::vector<std::map<PieceKey, Piece>> disks;
  std::map<unsigned, std::vector<std::string>> problems;
  StorageSet paused;
  bool control_silent = false;
  std::string hindrance;  // Why the catalog is not served.
  std::function<void(const Message&)> before_storage_hears;
  std::function<void(const CopyRequest&)> on_copy_request;
  Duration elapsed{};
  Duration limit = 1min;

 private:
  void as_control(const Message& message);
  void as_storage(unsigned node, const Message& message);

  std::mt19937_64 random_{1};
  std::multimap<Duration, std::function<void()>> script_;
  std::deque<std::function<void(Session&)>> events_;
  StorageSet dead_;
  bool subscribed_ = false;
  std::map<std::pair<unsigned, PieceKey>, Piece> bundles_;  // That nodes have offered.
};

}  // namespace trainline
