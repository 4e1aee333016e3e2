// Runs the storage nodes of one host over the files of one range, in any order of their steps, with
// crashes and repairs in between. They decide by disks/disk_owners.h, whose invariant is checked
// after each step. It begins as release 0.4.0 may have left the disks, and must end with no stray.
// Each seed runs again with a node that dies or loses its disks, and whose share the others take,
// and once more like that on disks that the nodes have shared.

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "disks/disk_owners.h"

namespace trainline {
namespace {

using File = RangeSpread::File;

class Machine {
 public:
  explicit Machine(unsigned seed) : random_(seed), steps_(2 + below(3)) {
    disks_.resize(steps_.size() + below(3));
    std::vector<unsigned> tenants;
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) tenants.push_back(owner_of(disk));
    std::ranges::shuffle(tenants, random_);
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      for (unsigned files = below(3); files > 0; --files) {
        const unsigned piece = next_piece_++;
        disks_[disk][{tenants[disk], module_part(piece)}] = {{piece}, true};
        saved_.emplace_back(tenants[disk], piece);
      }
    }
  }

  // As a host leaves them that had too few disks. No invariant holds then, but repair must end.
  Machine& crowd() {
    is_crowded_ = true;
    const unsigned nodes = steps_.size() - below(2);
    for (auto& files : disks_) {
      for (unsigned more = below(4); more > 0; --more) {
        const auto& [node, piece] = saved_.emplace_back(below(nodes), next_piece_++);
        files[{node, module_part(piece)}] = {{piece}, true};
      }
    }
    return *this;
  }

  void run() {
    for (int round = 0; round < 300 || has_strays(); ++round) {
      if (round == 10'000) throw std::runtime_error("the files never reach their own disks");
      step(/*is_rough=*/round < 300);
    }
  }

  void run_without_a_node() {
    const unsigned gone = below(steps_.size());
    if (below(2) == 0) {
      lose_disks_of(gone);
    } else {
      for (unsigned rounds = below(40); rounds > 0; --rounds) step(/*is_rough=*/true);
    }
    keepers_.erase(gone);
    first_repaired_ = next_piece_;
    const auto has_repaired = [this](unsigned node) {
      return std::ranges::any_of(
          saved_, [&](const auto& it) { return it.first == node && it.second >= first_repaired_; });
    };
    for (int round = 0; !std::ranges::all_of(keepers_.members(), has_repaired); ++round) {
      if (round == 10'000) throw std::runtime_error("a node can never take its share");
      step(/*is_rough=*/true);
    }
    for (auto& files : disks_) {
      std::erase_if(files, [gone](const auto& it) { return it.first.first == gone; });
    }
    std::erase_if(saved_, [gone](const auto& it) { return it.first == gone; });
    run();
  }

 private:
  struct Part {
    std::set<unsigned> pieces;
    bool is_sealed = false;
  };

  unsigned below(std::size_t count) { return random_() % count; }
  [[nodiscard]] unsigned owner_of(std::size_t disk) const { return disk % steps_.size(); }

  void step(bool is_rough) {
    const unsigned node = below(steps_.size());
    if (!keepers_.contains(node)) return;
    if (is_rough && below(20) == 0) steps_[node].clear();  // It crashes.
    if (!steps_[node].empty()) {
      steps_[node].front()();
      steps_[node].pop_front();
    } else if (const File file = any_file_of(node); is_rough && below(8) == 0) {
      store(file);
    } else {
      plan_seal(file);
    }
    check_losses();
  }

  // They stay, as empty ones that no keeper owns.
  void lose_disks_of(unsigned node) {
    for (std::size_t disk = node; disk < disks_.size(); disk += steps_.size()) {
      for (const auto& [file, part] : std::exchange(disks_[disk], {})) {
        for (const unsigned piece : part.pieces) std::erase(saved_, std::pair(file.first, piece));
      }
    }
  }

  [[nodiscard]] RangeSpread spread() const {
    RangeSpread spread;
    for (const auto& files : disks_) {
      spread.disks.push_back({owner_of(spread.disks.size())});
      for (const auto& [file, part] : files) spread.disks.back().files[file] = part.is_sealed;
    }
    return spread;
  }

  // It may be a new one.
  File any_file_of(unsigned node) {
    std::vector<File> files{{node, parity_part(0)}};
    for (const auto& disk : disks_) {
      for (const auto& [file, part] : disk) {
        if (file.first == node) files.push_back(file);
      }
    }
    return files[below(files.size())];
  }

  [[nodiscard]] std::vector<std::size_t> disks_with(const File& file) const {
    std::vector<std::size_t> found;
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      if (disks_[disk].contains(file)) found.push_back(disk);
    }
    return found;
  }

  // One that has a part of the file, if any has.
  std::size_t choose(const std::vector<std::size_t>& disks, const File& file) {
    const auto present = std::ranges::find_first_of(disks, disks_with(file));
    return present != disks.end() ? *present : disks[below(disks.size())];
  }

  void gather(const File& file, std::size_t target) {
    for (const std::size_t disk : disks_with(file)) {
      Part& whole = disks_[target][file];
      for (const unsigned piece : disks_[disk][file].pieces) {
        if (whole.pieces.insert(piece).second) whole.is_sealed = false;
      }
    }
  }

  // As DiskArray::store.
  void store(const File& file) {
    const std::vector<std::size_t> places = spread().places_for(file.first, keepers_);
    const std::vector<std::size_t> parts = disks_with(file);
    if (places.empty()) return;
    const std::size_t head = parts.size() == 1 ? parts.front() : choose(places, file);
    for (const std::size_t disk : parts) {
      if (owner_of(head) != file.first || owner_of(disk) == file.first) continue;
      gather(file, head);
      disks_[disk].erase(file);
    }
    disks_[head][file].is_sealed = false;
    disks_[head][file].pieces.insert(next_piece_);
    saved_.emplace_back(file.first, next_piece_++);
  }

  // As DiskArray::seal.
  void plan_seal(const File& file) {
    const unsigned node = file.first;
    const std::vector<std::size_t> parts = disks_with(file);
    if (parts.empty()) return;
    std::vector<std::size_t> targets = spread().clear_disks(node);
    const bool strays_stay = targets.empty();
    for (std::size_t disk = node; strays_stay && disk < disks_.size(); disk += steps_.size()) {
      targets.push_back(disk);
    }
    const bool is_at_home = parts.size() == 1 && owner_of(parts.front()) == node;
    const std::size_t target = is_at_home ? parts.front() : choose(targets, file);
    steps_[node].emplace_back([=, this] { disks_[target].try_emplace(file); });
    steps_[node].emplace_back([=, this] { gather(file, target); });
    steps_[node].emplace_back([=, this] { disks_[target][file].is_sealed = true; });
    for (const std::size_t disk : parts) {
      if (disk == target) continue;
      if (strays_stay && owner_of(disk) != node) {
        steps_[node].emplace_back([=, this] { disks_[disk][file].is_sealed = true; });
      } else {
        steps_[node].emplace_back([=, this] { disks_[disk].erase(file); });
      }
    }
  }

  [[nodiscard]] bool has_strays() const {
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      for (const auto& [file, part] : disks_[disk]) {
        if (file.first != owner_of(disk)) return true;
      }
    }
    return false;
  }

