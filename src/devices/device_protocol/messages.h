#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "device_sdk/schema.h"

namespace trainline::devices {

// All that device servers and their clients say to each other. Each message travels through two
// brokers, so any may be lost, repeated, late or out of order.

inline constexpr std::uint32_t kDeviceProtocolVersion = 7;

enum class Incarnation : std::uint64_t {};  // One life of a server. Random, and never 0.

// ---- Streams of changes

// Changes are numbered from 1 within an incarnation. A stream's position is the number up to which
// it has had all the changes that it selects.
struct Change {
  std::uint64_t number = 0;
  std::uint32_t slot = 0;  // One property of one device.
  bool late = false;  // Published as the server woke from a pause: it may have happened earlier.
  Reading reading;
  // No driver published it. The value has been in doubt since that time, or no longer is.
  bool is_doubt_mark = false;
};

struct Selection {
  std::vector<std::string> patterns;    // Of device names. `*` matches anything.
  std::vector<std::string> properties;  // Empty: all.
  bool only_reached =
      false;  // A current value is unknown unless the write that gave it has finished.
  bool with_doubt_marks = false;
};

// Starts a stream, or takes it back to `position` and `known`. If the server cannot, it sends
// Begin.
struct Open {
  std::uint64_t stream = 0;
  std::uint64_t round = 0;  // Rises with each Open of the stream.
  Selection selection;
  Incarnation incarnation{};
  std::uint64_t position = 0;
  std::uint32_t known = 0;
  std::uint32_t introduction_bytes = 0;  // The weight of current values that it wants in a batch.
  bool wants_doubts = false;
};

// Makes room in the stream's window, and renews its lease.
struct Ack {
  std::uint64_t stream = 0;
  Incarnation incarnation{};
  std::uint64_t position = 0;
  std::uint32_t known = 0;
};

struct Close {
  std::uint64_t stream = 0;
};

struct PropertySnapshot {
  std::string name;
  Change latest;
  std::string unit;
};

struct DeviceSnapshot {
  std::string name;
  std::vector<PropertySnapshot> properties;
};

// The stream starts afresh at `position`, with no device known.
struct Begin {
  std::uint64_t stream = 0;
  std::uint64_t round = 0;
  Incarnation incarnation{};
  std::uint64_t position = 0;
};

// A value whose source has not been heard from for a while.
struct Doubt {
  std::uint32_t slot = 0;
  WallTime since{};
};

// A stream introduces its devices a few at a time, in the server's order, and carries the changes
// of those that are known already. So no message grows with the number of devices, and no change
// waits behind the current values of all the others. An empty batch is the stream's heartbeat.
struct Batch {
  std::uint64_t stream = 0;
  Incarnation incarnation{};
  std::uint32_t known = 0;  // How many devices earlier batches have introduced.
  std::uint64_t after = 0;
  std::uint64_t through = 0;
  // If all devices are now known, and the server had nothing newer: the time up to which it vouches
  // for their values.
  std::optional<WallTime> as_of;
  std::vector<Change> changes;             // Of the known devices, in (after, through].
  std::vector<DeviceSnapshot> introduced;  // The next devices, as they were at `through`.
  std::vector<Doubt> doubts;               // The exceptions to `as_of`, if the stream wants them.
};

// What a change counts for in a stream's window.
inline std::size_t weight(const Change& change) { return 32 + payload_bytes(change.reading.value); }

// ---- Requests

struct Hello {};

struct Get {
  std::string device;
  std::string property;
};

struct Describe {
  std::string device;
};

// Where a history's next part begins. A time would not do, since a clock can go back.
struct Bookmark {
  std::int64_t row = 0;
  WallTime time{};
};

struct HistoryQuery {
  std::string device;
  std::string property;  // Empty: the commands that the device was given.
  WallTime from{};
  WallTime to{};
  std::optional<Bookmark> after;
};

// What a subscriber that wants doubts would have known of a property lately: its History, in which
// the value is unknown wherever the server did not vouch for it.
struct Recall {
  std::string device;
  std::string property;
  WallTime from{};
  WallTime to{};
};

// A moment lies between these two readings of a server's uptime.
struct UptimeSpan {
  Duration earliest = Duration::min();
  Duration latest = Duration::max();
};

struct Command {
  enum class Verb : std::uint8_t { set, call, lock, unlock };
  Verb verb{};
  std::string device;
  std::string name;              // Of the property or command.
  std::vector<Value> arguments;  // For lock: its seconds.
  bool typed_in = false;         // The arguments are texts, to be read as the schema's types.
  std::string lock;              // The name of the lock that the sender holds, or wants.
  std::string who;
  // Only this incarnation may apply it, and only until its uptime reaches the deadline.
  Incarnation incarnation{};
  Duration deadline{};
  // When it was given, so that a stop can cancel it: by its client's clock, and by that uptime.
  Instant given_at{};
  UptimeSpan given;
  WallTime senders_time{};  // Only to tell whether a lock from before a restart has ended.

