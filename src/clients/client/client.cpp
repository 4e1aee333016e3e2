#include "client/client.h"
#include "catalog/run_queue.h"
#include "client/operator_rank.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "catalog/constants_coverage.h"
#include "catalog/dark_runs.h"
#include "client/constants/constants_control.h"
#include "client/constants/constants_import.h"
#include "client/fetch/fetch.h"
#include "client/nodes/membership.h"
#include "client/runs/binning_choice.h"
#include "client/runs/copy_wait.h"
#include "client/runs/export_control.h"
#include "client/runs/label_control.h"
#include "client/runs/ledger_feed.h"
#include "client/runs/retune.h"
#include "client/runs/run_control.h"
#include "client/runs/run_facts.h"
#include "client/runs/run_wait.h"
#include "client/runs/track_steps.h"
#include "client/verify/verify.h"
#include "config/addresses.h"
#include "config/folders.h"
#include "config/geometry_file.h"
#include "config/load.h"
#include "config/spelling.h"
#include "files/folders/archive_label.h"
#include "files/folders/manifest.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

// How long a call waits for control nodes that can answer, before it is refused.
constexpr Duration kChangePatience = 3s;  // A start that came much later would be a surprise.
constexpr Duration kReadPatience = 8s;
constexpr Duration kWaitPatience = 30s;
// How long it waits for the storage nodes that are up to be linked.
constexpr Duration kReadLinkPatience = 250ms;  // A read that fails is repeated anyway.
constexpr Duration kAuditLinkPatience = 2s;
constexpr unsigned kMostImportTries = kMaxModules;  // In case all are imported at once.

// One call's session on real sockets.
class Call {
 public:
  enum class Reach : std::uint8_t { control, storage_too };

  Call(const Config& config, const Watcher& watcher, Reach reach = Reach::control)
      : host_(config, SocketHost::new_client(),
              {.dial =
                   [reach](NodeId peer) {
                     return peer.role == Role::control ||
                            (peer.role == Role::storage && reach == Reach::storage_too);
                   },
               .on_dial_failed =
                   [this](NodeId peer, const std::string& cause) {
                     session.on_dial_failed(peer, cause);
                   }}),
        session(host_, host_.config(), watcher) {}

  void perform(std::vector<Session::Step> steps) {
    session.perform(std::move(steps), [this] { host_.stop(); });
    host_.run(session);
  }
  // For a call whose outcome must not be forgotten.
  void perform_for_good(std::vector<Session::Step> steps) {
    steps.push_back(copied_step(session));
    perform(std::move(steps));
  }

 private:
  SocketHost host_;

 public:
  Session session;
};

// Goes before a step that may say that the run has been deleted.
Session::Step deletion_copied_step(Session& session, RunId run) {
  return [&session, run,
          copied = copied_step(session, fmt::format("run {} has been deleted", raw(run)))] {
    return !session.catalog().deleted_runs().contains(run) || copied();
  };
}

void require_no_track(RunId run) {
  if (!is_track(run)) return;
  throw ClientError(ClientError::Kind::failed, fmt::format("there is no run {}", raw(run)));
}

RunSummary with_its_tracks(const Session& session, const Run& run) {
  RunSummary summary{run};
  for (const RunId id : track_ids(run)) summary.tracks.push_back(session.run(id));
  return summary;
}

RunSummary summarise(const Session& session, RunId id) {
  const Run& run = session.run(id);
  RunSummary summary = with_its_tracks(session, run);
  for (const Run& track : summary.tracks) {
    if (is_detector_track(track)) summary.detectors.push_back(summarise(session, track.id));
  }
  const Run* dark = run.settings.dark ? &run : session.catalog().find(run.settings.dark_run);
  if (dark == nullptr || !dark->has_constants()) return summary;
  summary.constants = report_constants(session.catalog(), *dark);
  if (!run.settings.dark) summary.why_gains_misfit = why_gains_misfit(*dark, run.settings);
  return summary;
}

RunSummary read_summary(const Config& config, const Watcher& watcher, RunId run,
                        Duration patience) {
  require_no_track(run);
  Call call(config, watcher);
  call.perform({call.session.sync(patience), deletion_copied_step(call.session, run)});
  return summarise(call.session, run);
}

// The run or its track, whichever is of the configuration's detector.
RunId part_of_run(const Config& config, const Watcher& watcher, RunId run) {
  Call call(config, watcher);
  call.perform({call.session.sync(kChangePatience)});
  const Catalog& catalog = call.session.catalog();
  if (const Run* part =
          part_for(catalog, call.session.run(run).id, config.detector.shape.detector)) {
    return part->id;
  }
  throw ClientError(ClientError::Kind::bad_request,
                    fmt::format("run {} has nothing of {}", raw(run), config.detector.name));
}

