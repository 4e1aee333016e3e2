#include "client/runs/retune.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/panels.h"
#include "client/deadline.h"
#include "protocol/mirror/proposer.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

// Builders usually hear of the change within this, and so repeat no work.
constexpr Duration kNotice = 500ms;
// While a run throws frames away. Within this, a builder has either heard of the change, or has
// noticed that it is out of touch and keeps all frames.
constexpr Duration kSafeNotice = 1s;
constexpr Duration kAskEvery = 20ms;
constexpr Duration kWaitForBuilders = 5s;

void apply(const RetuneRequest& request, const Shape& shape, SpotTuning& spots) {
  spots = {request.min_spots.value_or(spots.min_spots),
           request.spot_pixels.value_or(spots.min_pixels),
           request.spot_sigma.value_or(spots.sigma),
           request.spot_dispersion.value_or(spots.dispersion),
           request.spot_d_min.value_or(spots.d_min_angstrom),
           request.spot_d_max.value_or(spots.d_max_angstrom),
           request.ice_ring_width.value_or(spots.ice_ring_width),
           request.spot_mask.value_or(spots.masked)};
  for (const PixelArea& area : request.spot_mask.value_or(std::vector<PixelArea>{})) {
    if (Region{{}, area.module, area.row, area.col, area.rows, area.cols}.fits(shape)) continue;
    throw ClientError(Kind::bad_request,
                      fmt::format("a rectangle of the mask is empty, or not within the detector's "
                                  "{} modules of {} rows and {} columns",
                                  shape.modules, shape.rows, shape.cols));
  }
}

// A run goes by the geometry that it began with.
void require_geometry(const RetuneRequest& request, const Config& config, const Catalog& catalog) {
  if (request.spot_d_min.value_or(0) == 0 && request.spot_d_max.value_or(0) == 0 &&
      request.ice_ring_width.value_or(0) == 0) {
    return;
  }
  const auto require = [](const std::optional<Geometry>& geometry, const std::string& whose) {
    if (geometry && places_rings(*geometry)) return;
    throw ClientError(Kind::bad_request,
                      fmt::format("limits of resolution and ice rings need a [geometry] with its "
                                  "orientation and pixel size, which {} lacks",
                                  whose));
  };
  // A geometry file is read only as a run starts.
  if (!config.geometry || config.geometry->file.empty())
    require(config.geometry, "the configuration");
  for (const RunId id : catalog.open_runs(config.detector.shape.detector)) {
    const Run& run = *catalog.find(id);
    if (run.settings.keep != Keep::spots) continue;
    require(run.settings.geometry, fmt::format("run {}", run_number(run.id)));
  }
}

void apply(const RetuneRequest& request, const DetectorConfig& detector, Tuning& tuning) {
  const Shape& shape = detector.shape;
  // What was tuned in a rehearsal says nothing about the real detector.
  const bool is_real = detector.source != DetectorConfig::Source::synthetic;
  if (request.lit_photons) tuning.stated.lit_photons = is_real;
  if (request.hit_percent) tuning.stated.hit_percent = is_real;
  if (request.min_spots) tuning.stated.min_spots = is_real;
  tuning.lit_photons = request.lit_photons.value_or(tuning.lit_photons);
  tuning.hit_percent = request.hit_percent.value_or(tuning.hit_percent);
  apply(request, shape, tuning.spots);
  for (const std::string& name : request.dropped_regions) {
    if (std::erase_if(tuning.regions, [&](const Region& it) { return it.name == name; }) == 0) {
      throw ClientError(Kind::bad_request, fmt::format("there is no region {}", name));
    }
  }
  for (const Region& region : request.regions) {
    if (!region.fits(shape)) {
      throw ClientError(Kind::bad_request,
                        fmt::format("the region {} is empty, or not within the detector's {} "
                                    "modules of {} rows and {} columns",
                                    region.name, shape.modules, shape.rows, shape.cols));
    }
    const auto old = std::ranges::find(tuning.regions, region.name, &Region::name);
    (old == tuning.regions.end() ? tuning.regions.emplace_back() : *old) = region;
  }
  if (const std::string flaw = tuning.flaw(); !flaw.empty()) {
    throw ClientError(Kind::bad_request, flaw);
  }
}

class Retuning {
 public:
  Retuning(Session& session, RetuneRequest request, Tuning& made)
      : session_(session),
        request_(std::move(request)),
        made_(made),
        proposer_(session.host(), session.mirror()),
        deadline_(session, "the change may or may not have been made", "tune") {}

  bool operator()() {
    const Catalog& catalog = session_.catalog();
    if (proposer_.has_begun() && has_made(catalog)) return true;
    deadline_.require_wanted();
    const std::optional<WallTime> now = session_.hall_time();
    if (!now) {
      deadline_.enforce();
      return false;
    }
    if (!proposer_.has_begun() && is_ahead_of_its_end(catalog, *now)) {
      deadline_.enforce();
      return false;
    }
    // A proposal is replaced only once the catalog can no longer accept it.
    if (!proposer_.has_begun() || catalog.newest_tuning(detector_).revision >= made_.revision ||
        made_.from < catalog.retunable_from(horizon_, detector_)) {
      draft(catalog, *now);
    }
    deadline_.enforce();
    // A run from before train IDs were lowered is still closing, which takes a few seconds.
    if (made_.from > horizon_) return false;
    proposer_.pursue({Retune{made_, horizon_, drafted_at_, request_.from.has_value(), detector_}});
    return false;
  }

