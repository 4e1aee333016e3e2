#include "device_server/commands/command_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "device_protocol/values.h"

namespace trainline::devices {
namespace {

using Verb = Command::Verb;

constexpr std::size_t kMaxLabelBytes = 200;

const CommandSpec& require_command(const Group& group, const Command& command) {
  const auto& commands = group.blueprint.schema.commands;
  const auto found = std::ranges::find(commands, command.name, &CommandSpec::name);
  if (found != commands.end()) return *found;
  const std::string known =
      fmt::to_string(fmt::join(std::views::transform(commands, &CommandSpec::name), ", "));
  throw std::invalid_argument(fmt::format("{} has no command \"{:.80}\"; it has {}", command.device,
                                          command.name, known.empty() ? "none" : known));
}

const Property& target_of(const Group& group, const Command& command) {
  return group.properties()[require_property(group, command.device, command.name)];
}

void admit_arguments(std::span<const Property> expected, Command& command) {
  if (command.arguments.size() != expected.size()) {
    throw std::invalid_argument(fmt::format("{} takes {} argument(s), not {}", command.name,
                                            expected.size(), command.arguments.size()));
  }
  for (std::size_t at = 0; at < expected.size(); ++at) {
    command.arguments[at] = admit_value(expected[at], command.arguments[at], command.typed_in);
  }
}

}  // namespace

std::uint32_t require_property(const Group& group, const std::string& device,
                               const std::string& property) {
  if (const auto index = group.find(property)) return *index;
  throw std::invalid_argument(
      fmt::format("{} has no property \"{:.80}\"; it has {}", device, property,
                  fmt::join(std::views::transform(group.properties(), &Property::name), ", ")));
}

void check_form(const Group& group, Command& command) {
  for (const std::string* label : {&command.lock, &command.who}) {
    if (label->size() > kMaxLabelBytes || !is_utf8(*label)) {
      throw std::invalid_argument(
          fmt::format("a lock's or a user's name is UTF-8 of at most {} bytes", kMaxLabelBytes));
    }
  }
  switch (command.verb) {
    case Verb::set: {
      const Property& property = target_of(group, command);
      if (property.access == Access::read_only) {
        throw std::invalid_argument(property.name + " is read-only");
      }
      return admit_arguments({&property, 1}, command);
    }
    case Verb::call:
      return admit_arguments(require_command(group, command).arguments, command);
    case Verb::lock: {
      const Property span{
          .name = "a lock's life", .unit = "s", .limits{0.001, kLongestLockSeconds}};
      admit_arguments({&span, 1}, command);
      [[fallthrough]];
    }
    case Verb::unlock:
      if (command.lock.empty()) throw std::invalid_argument("a lock needs a name");
      return;
  }
  throw std::invalid_argument("the command is of no known kind");
}

CommandQueue::Kind kind_of(const Group& group, const Command& command) {
  if (command.is_stop()) return CommandQueue::Kind::stop;
  const bool moves = command.verb == Verb::set
                         ? target_of(group, command).access == Access::target
                         : command.verb == Verb::call && command.name != kResetCommand;
  return moves ? CommandQueue::Kind::move : CommandQueue::Kind::other;
}

std::string lock_obstacle(const Command& command, const std::string& lock) {
  const bool is_stop = command.is_stop();
  if (!lock.empty() && lock != command.lock && !is_stop) {
    return fmt::format("{} is locked by \"{}\"", command.device, lock);
  }
  if (command.verb == Verb::lock || command.verb == Verb::unlock) return "";
  // Whoever names a lock relies on nobody else having been able to move the device.
  if (lock.empty() && !command.lock.empty() && !is_stop) {
    return fmt::format("the lock \"{}\" on {} has expired, or was never taken", command.lock,
                       command.device);
  }
  return "";
}

std::string obstacle(const Group& group, const Command& command, State state,
                     const std::string& lock) {
  if (std::string cause = lock_obstacle(command, lock); !cause.empty()) return cause;
  if (command.verb == Verb::lock || command.verb == Verb::unlock) return "";
  const std::vector<State>& allowed = command.verb == Verb::set
                                          ? target_of(group, command).allowed_in
                                          : require_command(group, command).allowed_in;
  if (allowed.empty() || std::ranges::count(allowed, state) != 0) return "";
  return fmt::format("{} is {}, and {} needs {}", command.device, state_name(state), command.name,
                     fmt::join(std::views::transform(allowed, state_name), " or "));
}

std::string summarise(const Command& command) {
  std::string text;
  switch (command.verb) {
    case Verb::set:
    case Verb::call:
      text = fmt::format("{} {}", command.verb == Verb::set ? "set" : "call", command.name);
      break;
    case Verb::lock:
    case Verb::unlock:
      text = fmt::format("{} {}", command.verb == Verb::lock ? "lock" : "unlock", command.lock);
  }
  for (const Value& argument : command.arguments)
    text += fmt::format(" {:.200}", to_text(argument));
  return text;
}

}  // namespace trainline::devices
