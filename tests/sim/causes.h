#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "catalog/run.h"
#include "protocol/messages.h"
#include "sim/machine.h"

namespace trainline::sim {

class Hall;

// Fails the world if the ledger, `trace` or `status` gives a cause that did not happen. It looks at
// the machines themselves, so it knows of every fault, whoever has injected it.
class Causes {
 public:
  explicit Causes(Hall& hall) : hall_(hall) {}

  // Forgets all so far: that the hall was started is no cause of anything.
  void begin();
  // Call between any two actions.
  void observe();
  // Also in the midst of an action, and however recently it has looked.
  void look();
  void on_verdict(const Run& run, const Verdict& verdict);
  void on_message(NodeId from, NodeId to, const Message& message, bool dropped);

 private:
  enum class Trouble : std::uint8_t {
    stopped,
    slow,
    slow_port,
    wrong_clock,
    glitch,
    disk_full,
    disk_bad,
    lost_link,  // Between a front-end and a builder.
    lost_feed   // It is cut from the control node whose log it follows.
  };
  static constexpr std::size_t kTroubles = 9;
  struct Record {
    const Process* process = nullptr;
    std::array<std::optional<Duration>, kTroubles> last;  // When it last had each.
    std::map<NodeId, Duration> last_cut;                  // By peer, in either direction.
  };
  class Past;

  void look_at(NodeId node);
  void note_cut(NodeId a, NodeId b);
  void check_status(NodeId builder);
  void check_reason(const char* where, const Run& run, TrainId train, ModuleSet missing,
                    Reason reason);

  Hall& hall_;
  std::map<NodeId, Record> records_;
  std::map<NodeId, NodeId> feeds_;
  std::map<TrainKey, StorageSet> offered_;  // Pieces of trains that have no verdict, to whom.
  Duration began_{};
  Duration look_at_{};
  Duration ask_at_{};
};

}  // namespace trainline::sim
