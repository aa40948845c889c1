#include "outputs/outputs.h"

#include <gtest/gtest.h>

#include <numeric>

#include "store/memory_store.h"
#include "support/parquet_file.h"

namespace patchcensus {

TEST(Outputs, CutsAHugeBatchIntoPartsThatANodeCanAffordToSend) {
  constexpr size_t size = 1'000'001;
  std::vector<uint32_t> first(size);
  std::iota(first.begin(), first.end(), 0);
  const std::vector<uint32_t> ones(size, 1);
  const std::vector<uint32_t> twos(size, 2);
  const std::vector<uint64_t> ground(first.begin(), first.end());
  for (const uint64_t* sums : {ground.data(), static_cast<const uint64_t*>(nullptr)}) {
    const PatchBatch batch{7,           0,           size, first.data(), ones.data(),
                           twos.data(), ones.data(), sums, sums};
    MemoryStore store;
    const MapInfo map;
    const auto destinations = destinations_in(store, "job/", {{"patches", patch_schema({})}}, map);
    Outputs outputs(destinations);
    PatchRows rows({}, [&](const TableBatch& some) { return outputs.write("patches", some); });
    ASSERT_TRUE(rows.add(batch) && rows.flush());
    const auto table = destinations.at("patches").complete(outputs.finish()->at("patches")).value();

    std::string file = table.head;
    for (const OutputPart& part : table.parts) {
      EXPECT_LT(part.count, 400'000);
      file += table.read_part(store, part).value();
    }
    std::string expected = csv_header(patch_schema({}));
    for_all_patches(batch,
                    [&](std::span<const Patch> patches) { expected += csv_of(patches, {}); });
    EXPECT_TRUE(csv_of_parquet(file) == expected);
  }
}

TEST(Outputs, ATileMayLieMoreThanFourGibibytesIntoItsPart) {
  const RasterLayout layout{{0, 0, 16, 16}, least_block_side, ValueType::uint8, 255};
  RasterFragment fragment{.blocks = 1, .tiles = {{.size_bytes = 9}}};
  uint64_t far = (uint64_t{1} << 32) + 7;
  fragment.tiles[0].offset_bytes = far;
  OutputPart part = part_of(fragment);
  part.size_bytes = far + 9;
  const std::string opening = tiff_frame(layout, {}, {part}).value().opening;
  Writer in_file;
  in_file.fixed(opening.size() + far);
  EXPECT_NE(opening.find(in_file.take()), std::string::npos);
}

TEST(Outputs, ARasterThatLacksABlockOrHasOneTwiceIsNeverCompleted) {
  const RasterLayout layout{{5, 5, 32, 16}, least_block_side, ValueType::uint8, 255};
  const OutputPart west = part_of(compress_uniform({5, 5, 16, 16}, 0, layout));
  const OutputPart east = part_of(compress_uniform({21, 5, 16, 16}, 1, layout));
  EXPECT_TRUE(tiff_frame(layout, {}, {east, west}));
  EXPECT_FALSE(tiff_frame(layout, {}, {west}));
  EXPECT_FALSE(tiff_frame(layout, {}, {west, west}));
  EXPECT_FALSE(tiff_frame(layout, {}, {west, east, east}));
}

TEST(Outputs, OnlyABlockOfTheNoDataValueIsLeftOut) {
  const Rect block{0, 0, 10, 10};
  const auto tiles_of_all = [&](float value, double no_value) {
    const RasterLayout layout{block, least_block_side, ValueType::float32, no_value};
    return compress_canvas(Canvas<float>{block, std::vector(100, value)}, layout).tiles.size();
  };
  EXPECT_EQ(tiles_of_all(0, NAN), 1);
  EXPECT_EQ(tiles_of_all(NAN, NAN), 0);
  EXPECT_EQ(tiles_of_all(0, 0), 0);
}

}  // namespace patchcensus
