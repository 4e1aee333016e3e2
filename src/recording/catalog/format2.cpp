#include "catalog/format2.h"

#include "base/archive.h"
#include "catalog/format.h"

namespace trainline::format2 {

struct Ledger {
  LedgerBlock verdicts;
  std::string readings;
};

// How many fields each struct had in this format. Never change these numbers. Newer fields follow
// the old ones in their struct, and keep their default values unless `upgrade` gives them others.
// clang-format off
template <class T> constexpr std::size_t kFields = 0;
template <> constexpr std::size_t kFields<Barrier> = 1;
template <> constexpr std::size_t kFields<Beat> = 1;
template <> constexpr std::size_t kFields<Catalog::State> = 10;
template <> constexpr std::size_t kFields<Conversion> = 2;
template <> constexpr std::size_t kFields<Decide> = 2;
template <> constexpr std::size_t kFields<DeleteRun> = 1;
template <> constexpr std::size_t kFields<Digest> = 2;
template <> constexpr std::size_t kFields<Harvest> = 4;
template <> constexpr std::size_t kFields<Hold> = 3;
template <> constexpr std::size_t kFields<IndexSet> = 1;
template <> constexpr std::size_t kFields<Ledger> = 2;
template <> constexpr std::size_t kFields<LogEntry> = 3;
template <> constexpr std::size_t kFields<ModuleConstants> = 2;
template <> constexpr std::size_t kFields<Place> = 3;
template <> constexpr std::size_t kFields<Placement> = 5;
template <> constexpr std::size_t kFields<RangeKey> = 2;
template <> constexpr std::size_t kFields<Readings> = 4;
template <> constexpr std::size_t kFields<Readings::Silence> = 2;
template <> constexpr std::size_t kFields<RecordConstants> = 3;
template <> constexpr std::size_t kFields<RecordReadings> = 2;
template <> constexpr std::size_t kFields<Region> = 6;
template <> constexpr std::size_t kFields<Retune> = 1;
template <> constexpr std::size_t kFields<Run> = 22;
template <> constexpr std::size_t kFields<RunSettings> = 11;
template <> constexpr std::size_t kFields<Series> = 4;
template <> constexpr std::size_t kFields<Series::Step> = 2;
template <> constexpr std::size_t kFields<Shape> = 4;
template <> constexpr std::size_t kFields<StageResult> = 3;
template <> constexpr std::size_t kFields<StartRun> = 4;
template <> constexpr std::size_t kFields<StopRun> = 3;
template <> constexpr std::size_t kFields<Tally> = 3;
template <> constexpr std::size_t kFields<TrainResult> = 7;
template <> constexpr std::size_t kFields<Tuning> = 5;
template <> constexpr std::size_t kFields<Verdict> = 8;
template <> constexpr std::size_t kFields<WithdrawStart> = 1;
template <> constexpr std::size_t kFields<devices::Reading> = 2;
// clang-format on

// Called for each struct that has been read, after the structs inside it.
template <class T>
void upgrade(T& /*value*/) {}
void upgrade(RunSettings& settings) { settings.ledger_format = 2; }
void upgrade(Run& run) { run.uid = run_uid(run.id, run.request, run.first); }
void upgrade(Catalog::State& state) {
  state.hall = HallId{state.identity};
  state.last_change = {state.writer, state.index};
  state.changes = state.index;
}

// These two archives differ from the usual ones only in how many fields of a struct they take.
struct Reader : cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
  explicit Reader(std::string_view in) : InputArchive(this), plain(in) {}
  Decoder plain;
};
struct Writer : cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
  explicit Writer(std::string& out) : OutputArchive(this), plain(out) {}
  Encoder plain;
};

template <class Archive>
concept OldArchive = std::is_same_v<Archive, Reader> || std::is_same_v<Archive, Writer>;

template <OldArchive Archive, class T>
  requires std::is_arithmetic_v<T>
void serialize(Archive& archive, T& value) {
  archive.plain(value);
}
template <OldArchive Archive, class T>
void serialize(Archive& archive, cereal::SizeTag<T>& tag) {
  archive.plain(tag);
}
template <OldArchive Archive, class T>
void serialize(Archive& archive, cereal::BinaryData<T>& block) {
  archive.plain(block);
}
template <OldArchive Archive, class T>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}
template <OldArchive Archive, class T>
  requires(kFields<T> != 0)
void serialize(Archive& archive, T& value) {
  [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    archive(boost::pfr::get<kIndex>(value)...);
  }(std::make_index_sequence<kFields<T>>{});
  if constexpr (std::is_same_v<Archive, Reader>) upgrade(value);
}
// A command that is newer than this format.
template <class T>
  requires(kFields<T> == 0 && std::is_aggregate_v<T> && std::is_constructible_v<Command, T>)
void serialize(Reader& /*archive*/, T& /*command*/) {
  throw cereal::Exception("no such command");
}

}  // namespace trainline::format2

CEREAL_SETUP_ARCHIVE_TRAITS(trainline::format2::Reader, trainline::format2::Writer)

namespace trainline::format2 {
namespace {

template <class T>
std::optional<T> read(std::string_view body) {
  try {
    T value{};
    Reader reader(body);
    reader(value);
    if (reader.plain.finished()) return value;
  } catch (const cereal::Exception&) {
    return std::nullopt;
  }
  return std::nullopt;
}

template <class T>
std::optional<T> read_marked(std::string_view stored) {
  if (!stored.starts_with(kFormat2Mark)) return std::nullopt;
  return read<T>(stored.substr(kFormat2Mark.size()));
}

template <class T>
std::string write(const T& value) {
  std::string out;
  Writer writer(out);
  writer(value);
  return out;
}

}  // namespace

std::optional<LogEntry> read_entry(std::string_view stored) {
  return read_marked<LogEntry>(stored);
}

std::optional<Catalog::State> read_snapshot(std::string_view stored) {
  return read_marked<Catalog::State>(stored);
}

std::optional<LedgerBlock> read_verdicts(std::string_view ledger) {
  std::optional<Ledger> stored = read_marked<Ledger>(ledger);
  return stored ? std::optional(std::move(stored->verdicts)) : std::nullopt;
}

std::optional<std::vector<Readings>> read_readings(std::string_view ledger) {
  const std::optional<Ledger> stored = read_marked<Ledger>(ledger);
  return stored ? read<std::vector<Readings>>(stored->readings) : std::nullopt;
}

std::string write_ledger(const LedgerBlock& verdicts, const std::vector<Readings>& readings) {
  return std::string(kFormat2Mark) + write(Ledger{verdicts, write(readings)});
}

}  // namespace trainline::format2
