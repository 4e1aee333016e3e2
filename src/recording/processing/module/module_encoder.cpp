#include "processing/module/module_encoder.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "base/crc.h"
#include "base/fields.h"
#include "base/stream_copy.h"
#include "processing/calibration/constants.h"
#include "processing/calibration/light_sums.h"
#include "processing/calibration/stage_correction.h"
#include "processing/codec/chunk_decoder.h"
#include "processing/plain/plain_encoder.h"
#include "processing/reading/calibrator.h"
#include "processing/spots/frame_notes.h"
#include "processing/spots/spot_finder.h"
#include "processing/spots/spot_search.h"

namespace trainline {
namespace {

constexpr std::size_t kFramesTogether = 8;  // See Corrector::correct_together.
// Chunks gather in cache up to this size, and then move to memory of just the size that they need.
constexpr std::size_t kSegmentBytes = 512 << 10;

template <class T>
std::span<T> room_in(Bytes& scratch, std::size_t count) {
  if (scratch.size() < count * sizeof(T)) scratch = Bytes::allocate(count * sizeof(T));
  return {reinterpret_cast<T*>(scratch.data()), count};
}

std::size_t room_for_chunk(std::size_t words) {
  return max_chunk_bytes(words) + ChunkEncoder::slack_bytes(words);
}

void add_clipped(const FrameSums& sums, FrameSummary& summary) {
  summary.clipped += sums.clipped;
  summary.uncalibrated += sums.uncalibrated;
  summary.invalid += sums.invalid;
}

struct Basis {
  Processing form{};
  std::optional<std::uint32_t> constants_crc;
  Conversion conversion;
  double lit_photons = 0;
  std::vector<Region> regions;
  std::optional<Sensor> spots_on;
  SpotTuning spots;
};

}  // namespace

std::uint32_t ModuleRecipe::basis() const {
  Basis all{form, constants_crc, conversion};
  if (constants_crc || shape.counts_photons) {
    all.lit_photons = tuning.lit_photons;
    all.regions = tuning.regions;
    all.spots_on = spots_on;
    if (spots_on) all.spots = tuning.spots;
    all.spots.min_spots = 0;
  }
  const std::string fields = to_fields(all);
  return crc32c(std::as_bytes(std::span(fields)));
}

ModuleRecipe ModuleRecipe::unjudged() const {
  const bool subtracts = constants_crc && form != Processing::raw;
  return {.shape = shape,
          .module = module,
          .pulses = pulses,
          .form = subtracts ? Processing::offset : Processing::raw,
          .constants_crc = subtracts ? constants_crc : std::nullopt,
          .judges = false};
}

void list_spots(FoundSpots found, const ModuleRecipe& recipe, unsigned position,
                FrameSummary& summary) {
  summary.doubt = found.doubt;
  summary.spot_count = found.spots.size();
  keep_strongest(found.spots, most_listed_spots(recipe.shape));
  summary.spots = std::move(found.spots);
  for (Spot& spot : summary.spots) {
    spot.position = position;
    spot.module = recipe.module;
  }
}

struct ModuleEncoder::Tools {
  std::optional<PlainEncoder> plain;  // It then does all the work.
  std::optional<Corrector> corrector;
  std::optional<SpotSearch> spots;
  std::optional<Integrator> integrator;
};

// One thread's work on some frames.
class ModuleEncoder::Job {
 public:
  // Unless it `encodes`, it gives only the summaries.
  Job(const ModuleEncoder& owner, bool encodes)
      : owner_(owner), recipe_(owner.recipe_), tools_(owner.tools()), encodes_(encodes) {}

  // `corrected` is empty, or is for all of the train's frames. The frames must last until `run`.
  void add(const ReadFrames& stretch, EncodedFrames& out, std::span<std::int16_t> corrected = {}) {
    const std::size_t pixels = corrected.empty() ? 0 : recipe_.shape.frame_pixels();
    unsigned position = stretch.first;
    for (const ReadFrame& frame : stretch.frames) {
      if (tools_.plain) {
        tools_.plain->add(frame, position, encodes_, out);
      } else {
        frames_.push_back({stretch.train, position, frame.view(), frame.cell, frame.mode,
                           corrected.subspan(position * pixels, pixels), &out, frame.loan.get()});
      }
      ++position;
    }
  }

