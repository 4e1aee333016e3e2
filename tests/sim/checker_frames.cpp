// The check that a saved train holds the right frames. Lit pixels and photons are counted by the
// production corrector, so for those it tests the constants and the tuning, and not the arithmetic.

#include "catalog/dark_runs.h"
#include "catalog/ledger_row.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/corrector.h"
#include "processing/piece.h"
#include "processing/spots/frame_notes.h"
#include "processing/spots/spot_search.h"
#include "protocol/survey/adoption.h"
#include "sim/checker.h"
#include "sim/detector.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

using Frame = std::vector<std::uint16_t>;

// One module's frames as they should be stored. Adds its lit pixels to `lit`, by position.
std::vector<Frame> expected_frames(const Run& run, TrainId train, const Tuning& tuning,
                                   unsigned module, const Bytes& constants,
                                   std::vector<std::uint32_t>& lit) {
  const RunSettings& settings = run.settings;
  const Shape& shape = settings.shape;
  std::vector<Frame> frames(shape.frames, Frame(shape.frame_pixels()));
  for (unsigned position = 0; position < shape.frames; ++position) {
    Frame& frame = frames[position];
    true_frame(train, sensor_number(shape, module), position, settings.dark, frame);
    if (constants.empty()) continue;

    Frame photons(settings.processing == Processing::photons ? frame.size() : 0);
    const Corrector corrector(shape, module, constants, settings.processing,
                              settings.applied_conversion(), tuning);
    lit[position] += corrector.correct(std::as_bytes(std::span(frame)), position, {}, photons).lit;
    if (settings.processing == Processing::photons) frame = photons;
    if (settings.processing != Processing::offset) continue;
    const auto offsets = offsets_in(shape, constants).subspan(position * frame.size());
    for (std::size_t i = 0; i < frame.size(); ++i) frame[i] -= offsets[i];
  }
  return frames;
}

// Of the train at this offset.
std::optional<PieceIndex> index_of(const Bytes& piece, std::uint32_t offset) {
  std::optional<PieceIndex> index = read_piece_index(piece.span(), piece.size());
  if (index) std::erase_if(index->chunks, [offset](const Chunk& it) { return it.train != offset; });
  return index;
}

// What is wrong with the train's frames in the piece, or null.
const char* flaw(const Bytes& piece, std::uint32_t offset, const std::vector<Frame>& frames,
                 const std::vector<unsigned>& kept, std::uint32_t constants_crc) {
  const auto index = index_of(piece, offset);
  if (!index) return "no index";
  if (index->constants_crc != constants_crc) return "wrong constants";
  if (index->chunks.size() != kept.size()) return "a wrong number of frames";
  Frame stored(frames.front().size());
  for (std::size_t i = 0; i < kept.size(); ++i) {
    const Chunk& chunk = index->chunks[i];
    if (chunk.position != kept[i]) return "the wrong frames";
    if (!decode_chunk(piece.span().subspan(chunk.offset, chunk.size), stored)) {
      return "a chunk that does not decode";
    }
    if (stored != frames[kept[i]]) return "wrong pixels";
  }
  return nullptr;
}

// The spots that the modules of a train should show.
struct ExpectedSpots {
  explicit ExpectedSpots(const Shape& shape)
      : by_module(shape.modules), counts(shape.frames), is_unjudged(shape.frames) {}

  void add(const RunSettings& settings, TrainId train, unsigned module, const Bytes& constants,
           const Tuning& tuning) {
    const Corrector corrector(settings.shape, module, constants, settings.processing,
                              settings.applied_conversion(), tuning);
    const SpotSearch search(corrector, Sensor::flat, tuning.spots);
    for (unsigned at = 0; at < counts.size(); ++at) {
      Frame frame(settings.shape.frame_pixels()), photons(frame.size());
      true_frame(train, sensor_number(settings.shape, module), at, false, frame);
      const std::span bytes = std::as_bytes(std::span(frame));
      const FrameSums sums = corrector.correct(bytes, at, {}, photons);
      const auto found = search.find(bytes, pulse_at({}, at), {}, sums, photons);
      if (found.doubt) is_unjudged[at] = true;
      for (Spot spot : found.spots) {
        spot.position = at;
        spot.module = module;
        by_module[module].push_back(spot);
        ++counts[at];
      }
    }
  }

  std::vector<std::vector<Spot>> by_module;
  std::vector<unsigned> counts;
  std::vector<bool> is_unjudged;
};

