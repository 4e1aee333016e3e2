#include "stream/train_fetcher.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 500ms;  // For a builder's next bytes.

}  // namespace

TrainFetcher::TrainFetcher(Host& host, PieceReceiver& receiver, RangeReader& reader)
    : host_(host), receiver_(receiver), reader_(reader) {
  receiver.set_handler(Role::builder, {.wanted = std::bind_front(&TrainFetcher::wants, this),
                                       .ended = std::bind_front(&TrainFetcher::receive, this)});
}

void TrainFetcher::begin(RangeKey range, const Verdict& verdict, std::vector<NodeId> builders) {
  leave_builder();
  fetch_ = std::make_shared<Fetch>(Fetch{.range = range,
                                         .verdict = verdict,
                                         .untried = std::move(builders),
                                         .pieces = std::vector<Bytes>(verdict.pieces.size()),
                                         .missing = verdict.good()});
}

TrainFetcher::Progress TrainFetcher::advance() {
  Fetch& fetch = *fetch_;
  if (fetch.missing.empty()) return Progress::whole;
  if (fetch.asked_storage) return fetch.source_failed ? Progress::failed : Progress::fetching;
  if (std::exchange(received_bytes_, receiver_.received_bytes()) != receiver_.received_bytes()) {
    received_at_ = host_.now();
  }
  if (builder_ && !fetch.source_failed && host_.linked(*builder_) &&
      host_.now() - received_at_ < kPatience) {
    return Progress::fetching;
  }
  leave_builder();
  fetch.source_failed = false;
  if (fetch.untried.empty()) {
    ask_storage();
  } else {
    ask_builder(fetch.untried.back());
    fetch.untried.pop_back();
  }
  return Progress::fetching;
}

std::vector<Bytes> TrainFetcher::take() {
  leave_builder();
  return std::move(std::exchange(fetch_, {})->pieces);
}

bool TrainFetcher::wants(NodeId from, const PieceKey& key) const {
  return from == builder_ && fetch_->missing.contains(key.part.index) &&
         key == fetch_->verdict.key(fetch_->range, module_part(key.part.index));
}

void TrainFetcher::receive(NodeId from, const PieceKey& key, const std::optional<Piece>& piece) {
  if (piece) host_.send(from, PieceAck{key, true});
  if (!wants(from, key)) return;
  const unsigned module = key.part.index;
  if (piece && piece->info.digest == fetch_->verdict.pieces[module]) {
    fetch_->pieces[module] = piece->bytes;
    fetch_->missing.erase(module);
  } else {
    fetch_->source_failed = true;
  }
}

// Its transfers end as if its link had broken, so that their grants are free for others.
void TrainFetcher::leave_builder() {
  if (const auto builder = std::exchange(builder_, {})) receiver_.on_link(*builder, false);
}

void TrainFetcher::ask_builder(NodeId builder) {
  builder_ = builder;
  received_at_ = host_.now();
  for (const unsigned module : fetch_->missing.members()) {
    host_.send(builder, PieceRequest{fetch_->verdict.key(fetch_->range, module_part(module))});
  }
}

void TrainFetcher::ask_storage() {
  fetch_->asked_storage = true;
  const auto keep = [fetch = fetch_](const std::optional<RangeReader::Pieces>& pieces) {
    fetch->source_failed = !pieces;
    if (!pieces) return;
    for (const auto& [part, piece] : *pieces) fetch->pieces[part.index] = piece.bytes;
    fetch->missing = {};
  };
  reader_.survey(fetch_->range, /*audit=*/false,
                 [this, keep, fetch = fetch_](const std::shared_ptr<Survey>& survey) {
                   std::vector<Part> parts;
                   for (const unsigned module : fetch->missing.members()) {
                     parts.push_back(module_part(module));
                   }
                   if (fetch == fetch_) reader_.gather(survey, fetch->verdict, parts, keep);
                 },
                 {fetch_->verdict});
}

}  // namespace trainline
