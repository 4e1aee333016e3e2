#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/gain_mode.h"
#include "base/ids.h"
#include "base/pulses.h"
#include "base/time.h"
#include "base/trigger.h"
#include "sources/readout_fault.h"
#include "sources/series_messages.h"

// How a detector module gets its frames into a front-end. The detector sets the pace: its source
// takes a slot, fills it, and commits it with the train ID that the hardware gave. No call waits.
namespace trainline {

class LentFrame;

// Room for one or more whole frames, each (rows, cols) of the detector's pixel type.
struct Slot {
  std::span<std::byte> bytes;
  unsigned number = 0;
  // The storage cell that its first frame was read from, if not the frame's position in the train.
  // Further frames are from the cells that follow.
  std::optional<std::uint16_t> cell;
  GainMode mode;
};

// What a detector that gives its own train IDs has shown of one train, besides the pixels.
struct Sighting {
  // When its first data came, by this machine's steady clock and by its wall clock.
  Instant arrived{};
  WallTime arrived_by_wall{};
  FrameHeader header;
  Duration span{};    // From its first frame to its last, by the module's clock.
  Duration spread{};  // From its first data to its last, as they came.
  // By the module's own count, so many trains were lost between the last one and this.
  std::optional<std::uint64_t> lost_before;
  bool follows_stop = false;        // It was a stop of the detector that skipped those numbers.
  Duration held_up{};               // The front-end works this out, if there are no timestamps.
  bool is_catching_up = false;      // Likewise: it was late, and the next trains were less so.
  std::optional<Duration> made_up;  // Likewise: how much of its lateness did not last.
  bool is_id_unconfirmed = false;   // And this, which is as in Evidence.
  std::optional<Duration> to_next;  // And how soon the next trigger followed, if it came early.
  bool follows_drops = false;       // This machine dropped packets of the trains in `lost_before`.
};

// The front-end's side. Any thread may call it, but only one at a time.
class Intake {
 public:
  virtual ~Intake() = default;

  // The slot is the source's until it commits it or gives it back. A source may hold a slot for
  // each frame of a train. Nothing if it holds more.
  virtual std::optional<Slot> take_slot() = 0;
  virtual void give_back(Slot slot) = 0;

  // The slot begins with `frames` frames of the train, from position `first_frame` on. The call
  // copies nothing. Slots may come in any order, and those of a few trains may be mixed. A train is
  // delivered with its last missing frame.
  virtual void commit(Slot slot, TrainId train, unsigned first_frame, unsigned frames) = 0;
  // The same for one frame that stays in the source's memory. If that is overwritten before the
  // frame has been encoded, the train counts as skipped.
  virtual void lend(std::shared_ptr<const LentFrame> frame, TrainId train, unsigned position,
                    std::optional<std::uint16_t> cell, GainMode mode) = 0;
  // Fixes the run that the train belongs to. A train's first commit does so too.
  virtual void begin_train(TrainId train) = 0;
  // The train has only so many frames. Call it before they are committed.
  virtual void expect_frames(TrainId train, unsigned frames) = 0;
  // The train will never be whole. `cause` completes the sentence "The detector ...".
  virtual void fail_train(TrainId train, const ReadoutFault& fault) = 0;
  void fail_train(TrainId train, std::string_view cause) {
    fail_train(train, ReadoutFault{.cause = std::string(cause)});
  }
  // Hardware that gives its own train IDs must say this, before the train is delivered.
  virtual void describe_train(TrainId train, const Sighting& sighting) = 0;
  // Lets go of the frames of a train that was never finished, as its ID may come again.
  virtual void forget_train(TrainId train) = 0;
  // The source was not listening for a while, and may have missed trains since the last one.
  virtual void note_interruption() = 0;
  // The source had no time for this train.
  virtual void skip_train(TrainId train) = 0;
};

// What the hall has a use for. Hardware delivers every train and can ignore this. A source that
// makes its frames need make no others. Only the front-end's own thread may read it.
struct Demand {
  struct Window {
    RunId run{};
    TrainId first{};
    TrainId last{};
    bool shutter_closed = false;
    Pulses pulses;

    [[nodiscard]] bool contains(TrainId train) const { return first <= train && train <= last; }
  };
  // The first frames of a train, for the live view between runs.
  struct Sample {
    TrainId train{};
    unsigned frames = 0;
  };

  std::vector<Window> windows;  // Of the open runs.
  std::vector<Sample> samples;
  // False once the front-end has the train, or the train has a verdict.
  std::function<bool(TrainKey)> lacks;
  bool hall_overloaded = false;  // Most front-ends are short of room or of time.
  Duration clock_correction{};   // What the hall's time is ahead of this machine's.
};

struct SourceState {
  // No train up to this one is still to come. If it is not set, the front-end takes it that trains
  // come in order, and no later than `buffer_s` after their trigger.
  std::optional<TrainId> delivered_through;
  bool behind = false;    // It will soon have to skip trains.
  bool shedding = false;  // It has lately skipped trains, as the other modules' sources do.
  // The first and the last of each stretch that it has lately skipped so. The intake is not told of
  // them, since with fast trains that alone could take all of the front-end's time.
  std::vector<std::pair<TrainId, TrainId>> shed;
  bool stalled = false;
  bool has_backlog = false;  // It has data that it has not looked at yet.
  // For hardware that gives its own train IDs: why a train that is due has not come.
  ReadoutFault if_absent{Reason::nothing_came};
};

// What a source adds to its front-end's status.
struct SourceFigures {
  std::map<std::string, double> numbers;
  std::vector<std::string> warnings;
  std::string complaint;  // Why no train is coming now. It completes "The detector ...".
};

// One module of a detector. The front-end calls it from its own thread.
class Source {
 public:
  virtual ~Source() = default;

  // Both arguments outlive the source. Once its destructor returns, it may use neither.
  virtual void start(Intake& intake, const Demand& demand) = 0;
  // For a source with no thread of its own. Returns the time until it needs another tick.
  virtual Duration on_tick() { return Duration::max(); }
  // A detector that sends series has no use for the intake. Its messages wait until they are taken.
  virtual std::optional<SeriesMessage> take_message() { return std::nullopt; }
  [[nodiscard]] virtual SourceState state() { return {}; }
  [[nodiscard]] virtual SourceFigures figures() { return {}; }
  // The CPU time that went into making frames, which real hardware would not need.
  [[nodiscard]] virtual double cpu_seconds() const { return 0; }
};

}  // namespace trainline
