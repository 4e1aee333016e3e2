#include "device_server/commands/applied_log.h"

#include <nlohmann/json.hpp>

#include "device_protocol/values.h"

namespace trainline::devices {

void AppliedLog::write(std::string_view event, const CommandGate::Ticket& ticket,
                       const Command& command, WallTime time) {
  using nlohmann::json;
  json arguments = json::array();
  for (const Value& argument : command.arguments) arguments.push_back(as_json(argument));
  const json line = {{"event", event},
                     {"time", to_seconds(time)},
                     {"client", ticket.client},
                     {"id", ticket.id},
                     {"who", command.who},
                     {"device", command.device},
                     {"verb", command.verb == Command::Verb::set ? "set" : "call"},
                     {"name", command.name},
                     {"arguments", arguments}};
  const std::lock_guard lock(mutex_);
  if (!stream_.is_open()) stream_.open(file_, std::ios::app);
  stream_ << line.dump(-1, ' ', false, json::error_handler_t::replace) + '\n' << std::flush;
}

}  // namespace trainline::devices
