#include "storage/piece_server.h"

#include <algorithm>
#include <memory>

#include "catalog/layout.h"
#include "catalog/ledger_copies.h"
#include "protocol/transfer/bundle.h"

namespace trainline {
namespace {

constexpr std::size_t kMostWaiting = 4096;
constexpr std::size_t kMostInMemory = 48;
// Beyond those, for askers that have none: one for each node, and for so many clients.
constexpr std::size_t kMostNewcomers = 48;
constexpr std::size_t kReadAheadBytes = 64 << 20;  // For each asker.
constexpr std::size_t kMostReading = 8;
constexpr std::size_t kMostListingsAtOnce = 2;  // Of each kind, so that audits hold up no other.
constexpr Duration kPatience = 3s;
constexpr Duration kPatienceUnderBeam = 10s;       // The asker's port may have little to spare.
constexpr Duration kLongestBetweenReads = 2500ms;  // Past this, the disk itself is slow.
// A listing that takes longer is stuck on the disk, and its asker is left to give up.
constexpr Duration kLongestListing = 60s;
constexpr Duration kLongestAudit = 30min;

struct Answer {
  std::optional<Piece> piece;
  bool is_whole = false;  // A bundle may lack some pieces.
};

Answer read_answer(Shelf& shelf, const PieceRequest& request) {
  if (request.bundled.empty()) {
    const std::optional<Piece> piece = shelf.read(request.key);
    return {piece ? piece : shelf.read_stranded(request.key), piece.has_value()};
  }
  std::vector<Piece> pieces = shelf.read_together(request.bundled);
  if (pieces.size() == request.bundled.size()) return {bundle(request.key, pieces), true};
  for (const PieceKey& key : request.bundled) {
    if (std::ranges::any_of(pieces, [&](const Piece& it) { return it.info.key == key; })) continue;
    if (std::optional<Piece> piece = shelf.read_stranded(key)) pieces.push_back(std::move(*piece));
  }
  return {bundle(request.key, pieces), false};
}

// A stranded ledger may be out of date, and would hide the others' in a survey.
void add_stranded(Shelf& shelf, RangeKey range, std::vector<PieceInfo>& pieces) {
  std::vector<PieceInfo> stranded = shelf.list_stranded(range);
  std::erase_if(stranded, [](const PieceInfo& it) { return !is_of_train(it.key.part); });
  if (stranded.empty()) return;
  pieces.insert(pieces.end(), stranded.begin(), stranded.end());
  std::ranges::stable_sort(pieces, {}, &PieceInfo::key);
  pieces.erase(std::ranges::unique(pieces, {}, &PieceInfo::key).begin(), pieces.end());
}

// The shelf tells of a removed file only while it remembers it. Where that takes a ledger which
// the node does not keep, or the places of scattered pieces, only a pass can tell.
bool may_lack_a_file(const Catalog& catalog, RangeKey range, unsigned node,
                     const ShelfListing& held) {
  const Placement* placement = catalog.placement(range);
  if (placement == nullptr || range.is_constants() || !placement->holding.contains(node))
    return false;
  if (!placement->scattered.empty() && !placement->is_freed()) return true;
  for (unsigned module = 0; module < placement->homes.size() && !placement->is_freed(); ++module) {
    if (std::ranges::count(placement->homes[module], node, &Segment::node) != 0 &&
        !held.files.contains({range, module_part(module)})) {
      return true;
    }
  }
  if (ledger_holders(*catalog.find(range.run), *placement).contains(node)) {
    return !held.files.contains(file_of(ledger_key(range)));
  }
  return !placement->is_freed() && !held.files.contains({range, parity_part(0)});
}

// Its damage cannot be mended, and every pass that looked would call for another.
bool has_a_loss(const Catalog& catalog, RangeKey range) {
  const Placement* placement = catalog.placement(range);
  return placement != nullptr && !placement->loss().is_nothing();
}

// Only the ledger tells whether a node that has no parity should have some.
std::optional<LedgerBlock> ledger_if_no_parity(Shelf& shelf, RangeKey range,
                                               const ShelfListing& held) {
  if (held.files.contains({range, parity_part(0)}) ||
      !held.files.contains(file_of(ledger_key(range)))) {
    return std::nullopt;
  }
  const std::optional<Piece> ledger = shelf.read(ledger_key(range));
  return ledger ? decode_ledger(ledger->bytes) : std::nullopt;
}

bool is_due_parity(const Catalog& catalog, RangeKey range, unsigned node, const ShelfListing& held,
                   const LedgerBlock& ledger) {
  const Placement* placement = catalog.placement(range);
  const auto read = std::ranges::find(held.pieces, ledger_key(range), &PieceInfo::key);
  return placement != nullptr && placement->holding.contains(node) && !placement->is_freed() &&
         read != held.pieces.end() && read->digest == placement->ledger &&
         std::ranges::any_of(ledger, [&](const Verdict& verdict) {
           return verdict.saved() &&
                  std::ranges::count(
                      layout_in(*catalog.find(range.run), *placement, verdict).parity, node) != 0;
         });
}

}  // namespace

PieceServer::PieceServer(Host& host, const Catalog& catalog, Shelf& shelf, Rebuilder& rebuilder,
                         SpareTime& spare, Suspect suspect, Forgot forgot)
    : host_(host),
      catalog_(catalog),
      shelf_(shelf),
      rebuilder_(rebuilder),
      spare_(spare),
      suspect_(std::move(suspect)),
      forgot_(std::move(forgot)),
      sender_(host, [this](NodeId to, const PieceKey& key, bool /*accepted*/) { let_go(to, key); }),
      yielding_(sender_, spare) {}

bool PieceServer::on_message(NodeId from, const Message& message) {
  if (const auto* read = std::get_if<PieceRequest>(&message)) {
    take(from, *read);
    return true;
  }
  if (const auto* request = std::get_if<HoldingsRequest>(&message)) {
    if (request->more) {
      auto rest = remainders_.extract({from, request->token});
      if (rest) send_page(from, {request->token, std::move(rest.mapped().pieces)});
      return true;
    }
    if (listings_.size() < kMostWaiting) listings_.push_back({from, *request, host_.now()});
    resume();
    return true;
  }
  const bool handled = sender_.on_message(from, message);
  if (const auto* pull = std::get_if<PiecePull>(&message)) yielding_.on_pull(from, *pull);
  return handled;
}

void PieceServer::on_link(NodeId peer, bool up) {
  if (up) return;
  askers_.erase(peer);
  std::erase_if(listings_, [&](const Listing& it) { return it.from == peer && !it.on_disk; });
  yielding_.forget(peer);
  sender_.on_link(peer, up);
}

void PieceServer::on_tick() {
  sender_.expire(spare_.beam_is_on() ? kPatienceUnderBeam : kPatience);
  resume();
  const Instant now = host_.now();
  if (now - reassured_ < Surveyor::kReassureEvery) return;
  reassured_ = now;
  std::erase_if(remainders_,
                [&](const auto& it) { return now - it.second.asked > kLongestListing; });
  for (const Listing& listing : listings_) {
    if (now - listing.asked < (listing.request.audit ? kLongestAudit : kLongestListing)) {
      host_.send(listing.from, HoldingsReply{.token = listing.request.token, .pending = true});
    }
  }
  // An asker that waits only for its turn, for memory or for a gap in the beam must not give this
  // node up as silent.
  const bool disk_is_idle = reading_ == 0 && spare_.may_use_disk();
  if (!disk_is_idle && now - read_at_ > kLongestBetweenReads) return;
  for (const auto& [node, asker] : askers_) {
    const bool waits = asker.in_hand.empty() ? !asker.urgent.empty() || !asker.background.empty()
                                             : spare_.beam_is_on() && !asker.background.empty();
    if (waits) host_.send(node, Ping{.reply = true});
  }
}

// Audits and askers take turns at the disk's spare time.
void PieceServer::resume() {
  while (start_listing(/*audit=*/false) || start_read(/*urgent=*/true)) {
  }
  while (spare_.may_use_disk()) {
    if (!(audit_is_next_ && start_listing(/*audit=*/true)) && !start_read(/*urgent=*/false) &&
        !start_listing(/*audit=*/true)) {
      return;
    }
  }
}

// Ledgers are small, builders wait for constants, and `run wait` for a range's first seal.
bool PieceServer::is_urgent(NodeId from, const PieceKey& key) const {
  if (key.part.kind == Part::Kind::ledger) return true;
  const Placement* placement = catalog_.placement(key.range);
  return from.role != Role::client &&
         (!is_of_train(key.part) || placement == nullptr || !placement->sealed);
}

bool PieceServer::askers_are_idle() const {
  return reading_ == 0 && std::ranges::all_of(askers_, [](const auto& entry) {
           return entry.second.background.empty();
         });
}

void PieceServer::take(NodeId from, const PieceRequest& request) {
  const PieceKey& key = request.key;
  const auto is_alike = [&key](const PieceKey& other) { return file_of(other) == file_of(key); };
  if (request.bundled.size() > kMostBundledPieces ||
      !std::ranges::all_of(request.bundled, is_alike)) {
    return host_.send(from, PieceCancel{key});
  }
  if (const auto rebuilt = from.role == Role::storage ? rebuilder_.take(key) : std::nullopt) {
    return send(from, *rebuilt);
  }
  auto& queue = is_urgent(from, key) ? askers_[from].urgent : askers_[from].background;
  if (queue.size() >= kMostWaiting) return host_.send(from, PieceCancel{key});
  queue.push_back(request);
  resume();
}

// An asker on a slow link must not fill the memory that the others need.
bool PieceServer::Asker::is_due(bool is_urgent, std::size_t share) const {
  const std::size_t most = std::max<std::size_t>(2, std::min(kReadAheadBytes / last_size, share));
  return is_urgent ? !urgent.empty() && in_hand.size() <= most
                   : !background.empty() && in_hand.size() < most;
}

// Askers take turns, or one with a long queue would make the others give this node up as silent.
bool PieceServer::start_read(bool urgent) {
  const std::size_t in_memory = reading_ + sender_.transfers() + yielding_.unoffered_pieces();
  if (reading_ >= kMostReading) return false;
  const std::size_t busy = std::ranges::count_if(
      askers_, [](const auto& entry) { return !entry.second.in_hand.empty(); });
  const std::size_t share = kMostInMemory / (busy + 1);  // One is left for the next to come.
  const bool has_room = in_memory < kMostInMemory + (urgent ? kMostReading : 0);
  const auto is_due = [&](const auto& entry) {
    const bool is_let_in =
        entry.second.in_hand.empty() &&
        (entry.first.role != Role::client || in_memory < kMostInMemory + kMostNewcomers);
    return (has_room || is_let_in) && entry.second.is_due(urgent, share);
  };
  auto next = std::find_if(askers_.upper_bound(served_last_), askers_.end(), is_due);
  if (next == askers_.end()) next = std::ranges::find_if(askers_, is_due);
  if (next == askers_.end()) return false;
  auto& [from, asker] = *next;
  auto& queue = urgent ? asker.urgent : asker.background;
  served_last_ = from;
  audit_is_next_ = true;
  asker.in_hand.insert(queue.front().key);
  read(from, queue.front(), urgent);
  queue.pop_front();
  return true;
}

void PieceServer::read(NodeId from, const PieceRequest& request, bool urgent) {
  if (reading_++ == 0) read_at_ = host_.now();
  const auto answer = std::make_shared<Answer>();
  const std::optional<Instant> began = urgent ? std::nullopt : std::optional(spare_.begin_step());
  host_.offload(
      Host::Pool::read,
      [answer, request, shelf = &shelf_] { *answer = read_answer(*shelf, request); },
      [this, answer, from, key = request.key, began](const std::exception_ptr& /*error*/) {
        --reading_;
        read_at_ = host_.now();
        if (began) spare_.end_step(*began);
        if (!answer->is_whole) suspect_(key.range);
        if (!answer->piece) {
          host_.send(from, PieceCancel{key});
          return let_go(from, key);
        }
        if (const auto asker = askers_.find(from); asker != askers_.end()) {
          asker->second.last_size = std::max<std::size_t>(1, answer->piece->bytes.size());
          send(from, *answer->piece);
        }
        resume();
      });
}

void PieceServer::send(NodeId to, const Piece& piece) {
  is_of_train(piece.info.key.part) ? yielding_.send(to, piece) : sender_.offer(to, piece);
}

void PieceServer::let_go(NodeId from, const PieceKey& key) {
  if (const auto asker = askers_.find(from); asker != askers_.end()) {
    asker->second.in_hand.erase(key);
  }
  yielding_.on_ended(from, key);
  resume();
}

// A range can have a million pieces on one node. The asker fetches them page by page, so that they
// outgrow neither a message nor what may wait on a link.
void PieceServer::send_page(NodeId to, HoldingsReply reply) {
  // The trains of a block take less than pieces of their own would, and its gaps may take more.
  std::size_t page = 0;
  for (std::size_t weight = 0; page < reply.pieces.size() && weight < HoldingsReply::kMostPieces;) {
    const TrainBlock& block = reply.pieces.rbegin()[static_cast<std::ptrdiff_t>(page++)].block;
    weight += 1 + block.trains.size() / 2 + 2 * block.gaps.size();
  }
  if (page < reply.pieces.size()) {
    std::vector<PieceInfo> rest = std::move(reply.pieces);
    reply.pieces.assign(rest.end() - static_cast<std::ptrdiff_t>(page), rest.end());
    rest.resize(rest.size() - page);
    remainders_[{to, reply.token}] = {std::move(rest), host_.now()};
    reply.more = true;
  }
  host_.send(to, reply);
}

bool PieceServer::start_listing(bool audit) {
  std::size_t running = 0;
  auto next = listings_.end();
  for (auto it = listings_.begin(); it != listings_.end(); ++it) {
    if (it->request.audit != audit) continue;
    running += it->on_disk ? 1 : 0;
    if (!it->on_disk && next == listings_.end()) next = it;
  }
  if (next == listings_.end() || running >= kMostListingsAtOnce) return false;
  if (audit) audit_is_next_ = false;
  if (audit && !next->audit) next->audit = std::make_shared<AuditSteps>(next->request.range);
  step(next);
  return true;
}

void PieceServer::step(std::list<Listing>::iterator listing) {
  listing->on_disk = true;
  const auto found = std::make_shared<std::optional<ShelfListing>>();
  const auto failed = std::make_shared<bool>();
  const auto ledger = std::make_shared<std::optional<LedgerBlock>>();
  const Instant began = listing->audit ? spare_.begin_step() : Instant{};
  host_.offload(
      Host::Pool::read,
      [found, failed, ledger, audit = listing->audit, range = listing->request.range,
       is_to_read = !listing->audit && listing->from.role != Role::control, shelf = &shelf_] {
        try {
          *found = audit ? audit->step(*shelf) : shelf->list(range, /*audit=*/false);
          if (audit && *found) *ledger = ledger_if_no_parity(*shelf, range, **found);
          if (is_to_read) add_stranded(*shelf, range, (*found)->pieces);
        } catch (const std::exception& error) {
          found->emplace().problems.emplace_back(error.what());
          *failed = true;
        }
      },
      [this, found, failed, ledger, listing, began](const std::exception_ptr& /*error*/) {
        listing->on_disk = false;
        if (listing->audit) spare_.end_step(began);
        if (std::optional<ShelfListing>& held = *found) {
          const RangeKey range = listing->request.range;
          const unsigned self = host_.self().index;
          if ((!held->problems.empty() && (listing->audit || !has_a_loss(catalog_, range))) ||
              (listing->audit && may_lack_a_file(catalog_, range, self, *held)) ||
              (*ledger && is_due_parity(catalog_, range, self, *held, **ledger))) {
            suspect_(range);
          }
          // The coordinator would take a broken file's pieces for never stored.
          *failed |= held->has_broken_file && listing->from.role == Role::control;
          send_page(listing->from, {.token = listing->request.token,
                                    .pieces = std::move(held->pieces),
                                    .problems = std::move(held->problems),
                                    .failed = *failed,
                                    .lacks_a_disk = held->lacks_a_disk || held->has_broken_file ||
                                                    (forgot_ && forgot_(range.run))});
        }
        if (found->has_value() || !host_.linked(listing->from)) listings_.erase(listing);
        resume();
      });
}

}  // namespace trainline
