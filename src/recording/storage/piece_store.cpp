#include "storage/piece_store.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

namespace trainline {

void PieceStore::store(Piece piece, Done done) {
  if (!ration_(piece.info)) {
    // The disk has not failed, so the node is not stalled. As for a write, `done` comes later.
    last_failure_ = "its disk is full";
    host_.offload(
        Host::Pool::write, [] {},
        [done = std::move(done)](const std::exception_ptr& /*error*/) { done(false); });
    return;
  }
  unwritten_bytes_ += piece.info.digest.size;
  const FileKey key = file_of(piece.info.key);
  File& file = busy_[key];
  file.waiting.pieces.push_back(std::move(piece));
  file.waiting.done.push_back(std::move(done));
  file.waiting.since.push_back(host_.now());
  write_next(key);
}

void PieceStore::withdraw(const PieceKey& key) {
  const auto file = busy_.find(file_of(key));
  if (file == busy_.end()) return;
  auto& [pieces, dones, since] = file->second.waiting;
  const auto piece = std::ranges::find(pieces, key, [](const Piece& it) { return it.info.key; });
  if (piece == pieces.end()) return;
  const auto waiter = dones.begin() + (piece - pieces.begin());
  const Done done = std::move(*waiter);
  unwritten_bytes_ -= piece->info.digest.size;
  dones.erase(waiter);
  since.erase(since.begin() + (piece - pieces.begin()));
  pieces.erase(piece);
  if (pieces.empty()) write_next(file->first);
  done(false);
}

void PieceStore::withdraw_trial() {
  std::vector<PieceKey> spare;
  for (const auto& [key, file] : busy_) {
    for (const Piece& piece : file.waiting.pieces) {
      if (piece.info.key.attempt == kTrialAttempt && is_of_train(key.part)) {
        spare.push_back(piece.info.key);
      }
    }
  }
  for (const PieceKey& key : spare) withdraw(key);
}

void PieceStore::note_failure(const std::exception_ptr& error, bool of_new_trains) {
  try {
    std::rethrow_exception(error);
  } catch (const Unrecognised& cause) {
    last_failure_ = cause.what();
  } catch (const std::system_error& cause) {
    if (of_new_trains || !is_refusal(cause.code())) failed_at_ = host_.now();
    last_failure_ = cause.what();
  } catch (const std::exception& cause) {
    failed_at_ = host_.now();
    last_failure_ = cause.what();
  }
}

bool PieceStore::is_writing(RangeKey range) const {
  const auto first = busy_.lower_bound({range, {}});
  return first != busy_.end() && first->first.range == range;
}

Duration PieceStore::backlog() const {
  const Instant now = host_.now();
  Instant oldest = now;
  for (const auto& [key, file] : busy_) {
    if (file.writing_since) oldest = std::min(oldest, file.oldest);
  }
  return now - oldest;
}

Duration PieceStore::standstill() const {
  Duration longest{};
  for (const auto& [key, file] : busy_) {
    if (file.writing_since) longest = std::max(longest, host_.now() - file.turn_since);
  }
  return longest;
}

// Returns how long it took.
Duration PieceStore::end_write(File& file) {
  const Instant began = std::exchange(file.writing_since, {}).value();
  for (auto& [key, other] : busy_) {
    if (other.writing_since >= began) other.turn_since = host_.now();
  }
  return host_.now() - began;
}

PieceStore::Batch PieceStore::take_batch(File& file) {
  auto& [pieces, dones, since] = file.waiting;
  std::ptrdiff_t count = 0;
  std::size_t bytes = 0;
  for (const Piece& piece : pieces) {
    bytes += piece.bytes.size();
    if (count != 0 && !file.limit.allows(bytes)) break;
    ++count;
  }
  const auto take = [count](auto& all) {
    std::vector taken(std::move_iterator(all.begin()), std::move_iterator(all.begin() + count));
    all.erase(all.begin(), all.begin() + count);
    return taken;
  };
  return {take(pieces), take(dones), take(since)};
}

void PieceStore::write_next(FileKey key) {
  File& file = busy_.at(key);
  if (file.writing_since) return;
  if (file.waiting.pieces.empty()) {
    busy_.erase(key);
    return;
  }
  file.writing_since = file.turn_since = host_.now();
  const auto batch = std::make_shared<Batch>(take_batch(file));
  file.oldest = batch->since.front();
  host_.offload(
      Host::Pool::write, [batch, shelf = &shelf_] { shelf->store(batch->pieces); },
      [this, batch, key](const std::exception_ptr& error) {
        std::size_t bytes = 0;
        for (const Piece& piece : batch->pieces) bytes += piece.bytes.size();
        File& written = busy_.at(key);
        const Duration time = end_write(written);
        if (error) {
          note_failure(error, !is_sealed_(key.range));
        } else {
          written_at_ = host_.now();
          written_bytes_ += bytes;
          written.limit.note_write(batch->pieces.size(), bytes, time);
        }
        for (const Piece& piece : batch->pieces) unwritten_bytes_ -= piece.info.digest.size;
        batch->pieces.clear();
        write_next(key);
        for (const Done& done : batch->done) done(!error);
      });
}

}  // namespace trainline
