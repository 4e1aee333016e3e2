#include "catalog/verdict.h"

#include <cereal/types/utility.hpp>

#include <algorithm>

#include "base/fields.h"
#include "catalog/format.h"
#include "catalog/ledger_encoding.h"
#include "catalog/old_formats.h"

namespace trainline {
namespace {

// The verdicts, and the readings. Those stay encoded, as most readers want only the verdicts.
using StoredLedger = std::pair<LedgerBlock, std::string>;

std::optional<StoredLedger> read_stored(const Bytes& bytes) {
  const std::optional<std::string_view> body = without_format_mark(bytes.text());
  return body ? from_fields<StoredLedger>(*body) : std::nullopt;
}

// No list of readings begins with this.
constexpr std::string_view kTrackMarker = "\xff\xff\xff\xff\xff\xff\xff\xff";

// The bytes are those of a StoredLedger.
Bytes write_stored(const std::vector<const Verdict*>& verdicts, const std::string& rest) {
  std::string stored = with_format_mark({});
  FieldEncoder out(stored);
  out(cereal::make_size_tag(verdicts.size()));
  for (const Verdict* verdict : verdicts) out(*verdict);
  out(rest);
  return Bytes::copy_of(stored);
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
      return "its builder did not answer, and no other copy was left";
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
    case Reason::out_of_step:
      return "out of step: the frames may be of another trigger, and are kept apart";
    case Reason::missed_trigger:
      return "the module missed this trigger";
    case Reason::other_ids:
      return "the module was giving other train IDs than the rest";
    case Reason::no_trigger:
      return "no train: the detector skipped this frame number as it was stopped";
    case Reason::not_sent:
      return "the source's program did not hand it in within late_s";
    case Reason::sender_silent:
      return "the source's program was not running, or was out of reach";
    case Reason::doubtful_id:
      return "what the source's program handed in may be of another trigger with this ID";
    case Reason::sender_full:
      return "the source's program had no memory left for it";
    case Reason::source_missing:
      return "a required source is missing";
  }
  return "";
}

std::string_view outcome_name(const Verdict& verdict) {
  return verdict.reason == Reason::no_trigger ? "unused" : outcome_name(verdict.outcome);
}

std::string explain(const Verdict& verdict) {
  const std::string reason(explain(verdict.reason));
  return reason + (reason.empty() || verdict.detail.empty() ? "" : "; ") + verdict.detail;
}

bool Verdict::counts_for(std::uint32_t offset) const {
  const auto has_it = [offset](const BlockSpan& it) { return it.contains(offset); };
  return offset < trains() && std::ranges::none_of(trimmed, has_it);
}

std::vector<BlockSpan> Verdict::live() const {
  std::vector<BlockSpan> spans;
  std::uint32_t from = 0;
  for (const BlockSpan& dead : trimmed) {
    if (dead.offset > from) spans.push_back({from, dead.offset - from});
    from = dead.offset + dead.count;
  }
  if (from < trains()) spans.push_back({from, trains() - from});
  return spans;
}

std::vector<BlockSpan> Verdict::alike() const {
  if (block.gaps.empty()) return live();
  std::vector<std::uint32_t> cuts;
  for (const BlockGap& gap : block.gaps) {
    cuts.insert(cuts.end(), {gap.trains.offset, gap.trains.offset + gap.trains.count});
  }
  std::ranges::sort(cuts);
  std::vector<BlockSpan> spans;
  for (const BlockSpan& whole : live()) {
    const std::uint32_t end = whole.offset + whole.count;
    for (std::uint32_t from = whole.offset; from < end; from += spans.back().count) {
      const auto cut = std::ranges::upper_bound(cuts, from);
      spans.push_back({from, (cut == cuts.end() ? end : std::min(*cut, end)) - from});
    }
  }
  return spans;
}

BlockTrain Verdict::at(std::uint32_t offset) const {
  if (block.count == 0) return {frames, triggered_at, time_quality, shed_frames};
  return offset < block.trains.size() ? block.trains[offset] : BlockTrain{};
}

const TrainResult* Verdict::result_at(std::uint32_t offset) const {
  const std::optional<TrainResult>& own = offset < results.size() ? results[offset] : result;
  return own ? &*own : nullptr;
}

ModuleSet Verdict::present() const {
  ModuleSet modules;
  for (unsigned module = 0; module < pieces.size() && module < ModuleSet::kCapacity; ++module) {
    if (pieces[module].size != 0) modules.insert(module);
  }
  return modules;
}

ModuleSet Verdict::good() const {
  ModuleSet modules = present();
  for (const auto& [module, header] : out_of_step) {
    if (module < ModuleSet::kCapacity) modules.erase(module);
  }
  return modules;
}

PieceInfo Verdict::info(RangeKey range, Part part, Digest digest) const {
  return {.key = key(range, part),
          .digest = digest,
          .frames = frames,
          .modules = part.kind == Part::Kind::parity ? present() : ModuleSet{},
          .triggered_at = triggered_at,
          .out_of_step = out_of_step,
          .block = block,
          .parity_is_copy = parity_is_copy,
          .shed_frames = shed_frames};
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

Bytes encode_ledger_of(const std::vector<const Verdict*>& verdicts,
                       const std::vector<Readings>& readings) {
  return write_stored(verdicts, to_fields(readings));
}

Bytes encode_track_ledger(const std::vector<const Verdict*>& verdicts, const RunSettings& track) {
  RunSettings lasting = track;
  lasting.labels = {};
  if (track.has_own_ids()) lasting.beat.anchors.clear();
  return write_stored(verdicts, std::string(kTrackMarker) + to_fields(lasting));
}

std::optional<RunSettings> decode_track_settings(const Bytes& ledger) {
  const auto stored = read_stored(ledger);
  if (!stored || !stored->second.starts_with(kTrackMarker)) return std::nullopt;
  auto settings =
      from_fields<RunSettings>(std::string_view(stored->second).substr(kTrackMarker.size()));
  return settings && settings->source && is_usable(*settings) ? settings : std::nullopt;
}

Bytes encode_ledger(const LedgerBlock& block, const std::vector<Readings>& readings) {
  std::vector<const Verdict*> verdicts;
  for (const Verdict& verdict : block) verdicts.push_back(&verdict);
  return encode_ledger_of(verdicts, readings);
}

std::optional<LedgerBlock> decode_ledger(const Bytes& bytes) {
  auto stored = read_stored(bytes);
  return stored ? std::optional(std::move(stored->first)) : old_formats::read_verdicts(bytes);
}

std::optional<std::vector<Readings>> decode_readings(const Bytes& ledger) {
  const auto stored = read_stored(ledger);
  if (stored && stored->second.starts_with(kTrackMarker)) return std::vector<Readings>{};
  return stored ? from_fields<std::vector<Readings>>(stored->second)
                : old_formats::read_readings(ledger);
}

}  // namespace trainline
