#include "device_server/stores/history_writer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace trainline::devices {
namespace {

constexpr Duration kWriteEvery = 1s;
constexpr std::size_t kMaxUnwrittenBytes = 128 << 20;
constexpr std::size_t kMaxQueries = 1000;

}  // namespace

HistoryWriter::HistoryWriter(std::filesystem::path file, std::vector<HistoryStore::Name> slots,
                             std::uint64_t max_bytes, SettingsStore& settings, Reply reply)
    : file_(std::move(file)),
      max_bytes_(max_bytes),
      slots_(std::move(slots)),
      settings_(settings),
      reply_(std::move(reply)) {
  try {
    open();
  } catch (const Database::Damaged&) {
    // The first write meets it again.
  }
  thread_ = std::thread([this] { run(); });
}

void HistoryWriter::open() {
  if (!history_) history_.emplace(file_, slots_, max_bytes_);
}

void HistoryWriter::set_aside(const Database::Damaged& damage) {
  history_.reset();
  const std::filesystem::path aside = file_.string() + ".damaged";
  Database::rename(file_, aside);
  wants_all_ = true;
  const std::lock_guard lock(mutex_);
  damage_ = fmt::format("its history has begun anew, and the earlier one is now {}: {}",
                        aside.string(), damage.what());
  spdlog::error(damage_);
}

HistoryWriter::~HistoryWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void HistoryWriter::add_slots(const std::vector<HistoryStore::Name>& slots) {
  const std::lock_guard lock(mutex_);
  new_slots_.insert(new_slots_.end(), slots.begin(), slots.end());
}

void HistoryWriter::record(std::vector<Change> changes) {
  const std::lock_guard lock(mutex_);
  if (unwritten_bytes_ > kMaxUnwrittenBytes) {
    for (Change& change : changes) {
      std::vector<Change>& kept = overflow_[change.slot];
      if (!kept.empty() && kept.back().number == change.number) continue;
      if (kept.size() == 3) {
        kept.pop_back();
        kept.back().reading.value = {};
        ++dropped_;
      }
      kept.push_back(std::move(change));
    }
    return;
  }
  for (const Change& change : changes) unwritten_bytes_ += weight(change);
  if (!changes.empty()) unwritten_.push_back(std::move(changes));
}

void HistoryWriter::ask(const Peer& from, std::uint64_t id, const HistoryQuery& query) {
  const std::lock_guard lock(mutex_);
  if (queries_.size() < kMaxQueries) queries_.try_emplace({from.name, id}, from, query);
  wake_.notify_one();
}

std::string HistoryWriter::problem() {
  const std::lock_guard lock(mutex_);
  if (!failure_.empty()) return failure_;
  if (dropped_ == 0) return damage_;
  return fmt::format("the history lacks {} changes, because the disk did not take them", dropped_);
}

void HistoryWriter::run() {
  std::unique_lock lock(mutex_);
  for (bool last = false; !last;) {
    wake_.wait_for(lock, kWriteEvery, [this] { return stopping_ || !queries_.empty(); });
    last = stopping_;
    const auto queries = queries_;
    lock.unlock();
    write();
    for (const auto& [key, query] : queries) answer(query.first, key.second, query.second);
    lock.lock();
    for (const auto& [key, query] : queries) queries_.erase(key);
  }
}

std::vector<std::vector<Change>> HistoryWriter::take_unwritten() {
  const std::lock_guard lock(mutex_);
  slots_.insert(slots_.end(), new_slots_.begin(), new_slots_.end());
  history_->add_slots(std::exchange(new_slots_, {}));
  std::vector<Change> thinned;
  for (auto& [slot, kept] : std::exchange(overflow_, {})) {
    std::ranges::move(kept, std::back_inserter(thinned));
  }
  std::ranges::sort(thinned, {}, &Change::number);
  if (!thinned.empty()) unwritten_.push_back(std::move(thinned));
  unwritten_bytes_ = 0;
  return std::exchange(unwritten_, {});
}

void HistoryWriter::append() {
  open();
  const bool retries = !writing_.empty();
  history_->append(writing_);
  writing_ = take_unwritten();
  history_->on_clock(std::chrono::system_clock::now(), std::chrono::steady_clock::now());
  history_->append(writing_);
  if (!std::exchange(writing_, {}).empty() || retries) history_->sync();
}

void HistoryWriter::write() {
  std::string failure;
  try {
    try {
      append();
    } catch (const Database::Damaged& damage) {
      set_aside(damage);
      append();
    }
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::lock_guard lock(mutex_);
  failure_ = std::move(failure);
}

void HistoryWriter::answer(const Peer& to, std::uint64_t id, const HistoryQuery& query) {
  try {
    if (!query.property.empty() &&
        (!history_ || (!writing_.empty() && query.to > history_->through()))) {
      throw std::runtime_error("the latest history waits for its disk: " + problem());
    }
    reply_(to, id, {}, query.property.empty() ? settings_.commands(query) : history_->read(query));
  } catch (const std::runtime_error& error) {
    reply_(to, id, {Status::failed, error.what()}, {});
  }
}

}  // namespace trainline::devices
