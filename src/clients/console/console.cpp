#include "console/console.h"

#include <spdlog/spdlog.h>
#include <unistd.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include <csignal>
#include <thread>

#include "client/error.h"
#include "console/api.h"
#include "console/assets.h"
#include "console/device_commands.h"
#include "console/first_answers.h"
#include "console/guard.h"
#include "console/hall_watch.h"
#include "console/login.h"
#include "device_bus/bus.h"
#include "device_protocol/values.h"
#include "security/ticket.h"

namespace trainline::console {
namespace {

using devices::Status;

constexpr int kNiceness = 5;
constexpr unsigned kThreads = 8;  // In each lane.
constexpr unsigned kMostReads = 128;
constexpr std::size_t kLongestRequestId = 64;

http::Response json_response(unsigned status, const Json& body) {
  return {.status = status, .content_type = "application/json", .body = text_of(body)};
}

// The outcomes are those of the command line: only after "unknown" may something have changed.
http::Response failure(Status status, const std::string& cause) {
  constexpr std::array kCodes{200U, 409U, 400U, 503U, 504U};
  return json_response(kCodes.at(raw(status)),
                       {{"outcome", devices::status_name(status)}, {"cause", cause}});
}

http::Response response_to(std::uint64_t id, const devices::Outcome& outcome) {
  if (outcome.status != Status::done) return failure(outcome.status, outcome.cause);
  if (outcome.completion == devices::Completion::unknown) {
    return failure(Status::unknown, "applied, but " + outcome.cause);
  }
  return json_response(200, outcome_json(id, outcome));
}

// That of /api/clock. It never steps, but begins at the time of day, so that a reading from before
// the machine's reboot is not taken for a recent one.
class Clock {
 public:
  [[nodiscard]] double seconds() const {
    return first_ + to_seconds(devices::boot_clock() - born_);
  }

  [[nodiscard]] bool has_shown(double reading) const {
    return first_ <= reading && reading <= seconds() + to_seconds(devices::kDefaultTimeout);
  }

  [[nodiscard]] double arrival_of(const http::Request& request) const {
    return seconds() - to_seconds(std::chrono::steady_clock::now() - request.arrived);
  }

  [[nodiscard]] Instant instant_of(double reading) const {
    return born_ + from_seconds(reading - first_);
  }

 private:
  Instant born_ = devices::boot_clock();
  double first_ = to_seconds(std::chrono::system_clock::now());
};

// Notices that this process has stood still while somebody waited for it. An idle one sleeps.
class Pauses {
 public:
  static constexpr Duration kTickEvery = 500ms;

  // Pauses are noticed for as long as the result lives.
  [[nodiscard]] std::shared_ptr<void> watch() {
    if (watchers_ == 0) awake_at_ = devices::boot_clock();
    ++watchers_;
    watchers_.notify_one();
    return {nullptr, [this](void*) { --watchers_; }};
  }

  // Returns only once there is a watcher.
  void tick() {
    watchers_.wait(0);
    const Instant now = devices::boot_clock();
    if (now - awake_at_.load() > kShortest) woke_at_ = now;
    awake_at_ = now;
  }

  [[nodiscard]] bool any_since(Instant then) const {
    return devices::boot_clock() - awake_at_.load() > kShortest || woke_at_.load() > then;
  }

 private:
  static constexpr Duration kShortest = 2 * kTickEvery;

