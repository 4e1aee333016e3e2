#include "storage/calibration.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <ranges>

#include "base/crc.h"
#include "catalog/damage.h"
#include "catalog/dark_runs.h"
#include "catalog/layout.h"
#include "catalog/ledger_row.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/stage_darks.h"

namespace trainline {
namespace {

// Of the last frame of the train at this offset.
ExposureTime exposure_of(const Bytes& piece, std::uint32_t offset = 0) {
  const auto index = read_piece_index(piece.span(), piece.size());
  if (!index) return 0;
  const auto chunks = std::ranges::equal_range(index->chunks, offset, {}, &Chunk::train);
  return chunks.empty() ? 0 : chunks.back().mode.exposure;
}

const Verdict& verdict_of(const LedgerRow& row, const LedgerBlock& ledger) {
  const auto found = std::ranges::find_if(ledger, [&row](const Verdict& it) {
    return it.train == row.block_first && it.attempt == row.attempt && it.saved();
  });
  check(found != ledger.end(), "a row comes from a verdict");
  return *found;
}

bool all_fit(std::span<const Chunk> chunks, ExposureTime exposure) {
  return std::ranges::all_of(
      chunks, [exposure](const Chunk& it) { return exposures_fit(it.mode.exposure, exposure); });
}

struct Job : std::enable_shared_from_this<Job> {
  Job(Host& host, const Catalog& catalog, RangeReader& reader)
      : host(host), catalog(catalog), reader(reader) {}

  Host& host;
  const Catalog& catalog;
  RangeReader& reader;
  RunId dark_run{};
  unsigned module = 0;
  std::function<std::vector<float>()> read_gain;  // Empty if every gain is 1.
  std::function<void(std::optional<Calibration>)> done;
  std::function<bool()> is_needed;

  std::uint32_t next_range = 0;
  LedgerRows due;  // Of the present range, last first.
  LedgerBlock range_ledger;
  std::shared_ptr<Survey> survey;  // Null while every piece has been where its verdict says.
  // The piece that was read last. It has all trains of its block.
  struct Block {
    PieceKey key;
    Bytes piece;
    std::optional<PieceIndex> index;
  };
  std::optional<Block> block;
  std::vector<Bytes> pieces;  // Of one train each.
  // With gain stages, all but the last piece go in here as they come.
  std::optional<StageFrames> added;
  std::vector<Chunk> added_chunks;
  std::size_t added_trains = 0;
  std::optional<ExposureTime> only_exposure;  // Set once it is known that some trains have another.
  std::size_t most_pieces = kMostDarkTrains;
  std::uint64_t step = 1;  // Of the trains that have the module, one in so many is taken.
  std::uint64_t seen = 0;
  // A JUNGFRAU may be forced into a stage for a few frames anywhere, so all its trains are read.
  bool reads_all = false;
  std::map<std::pair<unsigned, unsigned>, unsigned> frames_taken;  // By cell and mode.
  std::optional<ExposureTime> last_exposure;  // Of the run, once it has been looked up.
  Bytes earlier;                              // The constants that this dark run renews.
  ModuleConstants earlier_record;
  bool has_new_offsets = true;
  Calibration result;

  void advance() {
    const Run* run = catalog.find(dark_run);
    if (run == nullptr || run->deleted || run->settings.imported || !run->all_decided() ||
        !is_needed()) {
      done(std::nullopt);
    } else if (run->settings.shape.stages() > 1 && pieces.size() > 1) {
      add_older_piece(run->settings);
    } else if (pieces.size() < most_pieces && !due.empty()) {
      has_block_of(due.back()) ? take_from_block() : gather_next();
    } else if (pieces.size() < most_pieces && run->placement(next_range) != nullptr) {
      open_next_range(*run);
    } else if (has_added_other_exposures()) {
      begin_again_with_last_exposure();
    } else if (may_end_with_another_exposure(*run)) {
      find_last_exposure(run->range_of(run->last.value()));
    } else if (run->settings.dark_run != RunId{} && earlier.empty()) {
      get_earlier(catalog.find(run->settings.dark_run));
    } else {
      compute(*run);
    }
  }