 private:
  // If the detector's IDs have fallen behind since, it begins at a lower one than was drafted.
  bool has_made(const Catalog& catalog) {
    const auto found =
        std::ranges::find(catalog.tunings(detector_), made_.revision, &Tuning::revision);
    if (found == catalog.tunings(detector_).end()) return false;
    Tuning expected = made_;
    if (!request_.from) expected.from = std::min(made_.from, found->from);
    if (*found != expected) return false;
    made_ = std::move(expected);
    return true;
  }

  [[nodiscard]] Beat present_beat() const {
    return session_.config().detector.beat.from(session_.mirror().newest_train());
  }

  // The IDs have gone back, and the hall has yet to say where that ends the run.
  [[nodiscard]] bool is_ahead_of_its_end(const Catalog& catalog, WallTime now) const {
    const TrainId soon = present_beat().train_at(now + kNotice);
    return std::ranges::any_of(catalog.open_runs(detector_), [&](RunId id) {
      const Run& run = *catalog.find(id);
      return run.settings.has_own_ids() && run.end_cause == EndCause::none &&
             run.tally.total() != 0 && run.newest_decided > soon;
    });
  }

  // All trains of such runs have come, whatever their IDs.
  [[nodiscard]] TrainId last_before_jump(const Catalog& catalog) const {
    TrainId last{};
    for (const RunId id : catalog.open_runs(detector_)) {
      const Run& run = *catalog.find(id);
      if (run.end_cause == EndCause::ids_jumped) last = std::max(last, run.last.value_or(last));
    }
    return last;
  }

  void draft(const Catalog& catalog, WallTime now) {
    const DetectorConfig& detector = session_.config().detector;
    const Beat beat = present_beat();
    drafted_at_ = beat.train_at(now);
    horizon_ = tuning_horizon(beat, drafted_at_);
    const bool is_filtering = std::ranges::any_of(catalog.open_runs(detector_), [&](RunId run) {
      return catalog.find(run)->settings.judges_frames();
    });
    const TrainId passed = is_filtering ? beat.train_at(now + kSafeNotice) : drafted_at_;
    const TrainId earliest = beat.train_from(std::max(
        {catalog.retunable_from(horizon_, detector_), passed + 1, last_before_jump(catalog) + 1}));
    made_ = catalog.newest_tuning(detector_);
    apply(request_, detector, made_);
    require_geometry(request_, session_.config(), catalog);
    ++made_.revision;
    made_.from =
        beat.train_from(request_.from.value_or(std::max(earliest, beat.train_at(now + kNotice))));
    if (made_.from < earliest) {
      throw ClientError(Kind::failed,
                        fmt::format("it is too late for train {}; the earliest is now {}",
                                    raw(made_.from), raw(earliest)));
    }
    if (request_.from && made_.from > beat.train_at(now + kFurthestTuning)) {
      throw ClientError(Kind::bad_request,
                        fmt::format("train {} is more than an hour away", raw(made_.from)));
    }
  }

  Session& session_;
  DetectorId detector_ = session_.config().detector.shape.detector;
  RetuneRequest request_;
  Tuning& made_;
  TrainId drafted_at_{};
  TrainId horizon_{};
  Proposer proposer_;
  Deadline deadline_;
};

// `question` is called once, as the step begins. Every control node is asked, since one may be cut
// off from the builders.
Session::Step ask_about_builders(Session& session, std::function<TuningRequest()> question,
                                 const ClientError& otherwise) {
  return
      [&session, question = std::move(question), otherwise, id = session.host().random(),
       request = std::optional<TuningRequest>(), until = Instant{}, ask_at = Instant{}]() mutable {
        Host& host = session.host();
        if (!request) {
          request = question();
          request->detector = session.config().detector.shape.detector;
          until = host.now() + kWaitForBuilders;
        }
        const bool is_due = host.now() >= ask_at;
        if (is_due) ask_at = host.now() + kAskEvery;
        for (unsigned control = 0; control < session.mirror().control_nodes(); ++control) {
          request->request = id + control;
          const std::optional<Reply> reply = session.take_reply(request->request);
          if (reply && reply->result == Kind::done) return true;
          if (is_due && host.linked(control_node(control)))
            host.send(control_node(control), *request);
        }
        if (host.now() > until) throw ClientError(otherwise);
        return false;
      };
}

}  // namespace

Session::Step builders_in_reach_step(Session& session, std::optional<TrainId> from) {
  return ask_about_builders(
      session, [from] { return TuningRequest{.from = from}; },
      ClientError(Kind::refused,
                  "the builders of the run are out of reach, so the tuning was not changed; see "
                  "`trainline status`"));
}

Session::Step builders_retuned_step(Session& session, const Tuning& made) {
  return ask_about_builders(
      session,
      [&] { return TuningRequest{.from = made.from, .changes = session.catalog().changes()}; },
      ClientError(Kind::unknown,
                  "the tuning was changed, but the builders may not have heard of it; see "
                  "`trainline status`"));
}

Session::Step retune_step(Session& session, RetuneRequest request, Tuning& made) {
  return Session::make_step<Retuning>(session, std::move(request), made);
}

}  // namespace trainline
