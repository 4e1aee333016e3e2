#include <fmt/compile.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <iterator>
#include <memory>
#include <optional>
#include <utility>

#include "catalog/damage.h"
#include "catalog/trigger_time.h"
#include "catalog/unverified.h"
#include "cli/client_command.h"
#include "cli/run_text.h"
#include "cli/terminal.h"
#include "client/client.h"
#include "client/nodes/survival.h"
#include "client/runs/run_facts.h"
#include "client/runs/source_ledger.h"

namespace trainline::cli {
namespace {

ModuleSet missing_modules(const RunSettings& settings, const Verdict& verdict) {
  return ModuleSet::first(settings.shape.modules) - verdict.good();
}

// A shift has 432,000 rows, so these go straight into one buffer.
class RowPrinter {
 public:
  // With the run, rows also say what storage has lost of them since.
  RowPrinter(bool json, std::optional<Run> run, std::vector<SourceLedger> sources)
      : json_(json), run_(std::move(run)), sources_(std::move(sources)) {}

  void print(const RunSettings& settings, std::span<const Verdict> verdicts) {
    text_.clear();
    if (!json_ && !std::exchange(headed_, true)) {
      fmt::format_to(out(), kRow, "TRAIN", "TRIGGERED", "OUTCOME", "FRAMES", "DECIDED", "");
    }
    for (const Verdict& verdict : verdicts) {
      if (json_) {
        add_json(settings, verdict);
      } else {
        add_text(settings, verdict);
      }
    }
    print_now({text_.data(), text_.size()});
  }

 private:
  static constexpr std::string_view kRow = "{:<14} {:<23}  {:<8}  {:>6}  {:>9}{}\n";

  fmt::appender out() { return fmt::appender(text_); }

  [[nodiscard]] ModuleSet destroyed_of(const Verdict& verdict) const {
    return run_ ? destroyed_modules(*run_, verdict.train) : ModuleSet{};
  }

  void add_json(const RunSettings& settings, const Verdict& verdict) {
    const std::int64_t triggered = trigger_time(settings, verdict).time_since_epoch() / 1us;
    const std::int64_t decided = verdict.decided_at.time_since_epoch() / 1us;
    constexpr std::int64_t kSecond = 1'000'000;
    fmt::format_to(
        out(),
        FMT_COMPILE(R"({{"train_id":{},"outcome":"{}","missing_modules":[{}],"reason":{},)"
                    R"("frames":{},"triggered_at":{}.{:06},"decided_at":{}.{:06},"bytes":{}{}}})"
                    "\n"),
        raw(verdict.train), outcome_name(verdict),
        fmt::to_string(fmt::join(missing_modules(settings, verdict).members(), ",")),
        reason_json(verdict), verdict.saved() ? verdict.frames : 0, triggered / kSecond,
        triggered % kSecond, decided / kSecond, decided % kSecond, stored_bytes(verdict),
        lost_packets_json(verdict) + trigger_json(verdict) +
            (is_unverified(settings, verdict) ? R"(,"unverified":true)" : "") +
            destroyed_json(destroyed_of(verdict)) + nodes_json("more_on", verdict.more_on) +
            nodes_json("maybe_more_on", verdict.maybe_more_on) + sources_json(verdict.train));
  }

  [[nodiscard]] std::string sources_json(TrainId train) const {
    if (sources_.empty()) return {};
    nlohmann::ordered_json all;
    for (const SourceLedger& ledger : sources_) {
      const auto [outcome, reason] = ledger.row(train);
      all[ledger.source.name] = {{"outcome", outcome}, {"reason", nullptr}};
      if (!reason.empty()) all[ledger.source.name]["reason"] = reason;
    }
    return R"(,"sources":)" + all.dump();
  }

  static std::string destroyed_json(ModuleSet modules) {
    if (modules.empty()) return {};
    return fmt::format(R"(,"destroyed_modules":[{}])", fmt::join(modules.members(), ","));
  }

  static std::string trigger_json(const Verdict& verdict) {
    if (verdict.time_quality == TimeQuality::scheduled) return {};
    return fmt::format(R"(,"time_quality":"{}","out_of_step":[{}])", name_of(verdict.time_quality),
                       fmt::join((verdict.present() - verdict.good()).members(), ","));
  }

  static std::string lost_packets_json(const Verdict& verdict) {
    if (verdict.lost_packets.empty()) return {};
    nlohmann::json counts;
    for (const auto& [module, count] : verdict.lost_packets) counts[std::to_string(module)] = count;
    return R"(,"lost_packets":)" + counts.dump();
  }