  std::atomic<Instant> awake_at_ = devices::boot_clock();
  std::atomic<Instant> woke_at_{};
  std::atomic<unsigned> watchers_ = 0;
};

http::Response success(const Json& body) { return json_response(200, body); }
http::Response success(std::string picture) {
  return {.content_type = "application/octet-stream", .body = std::move(picture)};
}

template <class Answer>
http::Response perform(Answer (*endpoint)(const Call&), const Call& call) {
  try {
    return success(endpoint(call));
  } catch (const ClientError& error) {
    return failure(static_cast<Status>(error.kind()), error.what());
  } catch (const devices::Error& error) {
    return failure(error.status, error.what());
  } catch (const std::invalid_argument& error) {
    return failure(Status::invalid, error.what());
  } catch (const Json::exception& error) {
    return failure(Status::invalid, error.what());
  } catch (const std::exception& error) {
    return failure(Status::unknown, error.what());
  }
}

http::Response page(const std::string& path) {
  static const std::map<std::filesystem::path, std::string> kTypes{{".html", "text/html"},
                                                                   {".css", "text/css"},
                                                                   {".js", "text/javascript"},
                                                                   {".svg", "image/svg+xml"},
                                                                   {".txt", "text/plain"}};
  const auto found = assets().find(path == "/" ? "/index.html" : path);
  if (found == assets().end()) return {.status = 404, .body = "There is no such page.\n"};
  return {.content_type =
              kTypes.at(std::filesystem::path(found->first).extension()) + "; charset=utf-8",
          .body = std::string(found->second)};
}

http::Respond with_browser_rules(http::Respond respond) {
  return [respond = std::move(respond)](http::Response response) {
    response.headers.insert(
        {{"Content-Security-Policy",
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
         {"Cross-Origin-Resource-Policy", "same-origin"},
         {"X-Content-Type-Options", "nosniff"},
         {"Cache-Control", "no-store"}});
    respond(std::move(response));
  };
}

// Threads for calls that block, with a limit on the calls that run or wait.
class Lane {
 public:
  explicit Lane(unsigned most) : most_(most) {}

  void add(std::function<http::Response()> work, const http::Respond& respond) {
    if (taken_ >= most_) return respond(failure(Status::refused, "the console is busy"));
    ++taken_;
    boost::asio::post(pool_, [this, work = std::move(work), respond] {
      http::Response response = work();
      --taken_;
      respond(std::move(response));
    });
  }

 private:
  unsigned most_;
  std::atomic<unsigned> taken_ = 0;
  boost::asio::thread_pool pool_{kThreads};
};

class Console {
 public:
  Console(const Config& config, NodeId control, RunDescriber describer)
      : config_(config),
        describer_(describer),
        devices_(config, bulletin_),
        hall_([this](const Standby::Wanted& wanted) {
          watch_hall(config_, bulletin_, frames_, wanted);
        }) {
    for (const std::string& name :
         {address_of(config, control).host, boost::asio::ip::host_name(), {"localhost"}}) {
      names_.push_back(boost::to_lower_copy(name));
    }
    if (spans_hosts(config)) logins_.emplace(config, control);
  }

  void handle(const http::Request& request, const http::Respond& respond) {
    if (const auto objection = objection_to(request, names_)) {
      return respond(json_response(403, {{"outcome", "refused"}, {"cause", *objection}}));
    }
    const bool is_command =
        commands().contains(request.path) || device_commands().contains(request.path);
    std::optional<security::Rank> rank;
    if (logins_) {
      if (request.path == kLoginPath) return respond(logins_->log_in(request));
      if (request.path == kLogoutPath && request.method == "POST") {
        return respond(logins_->log_out(request));
      }
      rank = logins_->rank_of(request);
      if (!rank) return respond(ask_to_log_in(request));
      request.keep_seat();
      if (request.path == kEndedTicketsPath) return respond({.body = logins_->ended().text()});
      if (is_command && *rank < security::Rank::operator_) {
        return respond(
            json_response(403, {{"outcome", "refused"}, {"cause", security::kOnlyOperators}}));
      }
    }
    if (is_command ? request.method != "POST"
                   : request.method != "GET" && request.method != "HEAD") {
      return respond({.status = 405, .body = is_command ? "Use POST.\n" : "Use GET.\n"});
    }
    if (is_command) return command(request, respond);
    if (request.path == "/api/clock") {
      return respond(json_response(200, {{"seconds", clock_.seconds()}}));
    }
    if (request.path == "/api/session") {
      if (!rank) return respond(json_response(200, {{"rank", nullptr}}));
      // The page takes the ticket along to another control node.
      return respond(json_response(
          200, {{"rank", security::rank_name(*rank)}, {"ticket", logins_->ticket_in(request)}}));
    }
    const std::string& path = request.path;
    if (reads().contains(path)) return read(reads().at(path), reads_, request, respond);
    if (slow_reads().contains(path)) {
      Lane& lane = slow_reads_.try_emplace(path, kMostReads).first->second;
      return read(slow_reads().at(path), lane, request, respond);
    }
    if (pictures().contains(path)) return read(pictures().at(path), reads_, request, respond);
    if (path != "/api/live") return respond(page(path));
    respond({.dialogue = logins_ ? logins_->until_log_out(request, viewer()) : viewer()});
  }

  [[noreturn]] void stay() {
    for (;; std::this_thread::sleep_for(Pauses::kTickEvery)) {
      pauses_.tick();
      // A pause can end the watches while a viewer waits, who will not ask again until answered.
      if (unanswered_ != 0) want_news();
    }
  }

 private:
  void want_news() {
    hall_.want();
    devices_.want();
  }

  http::Dialogue viewer() {
    return [this, dialogue = bulletin_.new_viewer()](http::Answer answer) {
      want_news();
      ++unanswered_;
      dialogue([this, answer = std::move(answer),
                watch = pauses_.watch()](http::Message message) mutable {
        --unanswered_;
        watch.reset();
        answer(std::move(message));
      });
    };
  }

  Call call_with(Json arguments) {
    return {config_, describer_, devices_, device_commands_, frames_, std::move(arguments)};
  }

  template <class Answer>
  void read(Answer (*endpoint)(const Call&), Lane& lane, const http::Request& request,
            const http::Respond& respond) {
    if (!request.query) {
      return respond(failure(Status::invalid, "the query must be percent-encoded"));
    }
    const auto work = [this, endpoint, call = call_with(*request.query)] {
      const std::shared_ptr<void> watch = pauses_.watch();
      for (;;) {
        // If its time ran out while the console stood still, whoever was asked is not to blame.
        const Instant began = devices::boot_clock();
        http::Response response = perform(endpoint, call);
        const bool timed_out = response.status >= 503 && devices::boot_clock() - began > 1s;
        if (!timed_out || !pauses_.any_since(began)) return response;
      }
    };
    lane.add(work, respond);
  }

  void command(const http::Request& request, http::Respond respond) {
    // Every command is a flat object, and copying a deeply nested one would overflow the stack.
    const auto shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= 2; };
    Call call = call_with(Json::parse(request.body, shallow, /*allow_exceptions=*/false));
    if (!call.arguments.is_object()) {
      return respond(failure(Status::invalid, "the body must be a JSON object"));
    }
    try {
      // It was given when it reached this machine, or earlier if it says so.
      const double arrived = clock_.arrival_of(request);
      const double claimed = call.arguments.value("given_at", arrived);
      call.arguments.erase("given_at");
      const Instant given_at = clock_.instant_of(std::clamp(claimed, arrived - 3600, arrived));
      const std::string id = call.arguments.value("request_id", "");
      call.arguments.erase("request_id");
      if (!id.empty()) {
        if (!clock_.has_shown(claimed)) {
          return respond(failure(Status::unknown, "the console has restarted since it was given"));
        }
        respond = first_answers_.admit(id.substr(0, kLongestRequestId), request, respond);
        if (!respond) return;
      }
      if (device_commands().contains(request.path)) {
        devices::Command command = device_commands().at(request.path)(call.arguments);
        command.who = "console@" + request.peer;
        command.given_at = given_at;
        return device_commands_.submit(std::move(command),
                                       [respond](std::uint64_t number, const auto& outcome) {
                                         respond(response_to(number, outcome));
                                       });
      }
      call.watcher.is_too_late = [given_at] {
        return devices::boot_clock() - given_at >= devices::kDefaultTimeout;
      };
      commands_.add(
          [call, endpoint = commands().at(request.path)] {
            return call.watcher.is_too_late() ? failure(Status::refused, kTooLate)
                                              : perform(endpoint, call);
          },
          respond);
    } catch (const Json::exception& error) {
      respond(failure(Status::invalid, error.what()));
    } catch (const std::invalid_argument& error) {
      respond(failure(Status::invalid, error.what()));
    }
  }

  const Config& config_;
  RunDescriber describer_;
  std::optional<Logins> logins_;
  std::vector<std::string> names_;
  const Clock clock_;
  Pauses pauses_;
  std::atomic<unsigned> unanswered_ = 0;  // Viewers.
  FirstAnswers first_answers_;
  Bulletin bulletin_;
  RecentFrames frames_{config_, bulletin_};
  DeviceWatch devices_;
  DeviceCommands device_commands_{devices_};
  Standby hall_;
  Lane reads_{kMostReads};
  std::map<std::string, Lane> slow_reads_;  // By path, since an archive may hang.
  Lane commands_{kThreads};  // A command never waits its turn: one that came late would surprise.
};

}  // namespace

std::string url_of(const Config& config, NodeId control) {
  const Address address = address_of(config, control, Service::console);
  return security::url_of(config, address) + "/";
}

std::string new_ticket(const Config& config) {
  const auto own = security::credentials_of(config);
  return own ? security::make_ticket(*own, std::chrono::system_clock::now()) : "";
}

std::string login_url_of(const Config& config, NodeId control, const std::string& ticket) {
  if (ticket.empty()) return url_of(config, control);
  return fmt::format("{}{}?ticket={}",
                     security::url_of(config, address_of(config, control, Service::console)),
                     kLoginPath, ticket);
}

void serve(const Config& config, NodeId control, RunDescriber describer) {
  // Before any thread starts, since each inherits it.
  std::ignore = ::nice(kNiceness);
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::warn);
  Console console(config, control, describer);
  const http::Server server(listen_address(config, control, Service::console),
                            security::Guard(config, control, security::Admit::anyone),
                            [&](const http::Request& request, http::Respond respond) {
                              console.handle(request, with_browser_rules(std::move(respond)));
                            });
  console.stay();
}

}  // namespace trainline::console
