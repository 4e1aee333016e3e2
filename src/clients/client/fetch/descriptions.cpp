#include "client/fetch/descriptions.h"

#include <algorithm>

#include "client/fetch/later_keys.h"
#include "files/layout/constants_files.h"
#include "files/layout/crystallography.h"
#include "files/names.h"

namespace trainline {

bool FolderConstants::load(FetchContext& context) {
  const RunSettings& settings = context.session.run(context.run).settings;
  if (!settings.needs_constants() || !context.constants.empty()) return true;
  if (read_.idle()) {
    read_.start(context.session.host(),
                [folder = context.folder, run = context.run, shape = settings.shape,
                 dark = context.session.catalog().find(settings.dark_run)->constants,
                 modules = context.manifest.selection.modules] {
                  std::map<unsigned, Bytes> constants;
                  for (const unsigned module : modules.members()) {
                    constants[module] =
                        read_constants(folder, run, shape, module, dark[module].digest.crc);
                  }
                  return constants;
                });
  }
  if (read_.result() == nullptr) return false;
  context.constants = *read_.result();
  return true;
}

bool Descriptions::write(FetchContext& context, FetchReport& report) {
  using Batch = Manifest::Batch;
  if (has_ended_) return true;
  const Config config = context.session.config().view_for(context.settings().shape.detector);
  const RunSettings settings = with_later_keys(context.settings(), config);
  const auto end = [&] {
    const RunSettings& stored = context.session.run(context.run).settings;
    if (context.manifest.selection.as_photons || !report.crystallography.empty() ||
        context.settings().conversion != stored.conversion) {
      std::ranges::copy(notes_on_keys(stored, config), std::back_inserter(report.notes));
    }
    return has_ended_ = true;
  };
  if (!settings.geometry || context.manifest.selection.modules.empty()) return end();
  Batch batch{.kind = Batch::Kind::crystallography, .files = std::vector<FileSum>{}};
  if (const auto listed = context.manifest.all(batch.kind); !listed.empty())
    batch = *listed.front();
  if (written_.idle()) {
    const FetchedRun run{context.folder,    context.run,
                         settings,          context.manifest.selection.as_photons,
                         context.constants, config.geometry};
    // An export vouches for every file, and cannot tell an edit from damage.
    const Edits edits = context.is_export ? Edits::are_set_aside : Edits::stay;
    written_.start(context.session.host(), [run, edits,
                                            listed = batch.files.value_or(std::vector<FileSum>{})] {
      auto [drafts, notes] = export_for_crystallography(run, drafts_folder(run.folder, run.id));
      std::vector<FileSum> sums = renew_descriptions(run.folder, drafts, listed, edits, notes);
      const std::string geometry = run_folder_name(run.id) + ".geom";
      if (sums.empty() && stamp_of(run.folder / geometry)) {
        notes.push_back(geometry +
                        " and its master file are not of this fetch. If release 0.2.0 wrote "
                        "them, they may be a mirror image, and lack the gaps between chips.");
      }
      return std::pair(std::move(sums), std::move(notes));
    });
  }
  if (written_.result() == nullptr) return false;
  const auto& [sums, notes] = *written_.result();
  for (const FileSum& sum : sums) report.crystallography.push_back(context.folder / sum.name);
  std::ranges::copy(notes, std::back_inserter(report.notes));
  if (std::exchange(batch.files, sums) != sums) context.note(batch);
  return end();
}

}  // namespace trainline
