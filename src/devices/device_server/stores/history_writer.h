#pragma once

#include <atomic>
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

  // A file that is too damaged to take changes, now or later, is set aside for a new one.
  HistoryWriter(std::filesystem::path file, std::vector<HistoryStore::Name> slots,
                std::uint64_t max_bytes, SettingsStore& settings, Reply reply);
  ~HistoryWriter();  // Writes what is left.

  void add_slots(const std::vector<HistoryStore::Name>& slots);
  // Changes wait for the disk. If it falls far behind, stretches of them become unknown, and
  // problem() says so.
  void record(std::vector<Change> changes);
  // Copies of a query that is waiting or being answered are ignored.
  void ask(const Peer& from, std::uint64_t id, const HistoryQuery& query);
  // True once after a new file has been begun, which needs all the current values.
  bool take_wants_all() { return wants_all_.exchange(false); }
  // Empty if all is well.
  [[nodiscard]] std::string problem();

 private:
  void open();
  void set_aside(const Database::Damaged& damage);
  void run();
  std::vector<std::vector<Change>> take_unwritten();
  void append();
  void write();
  void answer(const Peer& to, std::uint64_t id, const HistoryQuery& query);

  const std::filesystem::path file_;
  const std::uint64_t max_bytes_;
  std::vector<HistoryStore::Name> slots_;
  std::optional<HistoryStore> history_;  // None while a new file cannot be made.
  std::atomic<bool> wants_all_ = false;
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
  std::string damage_;
  std::map<std::pair<std::string, std::uint64_t>, std::pair<Peer, HistoryQuery>> queries_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace trainline::devices
