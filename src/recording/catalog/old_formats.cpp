#include "catalog/old_formats.h"

#include "catalog/old_fields.h"
#include "v4/old_formats.h"

namespace trainline::old_formats {
namespace {

// Sets what an old struct lacks. It is called after the structs inside it have been carried over.
void upgrade(const auto& /*old*/, auto& /*now*/) {}

// Those releases promised one node, and aimed for one machine if they listed any.
Protection protection_on(const std::vector<v4::IndexSet>& machines) {
  Protection protection{.aim = {1, machines.empty() ? Domain::node : Domain::machine}};
  for (const v4::IndexSet machine : machines) protection.machines.push_back({machine.bits});
  return protection;
}

void upgrade(const v4::RunSettings& old, RunSettings& now) {
  if (!old.beat.anchors.empty()) now.identified_by = IdentifiedBy::inference;
  now.protection = protection_on(old.machines);
}

void upgrade(const v4::ModuleConstants& /*old*/, ModuleConstants& now) {
  std::ranges::replace(now.cells, v4::ModuleConstants::kNoCell, ModuleConstants::kNoCell);
}

void upgrade(const v4::Placement& old, Placement& now) {
  if (old.machines) now.protection = protection_on(*old.machines);
}

// In either direction. Enumerations keep their numbers.
template <class From, class To>
void carry(const From& from, To& to) {
  const auto forward = [](const auto& old, auto& now) { carry(old, now); };
  const auto backward = [](auto& old, const auto& now) { carry(now, old); };
  if constexpr (std::is_same_v<From, To>) {
    to = from;
  } else if constexpr (std::is_enum_v<From> || std::is_same_v<From, std::uint8_t>) {
    to = static_cast<To>(from);
  } else if constexpr (requires { from.has_value(); }) {
    if (from) carry(*from, to.emplace());
  } else if constexpr (requires { typename From::mapped_type; }) {
    for (const auto& [key, value] : from) {
      typename To::key_type new_key{};
      carry(key, new_key);
      carry(value, to[new_key]);
    }
  } else if constexpr (requires { from.begin(); }) {
    for (const auto& element : from) {
      typename To::value_type carried{};
      carry(element, carried);
      to.insert(to.end(), std::move(carried));
    }
  } else if constexpr (requires { pair_up(from, to, forward); }) {
    pair_up(from, to, forward);
    upgrade(from, to);
  } else {
    pair_up(to, from, backward);
  }
}

template <class To>
To carried(const auto& from) {
  To to{};
  carry(from, to);
  return to;
}

// Release 0.4.0 could open a range again, after a merge or if trains were given up. Such a range
// now stays as it is.
void close_for_good(const v4::Run& old, Run& run) {
  for (auto& [index, placement] : run.placements) {
    if (index == RangeKey::kConstants) continue;
    const bool is_redundant = placement.nodes.size() >= (run.settings.redundancy ? 2 : 1);
    if (old.may_change(index) && placement.settled() && is_redundant) run.archive(index);
    if (run.archived(index)) placement.sealed = true;
    for (const v4::Export& copy : old.exports) {
      const v4::Export::Range done = copy.range(index);
      if (done.is_overdue && done.listed) placement.freed_for = static_cast<ExportId>(copy.id);
    }
  }
}

// Release 0.4.0 did not list an AGIPD's thresholds. They came with the pedestals on both sides.
void list_thresholds(ModuleConstants& module) {
  using enum ConstantsPart::Kind;
  const std::vector<ConstantsPart> parts = module.parts;
  for (const ConstantsPart& lower : parts) {
    for (ConstantsPart part : parts) {
      if (lower.kind != pedestals || part.kind != pedestals || part.stage != lower.stage + 1)
        continue;
      part.kind = thresholds;
      part.stage = lower.stage;
      part.first_cell = std::max(part.first_cell, lower.first_cell);
      part.last_cell = std::min(part.last_cell, lower.last_cell);
      if (part.first_cell <= part.last_cell) module.parts.push_back(std::move(part));
    }
  }
}

}  // namespace

OldCatalog read_snapshot(std::string_view stored) {
  std::optional<v4::Catalog> catalog = v4::Catalog::from_snapshot(stored);
  return catalog ? std::make_shared<v4::Catalog>(std::move(*catalog)) : nullptr;
}

OldCatalog after_entries(const OldCatalog& catalog, std::span<const std::string> entries) {
  auto next = std::make_shared<v4::Catalog>(catalog ? *catalog : v4::Catalog{});
  for (const std::string& entry : entries) next->apply(entry);
  return next;
}

Catalog::State state_of(const v4::Catalog& catalog) {
  auto state = carried<Catalog::State>(catalog.state());
  for (const auto& [id, run] : catalog.state().runs) {
    Run& now = state.runs.at(static_cast<RunId>(id));
    close_for_good(run, now);
    if (now.settings.shape.planes() == 2) std::ranges::for_each(now.constants, list_thresholds);
  }
  return state;
}

std::string snapshot_of(const v4::Catalog& catalog) { return catalog.snapshot(); }

std::optional<LedgerBlock> read_verdicts(const Bytes& ledger) {
  return carried<std::optional<LedgerBlock>>(v4::decode_ledger(ledger));
}

std::optional<std::vector<Readings>> read_readings(const Bytes& ledger) {
  return carried<std::optional<std::vector<Readings>>>(v4::decode_readings(ledger));
}

Bytes write_ledger(unsigned format, const LedgerBlock& verdicts,
                   const std::vector<Readings>& readings) {
  const auto block = carried<v4::LedgerBlock>(verdicts);
  const auto values = carried<std::vector<v4::Readings>>(readings);
  return format == v4::kCatalogFormat
             ? v4::encode_ledger(block, values)
             : Bytes::copy_of(v4::old_formats::write_ledger(format, block, values));
}

}  // namespace trainline::old_formats
