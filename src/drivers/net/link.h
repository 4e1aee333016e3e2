#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "net/inbox.h"
#include "net/link_watch.h"
#include "net/loans.h"
#include "net/outbox.h"
#include "net/sockets.h"
#include "net/tcp_info.h"

namespace trainline::net {

// Frames to and from one peer, over a connection that has exchanged its hellos.
class Link final : public std::enable_shared_from_this<Link>, private Inbox::Sink {
 public:
  // Called from the loop, never from within a method of the link, and never after close().
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Bytes landing(NodeId from, const Message& message, std::size_t size) = 0;
    virtual void deliver(NodeId from, const Message& message, const Bytes& payload) = 0;
    virtual void on_broken(NodeId peer, std::string_view cause) = 0;
  };

  Link(Owner& owner, NodeId peer, Connection connection, Inbox::Limits limits);

  // For a bulk connection within one machine: payloads are lent, where the peer can take them so.
  // What this end takes so is added to `borrowed_bytes`.
  void share_memory(std::uint64_t& borrowed_bytes) { borrowed_bytes_ = &borrowed_bytes; }
  // Call it often, so that lent payloads are not kept for long.
  void collect_loans();
  void start();
  // All that is sent in one turn of the loop goes out together.
  void send(Outbox::Frame frame);
  // As LinkWatch::find_fault.
  [[nodiscard]] std::optional<std::string_view> find_fault(
      Instant now, std::uint64_t messages, const std::function<bool()>& is_machine_heard) {
    return watch_.find_fault(socket_.native_handle(), now, messages, is_machine_heard);
  }
  // Neither that nor collect_loans() has anything to do until the next payload is sent.
  [[nodiscard]] bool is_at_rest() const {
    return watch_.is_at_rest() && (!lender_ || lender_->lent_bytes() == 0);
  }
  // Whether something has just come on this link from the machine at the far end of `other`.
  [[nodiscard]] bool hears_machine_of(const Link& other);
  [[nodiscard]] std::uint64_t messages_received() const { return messages_received_; }
  // This end has asked the peer for a payload.
  void note_grant();
  [[nodiscard]] Host::Path path();
  [[nodiscard]] Sending sending() { return sending_of(socket_.native_handle()); }
  [[nodiscard]] bool leaves_machine() const { return !watch_.is_local(); }
  void limit_window(std::size_t bytes) { clamp_window(socket_.native_handle(), bytes); }

  // Both let go of every buffer. finish() first writes what the socket takes without waiting.
  void close();
  void finish();

 private:
  Bytes landing(const Message& message, std::size_t size) override;
  void deliver(const Message& message, const Bytes& payload) override;
  void on_loan_offer(const LoanOffer& offer) override;
  bool take_loan(std::uint64_t address, std::span<std::byte> payload) override;
  [[nodiscard]] bool push(Outbox::Frame frame);
  [[nodiscard]] std::string name_of_connection(bool is_outward) const;
  void read();
  void take_turn(ErrorCode error, std::size_t size);
  void wake_at(std::size_t bytes);
  void write_soon();
  void write();
  void fail(std::string_view cause);

  Owner& owner_;
  NodeId peer_;
  Socket socket_;
  std::optional<Inbox> inbox_;  // None once closed.
  Outbox outbox_;
  LinkWatch watch_{is_within_machine(socket_)};
  std::uint64_t* borrowed_bytes_ = nullptr;  // Null unless it shares memory.
  bool has_offered_ = false;
  std::unique_ptr<Lender> lender_;
  std::unique_ptr<Borrower> borrower_;
  LoanTimer loan_timer_;
  std::uint64_t messages_received_ = 0;
  std::size_t wake_at_ = 1;
  bool writing_ = false;  // A call of write() is on its way.
  bool overflowed_ = false;
};

}  // namespace trainline::net
