#include <tbb/parallel_for.h>

#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

using Layouts = RasterTest;
using Mosaics = RasterTest;
constexpr Code x = no_data;

Grid part_of(const Grid& grid, const Rect& rect) {
  Grid part;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    part.emplace_back(grid[row].begin() + rect.col, grid[row].begin() + rect.end_col());
  }
  return part;
}

std::string member(const std::string& name, const Rect& at) {
  return fmt::format(R"(<SimpleSource><SourceFilename relativeToVRT="1">{0}</SourceFilename>
      <SourceProperties RasterXSize="{3}" RasterYSize="{4}" DataType="Byte"/>
      <SrcRect xOff="0" yOff="0" xSize="{3}" ySize="{4}"/>
      <DstRect xOff="{1}" yOff="{2}" xSize="{3}" ySize="{4}"/></SimpleSource>)",
                     name, at.col, at.row, at.cols, at.rows);
}

std::string vrt(const Shape& shape, const std::string& members) {
  return fmt::format(R"(<VRTDataset rasterXSize="{}" rasterYSize="{}">
      <VRTRasterBand dataType="Byte" band="1">{}</VRTRasterBand></VRTDataset>)",
                     shape.cols, shape.rows, members);
}

TEST_F(Layouts, AnyRectangleReadsTheSameFromAnyLayoutInAnyOrder) {
  const Grid values = pattern(700, 2100);
  const std::vector<Rect> rects{{0, 2048, 700, 52}, {512, 1024, 188, 512}, {3, 1000, 300, 1099},
                                {699, 0, 1, 1},     {0, 0, 700, 1024},     {0, 0, 700, 2100}};
  for (Sample sample : std::vector<Sample>{
           {.options = {"TILED=YES", "COMPRESS=ZSTD"}},
           {.type = GDT_Int16, .options = {"TILED=YES"}},
           {.bands = 2, .options = {"TILED=YES", "INTERLEAVE=PIXEL"}},
           {.options = {"NBITS=3"}},
           {.options = {"BLOCKYSIZE=2100", "COMPRESS=LZW"}},
           {.options = {"BLOCKYSIZE=2100", "COMPRESS=DEFLATE"}},
           {.options = {"BLOCKYSIZE=13", "COMPRESS=DEFLATE"}},
           {.options = {"TILED=YES", "COMPRESS=DEFLATE", "PREDICTOR=2"}},
           {.type = GDT_Int16, .options = {"COMPRESS=DEFLATE", "ENDIANNESS=BIG"}},
           {.bands = 2, .options = {"COMPRESS=DEFLATE", "INTERLEAVE=PIXEL"}},
           {.bands = 2, .options = {"COMPRESS=DEFLATE", "INTERLEAVE=BAND"}},
           {.driver = "COG"},
           {.type = GDT_UInt16, .driver = "PNG"},
           {.driver = "HFA"},
       }) {
    sample.values = values;
    const auto source = opened(save(sample, "map"), {.band = 1});
    tbb::parallel_for(size_t{0}, rects.size(), [&](size_t i) {
      EXPECT_TRUE(codes_of(*source, rects[i]) == part_of(values, rects[i]))
          << sample.driver << " " << to_string(rects[i]);
    });
  }
}

