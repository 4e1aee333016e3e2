// A stage that misbehaves on the trains whose ID is a multiple of `every`, in the way `fault`
// names.

#include <unistd.h>

#include <csignal>
#include <stdexcept>

#include "stage_sdk/stage.h"

using namespace trainline::stages;

class Unruly : public Stage {
 public:
  explicit Unruly(const Setup& setup)
      : fault_(setup.texts.at("fault")), every_(static_cast<unsigned>(setup.number("every", 1))) {
    if (fault_ == "refuse") throw std::runtime_error("no licence");
  }

  std::vector<float> process(const Train& train) override {
    if (train.id % every_ != 0) return {static_cast<float>(train.id % 1000)};
    if (fault_ == "throw") throw std::runtime_error("bad luck");
    if (fault_ == "crash") std::raise(SIGSEGV);
    while (fault_ == "hang") ::pause();
    return std::vector<float>(kMostValues + 1);
  }

 private:
  std::string fault_;
  unsigned every_;
};

TRAINLINE_STAGE_PLUGIN(Unruly)
