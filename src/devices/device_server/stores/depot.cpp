#include "device_server/stores/depot.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device_bus/bus.h"
#include "etcd/sealed_value.h"

namespace trainline::devices {
namespace {

constexpr Duration kRetryEvery = 200ms;
constexpr std::size_t kMostLetterBytes = 16 << 20;
constexpr std::size_t kAnswerBytes = 256 << 10;
// An earlier one is asked for if this depot was away, and its deposit may arrive after a later
// one's.
constexpr std::int64_t kLivesKept = 4;

constexpr int kFormat = 1;
constexpr const char* kSchema = R"(
  CREATE TABLE IF NOT EXISTS copies (server TEXT, life INTEGER, name TEXT, round INTEGER,
                                     bytes BLOB, UNIQUE (server, life, name));
)";

}  // namespace

Depot::Depot(const Config& config, NodeId self)
    : file_(config.node_dir(self) / "settings-depot.sqlite"),
      thread_([this, config, name = name_of(self)](const std::stop_token& stop) {
        serve(stop, config, name);
      }) {}

void Depot::serve(const std::stop_token& stop, const Config& config, const std::string& name) {
  std::optional<Bus> bus;
  while (!bus) {
    try {
      bus.emplace(config, Bus::Kind::server, name, std::bind_front(&Depot::on_messages, this));
    } catch (const std::runtime_error&) {
      // Another hall's broker has the port for now.
      if (stop.stop_requested()) return;
      std::this_thread::sleep_for(kRetryEvery);
    }
  }
  bus->listen();
  for (bool has_warned = false; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    if (!arrived_.wait(lock, stop, [this] { return !letters_.empty(); })) return;
    const Letters letters = std::exchange(letters_, {});
    letter_bytes_ = 0;
    lock.unlock();
    try {
      bus->send(answer(letters));
      has_warned = false;
    } catch (const std::runtime_error& error) {
      if (!std::exchange(has_warned, true)) {
        spdlog::warn("it cannot keep devices' settings: {}", error.what());
      }
      database_.reset();
    }
  }
}

void Depot::on_messages(const Peer& from, std::vector<Message> messages) {
  const std::lock_guard lock(mutex_);
  for (Message& message : messages) {
    const auto* deposit = std::get_if<Deposit>(&message);
    if (deposit == nullptr && !std::holds_alternative<Inquiry>(message)) continue;
    if (letter_bytes_ > kMostLetterBytes) return;
    letter_bytes_ += sizeof message;
    if (deposit != nullptr) {
      for (const DepotEntry& entry : deposit->entries) letter_bytes_ += weight(entry);
    }
    letters_.emplace_back(from, std::move(message));
    arrived_.notify_one();
  }
}

Outbox Depot::answer(const Letters& letters) {
  Outbox out;
  const auto answer_all = [&] {
    for (const auto& [from, message] : letters) {
      if (const auto* deposit = std::get_if<Deposit>(&message)) {
        store(from.name, *deposit);
        out[from].emplace_back(DepotAnswer{deposit->id});
      } else {
        const auto& inquiry = std::get<Inquiry>(message);
        out[from].emplace_back(DepotAnswer{inquiry.id, find(from.name, inquiry)});
      }
    }
  };
  const bool writes = std::ranges::any_of(
      letters, [](const auto& letter) { return std::holds_alternative<Deposit>(letter.second); });
  try {
    writes ? database().transaction(answer_all) : answer_all();
  } catch (const Database::Damaged&) {
    database_.reset();
    Database::rename(file_, file_.string() + ".damaged");
    throw;
  }
  if (writes) database().sync();
  return out;
}

Database& Depot::database() {
  if (!database_) database_.emplace(file_, kFormat, kSchema);
  return *database_;
}

void Depot::store(const std::string& server, const Deposit& deposit) {
  for (const DepotEntry& entry : deposit.entries) {
    const std::string stored = etcd::sealed(entry.bytes);
    database().run(
        "INSERT INTO copies VALUES (?, ?, ?, ?, ?) ON CONFLICT (server, life, name) DO UPDATE "
        "SET round = excluded.round, bytes = excluded.bytes WHERE excluded.round > round",
        {server, deposit.life, entry.name, entry.round, std::as_bytes(std::span(stored))});
  }
  if (!lives_.insert(deposit.life).second) return;
  database().run(
      "DELETE FROM copies WHERE server = ?1 AND life NOT IN (SELECT life FROM copies "
      "WHERE server = ?1 GROUP BY life ORDER BY max(rowid) DESC LIMIT ?2)",
      {server, kLivesKept});
}

std::vector<DepotEntry> Depot::find(const std::string& server, const Inquiry& inquiry) {
  std::vector<DepotEntry> entries;
  if (!std::filesystem::exists(file_)) return entries;
  std::size_t bytes = 0;
  database().run(
      "SELECT name, round, bytes FROM copies WHERE server = ? AND life = ? AND name > ? "
      "ORDER BY name",
      {server, inquiry.life, inquiry.after}, [&](const Database::Row& row) {
        std::optional<std::string> copy = etcd::unsealed(std::string(row.bytes(2)));
        if (!copy) {
          spdlog::warn("its copy of {} in {} is damaged", row.bytes(0), file_.string());
          return true;
        }
        entries.push_back({std::string(row.bytes(0)), row.integer(1), std::move(*copy)});
        return (bytes += weight(entries.back())) < kAnswerBytes;
      });
  return entries;
}

}  // namespace trainline::devices
