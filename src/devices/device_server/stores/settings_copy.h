#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "device_server/ownership/registry.h"
#include "device_server/stores/depot_link.h"
#include "device_server/stores/late_depots.h"
#include "device_server/stores/overtakers.h"
#include "device_server/stores/settings_store.h"
#include "device_server/stores/syncer.h"

namespace trainline::devices {

// Keeps a copy of a server's settings, locks and remembered readings in the registry, for when its
// disk is lost or replaced by an old one.
//
// Values are copied in numbered rounds, and a round's number is on the disk before any of it is
// sent. So a copy with a higher number than the disk's is one that this disk has never had. Each
// life reserves its numbers in the registry, since an absent disk may have rounds that it never
// sent.
//
// What a command waits for, and the registry is late for, goes to the control nodes' depots as
// well. The next life asks them for what the last one has left there.
class SettingsCopy {
 public:
  using Done = std::function<void(bool copied)>;
  using OnMissed = std::function<void(const std::string& device, SettingsStore::Values)>;

  SettingsCopy(const Config& config, std::string server, SettingsStore& settings,
               DepotLink& depots);

  // Comes first, once the server holds its devices. Adds the copies that the disk has missed to the
  // store and to `stored`. If `disk_wins`, it removes the copies instead. If the registry is out of
  // reach, it throws std::runtime_error, and may be called again. If even later values may have
  // been lost, each device in `stored` gets KeptValues::kMaybeOutdated.
  void reconcile(std::map<std::string, SettingsStore::Values>& stored, bool disk_wins,
                 Syncer& syncer);
  // After that, if some depots have not answered for a disk that was lost: goes on asking them, and
  // gives `on_missed` each device's newer values, on another thread. Null if there are none to ask.
  std::unique_ptr<LateDepots> ask_late_depots(const OnMissed& on_missed);
  // Before that, if the disk has had values that are gone. Only a whole copy makes up for them.
  void note_loss(std::map<std::string, SettingsStore::Values>& stored);
  Overtakers& overtakers() { return overtakers_; }
  // Of any server, by device. It throws as reconcile() does, and may not run beside that.
  std::map<std::string, SettingsStore::Values> read_values(Registry& registry,
                                                           const std::string& server);
  // On the disk only. If that fails, so do the syncs until it has taken them.
  void store(const std::string& device, const SettingsStore::Values& values);
  // From any thread, as the value is given to the store.
  void note(const std::string& device, const std::string& property, const Value& value);
  // Syncs the store, and then has what was noted sent. For one thread.
  void sync();
  // From any thread, after a sync(). Calls `done` once the registry has the device's values. If it
  // is out of reach for some seconds, goes on as deposit(): devices must work without a majority.
  void await(const std::string& device, Done done);
  // Likewise, but once the registry or a depot has them, or none has answered for long.
  void deposit(const std::string& device, Done done);
  // For DiskWatch, which numbers the changes of this life. The second needs no disk.
  void store_change_number(std::int64_t number);
  void send_change_number(std::int64_t number);
  // After the last sync(). Tries once to send what is left. If no driver can change a value any
  // more, it then tells the next life that the copy is whole.
  void stop(bool drivers_have_ended);

 private:
  struct Copy {
    std::int64_t round = 0;
    std::string device;
    std::string property;
    Value value;
  };
  using Copies = std::map<std::string, Copy>;

  using Waiters = std::map<std::string, std::vector<Done>>;  // By device.
  struct Call;
  // An earlier life whose deposits not all depots have given.
  struct Unheard {
    std::int64_t disk_round = 0;  // The disk had all up to it.
    bool has_news = false;
  };

  Copies read_all(Registry& registry, const std::string& server);
  static Copies with_deposits(Copies copies, const std::vector<DepotEntry>& entries);
  void note_unheard(SettingsStore::Values& own, std::int64_t life, std::int64_t disk_round,
                    const std::set<unsigned>& silent, const Copies& newest);
  void on_late(const OnMissed& on_missed, std::int64_t life, std::vector<DepotEntry> entries,
               bool is_last);
  // These three with the lock held. They return those that are to wait no longer.
  Waiters take_awaited(Call& call);
  void take_others(Call& call);
  Waiters take_back(Call& call);
  bool put(const Call& call);
  void send(const std::stop_token& stop);

  const std::string server_;
  SettingsStore& settings_;
  DepotLink& depots_;
  const std::int64_t life_id_;  // Unlike its rounds, no takeover brings it back.
  Overtakers overtakers_{depots_, life_id_};
  const double share_;  // Of what all the hall's servers may send.
  Registry registry_;
  std::size_t page_size_ = 1000;
  std::optional<bool> maybe_outdated_;    // By the copy as it was before this life wrote to it.
  std::atomic<std::int64_t> life_ = 0;    // Its first round.
  Copies unsynced_;                       // For sync().
  std::optional<Instant> failing_since_;  // For the thread.
  // For reconcile(), and then for the thread of LateDepots.
  std::map<std::int64_t, Unheard> unheard_;
  LateDepots::Silent silent_;
  std::map<std::string, std::int64_t> known_rounds_;  // By name.

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::int64_t round_ = 0;
  Copies found_;  // In the registry at the start, and not noted since.
  Copies noted_;
  Copies unsent_;
  const Copies* sending_ = nullptr;
  Waiters waiters_;  // A device stays until it is copied, also if its waiters have been let go.
  bool out_of_reach_ = false;
  // Sending goes round the devices and the names, so that a busy one starves no other.
  std::string last_device_;
  std::string last_name_;
  std::jthread thread_;
};

}  // namespace trainline::devices
