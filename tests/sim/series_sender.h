#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "sim/detector.h"
#include "sources/source.h"

namespace trainline::sim {

inline constexpr TrainId kFirstImage{5000};

// A detector that keeps its messages until a front-end takes them.
class SeriesSender {
 public:
  explicit SeriesSender(const Shape& shape) : shape_(shape) {}

  void begin(const std::string& id, std::uint64_t images) {
    queue_.emplace_back(SeriesStart{{id, images}});
  }
  // Only the series "own" has the frames of the trains from kFirstImage on.
  void take(const std::string& id, std::uint64_t number) {
    SeriesImage image{id, number};
    for (unsigned position = 0; position < shape_.frames; ++position) {
      const Bytes pixels = Bytes::allocate(shape_.frame_bytes());
      true_frame(id == "own" ? kFirstImage + number : TrainId{1}, 0, position, false,
                 {reinterpret_cast<std::uint16_t*>(pixels.data()), shape_.frame_words()});
      image.channels.push_back({std::to_string(position), pixels});
    }
    queue_.emplace_back(std::move(image));
  }
  void end(const std::string& id) { queue_.emplace_back(SeriesEnd{id}); }

  class Socket final : public Source {
   public:
    explicit Socket(std::shared_ptr<SeriesSender> sender) : sender_(std::move(sender)) {}
    void start(Intake& /*intake*/, const Demand& /*demand*/) override {}
    std::optional<SeriesMessage> take_message() override {
      if (sender_->queue_.empty()) return std::nullopt;
      SeriesMessage next = std::move(sender_->queue_.front());
      sender_->queue_.pop_front();
      return next;
    }

   private:
    std::shared_ptr<SeriesSender> sender_;
  };

 private:
  Shape shape_;
  std::deque<SeriesMessage> queue_;
};

}  // namespace trainline::sim
