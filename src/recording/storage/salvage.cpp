#include "storage/salvage.h"

#include <ranges>
#include <utility>

#include "processing/parity/parity.h"
#include "processing/piece.h"

namespace trainline {
namespace {

constexpr std::size_t kMostUnderWay = 8;
constexpr std::size_t kMostWaiting = 4096;  // Further requests are dropped, and come again.
constexpr std::size_t kMostInMemory = 2;

// No verdict says how long the unknown pieces are, so each one's own index must.
RangeReader::Pieces rebuild(const SalvageRequest& request, const RangeReader::Pieces& sources) {
  const Verdict& verdict = request.verdict;
  std::vector<Bytes> modules(verdict.pieces.size());
  std::map<unsigned, Bytes> parity;
  for (const auto& [part, piece] : sources) {
    (part.kind == Part::Kind::parity ? parity[part.index] : modules.at(part.index)) = piece.bytes;
  }
  std::vector<std::uint32_t> sizes;
  for (const Digest& digest : verdict.pieces) sizes.push_back(digest.size);
  RangeReader::Pieces made;
  if (!rebuild_pieces(modules, sizes, parity, verdict.parity_is_copy)) return made;
  for (const Part part : request.wanted) {
    const Bytes& padded = modules.at(part.index);
    if (const std::optional<std::size_t> size = unpadded_bytes(padded.span())) {
      const Bytes bytes = padded.slice(0, *size);
      made[part] = {verdict.info(request.range, part, digest_of(bytes)), bytes};
    }
  }
  return made;
}

}  // namespace

bool Salvage::on_message(NodeId from, const Message& message) {
  const auto* request = std::get_if<SalvageRequest>(&message);
  if (request == nullptr) return false;
  const TrainKey train{request->range.run, request->verdict.train};
  if (from.role != Role::control || request->wanted.empty() ||
      !request->verdict.has(request->wanted) || under_way_.contains(train) ||
      (turns_.size() >= kMostWaiting && !waiting_.contains(train))) {
    return true;
  }
  if (waiting_.insert_or_assign(train, *request).second) turns_.push_back(train);
  start_waiting();
  return true;
}

void Salvage::start_waiting() {
  if (std::exchange(is_starting_, true)) return;  // A request can fail at once.
  while (!turns_.empty() && under_way_.size() < kMostUnderWay &&
         (waiting_.at(turns_.front()).unknown.empty() || trains_in_memory_ < kMostInMemory)) {
    const SalvageRequest request = std::move(waiting_.extract(turns_.front()).mapped());
    turns_.pop_front();
    if (request.sources.empty() ||
        !wanted_(request.verdict.key(request.range, request.wanted.front()))) {
      continue;
    }
    request.unknown.empty() ? obtain(request) : rebuild_unknown(request);
  }
  is_starting_ = false;
}

void Salvage::obtain(const SalvageRequest& request) {
  const TrainKey train{request.range.run, request.verdict.train};
  const auto survey = std::make_shared<Survey>(Survey{.range = request.range});
  for (const Holding& source : request.sources) survey->pieces[source.info.key] = source;
  under_way_.insert(train);
  rebuilder_.obtain(survey, request.verdict, request.wanted,
                    [this, train](const std::optional<RangeReader::Pieces>& pieces) {
                      under_way_.erase(train);
                      if (pieces) keep(train, *pieces);
                      start_waiting();
                    });
}

void Salvage::rebuild_unknown(const SalvageRequest& request) {
  struct Job {
    SalvageRequest request;
    std::size_t awaited = 0;
    RangeReader::Pieces pieces;
  };
  const TrainKey train{request.range.run, request.verdict.train};
  const auto job = std::make_shared<Job>(Job{request, request.sources.size(), {}});
  under_way_.insert(train);
  ++trains_in_memory_;
  const auto on_copied = [this, train, job](const std::optional<Piece>& piece) {
    if (piece) job->pieces[piece->info.key.part] = *piece;
    if (--job->awaited != 0) return;
    host_.offload(
        Host::Pool::compute, [job] { job->pieces = rebuild(job->request, job->pieces); },
        [this, train, job](const std::exception_ptr& error) {
          under_way_.erase(train);
          --trains_in_memory_;
          if (!error) keep(train, job->pieces);
          start_waiting();
        });
  };
  for (const auto& [info, nodes] : request.sources) {
    reader_.copy(info.key, info.digest, nodes, on_copied);
  }
}

void Salvage::keep(TrainKey train, const RangeReader::Pieces& pieces) {
  for (const Piece& piece : pieces | std::views::values) {
    if (!wanted_(piece.info.key)) continue;
    under_way_.insert(train);
    store_.store(piece, [this, train, key = piece.info.key](bool /*fsynced*/) {
      under_way_.erase(under_way_.find(train));
      stored_(key);
      start_waiting();
    });
  }
}

}  // namespace trainline
