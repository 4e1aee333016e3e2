#include "sim/client.h"

#include "sim/show.h"

namespace trainline::sim {
namespace {

constexpr Duration kAskAgainAfter = 1s;
constexpr unsigned kTrainsAtOnce = 256;  // Storage refuses what its queue cannot hold.

}  // namespace

// Each step of a reading holds a share in it.
struct Client::Reading {
  RunId run{};
  std::uint32_t next_range = 0;
  Pending<bool> result = std::make_shared<std::optional<bool>>();
  bool whole = true;
};

Client::Client(Host& host, const Config& config, World& world, Checker& checker)
    : host_(host),
      world_(world),
      checker_(checker),
      mirror_(host, config.hall.control,
              {.on_command =
                   [this](const Command& command) {
                     if (const auto* decide = std::get_if<Decide>(&command)) {
                       checker_.on_shown(decide->run, decide->verdict);
                     }
                   }}),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage) {}

Client::Pending<Reply> Client::start(StartRequest request) {
  request.request = host_.random();
  return ask(request.request, request);
}

Client::Pending<Reply> Client::stop() {
  const StopRequest request{host_.random()};
  return ask(request.request, request);
}

Client::Pending<Reply> Client::ask(std::uint64_t number, Message message) {
  auto reply = std::make_shared<std::optional<Reply>>();
  requests_[number] = {std::move(message), reply};
  send_requests();
  return reply;
}

void Client::send_requests() {
  for (auto& [number, request] : requests_) {
    if (!mirror_.feed() || host_.now() - request.sent < kAskAgainAfter) continue;
    request.sent = host_.now();
    ++request.tries;
    host_.send(*mirror_.feed(), request.message);
  }
}

void Client::receive(const Reply& reply) {
  const auto found = requests_.find(reply.request);
  if (found == requests_.end() || reply.result == Reply::Result::unknown) return;
  const Request request = std::move(requests_.extract(found).mapped());
  world_.note("the client hears {}", show(Message{reply}));
  *request.reply = reply;
  if (!std::holds_alternative<StartRequest>(request.message)) return;
  if (reply.result == Reply::Result::done) {
    checker_.on_started(reply.request, reply.run);
  } else if (request.tries == 1) {  // Otherwise an earlier try may yet take effect.
    checker_.on_refused(reply.request);
  }
}

Client::Pending<bool> Client::read_back(RunId run) {
  reading_ = std::make_shared<Reading>(Reading{run});
  Pending<bool> result = reading_->result;
  read_on();
  return result;
}

void Client::read_on() {
  if (reading_.use_count() != 1) return;
  const std::shared_ptr<Reading> reading = reading_;
  const Run* run = mirror_.catalog().find(reading->run);
  if (run == nullptr || run->placement(reading->next_range) == nullptr) {
    *reading->result = reading->whole && run != nullptr;
    reading_.reset();
    return;
  }
  for (unsigned trains = 0;
       trains < kTrainsAtOnce && run->placement(reading->next_range) != nullptr;
       trains += run->settings.trains_per_file) {
    const RangeKey range{run->id, reading->next_range++};
    reader_.ledger(*run, range.index,
                   [this, range, reading](const std::optional<LedgerBlock>& block) {
                     if (block && block->size() == checker_.trains_of(range).size()) {
                       read_range(range, *block, reading);
                     } else {
                       reading->whole = false;
                     }
                   });
  }
}

void Client::read_range(RangeKey range, const LedgerBlock& block,
                        const std::shared_ptr<Reading>& reading) {
  reader_.survey(
      range, false,
      [=, this](const std::shared_ptr<Survey>& survey) {
        for (const Verdict& verdict : block) {
          checker_.on_shown(range.run, verdict);
          if (!verdict.saved()) continue;
          std::vector<Part> wanted;
          for (const unsigned module : verdict.present().members()) {
            wanted.push_back(module_part(module));
          }
          const TrainKey key{range.run, verdict.train};
          reader_.gather(survey, verdict, wanted,
                         [=, this](std::optional<RangeReader::Pieces> pieces) {
                           if (!pieces) {
                             reading->whole = false;
                             return;
                           }
                           for (const Part part : wanted)
                             checker_.on_fetched(key, part.index, (*pieces)[part].bytes);
                         });
        }
      },
      block);
}

Client::Pending<std::size_t> Client::audit(RunId id) {
  auto result = std::make_shared<std::optional<std::size_t>>();
  const std::shared_ptr<std::size_t> problems(new std::size_t(0), [result](std::size_t* count) {
    *result = *std::unique_ptr<std::size_t>(count);
  });
  for (const auto& [index, placement] : mirror_.catalog().find(id)->placements) {
    reader_.survey({id, index}, true, [problems](const std::shared_ptr<Survey>& survey) {
      *problems += survey->problems.size();
    });
  }
  return result;
}

void Client::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* reply = std::get_if<Reply>(&message)) return receive(*reply);
  if (mirror_.on_message(from, message, payload) || reader_.on_message(from, message)) return;
  receiver_.on_message(from, message, payload);
}

void Client::on_link(NodeId peer, bool up) {
  mirror_.on_link(peer, up);
  reader_.on_link(peer, up);
  receiver_.on_link(peer, up);
}

Duration Client::on_tick() {
  mirror_.on_tick();
  receiver_.on_tick();
  reader_.on_tick();
  send_requests();
  read_on();
  return 50ms;
}

}  // namespace trainline::sim