  void add_older_piece(const RunSettings& settings) {
    if (!added) added.emplace(settings.shape, settings.dark_stage);
    const auto self = shared_from_this();
    host.offload(
        Host::Pool::compute,
        [self, shape = settings.shape] {
          const std::span older = std::span(self->pieces).first(1);
          for (const DarkFrame& frame : dark_frames_in(shape, older)) {
            self->added_chunks.push_back(frame.chunk);
          }
          self->added->add(older.front());
          ++self->added_trains;
          self->pieces.erase(self->pieces.begin());
        },
        [self](const std::exception_ptr& error) {
          error ? self->done(std::nullopt) : self->advance();
        });
  }

  [[nodiscard]] bool has_added_other_exposures() const {
    if (!added || only_exposure) return false;
    const Bytes& last = pieces.back();
    const auto index = read_piece_index(last.span(), last.size());
    return index &&
           !(all_fit(added_chunks, exposure_of(last)) && all_fit(index->chunks, exposure_of(last)));
  }

  // Sums cannot be taken apart.
  void begin_again_with_last_exposure() {
    only_exposure = exposure_of(pieces.back());
    added.reset();
    added_chunks.clear();
    added_trains = seen = next_range = 0;
    frames_taken.clear();
    pieces.clear();
    advance();
  }

  void get_earlier(const Run* dark) {
    if (dark == nullptr || !dark->has_constants()) return done(std::nullopt);
    earlier_record = dark->constants[module];
    const StorageSet nodes = dark->placement(RangeKey::kConstants)->nodes;
    reader.copy(constants_key(dark->id, module), dark->constants[module].digest,
                constants_holders(dark->settings, nodes, module),
                [self = shared_from_this()](const std::optional<Piece>& piece) {
                  if (!piece) return self->done(std::nullopt);
                  self->earlier = piece->bytes;
                  self->advance();
                });
  }

  void open_next_range(const Run& run) {
    const RangeKey range{dark_run, next_range++};
    reader.ledger(
        run, range.index,
        [self = shared_from_this(), step = run.step()](const std::optional<LedgerBlock>& ledger) {
          if (!ledger) return self->done(std::nullopt);
          std::ranges::copy_if(
              rows_of(*ledger, step), std::back_inserter(self->due), [&](const LedgerRow& it) {
                return it.good().contains(self->module) && (self->reads_all || self->is_next_due());
              });
          std::ranges::reverse(self->due);
          self->range_ledger = *ledger;
          self->survey.reset();
          self->advance();
        });
  }

  [[nodiscard]] bool may_end_with_another_exposure(const Run& run) const {
    return !last_exposure && !pieces.empty() && pieces.size() == most_pieces &&
           run.tally.total() > most_pieces && exposure_of(pieces.back()) != 0;
  }

  // From the module's last train, which is in this range or before it.
  void find_last_exposure(RangeKey range) {
    const Run* run = catalog.find(dark_run);
    if (run == nullptr || run->deleted) return done(std::nullopt);
    reader.ledger(*run, range.index,
                  [self = shared_from_this(), range,
                   step = run->step()](const std::optional<LedgerBlock>& ledger) {
                    if (!ledger) return self->done(std::nullopt);
                    const LedgerRows rows = rows_of(*ledger, step);
                    for (const LedgerRow& row : rows | std::views::reverse) {
                      if (row.good().contains(self->module))
                        return self->read_last_exposure(range, verdict_of(row, *ledger),
                                                        row.offset);
                    }
                    if (range.index == 0) return self->done(std::nullopt);
                    self->find_last_exposure({range.run, range.index - 1});
                  });
  }

