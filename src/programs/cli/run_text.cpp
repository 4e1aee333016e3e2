#include "cli/run_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "catalog/end_cause.h"
#include "catalog/exports.h"
#include "catalog/required.h"
#include "catalog/tracks.h"
#include "catalog/unverified.h"
#include "cli/constants_text.h"
#include "cli/step_text.h"
#include "cli/terminal.h"
#include "client/runs/damage_report.h"
#include "client/runs/phase_report.h"
#include "client/runs/run_facts.h"
#include "client/runs/tuning_json.h"
#include "client/runs/whole_run.h"

namespace trainline::cli {
namespace {

std::string end_label(const Run& run) {
  const std::string_view label = text_of(run.end_cause).label;
  return label.empty() ? "" : fmt::format(", {}", label);
}

using Json = nlohmann::ordered_json;

WallTime first_trigger(const Run& run) { return run.settings.beat.trigger_of(run.first); }

// What the saved fragments measured as they left the detector.
double raw_bytes(const Run& run) {
  const Shape& shape = run.settings.shape;
  std::uint64_t fragments = (run.tally.complete + run.tally.partial) * shape.modules;
  for (const std::uint64_t missing : run.missing_by_module) fragments -= missing;
  return static_cast<double>(fragments) * static_cast<double>(run.settings.fragment_bytes());
}

std::string processing_text(const RunSettings& settings) {
  std::string text(processing_name(settings.processing));
  if (settings.imported) return "imported constants";
  if (settings.dark) text += ", dark run";
  if (settings.needs_constants()) {
    text += fmt::format(", with the constants of run {}", run_number(settings.dark_run));
  }
  if (settings.keep == Keep::hits) text += ", hits only";
  if (settings.keep == Keep::spots) text += ", frames with spots";
  if (settings.integration) text += fmt::format(", I(q) in {} bins", settings.integration->bins);
  if (settings.keep == Keep::none) text += ", no frames";
  if (settings.audited_per_million != 0) {
    text += fmt::format(", and {:g}% of all", settings.audited_percent());
  }
  if (!settings.pulses.empty()) text += ", " + count_text(settings.pulses.size(), "pulse");
  return text;
}

std::string trains_text(const Run& run) {
  const std::optional<std::uint64_t> count = train_count(run);
  if (!count && run.settings.is_armed())
    return fmt::format("one series, as trains from {}", raw(run.first));
  if (!count) return fmt::format("trains from {} until it is stopped", raw(run.first));
  if (*count == 0) return "no trains";
  return fmt::format("{} ({} to {}) in {}", count_text(*count, "train"), raw(run.first),
                     raw(*run.last), duration_text(run.settings.beat.period * *count));
}

std::vector<std::string> missing_lines(const Run& run) {
  std::map<std::uint64_t, ModuleSet, std::greater<>> by_count;
  for (unsigned module = 0; module < run.missing_by_module.size(); ++module) {
    if (run.missing_by_module[module] != 0) by_count[run.missing_by_module[module]].insert(module);
  }
  std::vector<std::string> lines;
  for (const auto& [count, modules] : by_count) {
    // The catalog does not know whether they were missing in the same trains.
    const bool may_differ = modules.size() > 1 && count != run.tally.partial;
    lines.push_back(fmt::format("{}{} in {}", modules_text(modules), may_differ ? ", each" : "",
                                count_text(count, "partial train")));
  }
  return lines;
}

std::vector<std::string> reason_lines(const Run& run) {
  std::vector<std::string> lines;
  for (const auto& [reason, count] : run.by_reason) {
    lines.push_back(fmt::format("{}: {}", count_text(count, "train"), reason_text(reason)));
  }
  return lines;
}

// A stop may have cut off the trains of the last ones.
std::vector<Tuning> tunings_used(const Run& run) {
  std::vector<Tuning> used = run.tunings;
  std::erase_if(used,
                [&](const Tuning& it) { return it.from > run.first && !run.contains(it.from); });
  return used;
}

std::vector<std::string> hit_lines(const Run& run) {
  const Harvest& harvest = run.harvest;
  if (harvest.frames == 0) return {};
  std::vector lines{
      fmt::format("{} of {} frames ({:.1f}%)", harvest.hits, harvest.frames,
                  100 * static_cast<double>(harvest.hits) / static_cast<double>(harvest.frames))};
  for (const Tuning& tuning : tunings_used(run)) {
    if (const SpotTuning& spots = tuning.spots; run.settings.keep == Keep::spots) {
      lines.push_back(
          fmt::format("from train {}: {} of {}, at sigma {:g} and dispersion {:g}",
                      raw(std::max(tuning.from, run.first)), count_text(spots.min_spots, "spot"),
                      count_text(spots.min_pixels, "pixel"), spots.sigma, spots.dispersion));
      if (!spots.left_out().empty()) lines.back() += ", without " + spots.left_out();
      continue;
    }
    lines.push_back(fmt::format("from train {}: over {:g}% of pixels above {:g} photons",
                                raw(std::max(tuning.from, run.first)), tuning.hit_percent,
                                tuning.lit_photons));
  }
  return lines;
}

// A sentence for each cause.
std::vector<std::string> unknown_values(const Run& run) {
  const Harvest& harvest = run.harvest;
  const std::string fate =
      run.settings.processing == Processing::photons
          ? fmt::format("Their counts are unknown, and are stored as {}.", kUnknownCount)
          : "They are stored without loss, but results may understate them.";
  std::vector<std::string> lines;
  for (const auto& [count, cause] :
       {std::pair(harvest.clipped - harvest.uncalibrated - harvest.invalid,
                  "reached the detector's ceiling or did not fit 16 bits"),
        {harvest.uncalibrated,
         "had no constants for their gain mode, stage, cell or exposure time; see `trainline "
         "constants show`"},
        {harvest.invalid, "came from the detector as invalid words"}}) {
    if (count != 0)
      lines.push_back(fmt::format("{} {}. {}", count_text(count, "value"), cause, fate));
  }
  if (harvest.clipped_for_stages != 0) {
    lines.push_back(
        fmt::format("Stages got {} cut to 32767 ADU, so their results may understate those. The "
                    "stored frames are not affected.",
                    count_text(harvest.clipped_for_stages, "value")));
  }
  if (harvest.doubtful_chips != 0) {
    lines.push_back(
        fmt::format("The common mode of {} could not be told from light, and may be left in their "
                    "{}; results.frames.doubtfulChips names the frames.",
                    count_text(harvest.doubtful_chips, "bright or noisy chip"),
                    run.settings.processing == Processing::photons ? "counts" : "results"));
  }
  return lines;
}

std::vector<std::string> warnings(const RunSummary& summary) {
  const Run& run = summary.run;
  std::vector<std::string> lines;
  if (std::string damage = damage_warning(run); !damage.empty()) lines.push_back(std::move(damage));
  if (const auto why = text_of(run.end_cause).sentence; !why.empty() && !is_track(run.id))
    lines.emplace_back(why);
  if (has_unverified_trains(run.settings)) {
    lines.emplace_back(
        "Its trains are unverified: with neither train IDs nor timestamps, a module that missed a "
        "trigger may have gone unseen.");
  }
  if (run.settings.dark && run.finished() && !run.has_constants()) {
    if (run.settings.imported) {
      lines.emplace_back("The import has not finished, so it gives no constants.");
    } else if (run.tally.lost == run.tally.total()) {
      lines.emplace_back("No train was saved, so this dark run gives no constants.");
    } else {
      lines.emplace_back(
          "This dark run was given up, and gives constants only once all storage nodes are back.");
    }
  }
  for (const auto& [device, trains] : run.silent_devices) {
    lines.push_back(
        fmt::format("{} was silent for {} train(s), or its arrays outgrew the run's files, so its "
                    "values there are unknown.",
                    device, trains));
  }
  std::ranges::copy(delay_warnings(run), std::back_inserter(lines));
  std::ranges::copy(unknown_values(run), std::back_inserter(lines));
  if (run.filtered_by_older_tuning != 0) {
    lines.push_back(
        fmt::format("A retuning came too late for {}, whose hits an older tuning chose.",
                    count_text(run.filtered_by_older_tuning, "train")));
  }
  if (run.harvest.shed_frames != 0) {
    lines.push_back(fmt::format("To make room for hits, the hall shed {} that it could not judge.",
                                count_text(run.harvest.shed_frames, "frame")));
  }
  for (const auto& [stage, trains] : run.harvest.stage_misses) {
    lines.push_back(
        fmt::format("Stage {} has no result for {}.", stage, count_text(trains, "train")));
  }
  if (const std::uint64_t partial = run.tally.partial; partial != 0 && run.harvest.frames != 0) {
    lines.push_back(fmt::format("The hits and intensities of {} are of fewer modules.{}",
                                count_text(partial, "train"),
                                run.settings.judges_frames() && run.harvest.shed_frames == 0
                                    ? " Every frame that might be a hit was kept."
                                    : ""));
  }
  if (!summary.why_gains_misfit.empty()) {
    lines.push_back(
        fmt::format("Its results are not in photons, since {}.", summary.why_gains_misfit));
  }
  if (summary.constants) {
    std::ranges::copy(constants_warnings(*summary.constants, run.settings.dark),
                      std::back_inserter(lines));
  }
  for (const RunSummary& own : summary.detectors) {
    for (const std::string& line : warnings(own)) {
      lines.push_back(fmt::format("{}: {}", own.run.settings.detector_name, line));
    }
  }
  return lines;
}

// Those that it has, by name.
std::vector<std::pair<const char*, std::string>> labels_of(const Run& run) {
  const RunLabels& labels = run.settings.labels;
  std::vector<std::pair<const char*, std::string>> named;
  if (!labels.sample.empty()) named.emplace_back("Sample", labels.sample);
  if (labels.proposal != 0) named.emplace_back("Proposal", fmt::to_string(labels.proposal));
  if (!labels.comment.empty()) named.emplace_back("Comment", labels.comment);
  return named;
}

std::vector<std::string> export_lines(const Run& run, std::span<const Run> tracks) {
  std::vector<std::string> lines;
  for (const Export& copy : run.exports) {
    std::string line =
        copy.state == Export::State::complete
            ? "in " + copy.folder
            : fmt::format("only {} {}, in {}", count_text(listed_trains(run, copy), "train"),
                          copy.state == Export::State::writing ? "so far" : "of them", copy.folder);
    if (copy.state == Export::State::complete && !is_whole(copy, tracks)) {
      line.insert(0, "the frames, but not all sources, ");
    }
    // An export that was ordered into the archive has the folder of the archive's own.
    if (std::ranges::count(lines, line) == 0) lines.push_back(std::move(line));
    for (const std::string& folder : copy.former_folders) {
      lines.push_back(fmt::format("Until the archive moved, it was written to {}", folder));
    }
  }
  if (const std::uint64_t freed = freed_trains(run); freed != 0) {
    lines.push_back(
        fmt::format("The hall has freed the frames of {}.", count_text(freed, "train")));
  }
  return lines;
}

void add_field(std::string& text, std::string_view label, const std::vector<std::string>& lines) {
  for (const std::string& line : lines) {
    text += fmt::format("  {:<12}{}\n", std::exchange(label, ""), line);
  }
}

RunState state_now(const RunSummary& summary) {
  return state_of(summary.run, summary.tracks, std::chrono::system_clock::now());
}

// With the trains that the run had after the track ended early.
std::uint64_t missing_in(const Run& run, const Run& track) {
  if (!is_detector_track(track) || !track.last) return track.tally.lost;
  const std::uint64_t due = track.trains_before(run.last.value_or(run.newest_decided) + 1);
  return track.tally.lost + due - std::min(due, track.trains_before(*track.last + 1));
}

std::vector<std::string> source_lines(const RunSummary& summary) {
  std::vector<std::string> lines;
  const bool awaits_export =
      complete_export(summary.run) != nullptr && !is_archived(summary.run, summary.tracks);
  for (const Run& track : summary.tracks) {
    lines.push_back(fmt::format(
        "{}: {} stored ({}), {}{} missing{}{}{}", source_name_of(track.settings),
        track.tally.complete, bytes_text(static_cast<double>(track.stored_bytes)),
        is_detector_track(track) ? fmt::format("{} partial, ", track.tally.partial) : "",
        missing_in(summary.run, track), track.settings.required ? ", required" : "",
        damage_of(track).exists() ? ", DAMAGED" : "",
        awaits_export && complete_export(track) == nullptr ? ", not archived yet" : ""));
    for (const auto& [reason, count] : track.by_reason) {
      lines.push_back(fmt::format("  {}: {}", count, reason_text(reason)));
    }
    if (!is_detector_track(track)) continue;
    if (const std::uint64_t cut = missing_in(summary.run, track) - track.tally.lost; cut != 0) {
      lines.push_back(fmt::format("  {}: it ended early ({})", cut, text_of(track.end_cause).name));
    }
    lines.push_back("  " + processing_text(track.settings));
    for (const std::string& line : hit_lines(track)) lines.push_back("  hits: " + line);
  }
  return lines;
}

}  // namespace

Json summary_json(const RunSummary& summary) {
  const Run& run = summary.run;
  Json object = run_json(run, summary.tracks);
  object["raw_bytes"] = static_cast<std::uint64_t>(raw_bytes(run));
  object["reasons"] = Json::object();
  for (const auto& [reason, count] : run.by_reason) object["reasons"][reason_text(reason)] = count;
  if (run.lacking_required != 0) {
    object["reasons"][reason_text(Reason::source_missing)] = run.lacking_required;
  }
  object["adu_per_photon"] = run.settings.conversion.adu_per_photon;
  object["uncalibrated"] = run.harvest.uncalibrated;
  object["invalid"] = run.harvest.invalid;
  object["clipped_for_stages"] = run.harvest.clipped_for_stages;
  object["doubtful_chips"] = run.harvest.doubtful_chips;
  object["common_mode"] = run.settings.subtracts_common_mode();
  object["stage_misses"] = run.harvest.stage_misses;
  for (const Tuning& tuning : tunings_used(run)) object["tunings"].push_back(tuning_json(tuning));
  object["missing_by_module"] = run.missing_by_module;
  object["destroyed"] = damage_json(run);
  object["modules_without_dark"] = summary.constants.value_or(ConstantsReport{}).missing.members();
  object["constants"] = summary.constants ? constants_json(*summary.constants) : Json();
  for (const Run& track : summary.tracks) {
    Json& source = object["sources"][source_name_of(track.settings)];
    source = {{"stored", track.tally.complete},
              {"missing", missing_in(run, track)},
              {"stored_bytes", track.stored_bytes},
              {"damaged_trains", damage_of(track).trains},
              {"reasons", Json::object()}};
    for (const auto& [reason, count] : track.by_reason)
      source["reasons"][reason_text(reason)] = count;
    if (track.settings.required) source["required"] = true;
    if (!is_detector_track(track)) continue;
    const Json own = run_json(track);
    for (const char* key : {"partial", "first_train", "last_train", "train_id_step",
                            "identified_by", "unverified", "processing", "keep", "frames_per_train",
                            "dark_run", "end_cause", "measured_frames", "hits", "clipped"}) {
      source[key] = own.at(key);
    }
    source["missing_by_module"] = track.missing_by_module;
  }
  object["steps"] = steps_json(run);
  object["phases"] = phases_json(run);
  object["delays"] = delays_json(run);
  object["warnings"] = warnings(summary);
  return object;
}

std::string started_text(const Run& run) {
  return fmt::format("Run {} {}: {}; {}.\n", raw(run.id), run.was_queued ? "is queued" : "started",
                     trains_text(run), processing_text(run.settings));
}

std::string summary_text(const RunSummary& summary) {
  const Run& run = summary.run;
  std::string text = fmt::format("Run {} {} {}: {}\n", raw(run.id),
                                 state_now(summary) == RunState::finished ? "has" : "is",
                                 state_name(state_now(summary)), trains_text(run));
  for (const auto& [name, value] : labels_of(run)) add_field(text, name, {value});
  add_field(text, "Metadata", metadata_lines(run));
  add_field(text, "Started", {local_time_text(first_trigger(run))});
  add_field(text, "Trains",
            {fmt::format("{} complete, {} partial, {} lost", tally_with_required(run).complete,
                         tally_with_required(run).partial, run.tally.lost)});
  add_field(text, "Steps", step_lines(run));
  std::vector<std::string> reasons = reason_lines(run);
  if (run.lacking_required != 0) {
    reasons.push_back(
        fmt::format("{}: {}", run.lacking_required, reason_text(Reason::source_missing)));
  }
  add_field(text, "Reasons", reasons);
  add_field(text, "Missing", missing_lines(run));
  add_field(text, "Destroyed", damage_lines(run));
  add_field(text, "Processing", {processing_text(run.settings)});
  add_field(text, "Hits", hit_lines(run));
  if (run.stored_bytes != 0) {
    const auto stored = static_cast<double>(run.stored_bytes);
    add_field(text, "Stored",
              {fmt::format("{} from {} read out ({:.2f} to 1), {}", bytes_text(stored),
                           bytes_text(raw_bytes(run)), raw_bytes(run) / stored,
                           run.settings.redundancy ? "plus parity" : "with no redundancy")});
  }
  add_field(text, "Phases", phase_table(run));
  add_field(text, "Sources", source_lines(summary));
  add_field(text, "Archived", export_lines(run, summary.tracks));
  if (summary.constants) add_field(text, "Constants", {constants_text(*summary.constants)});
  add_field(text, "Warning", warnings(summary));
  return text;
}

std::string run_table(const std::vector<RunSummary>& runs) {
  if (runs.empty()) return "There are no runs.\n";
  constexpr std::string_view kRow = "{:>5}  {:<19}  {:<9}  {:>7}  {:>8}  {:>7}  {:>6}  {:>9}  {}\n";
  std::string text = fmt::format(kRow, "RUN", "STARTED", "STATE", "TRAINS", "COMPLETE", "PARTIAL",
                                 "LOST", "STORED", "PROCESSING");
  for (const RunSummary& summary : runs) {
    const Run& run = summary.run;
    const std::optional<std::uint64_t> count = train_count(run);
    text += fmt::format(kRow, raw(run.id), local_time_text(first_trigger(run)),
                        state_name(state_now(summary)), count ? fmt::to_string(*count) : "open",
                        tally_with_required(run).complete, tally_with_required(run).partial,
                        run.tally.lost, bytes_text(static_cast<double>(run.stored_bytes)),
                        processing_text(run.settings) + end_label(run) +
                            (is_damaged(run, summary.tracks) ? ", DAMAGED" : "") +
                            (is_archived(run, summary.tracks) ? ", archived" : ""));
    std::string labels;
    for (const auto& [name, value] : labels_of(run)) labels += fmt::format("  {}: {}", name, value);
    if (!labels.empty()) text += fmt::format("{:5}{}\n", "", labels);
  }
  return text;
}

}  // namespace trainline::cli
