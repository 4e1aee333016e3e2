#include "frontend/readout/series_intake.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "processing/plain/plain_codec.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 2ms;
constexpr Duration kLookBetweenRunsEvery = 10ms;
constexpr Duration kOvertakenFor = 500ms;
constexpr Duration kLongestSureWait = 100ms;
constexpr Duration kCatalogKnownWithin = 10s;
constexpr Duration kWarnOfStraysFor = 10s;
constexpr std::size_t kMostTakenAtOnce = 64;
constexpr std::size_t kMostSeries = 16;
// A series that ends further short of its announced length was ended on purpose. A number that is
// further beyond the last is no image's.
constexpr std::uint64_t kMostUnsent = 10'000;
constexpr std::uint64_t kLongestGap = 10'000'000;

// In the order in which the series names them.
FrameIntake::ReadTrain train_of(SeriesImage image, const ImageSeries& series) {
  using Outcome = FrameIntake::ReadTrain::Outcome;
  FrameIntake::ReadTrain train{.outcome = Outcome::whole};
  for (std::size_t at = 0; at < image.channels.size() && image.fault.empty(); ++at) {
    const std::string& name = series.channels.size() == image.channels.size()
                                  ? series.channels[at]
                                  : image.channels[at].name;
    const auto channel = std::ranges::find(image.channels, name, &SeriesImage::Channel::name);
    if (channel == image.channels.end()) {
      image.fault = fmt::format("sent an image without the channel {}", name);
    } else {
      train.frames.push_back({.words = channel->pixels, .chunk = channel->chunk});
    }
  }
  if (!image.fault.empty()) {
    return {.outcome = Outcome::failed, .fault = {Reason::wrong_readout, std::move(image.fault)}};
  }
  train.pattern.frames = train.frames.size();
  return train;
}

}  // namespace

SeriesIntake::SeriesIntake(const DetectorConfig& detector, const Catalog& catalog, Instant born)
    : detector_(detector), catalog_(catalog), born_(born), drained_at_(born) {}

std::vector<SeriesIntake::Placed> SeriesIntake::advance(Source& source, std::size_t room, Now now) {
  take_messages(source, now);
  for (const Run* run : armed_runs()) {
    if (run->settings.series) heard(run->settings.series->id).run = run->id;
  }
  find_offer();
  std::vector<Placed> placed;
  place(placed, room, now);
  find_progress();
  return placed;
}

Duration SeriesIntake::rest() const {
  if (can_take_more_) return {};
  return catalog_.open_runs(detector_.shape.detector).empty() && is_drained_ ? kLookBetweenRunsEvery
                                                                             : kLookEvery;
}

void SeriesIntake::take_messages(Source& source, Now now) {
  is_drained_ = false;
  std::size_t taken = 0;
  for (; taken < kMostTakenAtOnce && held_.size() <= detector_.slots(); ++taken) {
    std::optional<SeriesMessage> message = source.take_message();
    is_drained_ = !message;
    if (is_drained_) break;
    take(std::move(*message), now);
  }
  can_take_more_ = taken == kMostTakenAtOnce;
  if (is_drained_) drained_at_ = now.steady;
}

void SeriesIntake::take(SeriesMessage message, Now now) {
  const auto on_start = [&](SeriesStart& start) {
    // A detector is armed for one series at a time.
    for (Heard& other : series_) {
      if (other.start.series.id != start.series.id && !other.ended) other.ended = now.steady;
    }
    Heard& series = heard(start.series.id);
    series.start = std::move(start);
    series.is_seen_from_start = true;
  };
  const auto on_image = [&](SeriesImage& image) {
    Heard& series = heard(image.series);
    if (!series.first_image) {
      series.first_image = now;
      series.first_number = image.number;
      // Without its start, it may be a stray among the images of a series that was announced.
      series.is_seen_from_start |=
          image.number == 0 && std::ranges::none_of(series_, [](const Heard& it) {
            return it.is_seen_from_start && !it.ended;
          });
    }
    if (std::vector<std::string>& names = series.start.series.channels; names.empty()) {
      for (const SeriesImage::Channel& channel : image.channels) names.push_back(channel.name);
    }
    held_.push_back({std::move(image), now, now.steady - drained_at_ > kLongestSureWait});
  };
  const auto on_end = [&](const SeriesEnd& end) { heard(end.series).ended = now.steady; };
  std::visit(Overloaded{on_start, on_image, on_end}, message);
}

