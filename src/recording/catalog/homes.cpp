#include "catalog/homes.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr std::uint8_t kNowhere = 0xff;  // The train was lost, or has no home yet.
constexpr std::uint8_t kMissing = 0xfe;  // The piece has to be rebuilt.
constexpr std::int64_t kReluctance = 8;  // What a move costs if a node without room takes part.

// Cells of the range, from `begin` to before `end`.
struct Span {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

// Chooses the segments of one module. Its rows are the range's cells, so no block is ever cut.
class Cutter {
 public:
  Cutter(NodeList landed, Offers& offers, std::uint64_t seed)
      : landed_(std::move(landed)),
        homes_(landed_.size(), kNowhere),
        offers_(offers),
        seed_(seed) {}

  // Gives each node the stretch in which it has the most pieces already, the longest first.

  void keep_what_has_landed(std::int64_t least) {
    StorageSet holders;
    for (const unsigned node : landed_) {
      if (offers_.nodes.contains(node)) holders.insert(node);
    }
    while (used_.size() < kMostSegments) {
      std::int64_t best = used_.empty() ? 0 : least - 1;
      std::optional<std::pair<unsigned, Span>> chosen;
      for (const unsigned node : (holders - used_).members()) {
        const auto [gain, span] = best_span(node);
        if (gain > best) std::tie(best, chosen) = std::pair(gain, std::pair(node, span));
      }
      if (!chosen) return;
      give(chosen->first, chosen->second);
    }
  }

  // `load(node, row)` counts the other modules that the node has in that row.
  template <class Load>
  void fill_gaps(bool prefer_neighbours, const Load& load) {
    for (std::uint32_t row = 0; row < homes_.size(); ++row) {
      if (homes_[row] != kNowhere) continue;
      Span gap{row, row};
      while (gap.end < homes_.size() && homes_[gap.end] == kNowhere) ++gap.end;
      const unsigned node = choose_for(gap, prefer_neighbours, load);
      // A node that is new to the module takes what it has room for, and another the rest.
      if (const std::uint64_t room = offers_.room[node];
          !used_.contains(node) && room != 0 && room < gap.end - gap.begin) {
        gap.end = gap.begin + room;
      }
      give(node, gap);
    }
  }

  [[nodiscard]] const NodeList& homes() const { return homes_; }

 private:
  // The rows without a home in which giving this node the file spares the most moves.
  [[nodiscard]] std::pair<std::int64_t, Span> best_span(unsigned node) const {
    const std::int64_t own = offers_.room[node] == 0 ? kReluctance : 1;
    const std::int64_t hole = offers_.refusing.contains(node) ? INT32_MAX : own * own;
    std::pair<std::int64_t, Span> best;
    std::int64_t gain = 0;
    std::uint32_t begin = 0;
    for (std::uint32_t row = 0; row < landed_.size(); ++row) {
      if (landed_[row] != kNowhere) gain += landed_[row] == node ? own : -hole;
      if (gain < 0 || homes_[row] != kNowhere) {
        gain = 0;
        begin = row + 1;
      } else if (gain >= best.first) {
        best = {gain, {begin, row + 1}};
      }
    }
    return best;
  }

  [[nodiscard]] std::uint64_t moves_to(unsigned node, Span span) const {
    return std::count_if(landed_.begin() + span.begin, landed_.begin() + span.end,
                         [node](unsigned at) { return at != node && at != kNowhere; });
  }

  template <class Load>
  [[nodiscard]] unsigned choose_for(Span gap, bool prefer_neighbours, const Load& load) const {
    StorageSet neighbours;
    if (gap.begin > 0) neighbours.insert(homes_[gap.begin - 1]);
    if (gap.end < homes_.size()) neighbours.insert(homes_[gap.end]);
    const StorageSet fresh = used_.size() < kMostSegments ? offers_.nodes - used_ : StorageSet{};
    // Nodes with much the same room take turns, so that many share a rebuild.
    const std::uint64_t coarse = std::ranges::max(offers_.room) / 8 + 1;
    const bool is_short = gap.end - gap.begin < kWorthAFile;
    return std::ranges::min((neighbours | fresh).members(), {}, [&](unsigned node) {
      const std::uint64_t moves = moves_to(node, gap);
      const bool is_neighbour = neighbours.contains(node);
      const bool lacks_room = moves > offers_.room[node];
      return std::tuple(moves != 0 && offers_.refusing.contains(node), lacks_room,
                        lacks_room && (is_neighbour || offers_.room[node] == 0),
                        !(is_short && is_neighbour && prefer_neighbours),
                        is_neighbour && !prefer_neighbours, load(node, (gap.begin + gap.end) / 2),
                        moves + (is_neighbour ? 0 : kWorthAFile), ~(offers_.room[node] / coarse),
                        (node + seed_) % (offers_.nodes.members().back() + 1));
    });
  }

  void give(unsigned node, Span span) {
    offers_.room[node] -= std::min(offers_.room[node], moves_to(node, span));
    std::fill(homes_.begin() + span.begin, homes_.begin() + span.end, node);
    used_.insert(node);
  }

