#include "etcd/etcd_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <map>

#include "base/check.h"
#include "etcd/gateway.h"
#include "etcd/sealed_value.h"
#include "etcd/snapshot_store.h"

namespace trainline {

using namespace etcd;

namespace {

// Each entry is a put on this key. etcd counts a key's puts in its version, which is the index.
constexpr std::string_view kLogKey = "log";

constexpr Duration kTimeout = 1s;
constexpr Duration kRetryAfter = 50ms;
constexpr Duration kMeasureEvery = 500ms;
constexpr std::size_t kMaxAppendsUnderWay = 128;

// etcd keeps its last 5,000 requests in memory, and trims the log on its disk every 200, whatever
// their size. So large ones are followed by empty ones, to keep the average below this.
constexpr std::size_t kBytesPerRequest = 128 << 10;
constexpr std::size_t kMostFillersDue = 2000;
constexpr unsigned kFillersAtOnce = 8;  // They share an fsync.

Json filler_request() { return {{"key", to_base64("absent")}}; }
Json put_request(std::string_view entry) {
  return {{"key", to_base64(kLogKey)}, {"value", to_base64(sealed(std::string(entry)))}};
}
Json end_request() { return {{"key", to_base64(kLogKey)}, {"keys_only", true}}; }
Json entry_request(std::uint64_t revision) {
  return {{"key", to_base64(kLogKey)}, {"revision", std::to_string(revision)}};
}
Json compaction_request(std::uint64_t revision) { return {{"revision", std::to_string(revision)}}; }
Json watch_request(std::uint64_t from) {
  return {{"create_request",
           {{"key", to_base64(kLogKey)},
            {"start_revision", std::to_string(from)},
            {"fragment", true}}}};
}

}  // namespace

// Each task keeps the session alive, since it may outlast the EtcdLog.
class EtcdLog::Session : public std::enable_shared_from_this<Session> {
 public:
  Session(asio::io_context& context, const Address& member, security::Tls tls,
          std::function<void()> on_damage)
      : context_(context),
        gateway_(context, member, std::move(tls)),
        on_damage_(std::move(on_damage)) {}

  void start(Reader& reader) {
    reader_ = &reader;
    spawn(context_, follow(shared_from_this()));
    spawn(context_, measure(shared_from_this()));
  }

  void close() {
    reader_ = nullptr;
    appends_.clear();
  }

  void append(std::string_view entry, std::function<void(bool)> done) {
    const std::uint64_t id = ++appended_;
    appends_.emplace(id, Append{std::move(done), term_});
    if (appends_.size() > kMaxAppendsUnderWay) {
      asio::post(context_, [self = shared_from_this(), id] { self->finish(id, false); });
      return;
    }
    spawn(context_, put(shared_from_this(), id, put_request(entry), entry.size()));
    if (!std::exchange(watching_term_, true)) spawn(context_, watch_term(shared_from_this()));
  }

  void compact(std::uint64_t index, std::string snapshot) {
    check(index == index_, "a snapshot is of the last entry that was read");
    if (std::exchange(compacting_, true)) return;
    Snapshot whole{index, revision_, sealed(std::move(snapshot))};
    spawn(context_, save(shared_from_this(), std::move(whole)));
  }

  [[nodiscard]] std::size_t growth() const {
    if (compacting_) return 0;
    return has_unsealed_ ? SIZE_MAX : used_ - least_used_;
  }

 private:
  using KeepAlive = std::shared_ptr<Session>;
  struct Append {
    std::function<void(bool)> done;
    std::uint64_t term = 0;  // etcd's, as far as was known when it was sent.
  };

  std::string checked(std::string stored) {
    const std::size_t size = stored.size();
    std::optional<std::string> value = unsealed(std::move(stored));
    has_unsealed_ |= value && value->size() == size;
    if (value) return std::move(*value);
    if (on_damage_ && reader_ != nullptr) on_damage_();
    throw Error("its store is damaged");
  }

