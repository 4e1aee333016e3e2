#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/constants/constants_cache.h"
#include "sim/world.h"
#include "sources/frame_maker.h"

namespace trainline::sim {

// What the detector saw. Frames differ by train, module, position and shutter, and in how well they
// compress, so that a piece in the wrong place never passes for the right one.
void true_frame(TrainId train, unsigned module, unsigned position, bool shutter_closed,
                std::span<std::uint16_t> pixels);

// What stands for a detector's module there, so that no two detectors see the same.
inline unsigned sensor_number(const Shape& shape, unsigned module) {
  return module + raw(shape.detector) % 1000 * ModuleSet::kCapacity;
}

// While one of these exists, every frame is noise that neither packs nor compresses.
struct PureNoise {
  PureNoise() { is_on = true; }
  ~PureNoise() { is_on = false; }
  PureNoise(const PureNoise&) = delete;
  PureNoise& operator=(const PureNoise&) = delete;
  static inline bool is_on = false;
};

// While one of these exists, frames are bright, with a background that varies by half. A twentieth
// of them are hits, with one spot in each module. In a burst, 60% are.
struct Crystals {
  static constexpr unsigned kAduPerPhoton = 40;

  Crystals() { bursts.emplace(); }
  ~Crystals() { bursts.reset(); }
  Crystals(const Crystals&) = delete;
  Crystals& operator=(const Crystals&) = delete;

  static bool is_in_burst(TrainId train);
  static bool is_hit(TrainId train, unsigned position);
  // The first and the last train of each. Add one only before its trains are triggered.
  static inline std::optional<std::vector<std::pair<TrainId, TrainId>>> bursts;
};

class Module final : public FrameMaker {
 public:
  Module(const Shape& shape, unsigned index) : shape_(shape), index_(sensor_number(shape, index)) {}

  // Acted out on every train while it is set. The frames of a wrong ID are that train's.
  std::optional<Glitch::Kind> glitch;
  bool has_glitched = false;

  Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
               std::span<std::byte> frames) override;

 private:
  Shape shape_;
  unsigned index_;
};

// The constants that the builders of one host share.
class SharedConstants final : public ConstantsCache {
 public:
  explicit SharedConstants(const World& world) : world_(world) {}

  std::optional<Bytes> find(const PieceKey& key, Digest digest) override;
  bool volunteer(const PieceKey& key, Digest digest) override;
  void put(const Piece& constants) override;
  void clear() { cached_.clear(); }

 private:
  const World& world_;
  std::map<PieceKey, Piece> cached_;
  std::map<PieceKey, Duration> volunteered_until_;
};

}  // namespace trainline::sim
