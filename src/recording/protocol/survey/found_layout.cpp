#include "protocol/survey/found_layout.h"

#include <utility>
#include <vector>

namespace trainline {
namespace {

// A bipartite matching by augmenting paths, in which each domain has the same number of places.
class Matching {
 public:
  Matching(std::vector<StorageSet> domains, const Copies& copies)
      : domains_(std::move(domains)), copies_(copies), parts_(domains_.size()) {}

  void add(Part part) {
    for (IndexSet tried; !seat(part, tried); tried = {}) ++places_;
  }

  void write_to(Layout& layout) const {
    for (unsigned domain = 0; domain < domains_.size(); ++domain) {
      for (const Part part : parts_[domain]) {
        NodeList& nodes = part.kind == Part::Kind::parity ? layout.parity : layout.modules;
        nodes[part.index] = (copies_.at(part) & domains_[domain]).lowest();
      }
    }
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): each call tries another domain.
  bool seat(Part part, IndexSet& tried) {
    for (unsigned domain = 0; domain < domains_.size(); ++domain) {
      if (tried.contains(domain) || (copies_.at(part) & domains_[domain]).empty()) continue;
      tried.insert(domain);
      if (parts_[domain].size() < places_) {
        parts_[domain].push_back(part);
        return true;
      }
      for (Part& seated : parts_[domain]) {
        if (!seat(seated, tried)) continue;
        seated = part;
        return true;
      }
    }
    return false;
  }

  std::vector<StorageSet> domains_;
  const Copies& copies_;
  std::vector<std::vector<Part>> parts_;  // By domain.
  std::size_t places_ = 1;
};

}  // namespace

Layout found_layout(const RunSettings& rule, Domain kind, const Verdict& verdict,
                    const Copies& copies) {
  const StorageSet holders = holders_of(copies);
  const auto is_held = [&](Part part) { return copies.contains(part) && !copies.at(part).empty(); };
  Matching matching(rule.protection.domains(kind, holders), copies);
  // A missing module gets its usual place.
  Layout layout{.modules = lay_out(rule, holders, verdict.train).modules};
  for (const unsigned module : verdict.present().members()) {
    if (!is_held(module_part(module))) return {};
    matching.add(module_part(module));
  }
  while (is_held(parity_part(layout.parity.size()))) {
    matching.add(parity_part(layout.parity.size()));
    layout.parity.emplace_back();
  }
  matching.write_to(layout);
  return layout;
}

}  // namespace trainline
