#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "device_server/stores/history_store.h"
#include "device_server/stores/settings_store.h"

namespace trainline::devices {

// The thread that appends to the history, once a second, and answers history queries. Any thread
// may call it.
class HistoryWriter {
 public:
  using Reply = std::function<void(const Peer& to, std::uint64_t id, Outcome, Body)>;

  HistoryWriter(HistoryStore history, SettingsStore& settings, Reply reply);
  ~HistoryWriter();  // Writes what is left.

  void add_slots(const std::vector<HistoryStore::Name>& slots);
  // Changes wait for the disk. If it falls far behind, stretches of them become unknown, and
  // problem() says so.
  void record(std::vector<Change> changes);
  // Copies of a query that is waiting or being answered are ignored.
  void ask(const Peer& from, std::uint64_t id, const HistoryQuery& query);
  // Empty if all is well.
  [[nodiscard]] std::string problem();

 private:
  void run();
  std::vector<std::vector<Change>> take_unwritten();
  void write();
  void answer(const Peer& to, std::uint64_t id, const HistoryQuery& query);

  HistoryStore history_;
  SettingsStore& settings_;
  Reply reply_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<HistoryStore::Name> new_slots_;
  std::vector<std::vector<Change>> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  // By slot, of what came beyond the limit: the first change, then a hole, then the last.
  std::map<std::uint32_t, std::vector<Change>> overflow_;
  std::vector<std::vector<Change>> writing_;  // Only for the thread. Kept until the disk takes it.
  std::uint64_t dropped_ = 0;
  std::string failure_;
  std::map<std::pair<std::string, std::uint64_t>, std::pair<Peer, HistoryQuery>> queries_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace trainline::devices
