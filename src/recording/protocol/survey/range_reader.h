#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/layout.h"
#include "protocol/survey/surveyor.h"
#include "protocol/transfer/piece_fetcher.h"

namespace trainline {

// Reads what storage holds, whichever nodes are down: for repair, for builders and for clients.
// Callbacks run on the node's thread, possibly before the call returns.
class RangeReader {
 public:
  using Pieces = std::map<Part, Piece>;

  RangeReader(Host& host, PieceReceiver& receiver, unsigned storage_nodes);

  // True if the message was for the reader. Give the others to the receiver.
  bool on_message(NodeId from, const Message& message);
  void on_link(NodeId peer, bool up);
  void on_tick();

  // The storage nodes that are linked, and have left no question unanswered.
  [[nodiscard]] StorageSet responsive();

  // Asks every linked storage node what it holds of the range.
  // A reader that names the trains that it needs is not held up by a slow node that it can spare.
  void survey(RangeKey range, bool audit, std::function<void(std::shared_ptr<Survey>)> done,
              std::vector<Verdict> needed = {});

  // Gets the wanted parts of a saved train, checked against its verdict, by copying them or by
  // rebuilding them from the others. Nothing if too little is left. Copies that turn out to be
  // missing or bad are struck from the survey.
  void gather(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
              std::vector<Part> wanted, std::function<void(std::optional<Pieces>)> done,
              PieceFetcher::Asker asker = nullptr);
  // Ends the asker's gathering with no call of `done`. False if it has all its pieces and goes on.
  bool cancel(PieceFetcher::Asker asker) { return fetcher_.cancel(asker); }

  // Small pieces that are gathered during the call of `ask` travel together (bundle.h).
  void bundle(const std::function<void()>& ask) { fetcher_.bundle(ask); }

  // As gather(), but it never rebuilds.
  void copy_parts(const std::shared_ptr<Survey>& survey, const Verdict& verdict,
                  std::vector<Part> wanted, std::function<void(std::optional<Pieces>)> done);
  // Has another storage node rebuild parts. The survey lists them, or nothing if it failed.
  void order(unsigned node, RebuildRequest request, Surveyor::Done done);

  // Gets a ledger block or constants from `nodes` or else any other, checked against the catalog's
  // digest.
  void copy(PieceKey key, Digest digest, StorageSet nodes,
            std::function<void(std::optional<Piece>)> done);

  // The verdicts so far of one range, from the catalog or else from storage.
  void ledger(const Run& run, std::uint32_t range,
              std::function<void(std::optional<LedgerBlock>)> done);
  // Likewise, the recorded devices' values.
  void readings(const Run& run, std::uint32_t range,
                std::function<void(std::optional<std::vector<Readings>>)> done);

 private:
  class Gathering;

  // This node itself if it can be, or else any responsive one.
  std::optional<unsigned> choose(StorageSet nodes);
  void pass_over(StorageSet silent);
  template <class T>
  void read_archived(const Run& run, std::uint32_t range, std::optional<T> (*decode)(const Bytes&),
                     std::function<void(std::optional<T>)> done);
  void copy_from(PieceKey key, Digest digest, StorageSet likely, StorageSet untried,
                 std::function<void(std::optional<Piece>)> done);

  Host& host_;
  std::vector<Instant> passed_over_until_;  // By storage node.
  PieceFetcher fetcher_;
  Surveyor surveyor_;
};

}  // namespace trainline