  void read_last_exposure(RangeKey range, const Verdict& verdict, std::uint32_t offset) {
    const auto self = shared_from_this();
    const auto note = [self, offset](const std::optional<RangeReader::Pieces>& got) {
      if (!got) return self->done(std::nullopt);
      self->keep_to(exposure_of(got->begin()->second.bytes, offset));
      self->advance();
    };
    reader.survey(range, false,
                  [self, verdict, note](const std::shared_ptr<Survey>& found) {
                    self->reader.gather(found, verdict, {module_part(self->module)}, note);
                  },
                  {verdict});
  }

  // Begins again if any train that was taken has another exposure time.
  void keep_to(ExposureTime exposure) {
    last_exposure = exposure;
    if (std::ranges::all_of(pieces, std::bind_front(&Job::has_last_exposure, this))) return;
    pieces.clear();
    due.clear();
    next_range = 0;
  }

  [[nodiscard]] bool has_last_exposure(const Bytes& piece) const {
    return !last_exposure || exposures_fit(exposure_of(piece), *last_exposure);
  }

  bool is_next_due() { return seen++ % step == 0; }

  void take(const Bytes& piece) {
    if (!has_last_exposure(piece)) return;
    const auto index = read_piece_index(piece.span(), piece.size());
    if (reads_all && index) {
      const auto is_rare = [&](const Chunk& it) {
        return frames_taken[{it.cell(), it.mode.code()}] < kMostDarkTrains;
      };
      if (!is_next_due() && std::ranges::none_of(index->chunks, is_rare)) return;
      for (const Chunk& chunk : index->chunks) ++frames_taken[{chunk.cell(), chunk.mode.code()}];
    }
    if (!only_exposure || !index || all_fit(index->chunks, *only_exposure)) pieces.push_back(piece);
  }

  [[nodiscard]] bool has_block_of(const LedgerRow& row) const {
    return block && block->key == row.key({dark_run, next_range - 1}, module_part(module));
  }

  // Until it has one more piece.
  void take_from_block() {
    for (const std::size_t had = pieces.size();
         pieces.size() == had && !due.empty() && has_block_of(due.back()); due.pop_back()) {
      const auto& [key, piece, index] = block.value();
      take(index && due.back().block_count > 1 ? piece_of_train(piece, *index, due.back().offset)
                                               : piece);
    }
    advance();
  }

  // If each node asked all the others what they hold, a large hall would do little else.
  void gather_next() {
    const auto self = shared_from_this();
    const Verdict& verdict = verdict_of(due.back(), range_ledger);
    const Part part = module_part(module);
    const auto on_got = [self](const std::optional<RangeReader::Pieces>& got) {
      if (!got) return self->survey ? self->done(std::nullopt) : self->ask_all_nodes();
      const Bytes& piece = got->begin()->second.bytes;
      self->block = {
          self->due.back().key({self->dark_run, self->next_range - 1}, module_part(self->module)),
          piece, read_piece_index(piece.span(), piece.size())};
      self->advance();
    };
    if (survey) return reader.gather(survey, verdict, {part}, on_got);
    const std::optional<unsigned> landed = verdict.layout.node_of(part);
    if (!landed) return ask_all_nodes();
    const RangeKey range{dark_run, next_range - 1};
    const auto hint = std::make_shared<Survey>(Survey{.range = range});
    hint->pieces[verdict.key(range, part)] = {verdict.info(range, part, verdict.pieces[module]),
                                              StorageSet::only(*landed)};
    reader.copy_parts(hint, verdict, {part}, on_got);
  }

  void ask_all_nodes() {
    reader.survey(
        {dark_run, next_range - 1}, false,
        [self = shared_from_this()](std::shared_ptr<Survey> found) {
          self->survey = std::move(found);
          self->advance();
        },
        range_ledger);
  }

