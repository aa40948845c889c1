#include "analyses/tile_pass.h"

#include <gmock/gmock.h>

#include "store/memory_store.h"
#include "support/drawn_map.h"
#include "support/label_cells.h"
#include "support/local_run.h"
#include "support/tiff_tiles.h"

namespace patchcensus {
namespace {

struct Sum {
  uint64_t of_codes = 0;

  void add(const Sum& other) { of_codes += other.of_codes; }
  void write(Writer& out) const { out.number(of_codes); }
  static Sum read(Reader& in) { return {in.number()}; }
};

// Copies the map, and adds up its codes.
class CopyPass final : public TilePass<Sum> {
  using TilePass::TilePass;

  Result<> visit(const Rect& tile, Sum& sum, Outputs& outputs,
                 const TileProgress& /*progress*/) const override {
    Cells cells;
    TRY(inputs_.map->read(tile, cells));
    Canvas<uint8_t> canvas{tile};
    for (size_t i = 0; i < tile.cell_count(); ++i) {
      sum.of_codes += canvas.values.emplace_back(cells.palette[cells.data()[i]]);
    }
    return outputs.write("copy", canvas);
  }

  Result<Json> report(const Sum& sum) const override { return Json{{"sum", sum.of_codes}}; }
};

TEST(TilePass, VisitsEachCellOfAWindowOnceAndStoresAWholeRaster) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(1 + dice() % most); };
    DrawnMap map = DrawnMap::random({200, 200}, {0, 1, 7}, dice);
    map.chunk = {up_to(70), up_to(70)};
    const Rect window{up_to(50), up_to(50), up_to(150), up_to(150)};
    Inputs inputs = inputs_of(map, {.window = window});
    inputs.grain_side = least_block_side;
    MemoryStore store;
    const RasterLayout layout = inputs.raster_layout(ValueType::uint8, 255);
    inputs.outputs = destinations_in(store, "job/", {{"copy", layout}}, map.about);
    std::mutex mutex;  // A MemoryStore has no lock of its own.
    auto& put = inputs.outputs["copy"].put;
    put = [&mutex, unlocked = put](OutputPart& part, std::string_view bytes) {
      const std::lock_guard lock(mutex);
      return unlocked(part, bytes);
    };

    LeafWatch watch;
    const Outcome outcome = CopyPass(inputs, {}).run_locally(up_to(4), watch).value();
    const StoredOutput& copy = outcome.outputs.at(0);
    std::string file = copy.head;
    for (const OutputPart& part : copy.parts) file += copy.read_part(store, part).value();
    LabelCells found(layout);
    found.add(tiles_of_tiff(file).value().fragment);

    Cells cells;
    ASSERT_TRUE(map.read(window, cells));
    std::vector<double> expected;
    for (size_t i = 0; i < window.cell_count(); ++i) {
      expected.push_back(cells.palette[cells.data()[i]]);
    }
    ASSERT_EQ(found.labels, expected) << "seed " << seed;
    ASSERT_EQ(watch.cells_done, window.cell_count());
    ASSERT_EQ(outcome.document["sum"], std::reduce(expected.begin(), expected.end()));
  }
}

TEST(Analyses, MapsMustLieOnOneGrid) {
  const MapInfo map{.shape = {10, 10}, .transform = {500, 30, 0, 900, 0, -30}};
  MapInfo other = map;
  other.transform[1] += 1e-9;
  EXPECT_TRUE(check_same_grid(map, other));
  other.transform[0] += 15;
  EXPECT_FALSE(check_same_grid(map, other));

  MapInfo north = map;
  MapInfo south = map;
  north.crs_wkt = "EPSG:32632";
  south.crs_wkt = "EPSG:32732";
  EXPECT_FALSE(check_same_grid(north, south));
}

// `run` and `submit` have one flag for each name, whichever analysis is chosen.
TEST(Analyses, AgreeOnWhetherAFlagTakesAValue) {
  std::map<std::string, bool> takes_none;
  for (const Analysis& analysis : all_analyses()) {
    for (const Option& option : analysis.options) {
      const bool is_flag = option.type.placeholder.empty() && option.output == OutputKind::none;
      EXPECT_EQ(takes_none.emplace(option.flag(), is_flag).first->second, is_flag) << option.name;
    }
  }
}

}  // namespace
}  // namespace patchcensus
