#include "storage/salvage.h"

#include <ranges>

namespace trainline {
namespace {

constexpr std::size_t kMostUnderWay = 8;  // Further requests are dropped, and come again.

}  // namespace

bool Salvage::on_message(NodeId from, const Message& message) {
  const auto* request = std::get_if<SalvageRequest>(&message);
  if (request == nullptr) return false;
  const Verdict& verdict = request->verdict;
  const TrainKey train{request->range.run, verdict.train};
  if (from.role != Role::control || request->wanted.empty() || !verdict.has(request->wanted) ||
      !wanted_(verdict.key(request->range, request->wanted.front())) ||
      under_way_.contains(train) || under_way_.size() >= kMostUnderWay) {
    return true;
  }
  const auto survey = std::make_shared<Survey>(Survey{.range = request->range});
  for (const Holding& source : request->sources) survey->pieces[source.info.key] = source;
  under_way_.insert(train);
  rebuilder_.obtain(survey, verdict, request->wanted,
                    [this, train](const std::optional<RangeReader::Pieces>& pieces) {
                      under_way_.erase(train);
                      if (pieces) keep(train, *pieces);
                    });
  return true;
}

void Salvage::keep(TrainKey train, const RangeReader::Pieces& pieces) {
  for (const Piece& piece : pieces | std::views::values) {
    if (!wanted_(piece.info.key)) continue;
    under_way_.insert(train);
    store_.store(piece, [this, train, key = piece.info.key](bool /*fsynced*/) {
      under_way_.erase(under_way_.find(train));
      stored_(key);
    });
  }
}

}  // namespace trainline