  // Without stage maps each position has its own constants, and a frame had better stay in cache.
  void run() {
    const bool share_constants = tools_.corrector && tools_.corrector->plan().stage_maps;
    const std::size_t most = share_constants ? kFramesTogether : 1;
    for (std::size_t done = 0; done < frames_.size(); done += most) {
      const std::span some =
          std::span(frames_).subspan(done, std::min(most, frames_.size() - done));
      if (!takes_parts()) gather_parts(some);
      run_together(some);
      for (const Frame& frame : some) check_loan(frame);
    }
    end_segment(gathered_);
    frames_.clear();
  }

 private:
  struct Frame {
    TrainId train{};
    unsigned position = 0;
    FrameWords words;
    std::optional<std::uint16_t> cell;
    GainMode mode;
    std::span<std::int16_t> corrected;
    EncodedFrames* out = nullptr;
    const LentFrame* loan = nullptr;  // Unless the words are safe.
  };
  struct Owner {
    EncodedFrames* out = nullptr;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool takes_parts() const {
    return !recipe_.judges ||
           (owner_.is_calibrated_ && tools_.corrector && tools_.corrector->takes_parts());
  }

  void gather_parts(std::span<Frame> frames) const {
    const std::size_t size = recipe_.shape.frame_bytes();
    thread_local Bytes scratch;
    for (std::size_t i = 0; i < frames.size(); ++i) {
      Frame& frame = frames[i];
      if (frame.words.is_whole()) continue;
      const std::span whole =
          room_in<std::byte>(scratch, frames.size() * size).subspan(i * size, size);
      for (std::size_t at = 0; at < size; at += FrameWords::kPartBytes) {
        std::copy_n(frame.words.at(at), std::min(FrameWords::kPartBytes, size - at), &whole[at]);
      }
      check_loan(frame);
      frame.words = whole;
    }
  }

  static void check_loan(const Frame& frame) {
    if (frame.loan != nullptr && !frame.loan->has_held(frame.words)) frame.out->is_spoiled = true;
  }

  // The encoder goes first where it can, because it hides the wait for the offsets.
  void run_together(std::span<const Frame> frames) {
    const bool stores_photons = recipe_.form == Processing::photons;
    const std::size_t pixels = recipe_.shape.frame_pixels();
    thread_local Bytes counts;
    std::array<Light, kFramesTogether> lights;
    raw_.clear();
    summaries_.assign(frames.size(), {});
    for (std::size_t i = 0; i < frames.size(); ++i) {
      const Frame& frame = frames[i];
      check(frame.words.size() == recipe_.shape.frame_bytes(), "a frame is whole");
      const Pulse pulse = pulse_of(frame);
      raw_.push_back({frame.words, pulse.row, pulse.cell, frame.mode, frame.corrected});
      if (stores_photons || tools_.spots || tools_.integrator) {
        raw_.back().photons =
            room_in<std::uint16_t>(counts, frames.size() * pixels).subspan(i * pixels, pixels);
      }
      if (!stores_photons) encode_and_sum_light(frame, raw_.back(), lights.at(i), summaries_[i]);
    }
    const std::vector<FrameSums> sums =
        tools_.corrector ? tools_.corrector->correct_together(raw_) : std::vector<FrameSums>{};
    for (std::size_t i = 0; i < frames.size(); ++i) {
      const Frame& frame = frames[i];
      FrameSummary& summary = summaries_[i];
      if (stores_photons) {
        encode(frame, std::as_bytes(raw_[i].photons), summary);
        keep_original(frame, summary);
      }
      if (tools_.corrector) judge(frame, sums[i], raw_[i].photons, summary);
      if (recipe_.judges && !owner_.is_calibrated_) {
        add_clipped(
            count_clipped(recipe_.shape, recipe_.conversion, frame.words.whole(), frame.mode),
            summary);
      }
      frame.out->summaries.push_back(std::move(summary));
    }
  }

