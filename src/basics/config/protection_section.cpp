#include "config/protection_section.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/addresses.h"
#include "config/roster.h"
#include "config/spelling.h"

namespace trainline {
namespace {

std::optional<Tolerance> read_tolerance(Section& hall, std::string_view key) {
  Section section = hall.table(key);
  const auto any = section.whole("any", 1, Tolerance::kMost);
  const auto of = section.choice("of", {"node", "machine", "rack"});
  section.refuse_unread();
  if (!any && !of) return std::nullopt;
  if (!any || !of) hall.fail(key, R"(needs both keys, as in { any = 2, of = "machine" })");
  return Tolerance{static_cast<std::uint8_t>(*any), static_cast<Domain>(*of)};
}

void add_to_rack(const Section& racks, const std::string& rack, const std::string& name,
                 bool is_one_machine, Config& config) {
  std::vector<std::string> names;
  bool is_known = false;
  for (const NodeId node : config.nodes()) {
    const std::string host = address_of(config, node).host;
    names.push_back(is_one_machine ? node_name(node) : host);
    if (name != host && name != names.back()) continue;
    is_known = true;
    const std::string& first = config.racks.try_emplace(node, rack).first->second;
    if (first != rack) racks.fail(rack, fmt::format("{} is in rack {} too", name, first));
  }
  if (is_known) return;
  racks.fail(rack,
             fmt::format(R"("{}" is {}{})", name,
                         is_one_machine ? "no node of this hall" : "no node's host in [hosts]",
                         did_you_mean(name, names)));
}

void check_tolerance(const Section& hall, std::string_view key, Tolerance tolerance,
                     const Config& config, const Protection& protection) {
  for (unsigned node = 0; node < config.hall.storage && tolerance.of == Domain::rack; ++node) {
    if (config.racks.contains(storage_node(node))) continue;
    hall.fail(key, fmt::format("{} is in none of the [racks]", node_name(storage_node(node))));
  }
  const std::size_t domains =
      protection.domains(tolerance.of, StorageSet::first(config.hall.storage)).size();
  if (domains <= tolerance.any) {
    hall.fail(key,
              fmt::format("it takes {} {}s to survive {}, but the storage has only {}",
                          tolerance.any + 1, domain_name(tolerance.of), tolerance.text(), domains));
  }
  unsigned rows = 0;
  for (unsigned number = 0; number < config.detectors(); ++number) {
    rows = std::max(rows, tolerance.parity_rows(config.count(Role::frontend, number), domains));
  }
  if (rows > kMostParityRows) {
    hall.fail(key,
              fmt::format("on {} {}s a train would need {} pieces of parity, and the most is {}",
                          domains, domain_name(tolerance.of), rows, kMostParityRows));
  }
}

}  // namespace

void read_tolerances(Section& section, HallConfig& hall) {
  hall.survive = read_tolerance(section, "survive");
  hall.at_least = read_tolerance(section, "at_least");
  if (!hall.redundancy && (hall.survive || hall.at_least)) {
    section.fail(hall.survive ? "survive" : "at_least", "cannot be met with redundancy = false");
  }
  if (hall.survive && hall.at_least && !hall.survive->covers(*hall.at_least)) {
    section.fail("at_least", fmt::format("{} is more than hall.survive, which is {}",
                                         hall.at_least->text(), hall.survive->text()));
  }
}

void read_racks(Section racks, const Section& hall, Config& config) {
  bool is_one_machine = true;
  for (const NodeId node : config.nodes())
    is_one_machine &= same_host(config, node, storage_node(0));
  for (const std::string& rack : racks.unread_keys()) {
    for (const std::string& name : racks.names(rack)) {
      add_to_rack(racks, rack, name, is_one_machine, config);
    }
  }
  const Protection protection = roster_of(config).protection;
  if (const auto aim = config.hall.survive)
    check_tolerance(hall, "survive", *aim, config, protection);
  if (const auto floor = config.hall.at_least) {
    check_tolerance(hall, "at_least", *floor, config, protection);
  }
}

}  // namespace trainline
