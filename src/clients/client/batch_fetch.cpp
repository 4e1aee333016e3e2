#include "client/batch_fetch.h"

#include <algorithm>

namespace trainline {

namespace fs = std::filesystem;

RunSettings FetchContext::settings() const {
  RunSettings settings = session.run(run).settings;
  if (manifest.selection.as_photons) settings.processing = Processing::photons;
  return settings;
}

bool BatchFetch::advance() {
  Host& host = context_.session.host();
  if (phase_ == Phase::checking && batch_.files) {
    if (is_intact_.idle()) {
      is_intact_.start(host, [folder = context_.folder, files = *batch_.files] {
        return std::ranges::none_of(
            files, [&](const FileSum& sum) { return find_change(folder, sum).has_value(); });
      });
    }
    if (is_intact_.result() == nullptr) return false;
    if (*is_intact_.result()) {
      for (const FileSum& sum : *batch_.files) report(context_.folder / sum.name);
      context_.report.trains += batch_.saved_trains;
      context_.report.bytes += batch_.stored_bytes;
      context_.report.kept_trains += batch_.saved_trains;
      return true;
    }
    batch_.files.reset();
  }
  if (phase_ == Phase::checking) phase_ = Phase::writing;
  if (phase_ == Phase::writing) {
    const std::optional<Written> written = write();
    if (!written) return false;
    for (const fs::path& file : written->files) report(file);
    if (!written->whole) return true;
    batch_.saved_trains = written->saved_trains;
    batch_.stored_bytes = written->stored_bytes;
    sums_.start(host, [folder = context_.folder, files = written->files] {
      std::vector<FileSum> sums;
      for (const fs::path& file : files) {
        sums.push_back(sum_file(folder, file.lexically_relative(folder)));
      }
      return sums;
    });
    phase_ = Phase::summing;
  }
  if (sums_.result() != nullptr) batch_.files = *sums_.result();
  return batch_.files.has_value();
}

void BatchFetch::report(const fs::path& file) {
  FetchReport& report = context_.report;
  if (batch_.kind == Manifest::Batch::Kind::frames) report.files.push_back(file);
  if (batch_.kind == Manifest::Batch::Kind::tables) report.tables.push_back(file);
  if (file.filename() == "offset.h5") report.offsets = file;
}

}  // namespace trainline
