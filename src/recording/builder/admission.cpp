#include "builder/admission.h"

#include <algorithm>
#include <utility>

#include "catalog/layout.h"
#include "config/block_length.h"
#include "processing/piece.h"

namespace trainline {
namespace {

// An attempt's own state is not in the memory that it reserves, so tiny trains are counted too.
std::uint64_t most_open_trains(std::uint64_t memory) {
  constexpr std::uint64_t kMemoryForEach = 128 << 10;
  return std::max<std::uint64_t>(20'000, memory / kMemoryForEach);
}

}  // namespace

Admission::Admission(Host& host, const Config& config, CatalogMirror& mirror,
                     const StorageView& storage, const IntakeMeter& meter, OpenAttempts& attempts)
    : config_(config),
      times_(config),
      mirror_(mirror),
      storage_(storage),
      meter_(meter),
      attempts_(attempts),
      brake_(host, times_) {}

void Admission::note_offer(const Run& run, TrainKey block) {
  train_memory_ = memory_for(run, block);
  brake_.note_block(run.settings.cell_trains());
  protection_ = mirror_.catalog().protection_of(run.settings);
}

void Admission::on_tick(Duration wait) {
  const OpenAttempts::Load load = attempts_.load();
  brake_.on_tick(load.storing, load.backlog, wait);
}

Quote Admission::quote() {
  const OpenAttempts::Load load = attempts_.load();
  Quote quote{.blocked = load.is_blocked || !mirror_.in_contact() ||
                         (protection_ &&
                          !protection_->can_meet(protection_->floor, storage_.with_room())) ||
                         storage_.is_stalled(),
              .backlog = static_cast<float>(load.backlog + brake_.ahead(load.storing)),
              .unstored = static_cast<float>(load.unstored),
              .train_time = meter_.train_time()};
  const std::uint64_t memory = config_.hall.builder_memory_bytes;
  has_quoted_no_memory_ = has_quoted_no_memory_ || lacks_memory(load);
  if (draining_ || lacks_memory(load) || brake_.is_full(load.storing, load.backlog)) {
    quote.room = Quote::Room::none;
  } else if (load.reserved > 0 && load.reserved + 2 * train_memory_ > memory) {
    quote.room = Quote::Room::for_a_train;
  }
  return quote;
}

// A builder with nothing else to do takes a train however slow it is, since that is better than
// nobody. The front-ends have chosen it by an older quote, so it allows for a little change.
bool Admission::can_promise(const Offer& offer, const Quote& quote) const {
  const Duration train_time = quote.train_time.value_or(0ns);
  const Duration wait = from_seconds(quote.backlog * to_seconds(train_time)) - times_.takeover;
  if (offer.kind == Offer::Kind::copy)
    return quote.room == Quote::Room::for_a_copy_too && wait <= 0ns;
  return quote.room != Quote::Room::none && (wait <= 0ns || wait + train_time <= offer.keep);
}

// Enough for pixels that do not compress, and for the parity that one more loss would need.
std::uint64_t Admission::memory_for(const Run& run, TrainKey block) const {
  const unsigned modules = run.settings.shape.modules;
  const RunSettings rule{.shape = run.settings.shape,
                         .protection = mirror_.catalog().protection_of(run.settings)};
  const unsigned groups = failure_groups(rule, storage_.linked()).size();
  const unsigned rows =
      std::max(parity_rows(rule, groups), parity_rows(rule, std::max(3U, groups) - 1));
  unsigned copies = run.settings.keep == Keep::all ? (run.settings.integration ? 1 : 0) : modules;
  if (run.settings.keeps_originals()) {
    copies += (2 * modules + rows) * run.settings.audited_per_million / kMillion;
  }
  const std::size_t trains = std::max(block.count, 1U);
  return std::uint64_t{modules + copies + rows} * max_piece_bytes(run.settings.shape, trains) +
         (trains - 1) * modules * kMemoryForModulesTrain;
}

bool Admission::lacks_memory(const OpenAttempts::Load& load) const {
  const std::uint64_t memory = config_.hall.builder_memory_bytes;
  return attempts_.all().size() >= most_open_trains(memory) ||
         (load.reserved > load.spare && load.reserved - load.spare + train_memory_ > memory);
}

bool Admission::has_regained_memory() {
  return has_quoted_no_memory_ && !lacks_memory() && std::exchange(has_quoted_no_memory_, false);
}

std::optional<TrainKey> Admission::copy_in_the_way(const Run& run, TrainKey block) {
  const OpenAttempts::Load load = attempts_.load();
  if (load.spare == 0 ||
      load.reserved + memory_for(run, block) <= config_.hall.builder_memory_bytes) {
    return std::nullopt;
  }
  return attempts_.newest_spare();
}

std::optional<unsigned> Admission::straggler() {
  for (const auto& [module, bytes] : attempts_.held_up()) {
    if (2 * bytes + train_memory_ > config_.hall.builder_memory_bytes) return module;
  }
  return meter_.laggard();
}

}  // namespace trainline
