#include "device_bus/broker_link.h"

#include <fmt/format.h>
#include <nats/nats.h>

#include <shared_mutex>

namespace trainline::devices {
namespace {

constexpr auto kRetry = 100ms;
constexpr int kConnectTimeoutMs = 500;
constexpr int kWriteDeadlineMs = 1000;
constexpr int kPingIntervalMs = 500;  // The default takes minutes to notice a paused server.
constexpr int kMaxPingsOut = 2;
constexpr int kMaxQueuedBytes = 64 << 20;

template <auto destroy>
struct Destroyer {
  void operator()(auto* handle) const { destroy(handle); }
};
template <class Handle, auto destroy>
using Owned = std::unique_ptr<Handle, Destroyer<destroy>>;

}  // namespace

// Outlives the link, because nats.c may be about to deliver when a subscription is destroyed.
struct BrokerLink::Inbox {
  std::shared_mutex mutex;
  Handler handler;
};

class BrokerLink::Connection {
 public:
  bool open(const std::string& url) {
    natsOptions* raw_options = nullptr;
    if (natsOptions_Create(&raw_options) != NATS_OK) return false;
    const Owned<natsOptions, natsOptions_Destroy> options(raw_options);
    natsOptions_SetURL(raw_options, url.c_str());
    natsOptions_SetAllowReconnect(raw_options, false);
    natsOptions_SetSendAsap(raw_options, true);
    natsOptions_SetTimeout(raw_options, kConnectTimeoutMs);
    natsOptions_SetWriteDeadline(raw_options, kWriteDeadlineMs);
    natsOptions_SetPingInterval(raw_options, kPingIntervalMs);
    natsOptions_SetMaxPingsOut(raw_options, kMaxPingsOut);
    // The protocol repairs what is dropped; the default handler would print to stderr.
    natsOptions_SetErrorHandler(
        raw_options, [](natsConnection*, natsSubscription*, natsStatus, void*) {}, nullptr);
    natsConnection* connection = nullptr;
    const natsStatus status = natsConnection_Connect(&connection, raw_options);
    connection_.reset(connection);
    return status == NATS_OK;
  }

  bool subscribe(const std::string& subject, const std::shared_ptr<Inbox>& inbox) {
    auto held = std::make_unique<std::shared_ptr<Inbox>>(inbox);
    natsSubscription* subscription = nullptr;
    if (natsConnection_Subscribe(&subscription, connection_.get(), subject.c_str(), deliver,
                                 held.get()) != NATS_OK) {
      return false;
    }
    subscriptions_.emplace_back(subscription);
    natsSubscription_SetPendingLimits(subscription, -1, kMaxQueuedBytes);
    const auto release = [](void* closure) {
      delete static_cast<std::shared_ptr<Inbox>*>(closure);
    };
    return natsSubscription_SetOnCompleteCB(subscription, release, held.release()) == NATS_OK;
  }

  bool publish(const Letter& letter) {
    const natsStatus status =
        natsConnection_Publish(connection_.get(), letter.subject.c_str(), letter.bytes->data(),
                               static_cast<int>(letter.bytes->size()));
    return status == NATS_OK || status == NATS_MAX_PAYLOAD;
  }

  [[nodiscard]] bool closed() const { return natsConnection_IsClosed(connection_.get()); }

 private:
  static void deliver(natsConnection* /*connection*/, natsSubscription* /*subscription*/,
                      natsMsg* raw_message, void* closure) {
    const Owned<natsMsg, natsMsg_Destroy> message(raw_message);
    Inbox& inbox = **static_cast<std::shared_ptr<Inbox>*>(closure);
    const std::shared_lock lock(inbox.mutex);
    if (!inbox.handler) return;
    inbox.handler(natsMsg_GetSubject(raw_message),
                  {natsMsg_GetData(raw_message),
                   static_cast<std::size_t>(natsMsg_GetDataLength(raw_message))});
  }

  std::vector<Owned<natsSubscription, natsSubscription_Destroy>> subscriptions_;
  Owned<natsConnection, natsConnection_Destroy> connection_;
};

BrokerLink::BrokerLink(const Address& broker, std::vector<std::string> subjects, Handler handler)
    : url_(fmt::format("nats://{}:{}", broker.host, broker.port)),
      subjects_(std::move(subjects)),
      inbox_(std::make_shared<Inbox>()) {
  static std::once_flag opened;
  std::call_once(opened, [] { nats_Open(0); });  // 0: sleep on a busy lock rather than spin.
  inbox_->handler = std::move(handler);
  thread_ = std::thread([this] { run(); });
}

BrokerLink::~BrokerLink() {
  {
    const std::lock_guard lock(inbox_->mutex);
    inbox_->handler = nullptr;
  }
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void BrokerLink::publish(std::string subject, std::shared_ptr<const std::string> bytes) {
  {
    const std::lock_guard lock(mutex_);
    if (health_ == Health::down || queued_bytes_ > kMaxQueuedBytes) return;
    queued_bytes_ += bytes->size();
    queue_.push_back({std::move(subject), std::move(bytes)});
  }
  wake_.notify_one();
}

void BrokerLink::run() {
  while (true) {
    {
      Connection connection;
      bool ready = connection.open(url_);
      for (const auto& subject : subjects_) ready = ready && connection.subscribe(subject, inbox_);
      if (ready) pump(connection);
      health_ = Health::down;
    }
    std::unique_lock lock(mutex_);
    queue_.clear();
    queued_bytes_ = 0;
    if (wake_.wait_for(lock, kRetry, [this] { return stopping_; })) break;
  }
  nats_ReleaseThreadMemory();
}

void BrokerLink::pump(Connection& connection) {
  health_ = Health::up;
  std::vector<Letter> letters;
  for (bool last = false; !last && !connection.closed(); letters.clear()) {
    {
      std::unique_lock lock(mutex_);
      wake_.wait_for(lock, kRetry, [this] { return stopping_ || !queue_.empty(); });
      letters.swap(queue_);
      queued_bytes_ = 0;
      last = stopping_;
    }
    for (const Letter& letter : letters) {
      if (!connection.publish(letter)) return;
    }
  }
}

}  // namespace trainline::devices
