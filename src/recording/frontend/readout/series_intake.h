#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "config/detector_config.h"
#include "frontend/readout/frame_intake.h"
#include "protocol/messages/frontend_report.h"

namespace trainline {

// Gives a detector's images to the run that was armed for their series (journal/armed-runs.md).
//
// It offers a waiting run the first series that began after that run did. The catalog then names
// the series, and only that decides where an image goes, so a restart changes nothing. Images wait
// here for the catalog, and for room in the buffer. When enough wait, no more are taken.
class SeriesIntake {
 public:
  // By this machine's steady clock, and by the hall's.
  struct Now {
    Instant steady;
    WallTime hall;
  };
  struct Placed {
    TrainKey key;
    FrameIntake::ReadTrain train;
    WallTime arrived;
    bool is_time_doubtful = false;  // It may have waited in the detector.
  };

  SeriesIntake(const DetectorConfig& detector, const Catalog& catalog, Instant born);

  // Takes the source's messages, and returns at most `room` trains.
  std::vector<Placed> advance(Source& source, std::size_t room, Now now);
  // Until it needs to advance again.
  [[nodiscard]] Duration rest() const;

  [[nodiscard]] const std::optional<SeriesOffer>& offer() const { return offer_; }
  // A run has left once its series has ended.
  [[nodiscard]] const std::map<RunId, RunProgress>& progress() const { return progress_; }
  [[nodiscard]] Sending sending(Now now) const;
  [[nodiscard]] bool has_passed(TrainKey train) const;
  [[nodiscard]] ReadoutFault why_absent(TrainKey train) const;
  [[nodiscard]] std::vector<std::string> warnings(Instant now) const;
  [[nodiscard]] std::uint64_t images_kept_out() const { return kept_out_; }
  // The first frames of the newest image that no run has, once. Empty if there is no new one.
  std::vector<ReadFrame> take_sample(unsigned frames);

 private:
  struct Heard {
    SeriesStart start;  // Only the ID, if it was not announced.
    bool is_seen_from_start = false;
    std::optional<Now> first_image;
    std::uint64_t first_number = 0;
    std::optional<Instant> ended;
    std::optional<RunId> run;  // That has taken it.
  };
  struct Held {
    SeriesImage image;
    Now arrived;
    bool is_time_doubtful = false;
  };
  // How far a run has got. Images may overtake each other, so a gap stays open for a while.
  struct Reach {
    TrainId through{};
    std::map<TrainId, Instant> beyond;
    std::optional<Anchor> newest;
  };

  void take_messages(Source& source, Now now);
  void take(SeriesMessage message, Now now);
  Heard& heard(const std::string& id);
  [[nodiscard]] const Heard* find(const std::string& id) const;
  [[nodiscard]] std::vector<const Run*> armed_runs() const;
  void find_offer();
  void place(std::vector<Placed>& placed, std::size_t room, Now now);
  void keep_out(SeriesImage image);
  void find_progress();
  [[nodiscard]] bool is_awaited(const Held& held, Instant now) const;

  const DetectorConfig& detector_;
  const Catalog& catalog_;
  Instant born_;
  std::deque<Heard> series_;  // The newest is last.
  std::deque<Held> held_;
  std::map<RunId, Reach> reaches_;
  std::map<RunId, RunProgress> progress_;
  std::optional<SeriesOffer> offer_;
  std::optional<SeriesImage> sample_;
  bool is_drained_ = true;      // The source had no more messages,
  Instant drained_at_;          // and when that was last so.
  bool can_take_more_ = false;  // It stopped only to give other work its turn.
  std::uint64_t kept_out_ = 0;
  std::optional<Instant>
      stray_at_;  // When a run last had to do without an image of another series.
};

}  // namespace trainline
