#pragma once

#include <CLI/CLI.hpp>

#include <span>

// Makes CLI11 take a command line as it was typed.
namespace trainline::cli {

// By itself, CLI11 gives `--name=` the next word as its value, splits "[a,b]" into two arguments,
// and takes "-.5" for an option.
void parse_as_typed(CLI::App& app, std::span<char* const> words);

// For an option of whole numbers, of which CLI11 would read "010" as 8.
CLI::Validator decimal();

}  // namespace trainline::cli
