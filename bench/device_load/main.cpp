// One subscriber or commander of bench/devices. It prints a JSON line when it is ready. Then, for
// each line "FROM TO" (Unix seconds) on its input, it measures that window and prints another.

#include <CLI/CLI.hpp>

#include <charconv>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>

#include "config/load.h"
#include "device_client/client.h"
#include "tally.h"

namespace trainline::bench {
namespace {

using devices::Event;
using nlohmann::json;

constexpr double kDrainSeconds = 1;

double now() { return to_seconds(WallTime(std::chrono::system_clock::now())); }
void sleep_until(double time) { std::this_thread::sleep_until(WallTime(from_seconds(time))); }
void print(const json& line) { std::cout << line << '\n' << std::flush; }

std::size_t number_of(std::string_view device) {
  std::size_t number = 0;
  std::from_chars(device.data() + device.rfind('/') + 1, device.data() + device.size(), number);
  return number;
}

void subscribe(const Config& config, const std::vector<std::string>& patterns) {
  const double began = now();
  devices::Client client(config);
  devices::Subscription subscription = client.watch(patterns);
  std::mutex mutex;
  Tally tally;
  std::int64_t marks = 0;
  const auto count = [&](const Event& event, double received) {
    marks += event.property.empty() ? 1 : 0;
    if (event.property != "count") return;
    const auto value = std::get<std::int64_t>(event.reading.value);
    if (event.kind == Event::Kind::current) {
      tally.set_current(number_of(event.device), value);
    } else {
      tally.add(number_of(event.device), value, to_seconds(event.reading.time), received);
    }
  };
  subscription.read_current([&](const Event& event) { count(event, now()); });
  print({{"subscribe_s", now() - began}});

  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::vector<Event>& events = subscription.next(500ms);
      const double received = now();
      const std::lock_guard lock(mutex);
      for (const Event& event : events) count(event, received);
    }
  });
  for (double from = 0, to = 0; std::cin >> from >> to;) {
    std::unique_lock lock(mutex);
    tally.open_window(from, to);
    lock.unlock();
    sleep_until(to + kDrainSeconds);
    lock.lock();
    json result = tally.json();
    result["marks"] = std::exchange(marks, 0);
    print(result);
  }
}

void command(const Config& config, double rate_hz) {
  devices::Client client(config);
  const auto all = client.directory().find({"*"});
  std::minstd_rand random(1);
  print(json::object());
  for (double from = 0, to = 0; std::cin >> from >> to;) {
    Histogram delays;
    std::int64_t unapplied = 0;
    for (double due = from; due < to; due += 1 / rate_hz) {
      sleep_until(due);
      const double began = now();
      const auto receipt = client.set(all[random() % all.size()].name, "setpoint", due);
      delays.add(now() - began);
      unapplied += receipt.applied.status == devices::Status::done ? 0 : 1;
    }
    print({{"delays", delays.json()}, {"unapplied", unapplied}});
  }
}

}  // namespace
}  // namespace trainline::bench

int main(int argc, char** argv) {
  CLI::App app("A subscriber or commander for bench/devices");
  std::string config;
  std::vector<std::string> patterns;
  double rate_hz = 0;
  app.add_option("CONFIG", config)->required();
  app.add_option("PATTERN", patterns, "What to subscribe to");
  app.add_option("--commands-per-s", rate_hz, "Send commands instead");
  CLI11_PARSE(app, argc, argv);
  if (rate_hz > 0) {
    trainline::bench::command(trainline::load_config(config), rate_hz);
  } else {
    trainline::bench::subscribe(trainline::load_config(config), patterns);
  }
}
