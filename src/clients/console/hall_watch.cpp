#include "console/hall_watch.h"

#include <ranges>

#include "base/time_text.h"
#include "catalog/mode_names.h"
#include "catalog/run_queue.h"
#include "catalog/trigger_time.h"
#include "client/nodes/status_probe.h"
#include "client/runs/run_json.h"
#include "client/runs/tuning_json.h"
#include "console/console.h"
#include "console/losses.h"
#include "console/pipeline.h"
#include "console/run_rows.h"
#include "console/timeline.h"
#include "live/live_feed.h"
#include "net/socket_host.h"
#include "protocol/mirror/catalog_mirror.h"

namespace trainline::console {
namespace {

constexpr Duration kTick = 20ms;
constexpr Duration kTrainsEvery = 200ms;
// An image is fetched as its train is announced, at 10 Hz for every other one.
constexpr Duration kLeastImageGap = 170ms;
constexpr Duration kMostImageGap = 300ms;
constexpr Duration kStatusEvery = 1s;
constexpr Duration kDelayLasts = 2500ms;  // The coordinator renews it with each new sign.

Json live_json(const LiveTrain& train) {
  Json live{{"train_id", raw(train.train)},
            {"triggered_at", unix_seconds(train.triggered)},
            {"run", raw(train.run)},
            {"keep", keep_name(train.keep)},
            {"modules", train.modules.size()},
            {"tuning", Json(tuning_json(train.tuning))},
            {"corrected", train.result.has_value()}};
  if (train.result) live.update(Json(result_json(*train.result, train.tuning)));
  return live;
}

class HallWatch final : public Node {
 public:
  HallWatch(const Config& config, Bulletin& bulletin, RecentFrames& frames, Standby::Wanted wanted)
      : config_(config),
        bulletin_(bulletin),
        frames_(frames),
        wanted_(std::move(wanted)),
        host_(config, SocketHost::new_client(),
              {.dial = [](NodeId) { return true; },
               .on_dial_failed = std::bind_front(&HallWatch::on_dial_failed, this)}),
        mirror_(host_, config.hall.control,
                {.on_command = std::bind_front(&HallWatch::on_command, this),
                 .on_replaced = [this] { on_replaced(); }}),
        feed_(host_, config,
              {.frames = true,
               .align = true,
               .on_train =
                   [this](const LiveTrain& train, bool newest) {
                     if (train.result) timeline_.add(train.train, *train.result);
                     if (newest) ask_image(kLeastImageGap);
                   }}),
        timeline_(config.detector.beat, host_.wall()),
        pipeline_(config) {}

  ~HallWatch() override {
    for (const Topic topic : {Topic::nodes, Topic::trains}) bulletin_.withdraw(topic);
    frames_.withdraw();
  }

  void run() {
    ask_statuses();
    host_.run(*this);
  }

  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    if (mirror_.on_message(from, message, payload)) return;
    probe_->on_message(from, message, payload);
    feed_.on_message(from, message, payload);
  }

  void on_link(NodeId peer, bool up) override {
    mirror_.on_link(peer, up);
    probe_->on_link(peer, up);
    feed_.on_link(peer, up);
  }

  Duration on_tick() override {
    // After a fork, a new watch starts from the new catalog.
    if (!wanted_() || mirror_.forked()) host_.stop();
    mirror_.on_tick();
    feed_.on_tick();
    const Instant now = host_.now();
    if (!probe_published_ && (all_heard_ || now - probed_ >= kStatusEvery)) take_statuses();
    if (now - probed_ >= kStatusEvery) ask_statuses();
    if (now - trains_published_ >= kTrainsEvery) publish_trains();
    ask_image(kMostImageGap);
    return kTick;
  }

 private:
  void on_dial_failed(NodeId peer, const std::string& cause) {
    probe_->on_dial_failed(peer, cause);
  }

  void on_command(const Command& command) {
    if (const auto* note = std::get_if<NoteDelay>(&command)) follow(note->delay);
    const auto* decide = std::get_if<Decide>(&command);
    if (decide == nullptr) return;
    const Run& run = *mirror_.catalog().find(decide->run);
    const LedgerRows rows = rows_of(decide->verdict, run.step());
    add(run, rows);
    if (decide->times.began == WallTime{} || rows.empty()) return;
    const LedgerRow& oldest = rows.front();
    timeline_.add(oldest.decided_at,
                  waits_of(decide->times, trigger_time(run.settings, oldest), oldest.decided_at));
  }

  // A slow hall is slow to give its statuses, so this does not wait for the next ones.
  void follow(const Delay& delay) {
    const std::optional<Delay> before = present_delay();
    if (before && before->is_late && !delay.is_late) return;
    delay_ = delay;
    delay_heard_ = host_.now();
    if (!statuses_.empty() && (!before || before->cause != delay.cause)) publish_nodes();
  }

