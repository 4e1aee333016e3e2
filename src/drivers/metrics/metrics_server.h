#pragma once

#include "http/server.h"
#include "net/socket_host.h"

namespace trainline {

// Serves a node's figures at /metrics. The node's loop only copies them out, for one scrape at a
// time; the sockets and the text are another thread's. Destroy it after the host has stopped.
class MetricsServer {
 public:
  MetricsServer(const Config& config, NodeId self, SocketHost& host, Node& node);

 private:
  class Scraper;
  http::Server server_;
};

}  // namespace trainline
