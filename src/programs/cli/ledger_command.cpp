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

ModuleSet missing_modules(const RunSettings& settings, const LedgerRow& row) {
  return ModuleSet::first(settings.shape.modules) - row.good();
}

// A shift has 432,000 rows, so these go straight into one buffer.
class RowPrinter {
 public:
  // With the run, rows also say what storage has lost of them since.
  RowPrinter(bool json, std::optional<Run> run, std::vector<SourceLedger> sources)
      : json_(json), run_(std::move(run)), sources_(std::move(sources)) {}

  void print(const RunSettings& settings, std::span<const LedgerRow> rows) {
    text_.clear();
    if (!json_ && !std::exchange(headed_, true)) {
      fmt::format_to(out(), kRow, "TRAIN", "TRIGGERED", "OUTCOME", "FRAMES", "DECIDED", "");
    }
    const auto add = [&](const LedgerRow& row) {
      json_ ? add_json(settings, row) : add_text(settings, row);
    };
    for (const LedgerRow& row : rows) {
      settings.required ? add(with_required(row, sources_)) : add(row);
    }
    print_now({text_.data(), text_.size()});
  }

 private:
  static constexpr std::string_view kRow = "{:<14} {:<23}  {:<8}  {:>6}  {:>9}{}\n";

  fmt::appender out() { return fmt::appender(text_); }

  [[nodiscard]] ModuleSet destroyed_of(const LedgerRow& row) const {
    return run_ ? destroyed_modules(*run_, row.train) : ModuleSet{};
  }

  void add_json(const RunSettings& settings, const LedgerRow& row) {
    const std::int64_t triggered = trigger_time(settings, row).time_since_epoch() / 1us;
    const std::int64_t decided = row.decided_at.time_since_epoch() / 1us;
    constexpr std::int64_t kSecond = 1'000'000;
    fmt::format_to(
        out(),
        FMT_COMPILE(R"({{"train_id":{},"outcome":"{}","missing_modules":[{}],"reason":{},)"
                    R"("frames":{},"triggered_at":{}.{:06},"decided_at":{}.{:06},"bytes":{}{}}})"
                    "\n"),
        raw(row.train), outcome_name(row),
        fmt::to_string(fmt::join(missing_modules(settings, row).members(), ",")), reason_json(row),
        row.saved() ? row.frames : 0, triggered / kSecond, triggered % kSecond, decided / kSecond,
        decided % kSecond, stored_bytes(row),
        lost_packets_json(row) + trigger_json(row) +
            (row.shed_frames == 0 ? "" : fmt::format(R"(,"shed_frames":{})", row.shed_frames)) +
            (is_unverified(settings, row) ? R"(,"unverified":true)" : "") +
            destroyed_json(destroyed_of(row)) + nodes_json("more_on", row.more_on) +
            nodes_json("maybe_more_on", row.maybe_more_on) + sources_json(row.train));
  }

  [[nodiscard]] std::string sources_json(TrainId train) const {
    if (sources_.empty()) return {};
    nlohmann::ordered_json all;
    for (const SourceLedger& ledger : sources_) {
      const auto [outcome, reason, missing] = ledger.row(train);
      all[ledger.name()] = {{"outcome", outcome}, {"reason", nullptr}};
      if (!reason.empty()) all[ledger.name()]["reason"] = reason;
      if (!missing.empty()) all[ledger.name()]["missing_modules"] = missing.members();
    }
    return R"(,"sources":)" + all.dump();
  }

  static std::string destroyed_json(ModuleSet modules) {
    if (modules.empty()) return {};
    return fmt::format(R"(,"destroyed_modules":[{}])", fmt::join(modules.members(), ","));
  }

  static std::string trigger_json(const LedgerRow& row) {
    if (row.time_quality == TimeQuality::scheduled) return {};
    return fmt::format(R"(,"time_quality":"{}","out_of_step":[{}])", name_of(row.time_quality),
                       fmt::join((row.present() - row.good()).members(), ","));
  }

  static std::string lost_packets_json(const LedgerRow& row) {
    if (row.lost_packets.empty()) return {};
    nlohmann::json counts;
    for (const auto& [module, count] : row.lost_packets) counts[std::to_string(module)] = count;
    return R"(,"lost_packets":)" + counts.dump();
  }

  static std::string nodes_json(std::string_view key, StorageSet nodes) {
    if (nodes.empty()) return {};
    nlohmann::json names;
    for (const unsigned node : nodes.members()) names.push_back(node_name(storage_node(node)));
    return fmt::format(R"(,"{}":{})", key, names.dump());
  }

  std::string_view reason_json(const LedgerRow& row) {
    if (row.outcome == Outcome::complete) return "null";
    if (quoted_reason_.empty() || reason_ != std::pair(row.reason, row.detail)) {
      reason_ = {row.reason, row.detail};
      quoted_reason_ = nlohmann::json(reason_text(row))
                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    }
    return quoted_reason_;
  }

  void add_text(const RunSettings& settings, const LedgerRow& row) {
    const WallTime triggered = trigger_time(settings, row);
    if (const WallTime second = std::chrono::floor<std::chrono::seconds>(triggered);
        second != second_) {
      second_ = second;
      second_text_ = local_time_text(second);
    }
    std::string note;
    if (row.outcome == Outcome::partial && row.reason != Reason::source_missing) {
      note = fmt::format("  lacks {};", index_list(missing_modules(settings, row)));
    }
    if (row.outcome != Outcome::complete) {
      note += fmt::format("{}{}", note.empty() ? "  " : " ", reason_text(row));
    }
    for (const auto& [module, count] : row.lost_packets) {
      note += fmt::format("; module {} lost {} packet{}", module, count, count == 1 ? "" : "s");
    }
    if (is_unverified(settings, row)) note += note.empty() ? "  unverified" : "; unverified";
    if (!row.more_on.empty()) note += "; more of it is on " + storage_names(row.more_on);
    if (!row.maybe_more_on.empty()) {
      note += "; more may be on " + storage_names(row.maybe_more_on);
    }
    if (const ModuleSet destroyed = destroyed_of(row); !destroyed.empty()) {
      note += fmt::format("{}storage has lost module{} {}", note.empty() ? "  " : "; ",
                          destroyed.size() == 1 ? "" : "s", index_list(destroyed));
    }
    for (const SourceLedger& ledger : sources_) {
      const auto [outcome, reason, missing] = ledger.row(row.train);
      if (reason.empty()) continue;
      note +=
          fmt::format("{}lacks {}{}: {}", note.empty() ? "  " : "; ",
                      missing.empty() ? "" : modules_text(missing) + " of ", ledger.name(), reason);
    }
    fmt::format_to(out(), kRow, raw(row.train),
                   fmt::format("{}.{:03}", second_text_, (triggered - second_) / 1ms),
                   outcome_name(row), row.saved() ? row.frames : 0,
                   fmt::format("{:+.3f} s", to_seconds(row.decided_at - triggered)), note);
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
  client.ledger(run, follow, [&](const RunSettings& settings, std::span<const LedgerRow> rows) {
    printer.print(settings, rows);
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
