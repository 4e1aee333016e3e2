#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

#include "config/config.h"
#include "device_bus/broker_link.h"
#include "device_protocol/outbox.h"

namespace trainline::devices {

// The real clock of the device protocol. Unlike a node's, it runs on while the process is paused
// or the machine is suspended, as deadlines must.
Instant boot_clock();

// Nonzero.
std::uint64_t random_id();

// One endpoint's connections to the control nodes' brokers, which know nothing of each other.
// subjects.h says how envelopes are addressed.
class Bus {
 public:
  // Runs on several threads at once.
  using Handler = std::function<void(const Peer& from, std::vector<Message> messages)>;
  enum class Kind : std::uint8_t { client, server };

  Bus(const Config& config, Kind kind, std::string name, Handler handler);
  ~Bus();

  // Never blocks. Any thread may call it.
  void send(Outbox&& outbox);
  [[nodiscard]] unsigned brokers_up() const;
  // Of an envelope that was dropped for its version in the last minute, or else 0.
  [[nodiscard]] std::uint32_t foreign_version() const;
  // Until then, what arrives is dropped, so that the handler may rely on the bus being whole.
  void listen() { listening_ = true; }
  // When it returns, the handler has run for the last time.
  void stop_listening();

 private:
  void link_brokers();
  void receive(std::string_view subject, std::string_view bytes);
  void send_envelope(const std::string& to, const Envelope& envelope);
  [[nodiscard]] Routes pick_two() const;

  std::string name_;
  Handler handler_;
  std::atomic<bool> listening_ = false;
  std::atomic<std::uint32_t> foreign_version_ = 0;
  std::atomic<Instant> foreign_at_{};
  std::vector<std::string> subjects_;
  std::shared_ptr<const security::Credentials> credentials_;
  std::mutex relinking_;
  Config config_;  // Under `relinking_`.
  // A link is made before it is counted, and lasts as long as the bus, so readers need no lock.
  std::array<std::unique_ptr<BrokerLink>, kMaxControl> links_;
  std::atomic<std::size_t> link_count_ = 0;
  std::shared_mutex delivering_;
};

// Whether `name` can be an endpoint's: letters, digits, '-' and '_'.
bool is_endpoint_name(std::string_view name);

}  // namespace trainline::devices