SeriesIntake::Heard& SeriesIntake::heard(const std::string& id) {
  const auto id_of = [](const Heard& it) -> const std::string& { return it.start.series.id; };
  if (const auto known = std::ranges::find(series_, id, id_of); known != series_.end())
    return *known;
  if (series_.size() >= kMostSeries) {
    // Strays go first, and the series of an open run last.
    series_.erase(std::ranges::min_element(series_, {}, [&](const Heard& it) {
      const bool is_needed =
          (it.run && catalog_.open_runs(detector_.shape.detector).contains(*it.run)) ||
          (offer_ && offer_->series.id == id_of(it));
      return std::pair(is_needed, it.is_seen_from_start && !it.ended);
    }));
  }
  return series_.emplace_back(Heard{.start = {.series = {.id = id}}});
}

const SeriesIntake::Heard* SeriesIntake::find(const std::string& id) const {
  const auto found =
      std::ranges::find_if(series_, [&](const Heard& it) { return it.start.series.id == id; });
  return found == series_.end() ? nullptr : &*found;
}

std::vector<const Run*> SeriesIntake::armed_runs() const {
  std::vector<const Run*> runs;
  for (const RunId id : catalog_.open_runs(detector_.shape.detector)) {
    const Run* run = catalog_.find(id);
    if (run->settings.is_armed() && run->settings.shape == detector_.shape) {
      runs.push_back(run);
    }
  }
  return runs;
}

void SeriesIntake::find_offer() {
  for (const Run* run : armed_runs()) {
    if (run->settings.series || run->end_cause != EndCause::none) continue;
    if (offer_ && offer_->run == run->id) return;
    const WallTime armed = run->settings.beat.trigger_of(run->first);
    for (const Heard& it : series_) {
      if (it.run || !it.is_seen_from_start || !it.first_image || it.first_image->hall < armed)
        continue;
      offer_ = {run->id, it.start.series, it.start.geometry};
      return;
    }
  }
  offer_.reset();
}

// Word of the run for a series that has just begun may be on its way. So may the whole catalog.
bool SeriesIntake::is_awaited(const Held& held, Instant now) const {
  if (offer_ && offer_->series.id == held.image.series) return true;
  if (catalog_.index() == 0 && now - born_ < kCatalogKnownWithin) return true;
  const Heard* series = find(held.image.series);
  return series != nullptr && !series->run && series->is_seen_from_start && series->first_image &&
         now - series->first_image->steady < detector_.buffer / 2;
}

void SeriesIntake::place(std::vector<Placed>& placed, std::size_t room, Now now) {
  const std::vector<const Run*> runs = armed_runs();
  for (auto next = held_.begin(); next != held_.end() && placed.size() < room;) {
    SeriesImage& image = next->image;
    const auto taker = std::ranges::find_if(runs, [&](const Run* it) {
      return it->settings.series && it->settings.series->id == image.series;
    });
    if (taker == runs.end() && is_awaited(*next, now.steady)) {
      if (runs.empty()) break;
      ++next;
      continue;
    }
    const Run* run = taker == runs.end() ? nullptr : *taker;
    if (run == nullptr && !runs.empty()) stray_at_ = now.steady;
    const std::uint64_t announced = run == nullptr ? 0 : run->settings.series.value().images;
    if (run != nullptr && (announced == 0 || image.number < announced) &&
        image.number <= (run->undecided - run->first) + kLongestGap &&
        run->contains(run->first + image.number)) {
      const TrainId id = run->first + image.number;
      Reach& reach = reaches_.try_emplace(run->id, Reach{run->first - 1}).first->second;
      if (id > reach.through) reach.beyond.try_emplace(id, now.steady);
      if (!reach.newest || id > reach.newest->train) reach.newest = {id, next->arrived.hall};
      placed.push_back({{run->id, id},
                        train_of(std::move(image), run->settings.series.value()),
                        next->arrived.hall,
                        next->is_time_doubtful});
      placed.back().train.train = id;
      placed.back().train.run = run->id;
    } else {
      keep_out(std::move(image));
    }
    next = held_.erase(next);
  }
}