  Task<> put(KeepAlive /*self*/, std::uint64_t id, Json request, std::size_t bytes) {
    bool committed = false;
    try {
      const Json reply =
          co_await gateway_.post("/v3/kv/put", std::move(request), time_to_append(bytes));
      term_ = number(field(reply, "header"), "raft_term");
      committed = true;
    } catch (const Error& error) {
      spdlog::debug("etcd: an append failed: {}", error.what());
    }
    finish(id, committed);
    make_up_for(bytes);
  }

  void make_up_for(std::size_t bytes) {
    fillers_due_ = std::min(fillers_due_ + bytes / kBytesPerRequest, kMostFillersDue);
    while (filling_ < std::min<std::size_t>(kFillersAtOnce, fillers_due_)) {
      ++filling_;
      spawn(context_, fill(shared_from_this()));
    }
  }

  Task<> fill(KeepAlive /*self*/) {
    try {
      while (fillers_due_ != 0 && reader_ != nullptr) {
        --fillers_due_;
        co_await gateway_.post("/v3/kv/deleterange", filler_request(), kTimeout);
      }
    } catch (const Error& error) {
      spdlog::debug("etcd: an empty request failed: {}", error.what());
    }
    --filling_;
  }

  void finish(std::uint64_t id, bool committed) {
    if (const auto append = appends_.extract(id)) append.mapped().done(committed);
  }

  // etcd never answers a proposal that it forwarded to a dead leader. A new term is the sign of
  // that, and it comes sooner than a timeout that allows for a slow disk.
  Task<> watch_term(KeepAlive /*self*/) {
    while (!appends_.empty()) {
      const std::uint64_t newest = appended_;
      co_await sleep(kRetryAfter);
      if (appends_.empty() || appends_.begin()->first > newest) continue;
      try {
        const Json status =
            co_await gateway_.post("/v3/maintenance/status", Json::object(), kTimeout);
        if (number(status, "leader") != 0) term_ = number(status, "raftTerm");
      } catch (const Error& error) {
        spdlog::debug("etcd: no status: {}", error.what());
      }
      while (!appends_.empty() && appends_.begin()->second.term < term_) {
        finish(appends_.begin()->first, false);
      }
    }
    watching_term_ = false;
  }

  Task<> save(KeepAlive /*self*/, Snapshot snapshot) {
    try {
      const bool saved = co_await save_snapshot(gateway_, snapshot);
      if (saved) {
        co_await gateway_.post("/v3/kv/compaction", compaction_request(snapshot.revision), 5s);
      }
      has_unsealed_ = false;
    } catch (const Error& error) {
      spdlog::info("etcd: the log stays uncompacted until the next snapshot: {}", error.what());
    }
    if (has_unsealed_) co_await sleep(kTimeout);  // Before it is tried again.
    make_up_for(snapshot.data.size() / 2);        // Its parts are twice the size.
    compacting_ = false;
    least_used_ = used_;
  }

  Task<> measure(KeepAlive /*self*/) {
    while (reader_ != nullptr) {
      try {
        const Json status =
            co_await gateway_.post("/v3/maintenance/status", Json::object(), kTimeout);
        used_ = number(status, "dbSizeInUse");
        least_used_ = std::min(least_used_, used_);
      } catch (const Error& error) {
        spdlog::debug("etcd: no status: {}", error.what());
      }
      co_await sleep(kMeasureEvery);
    }
  }

  Task<> follow(KeepAlive /*self*/) {
    std::string logged;
    while (reader_ != nullptr) {
      try {
        co_await find_place();
        std::function<bool(const Json&)> on_result = std::bind_front(&Session::on_watched, this);
        co_await gateway_.stream("/v3/watch", watch_request(revision_ + 1), std::move(on_result));
      } catch (const Error& error) {
        if (std::exchange(logged, error.what()) != error.what()) {
          spdlog::info("etcd: cannot read the log for now: {}", logged);
        }
      }
      co_await sleep(kRetryAfter);
    }
  }

