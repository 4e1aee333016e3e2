#include "base/fields.h"
#include "catalog/verdict.h"
#include "harness.h"

namespace trainline::fuzz {

std::vector<std::string> seeds() {
  const LedgerBlock block{{.train = TrainId{1}, .reason = Reason::overload},
                          {.train = TrainId{2}, .outcome = Outcome::partial, .pieces = {{9}, {}}}};
  return {std::string(encode_ledger(block).text())};
}

void run(std::string_view input) {
  const auto block = decode_ledger(Bytes::copy_of(input));
  if (!block) return;
  // Bit for bit, since a result may be NaN, which equals nothing.
  const auto again = decode_ledger(encode_ledger(*block));
  check(again && to_fields(*again) == to_fields(*block), "a ledger survives storage");
  for (const Verdict& verdict : *block) {
    check(verdict.present().size() <= verdict.pieces.size(), "only its modules are present");
    check(!outcome_name(verdict.outcome).empty(), "each outcome has a name");
    explain(verdict.reason);
  }
}

}  // namespace trainline::fuzz
