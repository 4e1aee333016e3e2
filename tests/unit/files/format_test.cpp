#include "base/crc.h"
#include "files/store/records.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class FormatTest : public ShelfTest {
 protected:
  static void put(std::string& file, std::size_t at, std::uint32_t word) {
    file.replace(kLogStart + at, sizeof word, reinterpret_cast<const char*>(&word), sizeof word);
  }
  static std::uint32_t crc_of(const std::string& file, std::size_t at, std::size_t size) {
    return crc32c(std::as_bytes(std::span(file)).subspan(kLogStart + at, size));
  }
  // Its first header gets the checksum that fits it.
  void replace_log(std::string file) {
    put(file, 66, crc_of(file, 0, 66));
    overwrite(log, file);
    restart();
  }
};

TEST_F(FormatTest, AllThatIsKnownOfAPieceOutlastsRestartsAndSealing) {
  Piece piece = parity_piece(10, noise(300'000, 1), 127);
  piece.info.modules = ModuleSet::first(128) - ModuleSet::only(100);
  piece.info.parity_is_copy = true;
  piece.info.triggered_at = WallTime{123'456'789ns};
  for (unsigned module = 0; module < ModuleSet::kCapacity; ++module) {
    piece.info.out_of_step[module] = {UINT64_MAX - module, Duration::max()};
  }
  store(piece);
  restart();
  expect_holds({piece});
  shelf->seal(kParity, keys_of({piece}), std::nullopt);
  restart();
  expect_holds({piece});
  expect_clean(State::sealed, kParity);
}

TEST_F(FormatTest, ABlocksHeaderMayFillManyPages) {
  constexpr std::uint32_t kTrains = 4096;
  const Piece one = module_piece(1);
  const PieceIndex its = read_piece_index(one.bytes.span(), one.bytes.size()).value();
  PieceIndex index;
  std::string bytes;
  FileContents contents{{.shape = kTiny}};
  for (std::uint32_t offset = 0; offset < kTrains; ++offset) {
    for (const Chunk& chunk : its.chunks) {
      index.chunks.emplace_back(chunk).train = offset;
      bytes += one.bytes.text().substr(chunk.offset, chunk.size);
    }
    contents.trains.push_back(TrainId{1 + offset});
  }
  Piece block{one.info, Bytes::copy_of(bytes.append(encode_index(index).text()))};
  block.info.digest = digest_of(block.bytes);
  block.info.block = {kTrains, {kTrains, {kTiny.frames, WallTime{1s}, TimeQuality::measured}}};
  contents.stretches = {{TrainId{1}, AttemptId{1}, {0, kTrains}}};
  store(block);
  restart();
  expect_holds({block});
  shelf->seal(kModule, keys_of({block}), contents);
  restart();
  expect_holds({block});
  expect_clean(State::sealed);
}

TEST_F(FormatTest, AnOpenFileOfFormat1IsAddedToAndSealed) {
  const std::vector pieces{module_piece(10), module_piece(11)};
  store(pieces[0]);
  std::string file = slurp(log);
  const std::size_t rest = file.find(pieces[0].bytes.text()) - kLogStart - kFixedHeaderBytes;
  file.erase(kLogStart + kFixedHeaderBytes, rest).append(rest, '\0');
  put(file, 8, 1);
  put(file, 58, 0);
  put(file, 62, 0);
  replace_log(file);
  store(pieces[1]);
  publish(pieces);
  restart();
  expect_holds(pieces);
  expect_clean(State::visible);
}

TEST_F(FormatTest, WhatALaterReleaseWroteIsNotTakenForDamage) {
  store(module_piece(10));
  std::string with_field = slurp(log);
  std::string with_version = with_field;
  with_field[kLogStart + kFixedHeaderBytes] = '\xff';
  put(with_field, 62, crc_of(with_field, kFixedHeaderBytes, 1));
  put(with_version, 8, kFileFormatVersion + 1);
  for (const std::string& file : {with_field, with_version}) {
    replace_log(file);
    const std::string before = slurp(log);
    EXPECT_THAT([&] { shelf->list(kRange, true); },
                ThrowsMessage<std::runtime_error>(HasSubstr("has file format")));
    EXPECT_TRUE(slurp(log) == before);
  }
}

}  // namespace
}  // namespace trainline::test
