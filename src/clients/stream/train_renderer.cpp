#include "stream/train_renderer.h"

#include <algorithm>
#include <limits>

#include "catalog/pulse_plan.h"
#include "processing/reading/train_decoder.h"

namespace trainline {

TrainRenderer::TrainRenderer(const Run& run, const Run& dark, std::vector<Piece> constants)
    : run_(run.id),
      dark_(dark.id),
      settings_(run.settings),
      dark_shape_(dark.settings.shape),
      constants_(std::move(constants)) {
  if (settings_.needs_constants()) return;  // Such a run is given no frames of other cells.
  for (unsigned module = 0; module < settings_.shape.modules; ++module) {
    for (unsigned row = 0; row < settings_.shape.frames; ++row) {
      if (const auto cell = cell_of_row(settings_, &dark, module, row))
        cells_[{module, row}] = *cell;
    }
  }
}

void TrainRenderer::render(const std::vector<Bytes>& pieces, const FrameSelection& selection,
                           const std::vector<std::uint32_t>& hits, unsigned threads,
                           ArrayPool& arrays, StreamedTrain& train) {
  std::call_once(made_, [this] {
    for (unsigned module = 0; module < constants_.size(); ++module) {
      calibrators_.emplace_back(dark_shape_, module, constants_[module].bytes, settings_.processing,
                                settings_.conversion, !settings_.notes_unstated);
    }
  });
  const auto any = std::ranges::find_if_not(pieces, &Bytes::empty);
  const auto index =
      any == pieces.end() ? std::nullopt : read_piece_index(any->span(), any->size());
  if (!index) throw DamagedPiece(any - pieces.begin());
  for (const Chunk& chunk : index->chunks) {
    if (selection.only_hits && !std::ranges::binary_search(hits, chunk.position)) continue;
    if (selection.pulses && std::ranges::count(*selection.pulses, chunk.pulse_id()) == 0) continue;
    train.positions.push_back(chunk.position);
    train.pulses.push_back(chunk.pulse_id());
  }

  Shape& shape = train.shape = settings_.shape;
  shape.frames = train.positions.size();
  const std::size_t pixels = std::size_t{shape.frames} * shape.modules * shape.frame_pixels();
  train.pixels = arrays.allocate(pixels * sizeof(float));
  decode_train<float>(
      {shape.modules, train.positions, shape.as_stored(settings_.processing).frame_words(),
       [&](std::size_t module) { return pieces[module]; }},
      {reinterpret_cast<float*>(train.pixels.data()), pixels}, threads,
      [this](std::size_t module, const Chunk& chunk, Planes planes, std::span<float> place) {
        const auto cell = cells_.find({module, chunk.row()});
        if (cell != cells_.end() && chunk.named_cell && *chunk.named_cell != cell->second) {
          std::ranges::fill(place, std::numeric_limits<float>::quiet_NaN());
        } else {
          calibrators_[module].render(planes, chunk, place);
        }
      });
}

}  // namespace trainline
