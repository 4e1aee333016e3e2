#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "catalog/ledger_row.h"
#include "client/error.h"
#include "client/reports.h"
#include "client/watcher.h"
#include "config/config.h"

namespace trainline {

struct ImportRequest;
class SourceLedger;

// What it leaves out follows from the detector and the geometry.
struct IntegrationRequest {
  std::optional<double> q_min;
  std::optional<double> q_max;
  std::optional<std::uint32_t> bins;
};

struct RunRequest {
  std::optional<std::uint64_t> trains;  // Nothing: until the run is stopped.
  bool dark = false;
  std::optional<Processing> processing;  // Nothing: offset if there is a dark run, else raw.
  Keep keep = Keep::all;
  std::optional<unsigned> gain_stage;  // That an AGIPD is held in for a dark run. Nothing: 0.
  SomeLabels labels;
  PulseRequest pulses;  // Empty: full trains.
  // The percentage of all frames to keep whatever they hold. Nothing: 1 with spots, else 0.
  std::optional<double> also_keep;
  std::optional<std::vector<std::string>> sources;  // Nothing: all that are configured.
  bool may_queue = false;  // While other runs have triggers to come, it begins right after them.
  std::optional<TrainId> first_train;  // For a detector that sends series. Nothing: by the clock.
  std::optional<IntegrationRequest> integration;
  // `processing` and `keep` are the main detector's. These are further ones', by name.
  std::map<std::string, Processing> processing_of;
  std::map<std::string, Keep> keep_of;
};

// What it leaves out stays as it is.
struct RetuneRequest {
  std::optional<double> lit_photons;
  std::optional<double> hit_percent;
  std::vector<Region> regions;  // Each replaces the one of its name.
  std::vector<std::string> dropped_regions;
  std::optional<TrainId> from;  // Nothing: as soon as is safe.
  std::optional<std::uint32_t> min_spots;
  std::optional<std::uint32_t> spot_pixels;
  std::optional<double> spot_sigma;
  std::optional<double> spot_dispersion;
  std::optional<double> spot_d_min;
  std::optional<double> spot_d_max;
  std::optional<double> ice_ring_width;
  std::optional<std::vector<PixelArea>> spot_mask;  // It replaces the whole mask.
};

// The catalog after a recovery.
struct Recovery {
  std::size_t runs = 0;
  RunId newest_run{};  // The highest number that has been used.
};

// Runs and their data, for programs. (For the nodes' health, see status.h.)
//
// Calls block, print nothing, and throw ClientError when they cannot do what was asked. Each makes
// its own connections and sees all that the hall agreed before it began, so a client holds no state
// that could go stale, and may be used from several threads at once.
//
// Given a further detector's view (Config::view_of), the calls on constants and tuning are for it.
class Client {
 public:
  explicit Client(Config config, Watcher watcher = {})
      : config_(std::move(config)), watcher_(std::move(watcher)) {}

  // Waits first for the constants of a dark run that has just ended, if the run would use them.
  [[nodiscard]] Run start_run(const RunRequest& request) const;
  // Ends the triggers of the run that has some to come, if there is one, and of those that are
  // queued behind it. With `run`, only that one's.
  [[nodiscard]] std::optional<Run> stop_run(std::optional<RunId> run = std::nullopt) const;
  // Oldest first, without those that were deleted.
  [[nodiscard]] std::vector<Run> runs() const;
  // The same with their tracks, but with nothing about constants.
  [[nodiscard]] std::vector<RunSummary> runs_with_tracks() const;
  [[nodiscard]] RunSummary summary(RunId run) const;
  // As the first step of a change, it waits for the control nodes only as long as that would.
  [[nodiscard]] RunSummary summary_before_change(RunId run) const;
  // Returns when every train has its verdict, the files are sealed, and a dark run's constants are
  // in use. It rides out a control outage of up to a minute.
  [[nodiscard]] RunSummary wait(RunId run) const;
  // Changes those that are given, and returns the run.
  [[nodiscard]] Run edit_labels(RunId run, const SomeLabels& labels) const;
  // They follow the `number` steps that it has. It is harmless to repeat a call.
  void add_steps(RunId run, std::uint32_t number, const std::vector<ScanStep>& steps) const;
  // Refused until the run has finished. Constants stay for as long as another run needs them.
  void delete_run(RunId run, std::optional<RunUid> uid = std::nullopt) const;

  // The constants that new runs get, if there are any.
  [[nodiscard]] std::optional<ConstantsReport> constants() const;
  // Puts this dark run's constants in use, also if they are poor or old. Returns when the builders
  // have them.
  [[nodiscard]] ConstantsReport use_constants(RunId dark_run) const;
  // Stores the pedestals and gains in this HDF5 file as a dark run, and puts them in use.
  [[nodiscard]] ConstantsReport import_constants(const ImportRequest& request) const;

  // Makes the control nodes restore what they lack from the nodes that are running, without waiting
  // for more. It deletes nothing, and changes nothing if they lack nothing. With `give_up`, runs
  // that an outage has interrupted do not wait for absent storage nodes either.
  [[nodiscard]] Recovery recover(StorageSet without, bool give_up) const;
  // The newest run that the hall would know of then. It changes nothing.
  [[nodiscard]] RunId newest_run_without(StorageSet without) const;

  // The newest, which may not have begun yet.
  [[nodiscard]] Tuning tuning() const;
  [[nodiscard]] Tuning retune(const RetuneRequest& request) const;

  // Gives `sink` each row once: those so far in train order, then with `follow` the rest in the
  // order of decision until the run has them all.
  void ledger(RunId run, bool follow,
              std::function<void(const RunSettings&, std::span<const LedgerRow>)> sink) const;
  // The verdicts so far of each of its further sources.
  [[nodiscard]] std::vector<SourceLedger> source_ledgers(RunId run) const;
  // The run's last rows before train `end`, in train order: those of up to `most` train IDs.
  // It may be a track.
  [[nodiscard]] LedgerRows ledger_before(RunId run, TrainId end, std::uint64_t most) const;

  // Both wait for a run that is draining. Data that is missing is in the report; it is not an
  // error.
  [[nodiscard]] FetchReport fetch(RunId run, const std::filesystem::path& folder,
                                  const FetchOptions& options = {}) const;
  // It refuses a run that has triggers to come. Without `read_all` it is quick, takes the trains
  // so far of any run, and finds data that is missing, but not data that is damaged.
  [[nodiscard]] VerifyReport verify(RunId run, bool read_all = true) const;

  // Has the storage nodes write the run to this absolute path, and returns it when they have. That
  // goes on if the call is cancelled.
  [[nodiscard]] Run export_run(RunId run, const std::filesystem::path& folder) const;
  // Labels the configured folder as this hall's archive. False if it was that already.
  [[nodiscard]] bool init_archive() const;

 private:
  Config config_;
  Watcher watcher_;
};

// Throws ClientError if there is none.
const SourceSpec& source_named(const Config& config, std::string_view name);

}  // namespace trainline
