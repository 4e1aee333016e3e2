#include "device_classes/classes.h"

namespace trainline::devices {
namespace {

// A pneumatic valve. Its stored readings stand for its end switches and its interlock input.
class Valve : public Driver {
 public:
  explicit Valve(Context& device) : device_(device) { rest(); }

  Progress call(std::string_view command, std::span<const Value> arguments) override {
    if (command == "simulateInterlock") {
      store("interlock", std::get<bool>(arguments[0]));
      if (is("interlock")) {
        ++stroke_;
        store("isOpen", false);
        device_.interrupt("the interlock tripped");
      }
      if (is("interlock") || device_.state() == State::interlocked) rest();
      return Progress::finished;
    }
    const bool open = command == "open";
    if (device_.state() != State::moving && open == is("isOpen")) return Progress::finished;
    device_.set_state(State::moving);
    device_.after(from_seconds(device_.number("travelTime")), [this, open, stroke = ++stroke_] {
      if (stroke != stroke_) return;
      store("isOpen", open);
      rest();
      device_.finish();
    });
    return Progress::underway;
  }

 private:
  [[nodiscard]] bool is(std::string_view flag) const { return std::get<bool>(device_.value(flag)); }

  void store(std::string_view flag, bool value) {
    device_.publish(flag, value);
    device_.remember(flag);
  }

  void rest() {
    const State position = is("isOpen") ? State::opened : State::closed;
    device_.set_state(is("interlock") ? State::interlocked : position);
  }

  Context& device_;
  std::uint64_t stroke_ = 0;
};

}  // namespace

Blueprint valve_class(Options& options) {
  constexpr Range kTravel{0, 600};
  return {.schema = {.help = "A simulated valve, which its interlock slams shut.",
                     .properties = {{.name = "isOpen",
                                     .type = Type::boolean,
                                     .initial = false,
                                     .help = "The end switch that it last reached."},
                                    {.name = "interlock",
                                     .type = Type::boolean,
                                     .initial = false,
                                     .help = "While true, it cannot open."},
                                    {.name = "travelTime",
                                     .access = Access::setting,
                                     .initial = options.number("travel_s", 0.5, kTravel),
                                     .unit = "s",
                                     .limits = kTravel,
                                     .help = "How long it takes to open or close."}},
                     .commands = {{.name = "open",
                                   .allowed_in = {State::opened, State::closed, State::moving},
                                   .help = "Opens it."},
                                  {.name = "close", .help = "Closes it."},
                                  {.name = "simulateInterlock",
                                   .arguments = {{.name = "tripped", .type = Type::boolean}},
                                   .help = "Trips or clears the interlock."}}},
          .make = [](Context& device) { return std::make_unique<Valve>(device); }};
}

}  // namespace trainline::devices
