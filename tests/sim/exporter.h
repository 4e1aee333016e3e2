#pragma once

#include <map>
#include <memory>

#include "config/config.h"
#include "protocol/mirror/catalog_mirror.h"
#include "protocol/survey/range_reader.h"
#include "sim/archive.h"
#include "sim/world.h"

namespace trainline::sim {

// Stands for the exporters of all storage nodes. It does the coordinator's jobs with pieces instead
// of files, and some of its proposals come seconds late.
class Exporter {
 public:
  Exporter(Host& host, const Config& config, World& world, CatalogMirror& mirror,
           RangeReader& reader, Archive& archive)
      : host_(host),
        config_(config),
        world_(world),
        mirror_(mirror),
        reader_(reader),
        archive_(archive) {}

  // It also asks to free ranges at random, unexported ones too, and leaves it to the catalog.
  bool is_reckless = true;

  void on_jobs(const ExportJobs& jobs);
  void on_beat(const ControlBeat& beat) { hall_time_ = beat.hall_time.value_or(hall_time_); }
  void on_tick();

 private:
  void begin(const Run& run, const ExportJob& job, std::uint32_t index);
  void write(NoteExport note, const LedgerBlock& ledger);
  void inspect(NoteExport note, const LedgerBlock& ledger, bool frees);
  void free_at_random();
  void propose(Command command);

  Host& host_;
  const Config& config_;
  World& world_;
  CatalogMirror& mirror_;
  RangeReader& reader_;
  Archive& archive_;
  Instant poll_at_{};
  WallTime hall_time_{};  // As it was last told.
  std::map<std::tuple<ExportJob::Kind, RangeKey, ModuleSet>, Instant> begun_;
  std::multimap<Instant, Command> proposals_;
};

}  // namespace trainline::sim