void require_sense(const RunRequest& request, const Shape& shape) {
  const auto refuse = [](const char* cause) {
    throw ClientError(ClientError::Kind::bad_request, cause);
  };
  if (request.trains == 0U) refuse("a run needs at least one train");
  if (request.gain_stage && (!request.dark || shape.gain_stages != GainStages::agipd)) {
    refuse("only the dark run of an AGIPD is told its gain stage");
  }
  if (request.gain_stage >= shape.stages()) refuse("the gain stages are 0, 1 and 2");
  if (const std::string flaw = request.pulses.flaw(shape.frames); !flaw.empty()) {
    refuse(flaw.c_str());
  }
  if (const std::optional<double> share = request.also_keep) {
    if (request.keep == Keep::all) refuse("a run that keeps all frames cannot also keep a share");
    if (!(*share == 0 || (*share >= 0.0001 && *share <= 100))) {
      refuse("the share to also keep must be 0, or from 0.0001 to 100 percent");
    }
  }
  if (request.keep == Keep::none && !request.integration) {
    refuse("a run that keeps no frames must integrate, or it would store nothing");
  }
  if (!request.dark) return;
  if (request.integration) refuse("a dark run has no photons to integrate");
  if (request.processing.value_or(Processing::raw) != Processing::raw) {
    refuse("a dark run is stored raw, because the offsets are computed from it");
  }
  if (request.keep != Keep::all) refuse("a dark run has no hits, so it keeps all its frames");
}

// A console or a notebook may have read its file long ago.
Config present_config(const Config& config) try {
  std::error_code unreadable;
  const bool can_reread = std::filesystem::is_regular_file(config.file, unreadable);
  Config present = can_reread ? load_config(config.file) : config;
  // An empty file is valid, but it describes the default hall and not this one.
  const bool is_blank = !present.geometry && present.detector.shape == Shape{};
  if (is_blank && (config.detector.shape != Shape{} ||
                   (config.geometry && std::filesystem::is_empty(config.file, unreadable)))) {
    throw ConfigError(
        fmt::format("{} does not describe this hall now; if it is being saved, try again",
                    config.file.string()));
  }
  present.geometry = with_file_read(present.geometry, present.detector.shape);
  return present;
} catch (const ConfigError& error) {
  throw ClientError(ClientError::Kind::bad_request, error.what());
}

template <class Choice>
std::optional<Choice> choice_for(const std::map<std::string, Choice>& choices,
                                 const std::string& name) {
  const auto found = choices.find(name);
  return found == choices.end() ? std::nullopt : std::optional(found->second);
}

// A dark run is of all that take constants, unless it is told otherwise.
void choose_detectors(const Config& config, const RunRequest& request, StartRequest& start) {
  for (const FurtherDetector& further : config.further) {
    const std::string& name = further.detector.name;
    const Shape& shape = further.detector.shape;
    if (request.sources ? std::ranges::count(*request.sources, name) == 0
                        : request.dark && !shape.takes_constants()) {
      start.left_out.push_back(name);
      continue;
    }
    const RunRequest own{.dark = request.dark,
                         .processing = choice_for(request.processing_of, name),
                         .keep = choice_for(request.keep_of, name).value_or(Keep::all)};
    require_sense(own, shape);
    start.detectors.push_back({name, own.processing, own.keep,
                               with_file_read(further.geometry, shape),
                               per_million_of(own.keep == Keep::spots ? 1 : 0), further.required});
  }
  const auto require_chosen = [&](const std::string& name) {
    if (std::ranges::count(start.detectors, name, &DetectorRequest::name) != 0) return;
    throw ClientError(ClientError::Kind::bad_request,
                      fmt::format(R"(the run has no further detector "{}")", name));
  };
  std::ranges::for_each(request.processing_of | std::views::keys, require_chosen);
  std::ranges::for_each(request.keep_of | std::views::keys, require_chosen);
}

// A dark run has no program's data, unless it is told otherwise.
void choose_sources(const Config& config, const RunRequest& request, StartRequest& start) {
  for (const std::string& name : request.sources.value_or(std::vector<std::string>{})) {
    if (!config.number_of(name)) source_named(config, name);
  }
  choose_detectors(config, request, start);
  for (const SourceSpec& source : config.sources) {
    if (request.sources ? std::ranges::count(*request.sources, source.name) != 0 : !request.dark) {
      start.sources.push_back(source);
    } else {
      start.left_out.push_back(source.name);
    }
  }
}

