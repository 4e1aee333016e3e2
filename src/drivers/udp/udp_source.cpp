#include "udp/udp_source.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <mutex>
#include <thread>

#include "base/clock_pair.h"
#include "base/process.h"
#include "sources/packet_sorter.h"
#include "udp/intake_process.h"
#include "udp/packet_loans.h"
#include "udp/udp_checks.h"

namespace trainline {
namespace {

constexpr Duration kPoll = 4ms;
constexpr Duration kCheckIntakeEvery = 250ms;
constexpr Duration kIntakeStartsWithin = 60s;
constexpr Duration kIntakeStopsWithin = 2s;
constexpr Duration kWarnFor = 60s;
constexpr Duration kSilentAfter = 500ms;  // On top of two periods.
constexpr Duration kIntakeStalledAfter = 400ms;
constexpr unsigned kRecordsPerTurn = 1024;

Instant now() { return std::chrono::steady_clock::now(); }

struct Counter {
  const char* name;
  std::uint64_t PacketCounts::*count;
  const char* warning;  // For while it rises.
};
constexpr Counter kCounters[] = {
    {"packets", &PacketCounts::received, nullptr},
    {"packets_lost_on_wire", &PacketCounts::lost_on_wire,
     "packets are being lost on the wire, before they reach its socket"},
    {"packets_lost_in_socket", &PacketCounts::lost_here,
     "packets are being lost in its own socket, or before it gets to them; run `trainline doctor`"},
    {"packets_repeated", &PacketCounts::repeated, nullptr},
    {"packets_late", &PacketCounts::late, nullptr},
    {"packets_foreign", &PacketCounts::foreign,
     "it ignores packets that are not its module's, or not of 8,240 bytes"},
    {"packets_surplus", &PacketCounts::surplus, nullptr},
    {"packets_without_id", &PacketCounts::without_id,
     "it ignores packets that have no valid train ID"},
};

class UdpSource final : public Source {
 public:
  UdpSource(const Config& config, unsigned module, std::function<bool()> goes_on)
      : detector_(config.detector),
        goes_on_(std::move(goes_on)),
        settings_(IntakeSettings::of(config, module)),
        guard_(config),
        sorter_(detector_, module, [this](const PacketSorter::Train& train) { deliver(train); }) {
    connect();
    publish();
  }
  UdpSource(const UdpSource&) = delete;
  UdpSource& operator=(const UdpSource&) = delete;

  ~UdpSource() override {
    reader_ = {};
    if (!goes_on_()) dismiss();
  }

  void start(Intake& intake, const Demand& demand) override {
    demand_ = &demand;
    intake_ = &intake;
    reader_ = std::jthread([this](const std::stop_token& stop) { read(stop); });
  }

  SourceState state() override {
    const std::scoped_lock lock(mutex_);
    runs_.clear();
    for (const Demand::Window& window : demand_->windows) {
      runs_.push_back({window.first, window.last, frames_of(detector_.shape, window.pulses)});
    }
    return {.has_backlog = has_backlog_, .if_absent = if_absent_};
  }

  SourceFigures figures() override {
    const std::scoped_lock lock(mutex_);
    SourceFigures figures{.numbers = {{"intake_cpu_s", to_seconds(intake_cpu_)},
                                      {"intake_has_priority", has_priority_ ? 1 : 0},
                                      {"socket_bytes", static_cast<double>(socket_bytes_)}},
                          .complaint = if_absent_.cause};
    for (const Counter& counter : kCounters) {
      figures.numbers[counter.name] = static_cast<double>(counts_.*counter.count);
    }
    if (const auto flaw = check_socket_buffer(socket_bytes_, settings_.socket_bytes)) {
      figures.warnings.push_back(flaw->found + ", so some may be lost; run `trainline doctor`");
    }
    for (const auto& [warning, time] : warned_) {
      if (now() - time < kWarnFor) figures.warnings.push_back(warning);
    }
    return figures;
  }

 private:
  void connect() {
    log_ = open_running_intake(settings_.folder);
    if (log_ && (log_->header().settings != settings_.hash() || log_->header().dismissed))
      dismiss();
    if (!log_) start_intake();
    log_->header().reader_seen = now();
    position_ = log_->oldest();
    loans_ = PacketLoans(log_);
    drops_ = {};
  }

