#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "client/fetch/batch_fetch.h"
#include "files/layout/curve_table.h"

namespace trainline {

// Gets the I(q) of one range's trains. A train's is in the piece of its first module, which it
// reads from the fetched folder or the archive if it can, and otherwise from the hall.
class CurvesFetch {
 public:
  // It takes only the trains of the batch.
  CurvesFetch(FetchContext& context, const Manifest::Batch& batch, RangeKey range,
              LedgerBlock verdicts);

  [[nodiscard]] bool finished() const { return pieces_.empty(); }
  // Those of the next piece, once it has come.
  std::optional<CurveTable::Curves> next();
  // Empty unless a piece could not be had.
  [[nodiscard]] const std::string& loss() const { return loss_; }

 private:
  struct Wanted {
    const Verdict* verdict = nullptr;
    unsigned module = 0;
    std::map<std::uint32_t, TrainId> trains;  // By offset.
    bool has_tried_folders = false;
    Pending<std::optional<RangeReader::Pieces>> answer;
  };

  void ask(Wanted& wanted);
  bool ask_folders(Wanted& wanted);
  void give_up_or_retry();

  FetchContext& context_;
  Session& session_;
  RangeKey range_;
  LedgerBlock verdicts_;
  std::deque<Wanted> pieces_;
  Pending<std::shared_ptr<Survey>> survey_;
  Instant survey_at_{};
  unsigned failures_ = 0;
  std::string loss_;
};

// Names the trains whose curves may have been destroyed with a module that is not being fetched.
std::optional<std::string> destroyed_curves(const Run& run, const Manifest::Selection& selection);

}  // namespace trainline
