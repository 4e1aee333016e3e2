#include "device_server/publishing/image_server.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "device_protocol/messages.h"
#include "security/stream_server.h"

namespace trainline::devices {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using Seat = security::StreamServer::Seat;

constexpr std::size_t kMaxRequestBytes = 256;
constexpr long kMaxConnections = 64;
constexpr auto kTimeLimit = 5s;

asio::awaitable<void> serve(security::Stream stream, [[maybe_unused]] Seat seat,
                            const ImageServer::Lookup* lookup) {
  stream.next_layer().expires_after(kTimeLimit);
  co_await stream.async_handshake(security::Stream::Side::server, use_awaitable);
  std::string bytes;
  const std::size_t size = co_await asio::async_read_until(
      stream, asio::dynamic_buffer(bytes, kMaxRequestBytes), '\n', use_awaitable);
  const auto image = (*lookup)(bytes.substr(0, size - 1));
  bytes = encode_image(image ? std::optional(*image) : std::nullopt);
  co_await asio::async_write(stream, asio::buffer(bytes), use_awaitable);
}

}  // namespace

ImageServer::ImageServer(const Address& address, security::Guard guard, Lookup lookup)
    : lookup_(std::move(lookup)),
      streams_(std::make_unique<security::StreamServer>(
          address, std::move(guard), kMaxConnections, [this](security::Stream stream, Seat seat) {
            const auto executor = stream.get_executor();
            asio::co_spawn(executor, serve(std::move(stream), std::move(seat), &lookup_),
                           asio::detached);
          })) {}

ImageServer::~ImageServer() = default;

}  // namespace trainline::devices
