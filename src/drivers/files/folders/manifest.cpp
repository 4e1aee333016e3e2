#include "files/folders/manifest.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <cctype>
#include <fstream>
#include <ranges>
#include <set>

#include "base/crc.h"
#include "files/names.h"
#include "files/store/seal.h"

namespace trainline {

NLOHMANN_JSON_SERIALIZE_ENUM(Manifest::Batch::Kind,
                             {{Manifest::Batch::Kind::constants, "constants"},
                              {Manifest::Batch::Kind::frames, "frames"},
                              {Manifest::Batch::Kind::tables, "tables"},
                              {Manifest::Batch::Kind::crystallography, "crystallography"}})

namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr unsigned kFormat = 1;
constexpr std::uint64_t kReadBytes = 8 << 20;

template <class Identity>
Identity identity_in(const Json& text) {
  return Identity{std::stoull(text.get<std::string>(), nullptr, 16)};
}

// A line's last key is the checksum of the text before that key. Releases up to 0.5.0 wrote none.
constexpr std::string_view kLineSum = R"(,"line_crc32c":)";

std::string with_checksum(std::string_view opening) {
  return fmt::format("{}{}{}}}", opening, kLineSum, crc32c(std::as_bytes(std::span(opening))));
}

Json parse_line(std::string_view text) {
  const std::size_t sum = text.rfind(kLineSum);
  if (sum != std::string_view::npos && !text.starts_with(with_checksum(text.substr(0, sum)))) {
    throw std::invalid_argument("it fails its checksum");
  }
  return Json::parse(text);
}

Manifest read_heading(const Json& line) {
  if (line.at("trainline_manifest") != kFormat) {
    throw std::invalid_argument("it was written by another version of Trainline");
  }
  Manifest manifest{
      .hall = identity_in<HallId>(line.at("hall")),
      .run = line.at("run"),
      .uid = identity_in<RunUid>(line.at("run_identity")),
      .dark_uid = identity_in<RunUid>(line.at("dark_run_identity")),
      .conversion = {line.at("adu_per_photon"), line.at("common_mode"), line.at("ceiling_adu")},
      .selection = {.as_photons = line.at("as_photons")}};
  manifest.tracks = line.value("sources", 0U);
  manifest.source_name = line.value("name", "");
  manifest.is_detector = line.value("detector", false);
  if (manifest.tracks > kMostTracks || line.value("source", 0U) >= kMostTracks) {
    throw std::invalid_argument("there is no such source");
  }
  if (line.contains("source")) manifest.run = track_id(manifest.run, line.at("source"));
  if (const Json& trains = line.at("trains"); !trains.is_null()) {
    manifest.selection.first = trains.at(0);
    manifest.selection.last = trains.at(1);
  }
  for (const unsigned module : line.at("modules")) {
    if (module >= ModuleSet::kCapacity) throw std::invalid_argument("there is no such module");
    manifest.selection.modules.insert(module);
  }
  return manifest;
}

Manifest::Batch read_batch(const Json& line, RunId run, ModuleSet modules) {
  Manifest::Batch batch{line.at("batch"), line.at("sequence"), line.at("first_train"),
                        line.at("last_train")};
  if (!line.contains("files")) return batch;
  batch.saved_trains = line.at("saved_trains");
  batch.stored_bytes = line.at("stored_bytes");
  batch.lacks_masks = line.value("lacks_masks", false);
  batch.replaces = line.value("replaces", std::vector<std::uint32_t>{});
  batch.label_edits = line.value("label_edits", 0U);
  batch.given_up = line.value("given_up", std::uint64_t{0});
  batch.layout = line.value("layout", 0U);
  batch.steps = line.value("steps", std::uint64_t{0});
  batch.files.emplace();
  for (const Json& file : line.at("files")) {
    const fs::path name = file.at("name").get<std::string>();
    if (name.has_parent_path() && name.parent_path() != constants_folder_name(run)) {
      throw std::invalid_argument("it names a file outside the folder");
    }
    // Readers go by the heading, and would silently leave this module out.
    if (const auto key = module_file_key(name); key && !modules.contains(key->part.index)) {
      throw std::invalid_argument("it names a file of a module that the first line lacks");
    }
    batch.files->push_back({name, file.at("bytes"), file.at("crc32c")});
  }
  return batch;
}

// False at the end. A last line with no end was cut short by a crash, or is still being written.
bool read_line(std::istream& in, const fs::path& path, std::string& text) {
  if (std::getline(in, text)) return !in.eof();
  if (in.bad() || !in.eof()) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  return false;
}

// Whether a crash can have left this of a first line. A power cut can leave zeros.
bool is_torn_heading(std::string text) {
  constexpr std::string_view kOpening = R"({"trainline_manifest":)";
  std::erase(text, '\0');
  return text.starts_with(kOpening) || kOpening.starts_with(text);
}

// Releases up to 0.3.1 could call a folder complete that lacked whole ranges.
bool lacks_a_range(const Manifest& manifest) {
  using Batch = Manifest::Batch;
  const std::vector<const Batch*> frames = manifest.all(Batch::Kind::frames);
  const std::vector<const Batch*> tables = manifest.all(Batch::Kind::tables);
  if (frames.empty() || tables.empty()) return false;
  const auto are_apart = [](const Batch* one, const Batch* next) {
    return next->sequence < Batch::kFirstShort && next->sequence > one->sequence + 1 &&
           raw(next->first) - raw(one->last) > raw(one->last) - raw(one->first) + 1;
  };
  return tables.front()->first < frames.front()->first ||
         std::ranges::adjacent_find(frames, are_apart) != frames.end();
}

// As EXtra-data chooses the files of a run's folder.
bool is_taken_in_by_readers(std::string name) {
  if (!name.ends_with(".h5")) return false;
  std::ranges::transform(name, name.begin(), [](unsigned char it) { return std::tolower(it); });
  return name != "overview.h5";
}

// True if the manifest has all that was asked for.
bool verify_files(const fs::path& folder, const Manifest& manifest, std::set<std::string>& listed,
                  FolderReport& report) {
  bool complete = manifest.complete && !lacks_a_range(manifest);
  for (const Manifest::Batch& batch : manifest.batches | std::views::values) {
    complete = complete && batch.files;
    for (const FileSum& sum : batch.files.value_or(std::vector<FileSum>{})) {
      listed.insert(sum.name);
      ++report.files;
      report.bytes += sum.bytes;
      std::optional<std::string> change = find_change(folder, sum);
      if (change && batch.kind == Manifest::Batch::Kind::crystallography &&
          stamp_of(folder / sum.name)) {
        *change += ": it was edited or is damaged. To renew it, move it away and fetch again";
      }
      if (change) report.problems.push_back(std::move(*change));
    }
    complete = complete && !batch.lacks_masks;
  }
  if (manifest.has_doubles()) {
    report.problems.emplace_back("it holds some trains twice; fetch it again");
  }
  return complete;
}

}  // namespace

