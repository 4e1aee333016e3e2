#include "fake_hall.h"

#include <algorithm>
#include <string>

#include "processing/parity/parity.h"
#include "processing/piece.h"
#include "protocol/transfer/bundle.h"

namespace trainline {

FakeHall::FakeHall(unsigned trains, unsigned block_trains) : disks(3) {
  config.hall.control = 1;
  config.hall.storage = disks.size();
  const RunSettings settings{.shape = {4, 2, 3, 5},
                             .trains_per_file = 4 * std::max(block_trains, 1U),
                             .builders = 1,
                             .storage = config.hall.storage,
                             .block_trains = block_trains};
  append(StartRun{1, settings, kFirst, kFirst + (trains - 1)});
}

void FakeHall::append(Command command) {
  const CatalogEntry entry{catalog.history(), catalog.index() + 1,
                           encode_entry({random(), {std::move(command)}})};
  catalog.apply(entry.entry);
  if (subscribed_ && !control_silent) reply(control_node(0), entry);
}

void FakeHall::save(unsigned n) { save_block(n, 0); }

void FakeHall::save_block(unsigned n, unsigned count, const std::vector<BlockGap>& gaps) {
  const Run& run = *catalog.find(kRun);
  const Shape& shape = run.settings.shape;
  Verdict verdict{.train = kFirst + n,
                  .outcome = gaps.empty() ? Outcome::complete : Outcome::partial,
                  .attempt = AttemptId{random()},
                  .frames = shape.frames * std::max(count, 1U),
                  .decided_at = wall() + 1ns * catalog.index(),
                  .block = {count, std::vector<BlockTrain>(count, {shape.frames}), gaps}};
  std::vector<Bytes> pieces;
  for (unsigned module = 0; module < shape.modules; ++module) {
    std::string piece;
    PieceIndex index;
    for (unsigned offset = 0; offset < verdict.trains(); ++offset) {
      const auto lacks = [&](const BlockGap& gap) {
        return gap.trains.contains(offset) && gap.modules.contains(module) && gap.headers.empty();
      };
      if (std::ranges::any_of(gaps, lacks)) continue;
      PieceWriter writer(shape, {}, 0);
      const std::vector<std::uint16_t> pixels(shape.frame_pixels(), pixel_of(n + offset, module));
      for (unsigned i = 0; i < shape.frames; ++i)
        writer.add_frame(std::as_bytes(std::span(pixels)));
      for (const Chunk& chunk : writer.chunks()) index.chunks.emplace_back(chunk).train = offset;
      piece += writer.bytes().text();
    }
    piece += encode_index(index).text();
    verdict.pieces.push_back(digest_of(pieces.emplace_back(Bytes::copy_of(piece))));
  }
  const Layout layout = lay_out(run.settings, StorageSet::first(disks.size()), verdict.train);
  for (const auto& [part, node] : layout.parts(verdict.present())) {
    const bool parity = part.kind == Part::Kind::parity;
    const Bytes bytes = parity ? make_parity(pieces, std::vector<unsigned>{part.index}, false)[0]
                               : pieces[part.index];
    const PieceInfo info = verdict.info(run.range_of(verdict.train), part, digest_of(bytes));
    disks[node][info.key] = {info, bytes};
  }
  append(Decide{kRun, verdict});
}

void FakeHall::archive(std::uint32_t range) {
  const RangeKey key{kRun, range};
  const Bytes block = encode_ledger(catalog.find(kRun)->ledger_block(range));
  append(Place{key, 1, StorageSet::first(disks.size())});
  for (unsigned node = 0; node < disks.size(); ++node) {
    disks[node][ledger_key(key)] = {{ledger_key(key), digest_of(block)}, block};
    append(Hold{key, 1, node});
  }
}

void FakeHall::record_all() {
  const Run& run = *catalog.find(kRun);
  for (unsigned n = 0; run.contains(kFirst + n); ++n) save(n);
  for (std::uint32_t range = 0; range <= run.range_of(*run.last).index; ++range) archive(range);
}

void FakeHall::send_snapshot() {
  reply(control_node(0), CatalogSnapshot{}, Bytes::copy_of(catalog.snapshot()));
}

void FakeHall::kill(unsigned storage) {
  dead_.insert(storage);
  events_.emplace_back([=](Session& session) { session.on_link(storage_node(storage), false); });
}

bool FakeHall::perform(Session& session, std::vector<Session::Step> steps) {
  bool ended = false;
  steps.insert(steps.begin(), session.sync(3s));
  session.perform(std::move(steps), [&] { ended = true; });
  session.on_link(control_node(0), true);
  while (!ended && elapsed < limit) {
    while (!script_.empty() && script_.begin()->first <= elapsed) {
      script_.extract(script_.begin()).mapped()();
    }
    for (; !events_.empty(); events_.pop_front()) events_.front()(session);
    elapsed += session.on_tick();
  }
  return ended;
}

void FakeHall::send(NodeId to, const Message& message, Bytes /*payload*/) {
  if (to.role == Role::control) {
    if (!control_silent) as_control(message);
    return;
  }
  if (before_storage_hears) before_storage_hears(message);
  if (linked(to) && !paused.contains(to.index)) as_storage(to.index, message);
}

void FakeHall::offload(Pool /*pool*/, std::function<void()> work, Done done) {
  events_.emplace_back([work = std::move(work), done = std::move(done)](Session& /*session*/) {
    work();
    done(nullptr);
  });
}

void FakeHall::as_control(const Message& message) {
  if (std::holds_alternative<Report>(message)) {
    reply(control_node(0),
          ControlBeat{catalog.identity(), catalog.index(), hindrance.empty(), hindrance});
  } else if (std::holds_alternative<Subscribe>(message)) {
    subscribed_ = true;
    send_snapshot();
  } else if (const auto* proposal = std::get_if<Propose>(&message)) {
    for (const Command& command : proposal->commands) append(command);
  } else if (const auto* request = std::get_if<CopyRequest>(&message)) {
    if (on_copy_request) on_copy_request(*request);
  }
}

void FakeHall::as_storage(unsigned node, const Message& message) {
  const NodeId from = storage_node(node);
  const std::map<PieceKey, Piece>& disk = disks[node];
  if (const auto* question = std::get_if<HoldingsRequest>(&message)) {
    HoldingsReply answer{question->token, {}, problems[node]};
    for (const auto& [key, piece] : disk) {
      if (key.range == question->range) answer.pieces.push_back(piece.info);
    }
    reply(from, answer);
  } else if (const auto* request = std::get_if<PieceRequest>(&message)) {
    bundles_.erase({from.index, request->key});
    if (!request->bundled.empty()) {
      std::vector<Piece> pieces;
      for (const PieceKey& key : request->bundled) {
        if (disk.contains(key)) pieces.push_back(disk.at(key));
      }
      const PieceInfo& info =
          (bundles_[{from.index, request->key}] = bundle(request->key, pieces)).info;
      reply(from, PieceOffer{info, info.digest.size, true});
    } else if (const auto found = disk.find(request->key); found != disk.end()) {
      reply(from, PieceOffer{found->second.info, found->second.info.digest.size, true});
    } else {
      reply(from, PieceCancel{request->key});
    }
  } else if (const auto* pull = std::get_if<PiecePull>(&message)) {
    const auto bundled = bundles_.find({from.index, pull->key});
    const Piece& piece = bundled != bundles_.end() ? bundled->second : disk.at(pull->key);
    reply(from, PieceData{pull->key, pull->offset}, piece.bytes.slice(pull->offset, pull->size));
  }
}

void FakeHall::reply(NodeId from, const Message& message, const Bytes& payload) {
  events_.emplace_back([=](Session& session) { session.on_message(from, message, payload); });
}

}  // namespace trainline
