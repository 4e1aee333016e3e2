#include "net/name_lookup.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <future>
#include <thread>

namespace trainline::net {
namespace {

// The thread may outlast the loop, so the loop looks for its result.
constexpr Duration kFirstLook = 250us;
constexpr Duration kLookEvery = 50ms;

FoundAddress resolve(const std::string& host) {
  asio::io_context own;
  FoundAddress found;
  const auto addresses = asio::ip::tcp::resolver(own).resolve(host, "", found.error);
  if (!found.error) found.address = preferred(addresses).address();
  return found;
}

}  // namespace

asio::awaitable<FoundAddress> look_up(std::string host, Instant deadline) {
  std::packaged_task task(resolve);
  std::future<FoundAddress> result = task.get_future();
  std::thread(std::move(task), std::move(host)).detach();
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (Duration pause = kFirstLook; result.wait_for(0s) != std::future_status::ready;
       pause = std::min(2 * pause, kLookEvery)) {
    if (std::chrono::steady_clock::now() >= deadline)
      co_return FoundAddress{asio::error::timed_out};
    timer.expires_after(pause);
    co_await timer.async_wait(asio::use_awaitable);
  }
  co_return result.get();
}

}  // namespace trainline::net
