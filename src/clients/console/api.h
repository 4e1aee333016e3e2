#pragma once

#include <map>
#include <string>

#include "client/watcher.h"
#include "console/device_commands.h"
#include "console/device_watch.h"
#include "console/json.h"
#include "console/recent_frames.h"
#include "console/run_describer.h"

namespace trainline::console {

struct Call {
  const Config& config;
  const RunDescriber& describer;
  DeviceWatch& devices;
  const DeviceCommands& device_commands;
  RecentFrames& frames;
  Json arguments;   // An object. Those of a read are all texts.
  Watcher watcher;  // Has a command's deadline.
};

// Blocks. It throws ClientError or devices::Error if the hall says no, and std::invalid_argument or
// Json::exception for bad arguments.
using Endpoint = Json (*)(const Call&);
using Endpoints = std::map<std::string, Endpoint>;  // By path.

// These change nothing, and answer GET.
const Endpoints& reads();
// So do these, which may take minutes.
const Endpoints& slow_reads();
// And these, which answer with a line of JSON and then pixels.
const std::map<std::string, std::string (*)(const Call&)>& pictures();
// These change the hall, and answer POST.
const Endpoints& commands();
// So do these, which make a device's command of the arguments, or throw Json::exception.
const std::map<std::string, devices::Command (*)(const Json&)>& device_commands();

}  // namespace trainline::console
