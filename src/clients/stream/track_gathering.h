#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/pending.h"
#include "client/session.h"
#include "stream/train_renderer.h"

namespace trainline {

// Gets what one track has for some trains of its run, from storage, as their verdicts come.
class TrackGathering {
 public:
  // A detector's, or null while its constants load. It throws ClientError if there will be none.
  using FindRenderer = std::function<std::shared_ptr<TrainRenderer>(const Run& track)>;
  struct Tools {
    Session& session;
    ArrayPool& arrays;  // It must outlive the host's workers.
    unsigned threads = 1;
    FindRenderer renderer;
  };
  using Sources = std::map<TrainId, StreamedSource>;

  // It leaves out the trains for which the track is not due.
  TrackGathering(const Tools& tools, const Run& track, const std::vector<TrainId>& trains);

  // Call after every event. True once all trains are there, or known to be missing.
  bool advance();
  // Those that are still awaited count as missing.
  Sources take();

 private:
  using Decode = std::function<void(const std::vector<Bytes>& pieces, Sources& into)>;

  bool begin_next(const Run& track);
  void ask(const Run& track, const Verdict& verdict, const std::vector<LedgerRow>& rows);
  [[nodiscard]] Decode decoder_of(const Run& track, const std::vector<LedgerRow>& rows) const;
  void miss(TrainId train, std::string why);

  const Tools& tools_;
  RunId track_;
  std::string name_;
  std::vector<TrainId> awaited_;  // Rising.
  Sources found_;
  std::uint32_t ledger_range_ = 0;
  Pending<std::optional<LedgerBlock>> ledger_;  // Of a range whose verdicts have left the catalog.
  std::vector<TrainId> asked_;                  // Those of one verdict.
  Pending<Sources> answer_;
};

}  // namespace trainline
