#include "protocol/survey/range_reader.h"

#include <algorithm>
#include <set>

#include "catalog/ledger_copies.h"
#include "processing/parity/parity.h"

namespace trainline {
namespace {

constexpr Duration kSurveyPatience = 2s;
// A node that left a question unanswered is not asked again for this long, unless it speaks.
constexpr Duration kPassOver = 10s;

// Computes the wanted parts from enough others. False if the result is not the verdict's.
bool derive(RangeKey range, const Verdict& verdict, const std::vector<Part>& wanted,
            RangeReader::Pieces& pieces) {
  std::vector<Bytes> modules(verdict.pieces.size());
  std::map<unsigned, Bytes> parity;
  for (const auto& [part, piece] : pieces) {
    (part.kind == Part::Kind::parity ? parity[part.index] : modules[part.index]) = piece.bytes;
  }
  std::vector<std::uint32_t> sizes;
  sizes.reserve(modules.size());
  for (const Digest& digest : verdict.pieces) sizes.push_back(digest.size);
  if (!rebuild_pieces(modules, sizes, parity, verdict.parity_is_copy)) return false;

  for (const unsigned module : verdict.present().members()) {
    const Part part = module_part(module);
    if (pieces.contains(part)) continue;
    if (digest_of(modules[module]) != verdict.pieces[module]) return false;
    pieces[part] = {verdict.info(range, part, verdict.pieces[module]), modules[module]};
  }
  std::vector<unsigned> rows;
  for (const Part part : wanted) {
    if (!pieces.contains(part)) rows.push_back(part.index);
  }
  const std::vector<Bytes> made =
      make_parity(modules, rows, verdict.parity_is_copy, Bytes::Use::direct_io);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const Part part = parity_part(rows[i]);
    pieces[part] = {verdict.info(range, part, digest_of(made[i])), made[i]};
  }
  return true;
}

Surveyor::Suffices suffices_for(std::vector<Verdict> needed) {
  if (needed.empty()) return {};
  return [needed = std::move(needed)](const Survey& survey) {
    return std::ranges::all_of(needed, [&](const Verdict& verdict) {
      return can_rebuild(verdict.present(), survey.copies_of(verdict));
    });
  };
}

}  // namespace

// One call of gather().
class RangeReader::Gathering : public std::enable_shared_from_this<Gathering> {
 public:
  Gathering(RangeReader& reader, std::shared_ptr<Survey> survey, Verdict verdict,
            std::vector<Part> wanted, bool may_rebuild,
            std::function<void(std::optional<Pieces>)> done, PieceFetcher::Asker asker = nullptr)
      : reader_(reader),
        asker_(asker),
        survey_(std::move(survey)),
        verdict_(std::move(verdict)),
        wanted_(std::move(wanted)),
        may_rebuild_(may_rebuild),
        done_(std::move(done)) {
    check(verdict_.has(wanted_), "only the parts of a saved train are gathered");
  }

  void advance() {
    const Copies copies = survey_->copies_of(verdict_);
    const bool by_copying =
        std::ranges::all_of(wanted_, [&](Part part) { return is_in_reach(part, copies); });
    const std::size_t enough = verdict_.present().size();
    if (by_copying) {
      for (const Part part : wanted_) fetch(part, copies);
    } else if (may_rebuild_) {
      for (const auto& [part, nodes] : copies) {  // Modules come before parity.
        if (pieces_.size() + fetching_.size() < enough) fetch(part, copies);
      }
    }
    if (!fetching_.empty()) return;
    if (by_copying) {
      deliver();
    } else if (may_rebuild_ && pieces_.size() >= enough) {
      rebuild();
    } else {
      done_(std::nullopt);
    }
  }

 private:
  [[nodiscard]] bool is_coming(Part part) const {
    return pieces_.contains(part) || fetching_.contains(part);
  }

  bool is_in_reach(Part part, const Copies& copies) {
    return is_coming(part) ||
           (copies.contains(part) && !(copies.at(part) & reader_.responsive()).empty());
  }

  void fetch(Part part, const Copies& copies) {
    const std::optional<unsigned> node =
        is_coming(part) ? std::nullopt : reader_.choose(copies.at(part));
    if (!node) return;
    fetching_.insert(part);
    const PieceKey key = verdict_.key(survey_->range, part);
    reader_.fetcher_.fetch(
        *node, key, survey_->pieces.at(key).info.digest.size,
        [self = shared_from_this(), key, node = *node](std::optional<Piece> piece) {
          Holding& listed = self->survey_->pieces.at(key);
          if (piece && piece->info.digest == listed.info.digest) {
            self->pieces_[key.part] = std::move(*piece);
          } else {
            listed.nodes.erase(node);
            self->survey_->withholding.insert(node);
          }
          self->fetching_.erase(key.part);
          self->advance();
        },
        asker_);
  }

  void rebuild() {
    const auto self = shared_from_this();
    reader_.host_.offload(
        Host::Pool::compute,
        [self, range = survey_->range] {
          self->rebuilt_ = derive(range, self->verdict_, self->wanted_, self->pieces_);
        },
        [self](const std::exception_ptr& /*error*/) {
          if (self->rebuilt_) {
            self->deliver();
          } else {
            self->done_(std::nullopt);
          }
        });
  }

