#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "epics/conversion.h"

namespace trainline::devices::epics {

// One PV in libca, with a monitor. Only for the client's thread (client.h).
// Each request's callback runs once: with the answer, or when there can be none any more.
class Channel {
 public:
  using Listener = std::function<void(const Sample&)>;

  // With a `sibling`, it does not try a connection that the sibling has given up.
  Channel(std::string name, Type type, Listener listener, const Channel* sibling = nullptr);
  // A scout for the same PV, which tries a new connection to its IOC.
  Channel(const Channel& other, Listener listener);
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  void get(Listener done);
  // Nothing if the IOC did not answer.
  void get_limits(std::function<void(std::optional<Limits>)> done);
  // Asks for as little as possible, also of an IOC that is silent.
  void probe(std::function<void(bool answered)> done);

  // These two report once the IOC has begun, or ended, the processing that the write causes.
  void put(const Value& value, std::function<void(Receipt)> done);
  void put_and_await(const Value& value, std::function<void(Receipt)> done);

  // Its IOC's address, or empty if it has no connection, not even an unresponsive one.
  [[nodiscard]] std::string ioc() const;
  [[nodiscard]] bool is_unresponsive() const { return ioc_.empty() && !ioc().empty(); }
  [[nodiscard]] bool can_probe() const { return !ioc_.empty() && ca::ca_read_access(handle_) != 0; }
  // True once after each time that it has connected, or a new monitor has begun.
  bool take_answer() { return std::exchange(was_answered_, false); }
  // Starts the monitor afresh, with the present value and alarm.
  void follow();
  [[nodiscard]] bool has_write_pending() const {
    return awaiting_put_ || put_orphaned_ || plain_puts_ != 0;
  }
  // It may yet reach the IOC, after one that is sent on a new connection.
  [[nodiscard]] bool has_write_on_its_way() const {
    return has_write_pending() && writes_received_ != writes_sent_;
  }
  // Of a scout that is connected. All the IOC's channels then move to its connection.
  void lead() const { link_->attempt = attempt_; }
  void on_tick(Duration tick, bool ioc_is_silent);

  static void on_exception(ca::Exception exception);

 private:
  struct Request {
    Channel* channel;
    std::function<void(const ca::Event&)> done;
  };

  // What all the channels of one IOC share. Each attempt at a connection has another priority, for
  // which libca then makes a new one.
  struct Link {
    LastHeard last_heard;
    WallTime asked{};  // The last question that it has answered.
    unsigned attempt = 0;
  };

  static std::shared_ptr<Link> link_to(const std::string& ioc);
  [[nodiscard]] bool is_astray() const { return link_ && attempt_ < link_->attempt; }
  void open();
  void seek_long_form();
  void weigh_long_form(Duration tick);
  void close();
  void note_heard(WallTime time) const;
  void note_answer(WallTime asked) const;
  [[nodiscard]] Sample sample_of(const ca::Event& event) const;
  // Why nothing can be asked now. Empty if it can.
  [[nodiscard]] std::string obstacle() const;
  [[nodiscard]] Sample hindered() const;
  void ask(ca::Form form, unsigned long count, std::function<void(const ca::Event&)> done);
  void send(const std::function<int(Request*)>& call, std::function<void(const ca::Event&)> done);
  std::optional<Encoded> prepare(const Value& value, const std::function<void(Receipt)>& done);

  static void on_connection(ca::ConnectionEvent event);
  static void on_answer(ca::Event event);
  static void on_change(ca::Event event);

  std::string name_;
  Type type_;
  Listener listener_;
  ca::ChannelHandle* handle_ = nullptr;
  ca::SubscriptionHandle* subscription_ = nullptr;
  std::list<Request> requests_;
  std::string ioc_;
  unsigned attempt_ = 0;
  std::shared_ptr<Link> link_;  // To its IOC, or its last one.
  Field field_;
  bool silent_ = false;
  bool was_answered_ = false;
  bool awaits_first_value_ = false;
  bool awaiting_put_ = false;
  // libca has given up on a write that the IOC may still hold. Only closing the channel ends that.
  bool put_orphaned_ = false;
  bool must_reopen_ = false;
  unsigned plain_puts_ = 0;
  std::uint64_t writes_sent_ = 0;
  std::uint64_t writes_received_ = 0;  // The IOC has answered a probe that followed so many.
  int put_status_ = ca::kNormal;
  // A string is cut to 39 bytes. A field that holds more is whole only as NAME.FIELD$.
  bool sought_long_form_ = false;
  std::unique_ptr<Channel> long_form_;  // Until it has answered. Not every server has one.
  Duration long_form_awaited_{};        // For so long yet, a text that may be cut is held back.
  Duration searched_for_{};
  Duration search_anew_after_;
};

}  // namespace trainline::devices::epics