void SeriesIntake::keep_out(SeriesImage image) {
  ++kept_out_;
  if (image.fault.empty()) sample_ = std::move(image);
}

void SeriesIntake::find_progress() {
  std::erase_if(reaches_, [&](const auto& it) {
    return !catalog_.open_runs(detector_.shape.detector).contains(it.first);
  });
  progress_.clear();
  for (const Run* run : armed_runs()) {
    RunProgress& progress = progress_[run->id];
    if (!run->settings.series) continue;
    const ImageSeries& series = *run->settings.series;
    Reach& reach = reaches_.try_emplace(run->id, Reach{run->first - 1}).first->second;
    const bool has_more =
        std::ranges::any_of(held_, [&](const Held& it) { return it.image.series == series.id; });
    // Time counts against a missing image only while there is nothing left to look at.
    const auto is_past = [&](Instant since) {
      return !has_more && drained_at_ - since > kOvertakenFor;
    };
    for (auto next = reach.beyond.begin(); next != reach.beyond.end();
         next = reach.beyond.erase(next)) {
      if (next->first != reach.through + 1 && !is_past(next->second) &&
          reach.beyond.size() <= kMostUnsent)
        break;
      reach.through = next->first;
    }
    progress.through = reach.through;
    const std::uint64_t seen = std::max(reach.through, run->newest_decided) + 1 - run->first;
    const std::uint64_t wanted =
        run->last ? std::min(series.images, *run->last + 1 - run->first) : series.images;
    const Heard* own = find(series.id);
    const bool has_ended = own != nullptr && own->ended && is_past(*own->ended);
    progress.has_left = reach.beyond.empty() &&
                        (has_ended || (series.images != 0 && seen >= series.images && !has_more));
    if (!progress.has_left) continue;
    progress.through =
        run->first + (wanted > seen && wanted - seen <= kMostUnsent ? wanted : seen) - 1;
  }
}

// Between runs there are no IDs, and the clock's stand in for them.
Sending SeriesIntake::sending(Now now) const {
  const std::vector<const Run*> runs = armed_runs();
  const Beat& beat = detector_.beat;
  if (runs.empty())
    return {.newest = {beat.train_at(now.hall), beat.trigger_of(beat.train_at(now.hall))}};
  const Run& run = *runs.back();
  const auto reach = reaches_.find(run.id);
  if (reach == reaches_.end() || !reach->second.newest) {
    return {.newest = {run.newest_decided, now.hall}, .silence = now.steady - born_};
  }
  const Anchor& newest = reach->second.newest.value();
  return {.newest = newest, .silence = is_drained_ && held_.empty() ? now.hall - newest.time : 0ns};
}

bool SeriesIntake::has_passed(TrainKey train) const {
  const auto found = progress_.find(train.run);
  return found != progress_.end() &&
         (found->second.has_left || train.train <= found->second.through);
}

ReadoutFault SeriesIntake::why_absent(TrainKey train) const {
  const Run* run = catalog_.find(train.run);
  const Heard* series =
      run != nullptr && run->settings.series ? find(run->settings.series->id) : nullptr;
  // An earlier life of this front-end may have had it.
  if (series == nullptr ||
      (!series->is_seen_from_start &&
       (!series->first_image || train.train - run->first < series->first_number))) {
    return {Reason::not_read_out};
  }
  return {Reason::nothing_came, "did not send the image"};
}

std::vector<std::string> SeriesIntake::warnings(Instant now) const {
  if (!stray_at_ || now - *stray_at_ > kWarnOfStraysFor) return {};
  return {
      "images are coming that are not of the run's series, and are kept out; a run takes the first "
      "series whose first image comes after `run start`"};
}

std::vector<ReadFrame> SeriesIntake::take_sample(unsigned frames) {
  std::vector<ReadFrame> sample;
  const std::optional<SeriesImage> image = std::exchange(sample_, {});
  if (!image) return sample;
  for (const SeriesImage::Channel& channel : image->channels | std::views::take(frames)) {
    const Bytes pixels =
        channel.chunk.empty() ? channel.pixels : Bytes::allocate(detector_.shape.frame_bytes());
    if (!channel.chunk.empty() &&
        !decode_plain(detector_.shape, channel.chunk.span(), pixels.span()))
      return {};
    sample.push_back({pixels});
  }
  return sample;
}

}  // namespace trainline
