#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/hall_views.h"
#include "control/log/catalog_keeper.h"
#include "control/runs/reading_source.h"

namespace trainline {

// Answers clients' requests to start and stop runs. Any control node can, since the catalog settles
// races. "Refused" means that nothing of this node's can still commit; otherwise it is "unknown".
class RunDesk {
 public:
  RunDesk(Host& host, const Config& config, const HallViews& views, CatalogKeeper& keeper,
          ReadingSource* devices)
      : host_(host), config_(config), views_(views), keeper_(keeper), devices_(devices) {}

  // True if the message was for the desk.
  bool on_message(NodeId from, const Message& message);
  void on_command(const Command& command);
  void on_tick();
  // New runs are numbered above it. A start waits a moment while it is unknown.
  void set_newest_archived(std::optional<RunId> run) { newest_archived_ = run; }
  // The same for an import of constants among a client's commands, which the client repeats.
  void number_imports(std::vector<Command>& commands);
  [[nodiscard]] bool is_busy() const { return !requests_.empty(); }

 private:
  struct Request {
    NodeId client;
    std::optional<StartRequest> start;  // Or else a stop.
    Instant received;
    StopRequest stop;
    bool stopped = false;
    Instant proposed{};
    std::set<std::uint64_t> in_doubt;  // The barriers behind proposals that may yet commit.
    // A start sends a barrier ahead, to learn how long the front-ends take to hear from the log.
    std::optional<Instant> probed;
    std::optional<std::uint64_t> probe_index;
    std::ptrdiff_t answers = 0;
    Instant answered{};  // When the last of those came.
    std::optional<Duration> probe_took;
  };

  void accept(NodeId client, std::uint64_t id, std::optional<StartRequest> start);
  std::optional<Reply> pursue_start(std::uint64_t id, Request& request);
  std::optional<Duration> time_to_reach_frontends(std::uint64_t id, Request& request);
  std::optional<Reply> pursue_stop(std::uint64_t id, Request& request);
  void propose(Request& request, std::vector<Command> commands);

  Host& host_;
  const Config& config_;
  const HallViews& views_;
  const HallView& view_ = views_.main();
  CatalogKeeper& keeper_;
  ReadingSource* devices_;  // Null if none can be recorded.
  std::map<std::uint64_t, Request> requests_;
  std::optional<RunId> newest_archived_ = RunId{};
  std::optional<Instant> imports_wait_since_;  // For that number.
};

}  // namespace trainline
