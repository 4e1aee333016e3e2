#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "device_server/ownership/registry.h"
#include "device_server/stores/depot_link.h"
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

  SettingsCopy(const Config& config, std::string server, SettingsStore& settings,
               DepotLink& depots);

  // Comes first, once the server holds its devices. Adds the copies that the disk has missed to the
  // store and to `stored`. If `disk_wins`, it removes the copies instead. If the registry is out of
  // reach, it throws std::runtime_error, and may be called again. If even later values may have
  // been lost, each device in `stored` gets KeptValues::kMaybeOutdated.
  void reconcile(std::map<std::string, SettingsStore::Values>& stored, bool disk_wins,
                 Syncer& syncer);
  // Before that, if the disk has had values that are gone. Only a whole copy makes up for them.
  void note_loss(std::map<std::string, SettingsStore::Values>& stored);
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

  Copies read_all(Registry& registry, const std::string& server);
  [[nodiscard]] Copies with_deposits(Copies copies, const Value& life, bool is_behind) const;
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
  const double share_;          // Of what all the hall's servers may send.
  Registry registry_;           // For reconcile(), and then for the thread.
  std::size_t page_size_ = 1000;
  std::optional<bool> maybe_outdated_;    // By the copy as it was before this life wrote to it.
  std::atomic<std::int64_t> life_ = 0;    // Its first round.
  Copies unsynced_;                       // For sync().
  std::optional<Instant> failing_since_;  // For the thread.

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
