#include "client/fetch.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "client/ledger_pages.h"
#include "client/range_fetch.h"
#include "client/run_facts.h"
#include "files/label_file.h"
#include "files/names.h"
#include "files/run_tables.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// Of compressed frames between storage and the disk. One more train may come on top.
constexpr std::int64_t kMostBytesHeld = std::int64_t{768} << 20;
// So that the link stays busy while a range is surveyed or its files are fsynced.
constexpr std::size_t kMostOpenRanges = 4;

bool is_of_another_run(const std::string& name, const Run& run) {
  if (!is_exdf_name(name)) return false;
  if (name == readings_file_name(run) || name == ledger_file_name(run)) return false;
  const std::optional<FileKey> key = parse_file_name(run.id, name);
  return !key || key->range.index >= decided_ranges(run) ||
         key->part.index >= run.settings.shape.modules ||
         name != visible_name(*key, run.settings.processing);
}

class OffsetsFetch {
 public:
  OffsetsFetch(Session& session, RunId run, fs::path folder, FetchReport& report)
      : session_(session), run_(run), folder_(std::move(folder)), report_(report) {}

  bool operator()() {
    const RunSettings& settings = session_.run(run_).settings;
    if (!settings.needs_constants()) return true;
    if (write_.idle()) {
      if (!read(settings)) return false;
      if (!write(settings)) return true;
    }
    if (!write_.ready()) return false;
    if (const std::exception_ptr error = write_.take()) std::rethrow_exception(error);
    report_.offsets = *path_;
    return true;
  }

 private:
  bool read(const RunSettings& settings) {
    for (auto module = static_cast<unsigned>(reads_.size()); module < settings.shape.modules;
         ++module) {
      reads_.emplace_back(session_, [this, module](auto done) {
        // The catalog keeps a dark run's constants for as long as a run needs them.
        const Run& dark = *session_.catalog().find(session_.run(run_).settings.dark_run);
        const StorageSet nodes = dark.placement(RangeKey::kConstants)->nodes;
        session_.reader().copy(constants_key(dark.id, module), dark.constants[module].digest,
                               constants_holders(dark.settings, nodes, module), std::move(done));
      });
    }
    bool ended = true;
    for (StubbornRead<Piece>& read : reads_) ended = read.advance() && ended;
    return ended;
  }

  // False if there is nothing to write.
  bool write(const RunSettings& settings) {
    std::vector<Bytes> constants;
    ModuleSet lost;
    for (StubbornRead<Piece>& read : reads_) {
      const std::optional<Piece> piece = read.take();
      if (!piece) lost.insert(constants.size());
      constants.push_back(piece ? piece->bytes : Bytes{});
    }
    if (!lost.empty()) {
      report_.losses.push_back(fmt::format(
          "calibration/offset.h5: no storage node that answers has dark run {}'s constants for "
          "{}",
          raw(settings.dark_run), modules_text(lost)));
      return false;
    }
    session_.host().offload(
        Host::Pool::write,
        [path = path_, folder = folder_, settings, constants = std::move(constants)] {
          *path = export_offsets(folder, settings.shape, settings.dark_run,
                                 [&](unsigned module) { return constants[module]; });
          export_pixel_maps(folder, settings, constants);
        },
        write_.expect());
    return true;
  }

  Session& session_;
  RunId run_;
  fs::path folder_;
  FetchReport& report_;
  std::vector<StubbornRead<Piece>> reads_;  // By module.
  Pending<std::exception_ptr> write_;
  std::shared_ptr<fs::path> path_ = std::make_shared<fs::path>();
};

class TrainsFetch {
 public:
  TrainsFetch(Session& session, RunId run, fs::path folder, FetchReport& report)
      : session_(session), run_(run), folder_(std::move(folder)), report_(report) {}

  bool operator()() {
    const Run& run = session_.run(run_);
    if (!pages_) pages_.emplace(session_, run_, 0, decided_ranges(run));
    open_ranges(run);

    std::int64_t room = kMostBytesHeld;
    for (const RangeFetch& range : ranges_) room -= static_cast<std::int64_t>(range.held_bytes());
    ranges_.remove_if([&](RangeFetch& range) { return range.advance(room); });

    session_.report({Progress::Stage::fetching, report_.trains,
                     run.tally.complete + run.tally.partial, report_.bytes});
    if (!pages_->finished() || !ranges_.empty()) return false;
    std::ranges::sort(report_.files);
    return true;
  }

 private:
  void open_ranges(const Run& run) {
    while (ranges_.size() < kMostOpenRanges) {
      std::optional<LedgerPage> page = pages_->next();
      if (!page) return;
      if (!page->verdicts) {
        report_.losses.push_back(describe_unreadable_ledger(run, page->range.index));
        continue;
      }
      std::erase_if(*page->verdicts, [](const Verdict& verdict) { return !verdict.saved(); });
      if (page->verdicts->empty()) continue;
      ranges_.emplace_back(session_, page->range, std::move(*page->verdicts), folder_, report_);
    }
  }

  Session& session_;
  RunId run_;
  fs::path folder_;
  FetchReport& report_;
  std::optional<LedgerPages> pages_;
  std::list<RangeFetch> ranges_;
};

}  // namespace

Session::Step prepare_folder_step(Session& session, RunId run, fs::path folder) {
  return [&session, run, folder = std::move(folder)] {
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) {
      throw ClientError(ClientError::Kind::failed, fmt::format("cannot make the folder {}: {}",
                                                               folder.string(), error.message()));
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      const RunLabel owner = label_of(session.catalog().hall(), session.run(run));
      if (!is_of_another_run(name, session.run(run)) &&
          !(is_exdf_name(name) && names_another_run(entry.path(), owner))) {
        continue;
      }
      throw ClientError(ClientError::Kind::bad_request,
                        fmt::format("{} holds {}, which is not part of run {}; readers would mix "
                                    "the two, so choose another folder",
                                    folder.string(), name, raw(run)));
    }
    return true;
  };
}

Session::Step fetch_offsets_step(Session& session, RunId run, fs::path folder,
                                 FetchReport& report) {
  return Session::make_step<OffsetsFetch>(session, run, std::move(folder), report);
}

Session::Step fetch_trains_step(Session& session, RunId run, fs::path folder, FetchReport& report) {
  return Session::make_step<TrainsFetch>(session, run, std::move(folder), report);
}

}  // namespace trainline
