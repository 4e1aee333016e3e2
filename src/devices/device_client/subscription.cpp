#include "device_client/subscription.h"

#include "device_client/session.h"

namespace trainline::devices {

Subscription::Subscription(std::shared_ptr<Session> session, std::unique_ptr<Mailbox> mailbox)
    : session_(std::move(session)), mailbox_(std::move(mailbox)) {}

Subscription::Subscription(Subscription&& other) noexcept = default;

Subscription::~Subscription() {
  if (Session::forked()) std::ignore = mailbox_.release();
  if (mailbox_) close();
}

const std::vector<Event>& Subscription::next(Duration timeout) {
  Session::refuse_if_forked();
  session_->take(*mailbox_, taken_, timeout);
  return taken_;
}

void Subscription::read_current(const std::function<void(const Event&)>& visit) {
  for (bool settled = false; !settled;) {
    settled = session_->settled(*mailbox_);
    for (const Event& event : next(settled ? 0ms : 20ms)) visit(event);
  }
}

void Subscription::close() {
  if (!Session::forked()) session_->close(*mailbox_);
}

}  // namespace trainline::devices