  // Notes in `record` which gains they are, so that the catalog can tell if modules got different
  // ones. A failure goes there too: the dark run then finishes and says why it is not used.
  std::vector<float> gain_of_module(const Shape& shape, ModuleConstants& record) const {
    if (!read_gain) return {};
    try {
      const std::vector<float> all = read_gain();
      record.gain_crc = crc32c(std::as_bytes(std::span(all)));
      const auto own = std::span(all).subspan(module * shape.frame_pixels(), shape.frame_pixels());
      return {own.begin(), own.end()};
    } catch (const std::runtime_error& error) {
      record.gain_error = error.what();
      return {};
    }
  }

  Bytes make_anew(const Shape& shape, std::span<const float> gain, ModuleConstants& record) const {
    CellNoise noise;
    Bytes constants = compute_constants(shape, pieces, gain, &noise);
    record.noisy_cells = noisy_cells_among(std::move(noise), {});
    return constants;
  }

  Bytes renew(const RunSettings& settings, std::span<const float> gain, ModuleConstants& record) {
    RenewedConstants renewed = compute_stage_constants(
        settings.shape, {pieces, settings.dark_stage, earlier, settings.conversion.adu_per_photon,
                         gain, settings.dark_run, earlier_record.parts, added ? &*added : nullptr});
    record.parts = std::move(renewed.parts);
    record.noise_in_high_gain =
        renewed.noise_in_high_gain.value_or(earlier_record.noise_in_high_gain);
    record.offsets_in_high_gain =
        renewed.noise_in_high_gain.value_or(earlier_record.offsets_in_high_gain);
    record.later_noise = std::move(renewed.later_noise);
    if (earlier_record.noise && record.noise_in_high_gain != earlier_record.noise_in_high_gain) {
      record.later_noise[earlier_record.noise_in_high_gain ? 3 : 0] = *earlier_record.noise;
    }
    record.later_noise.merge(earlier_record.later_noise);
    record.noisy_cells = noisy_cells_among(renewed.cell_noise[0], earlier_record.noisy_cells);
    record.noisy_cells_in_high_gain =
        noisy_cells_among(renewed.cell_noise[1], earlier_record.noisy_cells_in_high_gain);
    record.unswitched_cells = renewed.unswitched_cells;
    has_new_offsets = renewed.noise_in_high_gain.has_value();
    record.only_fixed_gain = renewed.only_fixed_gain;
    return renewed.constants;
  }

  [[nodiscard]] std::vector<std::uint16_t> cells_by_row(const Shape& shape) const {
    std::vector<std::uint16_t> cells = earlier_record.cells;
    if (!has_new_offsets && earlier_record.dark_trains != 0) return cells;
    std::vector<Chunk> chunks = added_chunks;
    for (const DarkFrame& frame : dark_frames_in(shape, pieces)) chunks.push_back(frame.chunk);
    for (const Chunk& chunk : chunks) {
      if (!chunk.named_cell) return {};
      cells.resize(shape.frames, ModuleConstants::kNoCell);
      cells[chunk.row()] = *chunk.named_cell;
    }
    return cells;
  }

  // Offsets are means by position, so trains count only if they have the last one's cells.
  void drop_trains_in_other_cells(const Shape& shape) {
    const auto cells_in = [&](const Bytes& piece) {
      std::vector<unsigned> cells;
      for (const DarkFrame& frame : dark_frames_in(shape, {&piece, 1})) {
        cells.push_back(frame.chunk.cell());
      }
      return cells;
    };
    if (pieces.empty()) return;
    const std::vector<unsigned> last = cells_in(pieces.back());
    std::erase_if(pieces, [&](const Bytes& piece) { return cells_in(piece) != last; });
  }

  // Likewise for the exposure time, with any detector.
  void drop_trains_of_other_exposures(const Shape& shape) {
    const auto fits = [last = exposure_of_dark(shape, pieces)](const DarkFrame& frame) {
      return exposures_fit(frame.chunk.mode.exposure, last);
    };
    std::erase_if(pieces, [&](const Bytes& piece) {
      return !std::ranges::all_of(dark_frames_in(shape, {&piece, 1}), fits);
    });
  }

