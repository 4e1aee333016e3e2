#include <fmt/core.h>
#include <pybind11/functional.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "catalog/trigger_time.h"
#include "catalog/unverified.h"
#include "client/client.h"
#include "client/nodes/hall_clock.h"
#include "client/runs/phase_report.h"
#include "client/runs/run_facts.h"
#include "client/runs/source_ledger.h"
#include "client/runs/whole_run.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "python/steps.h"

namespace py = pybind11;
#include "catalog/required.h"

namespace trainline::python {
namespace {

// A client whose long calls end on Ctrl-C, or when `cancelled` says so.
Client interruptible(const Config& config, std::function<bool()> cancelled = {}) {
  return Client(config, {.cancelled = [cancelled = std::move(cancelled)] {
                  const WithoutGil::Interlude acquire;
                  return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0 ||
                         (cancelled && cancelled());
                }});
}

RunSummary start(const Config& config, std::optional<std::uint64_t> trains, bool dark,
                 const std::optional<std::string>& processing, const std::string& keep,
                 const SomeLabels& labels, std::vector<std::uint16_t> pulses,
                 std::vector<std::uint16_t> cells, std::optional<double> also_keep,
                 std::optional<std::vector<std::string>> sources, bool queue,
                 std::optional<std::uint64_t> first_train, bool integrate,
                 std::optional<std::pair<double, double>> q_range,
                 std::optional<std::uint32_t> q_bins) {
  RunRequest request{.trains = trains,
                     .dark = dark,
                     .keep = keep_named(keep),
                     .labels = labels,
                     .pulses = {std::move(pulses), std::move(cells)},
                     .also_keep = also_keep,
                     .sources = std::move(sources),
                     .may_queue = queue};
  if (integrate) request.integration = {.bins = q_bins};
  if (integrate && q_range) request.integration = {q_range->first, q_range->second, q_bins};
  if (first_train) request.first_train = TrainId{*first_train};
  if (processing) request.processing = processing_named(*processing);
  return {.run = interruptible(config).start_run(request)};
}

void ledger(const Config& config, std::uint32_t run, bool follow,
            const std::function<void(py::list)>& sink, std::function<bool()> cancelled) {
  const Client client = interruptible(config, std::move(cancelled));
  std::vector<SourceLedger> sources;
  if (!follow && client.summary(RunId{run}).run.settings.required) {
    sources = client.source_ledgers(RunId{run});
  }
  client.ledger(
      RunId{run}, follow, [&](const RunSettings& settings, std::span<const LedgerRow> found) {
        const WithoutGil::Interlude acquire;
        py::list rows;
        for (const LedgerRow& own : found) {
          const LedgerRow entry = with_required(own, sources);
          const ModuleSet missing = ModuleSet::first(settings.shape.modules) - entry.good();
          rows.append(py::make_tuple(
              raw(entry.train), outcome_name(entry), py::tuple(py::cast(missing.members())),
              explain(entry), entry.saved() ? entry.frames : 0,
              to_seconds(trigger_time(settings, entry)), to_seconds(entry.decided_at)));
        }
        sink(rows);
      });
}

std::pair<std::vector<std::string>, std::vector<std::string>> fetch(
    const Config& config, std::uint32_t run, const std::filesystem::path& folder, bool follow,
    std::optional<std::pair<std::uint64_t, std::uint64_t>> trains,
    const std::optional<std::vector<unsigned>>& modules, bool as_photons) {
  FetchOptions options{.follow = follow, .as_photons = as_photons};
  if (trains) options.trains.emplace(TrainId{trains->first}, TrainId{trains->second});
  if (modules) {
    ModuleSet& chosen = options.modules.emplace();
    for (const unsigned module : *modules) chosen.insert(module);
  }
  FetchReport report = interruptible(config).fetch(RunId{run}, folder, options);
  if (report.more_to_come) {
    report.notes.push_back(fmt::format(
        "Run {} is still recording. Fetch it again for the rest, or use follow=True.", run));
  }
  return {report.losses, report.notes};
}

void add_steps(
    const Config& config, std::uint32_t run, std::uint32_t number,
    const std::vector<std::tuple<std::uint64_t, std::uint64_t, std::map<std::string, double>>>&
        given) {
  std::vector<ScanStep> steps;
  steps.reserve(given.size());
  for (const auto& [first, trains, positions] : given)
    steps.push_back({TrainId{first}, trains, positions});
  interruptible(config).add_steps(RunId{run}, number, steps);
}

using SourceRow = std::tuple<std::uint64_t, std::string_view, std::string_view>;

std::map<std::string, std::vector<SourceRow>> source_ledgers(const Config& config,
                                                             std::uint32_t run) {
  std::map<std::string, std::vector<SourceRow>> all;
  for (const SourceLedger& ledger : interruptible(config).source_ledgers(RunId{run})) {
    std::vector<SourceRow>& rows = all[ledger.name()];
    for (const TrainId train : ledger.decided()) {
      const SourceLedger::Row row = ledger.row(train);
      rows.emplace_back(raw(train), row.outcome, row.reason);
    }
  }
  return all;
}

std::optional<std::pair<double, double>> clock_ahead(const Config& config) {
  const auto ahead = hall_clock_ahead(config);
  return ahead ? std::optional(std::pair(ahead->least, ahead->most)) : std::nullopt;
}

py::tuple fields(const RunSummary& summary) {
  const Run& run = summary.run;
  const auto or_none = []<class T>(const T& label) {
    return label == T{} ? std::nullopt : std::optional(label);
  };
  const auto listed = [&](std::uint16_t Pulse::*number) -> py::object {
    py::list numbers;
    for (const Pulse& pulse : run.settings.pulses) numbers.append(pulse.*number);
    if (numbers.empty()) return py::none();
    return py::tuple(numbers);
  };
  const RunLabels& labels = run.settings.labels;
  return py::make_tuple(
      raw(run.id), raw(run.first), run.last ? py::cast(raw(*run.last)) : py::none(),
      processing_name(run.settings.processing), run.settings.dark,
      state_name(state_of(run, summary.tracks, std::chrono::system_clock::now())),
      tally_with_required(run).complete, tally_with_required(run).partial, run.tally.lost,
      run.step(), or_none(labels.sample), or_none(labels.proposal), or_none(labels.comment),
      listed(&Pulse::id), listed(&Pulse::cell), to_seconds(run.settings.beat.trigger_of(run.first)),
      run.harvest.hits, run.stored_bytes, has_unverified_trains(run.settings),
      py::module_::import("json").attr("loads")(metadata_json(labels)));
}

}  // namespace

void bind_runs(py::module_& module) {
  const py::call_guard<WithoutGil> unlocked;
  using Id = std::uint32_t;
  py::class_<RunSummary>(module, "Run")
      .def("fields", fields)
      .def("timing",
           [](const RunSummary& summary) {
             const RunSettings& settings = summary.run.settings;
             return std::pair(to_seconds(settings.beat.period), settings.has_own_ids());
           })
      .def("steps", [](const RunSummary& summary) { return fields_of(steps_of(summary.run)); })
      .def("phases", [](const RunSummary& summary) {
        return std::pair(phases_json(summary.run).dump(), delay_warnings(summary.run));
      });
  using Text = std::optional<std::string>;
  py::class_<SomeLabels>(module, "Labels")
      .def(py::init<Text, std::optional<std::uint32_t>, Text, std::map<std::string, std::string>>())
      .def("match", [](const SomeLabels& labels, const RunSummary& summary) {
        return labels.match(summary.run.settings.labels);
      });
  module.def("start_run", start, unlocked)
      .def(
          "edit_labels",
          [](const Config& config, Id run, const SomeLabels& labels) {
            return RunSummary{.run = interruptible(config).edit_labels(RunId{run}, labels)};
          },
          unlocked)
      .def("add_steps", add_steps, unlocked)
      .def("ledger", ledger, unlocked)
      .def("source_ledgers", source_ledgers, unlocked)
      .def("clock_ahead", clock_ahead, unlocked)
      .def(
          "stop_run",
          [](const Config& config, std::optional<Id> run) {
            const std::optional<Run> stopped =
                interruptible(config).stop_run(run ? std::optional(RunId{*run}) : std::nullopt);
            return stopped ? std::optional(RunSummary{.run = *stopped}) : std::nullopt;
          },
          unlocked)
      .def(
          "runs", [](const Config& config) { return interruptible(config).runs_with_tracks(); },
          unlocked)
      .def(
          "run",
          [](const Config& config, Id run) { return interruptible(config).summary(RunId{run}); },
          unlocked)
      .def(
          "wait",
          [](const Config& config, Id run) { return interruptible(config).wait(RunId{run}); },
          unlocked)
      .def("fetch", fetch, unlocked)
      .def(
          "export",
          [](const Config& config, Id run, const std::filesystem::path& folder) {
            return RunSummary{.run = interruptible(config).export_run(RunId{run}, folder)};
          },
          unlocked)
      .def(
          "verify",
          [](const Config& config, Id run) {
            return interruptible(config).verify(RunId{run}).problems;
          },
          unlocked);
}

}  // namespace trainline::python
