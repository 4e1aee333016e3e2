#include "client/range_fetch.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/run_facts.h"
#include "files/names.h"
#include "storage/share.h"

namespace trainline {
namespace {

// Bounds the requests that storage nodes must queue when trains are tiny.
constexpr std::size_t kMostTrainsInFlight = 32;

}  // namespace

RangeFetch::RangeFetch(Session& session, RangeKey range, LedgerBlock saved,
                       const std::filesystem::path& folder, FetchReport& report)
    : session_(session), range_(range), saved_(std::move(saved)), report_(report) {
  for (unsigned module = 0; module < session.run(range.run).settings.shape.modules; ++module) {
    lanes_.try_emplace(module, session.host(), folder, FileKey{range, module_part(module)},
                       contents_of(session.catalog(), range.run, saved_, module),
                       label_of(session.catalog().hall(), session.run(range.run)));
  }
}

bool RangeFetch::advance(std::int64_t& room) {
  collect();
  if (collected_ < saved_.size() && have_survey()) ask(room);

  bool written = true;
  for (auto& [module, lane] : lanes_) {
    if (collected_ == saved_.size()) lane.close();
    lane.advance();
    written = written && lane.path();
  }
  if (!written) return false;
  for (const auto& [module, lane] : lanes_) report_.files.push_back(*lane.path());
  return true;
}

std::uint64_t RangeFetch::held_bytes() const {
  std::uint64_t bytes = gathering_bytes_;
  for (const auto& [module, lane] : lanes_) bytes += lane.unwritten_bytes();
  return bytes;
}

bool RangeFetch::have_survey() {
  if (survey_.idle() && session_.host().now() >= survey_at_) {
    session_.reader().survey(range_, /*audit=*/false, survey_.expect(), saved_);
  }
  if (!survey_.ready()) return false;
  const StorageSet all = StorageSet::first(session_.config().hall.storage);
  report_.silent = report_.silent | (all - survey_.peek()->answered);
  return true;
}

void RangeFetch::ask(std::int64_t& room) {
  // After a failure, the train that failed goes alone.
  const std::size_t most = failures_ == 0 ? kMostTrainsInFlight : 1;
  while (room > 0 && gathering_.size() < most && collected_ + gathering_.size() < saved_.size()) {
    const Verdict& verdict = saved_[collected_ + gathering_.size()];
    std::vector<Part> wanted;
    for (const unsigned module : wanted_of(verdict).members()) {
      wanted.push_back(module_part(module));
    }
    Gathering& train = gathering_.emplace_back(Gathering{.bytes = stored_bytes(verdict)});
    gathering_bytes_ += train.bytes;
    room -= static_cast<std::int64_t>(train.bytes);
    session_.reader().gather(survey_.peek(), verdict, std::move(wanted), train.pieces.expect());
  }
}

void RangeFetch::collect() {
  while (!gathering_.empty() && gathering_.front().pieces.ready()) {
    if (!gathering_.front().pieces.peek()) {
      // The trains behind it still take up memory until they end.
      const auto ended = [](const Gathering& train) { return train.pieces.ready(); };
      if (std::ranges::all_of(gathering_, ended)) start_over();
      return;
    }
    accept(saved_[collected_++], *gathering_.front().pieces.take());
    gathering_bytes_ -= gathering_.front().bytes;
    gathering_.pop_front();
  }
}

void RangeFetch::accept(const Verdict& verdict, const RangeReader::Pieces& pieces) {
  if (std::exchange(failures_, 0) != 0) session_.recovered();
  ++report_.trains;
  if (!without_copy(verdict).empty()) ++report_.rebuilt_trains;
  for (const auto& [part, piece] : pieces) {
    report_.bytes += piece.bytes.size();
    lanes_.at(part.index).add(piece);
  }
}

// Repair may have moved the pieces since the survey, or a node may have come back.
void RangeFetch::start_over() {
  gathering_.clear();
  gathering_bytes_ = 0;
  if (const auto retry_at = session_.retry_at(++failures_)) {
    survey_ = {};
    survey_at_ = *retry_at;
  } else {
    give_up_on(saved_[collected_]);
    failures_ = 0;
  }
}

void RangeFetch::give_up_on(const Verdict& verdict) {
  ModuleSet lost = without_copy(verdict);
  if (lost.empty()) lost = wanted_of(verdict);
  const Processing processing = session_.run(range_.run).settings.processing;
  for (const unsigned module : lost.members()) {
    lanes_.erase(module);
    report_.losses.push_back(fmt::format(
        "{}: module {} of train {} has no readable copy, and too little is left to rebuild it",
        visible_name({range_, module_part(module)}, processing), module, raw(verdict.train)));
  }
}

ModuleSet RangeFetch::wanted_of(const Verdict& verdict) const {
  ModuleSet open;
  for (const auto& [module, lane] : lanes_) open.insert(module);
  return verdict.present() & open;
}

ModuleSet RangeFetch::without_copy(const Verdict& verdict) const {
  ModuleSet modules = wanted_of(verdict);
  for (const auto& [part, nodes] : survey_.peek()->copies_of(verdict)) {
    if (part.kind == Part::Kind::module) modules.erase(part.index);
  }
  return modules;
}

}  // namespace trainline
