#include "v4/old_formats.h"

#include "base/archive.h"
#include "v4/format.h"
#include "v4/panels.h"

namespace trainline::v4::old_formats {

struct Ledger {
  LedgerBlock verdicts;
  std::string readings;
};

struct Counts {
  std::size_t in_2 = 0;             // 0 if TLCAT002 did not have the struct.
  std::size_t in_3 = 0;             // Likewise.
  std::optional<std::size_t> in_4;  // TLCAT004 has structs without fields.
};

// How many fields each struct had in each format. Never change these numbers. Newer fields follow
// the old ones in their struct, and keep their default values unless `upgrade` gives them others.
// clang-format off
template <class T> constexpr Counts kFields{};
template <> constexpr Counts kFields<Anchor> = {0, 2, 2};
template <> constexpr Counts kFields<Barrier> = {1, 1, 1};
template <> constexpr Counts kFields<Beat> = {1, 2, 3};
template <> constexpr Counts kFields<BeginExport> = {0, 0, 4};
template <> constexpr Counts kFields<BeginImport> = {0, 4, 5};
template <> constexpr Counts kFields<CancelRunNumberGap> = {0, 0, 0};
template <> constexpr Counts kFields<Catalog::State> = {10, 18, 20};
template <> constexpr Counts kFields<ChipPlace> = {0, 0, 3};
template <> constexpr Counts kFields<ClippedFrames> = {0, 0, 2};
template <> constexpr Counts kFields<Confirm> = {0, 3, 6};
template <> constexpr Counts kFields<ConstantsPart> = {0, 0, 9};
template <> constexpr Counts kFields<Conversion> = {2, 3, 3};
template <> constexpr Counts kFields<DarkChoice> = {0, 2, 2};
template <> constexpr Counts kFields<Decide> = {2, 2, 2};
template <> constexpr Counts kFields<DeleteRun> = {1, 1, 1};
template <> constexpr Counts kFields<Digest> = {2, 2, 2};
template <> constexpr Counts kFields<EditLabels> = {0, 0, 2};
template <> constexpr Counts kFields<Export> = {0, 0, 5};
template <> constexpr Counts kFields<Export::Range> = {0, 0, 3};
template <> constexpr Counts kFields<FinishExport> = {0, 0, 3};
template <> constexpr Counts kFields<FinishImport> = {0, 1, 2};
template <> constexpr Counts kFields<FollowTiming> = {0, 5, 6};
template <> constexpr Counts kFields<FrameResults> = {0, 0, 3};
template <> constexpr Counts kFields<FreeRange> = {0, 0, 3};
template <> constexpr Counts kFields<Geometry> = {0, 5, 9};
template <> constexpr Counts kFields<GiveUp> = {0, 0, 0};
template <> constexpr Counts kFields<HallTiming> = {0, 3, 3};
template <> constexpr Counts kFields<Harvest> = {4, 4, 6};
template <> constexpr Counts kFields<Hold> = {3, 3, 3};
template <> constexpr Counts kFields<IndexSet> = {1, 1, 1};
template <> constexpr Counts kFields<Layout> = {0, 0, 2};
template <> constexpr Counts kFields<Ledger> = {2, 2, 2};
template <> constexpr Counts kFields<LengthenRun> = {0, 0, 2};
template <> constexpr Counts kFields<LogEntry> = {3, 5, 5};
template <> constexpr Counts kFields<ModuleConstants> = {2, 5, 9};
template <> constexpr Counts kFields<ModulePlace> = {0, 3, 4};
template <> constexpr Counts kFields<NoteExport> = {0, 0, 5};
template <> constexpr Counts kFields<Place> = {3, 3, 5};
template <> constexpr Counts kFields<Placement> = {5, 5, 8};
template <> constexpr Counts kFields<Pulse> = {0, 0, 3};
template <> constexpr Counts kFields<RangeKey> = {2, 2, 2};
template <> constexpr Counts kFields<Readings> = {4, 4, 4};
template <> constexpr Counts kFields<Readings::Silence> = {2, 2, 2};
template <> constexpr Counts kFields<RecordConstants> = {3, 3, 3};
template <> constexpr Counts kFields<RecordReadings> = {2, 2, 2};
template <> constexpr Counts kFields<Region> = {6, 6, 6};
template <> constexpr Counts kFields<Restore> = {0, 3, 4};
template <> constexpr Counts kFields<Retune> = {1, 2, 2};
template <> constexpr Counts kFields<ReviseVerdict> = {0, 0, 2};
template <> constexpr Counts kFields<Run> = {22, 25, 29};
template <> constexpr Counts kFields<RunLabels> = {0, 0, 4};
template <> constexpr Counts kFields<RunSettings> = {11, 16, 19};
template <> constexpr Counts kFields<Segment> = {0, 0, 2};
template <> constexpr Counts kFields<Series> = {4, 4, 4};
template <> constexpr Counts kFields<Series::Step> = {2, 2, 2};
template <> constexpr Counts kFields<SetTable> = {0, 0, 2};
template <> constexpr Counts kFields<Shape> = {4, 5, 5};
template <> constexpr Counts kFields<SkipRunNumbers> = {0, 1, 1};
template <> constexpr Counts kFields<StageResult> = {3, 3, 3};
template <> constexpr Counts kFields<Stamp> = {0, 2, 2};
template <> constexpr Counts kFields<StartRun> = {4, 5, 5};
template <> constexpr Counts kFields<StopRun> = {3, 3, 3};
template <> constexpr Counts kFields<StorageTable> = {0, 0, 7};
template <> constexpr Counts kFields<Tally> = {3, 3, 3};
template <> constexpr Counts kFields<TrainResult> = {7, 8, 12};
template <> constexpr Counts kFields<Tuning> = {5, 5, 5};
template <> constexpr Counts kFields<UseConstants> = {0, 2, 2};
template <> constexpr Counts kFields<Verdict> = {8, 9, 11};
template <> constexpr Counts kFields<WithdrawExport> = {0, 0, 2};
template <> constexpr Counts kFields<WithdrawStart> = {1, 1, 1};
template <> constexpr Counts kFields<devices::Reading> = {2, 2, 2};
// clang-format on

// Called for each struct that has been read, after the structs inside it.
template <class T>
void upgrade(T& /*value*/, unsigned /*format*/) {}
void upgrade(RunSettings& settings, unsigned format) {
  if (format == 2) settings.ledger_format = 2;
  if (format >= 4 || !settings.geometry) return;
  const auto [shorter, longer] = std::minmax(settings.shape.rows, settings.shape.cols);
  if (shorter == 0 || longer > UINT16_MAX) throw cereal::Exception("no release had such a module");
  upgrade_geometry(*settings.geometry, settings.shape, settings.detector_name);
}
// The offsets were those of the last pedestals of stage 0 to be renewed, and high gain came last.
void upgrade(ModuleConstants& module, unsigned /*format*/) {
  std::pair<RunId, bool> last;
  for (const ConstantsPart& part : module.parts) {
    if (part.kind != ConstantsPart::Kind::pedestals || part.stage != 0) continue;
    last = std::max(last, {part.run == RunId{} ? RunId{UINT32_MAX} : part.run, part.high_gain});
  }
  module.offsets_in_high_gain = last.second;
}
void upgrade(Run& run, unsigned format) {
  if (format == 2) run.uid = run_uid(run.id, run.request, run.first);
}
void upgrade(Catalog::State& state, unsigned format) {
  if (format != 2) return;
  state.hall = HallId{state.identity};
  state.last_change = {state.writer, state.index};
  state.changes = state.index;
}

// These two archives differ from the usual ones only in how many fields of a struct they take.
struct Reader : cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
  Reader(std::string_view in, unsigned format) : InputArchive(this), plain(in), format(format) {}
  Decoder plain;
  unsigned format;
};
struct Writer : cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
  Writer(std::string& out, unsigned format) : OutputArchive(this), plain(out), format(format) {}
  Encoder plain;
  unsigned format;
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
  requires(kFields<T>.in_4.has_value())
