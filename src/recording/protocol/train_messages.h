#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/verdict.h"

namespace trainline {

// What an attempt should do when a train has several.
enum class Assignment : std::uint8_t {
  lead,     // Store the train.
  second,   // Store it too, as nobody can promise to. Its memory may still go to a new train.
  standby,  // Keep a copy in memory, and send nothing to storage.
  surplus,  // Give it up.
};

// ---- Front-end to builder

struct Offer {
  TrainKey train;
  bool insist = false;   // Others were busy too: accept if there is memory.
  bool pressed = false;  // Most of the front-end's buffer is waiting to be pulled.
  bool answer = false;   // To a claim. It never starts an attempt, or the two could echo for ever.
  std::uint32_t size = 0;  // Of the packed fragment.
};

// The front-end will never deliver this fragment.
struct Lack {
  TrainKey train;
  Reason reason{};
};

// The front-end has not read this train out yet.
struct Later {
  TrainKey train;
};

// Another builder has more of this train, or the only copy of this fragment.
struct Outbid {
  TrainKey train;
  bool stand_down = false;  // Or is as far along, and the hall cannot afford two attempts.
};

// One front-end's opinion. The builder goes by the majority.
struct Assign {
  TrainKey train;
  Assignment assignment{};
};

// The train has a verdict. Either side may say it to the other.
struct Closed {
  TrainKey train;
};

// ---- Builder to front-end

struct Decline {
  TrainKey train;
};

struct Claim {
  TrainKey train;
  bool asking = false;       // The builder has had no answer on this fragment yet.
  bool held = false;         // It has all of this fragment.
  bool stuck = false;        // It has waited long for storage or for the verdict.
  bool overloaded = false;   // Most front-ends have told it that they are short of room.
  std::uint8_t modules = 0;  // How many it has or is getting.
};

// A claim lapses unless it is renewed.
struct Claims {
  std::vector<Claim> claims;
};

// The builder gives the train up, and nobody should try again. With no reason, it only stands down
// for another builder.
struct Abandon {
  TrainKey train;
  Reason reason{};
};

// ---- Between a client and a front-end or builder

// Asks what the node remembers of a train.
struct TraceRequest {
  TrainKey train;
};

struct TraceEvent {
  WallTime at{};
  std::string text;
};

struct TraceReply {
  std::vector<TraceEvent> events;
};

}  // namespace trainline

