#include "etcd/gateway.h"

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/detail/base64.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <charconv>

#include "net/name_lookup.h"
#include "security/stream.h"

namespace trainline::etcd {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;

constexpr std::size_t kMaxResponseBytes = 64 << 20;
constexpr std::size_t kReadBytes = 64 << 10;
constexpr std::size_t kMaxIdleConnections = 16;
constexpr Duration kOpenStreamWithin = 2s;

http::request<http::string_body> make_request(const Address& address, const std::string& path,
                                              const Json& body) {
  http::request<http::string_body> request(body.is_null() ? http::verb::get : http::verb::post,
                                           path, 11);
  request.set(http::field::host, address.host);
  if (!body.is_null()) request.body() = body.dump();
  request.prepare_payload();
  return request;
}

Json parse(std::string_view body) {
  Json parsed = Json::parse(body, nullptr, false);
  if (parsed.is_discarded()) throw Error("the answer is not JSON");
  return parsed;
}

}  // namespace

struct Gateway::Connection {
  Connection(asio::io_context& context, const security::Tls& tls)
      : stream(asio::ip::tcp::socket(context), tls) {
    buffer.reserve(kReadBytes);
  }
  security::Stream stream;
  beast::flat_buffer buffer;
};

Gateway::Gateway(asio::io_context& context, Address address, security::Tls tls)
    : context_(context), address_(std::move(address)), tls_(std::move(tls)) {}
Gateway::Gateway(Gateway&&) noexcept = default;
Gateway::~Gateway() = default;

Task<Json> Gateway::post(std::string path, Json request, Duration timeout) {
  Response response = co_await exchange(std::move(path), std::move(request), timeout);
  if (!response.ok) throw Error(text(response.body, "message"));
  co_return std::move(response.body);
}

Task<Json> Gateway::get(std::string path, Duration timeout) {
  Response response = co_await exchange(std::move(path), Json(), timeout);
  co_return std::move(response.body);
}

Task<Gateway::Response> Gateway::exchange(std::string path, Json request, Duration timeout) {
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  try {
    std::unique_ptr<Connection> connection;
    if (idle_.empty()) {
      connection = co_await connect(deadline);
    } else {
      connection = std::move(idle_.back());
      idle_.pop_back();
    }
    connection->stream.next_layer().expires_at(deadline);
    const auto message = make_request(address_, path, request);
    co_await http::async_write(connection->stream, message, use_awaitable);
    co_await http::async_read(connection->stream, connection->buffer, parser, use_awaitable);
    if (parser.keep_alive() && idle_.size() < kMaxIdleConnections) {
      idle_.push_back(std::move(connection));
    }
  } catch (const boost::system::system_error& error) {
    idle_.clear();  // They probably lead to a process that has ended.
    throw Error(error.code().message());
  }
  Response response{parser.get().result() == http::status::ok, parse(parser.get().body())};
  co_return response;
}

Task<> Gateway::stream(std::string path, Json request, std::function<bool(const Json&)> on_result) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(boost::none);
  std::string& unread = parser.get().body();
  try {
    const auto connection = co_await connect(std::chrono::steady_clock::now() + kOpenStreamWithin);
    const auto message = make_request(address_, path, request);
    co_await http::async_write(connection->stream, message, use_awaitable);
    co_await http::async_read_header(connection->stream, connection->buffer, parser, use_awaitable);
    connection->stream.next_layer().expires_never();
    while (!parser.is_done() && unread.size() < kMaxResponseBytes) {
      std::size_t searched = unread.size();
      co_await http::async_read_some(connection->stream, connection->buffer, parser, use_awaitable);
      for (std::size_t end = 0; (end = unread.find('\n', searched)) != std::string::npos;) {
        const Json line = parse(std::string_view(unread).substr(0, end));
        unread.erase(0, end + 1);
        searched = 0;
        if (!line.contains("result")) throw Error(line.dump());
        if (!on_result(line["result"])) co_return;
      }
    }
  } catch (const boost::system::system_error& error) {
    idle_.clear();
    throw Error(error.code().message());
  }
  throw Error(fmt::format("the stream ended: {:.200}", unread));
}

Task<std::unique_ptr<Gateway::Connection>> Gateway::connect(Instant deadline) {
  using asio::ip::tcp;
  boost::system::error_code not_numeric;
  tcp::endpoint endpoint(asio::ip::make_address(address_.host, not_numeric), address_.port);
  if (not_numeric) {
    const net::FoundAddress found = co_await net::look_up(address_.host, deadline);
    if (found.error) throw Error(found.error.message());
    endpoint.address(found.address);
  }
  auto connection = std::make_unique<Connection>(context_, tls_);
  tcp::socket& socket = connection->stream.next_layer().socket();
  socket.open(endpoint.protocol());
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::reuse_address(true));  // So that its port blocks no listener.
  connection->stream.next_layer().expires_at(deadline);
  co_await connection->stream.next_layer().async_connect(endpoint, use_awaitable);
  if (!tls_ && !security::LocalUsers().admits(security::server_of(socket.native_handle()))) {
    throw Error("no process of this user listens on its port");
  }
  co_await connection->stream.async_handshake(security::Stream::Side::client, use_awaitable);
  co_return connection;
}

const Json& field(const Json& object, std::string_view key) {
  static const Json kAbsent;
  const auto found = object.find(key);
  return found == object.end() ? kAbsent : *found;
}

std::uint64_t number(const Json& object, std::string_view key) {
  const Json& value = field(object, key);
  if (value.is_number_unsigned()) return value.get<std::uint64_t>();
  const std::string digits = text(object, key);
  std::uint64_t parsed = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), parsed);
  return parsed;
}

std::string text(const Json& object, std::string_view key) {
  const Json& value = field(object, key);
  return value.is_string() ? value.get<std::string>() : std::string();
}

std::string bytes(const Json& object, std::string_view key) {
  const std::string encoded = text(object, key);
  std::string decoded(encoded.size(), '\0');
  decoded.resize(
      beast::detail::base64::decode(decoded.data(), encoded.data(), encoded.size()).first);
  return decoded;
}

std::string to_base64(std::string_view bytes) {
  std::string encoded(beast::detail::base64::encoded_size(bytes.size()), '\0');
  beast::detail::base64::encode(encoded.data(), bytes.data(), bytes.size());
  return encoded;
}

void spawn(asio::io_context& context, Task<> task) {
  asio::co_spawn(context, std::move(task), [](const std::exception_ptr& thrown) {
    if (thrown) std::rethrow_exception(thrown);
  });
}

Task<> sleep(Duration span) {
  asio::steady_timer timer(co_await asio::this_coro::executor, span);
  co_await timer.async_wait(use_awaitable);
}

}  // namespace trainline::etcd