// Without its symbolic links, as far as this machine may see them.
std::filesystem::path resolved(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path found = std::filesystem::weakly_canonical(path, error);
  return error ? path : found;
}

[[noreturn]] void refuse_folder(const std::filesystem::path& folder, std::string_view fault) {
  throw ClientError(ClientError::Kind::bad_request,
                    fmt::format("{} {}; choose another folder", folder.string(), fault));
}

void require_free_folder(const Config& config, RunId run, const std::filesystem::path& folder) {
  const auto whole = (std::filesystem::absolute(folder) / "").lexically_normal().parent_path();
  for (const auto& name : {whole, resolved(whole)}) {
    if (const auto fault = fault_of_export(config, run, name)) refuse_folder(folder, *fault);
  }
}

// Anything else there would keep the exporters from a run's folder. This machine may have the
// archive at another path than the storage nodes, so it is also known by its label.
void require_whole_run_if_in_archive(const Config& config, const std::filesystem::path& folder) {
  const std::filesystem::path real = resolved(std::filesystem::absolute(folder) / ".") / "";
  const auto is_in_archive = [&](const std::filesystem::path& name) {
    const std::filesystem::path parent = name.parent_path().parent_path();
    return parent == config.archive.dir || is_an_archive(parent);
  };
  if (!is_an_archive(real) && !is_in_archive(real) &&
      !is_in_archive((std::filesystem::absolute(folder) / "").lexically_normal())) {
    return;
  }
  if (const auto manifest = read_manifest(real); !manifest || !manifest->has_been_complete) {
    refuse_folder(folder, "belongs to an archive, where a fetch may only renew an archived run");
  }
}

}  // namespace

const SourceSpec& source_named(const Config& config, std::string_view name) {
  std::vector<std::string> names;
  for (const SourceSpec& source : config.sources) {
    if (source.name == name) return source;
    names.push_back(source.name);
  }
  throw ClientError(ClientError::Kind::bad_request,
                    fmt::format(R"({} has no source "{}"{})", config.file.string(), name,
                                did_you_mean(name, names)));
}

Run Client::start_run(const RunRequest& request) const {
  require_sense(request, config_.detector.shape);
  const Config present = present_config(config_);
  const double also_keep = request.also_keep.value_or(request.keep == Keep::spots ? 1 : 0);
  StartRequest start{.trains = request.trains,
                     .dark = request.dark,
                     .processing = request.processing,
                     .keep = request.keep,
                     .recorded_devices = recording_fingerprint(config_.devices),
                     .dark_stage = static_cast<std::uint8_t>(request.gain_stage.value_or(0)),
                     .geometry = present.geometry,
                     .labels = checked(request.labels.applied_to({})),
                     .pulses = request.pulses,
                     .audited_per_million = per_million_of(also_keep),
                     .may_queue = request.may_queue,
                     .first_train = request.first_train};
  if (request.integration) start.integration = choose_binning(present, *request.integration);
  if (start.goes_by_photons()) require_same_processing(present);
  choose_sources(present, request, start);
  Call call(config_, watcher_);
  Session& session = call.session;
  RunId started{};
  call.perform_for_good({session.sync(kChangePatience), await_constants_step(session, start),
                         start_step(session, start, started)});
  return session.run(started);
}

std::optional<Run> Client::stop_run(std::optional<RunId> run) const {
  Call call(config_, watcher_);
  Session& session = call.session;
  RunId stopped{};
  call.perform_for_good({session.sync(kChangePatience), stop_step(session, run, stopped),
                         session.catch_up(kReadPatience)});
  if (stopped == RunId{}) return std::nullopt;
  return run ? session.run(stopped)
             : head_of_stopped_queue(session.catalog(), session.run(stopped));
}

std::optional<ConstantsReport> Client::constants() const {
  Call call(config_, watcher_);
  call.perform({call.session.sync(kReadPatience)});
  const Catalog& catalog = call.session.catalog();
  const Run* dark = dark_in_use(catalog, config_.detector.shape);
  return dark == nullptr ? std::nullopt : std::optional(report_constants(catalog, *dark));
}

