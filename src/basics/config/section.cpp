#include "config/section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "config/load.h"
#include "config/spelling.h"

namespace trainline {

Section::Section(std::string file, std::string name, const toml::table& table)
    : file_(std::move(file)), name_(std::move(name)), table_(&table) {}

std::optional<double> Section::number(std::string_view key, double least, double most) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_number()) wrong_type(key, "a number");
  const double value = node->is_integer() ? static_cast<double>(node->as_integer()->get())
                                          : node->as_floating_point()->get();
  if (std::isnan(value) || value < least || value > most) {
    fail(key, fmt::format("must be from {} to {}, but is {}", least, most, value));
  }
  return value;
}

std::optional<std::int64_t> Section::whole(std::string_view key, std::int64_t least,
                                           std::int64_t most) {
  const auto value = number(key, static_cast<double>(least), static_cast<double>(most));
  if (!value) return std::nullopt;
  if (*value != std::floor(*value)) {
    fail(key, fmt::format("must be a whole number, but is {}", *value));
  }
  return static_cast<std::int64_t>(*value);
}

std::optional<bool> Section::flag(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_boolean()) wrong_type(key, "true or false");
  return node->as_boolean()->get();
}

std::optional<std::string> Section::text(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  return text_in(key, *node);
}

std::string Section::text_in(std::string_view key, const toml::node& node) const {
  if (!node.is_string()) wrong_type(key, "text in quotes");
  std::string value = node.as_string()->get();
  if (value.empty()) fail(key, "must not be empty");
  if (std::ranges::any_of(value, [](unsigned char letter) { return letter < ' '; })) {
    fail(key, "holds a control character; a backslash in double quotes starts an escape");
  }
  return value;
}

std::optional<std::filesystem::path> Section::path(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  return path_in(key, *node);
}

const toml::array& Section::texts(std::string_view key, std::string_view wanted) {
  static const toml::array kAbsent;
  const toml::node* node = find(key);
  if (node == nullptr) return kAbsent;
  const toml::array* list = node->as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous(toml::node_type::string))) {
    wrong_type(key, wanted);
  }
  return *list;
}

std::vector<std::string> Section::names(std::string_view key) {
  std::vector<std::string> values;
  for (const toml::node& item : texts(key, R"(a list of names in quotes, such as ["ann", "bo"])")) {
    values.push_back(text_in(key, item));
  }
  return values;
}

std::vector<std::int64_t> Section::wholes(std::string_view key) {
  std::vector<std::int64_t> values;
  const toml::node* node = find(key);
  if (node == nullptr) return values;
  const toml::array* list = node->as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous(toml::node_type::integer))) {
    fail(key, "must be a list of whole numbers, such as [480, 640]");
  }
  for (const toml::node& item : *list) values.push_back(item.as_integer()->get());
  return values;
}

std::vector<std::filesystem::path> Section::paths(std::string_view key) {
  std::vector<std::filesystem::path> values;
  for (const toml::node& item :
       texts(key, R"(a list of paths in quotes, such as ["/data/a", "/data/b"])")) {
    values.push_back(path_in(key, item));
  }
  return values;
}

std::filesystem::path Section::path_in(std::string_view key, const toml::node& node) const {
  const std::string value = text_in(key, node);
  if (value.starts_with('~') || value.starts_with('$')) {
    fail(key, "~ and $ are not expanded; write the path in full, or relative to this file");
  }
  return value;
}

std::optional<std::size_t> Section::choice(std::string_view key,
                                           std::initializer_list<std::string_view> names) {
  const auto value = text(key);
  if (!value) return std::nullopt;
  const auto* found = std::ranges::find(names, *value);
  if (found == names.end()) {
    fail(key,
         fmt::format(R"(must be one of "{}", but is "{}")", fmt::join(names, R"(", ")"), *value));
  }
  return found - names.begin();
}

Section Section::table(std::string_view key) {
  static const toml::table kEmpty;
  const toml::node* node = find(key);
  if (node != nullptr && !node->is_table()) {
    wrong_type(key, fmt::format("a table, written [{}]", path_of(key)));
  }
  return {file_, path_of(key), node == nullptr ? kEmpty : *node->as_table()};
}

std::vector<Section> Section::tables(std::string_view key) {
  std::vector<Section> sections;
  const toml::node* node = find(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return sections;
  if (!node->is_array_of_tables()) {
    wrong_type(key, fmt::format("a list of tables, each written [[{}]]", path_of(key)));
  }
  for (const toml::node& item : *node->as_array()) {
    sections.emplace_back(file_, path_of(key), *item.as_table());
  }
  return sections;
}

std::vector<std::string> Section::unread_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(known_, key.str()) == known_.end()) keys.emplace_back(key.str());
  }
  return keys;
}

std::string Section::unread_as_json() const {
  toml::table rest = *table_;
  for (const std::string& key : known_) rest.erase(key);
  std::ostringstream json;
  json << toml::json_formatter{rest};
  return json.str();
}

void Section::refuse_unread() const {
  const std::vector<std::string> keys = unread_keys();
  if (keys.empty()) return;
  std::string hint = did_you_mean(keys.front(), known_);
  if (hint.empty()) hint = fmt::format("; the keys here are {}", fmt::join(known_, ", "));
  fail(keys.front(), "unknown key" + hint);
}

void Section::fail(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const auto line = (node == nullptr ? table_ : node)->source().begin.line;
  throw ConfigError(fmt::format("{}{}: {}: {}", file_, line == 0 ? "" : fmt::format(":{}", line),
                                path_of(key), cause));
}

const toml::node* Section::find(std::string_view key) {
  known_.emplace_back(key);
  return table_->get(key);
}

std::string Section::path_of(std::string_view key) const {
  return name_.empty() ? std::string(key) : fmt::format("{}.{}", name_, key);
}

void Section::wrong_type(std::string_view key, std::string_view wanted) const {
  std::ostringstream found;
  found << table_->get(key)->type();
  fail(key, fmt::format("must be {}, but is of type {}", wanted, found.str()));
}

}  // namespace trainline
