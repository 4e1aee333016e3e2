#include "dectris/stream_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "dectris/cbor_items.h"
#include "dectris/stream_writer.h"
#include "processing/plain/plain_codec.h"

namespace trainline::dectris {
namespace {

using testing::HasSubstr;

constexpr Shape kShape{1, 1, 6, 10, GainStages::none, PixelType::uint16, true, Compression::bslz4};

SeriesStart announcement() {
  return {{"A", 10, {"threshold_1"}, 1000, {{0, 1, 2, 3, 4}, {0, 5, 0, 1, 10}}, "CdTe"},
          Geometry{125, 1, 0.0625, 0.5, {{.corner = {4.5, 3}}}}};
}

std::string image_of(const Shape& shape) {
  const Bytes chunk = encode_plain(shape, std::vector<std::byte>(shape.frame_bytes()));
  return StreamWriter(shape, announcement(), {}, 1s).image(7, {&chunk, 1});
}

Parsed parse(std::string_view message, const Shape& shape = kShape) {
  return parse_message(Bytes::copy_of(message), shape);
}

TEST(StreamParser, AStartGivesItsMaskAsRectanglesAndItsGeometry) {
  const Parsed parsed = parse(StreamWriter(kShape, announcement(), {}, 1s).start());
  EXPECT_EQ(parsed.flaw, "");
  const auto& start = std::get<SeriesStart>(parsed.message.value());
  EXPECT_EQ(start.series, announcement().series);
  EXPECT_EQ(start.geometry, announcement().geometry);
}

TEST(StreamParser, AnImagesChunkIsNotCopied) {
  const Bytes message = Bytes::copy_of(image_of(kShape));
  const auto image = std::get<SeriesImage>(parse_message(message, kShape).message.value());
  EXPECT_EQ(image.number, 7);
  EXPECT_EQ(image.channels.at(0).chunk.span().end(), message.span().end());
}

TEST(StreamParser, AnImageThatDoesNotFitKeepsItsNumberAndNamesTheKey) {
  const auto fault_of = [](std::string_view message, const Shape& shape) {
    const auto image = std::get<SeriesImage>(parse(message, shape).message.value());
    EXPECT_EQ(image.number, 7);
    EXPECT_TRUE(image.channels.empty());
    return image.fault;
  };
  std::string message = image_of(kShape);
  Shape other = kShape;
  std::swap(other.rows, other.cols);
  EXPECT_THAT(fault_of(message, other), HasSubstr("6 rows and 10 columns"));
  (other = kShape).pixel = PixelType::uint32;
  EXPECT_THAT(fault_of(message, other),
              HasSubstr("uint16 pixels, and detector.pixel is \"uint32\""));
  (other = kShape).frames = 2;
  EXPECT_THAT(fault_of(message, other), HasSubstr("1 channel, and detector.frames_per_train is 2"));
  message.replace(message.find("bslz4"), 5, "bszst");
  EXPECT_THAT(fault_of(message, kShape), HasSubstr("compression \"bszst\""));
}

TEST(StreamParser, NoPartOfAMessageIsTakenForOne) {
  const std::string message = image_of(kShape);
  for (std::size_t size = 0; size < message.size(); ++size) {
    const Parsed parsed = parse(message.substr(0, size));
    ASSERT_TRUE(!parsed.message && !parsed.flaw.empty()) << size;
  }
  EXPECT_THAT(parse(R"({"htype":"dheader-1.0"})").flaw, HasSubstr("format to cbor"));
}

TEST(CborItems, OpenListsAndHalfFloatsAreReadAndEndlessOnesAreNot) {
  using namespace std::string_literals;
  const std::string open = "\xbf\x61k\x9f\xf9\x3e\x00\x20\xf5\x7f\x61x\xff\xff\xff"s;
  const Item item = read_item(open).value();
  EXPECT_EQ(item["k"].at(0).real, 1.5);
  EXPECT_EQ(item["k"].at(1).real, -1);
  EXPECT_EQ(item["k"].items.size(), 4);
  EXPECT_FALSE(read_item(std::string(100'000, '\x81') + '\0'));
  for (const char kind : {'\x5b', '\x7b', '\x9b', '\xbb'}) {
    EXPECT_FALSE(read_item(kind + std::string(8, '\xff') + "ab"));
  }
}

}  // namespace
}  // namespace trainline::dectris
