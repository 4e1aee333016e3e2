#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "config/addresses.h"
#include "security/tls.h"

namespace trainline::security {
class StreamServer;
}

namespace trainline::http {

struct Request {
  std::string method;
  std::string path;
  std::optional<std::map<std::string, std::string>> query;  // Decoded. Nothing if it is malformed.
  std::map<std::string, std::string> headers;               // By their names in lower case.
  std::string body;
  std::string peer;                               // The sender's address.
  std::chrono::steady_clock::time_point arrived;  // In the socket, to within a few milliseconds.
  // The handler calls it, before it returns, if it has found good credentials in the request. No
  // flood then displaces the connection.
  std::function<void()> keep_seat;

  [[nodiscard]] std::string header(const std::string& name) const {
    return headers.contains(name) ? headers.at(name) : "";
  }
};

// A WebSocket on which the server speaks only when asked: it sends one binary message for each that
// it gets. So nothing piles up for a peer that has frozen, not even in the kernel.
using Message = std::shared_ptr<const std::string>;
using Answer = std::function<void(Message)>;
using Dialogue = std::function<void(Answer)>;

struct Response {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;
  Dialogue dialogue;  // If set, the connection becomes a WebSocket.
};
using Respond = std::function<void(Response)>;

// Serves HTTP/1.1 from a thread of its own, with limits on connections, sizes and idle time.
// Handlers run on that thread and must not block. Any thread may call a Respond or an Answer, once;
// both must be called or dropped before the server is destroyed.
class Server {
 public:
  using Handler = std::function<void(Request, Respond)>;

  // `address` is numeric. Throws std::runtime_error if it cannot listen there.
  Server(const Address& address, security::Guard guard, Handler handler);
  ~Server();

  // No handler runs once this has returned.
  void stop();

 private:
  Handler handler_;
  std::unique_ptr<security::StreamServer> streams_;
};

}  // namespace trainline::http
