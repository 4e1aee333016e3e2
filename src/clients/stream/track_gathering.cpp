#include "stream/track_gathering.h"

#include <algorithm>
#include <utility>

#include "catalog/ledger_row.h"
#include "catalog/required.h"
#include "catalog/tracks.h"
#include "client/error.h"
#include "processing/plain/source_piece.h"

namespace trainline {
namespace {

constexpr const char* kUnreadable = "it is saved, but could not be read";

}  // namespace

TrackGathering::TrackGathering(const Tools& tools, const Run& track,
                               const std::vector<TrainId>& trains)
    : tools_(tools), track_(track.id), name_(source_name_of(track.settings)) {
  for (const TrainId train : trains) {
    if (is_due(track, train)) awaited_.push_back(train);
  }
}

bool TrackGathering::advance() {
  const Run* track = tools_.session.catalog().find(track_);
  while (track != nullptr && !answer_.waiting()) {
    if (answer_.ready()) {
      found_.merge(answer_.take());
      for (const TrainId train : std::exchange(asked_, {})) miss(train, kUnreadable);
    }
    if (awaited_.empty()) return true;
    if (!begin_next(*track)) return false;
  }
  return track == nullptr;
}

TrackGathering::Sources TrackGathering::take() {
  while (!awaited_.empty()) miss(awaited_.back(), "it did not come within max_lag");
  for (auto& [train, source] : found_) source.name = name_;
  return std::move(found_);
}

// Unless it has been found.
void TrackGathering::miss(TrainId train, std::string why) {
  found_.try_emplace(train, StreamedSource{.why_missing = std::move(why)});
  std::erase(awaited_, train);
}

// False if it must wait.
bool TrackGathering::begin_next(const Run& track) {
  const TrainId train = awaited_.front();
  if (!track.contains(train)) {
    miss(train, "its recording has ended");
    return true;
  }
  if (!track.has_verdict(train)) return false;
  const Verdict* verdict = track.verdict_of(train);
  if (verdict == nullptr) {
    const std::uint32_t range = track.range_of(train).index;
    if (std::exchange(ledger_range_, range) != range || ledger_.idle()) {
      tools_.session.reader().ledger(track, range, ledger_.expect());
    }
    if (!ledger_.ready()) return false;
    if (ledger_.peek()) verdict = track.verdict_of(train, *ledger_.peek());
  }
  if (verdict == nullptr) {
    miss(train, "its ledger could not be read");
    return true;
  }

  std::vector<LedgerRow> saved;
  for (LedgerRow& row : rows_of(*verdict, track.step())) {
    if (!std::ranges::binary_search(awaited_, row.train)) continue;
    row.good().empty() ? miss(row.train, explain(row)) : saved.push_back(std::move(row));
  }
  if (saved.empty()) return true;
  try {
    ask(track, *verdict, saved);
    return !answer_.idle();
  } catch (const ClientError& error) {
    for (const LedgerRow& row : saved) miss(row.train, error.what());
    return true;
  }
}

void TrackGathering::ask(const Run& track, const Verdict& verdict,
                         const std::vector<LedgerRow>& rows) {
  const Decode decode = decoder_of(track, rows);
  if (!decode) return;
  ModuleSet modules;
  for (const LedgerRow& row : rows) {
    asked_.push_back(row.train);
    modules = modules | row.good();
  }
  std::vector<Part> parts;
  for (const unsigned module : modules.members()) parts.push_back(module_part(module));

  Session& session = tools_.session;
  const auto on_pieces = [&session, decode, count = verdict.pieces.size(), done = answer_.expect()](
                             const std::optional<RangeReader::Pieces>& gathered) {
    if (!gathered) return done({});
    std::vector<Bytes> pieces(count);
    for (const auto& [part, piece] : *gathered) pieces.at(part.index) = piece.bytes;
    const auto sources = std::make_shared<Sources>();
    session.host().offload(
        Host::Pool::compute, [decode, pieces, sources] { decode(pieces, *sources); },
        [&session, done, sources](const std::exception_ptr& /*error*/) {
          done(std::move(*sources));
          session.host().tick_within(0ns);
        });
  };
  session.reader().survey(
      track.range_of(verdict.train), /*audit=*/false,
      [&session, verdict, parts, on_pieces](const std::shared_ptr<Survey>& survey) {
        session.reader().gather(survey, verdict, parts, on_pieces);
      },
      {verdict});
}

TrackGathering::Decode TrackGathering::decoder_of(const Run& track,
                                                  const std::vector<LedgerRow>& rows) const {
  if (track.settings.source) {
    return
        [source = *track.settings.source, rows](const std::vector<Bytes>& pieces, Sources& into) {
          const Bytes& piece = pieces.front();
          const PieceIndex index = read_piece_index(piece.span(), piece.size()).value();
          for (const LedgerRow& row : rows) {
            std::vector<Bytes> arrays = decode_arrays(source, piece, index, row.offset).value();
            into[row.train] = {.specs = source.arrays, .arrays = std::move(arrays)};
          }
        };
  }
  const std::shared_ptr<TrainRenderer> renderer = tools_.renderer(track);
  if (!renderer) return nullptr;
  return [renderer, rows, &arrays = tools_.arrays, threads = tools_.threads](
             const std::vector<Bytes>& pieces, Sources& into) {
    std::vector<TrainRenderer::Order> orders;
    for (const LedgerRow& row : rows) {
      orders.push_back({.train = {.key = {.train = row.train},
                                  .missing = ModuleSet::first(pieces.size()) - row.good()},
                        .offset = row.offset});
    }
    renderer->render(pieces, {}, threads, arrays, orders);
    for (const TrainRenderer::Order& order : orders) {
      into[order.train.key.train] = {.shape = order.train.shape, .pixels = order.train.pixels};
    }
  };
}

}  // namespace trainline
