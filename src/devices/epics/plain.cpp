#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <thread>

#include "device_protocol/values.h"
#include "epics/declaration.h"
#include "epics/pv_driver.h"
#include "epics/record.h"

namespace trainline::devices::epics {
namespace {

// A target whose processing outlasts this is underway, and so is any write that awaits a scan.
constexpr Duration kPrompt = 200ms;
constexpr Duration kPollEvery = 20ms;
constexpr Duration kFollowUpEvery = 100ms;

// Each property is one PV.
class Plain final : public PvDriver {
 public:
  Plain(Context& device, const std::vector<Declaration>& declarations) : PvDriver(device) {
    for (const Declaration& it : declarations) {
      const bool is_writable = it.property.access != Access::read_only;
      Pv& pv = add(it.pv, it.property.type, it.property.name, /*tells_each_value=*/is_writable);
      if (!is_writable) continue;
      Record& record = records_.emplace_back(device, pv, it.property.limits != Range{},
                                             it.property.access == Access::target);
      links_.emplace(it.property.name, Link{it, pv, record});
    }
    connect();
  }

  Progress write(std::string_view property, const Value& value) override {
    Link& link = links_.find(property)->second;
    link.record.check_fits(value);
    const std::optional<double> last_processed = link.record.last_processed();
    const Sample before = link.pv.read();
    if (!before.reached) throw Refusal(link.pv.name() + ' ' + before.fault);
    device().require_wanted();
    link.judged = value;
    link.is_refused = false;
    link.record.on_write(last_processed);
    try {
      return put(link, value);
    } catch (const PutFailed&) {
      // Unlike a plain write, this kind does not fail for an error in the record's processing.
      const Sample after = link.pv.read();
      if (type_of(after.value) == Type::unknown || to_text(after.value) != to_text(before.value))
        throw;
      throw Refusal(link.pv.name() + " rejected the write; is its DISP set?");
    }
  }

 private:
  struct Link {
    const Declaration& declared;
    Pv& pv;
    Record& record;
    Value judged;             // The last value that the PV held, or was sent.
    bool is_refused = false;  // A write of that would be.
  };
  struct Move {
    const Link* link;
    std::shared_future<Receipt> receipt;
  };

  Progress put(const Link& link, const Value& value) {
    unconfirmed_.erase(&link);
    const std::shared_future<Receipt> receipt = link.pv.put_and_await(value);
    const bool is_target = link.declared.property.access == Access::target;
    // A device has one command underway, and a setting does not take that place from a target.
    const bool waits =
        !is_target && move_ && move_->link->declared.property.access == Access::target;
    const Instant due =
        std::chrono::steady_clock::now() + (waits ? link.declared.timeout : kPrompt);
    if (is_target && receipt.wait_until(due) != std::future_status::ready && holds(link, value)) {
      return begin_move(link, receipt);
    }
    Value sent;
    try {
      sent = link.pv.require(receipt, link.declared.timeout);
    } catch (const Unconfirmed&) {
      follow_up(link, receipt);
      throw;
    }
    for (; !has_output(link, sent); std::this_thread::sleep_for(kPollEvery)) {
      if (std::chrono::steady_clock::now() < due) continue;
      if (!waits) return begin_move(link, receipt);
      follow_up(link, receipt);
      throw Unconfirmed(link.pv.name() + " was sent the value, but has yet to output it");
    }
    return Progress::finished;
  }

  Progress begin_move(const Link& link, const std::shared_future<Receipt>& receipt) {
    device().abandon("a later command is underway instead");
    if (move_ && move_->link != &link) follow_up(*move_->link, move_->receipt);
    move_ = {&link, receipt};
    poll(++moves_);
    refresh();
    return Progress::underway;
  }

  static bool has_output(const Link& link, const Value& sent) {
    confirm(link.pv, sent, link.declared.tolerance);
    return link.record.has_output(link.declared.tolerance);
  }

  // A write whose command has ended as unknown counts as reached if the IOC confirms it later.
  void follow_up(const Link& link, const std::shared_future<Receipt>& receipt) {
    unconfirmed_[&link] = receipt;
    if (!std::exchange(following_up_, true)) poll_unconfirmed();
  }

  void poll_unconfirmed() {
    device().after(kFollowUpEvery, [this] {
      std::erase_if(unconfirmed_, [this](const auto& entry) {
        const auto& [link, receipt] = entry;
        if (receipt.wait_for(0s) != std::future_status::ready) return false;
        try {
          if (!has_output(*link, link->pv.require(receipt))) return false;
          const std::string& property = link->declared.property.name;
          device().set_reached(property, device().value(property));
        } catch (const std::runtime_error&) {
          // It stays unknown.
        }
        return true;
      });
      following_up_ = !unconfirmed_.empty();
      if (following_up_) poll_unconfirmed();
    });
  }

  // The receipt, which tells how the field's type has rounded the value, is yet to come.
  static bool holds(const Link& link, const Value& value) {
    double rounding = 0;
    for (const double number : numbers_in(value)) {
      rounding = std::max(rounding, std::abs(number) * std::numeric_limits<float>::epsilon());
    }
    try {
      confirm(link.pv, value, link.declared.tolerance + rounding);
      return true;
    } catch (const Unconfirmed&) {
      return false;
    }
  }

  void refresh() override {
    const bool reached = show_health() != 0;
    if (move_ && !move_->link->pv.latest().reached) {
      device().abandon(move_->link->pv.name() + " went out of reach");
      move_.reset();
    }
    device().set_state(!reached ? State::error : move_ ? State::moving : State::on);
    for (auto& [name, link] : links_) judge_value(link);
  }

  // A PV can hold a value that the gateway would not write, and `settings save` must leave that
  // out.
  void judge_value(Link& link) {
    const Value value = link.pv.latest().trusted();
    if (type_of(value) == Type::unknown || !is_finite(value)) return;
    const bool was_refused = link.is_refused;
    if (value != link.judged) {
      try {
        link.record.check_fits(value);
        link.is_refused = false;
      } catch (const Refusal&) {
        if (!link.pv.read().reached) return;
        link.is_refused = true;
      }
      link.judged = value;
    }
    if (link.is_refused || was_refused) {
      device().set_reached(link.declared.property.name, link.is_refused ? Value{} : value);
    }
  }

  void poll(std::uint64_t move) {
    device().after(kPollEvery, [this, move] {
      if (!move_ || move != moves_) return;
      if (move_->receipt.wait_for(0s) != std::future_status::ready) return poll(move);
      std::string doubt;
      try {
        if (!has_output(*move_->link, move_->link->pv.require(move_->receipt))) return poll(move);
      } catch (const std::runtime_error& error) {
        doubt = error.what();
      }
      move_.reset();
      refresh();
      doubt.empty() ? device().finish() : device().abandon(doubt);
    });
  }

  std::list<Record> records_;
  std::map<std::string, Link, std::less<>> links_;  // Of the writable properties.
  std::optional<Move> move_;
  std::uint64_t moves_ = 0;
  std::map<const Link*, std::shared_future<Receipt>> unconfirmed_;  // Each link's last write only.
  bool following_up_ = false;
};

}  // namespace

Blueprint plain_class(Options& options) {
  const std::vector<Declaration> declarations = read_declarations(options.text("pvs", ""));
  Schema schema{.help = "EPICS process variables."};
  for (const Declaration& it : declarations) schema.properties.push_back(it.property);
  return {std::move(schema), [declarations](Context& device) {
            return std::make_unique<Plain>(device, declarations);
          }};
}

}  // namespace trainline::devices::epics
