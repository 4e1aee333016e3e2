#include "device_bus/broker_link.h"

#include <fmt/format.h>
#include <nats/nats.h>
#include <openssl/ssl.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <latch>
#include <mutex>
#include <shared_mutex>

#include "base/check.h"

namespace trainline::devices {
namespace {

constexpr auto kRetry = 100ms;
constexpr auto kClosingPatience = 50ms;
constexpr int kConnectTimeoutMs = 2000;
// A first command's deadline leaves no time to call a far broker twice.
constexpr int kFirstConnectTimeoutMs = 4000;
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

// nats.c does not show its TLS context, but OpenSSL announces each new one.
SSL_CTX* context_made_by(const std::function<void()>& action) {
  static thread_local SSL_CTX* newest = nullptr;
  static const int kHook = SSL_CTX_get_ex_new_index(
      0, nullptr,
      [](void* context, void*, CRYPTO_EX_DATA*, int, long, void*) {
        newest = static_cast<SSL_CTX*>(context);
      },
      nullptr, nullptr);
  newest = nullptr;
  action();
  check(kHook >= 0 && newest != nullptr, "nats.c makes a TLS context");
  return newest;
}

void secure(natsOptions* options, const security::Credentials& own) {
  using security::to_pem;
  SSL_CTX* context = context_made_by([&] {
    const std::string authority = to_pem(own.certificate(security::Rank::node));
    check(natsOptions_SetSecure(options, true) == NATS_OK &&
              natsOptions_SetCATrustedCertificates(options, authority.c_str()) == NATS_OK &&
              natsOptions_SetExpectedHostname(options, security::kServerName) == NATS_OK &&
              natsOptions_SetCertificatesChain(options, to_pem(own.certificate(own.rank)).c_str(),
                                               to_pem(own.key).c_str()) == NATS_OK,
          "nats.c takes the credentials");
  });
  // Before 3.11, nats.c reads without the writers' lock. So its reading thread must not answer a
  // dead broker with an alert, which goes through their buffer. Messages carry their own lengths.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
}

using Options = Owned<natsOptions, natsOptions_Destroy>;

// With TLS, nats.c first parses all of the system's authorities: too slow to repeat for each retry.
Options make_options(const security::Credentials* credentials) {
  natsOptions* options = nullptr;
  check(natsOptions_Create(&options) == NATS_OK, "there is memory for options");
  if (credentials != nullptr) secure(options, *credentials);
  natsOptions_SetAllowReconnect(options, false);
  natsOptions_SetSendAsap(options, true);
  natsOptions_SetTimeout(options, kFirstConnectTimeoutMs);
  natsOptions_SetWriteDeadline(options, kWriteDeadlineMs);
  natsOptions_SetPingInterval(options, kPingIntervalMs);
  natsOptions_SetMaxPingsOut(options, kMaxPingsOut);
  // The protocol repairs what is dropped; the default handler would print to stderr.
  natsOptions_SetErrorHandler(
      options, [](natsConnection*, natsSubscription*, natsStatus, void*) {}, nullptr);
  return Options(options);
}

struct Letter {
  std::string subject;
  std::shared_ptr<const std::string> bytes;
};

}  // namespace

// Outlives the link: nats.c may be about to deliver, and the thread may be stuck in a call of it.
struct BrokerLink::Shared : std::enable_shared_from_this<Shared> {
  void run(const BrokerHall& hall, const std::vector<std::string>& subjects);
  bool may_enter(const BrokerHall& hall, natsOptions* options);
  bool allow_for_distance(natsOptions* options);
  void pump(Connection& connection, const std::string& called);

  std::shared_ptr<const security::Credentials> credentials;
  std::shared_mutex delivering;
  Handler handler;
  std::atomic<Health> health = Health::first_attempt;

  std::mutex mutex;
  std::condition_variable wake;
  std::string url;  // Empty for none.
  Address address;
  std::string objection;
  std::vector<Letter> queue;
  std::size_t queued_bytes = 0;
  bool stopping = false;
  std::latch prepared{1};
  std::promise<void> ended;
};

class BrokerLink::Connection {
 public:
  bool open(natsOptions* options) {
    auto held = std::make_unique<std::shared_ptr<Subscriptions>>(subscriptions_);
    const auto release = [](natsConnection* /*connection*/, void* closure) {
      delete static_cast<std::shared_ptr<Subscriptions>*>(closure);
    };
    natsOptions_SetClosedCB(options, release, held.get());
    natsConnection* connection = nullptr;
    const natsStatus status = natsConnection_Connect(&connection, options);
    connection_.reset(connection);
    if (status == NATS_OK) std::ignore = held.release();
    return status == NATS_OK;
  }