  void check_losses() const {
    std::vector<unsigned> holders(next_piece_);  // By piece, a bit for each disk.
    for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
      for (const auto& [file, part] : disks_[disk]) {
        for (const unsigned piece : part.pieces) holders[piece] |= 1U << disk;
      }
    }
    for (unsigned lost = 0; lost < (is_crowded_ ? 1 : 1U << disks_.size()); ++lost) {
      StorageSet of_old_placement;
      StorageSet of_new_placement;
      for (const auto& [node, piece] : saved_) {
        if ((holders[piece] & ~lost) != 0) continue;
        if (piece < first_repaired_) of_old_placement.insert(node);
        if (keepers_.contains(node)) of_new_placement.insert(node);
      }
      const unsigned harmed = std::max(of_old_placement.size(), of_new_placement.size());
      if (std::cmp_less_equal(harmed, std::popcount(lost))) continue;
      throw std::runtime_error(
          fmt::format("losing {} disks would harm {} nodes", std::popcount(lost), harmed));
    }
  }

  std::mt19937 random_;
  std::vector<std::deque<std::function<void()>>> steps_;  // That each node has before it.
  std::vector<std::map<File, Part>> disks_;
  std::vector<std::pair<unsigned, unsigned>> saved_;  // Nodes and their pieces.
  StorageSet keepers_ = StorageSet::first(steps_.size());
  bool is_crowded_ = false;
  unsigned next_piece_ = 0;
  unsigned first_repaired_ = 0;  // The first piece that only the new placement has.
};

}  // namespace
}  // namespace trainline

// Takes the number of seeds.
int main(int argc, char** argv) {
  const unsigned seeds = argc > 1 ? std::stoul(argv[1]) : 2000;
  for (unsigned seed = 1; seed <= seeds; ++seed) {
    try {
      trainline::Machine(seed).run();
      trainline::Machine(seed).run_without_a_node();
      trainline::Machine(seed).crowd().run_without_a_node();
    } catch (const std::runtime_error& error) {
      fmt::print("seed {} FAILED: {}\n", seed, error.what());
      return 1;
    }
  }
  fmt::print("{} seeds passed\n", seeds);
}