  [[nodiscard]] Pulse pulse_of(const Frame& frame) const {
    Pulse pulse = pulse_at(recipe_.pulses, frame.position);
    if (frame.cell) pulse.cell = *frame.cell;
    return pulse;
  }

  // It spoils the counts.
  void judge(const Frame& frame, const FrameSums& sums, std::span<std::uint16_t> counts,
             FrameSummary& summary) const {
    summary.lit = sums.lit;
    summary.adu = sums.adu;
    summary.regions.assign(sums.regions.begin(),
                           sums.regions.begin() + std::ssize(recipe_.tuning.regions));
    summary.clipped_for_stages = sums.clipped_for_stages;
    summary.doubtful_chips = sums.doubtful_chips;
    add_clipped(sums, summary);

    const Pulse pulse = pulse_of(frame);
    const Corrector& corrector = tools_.corrector.value();
    const std::optional<StageMaps>& maps = corrector.plan().stage_maps;
    summary.is_unmeasured = !corrector.fits(pulse.cell, frame.mode) ||
                            (maps && maps->is_mostly_blind(recipe_.shape, pulse.cell, frame.mode));
    if (summary.is_unmeasured) return;
    if (tools_.integrator) summary.curve = tools_.integrator->curve_of(counts);
    if (!tools_.spots) return;
    list_spots(tools_.spots->find(frame.words, pulse, frame.mode, sums, counts), recipe_,
               frame.position, summary);
  }

  void encode_and_sum_light(const Frame& frame, RawFrame& raw, Light& light,
                            FrameSummary& summary) {
    if (!encodes_ || !tools_.corrector || !raw.corrected.empty() || !raw.photons.empty() ||
        !tools_.corrector->goes_by_light(raw.position)) {
      return encode(frame, frame.words, summary);
    }
    raw.light = &light;
    encode(frame, frame.words, summary, [&](std::size_t first, std::size_t count) {
      light.add(tools_.corrector->light_in(raw.words.whole(), raw.position, first, count));
    });
  }

  void encode(const Frame& frame, FrameWords words, FrameSummary& summary,
              const ChunkEncoder::OnTile& on_tile = {}) {
    if (!encodes_) return;
    thread_local Bytes scratch;
    segment_ = room_in<std::byte>(scratch, kSegmentBytes + room_for_chunk(words.size() / 2));

    Chunk chunk{.position = frame.position, .named_cell = frame.cell, .mode = frame.mode};
    if (!recipe_.pulses.empty()) chunk.pulse = pulse_at(recipe_.pulses, frame.position);
    chunk.size = encoder_.encode(words, owner_.offsets_for(recipe_.form, chunk.row()),
                                 segment_.subspan(gathered_), on_tile);
    summary.bytes = chunk.size;
    summary.crc = crc32c(segment_.subspan(gathered_, chunk.size));
    frame.out->chunks.push_back(chunk);
    if (owners_.empty() || owners_.back().out != frame.out) owners_.push_back({frame.out});
    owners_.back().bytes += chunk.size;
    gathered_ += chunk.size;
    if (gathered_ >= kSegmentBytes) {
      end_segment(gathered_ == chunk.size ? gathered_ : kSegmentBytes);
      if (gathered_ >= kSegmentBytes) end_segment(gathered_);
    }
  }

  // Bytes beyond `size` begin the next. Small trains each get their part of it.
  void end_segment(std::size_t size) {
    if (size == 0) return;
    const Bytes segment = Bytes::allocate(size);
    stream_copy(segment_.first(size), segment.data());
    std::size_t given = 0;
    for (Owner& owner : owners_) {
      const std::size_t part = std::min(owner.bytes, size - given);
      if (part != 0) owner.out->segments.push_back(segment.slice(given, part));
      owner.bytes -= part;
      given += part;
    }
    std::erase_if(owners_, [](const Owner& it) { return it.bytes == 0; });
    gathered_ -= size;
    std::ranges::copy(segment_.subspan(size, gathered_), segment_.begin());
  }

