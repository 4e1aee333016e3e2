#include "sim/client.h"

#include "sim/show.h"

namespace trainline::sim {
namespace {

constexpr Duration kAskAgainAfter = 300ms;
constexpr unsigned kTrainsAtOnce = 256;  // Storage refuses what its queue cannot hold.

bool is_a_users(const Command& command) {
  return std::holds_alternative<StartRun>(command) || std::holds_alternative<StopRun>(command) ||
         std::holds_alternative<DeleteRun>(command) ||
         std::holds_alternative<WithdrawStart>(command);
}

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
      config_(config),
      world_(world),
      checker_(checker),
      mirror_(host, config.hall.control,
              {.on_command =
                   [this](const Command& command) {
                     if (const auto* decide = std::get_if<Decide>(&command)) {
                       checker_.on_shown(decide->run, decide->verdict);
                     } else if (is_a_users(command)) {
                       unconfirmed_ = {host_.random(), mirror_.catalog().last_change()};
                       asked_to_confirm_ = {};
                     }
                   }}),
      receiver_(host, config.network, 0),
      reader_(host, receiver_, config.hall.storage) {
  if (!config.archive.exists()) return;
  exporter_.emplace(host, config, world, mirror_, reader_, checker.saved.archive);
}

Client::Pending<Reply> Client::start(StartRequest request) {
  request.sources = config_.sources;
  request.request = host_.random();
  const auto added = starts_.emplace(request.request, Start{{host_, mirror_, request}}).first;
  Pending<Reply> reply = added->second.reply;
  pursue_requests();
  return reply;
}

Client::Pending<Reply> Client::stop() {
  const StopRequest request{host_.random(), run_to_stop(mirror_.catalog()), /*with_queue=*/true};
  const auto added = stops_.emplace(request.request, Stop{{host_, mirror_, request}}).first;
  Pending<Reply> reply = added->second.reply;
  pursue_requests();
  return reply;
}

void Client::pursue_requests(const Reply* heard) {
  const auto reply_to = [&](std::uint64_t id) {
    return heard != nullptr && heard->request == id ? std::optional(*heard) : std::nullopt;
  };
  for (auto& [id, start] : starts_) {
    const std::optional<Reply> reply = *start.reply = start.retrier.pursue(reply_to(id));
    if (!reply) continue;
    world_.note("the client concludes {}", show(Message{*reply}));
    if (reply->result == Reply::Result::done) {
      checker_.on_started(id, reply->run);
    } else {
      checker_.on_refused(id);
    }
  }
  for (auto& [id, stop] : stops_) {
    const std::optional<Reply> reply = reply_to(id);
    stop.retrier.pursue(reply.has_value(), kAskAgainAfter);
    if (reply && reply->result != Reply::Result::unknown) *stop.reply = reply;
  }
  const auto is_answered = [](const auto& entry) { return entry.second.reply->has_value(); };
  std::erase_if(starts_, is_answered);
  std::erase_if(stops_, is_answered);
  seek_confirmation(heard);
}

void Client::seek_confirmation(const Reply* heard) {
  if (!unconfirmed_) return;
  if (heard != nullptr && heard->request == unconfirmed_->request) {
    if (heard->result == Reply::Result::done) checker_.on_confirmed(unconfirmed_->change);
    unconfirmed_.reset();
  } else if (const auto feed = mirror_.feed();
             feed && host_.now() - asked_to_confirm_ > kAskAgainAfter) {
    asked_to_confirm_ = host_.now();
    host_.send(*feed, *unconfirmed_);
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
          const Placement* placement = mirror_.catalog().placement(range);
          if (!verdict.saved() || (placement != nullptr && placement->is_freed())) continue;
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
  if (!mirror_.on_message(from, message, payload) && !reader_.on_message(from, message)) {
    receiver_.on_message(from, message, payload);
  }
  if (const auto* jobs = std::get_if<ExportJobs>(&message)) exporter().on_jobs(*jobs);
  if (const auto* beat = std::get_if<ControlBeat>(&message); beat && exporter_) {
    exporter_->on_beat(*beat);
  }
  pursue_requests(std::get_if<Reply>(&message));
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
  pursue_requests();
  read_on();
  if (exporter_) exporter_->on_tick();
  return 50ms;
}

}  // namespace trainline::sim
