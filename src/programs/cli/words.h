#pragma once

#include <CLI/CLI.hpp>

#include <span>
#include <string>
#include <vector>

// Makes CLI11 take a command line as it was typed.
namespace trainline::cli {

// By itself, CLI11 gives `--name=` the next word as its value, splits "[a,b]" into two arguments,
// and takes "-.5" for an option.
void parse_as_typed(CLI::App& app, std::span<char* const> words);
// Those that it could not place, as they were typed.
std::vector<std::string> unexpected_words(const CLI::App& app);

// For an option of whole numbers, of which CLI11 would read "010" as 8.
CLI::Validator decimal();

}  // namespace trainline::cli
