#pragma once

#include <map>
#include <memory>
#include <optional>

#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/retrier.h"
#include "protocol/survey/range_reader.h"
#include "sim/checker.h"
#include "sim/exporter.h"

namespace trainline::sim {

// A user: starts, stops and deletes runs, follows the ledger and reads data back.
// It shows the checker all that it is told.
class Client final : public Node {
 public:
  // Filled in when the answer comes.
  template <class T>
  using Pending = std::shared_ptr<std::optional<T>>;

  Client(Host& host, const Config& config, World& world, Checker& checker);

  // Repeated, with the same request number, while the outcome is unknown.
  Pending<Reply> start(StartRequest request);
  Pending<Reply> stop();
  void erase(RunId run) { mirror_.propose({DeleteRun{run}}); }
  // As `fetch` does. True if every verdict and every saved piece that is not freed could be had.
  Pending<bool> read_back(RunId run);
  // As `verify` does, has storage read every byte of the run. Gives the number of problems.
  Pending<std::size_t> audit(RunId run);

  CatalogMirror& mirror() { return mirror_; }
  // Only in a hall with an archive.
  Exporter& exporter() { return exporter_.value(); }

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return receiver_.landing(from, message, size);
  }

 private:
  struct Start {
    StartRetrier retrier;
    Pending<Reply> reply = std::make_shared<std::optional<Reply>>();
  };
  struct Stop {
    Retrier retrier;
    Pending<Reply> reply = std::make_shared<std::optional<Reply>>();
  };
  struct Reading;

  void pursue_requests(const Reply* heard = nullptr);
  void seek_confirmation(const Reply* heard);
  void read_on();
  void read_range(RangeKey range, const LedgerBlock& block,
                  const std::shared_ptr<Reading>& reading);

  Host& host_;
  const Config& config_;
  World& world_;
  Checker& checker_;
  CatalogMirror mirror_;
  PieceReceiver receiver_;
  RangeReader reader_;
  std::optional<Exporter> exporter_;
  std::map<std::uint64_t, Start> starts_;
  std::map<std::uint64_t, Stop> stops_;
  std::shared_ptr<Reading> reading_;
  std::optional<CopyRequest> unconfirmed_;  // For the last change that a user has made.
  Instant asked_to_confirm_{};
};

}  // namespace trainline::sim
