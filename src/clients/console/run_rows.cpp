#include "console/run_rows.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <functional>
#include <map>
#include <ranges>

#include "catalog/damage.h"
#include "catalog/tracks.h"
#include "catalog/trigger_time.h"
#include "client/error.h"
#include "client/runs/run_json.h"

namespace trainline::console {
namespace {

constexpr std::size_t kLedgerRows = 200;

using Wanted = std::function<bool(const LedgerRow&)>;

// The newest from before `end`, the newest first. With no `wanted`, it reads only those.
LedgerRows newest_rows(const Client& client, const Run& run, TrainId end, const Wanted& wanted) {
  constexpr std::uint64_t kSearchedAtOnce = 20'000;
  const std::uint64_t trains = wanted ? kSearchedAtOnce : kLedgerRows;
  LedgerRows found;
  end = std::min(end, run.newest_decided + 1);
  do {
    LedgerRows block = client.ledger_before(run.id, end, trains);
    for (LedgerRow& entry : block | std::views::reverse) {
      if (found.size() < kLedgerRows && (!wanted || wanted(entry)))
        found.push_back(std::move(entry));
    }
    end = run.train_number(run.trains_before(end) - std::min(trains, run.trains_before(end)));
  } while (wanted && found.size() < kLedgerRows && end > run.first);
  return found;
}

bool is_whole(const Run& run, const LedgerRow& entry) {
  return entry.outcome == Outcome::complete && destroyed_modules(run, entry.train).empty();
}

// What the trains lack of the further sources.
class SourceGaps {
 public:
  SourceGaps(const Client& client, std::span<const Run> tracks, TrainId end, bool only_losses) {
    for (const Run& track : tracks) {
      if (track.tally.lost == 0 && !damage_of(track).exists()) continue;
      const std::string& name = source_name_of(track.settings);
      const Wanted is_gap = [&](const LedgerRow& it) { return !is_whole(track, it); };
      try {
        for (const LedgerRow& it :
             newest_rows(client, track, end, only_losses ? is_gap : nullptr)) {
          if (!is_gap(it)) continue;
          gaps_[it.train].push_back(
              {{"source", name}, {"reason", it.saved() ? "storage has lost it" : reason_text(it)}});
        }
      } catch (const ClientError& error) {
        if (error.kind() != ClientError::Kind::failed) throw;
        unknown_.push_back({{"source", name}, {"reason", "its ledger cannot be read"}});
      }
    }
  }

  [[nodiscard]] Json of(TrainId train) const {
    Json gaps = unknown_;
    if (const auto found = gaps_.find(train); found != gaps_.end()) {
      gaps.insert(gaps.end(), found->second.begin(), found->second.end());
    }
    return gaps;
  }

 private:
  std::map<TrainId, Json> gaps_;
  Json unknown_ = Json::array();
};

Json ledger_row(const Run& run, const LedgerRow& entry) {
  const RunSettings& settings = run.settings;
  Json row{{"train_id", raw(entry.train)},
           {"outcome", outcome_name(entry)},
           {"missing_modules", (ModuleSet::first(settings.shape.modules) - entry.good()).members()},
           {"reason", entry.outcome == Outcome::complete ? Json() : Json(reason_text(entry))},
           {"frames", entry.saved() ? entry.frames : 0},
           {"bytes", stored_bytes(entry)},
           {"triggered_at", unix_seconds(trigger_time(settings, entry))},
           {"decided_at", unix_seconds(entry.decided_at)}};
  if (const ModuleSet destroyed = destroyed_modules(run, entry.train); !destroyed.empty()) {
    row["destroyed_modules"] = destroyed.members();
  }
  for (const auto& [key, nodes] :
       {std::pair("more_on", entry.more_on), std::pair("maybe_more_on", entry.maybe_more_on)}) {
    for (const unsigned node : nodes.members()) row[key].push_back(node_name(storage_node(node)));
  }
  return row;
}

}  // namespace

std::vector<Run> tracks_of(const Catalog& catalog, const Run& run) {
  std::vector<Run> tracks;
  for (const RunId id : track_ids(run)) tracks.push_back(*catalog.find(id));
  return tracks;
}

Json run_row(const Run& run, std::span<const Run> tracks) {
  Json row(run_json(run, tracks));
  row["missing_sources"] = Json::object();
  for (const Run& track : tracks) {
    if (track.tally.lost == 0) continue;
    row["missing_sources"][source_name_of(track.settings)] = track.tally.lost;
  }
  return row;
}

bool has_each_word(const Json& row, const std::string& words, Duration zone) {
  std::string text = row.at("dark") == true ? "dark" : row.at("processing").get<std::string>();
  for (const char* key : {"sample", "comment", "proposal", "state", "end_label"}) {
    const Json& value = row.at(key);
    if (!value.is_null())
      text += ' ' + (value.is_string() ? value.get<std::string>() : value.dump());
  }
  if (row.at("keep") != "all") text += ' ' + row.at("keep").get<std::string>();
  if (row.at("damaged") == true) text += " damaged";
  const auto started =
      static_cast<std::time_t>(row.at("first_trigger_at").get<double>() + to_seconds(zone));
  const std::string date = fmt::format("{:%F %T}", fmt::gmtime(started));

  std::vector<std::string> each;
  boost::split(each, words, boost::is_space());
  return std::ranges::all_of(each, [&](const std::string& word) {
    const bool is_a_time = word.find_first_of("-:") != std::string::npos;
    return boost::icontains(text, word) || word == row.at("run").dump() ||
           (is_a_time && boost::contains(date, word));
  });
}

Json ledger_rows(const Client& client, RunId run, TrainId end, bool only_losses) {
  const RunSummary summary = client.summary(run);
  const SourceGaps gaps(client, summary.tracks, end, only_losses);
  const Wanted is_loss = [&](const LedgerRow& it) {
    return !is_whole(summary.run, it) || !gaps.of(it.train).empty();
  };
  const auto entries = newest_rows(client, summary.run, end, only_losses ? is_loss : nullptr);
  Json rows = Json::array();
  for (const LedgerRow& entry : entries) {
    rows.push_back(ledger_row(summary.run, entry));
    if (Json its = gaps.of(entry.train); !its.empty()) rows.back()["missing_sources"] = its;
  }
  return rows;
}

}  // namespace trainline::console
