#include "client/constants/constants_import.h"

#include <fmt/format.h>

#include "catalog/layout.h"
#include "catalog/margin.h"
#include "client/deadline.h"
#include "config/roster.h"
#include "protocol/mirror/proposer.h"
#include "protocol/transfer/piece_sender.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kOfferAgainAfter = 200ms;  // A storage node may not know of the run yet.
constexpr Duration kPatience = 20s;           // Without a piece being stored.
constexpr Duration kSilence = 10s;

class Import {
 public:
  Import(Session& session, RenewedModules modules, RunId& run)
      : session_(session),
        host_(session.host()),
        constants_(std::move(modules.constants)),
        renewed_(modules.renewed),
        run_(run),
        begin_(beginning(std::move(modules.records))),
        proposer_(host_, session.mirror()),
        sender_(host_, std::bind_front(&Import::on_sent, this)),
        holders_(constants_.size()) {}

  bool operator()() {
    if (phase_ == Phase::beginning && begin()) phase_ = Phase::sending;
    if (phase_ == Phase::sending && send()) phase_ = Phase::finishing;
    return phase_ == Phase::finishing && finish();
  }

 private:
  enum class Phase : std::uint8_t { beginning, sending, finishing };

  BeginImport beginning(std::vector<ModuleConstants> records) {
    const Config& config = session_.config();
    BeginImport command{.request = host_.random(),
                        .settings = {.shape = config.detector.shape,
                                     .beat = config.detector.beat,
                                     .dark = true,
                                     .builders = config.hall.builders,
                                     .storage = config.hall.storage,
                                     .redundancy = config.hall.redundancy,
                                     .conversion = config.processing.conversion,
                                     .detector_name = config.detector.name,
                                     .imported = true,
                                     .protection = roster_of(config).protection},
                        .now = config.detector.beat.train_at(host_.wall()),
                        .records = std::move(records)};
    std::ranges::transform(constants_, std::back_inserter(command.constants), digest_of);
    return command;
  }

  bool begin() {
    if (const Run* run = session_.catalog().started_by(begin_.request)) {
      run_ = run->id;
      progress_at_ = host_.now();
      session_.on_other_message = std::bind_front(&PieceSender::on_message, &sender_);
      return true;
    }
    const StorageSet up = session_.reader().responsive();
    if (!proposer_.has_begun() && !meets_floor(session_.catalog().rule_for(begin_.settings), up)) {
      throw ClientError(Kind::refused,
                        fmt::format("{} storage nodes are up, and the constants need {}", up.size(),
                                    fewest_domains_text(begin_.settings.protection.floor)));
    }
    if (!proposer_.has_begun()) require_still_in_use(session_, renewed_);
    begin_deadline_.enforce();
    proposer_.pursue({begin_});
    return false;
  }

  // One module at a time goes to the nodes that are to keep it. If those refuse for long, as full
  // ones do, it goes to any other.
  bool send() {
    sender_.expire(kSilence);
    if (sender_.transfers() != 0 || host_.now() < offer_at_) return false;
    while (module_ < constants_.size() && !holders_[module_].empty()) ++module_;
    if (module_ == constants_.size()) {
      session_.on_other_message = nullptr;
      return true;
    }
    const StorageSet up = session_.reader().responsive();
    if (host_.now() - progress_at_ > kPatience) {
      throw ClientError(Kind::failed,
                        fmt::format("no storage node takes the constants; see `trainline status`. "
                                    "Run {} is left without any, and can be deleted",
                                    raw(run_)));
    }
    session_.waiting_for("the storage nodes to take the constants");
    offer_at_ = host_.now() + kOfferAgainAfter;
    if (up.empty()) return false;
    const bool is_late = host_.now() - progress_at_ > kSilence;
    const Piece piece{{constants_key(run_, module_), begin_.constants[module_]},
                      constants_[module_]};
    for (const unsigned node :
         (is_late ? up : constants_holders(begin_.settings, up, module_)).members()) {
      sender_.offer(storage_node(node), piece);
    }
    return false;
  }

  void on_sent(NodeId to, const PieceKey& key, bool accepted) {
    if (!accepted) return;
    holders_.at(key.part.index).insert(to.index);
    offer_at_ = progress_at_ = host_.now();
  }

  bool finish() {
    if (session_.run(run_).placement(RangeKey::kConstants) != nullptr) return true;
    require_still_in_use(session_, renewed_);
    finish_deadline_.enforce();
    proposer_.pursue({FinishImport{run_, renewed_}});
    return false;
  }

  Session& session_;
  Host& host_;
  std::vector<Bytes> constants_;
  RunId renewed_;
  RunId& run_;
  BeginImport begin_;
  Phase phase_ = Phase::beginning;
  Proposer proposer_;
  PieceSender sender_;
  std::vector<StorageSet> holders_;  // By module: the nodes that have fsynced its constants.
  unsigned module_ = 0;
  Instant offer_at_{};
  Instant progress_at_{};
  Deadline begin_deadline_{session_, "the constants are not in use", "constants show"};
  Deadline finish_deadline_{session_, "the constants may or may not be in use", "constants show"};
};

}  // namespace

Session::Step import_step(Session& session, RenewedModules& modules, RunId& run) {
  // Its deadlines begin only when the constants are ready.
  return [&session, &modules, &run, step = Session::Step{}]() mutable {
    if (!step) step = Session::make_step<Import>(session, std::move(modules), run);
    return step();
  };
}

}  // namespace trainline