  void keep_original(const Frame& frame, FrameSummary& summary) {
    const unsigned pulse = pulse_at(recipe_.pulses, frame.position).id;
    if (!is_audited(frame.train, pulse, recipe_.audited_per_million)) return;
    thread_local Bytes scratch;
    const std::span room = room_in<std::byte>(scratch, room_for_chunk(frame.words.size() / 2));
    summary.original = scratch.text().substr(0, ChunkEncoder().encode(frame.words, {}, room));
  }

  const ModuleEncoder& owner_;
  const ModuleRecipe& recipe_;
  const Tools& tools_;
  bool encodes_;
  std::vector<Frame> frames_;
  ChunkEncoder encoder_;
  std::vector<RawFrame> raw_;  // These two are members to keep their memory.
  std::vector<FrameSummary> summaries_;
  std::vector<Owner> owners_;     // Whose chunks are being gathered,
  std::span<std::byte> segment_;  // where,
  std::size_t gathered_ = 0;      // and how many bytes of them.
};

ModuleEncoder::ModuleEncoder(ModuleRecipe recipe, Bytes constants)
    : recipe_(std::move(recipe)),
      constants_(recipe_.constants_crc ? std::move(constants) : Bytes{}),
      basis_(recipe_.basis()),
      is_calibrated_(constants_.empty() ? recipe_.shape.counts_photons
                                        : has_dark_frames(recipe_.shape, constants_)) {
  check(constants_.empty() != recipe_.constants_crc.has_value() &&
            (recipe_.form == Processing::raw || !constants_.empty()),
        "a recipe has its constants");
  check(recipe_.judges || recipe_.form != Processing::photons, "unjudged frames lose no bits");
}

ModuleEncoder::~ModuleEncoder() = default;

std::size_t ModuleEncoder::segment_bytes(const Shape& shape) {
  return std::min(shape.fragment_bytes(), std::max(kSegmentBytes, shape.frame_bytes()));
}

const ModuleEncoder::Tools& ModuleEncoder::tools() const {
  std::call_once(tools_made_, [this] {
    auto tools = std::make_unique<Tools>();
    if (!recipe_.shape.takes_constants()) tools->plain.emplace(recipe_);
    if (recipe_.judges && !constants_.empty()) {
      const Corrector& corrector =
          tools->corrector.emplace(recipe_.shape, recipe_.module, constants_, recipe_.form,
                                   recipe_.conversion, recipe_.tuning);
      if (is_calibrated_ && recipe_.integration) {
        tools->integrator = integrator_for(*recipe_.integration, recipe_.shape, recipe_.module,
                                           pixel_maps_in(recipe_.shape, constants_).mask);
      }
      if (is_calibrated_ && recipe_.spots_on) {
        tools->spots.emplace(
            corrector, *recipe_.spots_on, recipe_.tuning.spots,
            SearchMask(recipe_.shape, recipe_.module, recipe_.tuning.spots, recipe_.place));
      }
    }
    tools_ = std::move(tools);
  });
  return *tools_;
}

const Corrector& ModuleEncoder::corrector() const { return tools().corrector.value(); }

std::span<const std::uint16_t> ModuleEncoder::offsets_for(Processing form, unsigned row) const {
  check(row < recipe_.shape.frames, "a frame has a row of the constants");
  if (form != Processing::offset) return {};
  const std::size_t words = recipe_.shape.frame_words();
  return offsets_in(recipe_.shape, constants_).subspan(row * words, words);
}

TrainSummary ModuleEncoder::blank_summary(TrainId train) const {
  return {.train = train,
          .module = recipe_.module,
          .form = recipe_.form,
          .basis = recipe_.judges ? std::optional(basis_) : std::nullopt,
          .is_calibrated = is_calibrated_,
          .constants_crc = recipe_.applied_crc()};
}

std::vector<EncodedFrames> ModuleEncoder::encode(std::span<const ReadFrames> stretches) const {
  std::vector<EncodedFrames> parts(stretches.size());
  Job job(*this, true);
  for (std::size_t i = 0; i < stretches.size(); ++i) job.add(stretches[i], parts[i]);
  job.run();
  return parts;
}

EncodedTrain ModuleEncoder::gather(TrainId train, std::span<EncodedFrames> parts) const {
  check(std::ranges::none_of(parts, &EncodedFrames::is_spoiled), "a train is of its own frames");
  EncodedTrain all{std::move(parts.front().segments), std::move(parts.front().chunks),
                   blank_summary(train)};
  all.summary.frames = std::move(parts.front().summaries);
  for (EncodedFrames& part : parts.subspan(1)) {
    std::ranges::move(part.segments, std::back_inserter(all.segments));
    std::ranges::move(part.chunks, std::back_inserter(all.chunks));
    std::ranges::move(part.summaries, std::back_inserter(all.summary.frames));
  }
  return all;
}

ModulePiece ModuleEncoder::encode_piece(TrainId train, std::span<const ReadFrame> frames,
                                        std::span<std::int16_t> corrected) const {
  EncodedFrames done;
  Job job(*this, true);
  job.add({train, 0, frames}, done, corrected);
  job.run();
  return piece_of(gather(train, {&done, 1}), recipe_.shape);
}

std::optional<std::vector<ReadFrame>> ModuleEncoder::decode(const ModulePiece& piece,
                                                            std::span<const Chunk> chunks) const {
  const Processing form = piece.summary.form;
  const auto has_row = [&](const Chunk& it) { return it.row() < recipe_.shape.frames; };
  const bool is_lossless =
      form == Processing::raw ||
      (form == Processing::offset && piece.index.constants_crc == recipe_.constants_crc);
  if (!is_lossless || !std::ranges::all_of(chunks, has_row)) return std::nullopt;

  const std::size_t words = recipe_.shape.frame_words();
  std::vector<ReadFrame> frames(chunks.size());
  if (!recipe_.shape.takes_constants()) {
    std::ranges::transform(chunks, frames.begin(), [&](const Chunk& it) {
      return ReadFrame{{}, it.named_cell, it.mode, piece.bytes.slice(it.offset, it.size)};
    });
    return frames;
  }
  const auto take = [&](std::size_t at, Planes planes) {
    const Chunk& chunk = chunks[at];
    frames[at] = {{}, chunk.named_cell, chunk.mode};
    planes.join(room_in<std::uint16_t>(frames[at].words, words), offsets_for(form, chunk.row()));
  };
  thread_local ChunkDecoder decoder;
  if (!decoder.decode(chunks_in(piece.bytes, chunks), words, take)) return std::nullopt;
  return frames;
}

std::vector<ReadFrame> ModuleEncoder::restore(const EncodedTrain& train) const {
  const ModulePiece piece = piece_of(train, recipe_.shape);
  return decode(piece, piece.index.chunks).value();
}

std::optional<ModulePiece> ModuleEncoder::redo(const ModulePiece& piece,
                                               std::span<std::int16_t> corrected) const {
  const Processing form = piece.summary.form;
  const TrainId train = piece.summary.train;
  const std::span<const Chunk> chunks = piece.index.chunks;
  EncodedFrames done;
  Job job(*this, form != recipe_.form);
  for (unsigned first = 0; first < chunks.size(); first += kFramesTogether) {
    const std::optional<std::vector<ReadFrame>> frames =
        decode(piece, chunks.subspan(first, std::min(kFramesTogether, chunks.size() - first)));
    if (!frames) return std::nullopt;
    job.add({train, first, *frames}, done, corrected);
    job.run();
  }
  if (form != recipe_.form) {
    ModulePiece other = piece_of(gather(train, {&done, 1}), recipe_.shape);
    for (Chunk& chunk : other.index.chunks) chunk.train = chunks.front().train;
    return other;
  }

  ModulePiece same{piece.bytes, piece.crc, piece.index, blank_summary(train)};
  same.summary.frames = std::move(done.summaries);
  for (std::size_t at = 0; at < chunks.size(); ++at) {
    same.summary.frames[at].bytes = piece.summary.frames[at].bytes;
    same.summary.frames[at].crc = piece.summary.frames[at].crc;
  }
  return same;
}

}  // namespace trainline
