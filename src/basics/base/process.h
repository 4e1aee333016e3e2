#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace trainline {

enum class Bond : std::uint8_t {
  own_session,  // It leads a new process group, and can outlive this process.
  dependent,    // It stays in this process group, and is killed when the calling thread ends.
};

// Starts `command` with default signal handling and no inherited descriptors, appending its output
// to `output`. If the program cannot be run, the child says so there and exits with 127.
pid_t start_process(std::vector<std::string> command, const std::filesystem::path& output,
                    Bond bond);

// "exited with 1" or "was killed by SIGSEGV", from a status of waitpid.
std::string describe_end(int status);

std::filesystem::path this_program();
// A server that ships in libexec, beside the program's bin folder. Throws if it is not there.
std::filesystem::path bundled_program(const std::string& name);

void raise_open_file_limit();

}  // namespace trainline