ConstantsReport Client::use_constants(RunId dark_run) const {
  require_operator(config_);
  if (config_.detector_number != 0) dark_run = part_of_run(config_, watcher_, dark_run);
  Call call(config_, watcher_);
  Session& session = call.session;
  call.perform_for_good({session.sync(kChangePatience), use_constants_step(session, dark_run),
                         constants_in_use_step(session, dark_run)});
  return report_constants(session.catalog(), session.run(dark_run));
}

ConstantsReport Client::import_constants(const ImportRequest& request) const {
  require_operator(config_);
  if (!config_.detector.shape.takes_constants()) {
    throw ClientError(ClientError::Kind::bad_request,
                      "only uint16 pixels that are not photon counts take constants");
  }
  for (unsigned tries = 1;; ++tries) {
    auto files = read_files_to_import(config_, request);
    RenewedModules modules;
    RunId run{};
    try {
      Call call(config_, watcher_, Call::Reach::storage_too);
      Session& session = call.session;
      call.perform_for_good(
          {session.sync(kChangePatience), session.link_storage(kAuditLinkPatience),
           await_constants_step(session, {}), renewal_step(session, std::move(files), modules),
           import_step(session, modules, run)});
    } catch (const RenewalOvertaken&) {
      if (run != RunId{}) delete_run(run);
      if (tries == kMostImportTries) throw;
      continue;
    }
    return wait(run).constants.value();
  }
}

RunId Client::newest_run_without(StorageSet without) const {
  require_operator(config_);
  Call call(config_, watcher_);
  RunId newest{};
  call.perform({recover_step(call.session, {.without = without, .only_asks = true}, newest)});
  return newest;
}

Recovery Client::recover(StorageSet without, bool give_up) const {
  require_operator(config_);
  Call call(config_, watcher_);
  RunId unused{};
  call.perform({recover_step(call.session, {.without = without}, unused)});
  Call afterwards(config_, watcher_);
  std::vector<Session::Step> steps{afterwards.session.sync(kReadPatience)};
  if (give_up) steps.push_back(give_up_step(afterwards.session));
  afterwards.perform_for_good(std::move(steps));
  const Catalog& catalog = afterwards.session.catalog();
  const auto is_kept = [](const auto& entry) {
    return !entry.second.deleted && !is_track(entry.first);
  };
  return {static_cast<std::size_t>(std::ranges::count_if(catalog.runs(), is_kept)),
          catalog.newest_run()};
}

Tuning Client::tuning() const {
  Call call(config_, watcher_);
  call.perform({call.session.sync(kReadPatience)});
  return call.session.catalog().newest_tuning(config_.detector.shape.detector);
}

Tuning Client::retune(const RetuneRequest& request) const {
  require_operator(config_);
  Call call(config_, watcher_);
  Tuning made;
  call.perform_for_good(
      {call.session.sync(kChangePatience), builders_in_reach_step(call.session, request.from),
       retune_step(call.session, request, made), builders_retuned_step(call.session, made)});
  return made;
}

std::vector<Run> Client::runs() const {
  std::vector<Run> runs;
  for (RunSummary& summary : runs_with_tracks()) runs.push_back(std::move(summary.run));
  return runs;
}

std::vector<RunSummary> Client::runs_with_tracks() const {
  Call call(config_, watcher_);
  call.perform({call.session.sync(kReadPatience)});
  std::vector<RunSummary> runs;
  for (const auto& [id, run] : call.session.catalog().runs()) {
    if (!run.deleted && !is_track(id)) runs.push_back(with_its_tracks(call.session, run));
  }
  return runs;
}

RunSummary Client::summary(RunId run) const {
  return read_summary(config_, watcher_, run, kReadPatience);
}

RunSummary Client::summary_before_change(RunId run) const {
  return read_summary(config_, watcher_, run, kChangePatience);
}

RunSummary Client::wait(RunId run) const {
  require_no_track(run);
  Call call(config_, watcher_);
  Session& session = call.session;
  const auto finish = [&](RunId id) { return finish_step(session, id); };
  const auto gathered = [&](RunId id) { return gathered_step(session, id); };
  const auto end_copied = [&](RunId id) { return end_copied_step(session, id); };
  call.perform(
      {session.sync(kWaitPatience), finish(run), for_each_track(session, run, finish),
       constants_in_use_step(session, run),
       for_each_track(session, run, std::bind_front(constants_in_use_step, std::ref(session))),
       gathered(run), for_each_track(session, run, gathered), end_copied(run),
       for_each_track(session, run, end_copied)});
  return summarise(session, run);
}

