#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/session.h"
#include "stream/further_sources.h"
#include "stream/no_cache.h"

namespace trainline::bridge {

// Gets the further sources and detectors of one live train at a time, as a stream does. Its host
// must dial the control and storage nodes.
class SourceFeed final : public Node {
 public:
  using Sources = std::vector<StreamedSource>;
  // It gets nothing if the train's run did not become known, so that nobody can say what is due.
  using Handler = std::function<void(std::optional<Sources>)>;

  // It heeds `sources` and `max_lag`. Throws ClientError if the configuration lacks a source.
  SourceFeed(Host& host, const Config& config, StreamOptions options);

  // Calls `handler` once, within `max_lag`, unless gather() or cancel() is called first.
  void gather(RunId run, TrainId train, Handler handler);
  void cancel() { wish_.reset(); }

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override { session_.on_link(peer, up); }
  Duration on_tick() override;
  Bytes landing(NodeId from, const Message& message, std::size_t size) override {
    return session_.landing(from, message, size);
  }

 private:
  struct Wish {
    TrainRenderer::Order order;
    Handler handler;
    Instant deadline;
    bool has_begun = false;
  };

  void advance();

  StreamOptions options_;
  Session session_;
  NoCache cache_;
  FurtherSources sources_{session_, options_, cache_};
  std::optional<Wish> wish_;
};

}  // namespace trainline::bridge
