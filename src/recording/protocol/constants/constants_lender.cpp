#include "protocol/constants/constants_lender.h"

#include <algorithm>

namespace trainline {
namespace {

constexpr unsigned kKeepersOfAModule = 2;
constexpr Duration kLongestLoan = 10s;  // To a node that has stopped pulling.

}  // namespace

ModuleSet modules_kept_by(unsigned builder, unsigned builders, unsigned modules) {
  const unsigned groups = std::clamp(builders / kKeepersOfAModule, 1U, modules);
  ModuleSet kept;
  if (builder >= kKeepersOfAModule * groups) return kept;
  for (unsigned module = builder % groups; module < modules; module += groups) kept.insert(module);
  return kept;
}

bool ConstantsLender::on_message(NodeId from, const Message& message) {
  if (const auto* request = std::get_if<PieceRequest>(&message)) {
    const Piece* piece = find_(request->key);
    piece != nullptr ? sender_.offer(from, *piece) : host_.send(from, PieceCancel{request->key});
    return true;
  }
  const auto* pull = std::get_if<PiecePull>(&message);
  const auto* ack = std::get_if<PieceAck>(&message);
  const PieceKey* key = pull != nullptr ? &pull->key : ack != nullptr ? &ack->key : nullptr;
  return key != nullptr && key->range.is_constants() && sender_.on_message(from, message);
}

void ConstantsLender::on_tick() { sender_.expire(kLongestLoan); }

}  // namespace trainline