std::string manifest_name(RunId id) { return fmt::format("manifest{}.jsonl", track_suffix(id)); }

std::optional<FileKey> module_file_key(const std::string& name) {
  if (!is_exdf_name(name)) return std::nullopt;
  return parse_file_name(owner_in(name), name);
}

FileSum sum_file(const fs::path& folder, const std::string& name) {
  const DiskFile file(folder / name, DiskFile::Mode::read_only);
  FileSum sum{name, file.stamp().size};
  if (const std::optional<FileKey> key = module_file_key(name)) {
    sum.crc = read_seal(file, *key).value_or(Seal{}).checksum;
    return sum;
  }
  for (std::uint64_t at = 0; at < sum.bytes; at += kReadBytes) {
    sum.crc = crc32c(file.read(at, std::min(kReadBytes, sum.bytes - at)).span(), sum.crc);
  }
  return sum;
}

std::optional<std::string> find_change(const fs::path& folder, const FileSum& sum) {
  const std::optional<FileStamp> stamp = stamp_of(folder / sum.name);
  if (!stamp) return sum.name + " is missing";
  if (stamp->size != sum.bytes) {
    return fmt::format("{} has {} bytes, but was written with {}", sum.name, stamp->size,
                       sum.bytes);
  }
  if (sum_file(folder, sum.name) != sum) return sum.name + " fails its checksum";
  const std::optional<FileKey> key = module_file_key(sum.name);
  if (!key) return std::nullopt;
  const DiskFile file(folder / sum.name, DiskFile::Mode::read_only);
  const std::optional<Seal> seal = read_seal(file, *key);
  if (!seal) return sum.name + " fails its checksum";
  const auto damage = find_damage(file, *seal, scan_log(file, *key, seal->log_end));
  return damage ? std::optional(sum.name + ": " + *damage) : std::nullopt;
}

