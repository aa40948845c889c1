#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

using Codes = RasterTest;
using BadFiles = RasterTest;
constexpr Code x = no_data;

TEST_F(Codes, ZeroAnd255AreClassesUnlessTheFileSaysOtherwise) {
  EXPECT_EQ(codes_of(save({.values = {{0, 255, 7}}})), (Grid{{0, 255, 7}}));
  const auto path = save({.values = {{0, 255, 7}}, .nodata = 255});
  EXPECT_EQ(codes_of(path), (Grid{{0, x, 7}}));
  EXPECT_EQ(codes_of(path, {.nodata = 0}), (Grid{{x, 255, 7}}));
  EXPECT_EQ(codes_of(path, {.nodata = no_data}), (Grid{{0, 255, 7}}));
}

TEST_F(Codes, NoDataValueThatNoCellCanHoldHidesNothing) {
  for (const double nodata : {-9999.0, 256.0, 0.5}) {
    EXPECT_EQ(codes_of(save({.values = {{0, 1, 255}}, .nodata = nodata})), (Grid{{0, 1, 255}}));
  }
}

TEST_F(Codes, EveryIntegerTypeKeepsItsValues) {
  EXPECT_EQ(
      codes_of(
          save({.values = {{128, 255, 127}}, .nodata = -128, .options = {"PIXELTYPE=SIGNEDBYTE"}})),
      (Grid{{x, -1, 127}}));
  EXPECT_EQ(
      codes_of(save({.values = {{-32768, -9999, 32767}}, .type = GDT_Int16, .nodata = -9999})),
      (Grid{{-32768, x, 32767}}));
  EXPECT_EQ(codes_of(save({.values = {{-1, INT32_MIN}}, .type = GDT_Int32, .nodata = INT32_MIN})),
            (Grid{{-1, x}}));
  for (const GDALDataType type : {GDT_UInt16, GDT_UInt32, GDT_Int64, GDT_UInt64}) {
    EXPECT_EQ(codes_of(save({.values = {{0, 256, 65535}}, .type = type})), (Grid{{0, 256, 65535}}));
  }
}

TEST_F(Codes, MaskHidesCellsAsWellAsTheNoDataValue) {
  const auto add_mask = [](GDALDatasetH dataset, GDALRasterBandH band) {
    GDAL(GDALCreateDatasetMaskBand)(dataset, GMF_PER_DATASET);
    fill_band(GDAL(GDALGetMaskBand)(band), {{255, 0, 255}});
  };
  const auto path = save({.values = {{5, 5, 9}}, .nodata = 9, .then = add_mask});
  EXPECT_EQ(codes_of(path), (Grid{{5, x, x}}));
  EXPECT_EQ(codes_of(path, {.nodata = no_data}), (Grid{{5, 5, 9}}));
}

TEST_F(Codes, AlphaBandIsAMaskAndNotASecondBand) {
  const auto add_alpha = [](GDALDatasetH dataset, GDALRasterBandH) {
    GDALRasterBandH alpha = GDAL(GDALGetRasterBand)(dataset, 2);
    GDAL(GDALSetRasterColorInterpretation)(alpha, GCI_AlphaBand);
    fill_band(alpha, {{255, 0, 1}});
  };
  Sample sample{.values = {{5, 5, 9}}, .bands = 2, .options = {"ALPHA=YES"}, .then = add_alpha};
  EXPECT_EQ(codes_of(save(sample)), (Grid{{5, x, 9}}));
  sample.nodata = 9;
  EXPECT_EQ(codes_of(save(sample)), (Grid{{5, x, x}}));
}

TEST_F(BadFiles, SeveralBandsNeedAChoice) {
  const auto path = save({.bands = 3});
  EXPECT_THAT(trouble_with(path), IsError(Problem::bad_input, "--band"));
  EXPECT_THAT(trouble_with(path, {.band = 4}), IsError(Problem::bad_input, "from 1 to 3"));
  EXPECT_EQ(codes_of(path, {.band = 1}), (Grid{{1, 2}, {3, 4}}));
  EXPECT_EQ(codes_of(path, {.band = 2}), (Grid{{0, 0}, {0, 0}}));
}

TEST_F(BadFiles, ValuesThatAreNotClassesAreRefused) {
  EXPECT_THAT(trouble_with(save({.type = GDT_CInt16})), IsError(Problem::bad_input, "complex"));
  EXPECT_THAT(trouble_with(save({.values = {{65536}}, .type = GDT_Int32})),
              IsError(Problem::bad_input, "65536"));
  Grid many(1);
  for (Code code = 0; code < 255; ++code) many[0].push_back(code * 100);
  EXPECT_EQ(codes_of(save({.values = many, .type = GDT_UInt16})), many);
  many[0].push_back(1);
  EXPECT_THAT(trouble_with(save({.values = many, .type = GDT_UInt16})),
              IsError(Problem::bad_input, "more than 255"));
}

TEST_F(BadFiles, MissingOrForeignFileIsRefused) {
  EXPECT_THAT(trouble_with(path_of("no.tif")), IsError(Problem::bad_input, "does not exist"));
  EXPECT_THAT(trouble_with(save_text("hello", "a.tif")), IsError(Problem::bad_input, "gdalinfo"));
}

TEST_F(BadFiles, FileCutShortAnywhereIsRefused) {
  for (const auto& options : std::vector<std::vector<const char*>>{
           {"BLOCKYSIZE=8"}, {"COMPRESS=LZW"}, {"COMPRESS=DEFLATE", "TILED=YES"}}) {
    const auto whole =
        bytes_of(save({.values = pattern(300, 40), .nodata = 1, .options = options}));
    for (size_t size = 0; size < whole.size(); size += 1 + size / 20) {
      EXPECT_THAT(trouble_with(save_text(whole.substr(0, size), "cut.tif")),
                  IsError(Problem::bad_input, "cut.tif"))
          << size << " bytes of " << options[0];
    }
  }
}

TEST_F(BadFiles, FlippedBitInADeflatedBlockNeverChangesACell) {
  const Grid values = pattern(300, 300);
  for (const char* option : {"TILED=NO", "TILED=YES", "PREDICTOR=2", "NBITS=3"}) {
    const auto whole = bytes_of(save({.values = values, .options = {"COMPRESS=DEFLATE", option}}));
    for (size_t from_end = 1; from_end < 300; from_end += 7) {
      auto bytes = whole;
      bytes[bytes.size() - from_end] ^= 1 << from_end % 8;
      const auto path = save_text(bytes, "bad.tif");
      if (trouble_with(path).problem != Problem::bad_input) {
        EXPECT_TRUE(codes_of(path) == values) << option << ", " << from_end << " from the end";
      }
    }
  }
}

}  // namespace
}  // namespace patchcensus
