#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/log/witnesses.h"

namespace trainline {

// The requests of `trainline recover` that a control node has yet to answer.
class RecoveryOrders {
 public:
  RecoveryOrders(Host& host, const Config& config) : host_(host), config_(config) {}

  void add(NodeId client, const RecoverRequest& request);
  // The one to act on, or null. It names no node that is `present`.
  [[nodiscard]] const RecoverRequest* in_force(StorageSet present) const;

  // Each answers only once every node has had time to report, since the order and since `began`.
  // The catalog is served. If it `lacks_marks`, an order has yet to forget those.
  void answer_served(const Catalog& catalog, StorageSet present, bool lacks_marks, Instant began);
  // It is not. `obstacle` is empty while it is only a matter of time.
  void answer_withheld(const Catalog& furthest, StorageSet present, const std::string& obstacle,
                       Instant began);

  // The nodes that the order has yet to write off.
  static StorageSet left_to_do(const RecoverRequest& request, const Catalog& catalog);

 private:
  struct Order {
    NodeId client;
    RecoverRequest request;
    Instant received;
  };
  using Outcome = std::function<std::optional<Reply>(const RecoverRequest&, Duration age)>;

  void answer(const Catalog& catalog, StorageSet present, Instant began, const Outcome& outcome);

  Host& host_;
  const Config& config_;
  std::vector<Order> orders_;
};

}  // namespace trainline
