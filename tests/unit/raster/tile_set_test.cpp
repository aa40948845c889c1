#include "raster/tiles/tile_set.h"

#include <gmock/gmock.h>
#include <filesystem>

#include "packed/write_map.h"
#include "raster/tiles/write_tiles.h"
#include "store/memory_store.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Four tiles of 100 x 100 cells, whose headers have been read.
class TileSetTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const auto land = open_synthetic({"typical", {200, 200}});
    ASSERT_TRUE(
        write_tiles(**land, tiles_of({0, 0, 200, 200}, {100, 100}), folder_, 1, [](auto) {}));
    const std::string url = "file://" + folder_.string();
    const RasterOptions options{.untrusted = GetParam(), .allowed_folder = url};
    const auto surveyed = Snapshot::of(url, options).value();
    const Listing listing = list_tiles(*surveyed).value();
    const std::string headers =
        encode(read_tile_headers(*surveyed, listing, listing.files).value());
    tiles_ = open_tile_set(Snapshot::of(url, options).value(), decode_tile_headers(headers).value())
                 .value();
  }

  [[nodiscard]] std::string import_error() const {
    MemoryStore store;
    const auto manifest = write_packed_map(*tiles_, {.store = store}, 1);
    EXPECT_EQ(store.get(manifest_name).has_value(), manifest.has_value());
    return manifest ? "" : manifest.error().message;
  }

  ScratchFolder scratch_;
  fs::path folder_ = scratch_.path() / "tiles/";
  std::unique_ptr<CellSource> tiles_;
};

TEST_P(TileSetTest, OpensOnlyTheTilesThatAReadTouches) {
  fs::remove(folder_ / "100-100.tif");
  Cells cells;
  EXPECT_TRUE(tiles_->read({0, 0, 200, 100}, cells));
  EXPECT_THAT(import_error(), HasSubstr("100-100.tif"));
}

TEST_P(TileSetTest, NamesATileThatVanishesAfterItWasRead) {
  ASSERT_EQ(import_error(), "");
  fs::remove(folder_ / "0-100.tif");
  EXPECT_THAT(tiles_->check_unchanged().error().message, HasSubstr("0-100.tif was removed"));
  EXPECT_THAT(import_error(), HasSubstr("0-100.tif"));
}

TEST_P(TileSetTest, NamesATileThatIsReplacedOrAdded) {
  fs::copy_file(folder_ / "0-0.tif", folder_ / "0-100.tif", fs::copy_options::overwrite_existing);
  fs::copy_file(folder_ / "0-0.tif", folder_ / "late.tif");
  EXPECT_THAT(tiles_->check_unchanged().error().message,
              HasSubstr("0-100.tif changed, late.tif was added"));
  EXPECT_THAT(import_error(), HasSubstr("0-100.tif changed"));
}

TEST_P(TileSetTest, NamesArcGisMetadataThatIsAdded) {
  fs::copy_file(folder_ / "0-0.tif", folder_ / "0-0.TIF.XML");
  EXPECT_THAT(import_error(), HasSubstr("0-0.TIF.XML was added"));
}

TEST_P(TileSetTest, ReadsNoTileThatIsSwappedInForAMoment) {
  fs::rename(folder_, scratch_.path() / "away");
  fs::create_directory(folder_);
  fs::copy_file(scratch_.path() / "away/100-100.tif", folder_ / "0-0.tif");
  Cells cells;
  const auto outcome = tiles_->read({0, 0, 1, 1}, cells);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("0-0.tif changed"));
}

TEST_P(TileSetTest, FollowsNoLinkThatAStrangerSwapsIn) {
  fs::rename(folder_ / "0-0.tif", scratch_.path() / "secret.tif");
  fs::create_symlink(scratch_.path() / "secret.tif", folder_ / "0-0.tif");
  Cells cells;
  EXPECT_THAT(tiles_->read({0, 0, 1, 1}, cells).error().message,
              HasSubstr(GetParam() ? "symbolic link" : "changed"));
}

INSTANTIATE_TEST_SUITE_P(Untrusted, TileSetTest, testing::Bool());

}  // namespace
}  // namespace patchcensus
