#include "stream/train_renderer.h"

#include <algorithm>
#include <limits>

#include "catalog/pulse_plan.h"
#include "processing/reading/train_decoder.h"
#include "processing/spots/frame_notes.h"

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

TrainRenderer::TrainRenderer(const Run& run)
    : run_(run.id),
      settings_(run.settings),
      plain_(std::in_place, settings_.shape, 0, settings_.series) {}

void TrainRenderer::render(const std::vector<Bytes>& pieces, const FrameSelection& selection,
                           unsigned threads, ArrayPool& arrays, std::span<Order> orders) {
  std::call_once(made_, [this] {
    for (unsigned module = 0; module < constants_.size(); ++module) {
      calibrators_.emplace_back(dark_shape_, module, constants_[module].bytes, settings_.processing,
                                settings_.conversion, !settings_.notes_unstated);
    }
  });
  std::map<unsigned, std::optional<PieceIndex>> indexes;                   // By module.
  std::map<unsigned, std::map<std::uint32_t, std::vector<float>>> curves;  // And by offset.
  for (Order& order : orders) {
    const unsigned any = (ModuleSet::first(pieces.size()) - order.train.missing).members().at(0);
    std::optional<PieceIndex>& index = indexes[any];
    if (!index) index = read_piece_index(pieces[any].span(), pieces[any].size());
    if (!index) throw DamagedPiece(any);
    if (settings_.integration) {
      if (!curves.contains(any)) curves[any] = read_curves(pieces[any]);
      order.train.binning = settings_.integration;
      order.train.curves = std::move(curves[any][order.offset]);
      order.train.curves.resize(settings_.curve_bytes() / sizeof(float),
                                std::numeric_limits<float>::quiet_NaN());
    }
    for (const Chunk& chunk :
         std::ranges::equal_range(index->chunks, order.offset, {}, &Chunk::train)) {
      if (selection.only_hits && !std::ranges::binary_search(order.hits.value(), chunk.position))
        continue;
      if (selection.pulses && std::ranges::count(*selection.pulses, chunk.pulse_id()) == 0)
        continue;
      order.train.positions.push_back(chunk.position);
      order.train.pulses.push_back(chunk.pulse_id());
    }
    decode(pieces, threads, arrays, order);
  }
}

void TrainRenderer::decode(const std::vector<Bytes>& pieces, unsigned threads, ArrayPool& arrays,
                           Order& order) {
  StreamedTrain& train = order.train;
  const std::vector<std::uint32_t> offsets(pieces.size(), order.offset);
  Shape& shape = train.shape = settings_.shape;
  shape.frames = train.positions.size();
  const std::size_t pixels = std::size_t{shape.frames} * shape.modules * shape.frame_pixels();
  train.pixels = arrays.allocate(pixels * sizeof(float));
  const TrainPieces given{
      shape.modules, train.positions, shape.as_stored(settings_.processing).frame_words(),
      [&](std::size_t module) { return train.missing.contains(module) ? Bytes{} : pieces[module]; },
      offsets};
  const std::span out(reinterpret_cast<float*>(train.pixels.data()), pixels);
  if (plain_) return render_plain_train(given, *plain_, out, threads);
  decode_train<float>(
      given, out, threads,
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
