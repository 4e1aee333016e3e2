#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/config.h"
#include "device_client/error.h"
#include "device_client/subscription.h"
#include "device_protocol/directory.h"

namespace trainline::devices {

inline constexpr Duration kDefaultTimeout = 5s;

struct CommandOptions {
  Duration timeout = kDefaultTimeout;  // The command is never accepted later than this.
  std::string lock;                    // The name of a lock that the caller holds.
  bool typed_in = false;               // The arguments are texts that a person typed.
  std::string who;                     // For the history. By default, user@host.
};

// `applied.status` says whether the driver took the command. `ended` is ready when the command is
// no longer underway, and its `completion` is `finished` only if it got where it was sent, and
// a setting only if it will survive a power cut.
struct Receipt {
  Outcome applied;
  std::shared_future<Outcome> ended;
  Duration timeout{};

  // As `applied`, but if that is `storing`, waits up to the command's timeout for it to be on disk.
  [[nodiscard]] Outcome secured() const;
};

// The end of a setting that was applied, and still `storing` when its timeout ran out again.
Outcome not_seen_on_disk();

struct WatchOptions {
  std::vector<std::string> properties;  // Empty: all.
  bool horizons = false;
  // For event loops: called when next() has something again. It must only post a task.
  std::function<void()> on_events;
  bool only_reached = false;  // These two as in Selection.
  bool with_doubt_marks = false;
};

// By property. None if the device's server is out of reach.
using DeviceReadings = std::map<std::string, Reading>;

// A connection to all of a hall's devices. Any thread may call it, and it reconnects by itself.
// Queries throw Error. Commands return their outcome.
class Client {
 public:
  // Called in order on one of the client's threads. It may submit, but must not block or throw.
  using Callback = std::function<void(const Outcome&, Body)>;

  explicit Client(const Config& config);
  // Knows the devices of a newer configuration of the same hall, and shares `older`'s connection.
  Client(const Config& config, const Client& older);

  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] const std::string& class_of(const Directory::Entry& device) const;
  [[nodiscard]] Directory::Entry locate(const std::string& device) const;

  Reading get(const std::string& device, const std::string& property,
              Duration timeout = kDefaultTimeout);
  Schema describe(const std::string& device, Duration timeout = kDefaultTimeout);
  // Gives `sink` one part after another, oldest first, each within `timeout`.
  void history(HistoryQuery query, Duration timeout, const std::function<void(History)>& sink);
  // All parts together. Refuses over five million changes.
  History whole_history(HistoryQuery query, Duration timeout = kDefaultTimeout);
  // The device's newest image, straight from its server.
  [[nodiscard]] Image image(const std::string& device, Duration timeout = kDefaultTimeout) const;
  // The current values of all matching devices, by name.
  std::map<std::string, DeviceReadings> read(const std::vector<std::string>& patterns,
                                             std::vector<std::string> properties = {},
                                             bool only_reached = false,
                                             bool with_doubt_marks = false);

  Receipt set(std::string device, std::string property, Value value, CommandOptions options = {});
  Receipt call(std::string device, std::string name, std::vector<Value> arguments = {},
               CommandOptions options = {});
  // Takes or renews the lock that `options` names. Until it expires, the device refuses every
  // command that does not name it, except "stop".
  Outcome lock(std::string device, Duration life, CommandOptions options);
  Outcome unlock(std::string device, CommandOptions options);

  // Throws if no matching device has one of the properties. If a server is out of reach, that
  // cannot be known, and this returns after a second.
  void require_properties(const std::vector<std::string>& patterns,
                          std::vector<std::string> properties);
  // Does not block. Throws if a pattern matches no device.
  Subscription watch(const std::vector<std::string>& patterns, WatchOptions options = {});

  // Any request, without blocking. `done` is called once, perhaps before this returns, and once
  // more if the first outcome is underway. The command's incarnation and deadline are filled in.
  void submit(Query query, Duration timeout, Callback done);

 private:
  Body ask(Query query, Duration timeout);
  Receipt command(Command command, CommandOptions options);

  Config config_;
  Directory directory_;
  std::string user_;
  std::shared_ptr<Session> session_;
};

}  // namespace trainline::devices
