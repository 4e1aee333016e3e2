#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

// The part of libca's C interface that the gateway uses. Debian 12 has the library, but no package
// of its headers. The Channel Access Reference Manual describes the functions.
namespace trainline::devices::epics::ca {

struct ChannelHandle;
struct SubscriptionHandle;

// Of a channel's own field, and of what a request carries.
enum class Form : long {
  string = 0,
  int16 = 1,
  float32 = 2,
  enumerated = 3,
  byte = 4,
  int32 = 5,
  float64 = 6,
  stamped_string = 14,
  stamped_byte = 18,
  stamped_float64 = 20,
  labelled = 31,
  limited_float64 = 34,
};

inline constexpr int kNormal = 1;
inline constexpr int kPutFailed = 160;
inline constexpr int kDisconnected = 192;
inline constexpr int kNoWriteAccess = 376;
inline constexpr long kOnValueAndAlarm = 5;
inline constexpr long kOnProperty = 8;  // Such as an enumeration's labels.
inline constexpr long kOperationPut = 1;
inline constexpr long kConnectionUp = 6;
inline constexpr int kCallbacksOnlyWhilePending = 0;
inline constexpr std::size_t kStringBytes = 40;  // With its final zero.

inline constexpr std::int16_t kStatusDisabled = 18;
enum class Severity : std::int16_t { none, minor, major, invalid };

// What every stamped form begins with. Its elements begin at the offset below.
struct Stamp {
  std::int16_t status;
  Severity severity;
  std::uint32_t seconds;
  std::uint32_t nanoseconds;
};
inline constexpr std::size_t kStringOffset = 12;
inline constexpr std::size_t kByteOffset = 15;
inline constexpr std::size_t kFloat64Offset = 16;

struct LimitedFloat64 {
  std::array<std::int16_t, 4> alarm_and_precision;
  std::array<char, 8> unit;
  std::array<double, 6> display_and_alarm_limits;
  double control_high;
  double control_low;
  double value;
};

struct Labelled {
  std::array<std::int16_t, 2> alarm;
  std::uint16_t count;
  std::array<std::array<char, 26>, 16> labels;
  std::uint16_t value;
};

struct ConnectionEvent {
  ChannelHandle* channel;
  long operation;
};

struct Event {
  void* user;
  ChannelHandle* channel;
  Form form;
  long count;
  const void* data;
  int status;
};

struct Exception {
  void* user;
  ChannelHandle* channel;  // May be null.
  Form form;
  long count;
  void* address;
  long status;
  long operation;
  const char* context;
  const char* file;
  unsigned line;
};

extern "C" {
int ca_context_create(int callback_mode);
int ca_add_exception_event(void (*handler)(Exception), void* user);
int ca_pend_event(double seconds);
const char* ca_message(long status);

int ca_create_channel(const char* name, void (*handler)(ConnectionEvent), void* user,
                      unsigned priority, ChannelHandle** channel);
int ca_clear_channel(ChannelHandle* channel);
void* ca_puser(ChannelHandle* channel);
const char* ca_host_name(ChannelHandle* channel);
short ca_field_type(ChannelHandle* channel);
unsigned long ca_element_count(ChannelHandle* channel);
unsigned ca_read_access(ChannelHandle* channel);

// To read, a count of 0 asks for as many elements as the PV has at present.
int ca_array_get_callback(Form form, unsigned long count, ChannelHandle* channel,
                          void (*handler)(Event), void* user);
int ca_array_put(Form form, unsigned long count, ChannelHandle* channel, const void* data);
int ca_array_put_callback(Form form, unsigned long count, ChannelHandle* channel, const void* data,
                          void (*handler)(Event), void* user);
int ca_create_subscription(Form form, unsigned long count, ChannelHandle* channel, long mask,
                           void (*handler)(Event), void* user, SubscriptionHandle** subscription);
int ca_clear_subscription(SubscriptionHandle* subscription);
}

// The names of a record's alarm statuses.
inline constexpr std::array kStatusNames = {
    "NO_ALARM", "READ", "WRITE",   "HIHI",    "HIGH",        "LOLO",        "LOW",  "STATE",
    "COS",      "COMM", "TIMEOUT", "HWLIMIT", "CALC",        "SCAN",        "LINK", "SOFT",
    "BAD_SUB",  "UDF",  "DISABLE", "SIMM",    "READ_ACCESS", "WRITE_ACCESS"};

}  // namespace trainline::devices::epics::ca
