#include "client/runs/run_json.h"

#include <nlohmann/json.hpp>

#include "catalog/damage.h"
#include "catalog/end_cause.h"
#include "catalog/exports.h"
#include "catalog/required.h"
#include "catalog/unverified.h"
#include "client/runs/run_facts.h"
#include "client/runs/whole_run.h"

namespace trainline {

using Json = nlohmann::ordered_json;

double unix_seconds(WallTime time) {
  return static_cast<double>(time.time_since_epoch() / 1us) / 1e6;
}

std::string_view reason_text(Reason reason) {
  return reason == Reason::none ? "no reason was recorded" : explain(reason);
}

std::string reason_text(const LedgerRow& row) {
  return row.detail.empty() ? std::string(reason_text(row.reason)) : explain(row);
}

Json run_json(const Run& run, std::span<const Run> tracks) {
  const RunSettings& settings = run.settings;
  const RunLabels& labels = settings.labels;
  const Export* copy = foremost_export(run);
  const Damage damage = damage_of(run);
  const auto listed = [&](std::uint16_t Pulse::*number) {
    std::vector<std::uint16_t> numbers;
    for (const Pulse& pulse : settings.pulses) numbers.push_back(pulse.*number);
    return numbers.empty() ? Json() : Json(pulse_list_text(numbers));
  };
  return {
      {"run", run_number(run.id)},
      {"first_train", raw(run.first)},
      {"last_train", run.last ? Json(raw(*run.last)) : Json()},
      {"train_id_step", run.step()},
      {"identified_by", name_of(settings.identified_by)},
      {"checked_by", name_of(settings.checked_by)},
      {"unverified", has_unverified_trains(settings)},
      {"first_trigger_at", unix_seconds(settings.beat.trigger_of(run.first))},
      {"processing", processing_name(settings.processing)},
      {"keep", keep_name(settings.keep)},
      {"also_keep", settings.audited_percent()},
      {"integration", settings.integration ? Json{{"q_min", settings.integration->q_min},
                                                  {"q_max", settings.integration->q_max},
                                                  {"bins", settings.integration->bins}}
                                           : Json()},
      {"frames_per_train", settings.frames()},
      {"pulses", listed(&Pulse::id)},
      {"cells", listed(&Pulse::cell)},
      {"dark", settings.dark},
      {"dark_run", settings.needs_constants() ? Json(run_number(settings.dark_run)) : Json()},
      {"state", state_name(state_of(run, tracks, std::chrono::system_clock::now()))},
      {"interrupted", run.end_cause == EndCause::hall_down},
      {"end_cause", text_of(run.end_cause).name},
      {"end_label", text_of(run.end_cause).label},
      {"complete", tally_with_required(run).complete},
      {"partial", tally_with_required(run).partial},
      {"lost", run.tally.lost},
      {"damaged", is_damaged(run, tracks)},
      {"damaged_trains", damage.trains},
      {"stored_bytes", run.stored_bytes},
      {"archived", is_archived(run, tracks)},
      {"archive_dir", copy == nullptr ? Json() : Json(copy->folder)},
      {"archived_trains", copy == nullptr ? 0 : listed_trains(run, *copy)},
      {"freed_trains", freed_trains(run)},
      {"measured_frames", run.harvest.frames},
      {"hits", run.harvest.hits},
      {"clipped", run.harvest.clipped},
      {"shed_frames", run.harvest.shed_frames},
      {"filtered_by_older_tuning", run.filtered_by_older_tuning},
      {"sample", labels.sample.empty() ? Json() : Json(labels.sample)},
      {"proposal", labels.proposal == 0 ? Json() : Json(labels.proposal)},
      {"comment", labels.comment.empty() ? Json() : Json(labels.comment)},
      {"metadata", Json::parse(metadata_json(labels))},
  };
}

}  // namespace trainline
