#include "net/release_probe.h"

#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/tcp_stream.hpp>

#include "config/addresses.h"
#include "net/name_lookup.h"
#include "net/socket_host.h"
#include "net/wire.h"

namespace trainline::net {

asio::awaitable<std::optional<bool>> runs_this_release(const Config& config, NodeId node) {
  const Instant deadline = std::chrono::steady_clock::now() + 1s;
  const Address address = address_of(config, node);
  Hello call = Hello::between(SocketHost::new_client(), node);
  if (spans_hosts(config)) call.magic = Hello::kSecuredMagic;
  const FoundAddress found = co_await look_up(address.host, deadline);
  if (found.error) co_return std::nullopt;

  const Endpoint endpoint(found.address, address.port);
  boost::beast::tcp_stream stream(co_await asio::this_coro::executor);
  stream.expires_at(deadline);
  Hello answer;
  try {
    stream.socket().open(endpoint.protocol());
    tune(stream.socket().native_handle());
    co_await stream.async_connect(endpoint, asio::use_awaitable);
    co_await asio::async_write(stream, asio::buffer(&call, sizeof call), asio::use_awaitable);
    co_await asio::async_read(stream, asio::buffer(&answer, sizeof answer), asio::use_awaitable);
  } catch (const boost::system::system_error&) {
    co_return std::nullopt;
  }
  if (!answer.is_trainline() || answer.sender() != node) co_return std::nullopt;
  co_return answer.version == call.version;
}

}  // namespace trainline::net