  NodeList landed_;  // By row.
  NodeList homes_;   // Likewise.
  Offers& offers_;
  std::uint64_t seed_;
  StorageSet used_;
};

// By module and row.
std::vector<NodeList> where_pieces_are(const Run& run, std::uint32_t range) {
  const TrainId first = run.range_first(range);
  const auto row_of = [&](TrainId train) { return run.cell_of(train) - run.cell_of(first); };
  std::vector<NodeList> landed(run.settings.shape.modules,
                               NodeList(row_of(run.range_last(range)) + 1, kNowhere));
  if (run.archived(range)) {
    const Homes homes = homes_of(run.settings, *run.placement(range));
    for (unsigned module = 0; module < homes.size(); ++module) {
      for (const Segment& segment : homes[module]) {
        const std::size_t begin = std::min<std::size_t>(segment.first / run.settings.cell_trains(),
                                                        landed[module].size());
        std::ranges::fill(std::span(landed[module]).subspan(begin), segment.node);
      }
    }
    return landed;
  }
  const auto end = run.verdicts.upper_bound(run.range_last(range));
  for (auto it = run.verdicts.lower_bound(first); it != end; ++it) {
    if (!it->second.saved()) continue;
    const Layout layout = landed_layout(run.settings, it->second);
    for (unsigned module = 0; module < landed.size(); ++module) {
      landed[module][row_of(it->first)] = layout.modules[module];
    }
  }
  return landed;
}

// Likewise. Of two copies, the one on a node with room counts.
std::vector<NodeList> where_found(const Run& run, std::uint32_t range,
                                  const std::map<PieceKey, Holding>& found, StorageSet takers) {
  const TrainId first = run.range_first(range);
  const TrainId last = run.range_last(range);
  std::vector<NodeList> places(run.settings.shape.modules,
                               NodeList(run.cell_of(last) - run.cell_of(first) + 1, kNowhere));
  for (const auto& [key, holding] : found) {
    if (key.train < first || key.train > last) continue;
    const std::size_t row = run.cell_of(key.train) - run.cell_of(first);
    if (key.part.kind == Part::Kind::parity) {
      for (const unsigned module :
           (holding.info.modules & ModuleSet::first(places.size())).members()) {
        places[module][row] = std::min(places[module][row], kMissing);
      }
    } else if (key.part.kind == Part::Kind::module && key.part.index < places.size()) {
      const StorageSet roomy = holding.nodes & takers;
      places[key.part.index][row] = (roomy.empty() ? holding.nodes : roomy).members().front();
    }
  }
  return places;
}

std::vector<Segment> segments_of(const NodeList& homes, std::uint32_t cell_trains) {
  std::vector<Segment> segments;
  for (std::uint32_t row = 0; row < homes.size(); ++row) {
    if (row == 0 || homes[row] != homes[row - 1])
      segments.push_back({row * cell_trains, homes[row]});
  }
  return segments;
}

}  // namespace

StorageSet Offers::takers() const {
  StorageSet takers;
  for (const unsigned node : nodes.members()) {
    if (room[node] != 0) takers.insert(node);
  }
  return takers;
}

Homes choose_homes(const Run& run, std::uint32_t range, Offers& offers,
                   const std::map<PieceKey, Holding>* found) {
  // A file that has been sealed is not to change: however short, it stays, and it does not grow.
  const bool is_archived = run.archived(range);
  const std::uint32_t cell = run.settings.cell_trains();
  const auto room_for_trains = offers.room;
  for (std::uint64_t& room : offers.room) room = room / cell + (room % cell == 0 ? 0 : 1);
  const auto room_for_cells = offers.room;
  // Room is not spent on tidiness if the pieces that have to move may need it.
  const std::uint64_t most_room = std::ranges::max(offers.room);
  std::vector<Cutter> cutters;
  for (NodeList& landed : found == nullptr ? where_pieces_are(run, range)
                                           : where_found(run, range, *found, offers.takers())) {
    const bool is_tight = most_room < landed.size();
    cutters.emplace_back(std::move(landed), offers, 2 * (raw(run.id) + range))
        .keep_what_has_landed(is_archived || is_tight ? 1 : kWorthAFile);
  }
  const auto load = [&](unsigned node, std::uint32_t row) {
    return std::ranges::count_if(cutters,
                                 [&](const Cutter& it) { return it.homes()[row] == node; });
  };
  Homes homes;
  for (Cutter& cutter : cutters) {
    cutter.fill_gaps(!is_archived, load);
    homes.push_back(segments_of(cutter.homes(), cell));
  }
  for (std::size_t node = 0; node < offers.room.size(); ++node) {
    const std::uint64_t given = (room_for_cells.at(node) - offers.room.at(node)) * cell;
    offers.room.at(node) = room_for_trains.at(node) - std::min(room_for_trains.at(node), given);
  }
  return homes;
}

StorageSet landed_on(const Run& run, std::uint32_t range) {
  StorageSet nodes;
  if (range == RangeKey::kConstants) return nodes;
  const auto end = run.verdicts.upper_bound(run.range_last(range));
  for (auto it = run.verdicts.lower_bound(run.range_first(range)); it != end; ++it) {
    if (it->second.saved()) nodes = nodes | landed_layout(run.settings, it->second).nodes();
  }
  return nodes;
}

Homes homes_of(const RunSettings& run, const Placement& placement) {
  if (!placement.homes.empty()) return placement.homes;
  Homes homes;
  for (const std::uint8_t node : lay_out(run, placement.nodes, TrainId{}).modules) {
    homes.push_back({{0, node}});
  }
  return homes;
}

bool are_sound(const Homes& homes, unsigned modules, StorageSet nodes) {
  const auto is_sound = [nodes](const std::vector<Segment>& segments) {
    StorageSet unused = nodes;
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const auto [first, node] = segments[index];
      if (!unused.contains(node) ||
          (index == 0 ? first != 0 : first <= segments[index - 1].first)) {
        return false;
      }
      unused.erase(node);
    }
    return !segments.empty() && segments.size() <= kMostSegments;
  };
  return homes.empty() || (homes.size() == modules && std::ranges::all_of(homes, is_sound));
}

}  // namespace trainline
