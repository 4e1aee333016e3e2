#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "catalog/commands.h"
#include "catalog/keys.h"
#include "protocol/live_messages.h"

namespace trainline {

// All that nodes say to each other. A message marked "+ payload" is followed by bulk bytes.
// Messages on one link arrive in order; when a link breaks, any of them may be lost.

inline constexpr std::uint32_t kProtocolVersion = 5;

// ---- Front-end to builder

struct Offer {
  TrainKey train;
  bool insist = false;   // Others were busy too: accept if there is memory.
  bool pressed = false;  // Most of the front-end's buffer is waiting to be pulled.
  bool answer = false;   // To a claim. It never starts an attempt, or the two could echo for ever.
};

struct FragmentData {  // + payload
  TrainKey train;
  std::uint32_t offset = 0;
  std::vector<std::uint32_t> frame_sums;  // Taken at readout, of the frames that end in this.
  bool pressed = false;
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

// A grant of bytes.
struct Pull {
  TrainKey train;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

// The builder gives the train up, and nobody should try again. With no reason, it only stands down
// for another builder.
struct Abandon {
  TrainKey train;
  Reason reason{};
};

// ---- Moving pieces: from a builder to storage, and from storage to whoever asks

struct PieceOffer {
  PieceInfo info;  // Until it is whole, only the key and the size so far.
  std::uint32_t max_size = 0;
  bool whole = false;
};

// A grant of bytes.
struct PiecePull {
  PieceKey key;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

struct PieceData {  // + payload
  PieceKey key;
  std::uint32_t offset = 0;
};

// From the receiver. From a storage node, `accepted` means that the piece is fsynced.
struct PieceAck {
  PieceKey key;
  bool accepted = false;
};

// From the sender: it does not have the piece, or no longer wants to send it.
struct PieceCancel {
  PieceKey key;
};

struct PieceRequest {
  PieceKey key;
};

struct HoldingsRequest {
  std::uint64_t token = 0;
  RangeKey range;
  bool audit = false;  // Read and check every byte first.
};

struct HoldingsReply {
  std::uint64_t token = 0;
  std::vector<PieceInfo> pieces;
  std::vector<std::string> problems;  // Each names a file.
  bool pending = false;               // The node is still looking, and will reply again.
};

// Between storage nodes. It is answered like a HoldingsRequest, with the rebuilt pieces, which can
// then be requested once. They are in memory only.
struct RebuildRequest {
  std::uint64_t token = 0;
  RangeKey range;
  Verdict verdict;
  std::vector<Part> wanted;
  std::vector<Holding> sources;
};

// ---- To and from control nodes

struct Subscribe {
  std::uint64_t identity = 0;
  std::uint64_t index = 0;  // The last entry that the subscriber has.
};

struct Unsubscribe {};

struct CatalogEntry {
  std::uint64_t history = 0;  // The catalog's, before this entry.
  std::uint64_t index = 0;
  std::string entry;
};

struct CatalogSnapshot {};  // + payload

// There is no reply: the sender watches the catalog, and repeats itself.
struct Propose {
  std::vector<Command> commands;
};

struct TrainSpan {
  TrainId first{};
  TrainId last{};
  Reason dropped = Reason::none;  // none: the node is still working on these trains.
};

enum class Duty : std::uint8_t { serving, draining, drained };

// Every node's heartbeat to every control node.
struct Report {
  WallTime now{};
  Duration uptime{};
  std::vector<TrainSpan> trains;  // Front-ends and builders: those with no verdict.
  TrainId read_through{};         // Front-ends: it will read out no train up to this one.
  RunId constants{};              // Builders: the newest dark run that it has loaded.
  std::uint64_t free_bytes = 0;   // Storage.
  std::uint64_t device = 0;       // Storage: which of its host's disks those are on.
  bool overloaded = false;
  bool stalled = false;  // It answers, but does no work.
  bool blocked = false;  // Storage cannot get pieces that it should hold; control hears nobody.
  Duty duty = Duty::serving;
};

// The answer to a report.
struct ControlBeat {
  std::uint64_t identity = 0;
  std::uint64_t index = 0;
  bool writable = false;  // Its appends to the log are going through.
};

// ---- From clients

struct StartRequest {
  std::uint64_t request = 0;
  std::optional<std::uint64_t> trains;
  bool dark = false;
  std::optional<Processing> processing;
  Keep keep = Keep::all;
  std::uint32_t recorded_devices = 0;  // The client's `recording_fingerprint`.
};

struct StopRequest {
  std::uint64_t request = 0;
};

// Asks whether every builder that is up has loaded this dark run's constants, or newer ones.
struct ConstantsRequest {
  std::uint64_t request = 0;
  RunId dark_run{};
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

// An operator's order to a node. A storage node passes it on to the builders.
struct Drain {
  bool draining = true;
};

struct StatusRequest {};

struct StatusReply {
  std::string json;
};

using Message =
    std::variant<Offer, FragmentData, Lack, Later, Outbid, Closed, Decline, Claims, Pull, Abandon,
                 PieceOffer, PiecePull, PieceData, PieceAck, PieceCancel, PieceRequest,
                 HoldingsRequest, HoldingsReply, Subscribe, Unsubscribe, CatalogEntry,
                 CatalogSnapshot, Propose, Report, ControlBeat, StartRequest, StopRequest,
                 ConstantsRequest, Reply, StatusRequest, StatusReply, Watch, FramesRequest,
                 LiveTrain, FramesReply, Peek, PeekData, RebuildRequest, ReloadRequest, Drain>;

std::string encode_message(const Message& message);
std::optional<Message> decode_message(std::string_view bytes);

}  // namespace trainline
