#include "cli/words.h"

#include <algorithm>
#include <string>
#include <vector>

namespace trainline::cli {
namespace {

// Hides a word's first character from the parser. No argument of a program can have it.
constexpr char kShield = '\0';

std::string unshield(const std::string& word) {
  return word.substr(word.starts_with(kShield) ? 1 : 0);
}

void unshield_values(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) option->transform(unshield);
  for (CLI::App* command : app.get_subcommands({})) unshield_values(*command);
}

}  // namespace

void parse_as_typed(CLI::App& app, std::span<char* const> words) {
  std::vector<std::string> given;
  bool has_options = true;
  for (const std::string word : words) {
    has_options = has_options && word != "--";
    if (has_options && word.starts_with("--") && word.find('=') == word.size() - 1) {
      given.insert(given.end(), {word.substr(0, word.size() - 1), ""});
    } else {
      const bool is_misread = word.starts_with('[') || word.starts_with("-.") || word == "++";
      given.push_back(is_misread ? kShield + word : word);
    }
  }
  unshield_values(app);
  std::ranges::reverse(given);
  app.parse(std::move(given));
}

std::vector<std::string> unexpected_words(const CLI::App& app) {
  std::vector<std::string> words = app.remaining();
  std::ranges::transform(words, words.begin(), unshield);
  return words;
}

CLI::Validator decimal() {
  const auto drop_zeros = [](std::string& text) {
    while (text.size() > 1 && text.starts_with('0')) text.erase(0, 1);
    return std::string();
  };
  return {drop_zeros, ""};
}

}  // namespace trainline::cli
