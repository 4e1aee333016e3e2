// How a pass gives up what is not its share, and promises others to keep what is.

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "storage/file_identity.h"
#include "storage/range_repair.h"

namespace trainline {
namespace {

constexpr std::uint64_t kStepBytes = 8 << 20;

void seal_as_it_is(Shelf& shelf, FileKey file, const ShelfListing& listing) {
  std::vector<PieceKey> keys;
  for (const PieceInfo& piece : listing.pieces) {
    if (file_of(piece.key) == file) keys.push_back(piece.key);
  }
  shelf.seal(file, keys, std::nullopt);
}

}  // namespace

// A listing trusts a sealed file's index, so the pieces that others would delete are read too.
void RangeRepair::verify_for_askers() {
  std::erase_if(brief_.askers, [this](const Handover::Asker& asker) {
    const auto is_asked_for = [&](const PieceKey& key) { return asker.request.includes(key); };
    return asker.request.run != run_ || asker.request.version != placement_.version ||
           asker.request.epoch != placement_.epoch || std::ranges::any_of(gone_, is_asked_for);
  });
  refuse_askers(std::bind_front(&RangeRepair::shares_a_file_with, this));
  if (brief_.askers.empty()) return withdraw();
  for (const FileShare& file : share_ | std::views::values) {
    for (const PieceInfo& piece : file.pieces) {
      const auto asks = [&](const auto& asker) { return asker.request.includes(piece.key); };
      if (std::ranges::any_of(brief_.askers, asks)) unverified_.push_back(piece.key);
    }
  }
  verifying_ = true;
  resume();
}

bool RangeRepair::shares_a_file_with(const KeepRequest& request) const {
  return std::ranges::any_of(listing_.identities, [&](const auto& file) {
    return share_.contains(file.first) && request.files.contains(counterpart_of(file.second));
  });
}

void RangeRepair::refuse_askers(const std::function<bool(const KeepRequest&)>& is_linked) {
  std::erase_if(brief_.askers, [&](const Handover::Asker& asker) {
    if (asker.node == self_ || !is_linked(asker.request)) return false;
    result_.damage.push_back(
        fmt::format("a link or mount shows its files of run {} in the folder of {} too. Remove it",
                    run_number(range_.run), node_name(storage_node(asker.node))));
    return true;
  });
}

// They stand from before a request leaves until its promises are used. A flag on a file is part of
// its identity, so promises are void if somebody has written to the file since.
void RangeRepair::tend_flags(Shelf& shelf) {
  if (extras_can_go_) shelf.lower_flags(range_);
  if (!result_.to_ask) return;
  KeepRequest& request = *result_.to_ask;
  request.flags = shelf.raise_flags(files_with_extras());
  if (request.flags.contains(Shelf::kUnflagged)) {
    result_.damage.push_back(fmt::format(
        "it keeps its spare files of run {}, since it cannot set their times to prove that other "
        "nodes have copies and not the same files. Make this node's user their owner",
        run_number(range_.run)));
    return result_.to_ask.reset();
  }
  if (request.flags.empty()) return;
  const auto identities = shelf.list(range_, /*audit=*/false).identities;
  request.files.clear();
  for (const std::uint64_t file : identities | std::views::values) request.files.insert(file);
}

std::vector<FileKey> RangeRepair::files_with_extras() const {
  const bool has_extra_rows =
      std::ranges::any_of(result_.to_ask.value().trains | std::views::values,
                          [](const KeepRequest::Parts& it) { return !it.rows.empty(); });
  std::vector<FileKey> files;
  for (const FileKey file : listing_.files | std::views::keys) {
    if (is_extra(file) || (has_extra_rows && file.part.kind == Part::Kind::parity)) {
      files.push_back(file);
    }
  }
  return files;
}

// One step of background work.
void RangeRepair::verify_some() {
  verifying_ = false;
  step_began_ = context_.spare.begin_step();
  on_disk(
      [this](Shelf& shelf) {
        if (!std::exchange(has_looked_for_flags_, true)) {
          const auto kept = share_ | std::views::keys;
          const std::vector<FileKey> files(kept.begin(), kept.end());
          refuse_askers([&](const KeepRequest& it) { return shelf.shows_any(it.flags, files); });
        }
        for (std::uint64_t bytes = 0; bytes < kStepBytes && !unverified_.empty();
             unverified_.pop_front()) {
          const std::optional<Piece> piece = shelf.read(unverified_.front());
          if (!piece) {
            result_.obstacle = "a piece that another node wants to give up is damaged here";
            return;
          }
          bytes += piece->bytes.size();
        }
      },
      &RangeRepair::on_verified, Host::Pool::read);
}

void RangeRepair::on_verified() {
  verifying_ = result_.obstacle.empty() && !unverified_.empty();
  if (verifying_) return resume();
  result_.to_promise = brief_.askers;
  withdraw();
}

void RangeRepair::weigh_extras() {
  const std::optional<KeepRequest> wanted = extras();
  const bool is_promised = !wanted || (brief_.promised && brief_.promised->includes(*wanted));
  extras_can_go_ = is_settled_ && is_promised;
  if (is_settled_ && !extras_can_go_) result_.to_ask = wanted;
}

// What this node has beyond its share, if anything.
std::optional<KeepRequest> RangeRepair::extras() const {
  std::set<PieceKey> own_parity;
  if (const auto file = share_.find({range_, parity_part(0)}); file != share_.end()) {
    for (const PieceInfo& piece : file->second.pieces) own_parity.insert(piece.key);
  }
  bool any = std::ranges::any_of(listing_.files | std::views::keys,
                                 std::bind_front(&RangeRepair::is_extra, this));
  KeepRequest request{
      .range = range_, .run = run_, .version = placement_.version, .epoch = placement_.epoch};
  for (const std::uint64_t file : listing_.identities | std::views::values) {
    request.files.insert(file);
  }
  for (const PieceKey& key : listed_) {
    const bool is_parity = key.part.kind == Part::Kind::parity;
    const bool is_own = is_parity ? own_parity.contains(key) : share_.contains(file_of(key));
    if (key.part.kind == Part::Kind::ledger || is_own) continue;
    any = true;
    KeepRequest::Parts& parts = request.trains[{key.train, key.attempt}];
    (is_parity ? parts.rows : parts.modules).insert(key.part.index);
    // No node keeps a row that the layout has no use for, so the rest of the train must be sound.
    if (is_parity && !placement_.is_freed() && !is_in_layout(key)) {
      parts.modules = parts.rows = IndexSet::first(IndexSet::kCapacity);
    }
  }
  return any ? std::optional(request) : std::nullopt;
}

bool RangeRepair::is_in_layout(const PieceKey& key) const {
  const Verdict* verdict = run() == nullptr ? nullptr : run()->verdict_of(key, ledger_);
  return verdict != nullptr && layout_in(*run(), placement_, *verdict).node_of(key.part);
}

// A file outside the share, unless all that it has must stay.
bool RangeRepair::is_extra(FileKey file) const {
  if (share_.contains(file)) return false;
  const std::size_t staying = result_.unlisted.in(file).size();
  const auto is_in_file = [file](const PieceInfo& piece) { return file_of(piece.key) == file; };
  return staying == 0 || std::cmp_less(staying, std::ranges::count_if(listing_.pieces, is_in_file));
}

// Hides, and then removes, the files that are not in this node's share.
void RangeRepair::withdraw() {
  if (!result_.obstacle.empty() || keeps_leftovers_) return end();
  // On a slow disk, even a job with nothing to do waits its turn, and the Hold waits with it.
  const auto has_work = [this](const auto& file) {
    return is_extra(file.first) ||
           (!share_.contains(file.first) &&
            (listing_.is_astray || file.second == ShelfListing::State::visible));
  };
  if (std::ranges::none_of(listing_.files, has_work)) return end();
  if (extras_can_go_ && is_leaving()) note_leftovers(false);
  on_disk(
      [this](Shelf& shelf) {
        tend_flags(shelf);
        for (const auto& [file, state] : listing_.files) {
          if (share_.contains(file)) continue;
          if (extras_can_go_) {
            remove_all_but(shelf, file, result_.unlisted.in(file));
          } else if (state == ShelfListing::State::visible && may_change_names()) {
            shelf.set_visible(file, false);
          } else if (state != ShelfListing::State::visible && listing_.is_astray) {
            seal_as_it_is(shelf, file, listing_);
          }
        }
        if (extras_can_go_) result_.unlisted.is_all = share_.empty();
      },
      &RangeRepair::end);
}

}  // namespace trainline
