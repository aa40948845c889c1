#include "packed/map_pictures.h"

#include <gmock/gmock.h>

#include "packed/overview.h"
#include "packed/shrink.h"
#include "packed/write_map.h"
#include "support/drawn_map.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;

Cells all_cells(const CellSource& source) {
  Cells cells;
  EXPECT_TRUE(source.read(source.info().rect(), cells));
  return cells;
}

std::vector<Code> codes_in(const Cells& cells, const Rect& rect) {
  std::vector<Code> codes;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      codes.push_back(cells.code_at(col, row));
    }
  }
  return codes;
}

TEST(Shrink, KeepsTheCommonestOfEachFourAndCoversOddEdges) {
  const Cells half = shrink(all_cells(DrawnMap::draw({"FFWFAB.",  //
                                                      "FWWWCBF",  //
                                                      "..WWAAF"})),
                            1);
  EXPECT_EQ(half.rect(), (Rect{0, 0, 4, 2}));
  EXPECT_THAT(codes_in(half, half.rect()),
              testing::ElementsAre('F', 'W', 'B', no_data, no_data, 'W', 'A', 'F'));
}

TEST(Shrink, NeverKeepsAClassThatAnotherOutnumbers) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 dice(seed);
    const auto side = [&] { return static_cast<int64_t>(1 + dice() % 40); };
    const Cells cells = all_cells(DrawnMap::random({side(), side()}, {1, 2, 3, no_data}, dice));
    const auto levels = static_cast<int>(1 + seed % 3);
    const Cells small = shrink(cells, levels);
    for (int64_t i = 0; i < small.rect().cols * small.rect().rows; ++i) {
      const auto [row, col] = std::div(i, small.rect().cols);
      const Rect square{col << levels, row << levels, 1 << levels, 1 << levels};
      const auto codes = codes_in(cells, intersect(square, cells.rect()));
      const auto kept = std::ranges::count(codes, small.code_at(col, row));
      for (const Code other : codes) ASSERT_GE(kept, std::ranges::count(codes, other)) << seed;
    }
  }
}

class Pictures : public testing::Test {
 protected:
  std::unique_ptr<MapPictures> import(const CellSource& source, const std::string& name) {
    EXPECT_TRUE(
        write_packed_map(source, {.store = *store, .folder = name, .with_overviews = true}, 2));
    return std::make_unique<MapPictures>(store, name, PackedMap::open(store, name).value());
  }

  // Wide enough for every kind of level, and with a pack that one code fills.
  static DrawnMap long_strip(uint64_t seed) {
    constexpr Shape shape{9 * pack_side + 77, 19};
    std::mt19937_64 dice(seed);
    std::vector<Code> codes(shape.cols * shape.rows);
    for (size_t i = 0; i < codes.size(); ++i) {
      const bool plain = i % shape.cols / pack_side == 2;
      codes[i] = plain ? 300 : std::array{-5, 0, 255, no_data}[dice() % 4];
    }
    return {shape, codes};
  }

  ScratchFolder folder;
  std::shared_ptr<Store> store = open_store({.location = folder.path()}).value();
};

TEST_F(Pictures, EveryLevelIsTheWholeMapShrunk) {
  const DrawnMap source = long_strip(1);
  const auto map = import(source, "a/");
  ASSERT_GT(map->top_level(), thumbnail_level(source.info().shape));
  for (int level = 0; level <= map->top_level(); ++level) {
    const Cells whole = shrink(all_cells(source), level);
    for (int64_t across = 0; across * picture_side < whole.rect().cols; ++across) {
      const Rect rect =
          intersect({across * picture_side, 0, picture_side, picture_side}, whole.rect());
      const Cells picture = map->draw(level, across, 0).value();
      ASSERT_EQ(picture.rect(), rect);
      ASSERT_EQ(codes_in(picture, rect), codes_in(whole, rect)) << level << ' ' << across;
    }
  }
}

TEST_F(Pictures, OutsideTheMapThereAreNone) {
  const auto map = import(*open_synthetic({.shape = {600, 100}}).value(), "a/");
  for (const auto& [level, across, down] :
       {std::array{-1, 0, 0}, {2, 0, 0}, {99, 0, 0}, {0, 2, 0}, {0, -1, 0}, {1, 0, 1}}) {
    EXPECT_EQ(map->draw(level, across, down).error().problem, Problem::not_found);
  }
}

TEST_F(Pictures, AnObjectThatIsMissingDamagedOrAnotherMapsIsNamed) {
  const auto map = import(long_strip(1), "a/");
  const auto other = import(long_strip(2), "b/");
  const auto view_of = [](const MapPictures& of) { return view_name(0, of.manifest().packs[0]); };
  for (const auto& [level, key, foreign] :
       {std::tuple{view_level, "a/" + view_of(*map), "b/" + view_of(*other)},
        {map->top_level(), "a/overview", "b/overview"}}) {
    std::string flipped = store->get(key).value();
    flipped[flipped.size() / 2] ^= 1;
    for (const std::string& bytes : {flipped, store->get(foreign).value(), std::string()}) {
      ASSERT_TRUE(bytes.empty() ? store->remove(key) : store->put(key, bytes));
      const Error error = map->draw(level, 0, 0).error();
      EXPECT_EQ(error.problem, Problem::damaged);
      EXPECT_THAT(error.message, HasSubstr(key));
    }
  }
}

}  // namespace
}  // namespace patchcensus
