#include "storage/calibration.h"

#include <memory>

#include "base/crc.h"
#include "processing/constants.h"

namespace trainline {
namespace {

struct Job : std::enable_shared_from_this<Job> {
  Job(Host& host, const Catalog& catalog, RangeReader& reader)
      : host(host), catalog(catalog), reader(reader) {}

  Host& host;
  const Catalog& catalog;
  RangeReader& reader;
  RunId dark_run{};
  unsigned module = 0;
  std::function<std::vector<float>()> read_gain;  // Empty if every gain is 1.
  std::function<void(std::optional<Calibration>)> done;

  std::uint32_t next_range = 0;
  std::vector<Verdict> due;  // Of the present range, last first.
  std::shared_ptr<Survey> survey;
  std::vector<Bytes> pieces;
  Calibration result;

  void advance() {
    const Run* run = catalog.find(dark_run);
    if (run == nullptr || run->deleted) {
      done(std::nullopt);
    } else if (pieces.size() < kMostDarkTrains && !due.empty()) {
      gather_next();
    } else if (pieces.size() < kMostDarkTrains && run->placement(next_range) != nullptr) {
      open_next_range(*run);
    } else {
      compute(run->settings.shape);
    }
  }

  void open_next_range(const Run& run) {
    const RangeKey range{dark_run, next_range++};
    reader.ledger(run, range.index,
                  [self = shared_from_this(), range](const std::optional<LedgerBlock>& ledger) {
                    if (!ledger) return self->done(std::nullopt);
                    std::copy_if(
                        ledger->rbegin(), ledger->rend(), std::back_inserter(self->due),
                        [&](const Verdict& it) { return it.present().contains(self->module); });
                    self->reader.survey(
                        range, false,
                        [self](std::shared_ptr<Survey> survey) {
                          self->survey = std::move(survey);
                          self->advance();
                        },
                        *ledger);
                  });
  }

  void gather_next() {
    const Verdict verdict = std::move(due.back());
    due.pop_back();
    reader.gather(survey, verdict, {module_part(module)},
                  [self = shared_from_this()](const std::optional<RangeReader::Pieces>& got) {
                    if (!got) return self->done(std::nullopt);
                    self->pieces.push_back(got->begin()->second.bytes);
                    self->advance();
                  });
  }

  // Notes in `record` which gains they are, so that the catalog can tell if modules got different
  // ones. A failure goes there too: the dark run then finishes and says why it is not used.
  std::vector<float> gain_of_module(const Shape& shape, ModuleConstants& record) const {
    if (!read_gain) return {};
    try {
      const std::vector<float> all = read_gain();
      record.gain_crc = crc32c(std::as_bytes(std::span(all)));
      const auto own = std::span(all).subspan(module * shape.frame_pixels(), shape.frame_pixels());
      return {own.begin(), own.end()};
    } catch (const std::runtime_error& error) {
      record.gain_error = error.what();
      return {};
    }
  }

  void compute(const Shape& shape) {
    const auto self = shared_from_this();
    host.offload(
        Host::Pool::compute,
        [self, shape] {
          ModuleConstants& record = self->result.record;
          const Bytes constants =
              compute_constants(shape, self->pieces, self->gain_of_module(shape, record));
          record.digest = digest_of(constants);
          record.dark_trains = self->pieces.size();
          if (record.dark_trains > 1) record.noise = noise_level_in(shape, constants);
          self->result.piece = {{constants_key(self->dark_run, self->module), record.digest},
                                constants};
        },
        [self](const std::exception_ptr& error) {
          self->done(error ? std::nullopt : std::optional(std::move(self->result)));
        });
  }
};

}  // namespace

void calibrate(Host& host, const Config& config, const Catalog& catalog, RangeReader& reader,
               RunId dark_run, unsigned module,
               std::function<void(std::optional<Calibration>)> done) {
  const auto job = std::make_shared<Job>(host, catalog, reader);
  job->dark_run = dark_run;
  job->module = module;
  const Run* run = catalog.find(dark_run);
  if (run != nullptr && run->settings.shape == config.detector.shape) {
    job->read_gain = config.processing.read_gain;
  }
  job->done = std::move(done);
  job->advance();
}

}  // namespace trainline