Run Client::edit_labels(RunId run, const SomeLabels& labels) const {
  require_no_track(run);
  require_operator(config_);
  Call call(config_, watcher_);
  call.perform_for_good(
      {call.session.sync(kChangePatience), edit_labels_step(call.session, run, labels)});
  return call.session.run(run);
}

void Client::add_steps(RunId run, std::uint32_t number, const std::vector<ScanStep>& steps) const {
  require_no_track(run);
  require_operator(config_);
  Call call(config_, watcher_);
  call.perform_for_good(
      {call.session.sync(kChangePatience), add_steps_step(call.session, {run, {}, number, steps})});
}

void Client::delete_run(RunId run, std::optional<RunUid> uid) const {
  require_no_track(run);
  require_operator(config_);
  Call call(config_, watcher_);
  Session& session = call.session;
  call.perform_for_good({session.sync(kChangePatience), deletion_copied_step(session, run),
                         delete_step(session, run, uid)});
}

void Client::ledger(RunId run, bool follow, LedgerSink sink) const {
  require_no_track(run);
  Call call(config_, watcher_, Call::Reach::storage_too);
  Session& session = call.session;
  call.perform({session.sync(follow ? kWaitPatience : kReadPatience),
                Session::make_step<LedgerFeed>(session, run, follow, std::move(sink))});
}

std::vector<SourceLedger> Client::source_ledgers(RunId run) const {
  require_no_track(run);
  std::vector<SourceLedger> ledgers;
  Call call(config_, watcher_, Call::Reach::storage_too);
  Session& session = call.session;
  call.perform({session.sync(kReadPatience), for_each_track(session, run, [&](RunId id) {
                  return source_ledger_step(session, id, ledgers);
                })});
  return ledgers;
}

LedgerRows Client::ledger_before(RunId run, TrainId end, std::uint64_t most) const {
  LedgerRows rows;
  Call call(config_, watcher_, Call::Reach::storage_too);
  Session& session = call.session;
  call.perform({session.sync(kReadPatience), ledger_before_step(session, run, end, most, rows)});
  return rows;
}

FetchReport Client::fetch(RunId run, const std::filesystem::path& folder,
                          const FetchOptions& options) const {
  require_no_track(run);
  require_free_folder(config_, run, folder);
  require_whole_run_if_in_archive(config_, folder);
  FetchReport report;
  Call call(config_, watcher_, Call::Reach::storage_too);
  Session& session = call.session;
  session.mirror().take_values_of(run);
  try {
    call.perform({session.sync(kReadPatience), session.link_storage(kReadLinkPatience),
                  fetch_step(session, run, folder, options, report)});
  } catch (const ClientError&) {
    throw;
  } catch (const ConfigError&) {
    throw;
  } catch (const std::runtime_error& error) {  // Of the folder.
    throw ClientError(ClientError::Kind::failed, error.what());
  }
  return report;
}

Run Client::export_run(RunId run, const std::filesystem::path& folder) const {
  require_no_track(run);
  require_operator(config_);
  require_free_folder(config_, run, folder);
  Call call(config_, watcher_);
  call.perform_for_good({call.session.sync(kReadPatience), export_step(call.session, run, folder)});
  return call.session.run(run);
}

bool Client::init_archive() const {
  require_operator(config_);
  // Loading the configuration has compared the names alone, which symbolic links can disguise.
  HallConfig real = config_.hall;
  real.data_dir = resolved(real.data_dir);
  std::ranges::transform(real.disks, real.disks.begin(), resolved);
  const std::filesystem::path dir = resolved(config_.archive.dir);
  if (const auto fault = fault_of_archive(real, dir)) {
    throw ClientError(ClientError::Kind::bad_request,
                      fmt::format("archive.dir leads to {}, which {}", dir.string(), *fault));
  }
  Call call(config_, watcher_);
  call.perform({call.session.sync(kReadPatience)});
  return label_archive(config_.archive.dir, call.session.catalog().hall(),
                       ArchiveId{call.session.host().random() | 1U});
}

VerifyReport Client::verify(RunId run, bool read_all) const {
  require_no_track(run);
  VerifyReport report;
  Call call(config_, watcher_, Call::Reach::storage_too);
  Session& session = call.session;
  const Session::Step ended = read_all ? drain_step(session, run) : [] { return true; };
  call.perform({session.sync(kReadPatience), ended, session.link_storage(kAuditLinkPatience),
                verify_step(session, run, read_all, report),
                for_each_track(session, run, [&](RunId id) {
                  return verify_track_step(session, id, read_all, report);
                })});
  return report;
}

}  // namespace trainline
