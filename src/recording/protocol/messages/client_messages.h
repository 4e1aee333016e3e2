#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/binning.h"
#include "base/source_spec.h"
#include "catalog/run.h"

namespace trainline {

// ---- From clients

// What a run asks of one of the further detectors that it records.
struct DetectorRequest {
  std::string name;
  std::optional<Processing> processing;
  Keep keep = Keep::all;
  std::optional<Geometry> geometry;
  std::uint32_t audited_per_million = 0;
  bool required = false;
};

struct StartRequest {
  std::uint64_t request = 0;
  std::optional<std::uint64_t> trains;
  bool dark = false;
  std::optional<Processing> processing;
  Keep keep = Keep::all;
  std::uint32_t recorded_devices = 0;  // The client's `recording_fingerprint`.
  std::uint8_t dark_stage = 0;
  std::optional<Geometry> geometry;  // From the client's file, so that a change needs no restart.
  RunLabels labels;
  PulseRequest pulses;
  std::uint32_t audited_per_million = 0;
  std::vector<SourceSpec> sources;     // To be recorded. They are from the client's file too.
  std::vector<std::string> left_out;   // The names of that file's other sources.
  bool may_queue = false;              // Behind the runs that have triggers to come.
  std::optional<TrainId> first_train;  // Of an armed run.
  std::optional<Binning> integration;
  std::vector<DetectorRequest> detectors;

  [[nodiscard]] bool goes_by_photons() const {
    return processing == Processing::photons || keep != Keep::all || integration;
  }
};

struct StopRequest {
  std::uint64_t request = 0;
  RunId run{};              // So that a copy that comes late stops no other.
  bool with_queue = false;  // Also the runs that it is queued behind.
};

// Asks whether every builder that is up has loaded this dark run's constants, or newer ones.
struct ConstantsRequest {
  std::uint64_t request = 0;
  RunId dark_run{};
};

// Asks whether the builders of a run that has this train, or else the present one, can be relied
// on to know so many of the catalog's changes.
struct TuningRequest {
  std::uint64_t request = 0;
  std::optional<TrainId> from;
  std::uint64_t changes = 0;
  DetectorId detector{};
};

// Has the catalog served as the running nodes know it.
struct RecoverRequest {
  std::uint64_t request = 0;
  StorageSet without;      // Their folders are written off.
  bool only_asks = false;  // For the newest run that the other nodes know of.
};

struct Reply {
  // The command line's exit codes.
  enum class Result : std::uint8_t { done, failed, bad_request, refused, unknown };
  std::uint64_t request = 0;
  Result result{};
  RunId run{};
  std::string cause;
};

// The node reads the hall's nodes and hosts from its file again. Its status tells the outcome.
struct ReloadRequest {};

// The node hands its work over and starts afresh, if it is still the process whose status gave this
// "life". Its status tells the outcome.
struct RestartRequest {
  std::uint64_t life = 0;
};

// An operator's order to a node. A storage node passes it on to the builders.
struct Drain {
  bool draining = true;
};

struct StatusRequest {};

struct StatusReply {
  std::string json;
};

}  // namespace trainline
