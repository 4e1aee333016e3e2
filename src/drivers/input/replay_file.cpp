#include "input/replay_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <cstring>
#include <functional>
#include <limits>
#include <map>
#include <numeric>
#include <optional>
#include <regex>
#include <stdexcept>

#include "base/check.h"
#include "base/pixel_type.h"
#include "input/hdf5_input.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using namespace hdf5_input;

// Wide values are converted about so many at a time.
constexpr std::size_t kPixelsAtOnce = 4 << 20;

std::string for_module(std::string pattern, unsigned module) {
  boost::replace_all(pattern, "{module}", std::to_string(module));
  boost::replace_all(pattern, "{module:02}", fmt::format("{:02}", module));
  return pattern;
}

// In order of name. A `*` in the file's name matches anything, unless a file has that very name.
std::vector<fs::path> files_matching(const fs::path& pattern) {
  std::vector<fs::path> found;
  std::error_code error;
  if (pattern.filename().string().find('*') != std::string::npos && !fs::exists(pattern, error)) {
    for (const auto& entry : fs::directory_iterator(pattern.parent_path(), error)) {
      if (fnmatch(pattern.filename().c_str(), entry.path().filename().c_str(), FNM_PERIOD) == 0) {
        found.push_back(entry.path());
      }
    }
  }
  std::ranges::sort(found);
  return found.empty() ? std::vector{pattern} : found;
}

void check_fits_memory(std::size_t images, const Shape& shape) {
  const std::size_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (images <= memory / 2 / shape.frame_bytes()) return;
  throw std::runtime_error(fmt::format(
      "replay keeps its {} images in memory, and they exceed half of this machine's {:.1f} GB",
      images, static_cast<double>(memory) / 1e9));
}

// Each image's train, from the `trainId` beside its dataset. Nothing unless every file has that.
std::optional<std::vector<std::uint64_t>> trains_of_images(const DetectorConfig& detector,
                                                           unsigned module) {
  const std::string name =
      fs::path(for_module(detector.replay_dataset, module)).replace_filename("trainId");
  std::vector<std::uint64_t> trains;
  for (const fs::path& path : files_matching(for_module(detector.replay_file, module))) {
    const bool has_them = about("detector.replay_file: " + path.string(), [&] {
      const Handle file = open_file(path);
      if (H5Lexists(*file, name.c_str(), H5P_DEFAULT) <= 0) return false;
      const Handle ids = open_dataset(*file, name);
      const std::vector<hsize_t> sizes = sizes_of(*ids);
      const std::size_t count = std::reduce(sizes.begin(), sizes.end(), 1UL, std::multiplies());
      check_fits_memory(count, detector.shape);
      trains.resize(trains.size() + count);
      if (count != 0) read_part(*ids, {}, 0, H5T_NATIVE_UINT64, &trains[trains.size() - count]);
      return true;
    });
    if (!has_them) return std::nullopt;
  }
  return trains;
}

std::map<std::uint64_t, std::size_t> images_by_train(const std::vector<std::uint64_t>& trains) {
  std::map<std::uint64_t, std::size_t> images;
  for (const std::uint64_t train : trains) ++images[train];
  return images;
}

std::vector<std::size_t> images_to_play(const DetectorConfig& detector, unsigned module,
                                        std::size_t images) {
  std::vector<std::size_t> played(images);
  std::iota(played.begin(), played.end(), 0);
  const auto own = trains_of_images(detector, module);
  if (!own || own->size() != images) return played;
  std::map<std::uint64_t, std::size_t> common = images_by_train(*own);
  for (unsigned other = 0; other < detector.shape.modules; ++other) {
    const auto trains = about("replay needs every module's files, to play their trains together",
                              [&] { return trains_of_images(detector, other); });
    if (!trains) continue;
    auto theirs = images_by_train(*trains);
    std::erase_if(common, [&](const auto& it) { return theirs[it.first] != it.second; });
  }
  std::erase_if(played, [&](std::size_t image) { return !common.contains((*own)[image]); });
  return played;
}

std::string type_name(hid_t dataset) {
  const Handle type = own(H5Dget_type(dataset));
  const std::size_t bits = 8 * H5Tget_size(*type);
  switch (H5Tget_class(*type)) {
    case H5T_INTEGER:
      return fmt::format("{}int{}", H5Tget_sign(*type) == H5T_SGN_NONE ? "u" : "", bits);
    case H5T_FLOAT:
      return fmt::format("float{}", bits);
    default:
      return "non-numeric";
  }
}