  void compute(const Run& run) {
    const auto self = shared_from_this();
    host.offload(
        Host::Pool::compute,
        [self, settings = run.settings, has_stage_maps = is_renewed_by_next_dark(run)] {
          const Shape& shape = settings.shape;
          ModuleConstants& record = self->result.record;
          const std::vector<float> gain = self->gain_of_module(shape, record);
          self->drop_trains_of_other_exposures(shape);
          if (!has_stage_maps) self->drop_trains_in_other_cells(shape);
          const Bytes constants = has_stage_maps ? self->renew(settings, gain, record)
                                                 : self->make_anew(shape, gain, record);
          record.digest = digest_of(constants);
          record.offsets_exposure = self->has_new_offsets ? exposure_of_dark(shape, self->pieces)
                                                          : self->earlier_record.offsets_exposure;
          record.cells = self->cells_by_row(shape);
          // Frames in later gain stages are of no use until the first stage has pedestals.
          record.dark_trains =
              has_dark_frames(shape, constants) ? self->added_trains + self->pieces.size() : 0;
          const float noise = noise_level_in(shape, constants);
          if (record.dark_trains > 1 && !std::isnan(noise)) record.noise = noise;
          self->result.piece = {{constants_key(self->dark_run, self->module), record.digest},
                                constants};
        },
        [self](const std::exception_ptr& error) {
          self->done(error ? std::nullopt : std::optional(std::move(self->result)));
        });
  }
};

}  // namespace

void calibrate(Host& host, const Config& config, const Catalog& catalog, RangeReader& reader,
               RunId dark_run, unsigned module,
               std::function<void(std::optional<Calibration>)> done,
               std::function<bool()> is_needed) {
  const auto job = std::make_shared<Job>(host, catalog, reader);
  job->dark_run = dark_run;
  job->module = module;
  const Run* run = catalog.find(dark_run);
  if (run != nullptr && run->settings.shape == config.detector.shape) {
    job->read_gain = config.processing.read_gain;
  }
  if (run != nullptr && run->settings.shape.stages() > 1) {
    const unsigned most = most_stage_dark_trains(run->settings.shape);
    job->most_pieces = run->tally.total();
    job->step = std::max<std::uint64_t>(1, (run->tally.total() + most - 1) / most);
    job->reads_all = run->settings.shape.gain_stages == GainStages::jungfrau;
  }
  job->done = std::move(done);
  job->is_needed = std::move(is_needed);
  job->advance();
}

std::uint64_t trains_to_read(const Run& dark) {
  const Shape& shape = dark.settings.shape;
  if (shape.gain_stages == GainStages::jungfrau) return dark.tally.total();
  return std::min<std::uint64_t>(
      dark.tally.total(), shape.stages() > 1 ? most_stage_dark_trains(shape) : kMostDarkTrains);
}

std::uint64_t memory_to_calibrate(const Run& dark) {
  return dark.stored_bytes / dark.settings.shape.modules /
         std::max<std::uint64_t>(dark.tally.total(), 1) *
         (trains_to_read(dark) + dark.settings.block_trains);
}

bool is_beyond_calibrating(const Catalog& catalog, RunId dark_run, unsigned module) {
  const Run* dark = catalog.find(dark_run);
  if (dark == nullptr || dark->deleted || dark->settings.imported) return true;
  if (dark->settings.dark_run != RunId{}) {
    const Run* renewed = catalog.find(dark->settings.dark_run);
    if (renewed == nullptr || destroyed_constants(*renewed).contains(module)) return true;
  }
  return std::ranges::any_of(dark->placements, [module](const auto& entry) {
    const Loss loss = entry.second.loss();
    return entry.second.is_freed() || loss.ledger ||
           std::ranges::any_of(loss.from_row,
                               [module](const auto& it) { return it.second.contains(module); });
  });
}

}  // namespace trainline
