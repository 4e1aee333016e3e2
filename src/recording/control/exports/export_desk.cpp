#include "control/exports/export_desk.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <ranges>

#include "catalog/exports.h"
#include "protocol/mirror/catalog_mirror.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 250ms;
constexpr Duration kSilentAfter = 3s;
// Until the files are gone, the disks have been measured, and the reports are in.
constexpr Duration kFreeingShowsAfter = 1500ms;
constexpr std::size_t kMostNamed = 16;  // Stuck exports in one status.

}  // namespace

bool ExportDesk::on_message(NodeId from, const Message& message) {
  if (const auto* poll = std::get_if<ExportPoll>(&message)) {
    if (poll->node >= config_.hall.storage) return true;
    const bool has_looked = poll->archive != ArchiveId{} || !poll->archive_trouble.empty();
    Crew& crew = has_looked ? for_archive_ : for_orders_;
    if (crew.exporters.insert_or_assign(poll->node, Exporter{*poll, host_.now()}).second) {
      crew.plan.reset();
    }
    if (!coordinates_) return true;
    if (!crew.plan) crew.plan = plan_for(crew);
    host_.send(from, ExportJobs{keeper_.catalog().index(), (*crew.plan)[poll->node]});
    return true;
  }
  const auto* query = std::get_if<ExportQuery>(&message);
  if (query == nullptr) return false;
  const Run* run = keeper_.catalog().find(query->run);
  const Export* copy = run == nullptr ? nullptr : find_export(*run, query->id);
  Reply reply{query->request, Reply::Result::done, query->run};
  if (copy != nullptr) reply.cause = trouble_with(*copy);
  if (!reply.cause.empty()) reply.result = Reply::Result::failed;
  if (copy != nullptr && crew_of(*copy).exporters.empty()) reply.result = Reply::Result::refused;
  host_.send(from, reply);
  return true;
}

void ExportDesk::on_command(const Command& command) {
  if (!is_routine(command)) for_archive_.plan = for_orders_.plan = std::nullopt;
  if (std::holds_alternative<FreeRange>(command)) freed_ = host_.now();
}

void ExportDesk::on_tick(bool coordinates) {
  coordinates_ = coordinates;
  const Instant now = host_.now();
  if (now - looked_ < kLookEvery) return;
  looked_ = now;
  for (Crew* crew : {&for_archive_, &for_orders_}) {
    std::erase_if(crew->exporters,
                  [&](const auto& it) { return now - it.second.heard > kSilentAfter; });
    crew->plan.reset();
  }
  const ArchiveId archive = seen_archive().first;
  if (!coordinates || archive == ArchiveId{}) {
    to_free_.clear();
    keeps_room_ = false;
    return;
  }
  auto begin = exports_to_begin(keeper_.catalog(), archive, seen_dir(), host_.random());
  if (!begin.empty()) keeper_.propose(std::move(begin));
  if (now - freed_ >= kFreeingShowsAfter) weigh_room(archive);
}

void ExportDesk::weigh_room(ArchiveId archive) {
  const Catalog& catalog = keeper_.catalog();
  double bytes = 0;
  if (const std::optional<RoomWatch::Outlook> ahead = room_.outlook()) {
    const double bytes_per_s = ahead->train_bytes / to_seconds(ahead->period);
    const double room_s = ahead->trains_left * to_seconds(ahead->period);
    const double wanted_s = wanted_room_s(room_s, held_bytes(catalog) / bytes_per_s);
    keeps_room_ = room_s >= wanted_s / 2;
    bytes = (wanted_s - room_s) * bytes_per_s;
  }
  to_free_ = ranges_to_free(catalog, archive, config_.detector.shape, bytes, for_archive_.stuck(),
                            host_.random());
}

std::pair<ArchiveId, StorageSet> ExportDesk::seen_archive() const {
  std::map<ArchiveId, StorageSet> by_archive;
  for (const auto& [node, exporter] : for_archive_.exporters) {
    if (exporter.poll.archive != ArchiveId{}) by_archive[exporter.poll.archive].insert(node);
  }
  if (by_archive.empty() || !config_.archive.exists()) return {};
  const auto [archive, readers] =
      *std::ranges::max_element(by_archive, {}, [](const auto& it) { return it.second.size(); });
  StorageSet writers;
  for (const unsigned node : readers.members()) {
    if (for_archive_.exporters.at(node).poll.archive_trouble.empty()) writers.insert(node);
  }
  // If none can write to it, they can still free what it has.
  return {archive, writers.empty() ? readers : writers};
}