  // Makes sure that the log is still the one that was being read, and skips what it has forgotten.
  Task<> find_place() {
    // The read is linearizable, so a member that lags does not pass for a log that has gone back.
    const Json end = co_await gateway_.post("/v3/kv/range", end_request(), kTimeout);
    const Json& header = field(end, "header");
    const std::uint64_t length =
        field(end, "kvs").empty() ? 0 : number(end["kvs"].front(), "version");
    term_ = number(header, "raft_term");
    bool is_same = number(header, "cluster_id") == cluster_ && length >= index_ &&
                   number(header, "revision") >= revision_;
    if (is_same) is_same = co_await has_last_entry();
    if (reader_ == nullptr) co_return;
    if (!is_same) {
      if (index_ != 0) spdlog::warn("etcd: the log has been replaced, or has gone back");
      cluster_ = number(header, "cluster_id");
      index_ = revision_ = 0;
      last_entry_.reset();
      forgotten_ = true;
      reader_->on_snapshot(0, {});
    }
    if (!forgotten_) co_return;
    auto snapshot = co_await load_snapshot(gateway_, index_);
    if (snapshot) snapshot->data = checked(std::move(snapshot->data));
    forgotten_ = false;
    if (!snapshot && index_ != 0) cluster_ = 0;  // Only another log can lack both.
    if (!snapshot || reader_ == nullptr) co_return;
    last_entry_.reset();
    index_ = snapshot->index;
    revision_ = snapshot->revision;
    reader_->on_snapshot(index_, snapshot->data);
  }

  // A log that has gone back soon passes its old length again, but with other entries.
  Task<bool> has_last_entry() {
    if (!last_entry_) co_return true;
    try {
      const Json then = co_await gateway_.post("/v3/kv/range", entry_request(revision_),
                                               time_to_append(last_entry_->size()));
      co_return !field(then, "kvs").empty() && bytes(then["kvs"].front(), "value") == *last_entry_;
    } catch (const Error& error) {
      if (std::string_view(error.what()).find("compacted") == std::string_view::npos) throw;
      forgotten_ = true;  // The reader is given a snapshot, and can compare that.
      co_return true;
    }
  }

  bool on_watched(const Json& result) {
    if (number(field(result, "header"), "cluster_id") != cluster_) return false;
    for (const Json& event : field(result, "events")) {
      if (reader_ == nullptr) return false;
      const Json& put = field(event, "kv");
      if (number(put, "version") != index_ + 1) {
        spdlog::error("etcd: entry {} follows entry {}", number(put, "version"), index_);
        cluster_ = 0;  // So that it is read again from its start.
        return false;
      }
      std::string stored = bytes(put, "value");
      const std::string entry = checked(stored);
      revision_ = number(put, "mod_revision");
      last_entry_ = std::move(stored);
      reader_->on_entry(++index_, entry);
    }
    forgotten_ = number(result, "compact_revision") != 0;
    return !forgotten_ && field(result, "canceled") != true;
  }

  asio::io_context& context_;
  Gateway gateway_;
  std::function<void()> on_damage_;

  Reader* reader_ = nullptr;
  std::uint64_t cluster_ = 0;
  std::uint64_t index_ = 0;  // The last that the reader was given, and its revision.
  std::uint64_t revision_ = 0;
  std::optional<std::string> last_entry_;
  bool forgotten_ = false;  // The entries after it may have been compacted away.

  std::map<std::uint64_t, Append> appends_;
  std::uint64_t appended_ = 0;
  std::uint64_t term_ = 0;
  bool watching_term_ = false;
  bool compacting_ = false;
  bool has_unsealed_ = false;  // It has read a value that has no checksum.
  std::size_t fillers_due_ = 0;
  unsigned filling_ = 0;
  std::size_t used_ = 0;        // Of etcd's store, in bytes.
  std::size_t least_used_ = 0;  // Since the last compaction.
};

EtcdLog::EtcdLog(asio::io_context& context, const Address& member, security::Tls tls,
                 std::function<void()> on_damage)
    : session_(std::make_shared<Session>(context, member, std::move(tls), std::move(on_damage))) {}
EtcdLog::~EtcdLog() { session_->close(); }

void EtcdLog::start(Reader& reader) { session_->start(reader); }

void EtcdLog::append(std::string entry, std::function<void(bool committed)> done) {
  session_->append(entry, std::move(done));
}

std::size_t EtcdLog::growth() const { return session_->growth(); }

void EtcdLog::compact(std::uint64_t index, std::string snapshot) {
  session_->compact(index, std::move(snapshot));
}

}  // namespace trainline
