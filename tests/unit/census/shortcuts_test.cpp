// Each shortcut of base/shortcuts.h gives what the plain route does, on both sides of its
// threshold.
#include "base/shortcuts.h"

#include <gmock/gmock.h>

#include "analyses/open_inputs.h"
#include "analyses/regions/across_borders.h"
#include "analyses/request_tail.h"
#include "analyses/whole/patch_finder.h"
#include "packed/chores.h"
#include "packed/write_map.h"
#include "raster/vector/place_changes.h"
#include "regions/box.h"
#include "regions/project.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "support/local_run.h"
#include "support/scratch_folder.h"
#include "support/stored_tables.h"

namespace patchcensus {
namespace {

using enum Shortcut;

std::vector<Region> boxed(const Rect& rect) {
  return {{"box", {{box_of(rect).outline()}}}};
}

// All of the map but its north-western corner.
std::vector<Region> notched(double cols, double rows) {
  return {{"state",
           {{{{cols, -9},
              {9e3, -9},
              {9e3, 9e3},
              {-9, 9e3},
              {-9, rows},
              {cols + 7, rows + 5},
              {cols, -9}}}}}};
}

class Trial {
 public:
  explicit Trial(Shortcut shortcut)
      : is_taken_(shortcuts_taken[static_cast<size_t>(shortcut)]),
        dice_(static_cast<int>(shortcut)) {}

  // Class 1 is so common that some of its patches wind far. It alone has the first `plain_cols`.
  void import(Shape shape, int64_t side = 13, int64_t plain_cols = 0) {
    const int64_t across = divide_up(shape.cols, side);
    std::vector<Code> blocks(across * divide_up(shape.rows, side));
    for (Code& code : blocks) code = std::array<Code, 7>{1, 1, 1, 2, 3, 4, no_data}[dice_() % 7];
    std::vector<Code> codes;
    for (int64_t row = 0; row < shape.rows; ++row) {
      for (int64_t col = 0; col < shape.cols; ++col) {
        codes.push_back(col < plain_cols ? 1 : blocks[row / side * across + col / side]);
      }
    }
    import_cells(shape, std::move(codes));
  }

  // Bars, one cell wide, cross the southern and the eastern side of the first two packs.
  void import_bars() {
    constexpr Shape shape{2 * pack_side + 3, pack_side + 3};
    std::vector<Code> codes(shape.cols * shape.rows, no_data);
    for (int64_t at = 0; at < 2 * pack_side - 2; ++at) {
      const auto code = static_cast<Code>(1 + at % 2);
      for (auto end = static_cast<int64_t>(dice_() % 3); end >= -4; --end) {
        codes[(pack_side + end) * shape.cols + at] = code;
        if (at < pack_side - 2) codes[at * shape.cols + 2 * pack_side + end] = code;
      }
    }
    import_cells(shape, std::move(codes));
  }

  void import_cells(Shape shape, std::vector<Code> codes) {
    land_ = std::make_shared<DrawnMap>(shape, std::move(codes));
    store_->contents.clear();
    ASSERT_TRUE(write_packed_map(*land_, {.store = *store_, .cache = cache_.get()}, 1));
    map_ = PackedMap::open(store_, "", cache_, MissingIndex::build).value();
    map_->join_worker({.chores = chores_});
  }

  void add_chips() { ASSERT_TRUE(map_->add_to_cache(0, PackFile::chips).value()); }

  void add_tables(const std::vector<Region>& regions = {},
                  const tables::BuildSettings& settings = {}) {
    derived_ = {build_tables(store_, map_, settings, regions).value()};
  }

  void lose(const std::string& name) {
    std::erase_if(store_->contents, [&](const auto& each) {
      return each.first.starts_with(derived_[0].folder + name);
    });
  }

  // Each of these compares an answer with the plain one, and says whether it took the shortcut.
  bool census(const std::vector<Region>& regions, Json request = Json::object()) {
    request["region_field"] = "name";
    Inputs inputs = open(map_, regions, request);
    inputs.is_query = is_query;
    inputs.landmarks = landmarks_;
    is_taken_ = false;
    const ResultDocument fast =
        has_passes_of_a_cluster ? run_passes(inputs) : run_locally(inputs, 1).value();
    const bool was_taken = is_taken_;
    Inputs plain = open(land_, regions, request);
    plain.polygons = regions;
    EXPECT_EQ(fast.regions, analysis_of(plain.job).verify(plain, {}).value().regions);
    while (const auto chore = chores_->take()) {
      chore->work();
      chores_->on_done(chore->name);
    }
    return was_taken;
  }