void Manifest::add(const Batch& batch) {
  for (const std::uint32_t sequence : batch.replaces) batches.erase({batch.kind, sequence});
  (batches[batch.id()] = batch).replaces.clear();
  if (batch.sequence >= Batch::kFirstShort) {
    std::uint32_t& count = short_batches[batch.kind];
    count = std::max(count, batch.sequence - Batch::kFirstShort + 1);
  }
  ended = complete = false;
}

std::vector<const Manifest::Batch*> Manifest::all(Batch::Kind kind) const {
  std::vector<const Batch*> found;
  for (const auto& [id, batch] : batches) {
    if (batch.kind == kind) found.push_back(&batch);
  }
  std::ranges::sort(found, {}, &Batch::first);
  return found;
}

bool Manifest::has_doubles() const {
  return std::ranges::any_of(std::array{Batch::Kind::frames, Batch::Kind::tables}, [&](auto kind) {
    const std::vector<const Batch*> found = all(kind);
    const auto overlap = [](const Batch* one, const Batch* next) {
      return next->first <= one->last;
    };
    return std::ranges::adjacent_find(found, overlap) != found.end();
  });
}

std::uint64_t Manifest::saved_trains() const {
  std::uint64_t trains = 0;
  for (const Batch& batch : batches | std::views::values) trains += batch.saved_trains;
  return trains;
}

FolderIsFuller::FolderIsFuller(const fs::path& path)
    : std::runtime_error(path.string() +
                         " has saved trains that the hall does not know of, as when a hall is "
                         "restored from an older copy. It may be their only copy, so it is left as "
                         "it is; move the folder elsewhere to have it written anew") {}