  void deliver() {
    std::erase_if(pieces_, [&](const auto& entry) {
      return std::ranges::find(wanted_, entry.first) == wanted_.end();
    });
    done_(std::move(pieces_));
  }

  RangeReader& reader_;
  PieceFetcher::Asker asker_;
  std::shared_ptr<Survey> survey_;
  Verdict verdict_;
  std::vector<Part> wanted_;
  bool may_rebuild_;
  std::function<void(std::optional<Pieces>)> done_;
  Pieces pieces_;
  std::set<Part> fetching_;
  bool rebuilt_ = false;
};

RangeReader::RangeReader(Host& host, PieceReceiver& receiver, unsigned storage_nodes)
    : host_(host), passed_over_until_(storage_nodes), fetcher_(host, receiver), surveyor_(host) {}

bool RangeReader::on_message(NodeId from, const Message& message) {
  if (from.role == Role::storage && from.index < passed_over_until_.size()) {
    passed_over_until_[from.index] = {};
  }
  return surveyor_.on_message(from, message);
}

void RangeReader::on_link(NodeId peer, bool up) {
  if (peer.role != Role::storage) return;
  if (peer.index >= passed_over_until_.size()) passed_over_until_.resize(peer.index + 1);
  passed_over_until_[peer.index] = {};
  fetcher_.on_link(peer, up);
  surveyor_.on_link(peer, up);
}

void RangeReader::on_tick() {
  pass_over(fetcher_.on_tick());
  surveyor_.on_tick();
}

void RangeReader::survey(RangeKey range, bool audit,
                         std::function<void(std::shared_ptr<Survey>)> done,
                         std::vector<Verdict> needed) {
  surveyor_.survey(
      range, responsive(), audit, kSurveyPatience,
      [this, done = std::move(done)](std::shared_ptr<Survey> survey) {
        pass_over(survey->silent);
        done(std::move(survey));
      },
      suffices_for(std::move(needed)));
}

// A node that does not answer is not passed over, as the asker now needs its pieces.
void RangeReader::order(unsigned node, RebuildRequest request, Surveyor::Done done) {
  surveyor_.order(node, std::move(request), kSurveyPatience, std::move(done));
}

void RangeReader::gather(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                         std::vector<Part> wanted, std::function<void(std::optional<Pieces>)> done,
                         PieceFetcher::Asker asker) {
  std::make_shared<Gathering>(*this, survey, verdict, std::move(wanted), true, std::move(done),
                              asker)
      ->advance();
}

void RangeReader::copy_parts(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                             std::vector<Part> wanted,
                             std::function<void(std::optional<Pieces>)> done) {
  std::make_shared<Gathering>(*this, survey, verdict, std::move(wanted), false, std::move(done))
      ->advance();
}

void RangeReader::copy(PieceKey key, Digest digest, StorageSet nodes,
                       std::function<void(std::optional<Piece>)> done) {
  copy_from(key, digest, nodes, StorageSet::first(passed_over_until_.size()), std::move(done));
}

void RangeReader::copy_from(PieceKey key, Digest digest, StorageSet likely, StorageSet untried,
                            std::function<void(std::optional<Piece>)> done) {
  std::optional<unsigned> node = choose(likely & untried);
  if (!node) node = choose(untried);
  if (!node) {
    done(std::nullopt);
    return;
  }
  untried.erase(*node);
  fetcher_.fetch(*node, key, [=, this, done = std::move(done)](std::optional<Piece> piece) {
    if (piece && piece->info.digest == digest) {
      done(std::move(piece));
    } else {
      copy_from(key, digest, likely, untried, done);
    }
  });
}

template <class T>
void RangeReader::read_archived(const Run& run, std::uint32_t range,
                                std::optional<T> (*decode)(const Bytes&),
                                std::function<void(std::optional<T>)> done) {
  const Placement& placement = run.placements.at(range);
  copy(ledger_key({run.id, range}), placement.ledger, ledger_holders(run, placement),
       [decode, done = std::move(done)](const std::optional<Piece>& piece) {
         done(piece ? decode(piece->bytes) : std::nullopt);
       });
}

void RangeReader::readings(const Run& run, std::uint32_t range,
                           std::function<void(std::optional<std::vector<Readings>>)> done) {
  if (!run.archived(range)) return done(run.readings_of(range));
  read_archived(run, range, decode_readings, std::move(done));
}

void RangeReader::ledger(const Run& run, std::uint32_t range,
                         std::function<void(std::optional<LedgerBlock>)> done) {
  if (!run.archived(range)) return done(run.ledger_block(range));
  read_archived(run, range, decode_ledger, std::move(done));
}

StorageSet RangeReader::responsive() {
  const Instant now = host_.now();
  StorageSet nodes;
  for (unsigned node = 0; node < passed_over_until_.size(); ++node) {
    if (host_.linked(storage_node(node)) && passed_over_until_[node] <= now) nodes.insert(node);
  }
  return nodes;
}

std::optional<unsigned> RangeReader::choose(StorageSet nodes) {
  nodes = nodes & responsive();
  if (nodes.empty()) return std::nullopt;
  const NodeId self = host_.self();
  if (self.role == Role::storage && nodes.contains(self.index)) return self.index;
  return nodes.members()[host_.random() % nodes.size()];
}

void RangeReader::pass_over(StorageSet silent) {
  for (const unsigned node : silent.members()) passed_over_until_[node] = host_.now() + kPassOver;
}

}  // namespace trainline