// What was subtracted from the frames of a fetched `offset` run (docs/files.md).
class StoredOffsets {
 public:
  // Nothing unless these are such frames.
  static std::optional<StoredOffsets> of(hid_t frames, const Shape& shape) {
    const std::string name = name_of(frames);
    std::smatch match;
    if (type_name(frames) != "int16" ||
        H5Aexists_by_name(frames, "/", "trainline_format", H5P_DEFAULT) <= 0 ||
        !std::regex_match(name, match, std::regex(R"((.*/(\d{1,2})CH0:xtdf/image/)data)"))) {
      return std::nullopt;
    }
    StoredOffsets found;
    found.module_ = std::stoul(match[2]);
    const std::string rows = match.str(1) + "offsetRow";  // Only a run with its own pulses has it.
    const Handle positions = open_dataset(
        frames, H5Lexists(frames, rows.c_str(), H5P_DEFAULT) > 0 ? rows : match.str(1) + "pulseId");
    if (sizes_of(*positions) != std::vector{sizes_of(frames).front()}) {
      throw std::runtime_error("it has not one pulseId for each image");
    }
    found.positions_.resize(sizes_of(*positions).front());
    read_part(*positions, {}, 0, H5T_NATIVE_UINT16, found.positions_.data());
    const fs::path path = file_of(frames).parent_path() / "calibration/offset.h5";
    found.subject_ = fmt::format(
        "it is from an offset run, and needs the offsets that `trainline fetch` writes to {}",
        path.string());
    about(found.subject_, [&] {
      found.offsets_ = open_dataset(*open_file(path), "/offset");
      const std::vector<hsize_t> sizes = sizes_of(*found.offsets_);
      if (sizes.size() != 3 + shape.planes() || sizes[0] <= found.module_ ||
          sizes[sizes.size() - 2] != shape.rows || sizes.back() != shape.cols) {
        throw std::runtime_error("they are of another detector");
      }
    });
    return found;
  }

  void add_to(std::size_t image, std::span<double> values) const {
    std::vector<std::uint16_t> offsets(values.size());
    about(subject_, [&] {
      read_part(*offsets_, {module_, positions_[image]}, 1, H5T_NATIVE_UINT16, offsets.data());
    });
    for (std::size_t i = 0; i < values.size(); ++i) {
      values[i] = static_cast<std::uint16_t>(static_cast<int>(values[i]) + offsets[i]);
    }
  }

 private:
  Handle offsets_;
  std::string subject_;
  hsize_t module_ = 0;
  std::vector<std::uint16_t> positions_;  // Each image's position in its train.
};

}  // namespace

class ReplayFiles::Dataset {
 public:
  Dataset(const fs::path& path, const std::string& name, const Shape& shape)
      : shape_(shape),
        subject_(fmt::format("detector.replay_dataset: \"{}\" in {}", name, path.string())) {
    const Handle file =
        about("detector.replay_file: " + path.string(), [&] { return open_file(path); });
    about(subject_, [&] {
      dataset_ = open_dataset(*file, name);
      type_ = type_name(*dataset_);
      if (type_.find("int") == std::string::npos &&
          (!type_.starts_with("float") || shape.pixel != PixelType::float32)) {
        throw std::runtime_error(
            fmt::format("its type is {}, but pixels must be integers{}", type_,
                        type_.starts_with("float") ? " unless detector.pixel is \"float32\"" : ""));
      }
      count_images();
      check_complete(*dataset_);
      if (images_ > 0 && shape.pixel == PixelType::uint16)
        offsets_ = StoredOffsets::of(*dataset_, shape);
    });
  }

  [[nodiscard]] std::size_t images() const { return images_; }
  [[nodiscard]] const std::string& subject() const { return subject_; }

  // With no `out`, it only checks the values.
  void read(std::byte* out) const {
    about(subject_, [&] {
      if (type_ != name_of(shape_.pixel)) {
        return with_pixel_type(shape_.pixel, [&]<class Pixel>(Pixel) { convert<Pixel>(out); });
      }
      if (out == nullptr || images_ == 0) return;
      const Handle native = own(H5Tget_native_type(*own(H5Dget_type(*dataset_)), H5T_DIR_ASCEND));
      read_part(*dataset_, {}, 0, *native, out);
    });
  }