std::optional<Manifest> read_manifest(const fs::path& folder, RunId id, ManifestLines lines) {
  const fs::path path = folder / manifest_name(id);
  if (!stamp_of(path)) return std::nullopt;
  std::ifstream in(path);
  std::optional<Manifest> manifest;
  std::string text;
  for (std::size_t number = 1; read_line(in, path, text); ++number) {
    try {
      const Json line = parse_line(text);
      if (!manifest) {
        manifest = read_heading(line);
        if (lines == ManifestLines::heading) break;
      } else if (line.contains("complete")) {
        manifest->complete = line.at("complete");
        manifest->has_been_complete = manifest->has_been_complete || manifest->complete;
        manifest->ended = true;
      } else {
        manifest->add(read_batch(line, manifest->run, manifest->selection.modules));
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(
          fmt::format("cannot understand line {} of {}: {}", number, path.string(), error.what()));
    }
  }
  return manifest;
}

ManifestWriter::ManifestWriter(const fs::path& folder, RunId id, bool has_rivals)
    : file_(folder / manifest_name(id), DiskFile::Mode::create) {
  if (has_rivals ? !file_.try_lock() : file_.is_locked_by_another()) {
    throw FolderIsBusy("another process is writing " + folder.string());
  }
  std::ifstream in(file_.path());
  std::uint64_t whole = 0;
  std::string text;
  while (read_line(in, file_.path(), text)) whole += text.size() + 1;
  if (whole == 0 && !is_torn_heading(text)) {
    throw std::runtime_error(file_.path().string() +
                             " was not written by Trainline; move it, or choose another folder");
  }
  file_.truncate(whole);
}

void ManifestWriter::begin(const Manifest& manifest) {
  const auto& [modules, first, last, as_photons] = manifest.selection;
  const bool all_trains = first == TrainId{} && last == Manifest::Selection{}.last;
  Json heading{{"trainline_manifest", kFormat},
               {"hall", in_hex(manifest.hall)},
               {"run", run_number(manifest.run)},
               {"run_identity", in_hex(manifest.uid)},
               {"dark_run_identity", in_hex(manifest.dark_uid)},
               {"adu_per_photon", manifest.conversion.adu_per_photon},
               {"common_mode", manifest.conversion.common_mode},
               {"ceiling_adu", manifest.conversion.ceiling_adu},
               {"modules", modules.members()},
               {"trains", all_trains ? Json() : Json::array({first, last})},
               {"as_photons", as_photons}};
  if (manifest.tracks != 0) heading["sources"] = manifest.tracks;
  if (is_track(manifest.run))
    heading.update({{"source", track_index(manifest.run)}, {"name", manifest.source_name}});
  if (manifest.is_detector) heading["detector"] = true;
  append(heading.dump());
}

void ManifestWriter::note(const Manifest::Batch& batch) {
  Json line{{"batch", batch.kind},
            {"sequence", batch.sequence},
            {"first_train", batch.first},
            {"last_train", batch.last}};
  if (batch.files) {
    line["saved_trains"] = batch.saved_trains;
    line["stored_bytes"] = batch.stored_bytes;
    if (batch.lacks_masks) line["lacks_masks"] = true;
    if (!batch.replaces.empty()) line["replaces"] = batch.replaces;
    if (batch.label_edits != 0) line["label_edits"] = batch.label_edits;
    if (batch.given_up != 0) line["given_up"] = batch.given_up;
    if (batch.layout != 0) line["layout"] = batch.layout;
    if (batch.steps != 0) line["steps"] = batch.steps;
    Json& files = line["files"] = Json::array();
    for (const auto& [name, bytes, crc] : *batch.files) {
      files.push_back({{"name", name}, {"bytes", bytes}, {"crc32c", crc}});
    }
  }
  append(line.dump());
}

void ManifestWriter::end(bool complete) {
  append(Json{{"complete", complete}}.dump());
  sync();
}

void ManifestWriter::sync() {
  file_.sync();
  sync_folder(fs::absolute(file_.path()).parent_path());
}

void ManifestWriter::append(const std::string& line) {
  std::ofstream out(file_.path(), std::ios::app);
  if (!(out << with_checksum(line.substr(0, line.rfind('}'))) + '\n' << std::flush)) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot write " + file_.path().string());
  }
}

// The manifest of a salvaged run does not say how many it has.
std::vector<RunId> tracks_in(const fs::path& folder, const Manifest& manifest) {
  std::vector<RunId> ids;
  for (unsigned index = 0; index < kMostTracks; ++index) {
    const RunId id = track_id(manifest.run, index);
    if (index < manifest.tracks || stamp_of(folder / manifest_name(id))) ids.push_back(id);
  }
  return ids;
}

FolderReport verify_folder(const fs::path& folder) {
  const std::optional<Manifest> manifest = read_manifest(folder);
  if (!manifest) {
    throw std::runtime_error(fmt::format("{} has no {}; `trainline fetch` into it writes one",
                                         folder.string(), kManifestName));
  }
  FolderReport report{.run = manifest->run, .trains = manifest->saved_trains()};
  std::set<std::string> listed;
  bool complete = verify_files(folder, *manifest, listed, report);
  for (const RunId id : tracks_in(folder, *manifest)) {
    const std::optional<Manifest> track = read_manifest(folder, id);
    const bool is_there = track && track->run == id && track->hall == manifest->hall;
    if (!is_there)
      report.problems.push_back(manifest_name(id) + " is missing, or is another run's");
    complete = is_there && verify_files(folder, *track, listed, report) && complete;
  }
  if (!complete) {
    report.problems.emplace_back("it holds only part of what was asked for; fetch it again");
    return report;
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const std::string name = entry.path().filename();
        is_taken_in_by_readers(name) && !listed.contains(name)) {
      report.problems.push_back(name + " is not part of the run, but readers would take it in");
    }
  }
  return report;
}

}  // namespace trainline