  bool census_without_regions(const Json& request) {
    is_taken_ = false;
    Json fast = run_locally(open(map_, {}, request), 1).value().json;
    const bool was_taken = is_taken_;
    const Inputs plain = open(land_, {}, request);
    const auto on_pass = [](const char* /*activity*/, uint64_t /*cells*/) {
      return ProgressSink();
    };
    Json slow = analysis_of(plain.job).verify(plain, on_pass).value().json;
    fast.erase("run");
    slow.erase("run");
    EXPECT_EQ(Json::diff(fast, slow), Json::array());
    return was_taken;
  }

  bool mesh(const std::vector<Region>& regions) {
    return census(regions, {{"metrics", {"mesh_cbc"}}});
  }

  // Finds one patch in `step` by its first cell.
  bool whole_patches(size_t step) {
    Inputs inputs = inputs_of(*map_, {});
    inputs.store = std::make_shared<MemoryStore>();
    inputs.is_local = true;
    const std::vector<Patch> patches = plain_census(*land_, {}).patches;
    is_taken_ = false;
    LeafWatch watch;
    EXPECT_TRUE(patch_tree_pass(inputs, "tree")->run_locally(8, watch));
    PatchFinder finder(inputs, "tree", nullptr);
    for (size_t i = 0; i < patches.size(); i += step) {
      EXPECT_EQ(finder.patch_at(col_of(patches[i].first), row_of(patches[i].first)).value(),
                patches[i]);
    }
    return is_taken_;
  }

  // In a region that holds the whole map, each patch is whole.
  bool whole_areas() {
    Inputs inputs =
        open(map_, boxed(land_->info().rect()),
             {{"region_field", "name"}, {"patches", true}, {"patch_metrics", {"whole_area"}}});
    const auto schema = std::get<TableSchema>(output_forms(inputs).at(patches_output));
    size_t rows = 0;
    inputs.outputs[patches_output] = {
        .form = schema, .rows = [&](const TableBatch& batch) {
          const auto column = [&](const char* name) {
            return std::get<RealValues>(batch.columns.at(
                std::ranges::find(schema, name, &TableColumn::name) - schema.begin()));
          };
          EXPECT_EQ(column("whole_area_ha"), column("area_ha"));
          rows += batch.rows;
          return Result<>();
        }};
    is_taken_ = false;
    EXPECT_TRUE(run_locally(inputs, 1));
    EXPECT_EQ(rows, plain_census(*land_, {}).patches.size());
    return is_taken_;
  }

  bool links(const Rect& window) {
    const Json request{{"links", true},
                       {"radius", 5},
                       {"window", {window.col, window.row, window.cols, window.rows}}};
    using Rows = std::multiset<std::vector<double>>;
    const auto with_table = [&](Inputs inputs, Rows& rows) {
      const auto take = [&rows](const TableBatch& batch) {
        for (size_t i = 0; i < batch.rows; ++i) {
          std::vector<double> row;
          for (const auto& column : batch.columns) {
            if (const auto* reals = std::get_if<RealValues>(&column)) row.push_back(reals->at(i));
            if (const auto* wholes = std::get_if<IntegerValues>(&column))
              row.push_back(static_cast<double>(wholes->at(i)));
          }
          rows.insert(row);
        }
        return Result<>();
      };
      inputs.outputs["links"] = {.form = output_forms(inputs).at("links"), .rows = take};
      return inputs;
    };
    Rows fast;
    Rows plain;
    is_taken_ = false;
    EXPECT_TRUE(run_locally(with_table(open(map_, {}, request), fast), 1));
    const bool was_taken = is_taken_;
    const Inputs inputs = with_table(open(land_, {}, request), plain);
    const auto on_pass = [](const char* /*activity*/, uint64_t /*cells*/) {
      return [](uint64_t /*done*/) {};
    };
    EXPECT_TRUE(analysis_of(inputs.job).verify(inputs, on_pass));
    EXPECT_FALSE(plain.empty());
    EXPECT_EQ(fast, plain);
    return was_taken;
  }