  [[nodiscard]] bool is_stop() const { return verb == Verb::call && name == "stop"; }
};

using Query = std::variant<Hello, Get, Describe, HistoryQuery, Command, Recall>;

struct Request {
  std::uint64_t id = 0;
  Query query;
};

// The command line's exit codes. After failed, invalid and refused, nothing has changed.
enum class Status : std::uint8_t { done, failed, invalid, refused, unknown };

// What came of a command after it was applied. One that leaves something to keep is `storing` until
// that is on disk, and copied.
enum class Completion : std::uint8_t { finished, underway, interrupted, unknown, storing };

struct Outcome {
  Status status = Status::done;
  std::string cause;
  Completion completion = Completion::finished;
  // Of a refused move: a stop arrived within `Command::given`. The client may narrow that span, and
  // send the move again.
  bool too_close_to_tell = false;

  // Another outcome will follow.
  [[nodiscard]] bool underway() const {
    return status == Status::done &&
           (completion == Completion::underway || completion == Completion::storing);
  }
};

struct CommandRecord {
  WallTime time{};
  std::string who;
  std::string what;
  Status status{};
  std::string cause;
};

struct History {
  std::vector<Reading> readings;  // The one in force at `from`, if known, then every change.
  std::vector<CommandRecord> commands;
  bool truncated = false;  // There are later ones,
  Bookmark end;            // after this.
};

using Body = std::variant<std::monostate, Reading, Schema, History>;

struct Stamp {
  Incarnation incarnation{};
  Duration uptime{};
  std::uint64_t folder = 0;  // Incarnations that share one live one after another.
};

struct Answer {
  std::uint64_t id = 0;
  Stamp stamp;
  Outcome outcome;
  Body body;
};

// ---- Between a server and the control nodes' depots, which keep its settings if etcd cannot

struct DepotEntry {
  std::string name;
  std::int64_t round = 0;  // A higher one replaces it.
  std::string bytes;
};

inline std::size_t weight(const DepotEntry& entry) {
  return 32 + entry.name.size() + entry.bytes.size();
}

struct Deposit {
  std::uint64_t id = 0;
  std::int64_t life = 0;
  std::vector<DepotEntry> entries;
};

// Asks for the next few entries by name.
struct Inquiry {
  std::uint64_t id = 0;
  std::int64_t life = 0;
  std::string after;
};

// Says that a deposit is on disk, or answers an inquiry.
struct DepotAnswer {
  std::uint64_t id = 0;
  std::vector<DepotEntry> entries;
};

using Message =
    std::variant<Open, Ack, Close, Begin, Batch, Request, Answer, Deposit, Inquiry, DepotAnswer>;

// A set of brokers, as bits.
using Routes = std::uint32_t;
inline constexpr Routes kAnyTwoRoutes = 0;
inline constexpr Routes kAllRoutes = ~Routes{0};

struct Peer {
  std::string name;
  Routes routes = kAnyTwoRoutes;  // Of a sender: the brokers that it wants its answers through.
  auto operator<=>(const Peer&) const = default;
};

struct Envelope {
  std::uint32_t version = kDeviceProtocolVersion;
  Peer from;
  std::vector<Message> messages;
};

std::string encode_envelope(const Envelope& envelope);
// Nothing if it is malformed, or of another version.
std::optional<Envelope> decode_envelope(std::string_view bytes);

// Every version begins an envelope with its number. 0 if there are too few bytes.
std::uint32_t version_of(std::string_view bytes);

std::string encode_image(const std::optional<Image>& image);
std::optional<Image> decode_image(std::string_view bytes);

}  // namespace trainline::devices
