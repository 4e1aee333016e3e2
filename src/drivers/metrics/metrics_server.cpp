#include "metrics/metrics_server.h"

#include <nlohmann/json.hpp>

#include <future>

#include "metrics/exposition.h"

namespace trainline {
namespace {

using nlohmann::json;

constexpr Duration kLoopPatience = 2s;

}  // namespace

class MetricsServer::Scraper {
 public:
  Scraper(NodeId self, SocketHost& host, Node& node) : host_(host), node_(node), self_(self) {}

  void operator()(const http::Request& request, const http::Respond& respond) {
    if (request.path != "/metrics") return respond({.status = 404, .body = "Try /metrics.\n"});
    json status = ask_loop();
    status["uptime_s"] = to_seconds(std::chrono::steady_clock::now() - born_);
    status["cpu_s"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
             .body = exposition(self_, status)});
  }

 private:
  // A loop that is stuck gets no second question, and delays only the first scrape.
  json ask_loop() {
    json stuck{{"responsive", false}};
    if (answer_.valid() && answer_.wait_for(0s) != std::future_status::ready) return stuck;
    const auto promise = std::make_shared<std::promise<json>>();
    answer_ = promise->get_future().share();
    host_.post([promise, &node = node_] {
      json status{{"responsive", true}, {"stalled", false}, {"warnings", json::array()}};
      node.describe(status);
      promise->set_value(std::move(status));
    });
    return answer_.wait_for(kLoopPatience) == std::future_status::ready ? answer_.get() : stuck;
  }

  SocketHost& host_;
  Node& node_;
  NodeId self_;
  Instant born_ = std::chrono::steady_clock::now();
  std::shared_future<json> answer_;
};

MetricsServer::MetricsServer(const Config& config, NodeId self, SocketHost& host, Node& node)
    : server_(listen_address(config, self, Service::metrics),
              security::Guard(config, self, security::Admit::any_rank), Scraper(self, host, node)) {
}

}  // namespace trainline
