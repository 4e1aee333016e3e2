// The transport alone: a builder pulls from front-ends over loopback, each on a thread of its own.
// Prints the rate, and the CPU time of both ends together.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <ctime>
#include <list>
#include <thread>

#include "net/socket_host.h"

namespace trainline {
namespace {

struct Load {
  unsigned senders = 4;
  std::uint32_t bytes = 512 << 10;
  unsigned parts = 1;   // Messages that answer each pull.
  unsigned window = 2;  // Pulls under way to each sender.
  double seconds = 3;
};

constexpr std::size_t kBufferBytes = 256 << 20;  // More than the caches hold, as a front-end's is.

class Sender final : public Node {
 public:
  Sender(const Config& config, unsigned index) : host_(config, frontend_node(index)) {
    std::memset(buffer_.data(), 1, buffer_.size());
    thread_ = std::jthread([this] { host_.run(*this); });
  }
  ~Sender() override { host_.stop(); }

  void on_message(NodeId from, const Message& message, const Bytes& /*payload*/) override {
    const Pull& pull = std::get<Pull>(message);
    for (unsigned part = 0; part < pull.offset; ++part) {
      if (offset_ + pull.size > buffer_.size()) offset_ = 0;
      host_.send(from, FragmentData{.offset = part + 1}, buffer_.slice(offset_, pull.size));
      offset_ += pull.size;
    }
  }
  void on_link(NodeId /*peer*/, bool /*up*/) override {}
  Duration on_tick() override { return 10ms; }

 private:
  SocketHost host_;
  Bytes buffer_ = Bytes::allocate(kBufferBytes);
  std::size_t offset_ = 0;
  std::jthread thread_;
};

class Puller final : public Node {
 public:
  Puller(const Config& config, const Load& load) : host_(config, builder_node(0)), load_(load) {}

  void measure() {
    const std::clock_t cpu_before = std::clock();
    host_.run(*this);
    const double cpu = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
    const double messages = static_cast<double>(answers_) * (1 + 1.0 / load_.parts);
    const double gb = static_cast<double>(answers_) * load_.bytes / 1e9;
    fmt::print("{:.0f} messages/s, {:.2f} CPU-us a message", messages / load_.seconds,
               cpu / messages * 1e6);
    if (gb > 0) fmt::print(", {:.2f} GB/s, {:.3f} CPU-s/GB", gb / load_.seconds, cpu / gb);
    fmt::print("\n");
  }

  void on_message(NodeId from, const Message& message, const Bytes& /*payload*/) override {
    ++answers_;
    if (std::get<FragmentData>(message).offset == load_.parts) pull(from);
  }
  void on_link(NodeId peer, bool /*up*/) override {
    for (unsigned i = 0; i < load_.window; ++i) pull(peer);
  }
  Duration on_tick() override {
    if (std::exchange(started_, true)) host_.stop();
    return from_seconds(load_.seconds);
  }

 private:
  void pull(NodeId sender) { host_.send(sender, Pull{.offset = load_.parts, .size = load_.bytes}); }

  SocketHost host_;
  Load load_;
  bool started_ = false;
  std::uint64_t answers_ = 0;
};

}  // namespace
}  // namespace trainline

int main(int argc, char** argv) {
  using namespace trainline;
  Load load;
  Config config;
  config.hall = {.base_port = 16000, .builders = 1, .storage = 0, .control = 0};
  CLI::App app("Measures the transport over loopback");
  app.option_defaults()->always_capture_default();
  app.add_option("--senders", load.senders)->check(CLI::Range(1, 64));
  app.add_option("--bytes", load.bytes, "Of each payload")->check(CLI::Range(0, 64 << 20));
  app.add_option("--parts", load.parts, "Payloads for each pull")->check(CLI::PositiveNumber);
  app.add_option("--window", load.window, "Pulls under way to each sender");
  app.add_option("--seconds", load.seconds);
  app.add_option("--base-port", config.hall.base_port);
  app.add_flag("--shared-memory", config.hall.shared_memory);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::warn);
  config.detector.shape.modules = load.senders;
  std::list<Sender> senders;
  for (unsigned index = 0; index < load.senders; ++index) senders.emplace_back(config, index);
  Puller(config, load).measure();
}
