#include "client/fetch/fetch_folder.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "catalog/constants_coverage.h"
#include "catalog/tracks.h"
#include "client/fetch/later_keys.h"
#include "client/runs/run_facts.h"
#include "files/folders/constants_links.h"
#include "files/layout/run_tables.h"
#include "files/names.h"
#include "files/store/label_file.h"
#include "files/store/stored_run_folder.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Kind = Manifest::Batch::Kind;

template <class... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> cause, Arguments&&... arguments) {
  throw ClientError(ClientError::Kind::bad_request,
                    fmt::format(cause, std::forward<Arguments>(arguments)...));
}

// Whether this fetch would put a file with the same trains under that name.
bool is_expected(const FetchContext& context, const std::string& name) {
  const Run& run = context.session.run(context.run);
  const Manifest& manifest = context.manifest;
  const Processing processing = context.settings().processing;
  // Such a folder may also date from before manifests.
  const bool has_whole_ranges =
      (run.all_decided() || context.is_export) &&
      manifest.selection == Manifest::Selection{ModuleSet::first(run.settings.shape.modules)};
  const RangeKey sequence{run.id, range_index_in(name)};
  if ((!is_track(run.id) && name == readings_file_name(sequence, processing)) ||
      name == ledger_file_name(sequence, processing)) {
    return manifest.batches.contains({Kind::tables, sequence.index}) ||
           (has_whole_ranges && sequence.index == 0);
  }
  const std::optional<FileKey> key = parse_file_name(run.id, name);
  return key && name == visible_name(*key, processing, run.settings.detector_in_names()) &&
         manifest.selection.modules.contains(key->part.index) &&
         (manifest.batches.contains({Kind::frames, sequence.index}) ||
          (has_whole_ranges && sequence.index < decided_ranges(run)));
}

// A run and each of its tracks look after their own files.
bool is_of_a_sibling(const FetchContext& context, const std::string& name) {
  const RunId owner = owner_in(name);
  return owner != context.run && main_of(owner) == main_of(context.run) &&
         (is_track(context.run) || track_index(owner) < context.manifest.tracks ||
          stamp_of(context.folder / manifest_name(owner)));
}

// A track must not be the first to write to a folder that its run would refuse.
void require_folder_of_its_run(const FetchContext& context) {
  if (!is_track(context.run) || !context.is_export) return;
  if (const std::optional<Manifest> found =
          read_manifest(context.folder, {}, ManifestLines::heading)) {
    require_same_fetch(context.folder, *found,
                       manifest_for(context.session, main_of(context.run), {}));
  }
}

// True if there is one.
bool adopt_manifest(FetchContext& context) {
  std::optional<Manifest> found = read_manifest(context.folder, context.run);
  if (!found) return false;
  require_same_fetch(context.folder, *found, context.manifest);
  const Tally& tally = context.session.run(context.run).tally;
  if (found->saved_trains() > tally.complete + tally.partial && !found->has_doubles()) {
    throw FolderIsFuller(context.folder);
  }
  context.manifest = std::move(*found);
  return true;
}

}  // namespace