  void start_intake() {
    std::vector<std::string> command = settings_.arguments();
    command.insert(command.begin(), {this_program(), "intake"});
    const std::filesystem::path output = settings_.folder / "intake.log";
    std::filesystem::remove(output);
    reap();
    child_ = start_process(command, output, Bond::own_session);
    const Instant deadline = now() + kIntakeStartsWithin;
    for (; child_ != 0 && now() < deadline; reap()) {
      log_ = open_running_intake(settings_.folder);
      if (log_) return;
      std::this_thread::sleep_for(kPoll);
    }
    std::string said;
    std::getline(std::ifstream(output), said);
    throw std::runtime_error("its intake process does not start: " + said);
  }

  void dismiss() {
    if (!log_) return;
    log_->header().dismissed = true;
    log_.reset();
    const Instant deadline = now() + kIntakeStopsWithin;
    for (; (child_ != 0 || is_intake_running(settings_.folder)) && now() < deadline; reap()) {
      std::this_thread::sleep_for(kPoll);
    }
  }

  void reap() {
    if (child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) != 0) child_ = 0;
  }

  void read(const std::stop_token& stop) {
    Instant checked = now();
    while (!stop.stop_requested()) {
      has_backlog_ = log_ && read_some();
      publish();
      if (has_backlog_) continue;
      std::this_thread::sleep_for(kPoll);
      if (now() - checked < kCheckIntakeEvery) continue;
      checked = now();
      if (!log_ || !is_intake_running(settings_.folder)) replace_intake();
    }
  }

  void forget_packets() {
    sorter_.forget_packets();
    starts_.clear();
    intake_->note_interruption();
  }

  void replace_intake() {
    forget_packets();
    try {
      connect();
      warn("its intake process ended, and has been started again");
    } catch (const std::exception& error) {
      warn(error.what());
    }
  }

  // False once it has read all.
  bool read_some() {
    const Instant began = now();
    log_->header().reader_seen = began;
    std::unique_lock lock(mutex_);
    std::vector<PacketSorter::Run> runs = runs_;
    lock.unlock();
    loans_.rescue(runs);
    sorter_.set_runs(std::move(runs));
    for (unsigned i = 0; i < kRecordsPerTurn; ++i) {
      const std::optional<PacketLog::Entry> entry = log_->read(position_);
      if (!log_->holds(oldest_in_use())) {
        forget_packets();
        position_ = log_->resume_at(++overtaken_);
        warn("it has fallen behind its detector by more than buffer_s, and skips packets");
      } else if (entry) {
        sort(*entry);
        position_ = entry->next;
      } else {
        sorter_.advance(began);
        read_through_ = began;
        overtaken_ = 0;
        return false;
      }
    }
    return true;
  }

  void sort(const PacketLog::Entry& entry) {
    const PacketLog::Record& record = entry.record;
    const unsigned port = record.port % drops_.size();
    if (std::exchange(drops_.at(port), record.drops).value_or(record.drops) != record.drops) {
      sorter_.note_drops(port, record.arrived);
    }
    sorter_.advance(record.arrived);
    read_through_ = record.arrived;
    if (std::string objection = guard_.objection_to(record.origin); !objection.empty()) {
      stranger_ = std::move(objection);
      return;
    }
    heard_ = record.arrived;
    starts_.emplace_back(record.arrived, position_);
    const std::size_t step = std::max(record.datagram_bytes, 1U);
    for (std::size_t at = 0; at < entry.bytes.size(); at += step) {
      sorter_.add(entry.bytes.subspan(at, std::min(step, entry.bytes.size() - at)), record.port,
                  record.arrived);
    }
  }

  // The sorter refers to nothing before this position.
  std::uint64_t oldest_in_use() {
    const Instant since = sorter_.open_since().value_or(Instant::max());
    while (!starts_.empty() && starts_.front().first < since) starts_.pop_front();
    return starts_.empty() ? position_ : starts_.front().second;
  }

