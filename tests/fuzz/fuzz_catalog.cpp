// A snapshot, if any, and then commands, one a log entry.

#include "base/fields.h"
#include "catalog/catalog.h"
#include "catalog/layout.h"
#include "harness.h"

namespace trainline::fuzz {
namespace {

struct Story {
  std::optional<std::string> snapshot;
  std::vector<Command> commands;
};

std::vector<Command> two_runs() {
  const RunId dark{1};
  RunSettings settings{
      .shape = {.modules = 2}, .dark = true, .trains_per_file = 2, .builders = 2, .storage = 2};
  std::vector<Command> commands{StartRun{1, settings, TrainId{10}}};
  for (const std::uint64_t train : {11, 10, 12}) {
    commands.emplace_back(
        Decide{dark, {.train = TrainId{train}, .outcome = Outcome::partial, .pieces = {{9}, {}}}});
  }
  commands.emplace_back(StopRun{dark, TrainId{12}});
  commands.emplace_back(RecordConstants{dark, 0, {{9}, 3}});
  for (const RangeKey range : {RangeKey{dark, 0}, {dark, 1}, {dark, RangeKey::kConstants}}) {
    commands.insert(commands.end(),
                    {Place{range, 1, StorageSet::first(2)}, Hold{range, 1, 0}, Hold{range, 1, 1}});
  }
  settings.dark = false;
  settings.processing = Processing::offset;
  settings.dark_run = dark;
  commands.insert(commands.end(), {StartRun{2, settings, TrainId{20}, TrainId{20}}, DeleteRun{dark},
                                   Decide{RunId{2}, {.train = TrainId{20}}}, Barrier{}});
  return commands;
}

// What nodes work out from a catalog.
void consult(const Catalog& catalog) {
  for (const auto& [id, run] : catalog.runs()) {
    for (const auto& [index, placement] : run.placements) {
      if (placement.version != 0) lay_out(run.settings, placement.nodes, run.range_first(index));
      check(run.ledger_block(index).size() <= run.verdicts.size(), "a block repeats no verdict");
    }
  }
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<Command> rest = two_runs();
  std::vector<std::string> stories{to_fields(Story{{}, rest})};
  for (Catalog catalog; !rest.empty();) {
    catalog.apply(encode_entry({1, {rest.front()}}));
    rest.erase(rest.begin());
    stories.push_back(to_fields(Story{catalog.snapshot(), rest}));
  }
  return stories;
}

void run(std::string_view input) {
  const auto story = from_fields<Story>(input);
  if (!story) return;
  auto catalog = story->snapshot ? Catalog::from_snapshot(*story->snapshot) : Catalog();
  if (!catalog) return;
  consult(*catalog);

  std::set<TrainKey> decided;
  for (const Command& command : story->commands) {
    catalog->apply(encode_entry({1, {command}}), [&](const Command& done) {
      if (const auto* decide = std::get_if<Decide>(&done); decide != nullptr && !story->snapshot) {
        check(decided.insert({decide->run, decide->verdict.train}).second,
              "a train has one verdict");
      }
    });
  }
  consult(*catalog);
  for (const TrainKey train : decided) check(catalog->is_closed(train), "a train stays closed");
  if (story->snapshot) return;
  const auto copy = Catalog::from_snapshot(catalog->snapshot());
  check(
      copy && copy->snapshot() == catalog->snapshot() && copy->open_runs() == catalog->open_runs(),
      "a snapshot gives the same catalog");
}

}  // namespace trainline::fuzz