Manifest manifest_for(const Session& session, RunId id, const FetchOptions& options) {
  const Run& run = session.run(id);
  const RunSettings& settings = run.settings;
  const ModuleSet all = ModuleSet::first(settings.shape.modules);
  Manifest manifest{.hall = session.catalog().hall(),
                    .run = id,
                    .uid = run.uid,
                    .conversion = settings.conversion,
                    .selection = {.modules = options.modules.value_or(all)}};
  manifest.tracks = settings.tracks;
  if (is_track(id)) manifest.source_name = source_name_of(settings);
  manifest.is_detector = is_detector_track(run);
  Manifest::Selection& selection = manifest.selection;
  if (settings.needs_constants())
    manifest.dark_uid = session.catalog().find(settings.dark_run)->uid;
  if (const ModuleSet unknown = selection.modules - all; !unknown.empty()) {
    refuse("run {} has no {}; it has {}", run_number(id), modules_text(unknown), modules_text(all));
  }
  if (options.trains) {
    std::tie(selection.first, selection.last) = *options.trains;
    if (selection.first > selection.last) refuse("the first train comes after the last");
    if (const TrainId first = run.train_from(selection.first);
        !is_track(id) && (selection.last < first || !run.contains(first))) {
      refuse("run {} has none of those trains; its train IDs go from {}{}", run_number(id),
             raw(run.first), run.last ? fmt::format(" to {}", raw(*run.last)) : " on");
    }
  }
  if (options.as_photons && settings.needs_constants() &&
      settings.processing != Processing::photons) {
    const RunSettings counted =
        with_later_keys(settings, session.config().view_for(settings.shape.detector));
    if (const std::string keys = counted.unstated.keys(); !keys.empty()) {
      refuse(
          "the photons of run {} cannot be counted: it began without {}; state that in a "
          "configuration with the run's [detector] and wavelength, and fetch again",
          run_number(id), keys);
    }
    const std::string misfit =
        why_gains_misfit(*session.catalog().find(settings.dark_run), counted);
    if (!misfit.empty())
      refuse("the photons of run {} cannot be counted: {}", run_number(id), misfit);
    manifest.conversion = counted.conversion;
  }
  if (options.as_photons && !settings.needs_constants() && !settings.shape.counts_photons) {
    refuse("run {} was recorded without constants, so its photons cannot be counted",
           run_number(id));
  }
  selection.as_photons = options.as_photons && settings.processing != Processing::photons &&
                         !settings.shape.counts_photons;
  return manifest;
}

void require_same_fetch(const fs::path& folder, const Manifest& found, const Manifest& wanted) {
  if (found.hall != wanted.hall || found.uid != wanted.uid) {
    refuse(
        "{} holds another run {}, which is not part of run {} of this hall; readers would mix "
        "the two, so choose another folder",
        folder.string(), run_number(found.run), run_number(wanted.run));
  }
  if (found.selection != wanted.selection) {
    refuse(
        "{} was fetched with another choice of trains, modules or photons; make the same "
        "choice, or choose another folder",
        folder.string());
  }
  if (wanted.selection.as_photons &&
      (found.conversion.adu_per_photon != wanted.conversion.adu_per_photon ||
       found.conversion.ceiling_adu != wanted.conversion.ceiling_adu)) {
    refuse(
        "the photons in {} were counted with another processing.adu_per_photon or ceiling_adu; "
        "choose another folder",
        folder.string());
  }
}

void make_fetch_folder(const fs::path& folder) {
  if (is_stored_run_folder(folder)) {
    refuse("{} leads into a storage node's own store, so choose another folder", folder.string());
  }
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) {
    throw ClientError(ClientError::Kind::failed, fmt::format("cannot make the folder {}: {}",
                                                             folder.string(), error.message()));
  }
}

void take_folder(FetchContext& context) {
  const fs::path& folder = context.folder;
  // A folder that is refused gets no manifest.
  require_folder_of_its_run(context);
  adopt_manifest(context);
  const RunLabel owner = label_of(context.manifest.hall, context.session.run(context.run));
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (is_exdf_name(name) && !is_of_a_sibling(context, name) &&
        (!is_expected(context, name) || names_another_run(entry.path(), owner))) {
      refuse(
          "{} holds {}, which is not part of run {}; readers would mix the two, so choose "
          "another folder",
          folder.string(), name, run_number(context.run));
    }
  }
  context.writer = std::make_shared<ManifestWriter>(folder, context.run, context.is_export);
  if (!adopt_manifest(context)) context.writer->begin(context.manifest);
  clear_drafts(folder, context.manifest);
  protect_shared_constants(folder, context.manifest);
}

}  // namespace trainline
