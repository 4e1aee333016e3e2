#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>
#include <memory>

#include "builder/stage_runner.h"
#include "net/socket_host.h"
#include "stages/stage_lane.h"

namespace trainline::stages {

// The memory that a builder shares with its stages: room for a few trains' corrected frames.
class SharedFrames {
 public:
  // Touches every page, which is too slow to leave to the first trains.
  explicit SharedFrames(const Config& config);

  Bytes lease();
  [[nodiscard]] int descriptor() const { return file_.get(); }
  [[nodiscard]] const Bytes& all() const { return all_; }

 private:
  Descriptor file_;
  std::size_t slot_bytes_;
  Bytes all_;
  std::vector<std::weak_ptr<void>> leases_;
};

// Runs each stage in a child process, side by side. It lives on the host's thread.
class ChildStages final : public StageRunner {
 public:
  ChildStages(SocketHost& host, const Config& config, SharedFrames& frames);

  Bytes lease() override { return frames_.lease(); }
  void run(const LiveTrain& train, Bytes leased, Done done) override;
  std::vector<std::string> warnings() override;

 private:
  void poll_after(Duration delay);

  SocketHost& host_;
  SharedFrames& frames_;
  Duration deadline_;
  std::list<StageLane> lanes_;
  boost::asio::steady_timer timer_;
};

}  // namespace trainline::stages