TEST_F(Layouts, ChunksAreWholeBlocksAndStripsMakeBands) {
  const auto chunk_of = [&](std::vector<const char*> options) {
    return opened(save({.values = pattern(20'000, 32), .options = std::move(options)}))
        ->chunk_shape();
  };
  EXPECT_EQ(chunk_of({"TILED=YES", "BLOCKXSIZE=400", "BLOCKYSIZE=16"}), (Shape{800, 1024}));
  EXPECT_EQ(chunk_of({"BLOCKYSIZE=10"}), (Shape{20'000, 410}));
  const auto over_strips = save_text(vrt({20'000, 32}, member("map.tif", {0, 0, 20'000, 32})), "v");
  EXPECT_EQ(opened(over_strips)->chunk_shape(), (Shape{20'000, 410}));
}

TEST_F(Layouts, BlocksLeftOutOfASparseFileAreKnownWithoutReading) {
  Sample sample{.values = Grid(256, std::vector<Code>(512, 0)),
                .options = {"TILED=YES", "SPARSE_OK=YES"}};
  sample.values[0][300] = 1;
  EXPECT_EQ(opened(save(sample))->uniform_code({0, 0, 256, 256}), 0);
  sample.nodata = 0;
  EXPECT_EQ(opened(save(sample))->uniform_code({0, 0, 256, 256}), no_data);
  EXPECT_EQ(opened(save(sample))->uniform_code({0, 0, 257, 256}), std::nullopt);
  EXPECT_EQ(opened(save(sample), {.nodata = 1})->uniform_code({0, 0, 256, 256}), 0);
}

TEST_F(Mosaics, GapsAreNoDataEvenWhereZeroIsAClass) {
  save({.values = {{0, 1}}}, "a.tif");
  const auto source = opened(save_text(
      vrt({4, 3}, member("a.tif", {0, 0, 2, 1}) + member("a.tif", {1, 2, 2, 1})), "m.vrt"));
  EXPECT_EQ(codes_of(*source, {0, 0, 4, 3}), (Grid{{0, 1, x, x},  //
                                                   {x, x, x, x},
                                                   {x, 0, 1, x}}));
  EXPECT_EQ(source->uniform_code({2, 0, 2, 2}), no_data);
  EXPECT_EQ(source->uniform_code({2, 0, 2, 3}), std::nullopt);
}

TEST_F(Mosaics, GapsOfAMosaicWithinAMosaicAreNoDataToo) {
  save({.values = {{0, 1}}}, "a.tif");
  save_text(vrt({3, 2}, member("a.tif", {0, 0, 2, 1}) + member("a.tif", {1, 1, 2, 1})),
            "inner.vrt");
  const auto source = opened(save_text(
      vrt({4, 3}, member("inner.vrt", {1, 1, 3, 2}) + member("a.tif", {0, 2, 2, 1})), "m.vrt"));
  EXPECT_EQ(codes_of(*source, {0, 0, 4, 3}), (Grid{{x, x, x, x},  //
                                                   {x, 0, 1, x},
                                                   {0, 1, 0, 1}}));
  EXPECT_EQ(codes_of(*source, {2, 1, 2, 1}), (Grid{{1, x}}));
}

TEST_F(Mosaics, MembersAreShiftedLayeredAndChangedAsTheVrtSays) {
  save({.values = {{1, 9, 3, 4}}}, "a.tif");
  const auto source = [](int from, int to, int cols, const char* more) {
    return fmt::format(R"(<ComplexSource><SourceFilename relativeToVRT="1">a.tif</SourceFilename>
        <SrcRect xOff="{}" yOff="0" xSize="2" ySize="1"/>
        <DstRect xOff="{}" yOff="0" xSize="{}" ySize="1"/>{}</ComplexSource>)",
                       from, to, cols, more);
  };
  const auto row_of = [&](const std::string& members) {
    return codes_of(save_text(vrt({4, 1}, "<NoDataValue>9</NoDataValue>" + members), "m.vrt"))[0];
  };
  using Row = std::vector<Code>;
  const char* hide_9 = "<NODATA>9</NODATA>";
  EXPECT_EQ(row_of(source(2, -1, 2, "") + source(0, 2, 2, hide_9)), (Row{4, x, 1, x}));
  EXPECT_EQ(row_of(source(2, 0, 2, "") + source(0, 0, 2, hide_9)), (Row{1, 4, x, x}));
  EXPECT_EQ(row_of(source(2, 0, 2, "<NODATA>3</NODATA>")), (Row{x, 4, x, x}));
  EXPECT_EQ(row_of(source(2, 0, 2, "<ScaleRatio>2</ScaleRatio>")), (Row{6, 8, x, x}));
  EXPECT_EQ(row_of(source(2, 0, 4, "")), (Row{3, 3, 4, 4}));
  EXPECT_EQ(row_of(source(3, 0, 2, "")), (Row{4, x, x, x}));
}

// As when a tile has been replaced since the mosaic was built.
TEST_F(Mosaics, MemberSmallerThanItsPlaceIsAnErrorWhereGdalWouldMakeUpZeros) {
  save({.values = {{1, 2}}}, "a.tif");
  std::string too_wide = member("a.tif", {0, 0, 3, 1});
  EXPECT_THAT(trouble_with(save_text(vrt({2, 1}, too_wide), "stale.vrt")),
              IsError(Problem::bad_input, "had 3 x 1 cells"));
  // A VRT need not say how large its members were.
  const size_t note = too_wide.find("<SourceProperties");
  too_wide.erase(note, too_wide.find("/>", note) + 2 - note);
  const auto inner = save_text(vrt({3, 1}, too_wide), "inner.vrt");
  const auto outer = save_text(vrt({4, 1}, member("inner.vrt", {1, 0, 3, 1})), "outer.vrt");
  for (const std::string& path : {inner, outer}) {
    EXPECT_THAT(trouble_with(path), IsError(Problem::bad_input, "a.tif is smaller"));
  }
  EXPECT_EQ(codes_of(inner, {.nodata = 0}), (Grid{{1, 2, x}}));
  EXPECT_EQ(codes_of(save_text(vrt({2, 1}, too_wide), "cut.vrt")), (Grid{{1, 2}}));
}

TEST_F(Mosaics, MosaicThatNamesItselfIsAnError) {
  EXPECT_THAT(trouble_with(save_text(vrt({2, 1}, member("m.vrt", {0, 0, 2, 1})), "m.vrt")),
              IsError(Problem::bad_input, "m.vrt"));
}

TEST_F(Mosaics, MissingMemberIsAnErrorEveryTime) {
  save({.values = {{1, 1}}}, "a.tif");
  const auto source = opened(save_text(
      vrt({4, 1}, member("a.tif", {0, 0, 2, 1}) + member("b.tif", {2, 0, 2, 1})), "m.vrt"));
  for (int attempt = 0; attempt < 3; ++attempt) {
    Cells cells;
    const auto outcome = source->read({0, 0, 4, 1}, cells);
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.error(), IsError(Problem::bad_input, "b.tif"));
  }
}

}  // namespace
}  // namespace patchcensus
