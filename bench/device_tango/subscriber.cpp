// Subscribes to every Tango counter, and talks to bench/devices as bench_device_load does.
// Usage: bench_tango_subscriber DEVICES SERVERS FIRST_PORT

#include <tango.h>
// After tango.h, which it needs.
#include <eventconsumer.h>

#include <chrono>
#include <deque>
#include <iostream>
#include <mutex>
#include <thread>

#include "../device_load/tally.h"

namespace {

std::mutex tally_mutex;
trainline::bench::Tally tally;

double now() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void print(const nlohmann::json& line) {
  std::puts(line.dump().c_str());
  std::fflush(stdout);
}

class Watcher : public Tango::CallBack {
 public:
  Watcher(std::size_t number, std::string address) : number_(number), proxy_(address) {
    proxy_.subscribe_event("count", Tango::CHANGE_EVENT, this);
  }

  void push_event(Tango::EventData* event) override {
    if (event->err) {
      if (number_ == 0) std::fprintf(stderr, "Tango says: %s\n", event->errors[0].desc.in());
      return;
    }
    Tango::DevLong64 count = 0;
    *event->attr_value >> count;
    const Tango::TimeVal& made = event->attr_value->get_date();
    const std::lock_guard lock(tally_mutex);
    tally.add(number_, count, made.tv_sec + made.tv_usec / 1e6, now());
  }

 private:
  std::size_t number_;
  Tango::DeviceProxy proxy_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int devices = std::stoi(argv[1]);
  const int servers = std::stoi(argv[2]);
  const int first_port = std::stoi(argv[3]);
  const double began = now();
  std::deque<Watcher> watchers;
  try {
    for (int n = 0; n < devices; ++n) {
      watchers.emplace_back(n, "tango://127.0.0.1:" + std::to_string(first_port + n % servers) +
                                   "/bench/load/" + std::to_string(n) + "#dbase=no");
      // With no database, Tango 9.3.4's watchdog takes live servers for dead after 10 s and cuts
      // their events off. Stopping it only saves Tango work.
      if (n == 0)
        Tango::ApiUtil::instance()->get_zmq_event_consumer()->shutdown_keep_alive_thread();
    }
  } catch (const Tango::DevFailed& error) {
    Tango::Except::print_exception(error);
    std::_Exit(1);
  }
  print({{"subscribe_s", now() - began}});
  for (double from = 0, to = 0; std::cin >> from >> to;) {
    std::unique_lock lock(tally_mutex);
    tally.open_window(from, to);
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::duration<double>(to + 1 - now()));
    lock.lock();
    print(tally.json());
  }
  std::_Exit(0);  // Unsubscribing would take as long as subscribing did.
}
