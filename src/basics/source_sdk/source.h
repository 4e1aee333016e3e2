#pragma once

// All that a detector's source needs (docs/guide/detectors.md). It links against nothing.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <type_traits>

namespace trainline::sources {

// The module, and the keys of the table `detector.plugin_options`.
struct Setup {
  unsigned module = 0;
  unsigned frames = 0;  // In a full train.
  unsigned rows = 0;
  unsigned cols = 0;
  double train_rate_hz = 0;
  std::map<std::string, double> numbers;  // Booleans are 0 and 1.
  std::map<std::string, std::string> texts;
  std::string pixel;  // `detector.pixel`, such as "int32".

  [[nodiscard]] double number(const std::string& key, double fallback) const {
    const auto found = numbers.find(key);
    return found == numbers.end() ? fallback : found->second;
  }
};

// The front-end's side. No call waits, and only one thread may call it at a time.
class Sink {
 public:
  // Room for one frame, row by row. It is the same room until the next `commit`.
  virtual std::span<std::uint16_t> room() = 0;
  // The same for pixels of any type. Both throw unless the type is that of `detector.pixel`.
  template <class Pixel>
  std::span<Pixel> room_for() {
    static_assert(std::is_arithmetic_v<Pixel>);
    const char* kind = std::is_floating_point_v<Pixel> ? "float"
                       : std::is_signed_v<Pixel>       ? "int"
                                                       : "uint";
    const std::span<std::byte> bytes = bytes_for(kind + std::to_string(8 * sizeof(Pixel)));
    return {reinterpret_cast<Pixel*>(bytes.data()), bytes.size() / sizeof(Pixel)};
  }
  // The room holds the frame at `position` in the train. Frames may come in any order, and those
  // of up to four trains may be mixed. `cell` is the storage cell, if the detector names one. One
  // above 1022 fails the train. A train is delivered with its last missing frame.
  virtual void commit(std::uint64_t train, unsigned position,
                      std::optional<std::uint64_t> cell) = 0;
  // The train will never be whole. `cause` completes the sentence "The detector ...".
  virtual void fail(std::uint64_t train, std::string_view cause, std::uint32_t lost_packets) = 0;
  // The train has fewer frames than `Setup::frames`. Say so before committing the first of them.
  virtual void expect(std::uint64_t train, unsigned frames) = 0;
  // What the hardware says of the train's first frame: its number by the module's own counter, or
  // 0, and its time by the module's own clock, which may begin anywhere. With those times the hall
  // checks that all modules of a train had one trigger. Say so before committing the last frame.
  virtual void describe(std::uint64_t train, std::uint64_t frame_number,
                        std::optional<std::chrono::nanoseconds> timestamp) = 0;

 protected:
  ~Sink() = default;
  virtual std::span<std::byte> bytes_for(std::string_view pixel) = 0;
};

// One module's readout. It lives in that module's front-end.
class Source {
 public:
  virtual ~Source() = default;
  // Runs on a thread of its own, and delivers every train, whether or not a run is recording. It
  // must return soon after `stop` is requested. If it returns earlier or throws, `status` says so,
  // and the source is made anew a second later.
  virtual void run(Sink& sink, std::stop_token stop) = 0;
};

}  // namespace trainline::sources

// Names a plugin's Source, which is constructed from a Setup. The symbol has the SDK's version.
#define TRAINLINE_SOURCE_PLUGIN(Class)                                          \
  extern "C" __attribute__((visibility("default"))) trainline::sources::Source* \
  trainline_source_plugin_3(const trainline::sources::Setup& setup) {           \
    return new Class(setup);                                                    \
  }