 private:
  // Axes of length 1 between the images and the rows, as in (images, 1, rows, cols), do no harm.
  void count_images() {
    const std::vector<hsize_t> sizes = sizes_of(*dataset_);
    const std::size_t rank = sizes.size();
    if (shape_.planes() == 2) {
      if (rank != 4 || sizes != std::vector<hsize_t>{sizes[0], 2, shape_.rows, shape_.cols}) {
        throw std::runtime_error(fmt::format(
            "its shape is ({}), but an AGIPD with gain stages calls for (images, 2, {}, {})",
            fmt::join(sizes, ", "), shape_.rows, shape_.cols));
      }
    } else if (rank < 2 || sizes[rank - 2] != shape_.rows || sizes[rank - 1] != shape_.cols ||
               (rank > 3 &&
                std::any_of(&sizes[1], &sizes[rank - 2], [](hsize_t size) { return size != 1; }))) {
      throw std::runtime_error(fmt::format(
          "its shape is ({}), but detector.rows and detector.cols call for (images, {}, {})",
          fmt::join(sizes, ", "), shape_.rows, shape_.cols));
    }
    is_one_image_ = rank == 2;
    images_ = is_one_image_ ? 1 : sizes[0];
    check_fits_memory(images_, shape_);
  }

  // What a counter of the dataset's type marks a pixel with that has no count.
  [[nodiscard]] double highest_of_type() const {
    if (type_.starts_with("float")) return std::numeric_limits<double>::infinity();
    const int bits = std::stoi(type_.substr(type_.find("int") + 3));
    return std::ldexp(1, type_.starts_with('u') ? bits : bits - 1) - 1;
  }

  template <class Pixel>
  void convert(std::byte* out) const {
    using Limits = std::numeric_limits<Pixel>;
    const double no_count = highest_of_type();
    const std::size_t pixels = shape_.frame_words();
    const std::size_t step = std::max<std::size_t>(1, kPixelsAtOnce / pixels);
    std::vector<double> values(std::min(step, images_) * pixels);
    for (std::size_t image = 0; image < images_; ++image) {
      if (image % step == 0) {
        read_part(*dataset_, is_one_image_ ? std::vector<hsize_t>{} : std::vector<hsize_t>{image},
                  std::min(step, images_ - image), H5T_NATIVE_DOUBLE, values.data());
      }
      const auto frame = std::span(values).subspan(image % step * pixels, pixels);
      if (offsets_) offsets_->add_to(image, frame);
      for (std::size_t i = 0; i < pixels; ++i) {
        if (shape_.counts_photons && frame[i] == no_count) frame[i] = Limits::max();
        if (Limits::is_integer && (frame[i] < Limits::lowest() || frame[i] > Limits::max())) {
          throw std::runtime_error(
              fmt::format("its {} value {:.0f} (image {}, row {}, column {}) does not fit a pixel, "
                          "which holds {} to {}; see detector.pixel",
                          type_, frame[i], image, i / shape_.cols, i % shape_.cols,
                          +Limits::lowest(), +Limits::max()));
        }
        const auto pixel = static_cast<Pixel>(frame[i]);
        if (out != nullptr)
          std::memcpy(out + sizeof pixel * (image * pixels + i), &pixel, sizeof pixel);
      }
    }
  }

  Shape shape_;
  std::string subject_;
  Handle dataset_;
  std::string type_;
  bool is_one_image_ = false;
  std::size_t images_ = 0;
  std::optional<StoredOffsets> offsets_;
};

ReplayFiles::ReplayFiles(const DetectorConfig& detector, unsigned module) : shape_(detector.shape) {
  for (const fs::path& path : files_matching(for_module(detector.replay_file, module))) {
    images_ +=
        datasets_.emplace_back(path, for_module(detector.replay_dataset, module), shape_).images();
  }
  about(datasets_.back().subject(), [this] {
    if (images_ == 0) throw std::runtime_error("it has no images");
    check_fits_memory(images_, shape_);
  });
  played_ = images_to_play(detector, module, images_);
  if (played_.empty()) {
    throw std::runtime_error(datasets_.back().subject() + ": none of its trains has every module");
  }
}

ReplayFiles::~ReplayFiles() = default;

void ReplayFiles::read(std::span<std::byte> images) const {
  check(images.size() == images_ * shape_.frame_bytes(), "the buffer fits the images");
  for (const Dataset& dataset : datasets_) {
    dataset.read(images.data());
    images = images.subspan(dataset.images() * shape_.frame_bytes());
  }
}

void ReplayFiles::check_values() const {
  for (const Dataset& dataset : datasets_) dataset.read(nullptr);
}

}  // namespace trainline
