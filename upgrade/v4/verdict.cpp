#include "v4/verdict.h"

#include <algorithm>

#include "base/archive.h"
#include "v4/format.h"
#include "v4/ledger_encoding.h"
#include "v4/old_formats.h"

namespace trainline::v4 {
namespace {

struct StoredLedger {
  LedgerBlock verdicts;
  std::string readings;  // Encoded, as most readers want only the verdicts.
};

std::optional<StoredLedger> read_stored(const Bytes& bytes) {
  const std::optional<std::string_view> body = without_format_mark(bytes.text());
  return body ? from_archive<StoredLedger>(*body) : std::nullopt;
}

}  // namespace

std::string_view outcome_name(Outcome outcome) {
  switch (outcome) {
    case Outcome::complete:
      return "complete";
    case Outcome::partial:
      return "partial";
    case Outcome::lost:
      break;
  }
  return "lost";
}

std::string_view explain(Reason reason) {
  switch (reason) {
    case Reason::none:
      break;
    case Reason::not_read_out:
      return "not read out: the front-end was down or paused, or its clock was wrong";
    case Reason::bad_readout:
      return "bad readout: too few frames or a wrong train ID";
    case Reason::frontend_silent:
      return "the front-end did not answer";
    case Reason::overload:
      return "overload: the front-end's buffer overflowed";
    case Reason::no_builder:
      return "no builder saved it in time";
    case Reason::no_storage:
      return "too few storage nodes were reachable, or took it in time";
    case Reason::hall_down:
      return "the hall was down";
    case Reason::storage_full:
      return "the storage disks were full";
    case Reason::builder_died:
      return "its builder died or fell silent, and no other copy was left";
    case Reason::no_constants:
      return "the dark run lacks the module, so its photons cannot be counted";
    case Reason::packets_missing:
      return "packets from the detector are missing";
    case Reason::nothing_came:
      return "nothing came from the detector with this train ID";
    case Reason::id_skipped:
      return "the timing system skipped this train ID";
    case Reason::wrong_sender:
      return "wrong cable: the packets are another module's or port's";
    case Reason::wrong_readout:
      return "the detector sends other data than the configuration says";
    case Reason::run_unknown:
      return "the front-end heard of the run too late";
    case Reason::builders_unreachable:
      return "the front-end could reach no builder";
    case Reason::given_up:
      return "given up after an outage, while storage nodes that may have it were away";
  }
  return "";
}

std::string explain(const Verdict& verdict) {
  return std::string(explain(verdict.reason)) +
         (verdict.detail.empty() ? "" : "; " + verdict.detail);
}

ModuleSet Verdict::present() const {
  ModuleSet modules;
  for (unsigned module = 0; module < pieces.size() && module < ModuleSet::kCapacity; ++module) {
    if (pieces[module].size != 0) modules.insert(module);
  }
  return modules;
}

bool Verdict::has(const std::vector<Part>& parts) const {
  return saved() && std::ranges::all_of(parts, [modules = present()](Part part) {
           return part.index < ModuleSet::kCapacity &&
                  (part.kind == Part::Kind::parity ||
                   (part.kind == Part::Kind::module && modules.contains(part.index)));
         });
}

std::uint64_t stored_bytes(const Verdict& verdict) {
  std::uint64_t bytes = 0;
  for (const Digest& piece : verdict.pieces) bytes += piece.size;
  return bytes;
}

// The bytes are those of a StoredLedger.
Bytes encode_ledger_of(const std::vector<const Verdict*>& verdicts,
                       const std::vector<Readings>& readings) {
  std::string stored = with_format_mark({});
  Encoder out(stored);
  out(cereal::make_size_tag(verdicts.size()));
  for (const Verdict* verdict : verdicts) out(*verdict);
  out(to_archive(readings));
  return Bytes::copy_of(stored);
}

Bytes encode_ledger(const LedgerBlock& block, const std::vector<Readings>& readings) {
  std::vector<const Verdict*> verdicts;
  for (const Verdict& verdict : block) verdicts.push_back(&verdict);
  return encode_ledger_of(verdicts, readings);
}

std::optional<LedgerBlock> decode_ledger(const Bytes& bytes) {
  auto stored = read_stored(bytes);
  return stored ? std::optional(std::move(stored->verdicts))
                : old_formats::read_verdicts(bytes.text());
}

std::optional<std::vector<Readings>> decode_readings(const Bytes& ledger) {
  const auto stored = read_stored(ledger);
  return stored ? from_archive<std::vector<Readings>>(stored->readings)
                : old_formats::read_readings(ledger.text());
}

}  // namespace trainline::v4
