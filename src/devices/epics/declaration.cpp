#include "epics/declaration.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <ranges>

#include "device_protocol/values.h"
#include "epics/pv_driver.h"

namespace trainline::devices::epics {
namespace {

using nlohmann::json;

// The first choice is the default.
template <class Choice>
Choice choose(Options& options, const std::string& key, const std::vector<Choice>& choices,
              std::string_view (*name_of)(Choice)) {
  const std::string name = options.text(key, std::string(name_of(choices.front())));
  const auto found = std::ranges::find(choices, name, name_of);
  if (found != choices.end()) return *found;
  throw std::invalid_argument(fmt::format(
      "{} must be one of {}", key, fmt::join(std::views::transform(choices, name_of), ", ")));
}

Range limits_in(const json& table) {
  if (!table.contains("limits")) return {};
  const std::vector<double> ends = numbers_in(option_from_json(table.at("limits")));
  if (ends.size() == 2 && ends[0] <= ends[1]) return {ends[0], ends[1]};
  throw std::invalid_argument("limits must be the lowest and the highest value, as in [-10, 10]");
}

Declaration read_declaration(const std::string& name, const json& entry) {
  const json table = entry.is_object() ? entry : json{{"pv", entry}};
  std::map<std::string, Value> keys;
  for (const auto& [key, option] : table.items()) keys[key] = option_from_json(option);
  keys.erase("limits");
  Options options(1, std::move(keys));
  Declaration it{.property = {.name = name}, .pv = options.text("pv", "")};
  check_pv_name("pv", it.pv);
  it.property.type =
      choose(options, "type",
             {Type::number, Type::integer, Type::boolean, Type::text, Type::numbers}, type_name);
  it.property.access =
      choose(options, "access", {Access::read_only, Access::setting, Access::target}, access_name);
  it.property.unit = options.text("unit", "");
  it.property.help = options.text("help", "The PV " + it.pv);
  if (it.property.access != Access::read_only) it.property.allowed_in = {State::on, State::moving};
  it.property.limits = limits_in(table);
  it.tolerance = options.number("tolerance", 0, {0, 1e30});
  it.timeout = from_seconds(options.number("timeout_s", 2, {0.1, 60}));
  if (!options.unread().empty()) {
    throw std::invalid_argument("there is no key " + options.unread().begin()->first);
  }
  return it;
}

}  // namespace

std::vector<Declaration> read_declarations(const std::string& pvs_json) {
  const json pvs = json::parse(pvs_json, nullptr, false);
  if (!pvs.is_object() || pvs.empty()) {
    throw std::invalid_argument(R"(pvs must be a table, as in pvs.pressure = "VAC:GAUGE1")");
  }
  std::vector<Declaration> declarations;
  for (const auto& [name, entry] : pvs.items()) {
    try {
      declarations.push_back(read_declaration(name, entry));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("pvs.{}: {}", name, error.what()));
    }
  }
  return declarations;
}

}  // namespace trainline::devices::epics
