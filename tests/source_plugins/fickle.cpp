// A camera that counts its trains from 1 in each acquisition. Every pixel is the acquisition's
// number, plus its cell's if the option `first_cell` has it name cells. As int32 it is -100,000.

#include <algorithm>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "source_sdk/source.h"

namespace {

using namespace trainline::sources;

struct VendorError {};

class Fickle final : public Source {
 public:
  explicit Fickle(const Setup& setup) : setup_(setup) {}

  void run(Sink& sink, std::stop_token stop) override {
    static std::uint16_t acquisition = 0;
    ++acquisition;
    const auto first_cell = static_cast<unsigned>(setup_.number("first_cell", 0));
    const auto commit = [&](unsigned train, unsigned first, unsigned end) {
      for (unsigned position = first; position < end; ++position) {
        const auto cell = first_cell == 0 ? std::nullopt : std::optional(first_cell + position);
        if (setup_.pixel == "int32") {
          std::ranges::fill(sink.room_for<std::int32_t>(), -100'000);
        } else {
          std::ranges::fill(sink.room(), acquisition + cell.value_or(0));
        }
        sink.commit(train, position, cell);
      }
    };
    // It leaves this train unfinished.
    if (const auto train = static_cast<unsigned>(setup_.number("breaks_in", 0));
        train != 0 && acquisition == 1) {
      commit(train, 0, 2);
      if (setup_.number("throws_own_type", 0) != 0) throw VendorError{};
      throw std::runtime_error("the link is down");
    }
    const bool mixes = setup_.number("mixes", 0) != 0;
    const auto began = std::chrono::steady_clock::now();
    for (unsigned train = 1; !stop.stop_requested(); ++train) {
      std::this_thread::sleep_until(began +
                                    std::chrono::duration<double>(train / setup_.train_rate_hz));
      commit(train, mixes && train % 10 == 5 ? 1 : 0, setup_.frames);
      if (mixes && train % 10 == 6) commit(train - 1, 0, 1);
    }
  }

 private:
  Setup setup_;
};

}  // namespace

TRAINLINE_SOURCE_PLUGIN(Fickle)
