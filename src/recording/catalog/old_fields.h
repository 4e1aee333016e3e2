#pragma once

// Which of today's fields each field of release 0.4.0 has become. One that is not named here is
// dropped, and a new one keeps its initializer, unless `upgrade` in old_formats.cpp sets it.

#include <type_traits>

#include "v4/catalog.h"

namespace trainline::old_formats {

template <class T, class Old>
concept Is = std::is_same_v<std::remove_const_t<T>, Old>;

void pair_up(Is<v4::IndexSet> auto& old, auto& now, auto each) { each(old.bits, now.low); }

void pair_up(Is<v4::Anchor> auto& old, auto& now, auto each) {
  each(old.train, now.train);
  each(old.time, now.time);
  each(old.pace, now.pace);
}

void pair_up(Is<v4::Beat> auto& old, auto& now, auto each) {
  each(old.period, now.period);
  each(old.anchors, now.anchors);
  each(old.step, now.step);
}

void pair_up(Is<v4::Catalog::State> auto& old, auto& now, auto each) {
  each(old.identity, now.identity);
  each(old.index, now.index);
  each(old.history, now.history);
  each(old.writer, now.writer);
  each(old.last_index_by_writer, now.last_index_by_writer);
  each(old.newest_run, now.newest_run);
  each(old.runs, now.runs);
  each(old.deleted_requests, now.deleted_requests);
  each(old.withdrawn_requests, now.withdrawn_requests);
  each(old.tunings, now.tunings);
  each(old.hall, now.hall);
  each(old.deleted_runs, now.deleted_runs);
  each(old.last_change, now.last_change);
  each(old.changes, now.changes);
  each(old.named_trains, now.named_trains);
}

void pair_up(Is<v4::ChipPlace> auto& old, auto& now, auto each) {
  each(old.corner, now.corner);
  each(old.col_step, now.col_step);
  each(old.row_step, now.row_step);
}

void pair_up(Is<v4::ClippedFrames> auto& old, auto& now, auto each) {
  each(old.modules, now.modules);
  each(old.positions, now.positions);
}

void pair_up(Is<v4::ConstantsPart> auto& old, auto& now, auto each) {
  each(old.kind, now.kind);
  each(old.high_gain, now.high_gain);
  each(old.stage, now.stage);
  each(old.first_cell, now.first_cell);
  each(old.last_cell, now.last_cell);
  each(old.run, now.run);
  each(old.file, now.file);
  each(old.unit, now.unit);
  each(old.wavelength_angstrom, now.wavelength_angstrom);
}

void pair_up(Is<v4::Conversion> auto& old, auto& now, auto each) {
  each(old.adu_per_photon, now.adu_per_photon);
  each(old.common_mode, now.common_mode);
  each(old.ceiling_adu, now.ceiling_adu);
}

void pair_up(Is<v4::DarkChoice> auto& old, auto& now, auto each) {
  each(old.number, now.number);
  each(old.over, now.over);
}

void pair_up(Is<v4::Digest> auto& old, auto& now, auto each) {
  each(old.size, now.size);
  each(old.crc, now.crc);
}

void pair_up(Is<v4::Export> auto& old, auto& now, auto each) {
  each(old.id, now.id);
  each(old.folder, now.folder);
  each(old.archive, now.archive);
  each(old.state, now.state);
  each(old.ranges, now.ranges);
}

void pair_up(Is<v4::Export::Range> auto& old, auto& now, auto each) {
  each(old.written, now.written);
  each(old.listed, now.listed);
}

void pair_up(Is<v4::FrameResults> auto& old, auto& now, auto each) {
  each(old.lit, now.lit);
  each(old.intensity, now.intensity);
  each(old.regions, now.regions);
}

void pair_up(Is<v4::Geometry> auto& old, auto& now, auto each) {
  each(old.distance_mm, now.distance_mm);
  each(old.wavelength_angstrom, now.wavelength_angstrom);
  each(old.pixel_mm, now.pixel_mm);
  each(old.sensor_mm, now.sensor_mm);
  each(old.modules, now.modules);
  each(old.sensor, now.sensor);
  each(old.is_stacked, now.is_stacked);
  each(old.file, now.file);
  each(old.chips, now.chips);
}

void pair_up(Is<v4::Harvest> auto& old, auto& now, auto each) {
  each(old.frames, now.frames);
  each(old.hits, now.hits);
  each(old.clipped, now.clipped);
  each(old.stage_misses, now.stage_misses);
  each(old.uncalibrated, now.uncalibrated);
  each(old.invalid, now.invalid);
}

void pair_up(Is<v4::Layout> auto& old, auto& now, auto each) {
  each(old.modules, now.modules);
  each(old.parity, now.parity);
}

void pair_up(Is<v4::ModuleConstants> auto& old, auto& now, auto each) {
  each(old.digest, now.digest);
  each(old.dark_trains, now.dark_trains);
  each(old.noise, now.noise);
  each(old.gain_crc, now.gain_crc);
  each(old.gain_error, now.gain_error);
  each(old.parts, now.parts);
  each(old.noise_in_high_gain, now.noise_in_high_gain);
  each(old.only_fixed_gain, now.only_fixed_gain);
  each(old.cells, now.cells);
  each(old.offsets_in_high_gain, now.offsets_in_high_gain);
  each(old.later_noise, now.later_noise);
}

void pair_up(Is<v4::ModulePlace> auto& old, auto& now, auto each) {
  each(old.corner, now.corner);
  each(old.col_step, now.col_step);
  each(old.row_step, now.row_step);
  each(old.is_oriented, now.is_oriented);
}

void pair_up(Is<v4::Placement> auto& old, auto& now, auto each) {
  each(old.version, now.version);
  each(old.nodes, now.nodes);
  each(old.holding, now.holding);
  each(old.sealed, now.sealed);
  each(old.ledger, now.ledger);
  each(old.homes, now.homes);
  each(old.takers, now.takers);
  each(old.freed_for, now.freed_for);
}

void pair_up(Is<v4::Pulse> auto& old, auto& now, auto each) {
  each(old.id, now.id);
  each(old.cell, now.cell);
  each(old.row, now.row);
}

void pair_up(Is<v4::Readings> auto& old, auto& now, auto each) {
  each(old.first, now.first);
  each(old.last, now.last);
  each(old.series, now.series);
  each(old.silences, now.silences);
}

void pair_up(Is<v4::Readings::Silence> auto& old, auto& now, auto each) {
  each(old.device, now.device);
  each(old.trains, now.trains);
}

void pair_up(Is<v4::Region> auto& old, auto& now, auto each) {
  each(old.name, now.name);
  each(old.module, now.module);
  each(old.row, now.row);
  each(old.col, now.col);
  each(old.rows, now.rows);
  each(old.cols, now.cols);
}

void pair_up(Is<v4::Run> auto& old, auto& now, auto each) {
  each(old.id, now.id);
  each(old.request, now.request);
  each(old.settings, now.settings);
  each(old.first, now.first);
  each(old.last, now.last);
  each(old.end_cause, now.end_cause);
  each(old.deleted, now.deleted);
  each(old.tally, now.tally);
  each(old.stored_bytes, now.stored_bytes);
  each(old.missing_by_module, now.missing_by_module);
  each(old.by_reason, now.by_reason);
  each(old.undecided, now.undecided);
  each(old.newest_decided, now.newest_decided);
  each(old.verdicts, now.verdicts);
  each(old.placements, now.placements);
  each(old.constants, now.constants);
  each(old.unread, now.unread);
  each(old.readings, now.readings);
  each(old.silent_devices, now.silent_devices);
  each(old.tunings, now.tunings);
  each(old.harvest, now.harvest);
  each(old.filtered_by_older_tuning, now.filtered_by_older_tuning);
  each(old.uid, now.uid);
  each(old.choice, now.choice);
  each(old.tables, now.tables);
  each(old.in_doubt_through, now.in_doubt_through);
  each(old.gives_up, now.gives_up);
  each(old.exports, now.exports);
  each(old.deleted_sources, now.deleted_sources);
}

void pair_up(Is<v4::RunLabels> auto& old, auto& now, auto each) {
  each(old.sample, now.sample);
  each(old.proposal, now.proposal);
  each(old.comment, now.comment);
  each(old.edits, now.edits);
}

void pair_up(Is<v4::RunSettings> auto& old, auto& now, auto each) {
  each(old.shape, now.shape);
  each(old.beat, now.beat);
  each(old.dark, now.dark);
  each(old.processing, now.processing);
  each(old.keep, now.keep);
  each(old.dark_run, now.dark_run);
  each(old.trains_per_file, now.trains_per_file);
  each(old.builders, now.builders);
  each(old.storage, now.storage);
  each(old.redundancy, now.redundancy);
  each(old.conversion, now.conversion);
  each(old.ledger_format, now.ledger_format);
  each(old.detector_name, now.detector_name);
  each(old.geometry, now.geometry);
  each(old.imported, now.imported);
  each(old.dark_stage, now.dark_stage);
  each(old.labels, now.labels);
  each(old.pulses, now.pulses);
  each(old.measured_with, now.measured_with);
  each(old.gains_misfit, now.gains_misfit);
}

void pair_up(Is<v4::Segment> auto& old, auto& now, auto each) {
  each(old.first, now.first);
  each(old.node, now.node);
}

void pair_up(Is<v4::Series> auto& old, auto& now, auto each) {
  each(old.device, now.device);
  each(old.property, now.property);
  each(old.unit, now.unit);
  each(old.steps, now.steps);
}

void pair_up(Is<v4::Series::Step> auto& old, auto& now, auto each) {
  each(old.from, now.from);
  each(old.reading, now.reading);
}

void pair_up(Is<v4::Shape> auto& old, auto& now, auto each) {
  each(old.modules, now.modules);
  each(old.frames, now.frames);
  each(old.rows, now.rows);
  each(old.cols, now.cols);
  each(old.gain_stages, now.gain_stages);
}

void pair_up(Is<v4::StageResult> auto& old, auto& now, auto each) {
  each(old.name, now.name);
  each(old.state, now.state);
  each(old.values, now.values);
}

void pair_up(Is<v4::Stamp> auto& old, auto& now, auto each) {
  each(old.writer, now.writer);
  each(old.index, now.index);
}

void pair_up(Is<v4::StorageTable> auto& old, auto& now, auto each) {
  each(old.revision, now.revision);
  each(old.from, now.from);
  each(old.modules, now.modules);
  each(old.parity_turns, now.parity_turns);
  each(old.relieved, now.relieved);
  each(old.limping, now.limping);
  each(old.trial_turns, now.trial_turns);
}

void pair_up(Is<v4::Tally> auto& old, auto& now, auto each) {
  each(old.complete, now.complete);
  each(old.partial, now.partial);
  each(old.lost, now.lost);
}

void pair_up(Is<v4::TrainResult> auto& old, auto& now, auto each) {
  each(old.dark_run, now.dark_run);
  each(old.frames, now.frames);
  each(old.hits, now.hits);
  each(old.intensity, now.intensity);
  each(old.regions, now.regions);
  each(old.clipped, now.clipped);
  each(old.stages, now.stages);
  each(old.missing, now.missing);
  each(old.clipped_frames, now.clipped_frames);
  each(old.uncalibrated, now.uncalibrated);
  each(old.invalid, now.invalid);
  each(old.by_frame, now.by_frame);
}

void pair_up(Is<v4::Tuning> auto& old, auto& now, auto each) {
  each(old.revision, now.revision);
  each(old.from, now.from);
  each(old.lit_photons, now.lit_photons);
  each(old.hit_percent, now.hit_percent);
  each(old.regions, now.regions);
}

void pair_up(Is<v4::Verdict> auto& old, auto& now, auto each) {
  each(old.train, now.train);
  each(old.outcome, now.outcome);
  each(old.reason, now.reason);
  each(old.attempt, now.attempt);
  each(old.frames, now.frames);
  each(old.pieces, now.pieces);
  each(old.decided_at, now.decided_at);
  each(old.result, now.result);
  each(old.lost_packets, now.lost_packets);
  each(old.detail, now.detail);
  each(old.layout, now.layout);
}

void pair_up(Is<v4::devices::Reading> auto& old, auto& now, auto each) {
  each(old.time, now.time);
  each(old.value, now.value);
}

}  // namespace trainline::old_formats
