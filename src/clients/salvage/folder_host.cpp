#include "salvage/folder_host.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include <chrono>
#include <memory>
#include <stdexcept>
#include <utility>

#include "base/fields.h"
#include "catalog/format.h"
#include "client/fetch/fetch.h"
#include "net/workers.h"
#include "protocol/transfer/bundle.h"
#include "protocol/transfer/piece_sender.h"

namespace trainline {
namespace {

namespace asio = boost::asio;

constexpr NodeId kClient{Role::client, 0};

// One end of a link within the process.
class LocalHost final : public Host {
 public:
  using Receiver = std::function<void(const Message&, const Bytes&)>;

  LocalHost(asio::io_context& loop, net::Workers& workers, NodeId self, NodeId peer,
            Receiver receiver)
      : loop_(loop), workers_(workers), self_(self), peer_(peer), receiver_(std::move(receiver)) {}

  [[nodiscard]] NodeId self() const override { return self_; }
  Instant now() override { return std::chrono::steady_clock::now(); }
  WallTime wall() override { return std::chrono::system_clock::now(); }
  std::uint64_t random() override { return ++drawn_; }
  void tick_within(Duration /*wait*/) override {}
  using Host::send;
  void send(NodeId to, const Message& message, Bytes payload) override {
    if (to == peer_) asio::post(loop_, [this, message, payload] { receiver_(message, payload); });
  }
  [[nodiscard]] bool linked(NodeId peer) const override { return peer == peer_; }
  void offload(Pool pool, std::function<void()> work, Done done) override {
    workers_.offload(pool, std::move(work), std::move(done));
  }

 private:
  asio::io_context& loop_;
  net::Workers& workers_;
  NodeId self_;
  NodeId peer_;
  Receiver receiver_;
  std::uint64_t drawn_ = 0;
};

Config one_node_of_each() {
  Config config;
  config.hall.storage = config.hall.control = 1;
  return config;
}

class LocalFetch {
 public:
  LocalFetch(const FolderHall& hall, const Watcher& watcher)
      : hall_(hall), session_(client_, config_, watcher) {}
  ~LocalFetch() { workers_.stop(); }

  FetchReport run(RunId run, const std::filesystem::path& folder) {
    session_.on_message(control_node(0), CatalogSnapshot{},
                        Bytes::copy_of(with_format_mark(to_fields(hall_.catalog))));
    if (session_.catalog().find(run) == nullptr) {
      throw std::runtime_error("what the folders say of its settings makes no sense");
    }
    session_.on_link(storage_node(0), true);
    FetchReport report;
    session_.perform({fetch_one_step(session_, run, folder, {}, report)}, [this] { loop_.stop(); });
    const auto keep_running = asio::make_work_guard(loop_);
    while (!loop_.stopped()) {
      // However slow a disk is, nothing else has its pieces. So no request is left to time out.
      loop_.poll();
      session_.on_message(storage_node(0), Ping{.reply = true}, {});
      loop_.run_for(session_.on_tick());
    }
    return report;
  }

 private:
  void serve(const Message& message) {
    if (const auto* survey = std::get_if<HoldingsRequest>(&message)) {
      storage_.send(kClient, HoldingsReply{survey->token, hall_.list(survey->range)});
    } else if (const auto* request = std::get_if<PieceRequest>(&message)) {
      const auto piece = std::make_shared<std::optional<Piece>>();
      storage_.offload(
          Host::Pool::read, [this, piece, asked = *request] { *piece = read(asked); },
          [this, piece, key = request->key](const std::exception_ptr& /*error*/) {
            *piece ? sender_.offer(kClient, **piece) : storage_.send(kClient, PieceCancel{key});
          });
    } else {
      sender_.on_message(kClient, message);
    }
  }

  [[nodiscard]] std::optional<Piece> read(const PieceRequest& request) const {
    if (request.bundled.empty()) return hall_.read(request.key);
    std::vector<Piece> pieces;
    for (const PieceKey& key : request.bundled) {
      if (std::optional<Piece> piece = hall_.read(key)) pieces.push_back(std::move(*piece));
    }
    return bundle(request.key, pieces);
  }

  const FolderHall& hall_;
  const Config config_ = one_node_of_each();
  asio::io_context loop_{1};
  net::Workers workers_{loop_};
  LocalHost client_{loop_, workers_, kClient, storage_node(0),
                    [this](const Message& message, const Bytes& /*none*/) { serve(message); }};
  LocalHost storage_{loop_, workers_, storage_node(0), kClient,
                     [this](const Message& message, const Bytes& payload) {
                       session_.on_message(storage_node(0), message, payload);
                     }};
  PieceSender sender_{storage_, [](NodeId /*to*/, const PieceKey& /*key*/, bool /*accepted*/) {}};
  Session session_;
};

}  // namespace

FetchReport fetch_from(const FolderHall& hall, RunId run, const std::filesystem::path& folder,
                       const Watcher& watcher) {
  return LocalFetch(hall, watcher).run(run, folder);
}

}  // namespace trainline
