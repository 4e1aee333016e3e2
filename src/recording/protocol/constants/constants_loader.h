#pragma once

#include <map>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/constants/constants_cache.h"
#include "protocol/constants/constants_lender.h"
#include "protocol/mirror/dark_in_use.h"
#include "protocol/survey/range_reader.h"

namespace trainline {

// Loads the constants of the dark run in use, and of every run that is still open.
class ConstantsLoader {
 public:
  enum class Use : std::uint8_t {
    viewing,  // They come one at a time, and leave the link to the trains.
    saving,
  };

  // It always has those of `modules`, and others on demand. `cache` may be null.
  // Given the reader's `receiver`, it soon asks a second holder if the first is silent.
  ConstantsLoader(Host& host, const Catalog& catalog, RangeReader& reader, ConstantsCache* cache,
                  const Shape& shape, ModuleSet modules, const PieceReceiver* receiver = nullptr)
      : host_(host),
        catalog_(catalog),
        reader_(reader),
        receiver_(receiver),
        cache_(cache),
        shape_(shape),
        modules_(modules) {}

  // It loads these too, when it has nothing else to load, and lends what it has to storage.
  void keep_for_others(ModuleSet modules) { kept_ = modules; }
  [[nodiscard]] ConstantsLender& lender() { return lender_; }

  // `also` is one more dark run that is wanted.
  void on_tick(RunId also = {});
  [[nodiscard]] bool is_done() const;
  [[nodiscard]] std::size_t bytes() const;
  // The catalog's run numbers may mean other runs now.
  void forget_all() { sets_.clear(); }

  // By module. Null until it has those that it always has. The others may lack their bytes.
  [[nodiscard]] const std::vector<Piece>* find(RunId dark_run) const;
  // Sets out to load these too. They stay while any run is open, or for a minute.
  void demand(RunId dark_run, ModuleSet modules, Use use);
  // Storage did not give the module's constants when it was last asked.
  [[nodiscard]] bool has_failed(RunId dark_run, unsigned module) const;
  // The dark run in use, once its constants are loaded.
  [[nodiscard]] RunId newest_loaded() const { return find(in_use_) == nullptr ? RunId{} : in_use_; }
  void on_command(const Command& command) { choice_.on_command(command); }

 private:
  struct Fetch {
    PieceInfo wanted;
    unsigned node = 0;
    StorageSet unasked;  // Of its holders.
    Instant asked{};
  };
  struct Set {
    std::vector<Piece> modules;
    ModuleSet loaded;
    ModuleSet loading;
    ModuleSet failed;
    ModuleSet for_saving;
    ModuleSet for_viewing;
    Instant demanded_at{};
  };

  void load(const PieceInfo& wanted, StorageSet holders);
  void fetch(const PieceInfo& wanted, StorageSet holders);
  void finish(const PieceInfo& wanted, const std::optional<Bytes>& bytes);
  void load_next();
  void pass_over_silent_holders();
  void load_some(RunId id, Set& set, ModuleSet wanted, unsigned at_once);
  void drop_demanded(Set& set) const;
  [[nodiscard]] const Piece* loaded(const PieceKey& key) const;

  Host& host_;
  const Catalog& catalog_;
  RangeReader& reader_;
  const PieceReceiver* receiver_;
  ConstantsCache* cache_;
  Shape shape_;
  ModuleSet modules_;
  ModuleSet kept_;
  ConstantsLender lender_{host_, [this](const PieceKey& key) { return loaded(key); }};
  DarkInUse choice_{catalog_, shape_};
  std::map<RunId, Set> sets_;
  std::map<PieceKey, Fetch> fetches_;  // The latest for each.
  RunId in_use_{};
  unsigned turn_ = host_.self().index;  // Builders start at different modules.
  unsigned loading_ = 0;
  Instant resume_at_{};
  Instant resume_keeping_at_{};
};

}  // namespace trainline
