#include "device_bus/subjects.h"

#include <gtest/gtest.h>

namespace trainline::devices {
namespace {

using security::Rank;

TEST(Subjects, OnlyAnObserversOwnQuestionsAreOnItsChannel) {
  const Peer observer{client_name(Rank::observer, 1)};
  const Peer operator_peer{client_name(Rank::operator_, 1)};
  const auto channel = [](const Peer& from, std::vector<Message> messages) {
    return subject_of({.from = from, .messages = std::move(messages)}, "*");
  };
  const std::string allowed = subjects_allowed_to(Rank::observer).publish;
  EXPECT_EQ(channel(observer, {Request{1, Get{}}, Open{}, Ack{}, Close{}}), allowed);
  EXPECT_NE(channel(observer, {Request{1, Get{}}, Request{2, Command{}}}), allowed);
  EXPECT_NE(channel(operator_peer, {Request{1, Get{}}}), allowed);
  for (const Message& of_server : {Message{Answer{}}, {Batch{}}, {Begin{}}}) {
    EXPECT_NE(channel(observer, {Ack{}, of_server}), allowed);
    EXPECT_NE(channel(operator_peer, {of_server}), subjects_allowed_to(Rank::operator_).publish);
  }
}

}  // namespace
}  // namespace trainline::devices
