#pragma once

#include <nlohmann/json.hpp>

#include <csignal>
#include <cstdlib>
#include <memory>
#include <string>

#include "cli/command.h"
#include "device_client/client.h"

namespace trainline::cli {

// What the device commands share.

// Adds a command that gets a client and its own `Arguments`, and turns devices::Error into an exit
// code. Returns the command and the arguments, to bind options to.
template <class Arguments>
std::pair<CLI::App&, Arguments&> add_device_command(
    Commands& commands, const std::string& name, const std::string& help,
    Exit (*handler)(const Invocation&, devices::Client&, const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = commands.add(name, help, [arguments, handler](const Invocation& invocation) {
    // Only the hall's own authority is needed, and nats.c would take 0.1 s to read the system's.
    ::setenv("SSL_CERT_FILE", "/dev/null", 1);
    devices::Client client(invocation.config());
    try {
      return handler(invocation, client, *arguments);
    } catch (const devices::Error& error) {
      return complain(static_cast<Exit>(error.status), error.what());
    } catch (const std::system_error& error) {
      // nats.c has SIGPIPE ignored, but `trainline devices | head` should end quietly.
      if (error.code() == std::errc::broken_pipe) {
        std::signal(SIGPIPE, SIG_DFL);
        std::raise(SIGPIPE);
      }
      throw;
    }
  });
  return {command, *arguments};
}

void add_seconds_option(CLI::App& command, const std::string& name, Duration& span,
                        const std::string& help);
void add_command_options(CLI::App& command, devices::CommandOptions& options);

std::string json_text(const nlohmann::json& json);
void print_json(const nlohmann::json& json);
std::string local_time(WallTime time);

// The exit code of a command that was followed to its end, and the word for how it ended.
Exit exit_of_end(const devices::Outcome& outcome);
std::string_view end_name(const devices::Outcome& outcome);

}  // namespace trainline::cli
