#include <map>
#include <optional>

#include "device_protocol/values.h"
#include "epics/declaration.h"
#include "epics/pv_driver.h"
#include "epics/record.h"

namespace trainline::devices::epics {
namespace {

// A target whose processing outlasts this is underway.
constexpr Duration kPrompt = 200ms;
constexpr Duration kPollEvery = 20ms;

// Each property is one PV.
class Plain final : public PvDriver {
 public:
  Plain(Context& device, const std::vector<Declaration>& declarations) : PvDriver(device) {
    for (const Declaration& it : declarations) {
      Pv& pv = add(it.pv, it.property.type, it.property.name);
      if (it.property.access == Access::read_only) continue;
      links_.emplace(it.property.name, Link{it, pv, records_.emplace_back(device, pv)});
    }
    connect();
  }

  Progress write(std::string_view property, const Value& value) override {
    const Link& link = links_.find(property)->second;
    link.pv.check(value);
    link.record.check_fits(value);
    const Sample before = link.pv.read();
    if (!before.reached) throw Refusal(link.pv.name() + ' ' + before.fault);
    device().require_wanted();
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
  };
  struct Move {
    const Link* link;
    std::future<Receipt> receipt;
  };

  Progress put(const Link& link, const Value& value) {
    std::future<Receipt> receipt = link.pv.put_and_await(value);
    if (link.declared.property.access == Access::target &&
        receipt.wait_for(kPrompt) != std::future_status::ready && holds(link, value)) {
      device().abandon("a later command is underway instead");
      move_ = {&link, std::move(receipt)};
      poll(++moves_);
      refresh();
      return Progress::underway;
    }
    confirm(link.pv, link.pv.require(std::move(receipt), link.declared.timeout),
            link.declared.tolerance);
    link.record.confirm_enabled();
    return Progress::finished;
  }

  static bool holds(const Link& link, const Value& value) {
    try {
      confirm(link.pv, value, link.declared.tolerance);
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
  }

  void poll(std::uint64_t move) {
    device().after(kPollEvery, [this, move] {
      if (!move_ || move != moves_) return;
      if (move_->receipt.wait_for(0s) != std::future_status::ready) return poll(move);
      Move ended = *std::exchange(move_, std::nullopt);
      refresh();
      try {
        confirm(ended.link->pv, ended.link->pv.require(std::move(ended.receipt)),
                ended.link->declared.tolerance);
        device().finish();
      } catch (const std::runtime_error& error) {
        device().abandon(error.what());
      }
    });
  }

  std::list<Record> records_;
  std::map<std::string, Link, std::less<>> links_;  // Of the writable properties.
  std::optional<Move> move_;
  std::uint64_t moves_ = 0;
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