  void deliver(const PacketSorter::Train& train) {
    intake_->begin_train(train.id);
    Sighting sighting = train.sighting;
    sighting.arrived_by_wall = wall_time_of(sighting.arrived);
    intake_->describe_train(train.id, sighting);
    if (train.fault) return intake_->fail_train(train.id, *train.fault);
    frames_ = train.frames.size();
    intake_->expect_frames(train.id, frames_);
    const std::size_t frame_bytes = detector_.shape.frame_bytes();
    for (unsigned position = 0; position < train.frames.size(); ++position) {
      const PacketSorter::Frame& frame = train.frames[position];
      intake_->lend(loans_.lend(train.id, frame.packets, frame_bytes, starts_.front().second),
                    train.id, position, frame.cell, frame.mode);
    }
  }

  [[nodiscard]] bool is_intake_stalled() const {
    const Instant since = now() - kIntakeStalledAfter;  // First, as this thread can stall too.
    return log_->header().writer_seen.load() < since;
  }

  [[nodiscard]] ReadoutFault why_nothing_comes() const {
    if (!log_ || is_intake_stalled()) return {Reason::not_read_out};
    if (std::optional<ReadoutFault> fault = sorter_.unusable(read_through_)) return *fault;
    ReadoutFault fault{
        Reason::nothing_came, {}, jungfrau::packets_per_frame(detector_.shape) * frames_};
    if (read_through_ - heard_ > 2 * detector_.beat.period + kSilentAfter) {
      fault.cause = fmt::format(
          "sends no packets to UDP port {} of {} (check that it runs, its cable, and "
          "detector.udp_host and udp_port)",
          fmt::join(settings_.ports, " or "), settings_.host);
    }
    return fault;
  }

  void publish() {
    ReadoutFault fault = why_nothing_comes();
    const std::scoped_lock lock(mutex_);
    if_absent_ = std::move(fault);
    for (const Counter& counter : kCounters) {
      if (counter.warning != nullptr && sorter_.counts().*counter.count != counts_.*counter.count) {
        warned_[counter.warning] = now();
      }
    }
    counts_ = sorter_.counts();
    if (!stranger_.empty()) {
      warned_.erase(stranger_warning_);  // One at a time, however many addresses a flood has.
      stranger_warning_ = "it ignores packets from " + std::exchange(stranger_, {});
      warned_[stranger_warning_] = now();
    }
    if (!log_) return;
    if (is_intake_stalled()) warned_["its intake process is paused, or gets no CPU"] = now();
    intake_cpu_ = log_->header().cpu;
    has_priority_ = log_->header().has_priority;
    socket_bytes_ = log_->header().socket_bytes;
  }

  void warn(const std::string& warning) {
    const std::scoped_lock lock(mutex_);
    if (warned_.insert_or_assign(warning, now()).second) spdlog::warn("{}", warning);
  }

  const DetectorConfig detector_;
  const std::function<bool()> goes_on_;
  const IntakeSettings settings_;
  const OriginGuard guard_;
  Intake* intake_ = nullptr;
  const Demand* demand_ = nullptr;

  // The reader's.
  std::shared_ptr<PacketLog> log_;
  PacketLoans loans_;
  pid_t child_ = 0;
  std::uint64_t position_ = 0;
  std::deque<std::pair<Instant, std::uint64_t>> starts_;  // Of the records that the sorter uses.
  std::array<std::optional<std::uint32_t>, 2> drops_;     // By port.
  PacketSorter sorter_;
  unsigned overtaken_ = 0;  // Since it last read all.
  Instant heard_ = now();
  Instant read_through_ = heard_;  // Silence counts only this far.
  std::string stranger_;           // The last whose packets were ignored, until that is published.
  std::string stranger_warning_;
  unsigned frames_ = detector_.shape.frames;  // Of the last whole train.

  std::atomic<bool> has_backlog_ = true;
  std::mutex mutex_;  // Guards this group.
  std::vector<PacketSorter::Run> runs_;
  ReadoutFault if_absent_;
  PacketCounts counts_;
  Duration intake_cpu_{};
  bool has_priority_ = false;
  std::size_t socket_bytes_ = 0;
  std::map<std::string, Instant> warned_;

  std::jthread reader_;
};

}  // namespace

std::unique_ptr<Source> open_udp_source(const Config& config, unsigned module,
                                        std::function<bool()> goes_on) {
  return std::make_unique<UdpSource>(config, module, std::move(goes_on));
}

}  // namespace trainline
