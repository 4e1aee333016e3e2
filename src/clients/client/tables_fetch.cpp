#include "client/tables_fetch.h"

#include <algorithm>

#include "client/ledger_pages.h"
#include "client/run_facts.h"
#include "files/run_tables.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

class TablesFetch {
 public:
  TablesFetch(Session& session, RunId run, fs::path folder, FetchReport& report)
      : session_(session), run_(run), folder_(std::move(folder)), report_(report) {}

  bool operator()() {
    if (write_.idle()) {
      if (!read()) return false;
      if (unreadable_)
        report_.losses.push_back(*unreadable_ + ", so DA01 and DA02 are not written");
      if (unreadable_ || tables_->verdicts.empty()) return true;
      write();
    }
    if (!write_.ready()) return false;
    if (const std::exception_ptr error = write_.take()) std::rethrow_exception(error);
    report_.tables = tables_->files;
    return true;
  }

 private:
  struct Tables {
    LedgerBlock verdicts;
    std::vector<Readings> readings;
    std::vector<fs::path> files;
  };

  // True when there is no more to read.
  bool read() {
    const Run& run = session_.run(run_);
    if (!pages_) pages_.emplace(session_, run_, 0, decided_ranges(run));
    while (readings_ || !pages_->finished()) {
      if (!readings_) {
        std::optional<LedgerPage> page = pages_->next();
        if (!page) return false;
        range_ = page->range.index;
        if (!page->verdicts) return give_up(run);
        std::ranges::move(*page->verdicts, std::back_inserter(tables_->verdicts));
        if (run.unread == run.first) continue;
        readings_.emplace(session_, [this](auto done) {
          session_.reader().readings(session_.run(run_), range_, std::move(done));
        });
      }
      if (!readings_->advance()) return false;
      std::optional<std::vector<Readings>> readings = readings_->take();
      readings_.reset();
      if (!readings) return give_up(run);
      std::ranges::move(*readings, std::back_inserter(tables_->readings));
    }
    return true;
  }

  bool give_up(const Run& run) {
    unreadable_ = describe_unreadable_ledger(run, range_);
    return true;
  }

  void write() {
    session_.host().offload(
        Host::Pool::write,
        [tables = tables_, folder = folder_, run = session_.run(run_)] {
          if (!tables->readings.empty()) {
            tables->files.push_back(export_readings(folder, run, tables->readings));
          }
          tables->files.push_back(export_ledger(folder, run, tables->verdicts));
        },
        write_.expect());
  }

  Session& session_;
  RunId run_;
  fs::path folder_;
  FetchReport& report_;
  std::optional<LedgerPages> pages_;
  std::uint32_t range_ = 0;
  std::optional<StubbornRead<std::vector<Readings>>> readings_;
  std::optional<std::string> unreadable_;
  std::shared_ptr<Tables> tables_ = std::make_shared<Tables>();
  Pending<std::exception_ptr> write_;
};

}  // namespace

Session::Step fetch_tables_step(Session& session, RunId run, fs::path folder, FetchReport& report) {
  return Session::make_step<TablesFetch>(session, run, std::move(folder), report);
}

}  // namespace trainline
