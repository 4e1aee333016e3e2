#include "dectris/emulator.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cmath>
#include <random>
#include <thread>
#include <zmq.hpp>

#include "base/pixel_type.h"
#include "dectris/stream_writer.h"
#include "input/replay.h"
#include "processing/plain/plain_codec.h"

namespace trainline::dectris {
namespace {

constexpr std::chrono::milliseconds kAskIfStoppedEvery{50};
constexpr std::chrono::milliseconds kLingerIfStopped{1000};
constexpr std::size_t kMadeUpImages = 8;
constexpr unsigned kSpotsInHit = 40;
constexpr double kBackgroundPhotons = 0.05;

// ZeroMQ binds to numbers only.
std::string with_host_resolved(const std::string& address) {
  const std::size_t host = address.find("//") + 2;
  const std::size_t port = address.rfind(':') + 1;
  boost::asio::io_context context;
  const auto found = boost::asio::ip::tcp::resolver(context).resolve(
      boost::asio::ip::tcp::v4(), address.substr(host, port - 1 - host), address.substr(port));
  return fmt::format("tcp://{}:{}", found.begin()->endpoint().address().to_string(),
                     address.substr(port));
}

// A faint background, with spots in every other image. The first pixel has no count.
Bytes make_up_frame(const Shape& shape, std::uint64_t seed, bool has_spots) {
  std::mt19937_64 random(seed);
  std::poisson_distribution background(kBackgroundPhotons);
  Bytes frame = Bytes::allocate(shape.frame_bytes());
  with_pixel_type(shape.pixel, [&]<class Pixel>(Pixel) {
    const std::span pixels(reinterpret_cast<Pixel*>(frame.data()), shape.frame_pixels());
    for (Pixel& pixel : pixels) pixel = static_cast<Pixel>(background(random));
    for (unsigned spot = 0; has_spots && spot < kSpotsInHit; ++spot) {
      const std::size_t corner = random() % pixels.size();
      for (const std::size_t step : {0U, 1U, shape.cols, shape.cols + 1}) {
        pixels[(corner + step) % pixels.size()] = static_cast<Pixel>(20 + random() % 80);
      }
    }
    pixels.front() = no_value<Pixel>();
  });
  return frame;
}

// Each is compressed once, and then repeated.
class Images {
 public:
  Images(const DetectorConfig& detector, bool replay) : detector_(detector) {
    if (replay) replay_.emplace(detector, 0);
    chunks_.resize(replay_ ? replay_->trains() : kMadeUpImages);
  }

  const std::vector<Bytes>& chunks_of(std::uint64_t number) {
    const Shape& shape = detector_.shape;
    const std::size_t image = number % chunks_.size();
    for (unsigned channel = chunks_[image].size(); channel < shape.frames; ++channel) {
      const std::uint64_t seed = (detector_.seed * kMadeUpImages + image) * shape.frames + channel;
      chunks_[image].push_back(
          replay_ ? encode_plain(shape, replay_->held(TrainId{image}, channel))
                  : encode_plain(shape, make_up_frame(shape, seed, image % 2 == 0).span()));
    }
    return chunks_[image];
  }

 private:
  const DetectorConfig& detector_;
  std::optional<ReplayFrames> replay_;
  std::vector<std::vector<Bytes>> chunks_;
};

SeriesStart announce(const Shape& shape, const SeriesEmulation& emulation) {
  std::random_device random;
  ImageSeries series{.id = fmt::format("{:08X}{:08X}{:08X}", random(), random(), random()),
                     .images = emulation.images.value_or(0),
                     .sensor_material = "Si"};
  for (unsigned channel = 1; channel <= shape.frames; ++channel) {
    series.channels.push_back(fmt::format("threshold_{}", channel));
  }
  if (emulation.replay) return {series};  // Only its user knows where that was measured.
  series.masked = {{.rows = 1, .cols = 1}};
  return {series, Geometry{.distance_mm = 100,
                           .wavelength_angstrom = 1,
                           .pixel_mm = 0.075,
                           .sensor_mm = 0.45,
                           .modules = {{.corner = {shape.cols / 2.0, shape.rows / 2.0}}}}};
}

}  // namespace

SeriesSent emulate_series(const DetectorConfig& detector, const SeriesEmulation& emulation,
                          const std::function<bool()>& is_stopped) {
  Images images(detector, emulation.replay);
  zmq::context_t context;
  zmq::socket_t socket(context, zmq::socket_type::push);
  socket.set(zmq::sockopt::sndtimeo, static_cast<int>(kAskIfStoppedEvery.count()));
  try {
    socket.bind(with_host_resolved(detector.dectris_address));
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("cannot listen at {}: {}", detector.dectris_address, error.what()));
  }
  const auto send = [&](const std::string& message) {
    while (!socket.send(zmq::buffer(message))) {
      if (is_stopped()) return false;
    }
    return true;
  };

  const StreamWriter writer(detector.shape, announce(detector.shape, emulation),
                            std::chrono::system_clock::now(), detector.beat.period);
  SeriesSent sent;
  if (!send(writer.start())) return sent;
  std::mt19937_64 random(detector.seed);
  Instant due = std::chrono::steady_clock::now();
  for (std::uint64_t number = 0; number != emulation.images;
       ++number, due += detector.beat.period) {
    const std::string image = writer.image(number, images.chunks_of(number));
    for (Instant now; (now = std::chrono::steady_clock::now()) < due && !is_stopped();) {
      std::this_thread::sleep_for(std::min<Duration>(due - now, kAskIfStoppedEvery));
    }
    const bool is_withheld = std::bernoulli_distribution(emulation.lose)(random);
    if (is_stopped() || (!is_withheld && !send(image))) break;
    ++(is_withheld ? sent.withheld : sent.images);
  }
  send(writer.end());
  if (is_stopped()) socket.set(zmq::sockopt::linger, static_cast<int>(kLingerIfStopped.count()));
  return sent;
}

}  // namespace trainline::dectris