  bool subscribe(const std::string& subject, const std::shared_ptr<Shared>& shared) {
    auto held = std::make_unique<std::shared_ptr<Shared>>(shared);
    natsSubscription* subscription = nullptr;
    if (natsConnection_Subscribe(&subscription, connection_.get(), subject.c_str(), deliver,
                                 held.get()) != NATS_OK) {
      return false;
    }
    subscriptions_->emplace_back(subscription);
    natsSubscription_SetPendingLimits(subscription, -1, kMaxQueuedBytes);
    const auto release = [](void* closure) {
      delete static_cast<std::shared_ptr<Shared>*>(closure);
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
    Shared& shared = **static_cast<std::shared_ptr<Shared>*>(closure);
    const std::shared_lock lock(shared.delivering);
    if (!shared.handler) return;
    shared.handler(natsMsg_GetSubject(raw_message),
                   {natsMsg_GetData(raw_message),
                    static_cast<std::size_t>(natsMsg_GetDataLength(raw_message))});
  }

  // Shared with the closed callback. nats.c 3.4 calls a connection closed while its reading thread
  // and error callbacks may still use a subscription, but runs that callback after both.
  using Subscriptions = std::vector<Owned<natsSubscription, natsSubscription_Destroy>>;
  std::shared_ptr<Subscriptions> subscriptions_ = std::make_shared<Subscriptions>();
  Owned<natsConnection, natsConnection_Destroy> connection_;
};

BrokerLink::BrokerLink(const Address& broker,
                       std::shared_ptr<const security::Credentials> credentials, BrokerHall hall,
                       std::vector<std::string> subjects, Handler handler)
    : shared_(std::make_shared<Shared>()) {
  static std::once_flag opened;
  std::call_once(opened, [] { nats_Open(0); });  // 0: sleep on a busy lock rather than spin.
  shared_->credentials = std::move(credentials);
  shared_->handler = std::move(handler);
  redirect(broker);
  thread_ = std::thread(&Shared::run, shared_, std::move(hall), std::move(subjects));
}

void BrokerLink::redirect(const std::optional<Address>& broker) {
  const std::lock_guard lock(shared_->mutex);
  shared_->url = broker ? fmt::format("nats://{}:{}", broker->host, broker->port) : "";
  shared_->address = broker.value_or(Address{});
}

BrokerLink::~BrokerLink() {
  {
    const std::scoped_lock lock(shared_->delivering, shared_->mutex);
    shared_->handler = nullptr;
    shared_->stopping = true;
  }
  shared_->wake.notify_one();
  const bool ended =
      shared_->ended.get_future().wait_for(kClosingPatience) == std::future_status::ready;
  ended ? thread_.join() : thread_.detach();
}

void BrokerLink::await_prepared() const { shared_->prepared.wait(); }

BrokerLink::Health BrokerLink::health() const { return shared_->health; }

std::string BrokerLink::objection() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->objection;
}

void BrokerLink::publish(std::string subject, std::shared_ptr<const std::string> bytes) {
  {
    const std::lock_guard lock(shared_->mutex);
    if (health() == Health::down || shared_->queued_bytes > kMaxQueuedBytes) return;
    shared_->queued_bytes += bytes->size();
    shared_->queue.push_back({std::move(subject), std::move(bytes)});
  }
  shared_->wake.notify_one();
}

bool BrokerLink::Shared::may_enter(const BrokerHall& hall, natsOptions* options) {
  if (credentials) return true;  // TLS sees to it.
  std::unique_lock lock(mutex);
  const Address called = address;
  lock.unlock();
  const BrokerHall::Entry entry = hall.ask_to_enter(called);
  lock.lock();
  objection = entry.objection;
  return !entry.password.empty() &&
         natsOptions_SetToken(options, entry.password.c_str()) == NATS_OK;
}

// A call is given up soon, since the kernel repeats a lost SYN ever more slowly. But logging in
// takes four round trips, for which a far broker needs longer. False if the broker is silent.
bool BrokerLink::Shared::allow_for_distance(natsOptions* options) {
  std::unique_lock lock(mutex);
  const Address called = address;
  lock.unlock();
  const std::optional<Duration> greeting = time_to_greeting(called);
  if (greeting) natsOptions_SetTimeout(options, kConnectTimeoutMs + 2 * *greeting / 1ms);
  return greeting.has_value();
}

void BrokerLink::Shared::run(const BrokerHall& hall, const std::vector<std::string>& subjects) {
  const Options options = make_options(credentials.get());
  prepared.count_down();
  for (bool timed_out = false;;) {
    {
      const std::string called = [this] {
        const std::lock_guard lock(mutex);
        return url;
      }();
      Connection connection;
      const Instant began = std::chrono::steady_clock::now();
      bool ready = !called.empty() && (!timed_out || allow_for_distance(options.get())) &&
                   may_enter(hall, options.get()) &&
                   natsOptions_SetURL(options.get(), called.c_str()) == NATS_OK &&
                   connection.open(options.get());
      if (health == Health::first_attempt) natsOptions_SetTimeout(options.get(), kConnectTimeoutMs);
      timed_out = !ready && std::chrono::steady_clock::now() - began > kConnectTimeoutMs * 1ms / 2;
      for (const auto& subject : subjects) {
        ready = ready && connection.subscribe(subject, shared_from_this());
      }
      if (ready) pump(connection, called);
      health = Health::down;
    }
    std::unique_lock lock(mutex);
    queue.clear();
    queued_bytes = 0;
    if (wake.wait_for(lock, kRetry, [this] { return stopping; })) break;
  }
  nats_ReleaseThreadMemory();
  ended.set_value();
}

void BrokerLink::Shared::pump(Connection& connection, const std::string& called) {
  health = Health::up;
  std::vector<Letter> letters;
  for (bool last = false; !last && !connection.closed(); letters.clear()) {
    {
      std::unique_lock lock(mutex);
      wake.wait_for(lock, kRetry, [this] { return stopping || !queue.empty(); });
      letters.swap(queue);
      queued_bytes = 0;
      last = stopping || url != called;
    }
    for (const Letter& letter : letters) {
      if (!connection.publish(letter)) return;
    }
  }
}

}  // namespace trainline::devices