  static std::string nodes_json(std::string_view key, StorageSet nodes) {
    if (nodes.empty()) return {};
    nlohmann::json names;
    for (const unsigned node : nodes.members()) names.push_back(node_name(storage_node(node)));
    return fmt::format(R"(,"{}":{})", key, names.dump());
  }

  std::string_view reason_json(const Verdict& verdict) {
    if (verdict.outcome == Outcome::complete) return "null";
    if (quoted_reason_.empty() || reason_ != std::pair(verdict.reason, verdict.detail)) {
      reason_ = {verdict.reason, verdict.detail};
      quoted_reason_ = nlohmann::json(reason_text(verdict))
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    }
    return quoted_reason_;
  }

  void add_text(const RunSettings& settings, const Verdict& verdict) {
    const WallTime triggered = trigger_time(settings, verdict);
    if (const WallTime second = std::chrono::floor<std::chrono::seconds>(triggered);
        second != second_) {
      second_ = second;
      second_text_ = local_time_text(second);
    }
    std::string note;
    if (verdict.outcome == Outcome::partial) {
      note = fmt::format("  lacks {};", index_list(missing_modules(settings, verdict)));
    }
    if (verdict.outcome != Outcome::complete) {
      note += fmt::format("{}{}", note.empty() ? "  " : " ", reason_text(verdict));
    }
    for (const auto& [module, count] : verdict.lost_packets) {
      note += fmt::format("; module {} lost {} packet{}", module, count, count == 1 ? "" : "s");
    }
    if (is_unverified(settings, verdict)) note += note.empty() ? "  unverified" : "; unverified";
    if (!verdict.more_on.empty()) note += "; more of it is on " + storage_names(verdict.more_on);
    if (!verdict.maybe_more_on.empty()) {
      note += "; more may be on " + storage_names(verdict.maybe_more_on);
    }
    if (const ModuleSet destroyed = destroyed_of(verdict); !destroyed.empty()) {
      note += fmt::format("{}storage has lost module{} {}", note.empty() ? "  " : "; ",
                          destroyed.size() == 1 ? "" : "s", index_list(destroyed));
    }
    for (const SourceLedger& ledger : sources_) {
      const std::string_view reason = ledger.row(verdict.train).reason;
      if (reason.empty()) continue;
      note += fmt::format("{}lacks {}: {}", note.empty() ? "  " : "; ", ledger.source.name, reason);
    }
    fmt::format_to(out(), kRow, raw(verdict.train),
                   fmt::format("{}.{:03}", second_text_, (triggered - second_) / 1ms),
                   outcome_name(verdict), verdict.saved() ? verdict.frames : 0,
                   fmt::format("{:+.3f} s", to_seconds(verdict.decided_at - triggered)), note);
  }

  bool json_;
  std::optional<Run> run_;
  std::vector<SourceLedger> sources_;
  bool headed_ = false;
  fmt::memory_buffer text_;
  std::pair<Reason, std::string> reason_;  // The last one printed, with its detail.
  std::string quoted_reason_;
  WallTime second_{};
  std::string second_text_;
};

Exit ledger(const Invocation& invocation, RunId run, bool follow) {
  ProgressBar bar;
  const Client client(invocation.config(), bar.watcher());
  std::optional<Run> known = follow ? std::nullopt : std::optional(client.summary(run).run);
  std::vector<SourceLedger> sources;
  if (known && known->settings.tracks != 0) sources = client.source_ledgers(run);
  RowPrinter printer(invocation.json, std::move(known), std::move(sources));
  client.ledger(run, follow, [&](const RunSettings& settings, std::span<const Verdict> verdicts) {
    printer.print(settings, verdicts);
  });
  if (invocation.json || follow) return Exit::done;
  if (const std::string text = survival_of_run(invocation.config(), run); !text.empty())
    print_now(text + "\n");
  return Exit::done;
}

const Registration kLedger([](Commands& commands) {
  const auto follow = std::make_shared<bool>(false);
  add_command_on_run(commands, "ledger", "Show what became of each train of a run",
                     [follow](const Invocation& invocation, RunId run) {
                       return ledger(invocation, run, *follow);
                     })
      .add_flag("-f,--follow", *follow, "Go on as trains are decided, until the run ends");
});

}  // namespace
}  // namespace trainline::cli
