#include "etcd/relay.h"

namespace trainline::etcd {
namespace {

constexpr Duration kTimeout = 2s;

Task<> forward(Gateway& local, http::Request request, http::Respond respond, bool checked) {
  http::Response response{.content_type = "application/json"};
  try {
    Json answer = co_await local.post(request.path, Json::parse(request.body), kTimeout);
    if (checked) answer[Relay::kChecked] = true;
    response.body = answer.dump();
  } catch (const std::exception& error) {
    response.status = 503;
    response.body =
        Json{{"message", error.what()}}.dump(-1, ' ', false, Json::error_handler_t::replace);
  }
  respond(std::move(response));
}

}  // namespace

Relay::Relay(asio::io_context& context, Gateway& local, const Config& config, NodeId self)
    : server_(listen_address(config, self, Service::etcd_relay),
              security::Guard(config, self, security::Admit::nodes),
              [this, &context, &local](http::Request request, http::Respond respond) {
                spawn(context, forward(local, std::move(request), std::move(respond), checked_));
              }) {}

}  // namespace trainline::etcd
