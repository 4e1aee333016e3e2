// The counter class as a Tango device server, for bench/devices. Its devices are named
// "bench/load/N" and have Zipf weights. Each line on its input is the whole server's new rate.

#include <tango.h>

#include <atomic>
#include <chrono>
#include <cmath>
#include <iostream>
#include <random>
#include <thread>
#include <utility>

namespace {

constexpr double kZipf = 1.1;

class Counter : public TANGO_BASE_CLASS {
 public:
  Counter(Tango::DeviceClass* device_class, const char* name)
      : TANGO_BASE_CLASS(device_class, name) {}
  void init_device() override {}

  Tango::DevLong64 count = 0;
  Tango::Attribute* attribute = nullptr;
};

class Count : public Tango::Attr {
 public:
  Count() : Attr("count", Tango::DEV_LONG64, Tango::READ) { set_change_event(true, false); }
  void read(Tango::DeviceImpl* device, Tango::Attribute& attribute) override {
    attribute.set_value(&static_cast<Counter*>(device)->count);
  }
};

std::vector<Counter*> counters;

class CounterClass : public Tango::DeviceClass {
 public:
  explicit CounterClass(std::string name) : DeviceClass(name) {}

 private:
  void command_factory() override {}
  void attribute_factory(std::vector<Tango::Attr*>& attributes) override {
    attributes.push_back(new Count);
  }
  void device_factory(const Tango::DevVarStringArray* names) override {
    for (unsigned at = 0; at < names->length(); ++at) {
      auto* counter = new Counter(this, (*names)[at]);
      counter->attribute = &counter->get_device_attr()->get_attr_by_name("count");
      counters.push_back(counter);
      device_list.push_back(counter);
      export_device(counter, counter->get_name().c_str());
    }
  }
};

// In rounds of a millisecond, as Trainline's counters do, and with the same limit on backlog.
void push_events(const std::atomic<double>& rate_hz) {
  using Clock = std::chrono::steady_clock;
  const omni_thread::ensure_self known_to_corba;
  std::vector<double> weights;
  for (Counter* counter : counters) {
    const std::string& name = counter->get_name();
    weights.push_back(std::pow(std::stod(name.substr(name.rfind('/') + 1)) + 1, -kZipf));
  }
  std::discrete_distribution<std::size_t> choose(weights.begin(), weights.end());
  std::mt19937_64 random(1);
  for (auto last = Clock::now();; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    const auto now = Clock::now();
    const double seconds = std::chrono::duration<double>(now - std::exchange(last, now)).count();
    if (rate_hz == 0) continue;
    for (int due = std::poisson_distribution(rate_hz * std::min(seconds, 0.25))(random); due > 0;
         --due) {
      Counter& counter = *counters[choose(random)];
      const Tango::AutoTangoMonitor lock(&counter);
      ++counter.count;
      counter.attribute->set_value(&counter.count);
      counter.attribute->fire_change_event();
    }
  }
}

}  // namespace

void Tango::DServer::class_factory() { add_class(new CounterClass("Counter")); }

int main(int argc, char** argv) {
  Tango::Util* util = Tango::Util::init(argc, argv);
  util->server_init();
  static std::atomic<double> rate_hz = 0;
  std::thread([] { push_events(rate_hz); }).detach();
  std::thread([] {
    for (double rate = 0; std::cin >> rate;) rate_hz = rate;
    std::_Exit(0);
  }).detach();
  std::puts("{}");
  std::fflush(stdout);
  util->server_run();
}
