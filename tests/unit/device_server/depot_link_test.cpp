#include "device_server/stores/depot_link.h"

#include <gtest/gtest.h>

#include <thread>

namespace trainline::devices {
namespace {

// Collects, with no patience at all, from one depot that has one entry.
std::vector<DepotEntry> collect_with(unsigned brokers_up) {
  Config config;
  config.hall.control = 1;
  std::optional<DepotLink> link;
  std::vector<std::jthread> answers;
  const auto answer = [&](const Outbox& out) {
    const auto& inquiry = std::get<Inquiry>(out.begin()->second.front());
    DepotAnswer found{inquiry.id};
    if (inquiry.after.empty()) found.entries = {{"MOTOR/speed", 1, "3"}};
    answers.emplace_back([&link, found] { link->on_answer(found); });
  };
  link.emplace(config, answer, [brokers_up] { return brokers_up; });
  return link->collect(1, {}).entries;
}

TEST(DepotLink, OutwaitsItsPatienceOnlyForADepotWhoseBrokerIsUp) {
  EXPECT_EQ(collect_with(1).size(), 1U);
  EXPECT_TRUE(collect_with(0).empty());
}

}  // namespace
}  // namespace trainline::devices
