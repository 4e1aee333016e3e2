#include "control/log/recovery_orders.h"

#include <fmt/core.h>

#include <algorithm>

namespace trainline {
namespace {

using Result = Reply::Result;

constexpr Duration kAllHaveReportedIn = 250ms;
constexpr Duration kRefusedAfter = 5s;  // The nodes may have been started just before.
constexpr std::size_t kMostOrders = 16;

}  // namespace

void RecoveryOrders::add(NodeId client, const RecoverRequest& request) {
  std::erase_if(orders_, [this](const Order& it) { return !host_.linked(it.client); });
  const auto is_same = [&](const Order& it) { return it.request.request == request.request; };
  if (std::ranges::none_of(orders_, is_same) && orders_.size() < kMostOrders) {
    orders_.push_back({client, request, host_.now()});
  }
}

const RecoverRequest* RecoveryOrders::in_force(StorageSet present) const {
  const auto found = std::ranges::find_if(orders_, [&](const Order& it) {
    return !it.request.only_asks && (it.request.without & present).empty() &&
           host_.linked(it.client);
  });
  return found == orders_.end() ? nullptr : &found->request;
}

StorageSet RecoveryOrders::left_to_do(const RecoverRequest& request, const Catalog& catalog) {
  if (catalog.last_order() == request.request) return {};
  StorageSet left;
  for (const unsigned node : request.without.members()) {
    const bool is_gone = catalog.roster().duty_of(storage_node(node)) == Duty::gone;
    if (!is_gone || catalog.written_off_in(node) == Epoch{}) left.insert(node);
  }
  return left;
}

void RecoveryOrders::answer_served(const Catalog& catalog, StorageSet present, bool lacks_marks,
                                   Instant began) {
  answer(catalog, present, began, [&](const RecoverRequest& request, Duration /*age*/) {
    const bool is_done = !lacks_marks && left_to_do(request, catalog).empty();
    return is_done ? std::optional(Reply{request.request, Result::done, {}, {}}) : std::nullopt;
  });
}

void RecoveryOrders::answer_withheld(const Catalog& furthest, StorageSet present,
                                     const std::string& obstacle, Instant began) {
  if (obstacle.empty()) return;
  answer(furthest, present, began, [&](const RecoverRequest& request, Duration age) {
    const Reply refusal{request.request, Result::refused, {}, obstacle};
    return age > kRefusedAfter ? std::optional(refusal) : std::nullopt;
  });
}

void RecoveryOrders::answer(const Catalog& catalog, StorageSet present, Instant began,
                            const Outcome& outcome) {
  std::erase_if(orders_, [&](const Order& order) {
    const RecoverRequest& request = order.request;
    const Duration age = host_.now() - std::max(order.received, began);
    if (age < kAllHaveReportedIn) return false;
    std::optional<Reply> reply;
    const unsigned nodes = std::max(catalog.roster().count(Role::storage), config_.hall.storage);
    if (const StorageSet unknown = request.without - StorageSet::first(nodes); !unknown.empty()) {
      reply = {
          request.request, Result::bad_request, {}, "the hall has no " + list_storage(unknown)};
    } else if (const StorageSet running = left_to_do(request, catalog) & present;
               !running.empty()) {
      reply = {request.request,
               Result::refused,
               {},
               fmt::format("a node that is running with its own folder is not gone: {}",
                           list_storage(running))};
    } else if (request.only_asks) {
      reply = {request.request, Result::done, catalog.newest_run(), {}};
    } else {
      reply = outcome(request, age);
    }
    if (reply) host_.send(order.client, *reply);
    return reply.has_value();
  });
}

}  // namespace trainline
