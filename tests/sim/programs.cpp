#include "sim/programs.h"

#include <ranges>

#include "base/crc.h"
#include "processing/piece.h"
#include "sim/faults.h"
#include "supplier/supplier.h"

namespace trainline::sim {
namespace {

constexpr Duration kClockError = 700ms;  // That a program may not notice.
constexpr Duration kAftermath = 20s;     // Of an absence, until all links are back.

}  // namespace

Plan with_sources(Plan plan, Random& random) {
  for (unsigned left = random.between(1, 3); left > 0; --left) {
    SourceSpec& source = plan.config.sources.emplace_back();
    source.name = fmt::format("SOURCE/{}:output", left);
    source.arrays = {{"data.trace", ElementType::f32, {random.between(1, 8)}},
                     {"events.time", ElementType::u8, {}, /*varies=*/true}};
    source.step = random.pick({1U, 1U, 2U, 3U, 10U});
    source.offset = random.below(source.step);
    source.late = random.pick<Duration>({300ms, 2s, 2s, 5s});
  }
  return plan;
}

Bytes true_piece(const SourceSpec& source, TrainId train) {
  Random random(raw(train) + crc32c(std::as_bytes(std::span(source.name))));
  std::vector<std::vector<std::byte>> arrays;
  for (const ArraySpec& array : source.arrays) {
    arrays.emplace_back(array.row_bytes() * (array.varies ? random.below(20) : 1));
    for (std::byte& byte : arrays.back()) byte = static_cast<std::byte>(random.below(3));
  }
  return piece_of_arrays(std::vector<std::span<const std::byte>>(arrays.begin(), arrays.end()));
}

std::vector<std::string> arrays_in(const Bytes& piece, std::uint32_t offset) {
  std::vector<std::string> arrays;
  const PieceIndex index = read_piece_index(piece.span(), piece.size()).value();
  for (const Chunk& chunk : index.chunks) {
    if (chunk.train == offset) arrays.emplace_back(piece.text().substr(chunk.offset, chunk.size));
  }
  return arrays;
}

Plan with_a_source(Plan plan) {
  SourceSpec& source = plan.config.sources.emplace_back();
  source.name = "SOURCE/1:output";
  source.arrays = {{"data.trace", ElementType::f32, {4}}};
  return plan;
}

std::optional<std::string> hand_in(Hall& hall, NodeId program, TrainId train,
                                   std::function<void(const TrainFate&)> done) {
  Process* process = hall.machine(program).process;
  Process::acting = process;
  const Bytes piece = true_piece(hall.config.sources.at(program.index - 1), train);
  const auto refusal =
      static_cast<Supplier&>(process->node())
          .hand_in({train, piece, digest_of(piece), process->wall(), std::move(done)});
  return refusal ? std::optional(refusal->cause) : std::nullopt;
}

Programs::Programs(Hall& hall) : hall_(hall) {
  for (unsigned index = 0; const SourceSpec& source : hall.config.sources) {
    Program& program =
        programs_.emplace(source.name, Program{program_node(index++), source}).first->second;
    trigger(program);
    if (world_.random.percent(50)) {
      world_.after(world_.random.between(0s, 20s), [this, &program] { disturb(program); });
    }
  }
}

void Programs::trigger(Program& program) {
  Random& random = world_.random;
  const Beat& beat = hall_.config.detector.beat;
  world_.after(beat.period, [this, &program] { trigger(program); });
  const TrainId train = beat.train_at(world_.wall()) + 2;
  // Between runs it sends only a few, to save time.
  if (random.percent(hall_.catalog().open_runs().empty() ? 90 : 10)) return;
  // Blocks form only if most trains come in order.
  if (hall_.config.hall.block_trains > 1 && random.percent(80)) {
    return world_.after(2 * beat.period, [this, &program, train] { send(program, train); });
  }
  for (unsigned times = random.percent(5) ? 2 : 1; times > 0; --times) {
    const Duration longest =
        random.pick<Duration>({3 * beat.period, program.source.late, program.source.late + 3s});
    world_.after(random.between(0s, longest), [this, &program, train] { send(program, train); });
  }
}

void Programs::send(Program& program, TrainId train) {
  Process* process = hall_.machine(program.node).process;
  if (process == nullptr || !process->running()) return;
  if (!static_cast<Supplier&>(process->node()).is_ready()) return;
  const auto refusal =
      hand_in(hall_, program.node, train,
              [this, &program, train](const TrainFate& fate) { check_fate(program, train, fate); });
  world_.note("{} sends train {}: {}", program.source.name, raw(train),
              refusal.value_or("accepted"));
  if (!refusal) program.accepted.try_emplace(train, world_.wall());
  if (raw(train) % 23 == 0) static_cast<Supplier&>(process->node()).hurry(train);

  const auto has_wrong_clock = [this](NodeId node) {
    return hall_.machine(node).clock_error != 0s;
  };
  if (std::ranges::any_of(hall_.config.nodes(), has_wrong_clock)) wrong_clock_at_ = world_.wall();
  if (world_.wall() - wrong_clock_at_ < 1min) return;
  const Duration over =
      world_.wall() - hall_.config.detector.beat.trigger_of(train) - program.source.late;
  const bool is_called_late = refusal && refusal->find("too late") != std::string::npos;
  if (is_called_late && over < -kClockError)
    world_.fail("train {} is wrongly refused as late", raw(train));
  if (!refusal && over > kClockError && raw(train) % program.source.step == program.source.offset) {
    world_.fail("train {} is accepted though it is too late", raw(train));
  }
}

void Programs::check_fate(Program& program, TrainId train, const TrainFate& fate) {
  world_.note("{} learns of train {}: {} {}", program.source.name, raw(train), raw(fate.kind),
              fate.cause);
  if (fate.kind == TrainFate::Kind::no_run) program.without_a_run.push_back(train);
  if (fate.kind == TrainFate::Kind::stored &&
      !hall_.checker.has_saved(program.source.name, train)) {
    world_.fail("a program is told that train {} is stored, which no verdict says", raw(train));
  }
  if (fate.kind == TrainFate::Kind::not_due &&
      raw(train) % program.source.step == program.source.offset) {
    world_.fail("a program is wrongly told that train {} is not due", raw(train));
  }
}

void Programs::disturb(Program& program) {
  Random& random = world_.random;
  const unsigned kind = random.below(4);
  const bool is_long = random.percent(20);
  const Duration lasts = random.between(0s, is_long ? 30s : kind == 3 ? 8s : 3s);
  const Way way = random.pick({Way::in, Way::out, Way::both});
  std::vector<NodeId> storage = hall_.config.nodes();
  std::erase_if(storage, [](NodeId node) { return node.role != Role::storage; });
  const Fault fault = kind == 0   ? crash(hall_, program.node)
                      : kind == 1 ? pause(hall_, program.node)
                      : kind == 2 ? isolate(hall_, program.node, way)
                                  : cut(hall_, program.node, storage, way);
  // It rightly gives up what storage has not taken within the patience.
  const bool may_give_up = kind == 3 && lasts > hall_.config.recovery.patience - 5s;
  if (kind == 0 || is_long || may_give_up)
    program.absences.emplace_back(world_.wall(), world_.wall() + lasts + kAftermath);
  world_.after(lasts, fault.heal);
  world_.after(lasts + random.between(15s, 40s), [this, &program] { disturb(program); });
}

bool Programs::is_owed(const SourceSpec& source, TrainId train, WallTime decided) const {
  const Program& program = programs_.at(source.name);
  const auto accepted = program.accepted.find(train);
  return accepted != program.accepted.end() &&
         std::ranges::none_of(program.absences, [&](const auto& absence) {
           return absence.first <= decided && accepted->second <= absence.second;
         });
}

void Programs::check_nothing_was_passed_over(RunId after) const {
  for (const Run& track : hall_.catalog().runs() | std::views::values) {
    if (!track.settings.source || track.id <= after) continue;
    for (const TrainId train : programs_.at(track.settings.source->name).without_a_run) {
      if (track.contains(train))
        world_.fail("a program is wrongly told that no run has train {}", raw(train));
    }
  }
}

}  // namespace trainline::sim
