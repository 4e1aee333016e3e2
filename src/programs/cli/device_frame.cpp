#include "cli/device_frame.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "device_protocol/values.h"

namespace trainline::cli {

using devices::Completion;
using devices::Status;

static_assert(raw(Status::failed) == raw(Exit::failed) &&
              raw(Status::invalid) == raw(Exit::usage) &&
              raw(Status::refused) == raw(Exit::refused) &&
              raw(Status::unknown) == raw(Exit::unknown));

void add_seconds_option(CLI::App& command, const std::string& name, Duration& span,
                        const std::string& help) {
  const auto assign = [&span, name](double seconds) {
    if (!(seconds > 0 && seconds < 1e9)) throw CLI::ValidationError(name, "must be over 0");
    span = from_seconds(seconds);
  };
  command.add_option_function<double>(name, assign, help)
      ->type_name("SECONDS")
      ->default_str(fmt::to_string(to_seconds(span)));
}

void add_command_options(CLI::App& command, devices::CommandOptions& options) {
  add_seconds_option(command, "--timeout", options.timeout, "It is never accepted later than this");
  command.add_option("--who", options.who, "The name for the history; by default user@host");
}

std::string json_text(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void print_json(const nlohmann::json& json) { fmt::print("{}\n", json_text(json)); }

std::string local_time(WallTime time) {
  const auto milliseconds = time.time_since_epoch() / 1ms;
  return fmt::format("{:%F %T}.{:03}", fmt::localtime(milliseconds / 1000), milliseconds % 1000);
}

// 1, 2 and 3 promise that nothing was applied, so a move that did not arrive is a 4.
Exit exit_of_end(const devices::Outcome& outcome) {
  if (outcome.status != Status::done) return static_cast<Exit>(outcome.status);
  return outcome.completion == Completion::interrupted || outcome.completion == Completion::unknown
             ? Exit::unknown
             : Exit::done;
}

std::string_view end_name(const devices::Outcome& outcome) {
  return outcome.status == Status::done ? completion_name(outcome.completion)
                                        : status_name(outcome.status);
}

}  // namespace trainline::cli