std::optional<RunId> ExportDesk::newest_archived() const {
  if (config_.archive.exists() && for_archive_.exporters.empty()) return std::nullopt;
  RunId newest{};
  for (const auto& [node, exporter] : for_archive_.exporters) {
    newest = std::max(newest, exporter.poll.newest_archived);
  }
  return newest;
}

std::string ExportDesk::seen_dir() const {
  std::set<std::string> dirs;
  for (const unsigned node : seen_archive().second.members()) {
    dirs.insert(for_archive_.exporters.at(node).poll.archive_dir);
  }
  const std::string own = config_.archive.dir;
  return dirs.empty() || dirs.contains(own) ? own : *dirs.begin();
}

std::set<ExportId> ExportDesk::Crew::stuck() const {
  std::set<ExportId> ids;
  for (const auto& [node, exporter] : exporters) {
    for (const auto& [id, trouble] : exporter.poll.troubles) ids.insert(id);
  }
  return ids;
}

const ExportDesk::Crew& ExportDesk::crew_of(const Export& copy) const {
  return copy.archive == ArchiveId{} ? for_orders_ : for_archive_;
}

JobsByNode ExportDesk::plan_for(const Crew& crew) const {
  if (&crew == &for_archive_) {
    const auto [archive, able] = seen_archive();
    if (able.empty()) return {};
    return plan_exports(keeper_.catalog(), archive, able, to_free_, crew.stuck());
  }
  StorageSet able;
  for (const unsigned node : crew.exporters | std::views::keys) able.insert(node);
  const auto [archive, at_archive] = seen_archive();
  OutOfReach out_of_reach{.archive = archive};
  for (const unsigned node : for_archive_.exporters | std::views::keys) {
    if (!at_archive.empty() && !at_archive.contains(node)) out_of_reach.nodes.insert(node);
  }
  return plan_exports(keeper_.catalog(), {}, able, {}, crew.stuck(), out_of_reach);
}

std::string ExportDesk::archive_trouble() const {
  const StorageSet at_archive = seen_archive().second;
  for (const auto& [node, exporter] : for_archive_.exporters) {
    const ExportPoll& poll = exporter.poll;
    if (at_archive.contains(node) && poll.archive_trouble.empty()) continue;
    if (at_archive.contains(node)) return "nothing is being archived: " + poll.archive_trouble;
    return fmt::format("{}: {}",
                       at_archive.empty()
                           ? "nothing is being archived or freed"
                           : node_name(storage_node(node)) + " leaves archiving to the others",
                       !poll.archive_trouble.empty() ? poll.archive_trouble
                                                     : "it has another archive mounted than they");
  }
  const bool are_silent = for_archive_.exporters.empty() && host_.now() - born_ > 2 * kSilentAfter;
  return are_silent ? "nothing is being archived or freed: no storage node's exporter answers" : "";
}

std::string ExportDesk::trouble_with(const Export& copy) const {
  if (copy.archive != ArchiveId{} && seen_archive().second.empty()) return archive_trouble();
  if (copy.archive != ArchiveId{} && copy.archive != seen_archive().first) {
    return "it is in a former archive, which the hall no longer writes to";
  }
  for (const auto& [node, exporter] : crew_of(copy).exporters) {
    const auto found = exporter.poll.troubles.find(copy.id);
    if (found == exporter.poll.troubles.end()) continue;
    return fmt::format("{}: {}", node_name(storage_node(node)), found->second);
  }
  return {};
}

void ExportDesk::describe(nlohmann::json& status) const {
  if (!coordinates_) return;
  const ArchiveId archive = seen_archive().first;
  if (const std::string trouble = archive_trouble(); config_.archive.exists() && !trouble.empty()) {
    status["warnings"].push_back(trouble);
  }
  std::size_t named = 0;
  for (const auto& [id, run] : keeper_.catalog().runs()) {
    for (const Export& copy : run.exports) {
      if (copy.archive != ArchiveId{} && copy.archive != archive) continue;
      const std::string trouble = trouble_with(copy);
      if (trouble.empty()) continue;
      status["warnings"].push_back(
          fmt::format("run {} cannot be exported to {}: {}", run_number(id), copy.folder, trouble));
      if (++named == kMostNamed) return;
    }
  }
}

}  // namespace trainline