void serialize(Archive& archive, T& value) {
  constexpr std::array kByFormat{kFields<T>.in_2, kFields<T>.in_3, kFields<T>.in_4.value_or(0)};
  const std::size_t fields = kByFormat.at(archive.format - kOldestCatalogFormat);
  if (fields == 0 && archive.format < 4) throw cereal::Exception("no such command");
  [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    ((kIndex < fields ? void(archive(boost::pfr::get<kIndex>(value))) : void()), ...);
  }(std::make_index_sequence<kByFormat.back()>{});
  if constexpr (std::is_same_v<Archive, Reader>) upgrade(value, archive.format);
}
// A command that is newer than these formats.
template <class T>
  requires(!kFields<T>.in_4.has_value() && std::is_aggregate_v<T> &&
           std::is_constructible_v<Command, T>)
void serialize(Reader& /*archive*/, T& /*command*/) {
  throw cereal::Exception("no such command");
}

}  // namespace trainline::v4::old_formats

CEREAL_SETUP_ARCHIVE_TRAITS(trainline::v4::old_formats::Reader, trainline::v4::old_formats::Writer)

namespace trainline::v4::old_formats {
namespace {

template <class T>
std::optional<T> read(std::string_view body, unsigned format) {
  try {
    T value{};
    Reader reader(body, format);
    reader(value);
    if (reader.plain.finished()) return value;
  } catch (const cereal::Exception&) {
    return std::nullopt;
  }
  return std::nullopt;
}

template <class T>
std::optional<T> read_marked(std::string_view stored) {
  const unsigned format = format_of(stored);
  if (format == 0 || format == kCatalogFormat) return std::nullopt;
  return read<T>(stored.substr(kFormatMark.size()), format);
}

template <class T>
std::string write(const T& value, unsigned format) {
  std::string out;
  Writer writer(out, format);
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
  return stored ? read<std::vector<Readings>>(stored->readings, format_of(ledger)) : std::nullopt;
}

std::string write_ledger(unsigned format, const LedgerBlock& verdicts,
                         const std::vector<Readings>& readings) {
  return std::string(kFormatMarks.at(format - kOldestCatalogFormat)) +
         write(Ledger{verdicts, write(readings, format)}, format);
}

}  // namespace trainline::v4::old_formats
