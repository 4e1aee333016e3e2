#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"

// Each fuzz_*.cpp defines seeds() and run(). Every CRC32C is 0 in these programs, so that the
// fuzzer reaches the code behind a checksum.
namespace trainline::fuzz {

// Valid inputs to start from. The product's own writers make them, so they follow its formats.
std::vector<std::string> seeds();
// Crashes if the input shows a bug.
void run(std::string_view input);

// An empty folder in memory, the same on each call.
std::filesystem::path fresh_folder();
void write_file(const std::filesystem::path& path, std::string_view bytes);

// A module's piece of three 4 x 8 frames.
Bytes sample_piece();

}  // namespace trainline::fuzz
