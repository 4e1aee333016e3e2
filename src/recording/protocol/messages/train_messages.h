#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/verdict.h"
#include "protocol/messages/evidence.h"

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
  enum class Kind : std::uint8_t {
    build,   // Nobody else has promised to save the train in time.
    copy,    // Another builder holds it. Take it only with a link and memory to spare.
    answer,  // To a claim. It never starts an attempt, or the two could echo for ever.
  };
  TrainKey train;
  Kind kind = Kind::build;
  // Of the fragment (processing/module/fragment.h). If it is 0, this is only a sign of life for an
  // attempt that has the offer, and nothing after `summary` is set.
  std::uint32_t size = 0;
  Duration keep{};       // How long the front-end can keep it once it is claimed.
  bool pressed = false;  // Most of the front-end's buffer is waiting to be pulled.
  Evidence evidence;     // Of the fragment's first train.
  Digest summary;        // The fragment's first bytes, which have the checksums of the rest.
  // Of a block: the trains that this module lacks, in order and with no `modules`, and the evidence
  // of the fragment's later trains (protocol/block_evidence.h).
  std::vector<BlockGap> gaps;
  std::vector<Evidence> block_evidence;
  // For each train, TrainSummary::basis of its counts, or 0 if the front-end cannot count again.
  std::vector<std::uint32_t> recountable;
};

// The front-end will never deliver this fragment.
struct Lack {
  TrainKey train;
  Reason reason{};
  std::uint32_t lost_packets = 0;
  std::string detail;          // As in Verdict.
  std::vector<BlockGap> gaps;  // Of a block, if its trains are lacking for different reasons.
};

// The front-end cannot deliver this fragment yet.
struct Later {
  TrainKey train;
};

// Another builder has more of this train, or the only copy of this fragment. So a partial verdict
// should wait.
struct Outbid {
  TrainKey train;
  // If set, an attempt with so many modules is stored. One with fewer must not wait, but end.
  std::uint8_t stored_modules = 0;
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

// What a builder could promise for another train. All front-ends are told the same, so they nearly
// always choose the same builder.
struct Quote {
  enum class Room : std::uint8_t { none, for_a_train, for_a_copy_too };
  Room room = Room::for_a_copy_too;
  bool blocked = false;  // It can take trains in, but is not getting them saved.
  float backlog = 0;     // What it has yet to take in, in trains.
  float unstored = 0;    // What it has yet to get onto storage, in trains. It includes the backlog.
  std::optional<Duration> train_time;  // To take one in. None until it has been measured.
};

struct Decline {
  TrainKey train;
  Quote quote;
};

// A builder's promise to one front-end.
struct Claim {
  enum class Stage : std::uint8_t {
    pulling,
    storing,  // It has all that it will get, and storage is doing as well as promised.
    overdue,  // It has all that it will get, and can no longer say when that will be stored.
    stored,   // Only the verdict is missing. This claim is not renewed.
  };
  // How it stands with this front-end's fragment.
  enum class Need : std::uint8_t {
    asking,   // It wants an answer.
    unheard,  // It wants an answer, and has had no word for a takeover delay.
    pulling,
    held,
    lacking,
  };
  TrainKey train;
  Stage stage = Stage::pulling;
  Need need = Need::asking;
  Assignment assignment = Assignment::lead;  // The last that this front-end gave.
  bool copy = false;                         // It began with the offer of a copy.
  bool overloaded = false;    // Most front-ends have told it that they are short of room.
  std::uint8_t whole = 0;     // How many modules it has,
  std::uint8_t coming = 0;    // and how many more it expects.
  Duration finish{};          // Until it has those too. Zero if it has not measured its speed.
  Duration lease{};           // The claim lapses unless it is renewed within this time.
  bool awaits_disks = false;  // It queues for storage's disks, as any other attempt would.
  // It has asked before, and still has any offer that came of that. A sign of life will do.
  bool is_repeat = false;

  [[nodiscard]] unsigned modules() const { return whole + coming; }
  // At most it waits for front-ends that are late, or for a single slow one.
  [[nodiscard]] bool has_all_it_can() const { return coming <= 1 || finish == 0ns; }
};

// A builder with open attempts sends this several times in each takeover delay, with the claims
// that are due. Its silence voids all of its promises.
struct Claims {
  Quote quote;
  std::vector<Claim> claims;
  Duration last_heard{};  // How long ago the builder last had word from this front-end.
};

// The fragment's photons were counted with another tuning than the builder's. The front-end should
// offer it anew without loss, for the builder to count.
struct Recount {
  TrainKey train;
};

// The builder gives the train up, and nobody should try again. With no reason, it only stands down
// for another builder.
struct Abandon {
  TrainKey train;
  Reason reason{};
  bool is_shed = false;  // Because most front-ends are short of room, whatever has led to that.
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
