#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "device_client/event.h"

namespace trainline::devices {

class Session;
struct Mailbox;

// Current values, then every change, in each server's order. A reader that falls behind delays
// nobody and holds bounded memory; if its servers no longer have what it missed, it gets a gap.
class Subscription {
 public:
  Subscription(std::shared_ptr<Session> session, std::unique_ptr<Mailbox> mailbox);
  Subscription(Subscription&& other) noexcept;
  ~Subscription();

  // The events so far, or none after `timeout`. They last until the next call. One thread at a
  // time.
  const std::vector<Event>& next(Duration timeout);
  // Passes on the events until every device has had its current values, or its stale mark.
  void read_current(const std::function<void(const Event&)>& visit);
  // Any thread may call it. It wakes next().
  void close();

 private:
  std::shared_ptr<Session> session_;
  std::unique_ptr<Mailbox> mailbox_;
  std::vector<Event> taken_;
};

}  // namespace trainline::devices
