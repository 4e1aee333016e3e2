#pragma once

#include <future>
#include <memory>

#include "control/reading_source.h"
#include "device_client/client.h"
#include "device_recorder/timeline.h"

namespace trainline::devices {

// Watches the devices whose tables have the key `record`.
class Recorder final : public ReadingSource {
 public:
  // Null if the configuration records no device.
  static std::unique_ptr<Recorder> open(const Config& config);
  explicit Recorder(const Config& config);

  WallTime advance(WallTime now) override;
  [[nodiscard]] Readings sample(const Beat& beat, TrainId first, TrainId last) const override;
  [[nodiscard]] std::vector<std::string> silent() const override;

 private:
  struct Table {
    std::vector<std::string> devices;
    std::vector<std::string> properties;  // Empty: all.
    Subscription subscription;
    Timeline timeline;  // Of its own, as a horizon speaks only for one subscription.
    std::future<Body> schema;
    bool described = false;
    std::size_t asked = 0;
  };

  void describe(Table& table);
  [[nodiscard]] Readings sample_all(const Beat& beat, TrainId first, TrainId last) const;

  Client client_;
  std::vector<Table> tables_;
  WallTime now_{};
};

}  // namespace trainline::devices
