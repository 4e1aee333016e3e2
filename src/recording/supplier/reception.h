#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "config/config.h"
#include "protocol/hall_clock.h"
#include "protocol/mirror/catalog_mirror.h"
#include "supplier/train_fate.h"

namespace trainline {

// Accepts or refuses a source's trains on the thread that hands them in. The Supplier's thread is
// never idle while it works off a backlog, and a program that waited for it would fall behind.
//
// Only admit() may be called from another thread than the Supplier's.
class Reception {
 public:
  using Done = std::function<void(const TrainFate&)>;
  struct Arrival {
    TrainId train{};
    Bytes piece;  // From encode_arrays.
    Digest digest;
    WallTime at;  // By this machine's clock, and by the hall's once it is accepted.
    Done done;    // Called once unless the train is refused, perhaps before admit() returns.
  };
  struct Refusal {
    // The Supplier may be able to remove it.
    enum class Obstacle : std::uint8_t { none, same_id, no_room };
    Reply::Result kind{};
    std::string cause;
    Obstacle obstacle = Obstacle::none;
  };

  static constexpr std::size_t kMostHeld = 65'536;

  Reception(const Config& config, SourceSpec source, std::uint64_t memory_bytes,
            const CatalogMirror& mirror, const HallClock& clock);

  std::optional<Refusal> admit(Arrival arrival);

  // To be held while the mirror or the clock takes a message, which admit() reads.
  [[nodiscard]] std::unique_lock<std::mutex> lock() const { return std::unique_lock(mutex_); }
  // Those that were accepted since the last call.
  std::vector<Arrival> take_arrivals();
  void release(TrainId train, Digest digest);
  // It refuses all trains from now on.
  void close();
  // Adds all that were accepted, and not released.
  void report(std::vector<TrainSpan>& spans) const;

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] const SourceSpec& source() const { return source_; }
  // This source's track of the run that has the train, or null.
  [[nodiscard]] const Run* track_for(TrainId train, WallTime now) const;
  // Empty if the track records this program's arrays.
  [[nodiscard]] std::string misfit_of(const Run& track) const;
  // Whether the train's trigger seems to come after this time.
  [[nodiscard]] bool is_after(TrainId train, WallTime time) const;

 private:
  [[nodiscard]] const Catalog& catalog() const { return mirror_.catalog(); }
  [[nodiscard]] std::optional<Refusal> objection_to(const Arrival& arrival, const Run* track) const;

  const Config& config_;
  const SourceSpec source_;
  const std::uint64_t memory_bytes_;
  const CatalogMirror& mirror_;
  const HallClock& clock_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::vector<Arrival> arrivals_;
  std::set<TrainId> held_;
  std::uint64_t held_bytes_ = 0;
  bool is_closed_ = false;
};

}  // namespace trainline
