#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "module_file.h"
#include "peer.h"

namespace trainline::peer {
namespace {

// Syncs on a thread of its own, so that writing goes on. One sync serves all fragments that wait.
class ModuleWriter {
 public:
  ModuleWriter(const Setup& setup, unsigned module)
      : frames_per_train_(setup.shape().frames),
        module_(module),
        file_(setup, module, ModuleFile::Mode::create),
        syncer_([this](const std::stop_token& stop) { keep_syncing(stop); }) {}

  void write(TrainId first_train, const Header& header, const std::byte* chunks) {
    const std::uint64_t row = (header.train - first_train) * frames_per_train_ + header.first_frame;
    for (unsigned i = 0; i < header.frames; ++i) {
      std::uint32_t size = 0;
      std::memcpy(&size, chunks, sizeof size);
      file_.write_chunk(row + i, {chunks + sizeof size, size});
      chunks += sizeof size + size;
    }
    frames_written_[header.train] += header.frames;
    if (frames_written_[header.train] < frames_per_train_) return;
    frames_written_.erase(header.train);
    file_.flush();
    const std::scoped_lock lock(mutex_);
    unsynced_.push_back(header.train);
    wake_.notify_one();
  }

 private:
  void keep_syncing(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (wake_.wait(lock, stop, [this] { return !unsynced_.empty(); })) {
      const std::vector<TrainId> trains = std::exchange(unsynced_, {});
      lock.unlock();
      file_.sync();
      const double now = to_seconds(std::chrono::system_clock::now());
      for (const TrainId train : trains) {
        report(fmt::format("saved {} {} {}", raw(train), module_, now));
      }
      lock.lock();
    }
  }

  unsigned frames_per_train_;
  unsigned module_;
  ModuleFile file_;
  std::map<TrainId, unsigned> frames_written_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::vector<TrainId> unsynced_;
  std::jthread syncer_;
};

bool stdin_closed() {
  pollfd input{STDIN_FILENO, 0, 0};
  return poll(&input, 1, 0) > 0;
}

}  // namespace

// It closes its files when stdin is closed and nothing more arrives.
void run_writer(const Setup& setup) {
  std::map<unsigned, ModuleWriter> modules;
  for (unsigned m = setup.index; m < setup.shape().modules; m += setup.config.hall.storage) {
    modules.try_emplace(m, setup, m);
  }
  zmq::context_t context;
  zmq::socket_t builders =
      bind_pull(context, setup.own_address(Role::storage), setup.messages_per_fragment());
  builders.set(zmq::sockopt::rcvtimeo, 200);
  const TrainId first_train = await_start();

  Header header;
  zmq::message_t chunks;
  while (!stdin_closed()) {
    while (receive(builders, header, chunks)) {
      modules.at(header.module).write(first_train, header, chunks.data<std::byte>());
    }
  }
}

}  // namespace trainline::peer
