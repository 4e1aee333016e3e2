#include <fmt/core.h>

#include <algorithm>

#include "client/fetch/batch_fetch.h"
#include "client/fetch/curves_fetch.h"
#include "client/runs/ledger_pages.h"
#include "files/layout/run_tables.h"

namespace trainline {
namespace {

struct Tables {
  std::vector<std::filesystem::path> files;
  TableForm form;
};

class TablesFetch final : public BatchFetch {
 public:
  TablesFetch(FetchContext& context, const Manifest::Batch& batch)
      : BatchFetch(context, batch),
        session_(context.session),
        pages_(session_, context.run, run().range_of(batch.first).index,
               run().range_of(batch.last).index + 1) {}

 private:
  [[nodiscard]] const Run& run() const { return session_.run(context().run); }

  std::optional<Written> write() override {
    if (written_.idle()) {
      if (!read()) return std::nullopt;
      if (!loss_.empty()) {
        own_report().losses.push_back(loss_ + ", so DA01 and DA02 are not written");
        return Written{.whole = false};
      }
      start_writing();
    }
    if (written_.result() == nullptr) return std::nullopt;
    const Tables& tables = *written_.result();
    if (context().follows && has_neighbours() && context().table_form != tables.form) {
      for (const auto& draft : tables.files) std::filesystem::remove(draft);
      context().tables_are_outgrown = true;
      own_report().losses.push_back(
          fmt::format("DA01 and DA02 of trains {} to {}, which have to be joined with the others",
                      raw(batch().first), raw(batch().last)));
      return Written{.whole = false};
    }
    context().table_form = tables.form;
    return Written{tables.files};
  }

  // Whether other tables will be in the folder beside these.
  [[nodiscard]] bool has_neighbours() const {
    return std::ranges::any_of(context().manifest.all(batch().kind), [this](const auto* other) {
      return other->files && other->sequence != batch().sequence &&
             std::ranges::count(batch().replaces, other->sequence) == 0;
    });
  }

  // True when there is no more to read.
  bool read() {
    while (loss_.empty()) {
      if (!read_curves() || !read_readings()) return false;
      if (!loss_.empty() || pages_.finished()) break;
      if (!make_room()) return false;
      std::optional<LedgerPage> page = pages_.next();
      if (!page) return false;
      begin(std::move(*page));
    }
    return true;
  }

  void begin(LedgerPage page) {
    range_ = page.range.index;
    if (!page.verdicts) {
      loss_ = describe_unreadable_ledger(run(), range_);
      return;
    }
    ledger_->add(*page.verdicts);
    if (run().settings.integration) {
      pending_curves_.emplace(context(), batch(), page.range, std::move(*page.verdicts));
    }
    if (run().unread == run().first) return;
    pending_readings_.emplace(session_, [this](auto done) {
      session_.reader().readings(run(), range_, std::move(done));
    });
  }

  // These two are true when the last page's have all come, or cannot be had.
  bool read_curves() {
    if (!pending_curves_) return true;
    while (!pending_curves_->finished()) {
      if (!make_room()) return false;
      const std::optional<CurveTable::Curves> curves = pending_curves_->next();
      if (curves) curves_->add(*curves);
      if (!curves && !pending_curves_->finished()) return false;
    }
    loss_ = pending_curves_->loss();
    pending_curves_.reset();
    return true;
  }

  bool read_readings() {
    if (!pending_readings_) return true;
    if (!pending_readings_->advance()) return false;
    std::optional<std::vector<Readings>> readings = pending_readings_->take();
    pending_readings_.reset();
    if (!readings) {
      loss_ = describe_unreadable_ledger(run(), range_);
      return true;
    }
    arrays_->take_from(*readings);
    std::ranges::move(*readings, std::back_inserter(readings_));
    return true;
  }

  // True when the arrays, the ledger and the curves so far take little memory.
  bool make_room() {
    if (flushed_.idle()) {
      if (!arrays_->wants_flush() && !ledger_->wants_flush() && !curves_->wants_flush())
        return true;
      flushed_.start(session_.host(),
                     [arrays = arrays_, ledger = ledger_, curves = curves_, folder = folder()] {
                       arrays->flush(folder);
                       ledger->flush(folder);
                       curves->flush(folder);
                       return true;
                     });
    }
    if (flushed_.result() == nullptr) return false;
    flushed_ = {};
    return true;
  }

  void start_writing() {
    Run part = run();
    part.settings = context().settings();
    part.first = batch().first;
    part.last = batch().last;
    TableForm form = has_neighbours() ? context().table_form.value_or(TableForm{}) : TableForm{};
    written_.start(
        session_.host(),
        [folder = folder(), part = std::move(part), sequence = batch().sequence, ledger = ledger_,
         readings = std::move(readings_), arrays = arrays_, curves = curves_,
         form = std::move(form), steps = steps_among(run(), batch().first, batch().last)] {
          Tables tables{.form = form};
          if (!readings.empty()) {
            tables.files.push_back(
                export_readings(folder, part, readings, *arrays, sequence, tables.form, *ledger));
          }
          arrays->clear();
          tables.files.push_back(
              export_ledger(folder, part, *ledger, sequence, tables.form, steps, *curves));
          curves->clear();
          ledger->clear();
          return tables;
        });
  }

  Session& session_;
  LedgerPages pages_;
  std::uint32_t range_ = 0;  // Of the last page.
  std::optional<StubbornRead<std::vector<Readings>>> pending_readings_;
  std::optional<CurvesFetch> pending_curves_;
  std::string loss_;  // What cannot be read.
  std::shared_ptr<CurveTable> curves_ = std::make_shared<CurveTable>();
  std::shared_ptr<LedgerSpill> ledger_ = std::make_shared<LedgerSpill>();
  std::vector<Readings> readings_;
  std::shared_ptr<ArraySpill> arrays_ = std::make_shared<ArraySpill>();
  DiskWork<bool> flushed_;
  DiskWork<Tables> written_;
};

}  // namespace

std::unique_ptr<BatchFetch> fetch_tables(FetchContext& context, const Manifest::Batch& batch) {
  return std::make_unique<TablesFetch>(context, batch);
}

}  // namespace trainline
