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
    const auto headers = read_tile_headers(url, list_tiles(url, options).value(), options);
    tiles_ =
        open_tile_set(url, decode_tile_headers(encode(headers.value())).value(), options).value();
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
  EXPECT_THAT(import_error(), HasSubstr("0-100.tif was removed"));
}

TEST_P(TileSetTest, NamesATileThatIsReplacedOrAdded) {
  fs::copy_file(folder_ / "0-0.tif", folder_ / "0-100.tif", fs::copy_options::overwrite_existing);
  fs::copy_file(folder_ / "0-0.tif", folder_ / "late.tif");
  EXPECT_THAT(import_error(), HasSubstr("0-100.tif changed, late.tif was added"));
}

TEST_P(TileSetTest, FollowsNoLinkThatAStrangerSwapsIn) {
  fs::rename(folder_ / "0-0.tif", scratch_.path() / "secret.tif");
  fs::create_symlink(scratch_.path() / "secret.tif", folder_ / "0-0.tif");
  Cells cells;
  EXPECT_EQ(tiles_->read({0, 0, 1, 1}, cells).has_value(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Untrusted, TileSetTest, testing::Bool());

}  // namespace
}  // namespace patchcensus