  [[nodiscard]] std::optional<Delay> present_delay() {
    return host_.now() - delay_heard_ < kDelayLasts ? delay_ : std::nullopt;
  }

  void add(const Run& run, const LedgerRows& rows) {
    for (const LedgerRow& row : rows) {
      losses_.add(run.id, row);
      if (!is_track(run.id)) {
        timeline_.add(run.settings.fragment_bytes(), row, run.id);
      } else if (!row.saved()) {
        timeline_.add_missing_source(main_of(run.id), row.train);
      }
    }
  }

  void on_replaced() {
    timeline_.doubt_until(host_.wall());
    timeline_.follow(config_.detector.beat.from(mirror_.newest_train()));
    for (const Run& run : mirror_.catalog().runs() | std::views::values) {
      for (const Verdict& verdict : run.verdicts | std::views::values) {
        add(run, rows_of(verdict, run.step()));
      }
    }
  }

  void ask_statuses() {
    probed_ = host_.now();
    all_heard_ = probe_published_ = false;
    probe_.emplace(host_, config_, StatusOptions{}, [this] { all_heard_ = true; });
    for (const NodeId node : config_.nodes()) probe_->on_link(node, host_.linked(node));
  }

  void take_statuses() {
    probe_published_ = true;
    statuses_ = probe_->statuses();
    loads_ = pipeline_.measure(statuses_);
    publish_nodes();
  }

  void publish_nodes() {
    Json fields = pipeline_json(loads_, present_delay());
    fields["damaged_runs"] = Losses::damaged_runs(mirror_.catalog());
    if (const auto seconds = recording_left_s(statuses_)) {
      fields["recording_left"] = rough_time_text(*seconds);
    }
    for (unsigned index = 0; index < config_.hall.control; ++index) {
      const NodeId node = control_node(index);
      fields["consoles"].push_back({{"name", node_name(node)}, {"url", url_of(config_, node)}});
    }
    bulletin_.publish(Topic::nodes, std::move(fields));
  }

  void publish_trains() {
    trains_published_ = host_.now();
    const WallTime now = host_.wall();
    const Catalog& catalog = mirror_.catalog();
    const bool in_contact = mirror_.synced() && mirror_.in_contact();
    if (!in_contact) timeline_.doubt_until(now);
    timeline_.follow(config_.detector.beat.from(mirror_.newest_train()));
    timeline_.forget_old(now);
    const std::vector<const Run*> queue = run_queue(catalog, now);
    const Run* run = queue.empty() || queue.front()->all_decided()
                         ? catalog.find(catalog.newest_run())
                         : queue.front();
    const LiveTrain* live = feed_.newest();
    bulletin_.publish(
        Topic::trains,
        {{"in_contact", in_contact},
         {"period_s", to_seconds(config_.detector.beat.period)},
         {"run", run == nullptr || run->deleted ? Json() : run_row(*run, tracks_of(catalog, *run))},
         {"newest_run", raw(catalog.newest_run())},
         {"losses", losses_.notes(catalog, now)},
         {"delays", Losses::delays(catalog, now)},
         {"live", live == nullptr ? Json() : live_json(*live)},
         {"strip", timeline_.strip(catalog, now)},
         {"series", timeline_.series(now)}});
  }

  void ask_image(Duration gap) {
    if (awaiting_image_ || host_.now() - image_asked_ < gap) return;
    const LiveTrain* newest = feed_.newest();
    if (newest == nullptr || newest->train == shown_) return;
    awaiting_image_ = true;
    image_asked_ = host_.now();
    feed_.next_frames({}, newest->train - 1, [this](LiveFrames frames) {
      awaiting_image_ = false;
      shown_ = frames.train.train;
      frames_.publish(std::move(frames));
    });
  }

  const Config& config_;
  Bulletin& bulletin_;
  RecentFrames& frames_;
  Standby::Wanted wanted_;
  SocketHost host_;
  CatalogMirror mirror_;
  LiveFeed feed_;
  Timeline timeline_;
  Losses losses_;
  Pipeline pipeline_;

  std::optional<StatusProbe> probe_;
  std::vector<NodeStatus> statuses_;
  std::vector<NodeLoad> loads_;
  std::optional<Delay> delay_;
  Instant delay_heard_{};
  Instant probed_{};
  bool all_heard_ = false;
  bool probe_published_ = false;
  Instant trains_published_{};
  Instant image_asked_{};
  bool awaiting_image_ = false;
  TrainId shown_{};
};

}  // namespace

void watch_hall(const Config& config, Bulletin& bulletin, RecentFrames& frames,
                const Standby::Wanted& wanted) {
  HallWatch(config, bulletin, frames, wanted).run();
}

}  // namespace trainline::console