// What is wrong with the piece's notes, or null. `first` are those of the train's first module.
const char* flaw_in_notes(const Run& run, const LedgerRow& row, unsigned module, const Bytes& piece,
                          const std::vector<Spot>& spots, std::optional<FrameNotes>& first) {
  const RunSettings& settings = run.settings;
  const TrainId train = row.train;
  const auto annexes = read_annexes(piece, read_piece_index(piece.span(), piece.size()).value());
  if (!annexes || !annexes->contains(row.offset)) return "no notes";
  const Annex* annex = &annexes->at(row.offset);
  if (annex->notes.reasons.size() != settings.frames()) return "no notes";
  const PieceIndex index = index_of(piece, row.offset).value();
  const FrameNotes& notes = annex->notes;
  if (notes.counts.empty() == (settings.keep == Keep::spots)) return "notes of another kind of run";
  if (!first) first = notes;
  if (notes.reasons != first->reasons || notes.counts != first->counts ||
      notes.tuning != first->tuning) {
    return "other decisions than the first module";
  }
  // Counts that a front-end made with another tuning cannot be searched again.
  const bool is_unsearched =
      settings.processing == Processing::photons && !run.tunings.empty() &&
      std::ranges::count(notes.counts, UINT16_MAX) == settings.frames() &&
      std::ranges::count(notes.reasons, FrameReason::tuning_in_doubt) == settings.frames();
  if (is_unsearched ? !notes.spots.empty()
                    : spots.size() <= most_listed_spots(settings.shape) && notes.spots != spots) {
    return "wrong spots";
  }
  auto original = annex->originals.begin();
  for (unsigned at = 0; at < settings.frames(); ++at) {
    const bool is_stored = std::ranges::count(index.chunks, at, &Chunk::position) != 0;
    if (is_stored != is_kept(notes.reasons[at])) return "an untrue decision";
    if (!settings.keeps_originals() || !settings.audits(train, at)) continue;
    Frame read_out(settings.shape.frame_pixels()), stored(read_out.size());
    true_frame(train, sensor_number(settings.shape, module), at, false, read_out);
    if (original == annex->originals.end() ||
        !decode_chunk(piece.span().subspan(original->offset, original->size), stored) ||
        stored != read_out) {
      return "lost bits of an audited frame";
    }
    ++original;
  }
  return nullptr;
}

// By position, as the ledger or else the piece has them. Empty if neither does.
std::vector<FrameReason> recorded_reasons(const LedgerRow& row, const Bytes& piece) {
  if (row.result && !row.result->by_frame.reasons.empty()) return row.result->by_frame.reasons;
  const auto index = read_piece_index(piece.span(), piece.size());
  const auto annexes = index ? read_annexes(piece, *index) : std::nullopt;
  if (!annexes || !annexes->contains(row.offset)) return {};
  return annexes->at(row.offset).notes.reasons;
}

}  // namespace

void Checker::check_frames(const Run& run, const Train& train) {
  for (const LedgerRow& row : train.rows) {
    if (row.saved() && !world_.failed()) check_frames(run, train, row);
  }
}

