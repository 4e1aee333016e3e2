#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "config/addresses.h"
#include "security/tls.h"

namespace trainline::etcd {

namespace asio = boost::asio;
using Json = nlohmann::json;
template <class T = void>
using Task = asio::awaitable<T>;

// A request failed or timed out. It may still take effect.
class Error : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

// JSON over HTTP to one port of one etcd member. Calls may overlap, and they throw Error.
class Gateway {
 public:
  Gateway(asio::io_context& context, Address address, security::Tls tls = {});
  Gateway(Gateway&&) noexcept;
  ~Gateway();

  Task<Json> post(std::string path, Json request, Duration timeout);
  // Gives the body whatever the status is.
  Task<Json> get(std::string path, Duration timeout);
  // Passes on each result of a streaming call, until `on_result` returns false.
  Task<> stream(std::string path, Json request, std::function<bool(const Json&)> on_result);

 private:
  struct Connection;
  struct Response {
    bool ok = false;
    Json body;
  };
  Task<Response> exchange(std::string path, Json request, Duration timeout);
  Task<std::unique_ptr<Connection>> connect(Instant deadline);

  asio::io_context& context_;
  Address address_;
  security::Tls tls_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

// The gateway writes 64-bit numbers as strings and bytes as base64, and leaves defaults out.
const Json& field(const Json& object, std::string_view key);  // Null if absent.
std::uint64_t number(const Json& object, std::string_view key);
std::string text(const Json& object, std::string_view key);
std::string bytes(const Json& object, std::string_view key);
std::string to_base64(std::string_view bytes);

// Runs `task` on the loop. What it throws comes out of the loop.
void spawn(asio::io_context& context, Task<> task);
Task<> sleep(Duration span);

}  // namespace trainline::etcd
