#pragma once

#include <list>
#include <memory>

#include "control/runs/reading_source.h"
#include "device_client/client.h"
#include "device_recorder/recaller.h"
#include "device_recorder/timeline.h"

namespace trainline::devices {

// Watches the devices whose tables have the key `record`.
class Recorder final : public ReadingSource {
 public:
  explicit Recorder(const Config& config);

  // Records what this configuration lists. Tables that keep their devices keep their past.
  void reload(const Config& config);

  [[nodiscard]] bool has_devices() const override { return !tables_.empty(); }
  WallTime advance(WallTime now) override;
  WallTime catch_up() override;
  [[nodiscard]] Readings sample(const Beat& beat, TrainId first, TrainId last) const override;
  [[nodiscard]] std::size_t bytes_per_train() const override;
  [[nodiscard]] std::vector<std::string> silent() const override;

 private:
  struct Table {
    std::vector<std::string> devices;
    std::vector<std::string> servers;     // Of each device.
    std::vector<std::string> properties;  // Empty: all.
    std::list<Subscription>
        subscriptions;  // Those for former properties, until the last has begun.
    Timeline timeline;  // Of its own, as a horizon speaks only for one subscription.
  };

  [[nodiscard]] Duration age() const;
  void take_events(Table& table);
  void add_table(const std::vector<Directory::Entry>& entries, std::vector<std::string> properties);
  void limit_memory();

  std::unique_ptr<Client> client_;  // Null until a device is recorded.
  std::list<Table> tables_;
  Instant born_;
  Recaller recaller_;
  std::optional<Beat> triggers_;  // Those of a real detector may come at any time.
  WallTime now_{};
};

}  // namespace trainline::devices
