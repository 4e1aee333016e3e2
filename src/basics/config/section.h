#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace trainline {

// One table of a configuration file. It checks what it reads, and remembers which keys were asked
// for, so that the rest can be refused. Every failure throws ConfigError.
class Section {
 public:
  Section(std::string file, std::string name, const toml::table& table);

  // Each returns nothing if the key is absent.
  std::optional<double> number(std::string_view key, double least, double most);
  std::optional<std::int64_t> whole(std::string_view key, std::int64_t least, std::int64_t most);
  std::optional<bool> flag(std::string_view key);
  std::optional<std::string> text(std::string_view key);
  std::vector<std::string> names(std::string_view key);
  std::vector<std::int64_t> wholes(std::string_view key);
  std::optional<std::filesystem::path> path(std::string_view key);
  std::vector<std::filesystem::path> paths(std::string_view key);
  std::optional<std::size_t> choice(std::string_view key,
                                    std::initializer_list<std::string_view> names);

  template <class Integer>
  void read(std::string_view key, Integer& into, std::int64_t least, std::int64_t most) {
    if (const auto value = whole(key, least, most)) into = static_cast<Integer>(*value);
  }

  Section table(std::string_view key);  // Empty if absent.
  std::vector<Section> tables(std::string_view key);

  [[nodiscard]] std::vector<std::string> unread_keys() const;
  [[nodiscard]] std::string unread_as_json() const;
  void refuse_unread() const;

  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  const toml::node* find(std::string_view key);
  const toml::array& texts(std::string_view key, std::string_view wanted);  // Empty if absent.
  [[nodiscard]] std::string text_in(std::string_view key, const toml::node& node) const;
  [[nodiscard]] std::filesystem::path path_in(std::string_view key, const toml::node& node) const;
  [[nodiscard]] std::string path_of(std::string_view key) const;
  [[noreturn]] void wrong_type(std::string_view key, std::string_view wanted) const;

  std::string file_;
  std::string name_;
  const toml::table* table_;
  std::vector<std::string> known_;
};

}  // namespace trainline
