#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "console/bulletin.h"
#include "console/picture.h"
#include "device_sdk/value.h"
#include "live/live_feed.h"

namespace trainline::console {

// The last few frames of the detector and of cameras. Viewers get each one binned, and may then ask
// for all its pixels. Any thread may call it.
class RecentFrames {
 public:
  RecentFrames(const Config& config, Bulletin& bulletin);

  void publish(LiveFrames frames);
  void withdraw();
  // The train's frame, or the newest if that has gone. Throws ClientError if there is none.
  [[nodiscard]] std::string whole(TrainId train) const;

  void keep_image(const std::string& camera, const devices::Image& image);
  [[nodiscard]] std::optional<devices::Image> kept_image(const std::string& camera,
                                                         std::uint64_t number) const;

 private:
  [[nodiscard]] Picture picture_of(const LiveFrames& frames, unsigned longest_side) const;

  Shape shape_;
  std::vector<Panel> panels_;
  Bulletin& bulletin_;
  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<const LiveFrames>> kept_;         // Newest first.
  std::deque<std::pair<std::string, devices::Image>> images_;  // Likewise.
};

}  // namespace trainline::console
