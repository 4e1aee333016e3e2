#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "client/fetch/batch_fetch.h"
#include "client/runs/run_facts.h"
#include "client/stubborn_read.h"
#include "files/folders/constants_links.h"
#include "files/folders/export_file.h"
#include "files/layout/run_tables.h"
#include "files/names.h"
#include "processing/calibration/constants.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<fs::path>;

// The modules that were not chosen get maps in which every pixel is masked.
std::vector<Bytes> with_blanks(const Shape& shape, std::vector<Bytes> constants) {
  if (std::ranges::none_of(constants, &Bytes::empty)) return constants;
  const std::vector<std::uint16_t> offsets(shape.fragment_bytes() / sizeof(std::uint16_t));
  const std::vector<float> zeros(shape.frame_pixels());
  const std::vector<std::uint32_t> mask(shape.frame_pixels(), kNoDark);
  std::ranges::replace_if(constants, &Bytes::empty,
                          join_constants(shape, offsets, {zeros, zeros, mask}, {}));
  return constants;
}

class ConstantsFetch final : public BatchFetch {
 public:
  using BatchFetch::BatchFetch;

 private:
  std::optional<Written> write() override {
    Session& session = context().session;
    if (linked_.idle()) start_linking();
    if (linked_.result() == nullptr) return std::nullopt;
    if (!linked_.result()->empty()) {
      Written linked{.sums = *linked_.result()};
      for (const FileSum& sum : linked.sums) linked.files.push_back(folder() / sum.name);
      return linked;
    }
    if (written_.idle()) {
      const RunSettings& settings = session.run(context().run).settings;
      if (!read(settings)) return std::nullopt;
      if (!start_writing(settings)) return Written{.whole = false};
    }
    if (written_.result() == nullptr) return std::nullopt;
    return Written{*written_.result()};
  }

  void start_linking() {
    std::set<fs::path> exports;
    for (const auto& [id, run] : context().session.catalog().runs()) {
      for (const Export& copy : run.exports) exports.insert(copy.folder);
    }
    linked_.start(context().session.host(), [folder = context().folder, wanted = context().manifest,
                                             is_export = context().is_export, exports] {
      return link_constants(
          folder, wanted,
          is_export ? archived_folders(folder, wanted) : fetched_folders(folder, wanted, exports));
    });
  }

  bool read(const RunSettings& settings) {
    Session& session = context().session;
    for (const unsigned module : context().manifest.selection.modules.members()) {
      reads_.try_emplace(module, session, [&session, id = settings.dark_run, module](auto done) {
        // The catalog keeps a dark run's constants for as long as a run needs them.
        const Run& dark = *session.catalog().find(id);
        const StorageSet nodes = dark.placement(RangeKey::kConstants)->nodes;
        session.reader().copy(constants_key(dark.id, module), dark.constants[module].digest,
                              constants_holders(dark.settings, nodes, module), std::move(done));
      });
    }
    bool ended = true;
    for (auto& [module, read] : reads_) ended = read.advance() && ended;
    return ended;
  }

  // False if there is nothing to write.
  bool start_writing(const RunSettings& settings) {
    std::vector<Bytes> constants(settings.shape.modules);
    ModuleSet lost;
    for (auto& [module, read] : reads_) {
      const std::optional<Piece> piece = read.take();
      if (!piece) lost.insert(module);
      constants[module] = piece ? piece->bytes : Bytes{};
    }
    if (!lost.empty()) {
      own_report().losses.push_back(fmt::format(
          "{}/offset.h5: no storage node that answers has dark run {}'s constants for {}",
          constants_folder_name(context().run), run_number(settings.dark_run), modules_text(lost)));
      return false;
    }
    for (const unsigned module : context().manifest.selection.modules.members()) {
      context().constants[module] = constants[module];
    }
    written_.start(
        context().session.host(), [folder = folder(), settings, constants, run = context().run] {
          return Paths{
              export_offsets(
                  folder, settings.shape, settings.dark_run,
                  [&](unsigned module) { return constants[module]; }, run),
              export_pixel_maps(folder, settings, with_blanks(settings.shape, constants), run)};
        });
    return true;
  }

  DiskWork<std::vector<FileSum>> linked_;
  std::map<unsigned, StubbornRead<Piece>> reads_;  // By module.
  DiskWork<Paths> written_;
};

}  // namespace

std::unique_ptr<BatchFetch> fetch_constants(FetchContext& context, const Manifest::Batch& batch) {
  return std::make_unique<ConstantsFetch>(context, batch);
}

}  // namespace trainline
