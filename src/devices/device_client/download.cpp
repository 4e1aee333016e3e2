#include "device_client/download.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>

#include "net/name_lookup.h"
#include "security/stream.h"

namespace trainline::devices {

namespace asio = boost::asio;

std::error_code download(const Address& server, const security::Tls& tls,
                         const std::string& request, Duration timeout, std::string& answer) {
  using asio::use_awaitable;
  using asio::ip::tcp;
  asio::io_context context{1};
  security::Stream stream(tcp::socket(context), tls);
  const auto exchange = [&]() -> asio::awaitable<void> {
    const Instant deadline = std::chrono::steady_clock::now() + timeout;
    const net::FoundAddress found = co_await net::look_up(server.host, deadline);
    if (found.error) throw boost::system::system_error(found.error);
    const tcp::endpoint endpoint(found.address, server.port);
    stream.next_layer().expires_at(deadline);
    co_await stream.next_layer().async_connect(endpoint, use_awaitable);
    co_await stream.async_handshake(security::Stream::Side::client, use_awaitable);
    co_await asio::async_write(stream, asio::buffer(request), use_awaitable);
    co_await asio::async_read(stream, asio::dynamic_buffer(answer), use_awaitable);
  };
  auto ended = asio::co_spawn(context, exchange(), asio::use_future);
  context.run();
  try {
    ended.get();
  } catch (const boost::system::system_error& error) {
    // An answer that was cut short does not decode.
    if (error.code() != asio::error::eof && error.code() != asio::ssl::error::stream_truncated) {
      return error.code();
    }
  }
  return {};
}

}  // namespace trainline::devices
