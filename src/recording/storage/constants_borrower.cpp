#include "storage/constants_borrower.h"

#include <utility>

#include "protocol/constants/constants_lender.h"

namespace trainline {
namespace {

constexpr Duration kLenderAnswersIn = 1s;

}  // namespace

void ConstantsBorrower::borrow(const PieceInfo& wanted, Done done) {
  const auto [entry, is_new] = loans_.try_emplace(wanted.key, Loan{wanted.digest});
  Loan& loan = entry->second;
  loan.waiting.push_back(std::move(done));
  if (!is_new) return;
  const unsigned module = wanted.key.part.index;
  // The nodes of another detector say at once that they lack them.
  for (unsigned detector = 0; detector < config_.detectors(); ++detector) {
    const unsigned builders = config_.count(Role::builder, detector);
    const unsigned modules = config_.count(Role::frontend, detector);
    loan.lenders.push_back(within_hall(frontend_node(module), detector));
    for (unsigned builder = 0; builder < builders; ++builder) {
      if (!modules_kept_by(builder, builders, modules).contains(module)) continue;
      loan.lenders.push_back(within_hall(builder_node(builder), detector));
    }
  }
  ask(wanted.key);
}

PieceReceiver::Handler ConstantsBorrower::handler(PieceReceiver::Handler others) {
  return {.wanted =
              [this, wanted = std::move(others.wanted)](NodeId from, const PieceKey& key) {
                if (!key.range.is_constants()) return wanted && wanted(from, key);
                Loan* loan = asked_of(from, key);
                if (loan != nullptr) loan->answer_by = Instant::max();
                return loan != nullptr;
              },
          .ended =
              [this, ended = std::move(others.ended)](NodeId from, const PieceKey& key,
                                                      std::optional<Piece> piece) {
                if (key.range.is_constants()) return on_ended(from, key, piece);
                if (ended) ended(from, key, std::move(piece));
              }};
}

void ConstantsBorrower::on_tick() {
  std::vector<std::pair<NodeId, PieceKey>> overdue;
  for (const auto& [key, loan] : loans_) {
    if (host_.now() > loan.answer_by) overdue.emplace_back(loan.lenders.front(), key);
  }
  for (const auto& [lender, key] : overdue) on_ended(lender, key, std::nullopt);
}

void ConstantsBorrower::ask(const PieceKey& key) {
  Loan& loan = loans_.at(key);
  std::erase_if(loan.lenders, [this](NodeId it) { return !host_.linked(it); });
  if (loan.lenders.empty()) return finish(key, std::nullopt);
  loan.answer_by = host_.now() + kLenderAnswersIn;
  host_.send(loan.lenders.front(), PieceRequest{key});
}

void ConstantsBorrower::on_ended(NodeId from, const PieceKey& key,
                                 const std::optional<Piece>& piece) {
  if (piece) host_.send(from, PieceAck{key, true});
  Loan* loan = asked_of(from, key);
  if (loan == nullptr) return;
  if (piece && piece->info.digest == loan->digest) {
    return finish(key, Piece{{key, loan->digest}, piece->bytes});
  }
  loan->lenders.pop_front();
  ask(key);
}

void ConstantsBorrower::finish(PieceKey key, const std::optional<Piece>& piece) {
  const auto loan = loans_.extract(key);
  for (const Done& done : loan.mapped().waiting) done(piece);
}

ConstantsBorrower::Loan* ConstantsBorrower::asked_of(NodeId node, const PieceKey& key) {
  const auto found = loans_.find(key);
  return found != loans_.end() && found->second.lenders.front() == node ? &found->second : nullptr;
}

}  // namespace trainline
