#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/archive.h"
#include "base/beat.h"
#include "base/bytes.h"
#include "base/crc.h"
#include "base/ids.h"

namespace trainline {
namespace {

std::span<const std::byte> bytes_of(std::string_view text) {
  return std::as_bytes(std::span(text));
}

// Whether the kernel has been asked to give this buffer huge pages.
bool wants_huge_pages(const Bytes& bytes) {
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  std::ifstream maps("/proc/self/smaps");
  bool reached = false;
  for (std::string line; std::getline(maps, line);) {
    if (const std::size_t dash = line.find('-'); dash < line.find(' ')) {
      reached = address < std::stoull(line.substr(dash + 1), nullptr, 16);
    } else if (reached && line.starts_with("VmFlags:")) {
      return line.find(" hg") != std::string::npos;
    }
  }
  return false;
}

TEST(Crc, GivesTheStandardCheckValue) { EXPECT_EQ(crc32c(bytes_of("123456789")), 0xe3069283U); }

TEST(Crc, ContinuesOverMoreBytes) {
  EXPECT_EQ(crc32c(bytes_of("6789"), crc32c(bytes_of("12345"))), 0xe3069283U);
  EXPECT_EQ(crc32c({}, 7), 7U);
}

TEST(Crc, OfTwoStretchesFollowsFromThoseOfEach) {
  std::string text(100'000, ' ');
  for (std::size_t i = 0; i < text.size(); ++i) text[i] = static_cast<char>(i * i / 7);
  const auto all = bytes_of(text);
  for (const std::size_t cut : {0, 1, 4096, 34'465, 99'999, 100'000}) {
    EXPECT_EQ(join_crc32c(crc32c(all.first(cut)), crc32c(all.subspan(cut)), all.size() - cut),
              crc32c(all));
  }
}

TEST(Bytes, ASliceKeepsItsBufferFromBeingRecycled) {
  const std::string text(1 << 20, 'a');
  const Bytes slice = Bytes::copy_of(text).slice(1000, 3);
  const Bytes other = Bytes::copy_of(std::string(text.size(), 'b'));
  trim_recycled_buffers();
  trim_recycled_buffers();
  EXPECT_EQ(slice.text(), "aaa");
}

TEST(Bytes, BuffersOfAPageOrMoreArePageAligned) {
  for (const std::size_t size : {4096, 5000, 40'000, 3'000'000}) {
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(Bytes::allocate(size).data()) % Bytes::kPage, 0U);
  }
}

TEST(Bytes, OnlyDirectIoGetsHugePagesForAFewMegabytesEvenWhenBuffersAreRecycled) {
  if (!std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) GTEST_SKIP();
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(wants_huge_pages(Bytes::allocate(3'000'000, Bytes::Use::direct_io)));
    EXPECT_FALSE(wants_huge_pages(Bytes::allocate(3'000'000)));
  }
  EXPECT_FALSE(wants_huge_pages(Bytes::allocate(500'000, Bytes::Use::direct_io)));
  EXPECT_TRUE(wants_huge_pages(Bytes::allocate(20'000'000)));
}

TEST(BytesDeathTest, ASliceMayNotLeaveItsBuffer) {
  const Bytes bytes = Bytes::allocate(8);
  EXPECT_DEATH((void)bytes.slice(4, 5), "inside its buffer");
  EXPECT_DEATH((void)bytes.slice(4, SIZE_MAX), "inside its buffer");
}

TEST(NodeNames, AreReadBackOnlyAsTheyAreWritten) {
  for (const NodeId node : {frontend_node(0), builder_node(39), NodeId{Role::device_server, 11}}) {
    EXPECT_EQ(parse_node_name(node_name(node)), node);
  }
  for (const char* name : {"", "builder", "builder-", "builder-07", "builder--1", "builder-1 ",
                           "client-1", "builder-99999999999"}) {
    EXPECT_EQ(parse_node_name(name), std::nullopt) << name;
  }
}

TEST(IndexSet, HoldsAllSixtyFourIndexes) {
  const IndexSet all = IndexSet::first(64);
  EXPECT_EQ(all.size(), 64U);
  EXPECT_FALSE(all.contains(64));
  EXPECT_THAT((all - IndexSet::first(62)).members(), testing::ElementsAre(62, 63));
}

TEST(Beat, ATrainBeginsExactlyAtItsTrigger) {
  const Beat beat{33'333'333ns};
  const TrainId train = beat.train_at(WallTime{1'800'000'000s});
  EXPECT_EQ(beat.train_at(beat.trigger_of(train)), train);
  EXPECT_EQ(beat.train_at(beat.trigger_of(train) - 1ns), train - 1);
}

struct Sample {
  std::uint16_t number = 0;
  std::vector<std::string> words;
  std::optional<bool> flag;
  bool operator==(const Sample&) const = default;
};

TEST(Archive, IsLittleEndianWithShortLengths) {
  EXPECT_EQ(to_archive(std::string("ab")), std::string("\2\0\0\0ab", 6));
  EXPECT_EQ(to_archive(std::uint16_t{0x0102}), "\2\1");
}

TEST(Archive, AcceptsExactlyOneValue) {
  const Sample sample{7, {"one", ""}, true};
  const std::string encoded = to_archive(sample);
  EXPECT_EQ(from_archive<Sample>(encoded), sample);
  EXPECT_EQ(from_archive<Sample>(encoded + "x"), std::nullopt);
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(from_archive<Sample>(encoded.substr(0, size)), std::nullopt) << size;
  }
}

TEST(Archive, RefusesALengthThatTheInputCannotFill) {
  EXPECT_EQ(from_archive<std::vector<std::uint64_t>>("\xff\xff\xff\xff"), std::nullopt);
}

}  // namespace
}  // namespace trainline