  // Triangles in a CRS that bends. Each must keep the cells whose centres it holds.
  bool project(int triangles) {
    const auto bend = [](double sign) {
      return [sign](std::span<Vertex> points) {
        for (Vertex& point : points) point.y += sign * point.x * point.x / 1e7;
      };
    };
    const CrsPair crs{.to_map = bend(1), .to_drawn = bend(-1)};
    const MapInfo map{
        .shape = {100, 100}, .cell = {1000, 1000}, .transform = {0, 1000, 0, 0, 0, 1000}};
    const auto any = [&] { return static_cast<double>(dice_() % 90'000); };
    std::vector<Region> drawn;
    for (int i = 0; i < triangles; ++i) {
      const Vertex first{any(), any()};
      drawn.push_back({std::to_string(i), {{{first, {any(), any()}, {any(), any()}, first}}}});
    }
    is_taken_ = false;
    const auto moved = project_regions(drawn, crs, map, {}, reserve_nothing).value();
    for (size_t i = 0; i < drawn.size(); ++i) {
      for (int64_t cell = 0; cell < 10'000; ++cell) {
        const auto [x, y] = map.centre_of(cell % 100, cell / 100);
        // Edges are true to a hundredth of a cell.
        Ring near = Box{{x - 10, y - 10}, {x + 10, y + 10}}.outline();
        crs.to_drawn(near);
        const bool is_held = contains(moved[i].polygons.at(0), {x, y});
        EXPECT_TRUE(std::ranges::any_of(
            near, [&](Vertex each) { return contains(drawn[i].polygons[0], each) == is_held; }));
      }
    }
    return is_taken_;
  }

  // So many single cells become class 9, in a job whose request is in the store.
  bool edit(int cells) {
    const Shape shape = land_->info().shape;
    GivenChanges given;
    given.edits.pens = {{.code = 9}};
    std::set<std::pair<int64_t, int64_t>> edited_cells;
    for (int i = 0; i < cells; ++i) {
      const Rect cell{static_cast<int64_t>(dice_() % shape.cols),
                      static_cast<int64_t>(dice_() % shape.rows), 1, 1};
      edited_cells.emplace(cell.col, cell.row);
      given.edits.pen_of_area.push_back(0);
      given.edits.areas.push_back({std::to_string(i + 1), boxed(cell).front().polygons});
    }
    const std::string placed = encode(place_changes(given, map_->info()).value());
    const std::string request = "{}" + tail_with({{}, {{"", 0}}, {placed}});
    EXPECT_TRUE(store_->put(std::to_string(cells), seal(request_tag, request)));
    Order order;
    order.request = with_tail_left_in_store(request, std::to_string(cells));
    order.map_folders = {""};
    const auto changes_for = [&](const Job& job, const MapInfo& map) {
      return changes_in(
          order, job, map, *store_, [&](const std::string& /*folder*/) { return map_; },
          /*is_root=*/true);
    };
    is_taken_ = false;
    const Inputs inputs =
        open_inputs(read_job({{"edits", "plots"}}).value(), {map_}, {}, changes_for).value();
    Cells before;
    Cells after;
    EXPECT_TRUE(land_->read(land_->info().rect(), before));
    EXPECT_TRUE(inputs.map->read(land_->info().rect(), after));
    for (int64_t row = 0; row < shape.rows; ++row) {
      for (int64_t col = 0; col < shape.cols; ++col) {
        EXPECT_EQ(after.code_at(col, row),
                  edited_cells.contains({col, row}) ? 9 : before.code_at(col, row));
      }
    }
    return is_taken_;
  }

  void find_landmarks(const std::vector<Region>& regions) {
    Inputs inputs = open(map_, regions, {{"region_field", "name"}, {"metrics", {"mesh_cbc"}}});
    inputs.is_query = true;
    const Rect all = land_->info().rect();
    const auto pass = pass_of_query_across_borders(inputs, asking_for_landmarks(all, all)).value();
    LeafWatch watch;
    landmarks_ = pass->run_locally(1, watch).value().layers.front().document;
  }

  bool is_query = false;
  bool has_passes_of_a_cluster = false;

 private:
  static ResultDocument run_passes(Inputs inputs) {
    ResultDocument result;
    result.regions.resize(inputs.regions->size());
    inputs.sinks.entries = [&](auto region, auto entry) {
      result.regions.at(region) = std::move(entry);
      return Result<>();
    };
    std::string carried;
    do {
      LeafWatch watch;
      const auto pass = analysis_of(inputs.job).open_pass(inputs, carried).value();
      carried = pass->run_locally(1, watch).value().next_pass.value_or("");
    } while (!carried.empty());
    return result;
  }

  Inputs open(const std::shared_ptr<const CellSource>& map, const std::vector<Region>& regions,
              const Json& request) const {
    const auto regions_for = [&](const Job& /*job*/, const CellSource& on) {
      return std::make_shared<const RegionSet>(regions, on.info().rect());
    };
    Inputs inputs =
        open_inputs(read_job(request).value(), {map}, regions_for, {}, map == land_).value();
    inputs.derived = derived_;
    inputs.store_of_derived = store_;
    return inputs;
  }

  std::atomic<bool>& is_taken_;
  std::mt19937_64 dice_;
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  ScratchFolder scratch_;
  std::shared_ptr<DiskCache> cache_ = cache_of_folder(scratch_.path());
  std::shared_ptr<Chores> chores_ = std::make_shared<Chores>();
  std::shared_ptr<DrawnMap> land_;
  std::shared_ptr<PackedMap> map_;
  std::string landmarks_;
  std::vector<Derived> derived_;
};

// A few chunks more than a pack across, and over one chunk down.
constexpr Shape wide{pack_side + 300, 1200};
constexpr Shape small{1030, 1030};

class Shortcuts : public testing::TestWithParam<int> {};

// The compiler demands a case for each.
TEST_P(Shortcuts, EachAgreesWithThePlainRouteWhetherItIsTakenOrNot) {
  const auto shortcut = static_cast<Shortcut>(GetParam());
  Trial trial(shortcut);
  auto with_a_new_reclass = [&trial, fresh = 10]() mutable {
    return trial.census(notched(200, 300), {{"reclass", {{"3", 1}, {"4", ++fresh}}}});
  };
  switch (shortcut) {
    case uniform_part:
      trial.import({pack_side + 300, 200}, 13, pack_side - 1);
      EXPECT_FALSE(trial.census(boxed({0, 0, 5000, 200})));
      trial.import({pack_side + 300, 200}, 13, pack_side);
      EXPECT_TRUE(trial.census(boxed({0, 0, 5000, 200})));
      trial.mesh(notched(1500, 100));
      break;
    case fold_of_pack:
      trial.import(small);
      EXPECT_FALSE(trial.census(boxed({1, 0, 1029, 1030})));
      EXPECT_TRUE(trial.census(boxed({0, 0, 1030, 1030})));
      break;
    case fold_of_part:
      trial.import({600, 600});
      for (int asking = 0; asking < 8; ++asking) EXPECT_FALSE(with_a_new_reclass());
      EXPECT_TRUE(with_a_new_reclass());
      break;
    case remembered_summary:
      trial.import(small);
      for (int asking = 0; asking < 2; ++asking) EXPECT_FALSE(trial.census(notched(200, 300)));
      EXPECT_TRUE(trial.census(notched(200, 300)));
      break;
    case squares_of_pyramid:
      trial.import(small);
      for (const int cols : {100, 110}) EXPECT_FALSE(trial.census(notched(cols, 90)));
      for (const int cols : {120, 130}) EXPECT_TRUE(trial.census(notched(cols, 90)));
      break;
    case chips:
      trial.import(small);
      EXPECT_FALSE(with_a_new_reclass());
      trial.add_chips();
      EXPECT_TRUE(with_a_new_reclass());
      break;
    case bands_of_chips:
      trial.import({2100, 1030});
      trial.add_chips();
      EXPECT_FALSE(trial.census(boxed({3, 2, 2048, 1024})));
      EXPECT_TRUE(trial.census(notched(200, 300)));
      break;
    case trimmed_strip:
      trial.import({2000, 1030});
      EXPECT_FALSE(trial.census(notched(30, 800)));
      EXPECT_TRUE(trial.census(notched(900, 800)));
      break;
    case rim_round_small_regions:
      trial.import({pack_side + 300, 600});
      EXPECT_FALSE(trial.mesh(boxed({900, 10, 3490, 580})));
      EXPECT_TRUE(trial.mesh(boxed({3900, 10, 300, 200})));
      break;
    case inner_side_of_border:
      trial.import(wide);
      EXPECT_FALSE(trial.mesh(notched(1500, 2000)));
      EXPECT_TRUE(trial.mesh({{"band", {{{{-9, 5}, {9e3, 50}, {9e3, 700}, {-9, 300}, {-9, 5}}}}}}));
      break;
    case outer_side_of_border:
    case uncut_chunk_outside:
      trial.import(wide);
      EXPECT_FALSE(trial.mesh(shortcut == uncut_chunk_outside ? notched(900, 900)
                                                              : boxed({0, 0, 5000, 300})));
      EXPECT_TRUE(trial.mesh(notched(2300, 1100)));
      break;
    case both_sides_of_border:
      trial.import(wide);
      EXPECT_FALSE(trial.mesh(notched(2800, 1100)));
      EXPECT_TRUE(trial.mesh(notched(2900, 1100)));
      break;
    case remembered_border:
      trial.import(wide);
      EXPECT_FALSE(trial.mesh(notched(1100, 1100)));
      EXPECT_TRUE(trial.mesh(notched(1100, 1100)));
      break;
    case landmark:
      trial.import({pack_side + 300, 600});
      trial.is_query = true;
      EXPECT_FALSE(trial.mesh(boxed({3900, 200, 190, 200})));
      trial.find_landmarks(boxed({3900, 200, 190, 200}));
      EXPECT_TRUE(trial.mesh(boxed({3900, 200, 190, 200})));
      break;
    case stored_node_of_tree:
      trial.import({pack_side + 300, 100});
      EXPECT_FALSE(trial.whole_patches(1));
      trial.import({pack_side, 2100}, 1);
      EXPECT_TRUE(trial.whole_patches(1001));
      break;
    case dropped_pack_of_tree:
    case settled_outside_of_node: {
      trial.import({11 * pack_side, 30});
      const Json ranking{{"kind", "rank"}, {"to_class", 1}};
      const bool is_dropping = shortcut == dropped_pack_of_tree;
      EXPECT_FALSE(trial.census(boxed({9, 0, 8 * pack_side, 9}), ranking));
      std::vector candidates = boxed({9, 9, is_dropping ? 10 * pack_side : 400, 9});
      candidates.push_back({"again", boxed({3900, 3, 190, 20}).front().polygons});
      EXPECT_TRUE(trial.census(candidates, ranking));
      break;
    }
    case dropped_tiles_of_finder:
      trial.import({600, 300}, 1);
      EXPECT_FALSE(trial.whole_patches(7));
      trial.import({600, 2400}, 1);
      EXPECT_TRUE(trial.whole_patches(7));
      break;
    case early_whole_areas:
      trial.import({300, 300}, 1);
      EXPECT_FALSE(trial.whole_areas());
      trial.import({700, 700}, 1);
      EXPECT_TRUE(trial.whole_areas());
      break;
    case weighing_begun_again: {
      trial.import_bars();
      trial.is_query = trial.has_passes_of_a_cluster = true;
      std::vector rim = boxed({0, pack_side - 4, 2 * pack_side - 3, 1});
      EXPECT_FALSE(trial.mesh(rim));
      rim.push_back({"east", boxed({2 * pack_side - 4, 0, 1, pack_side - 3}).front().polygons});
      EXPECT_TRUE(trial.mesh(rim));
      break;
    }
    case known_shape: {
      const Json request{{"metrics", {"circle", "contig", "gyrate"}}};
      trial.import({260, 260}, 13);
      EXPECT_FALSE(trial.census(boxed({0, 0, 260, 260}), request));
      trial.import({260, 260}, 2);
      EXPECT_TRUE(trial.census(boxed({0, 0, 260, 260}), request));
      break;
    }
    case neighbour_two_cols_east:
      trial.import({120, 120}, 2);
      EXPECT_FALSE(trial.census(boxed({0, 0, 120, 120}), {{"metrics", {"enn"}}}));
      trial.import({120, 120}, 1);
      EXPECT_TRUE(trial.census(boxed({0, 0, 120, 120}), {{"metrics", {"enn"}}}));
      break;
    case search_shared_by_a_patch:
    case search_shared_by_a_square: {
      // In one row, each patch is one run.
      const Json request{{"metrics", {"prox", "connect"}}, {"radius", 5}};
      trial.import({120, 120}, 2);
      EXPECT_FALSE(trial.census(boxed({0, 0, 120, 1}), request));
      EXPECT_TRUE(trial.census(boxed({0, 0, 120, 120}), request));
      EXPECT_FALSE(trial.links({0, 0, 120, 1}));
      EXPECT_TRUE(trial.links({0, 0, 120, 120}));
      break;
    }
    case table_of_whole_map: {
      const Json merged{{"reclass", {{"3", 1}, {"4", nullptr}}}, {"connectivity", 4}};
      trial.import({1024, 1023});
      trial.add_tables();
      EXPECT_FALSE(trial.census_without_regions(merged));
      trial.import({1024, 1024});
      trial.add_tables();
      EXPECT_TRUE(trial.census_without_regions(merged));
      EXPECT_TRUE(trial.census_without_regions({{"window", {0, 0, 1024, 1024}}}));
      for (const Json& other : {Json{{"window", {0, 0, 1024, 1023}}}, Json{{"tile", 500}},
                                Json{{"convention", "landscapemetrics"}}, Json{{"edge_depth", 1}},
                                Json{{"metrics", {"area_md"}}}, Json{{"metrics", {"gyrate_mn"}}},
                                Json{{"reclass", {{"3", 1234}}}}}) {
        EXPECT_FALSE(trial.census_without_regions(other)) << other;
      }
      break;
    }
    case table_of_region: {
      trial.import({pack_side + 4, pack_side}, 61);
      std::vector<Region> regions = boxed({1, 0, pack_side - 1, pack_side});
      regions.push_back(notched(700, 900).front());
      trial.add_tables(regions, {.square_side = 1024});
      EXPECT_FALSE(trial.census({regions[0], {"moved", notched(700, 901).front().polygons}}));
      EXPECT_TRUE(trial.census(regions, {{"reclass", {{"3", 1}}}}));
      EXPECT_TRUE(trial.census({{"renamed", regions[1].polygons}}));
      break;
    }
    case stored_whole_sizes: {
      trial.is_query = true;
      trial.import({pack_side, 300});
      trial.add_tables();
      EXPECT_FALSE(trial.mesh(boxed({3900, 100, 90, 90})));
      trial.import({3 * pack_side + 300, 300}, 13, pack_side);
      trial.add_tables({}, {.square_side = pack_side});
      std::vector<Region> regions = boxed({4000, 100, 200, 90});
      regions.push_back({"far", boxed({3 * pack_side - 500, 30, 90, 90}).front().polygons});
      regions.push_back(notched(700, 200).front());
      EXPECT_TRUE(trial.mesh(regions));
      const Json merged{{"metrics", {"mesh_cbc"}}, {"reclass", {{"3", 1}, {"4", 1234}}}};
      EXPECT_TRUE(trial.census(regions, merged));
      EXPECT_FALSE(trial.census(regions, {{"metrics", {"mesh_cbc"}}, {"tile", 900}}));
      trial.lose("sizes-");
      EXPECT_FALSE(trial.census(regions, merged));
      EXPECT_EQ(std::exchange(bad_derived_of_thread, {}).size(), 1);
      break;
    }
    case shared_lattice:
      EXPECT_FALSE(trial.project(1));
      EXPECT_TRUE(trial.project(20));
      break;
    case changes_from_the_store:
      trial.import({200, 200});
      EXPECT_FALSE(trial.edit(100));
      EXPECT_TRUE(trial.edit(5000));
      break;
    case count:
      FAIL();
  }
}

INSTANTIATE_TEST_SUITE_P(All, Shortcuts, testing::Range(0, static_cast<int>(count)));

}  // namespace
}  // namespace patchcensus