void Checker::check_frames(const Run& run, const Train& train, const LedgerRow& row) {
  const RunSettings& settings = run.settings;
  const Verdict& verdict = train.verdict;
  const std::string name = show(TrainKey{run.id, row.train});
  const std::vector<unsigned> present = row.present().members();

  const TrainId last = run.last_of(verdict);
  if (row.result && !was_made_with(verdict.attempt, run.tuning_at(last))) {
    return world_.fail("{} has a result from another tuning than its own", name);
  }

  // A train in doubt may have been filtered by a tuning that the catalog has forgotten.
  const Tuning* tuning = &run.tuning_of(row);
  if (verdict.train <= run.in_doubt_through &&
      !was_made_with(verdict.attempt, run.tuning_of(verdict))) {
    for (auto other = tunings_.begin(); other != tunings_.end(); ++other) {
      // Its revision may have been used again since, for later trains.
      if (!was_made_with(verdict.attempt, *other) || other->from > last) continue;
      const auto has_begun = [&](const Tuning& it) { return it.from <= row.train; };
      const auto own = std::find_if(std::reverse_iterator(other + 1), tunings_.rend(), has_begun);
      if (own != tunings_.rend()) tuning = &*own;
    }
  }

  std::vector<std::vector<Frame>> frames(settings.shape.modules);
  std::vector<std::uint32_t> applied(settings.shape.modules);
  std::vector<std::uint32_t> lit(settings.shape.frames);
  std::vector<Bytes> all_constants(settings.shape.modules);
  for (const unsigned module : present) {
    Bytes& constants = all_constants[module];
    if (const Run* dark = catalog_.find(settings.dark_run)) {
      const Digest digest = dark->constants[module].digest;
      const Piece* copy = any_copy(constants_key(dark->id, module), digest);
      if (copy == nullptr) return world_.fail("no disk has the constants of {}", name);
      constants = copy->bytes;
      if (settings.processing != Processing::raw) applied[module] = digest.crc;
    }
    frames[module] = expected_frames(run, row.train, *tuning, module, constants, lit);
  }

  std::vector<unsigned> kept;
  const Run* dark = catalog_.find(settings.dark_run);
  const ModuleSet seen =
      row.present() - (dark == nullptr ? ModuleSet{} : modules_without_dark(*dark));
  if (const auto& result = row.result;
      dark != nullptr && !settings.dark && result && result->is_measured() &&
      result->missing == ModuleSet::first(settings.shape.modules) - seen &&
      result->by_frame.lit != lit) {
    return world_.fail("{} has lit pixels that its tuning does not give", name);
  }
  const std::size_t pixels = settings.shape.frame_pixels();
  // An attempt that was adopted with no parity may have seen modules that it had yet to store.
  // Where those could decide, either choice is right.
  const PieceKey original{run.range_of(row.train), verdict.train, original_of(verdict),
                          module_part(present.front())};
  const bool is_copy = any_copy(original, verdict.pieces[present.front()]) != nullptr;
  const bool may_have_seen_more = is_copy || (!settings.redundancy && !row.result);
  const Bytes& first = train.pieces[present.front()];
  const auto index = index_of(first, row.offset);
  ExpectedSpots spots(settings.shape);
  for (const unsigned module : (settings.keep == Keep::spots ? seen : ModuleSet{}).members()) {
    spots.add(settings, row.train, module, all_constants[module], *tuning);
  }
  for (unsigned position = 0; position < settings.shape.frames; ++position) {
    const bool is_dropped =
        index && std::ranges::count(index->chunks, position, &Chunk::position) == 0;
    if (settings.audits(row.train, position)) {
      kept.push_back(position);
      continue;
    }
    if (settings.keep == Keep::spots) {
      const bool is_unseen =
          seen.size() < settings.shape.modules && !(may_have_seen_more && is_dropped);
      if (spots.counts[position] >= tuning->spots.min_spots || spots.is_unjudged[position] ||
          is_unseen || row.frames == settings.shape.frames) {
        kept.push_back(position);
      }
      continue;
    }
    // At most, every pixel of the other modules is lit.
    const std::size_t most_lit = lit[position] + (settings.shape.modules - seen.size()) * pixels;
    if (may_have_seen_more && settings.keep == Keep::hits && is_dropped &&
        !tuning->is_hit(lit[position], settings.shape.modules * pixels)) {
      continue;
    }
    // A builder that is in doubt about the tuning keeps all.
    if (settings.keep == Keep::all || row.frames == settings.shape.frames ||
        tuning->is_hit(most_lit, settings.shape.modules * pixels)) {
      kept.push_back(position);
    }
  }
  const std::vector<FrameReason> reasons = recorded_reasons(row, first);
  if (!reasons.empty() && std::ranges::count(reasons, FrameReason::shed) != row.shed_frames) {
    return world_.fail("{} has other frames shed than its ledger says", name);
  }
  if (row.shed_frames != 0 && !expects_shortage) {
    return world_.fail("{} has shed frames in a hall that is short of nothing", name);
  }
  if (row.shed_frames != 0 && index) {
    const std::vector<unsigned> due = std::exchange(kept, {});
    unsigned owed = 0;
    for (unsigned at = 0; at < settings.shape.frames; ++at) {
      const bool is_hit = settings.keep == Keep::spots
                              ? spots.counts[at] >= tuning->spots.min_spots
                              : tuning->is_hit(lit[at], settings.shape.modules * pixels);
      if (std::ranges::count(index->chunks, at, &Chunk::position) != 0) {
        kept.push_back(at);
      } else if (is_hit || settings.audits(row.train, at)) {
        return world_.fail("{} has shed a hit or an audited frame", name);
      } else {
        owed += std::ranges::count(due, at);
      }
    }
    if (owed > row.shed_frames) return world_.fail("{} has shed more than its ledger says", name);
  }
  if (row.frames != kept.size()) return world_.fail("{} names a wrong number of frames", name);
  std::optional<FrameNotes> notes;
  for (const unsigned module : present) {
    const Bytes& piece = train.pieces[module];
    const char* what = flaw(piece, row.offset, frames[module], kept, applied[module]);
    if (what == nullptr && settings.has_frame_notes()) {
      what = flaw_in_notes(run, row, module, piece, spots.by_module[module], notes);
    }
    if (what != nullptr) {
      return world_.fail("module {} of {} has {}", module, name, what);
    }
  }
}

}  // namespace trainline::sim
