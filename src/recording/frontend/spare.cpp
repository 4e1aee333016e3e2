#include "frontend/spare.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace trainline {
namespace {

constexpr Duration kOfferEvery = 200ms;
constexpr Duration kRedirectAgainAfter = 1s;

}  // namespace

void Spare::on_message(NodeId /*from*/, const Message& message, const Bytes& /*payload*/) {
  const auto* news = std::get_if<RosterNews>(&message);
  if (news == nullptr) return;
  if (news->identity == version_.first && news->roster.revision <= version_.second) return;
  version_ = {news->identity, news->roster.revision};
  follow(news->roster);
}

Duration Spare::on_tick() {
  for (unsigned control = 0; control < config_.hall.control; ++control) {
    host_.send(control_node(control), SpareOffer{own_host_, trouble_});
  }
  redirect_next();
  return kOfferEvery;
}

void Spare::follow(const Roster& roster) {
  const std::optional<NodeId> before = std::exchange(frontend_, roster.frontend_on(own_host_));
  for (const std::optional<NodeId> node : {before, frontend_}) {
    if (node && frontend_ != before) to_redirect_.try_emplace(*node);
  }
  // Also for one that has been failing, and has moved on meanwhile.
  for (auto& [node, host] : to_redirect_) {
    if (roster.members.contains(node)) host = roster.members.at(node).present_host();
  }
  std::erase_if(to_redirect_, [](const auto& it) { return it.second.empty(); });
  if (frontend_ != before) {
    spdlog::info("stands in for {}", frontend_ ? node_name(*frontend_) : "no front-end");
    hooks_.run(frontend_);
  }
  redirect_next();
}

void Spare::redirect_next() {
  if (is_redirecting_ || to_redirect_.empty() || host_.now() < redirect_at_) return;
  // Its own module goes first, since that loses trains meanwhile.
  const bool is_own = frontend_ && to_redirect_.contains(*frontend_);
  const std::pair<NodeId, std::string> order =
      is_own ? *to_redirect_.find(*frontend_) : *to_redirect_.begin();
  is_redirecting_ = true;
  host_.offload(
      Host::Pool::source,
      [order, redirect = hooks_.redirect] { redirect(order.first, order.second); },
      [this, order](const std::exception_ptr& error) {
        is_redirecting_ = false;
        trouble_.clear();
        try {
          if (error) std::rethrow_exception(error);
          std::erase_if(to_redirect_, [&](const auto& it) {
            return it.first == order.first && it.second == order.second;
          });
        } catch (const std::exception& failure) {
          trouble_ = fmt::format("module {} cannot be sent to {}: {}", order.first.index,
                                 order.second, failure.what());
          spdlog::warn("{}", trouble_);
          redirect_at_ = host_.now() + kRedirectAgainAfter;
        }
        redirect_next();
      });
}

}  // namespace trainline
