// What is read from a stored map, and the answers that are computed from it.
#include <bitset>

#include "analyses/workloads.h"
#include "base/check.h"
#include "fuzz/target.h"
#include "index/chips/build_chips.h"
#include "packed/write_map.h"
#include "raster/tiles/tile_grid.h"
#include "store/memory_store.h"
#include "support/drawn_map.h"
#include "support/folded_cells.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus::fuzz {
namespace {

constexpr Shape shape{24, 10};
constexpr Rect whole{0, 0, shape.cols, shape.rows};
constexpr std::array<Rect, 3> thirds{{{0, 0, 9, 4}, {0, 4, 9, 6}, {9, 0, 15, 10}}};
constexpr std::array map_seeds{1, 3, 20};  // Also the mean length of a run.
constexpr std::array jobs{R"({"connectivity": 4, "patches": true})",
                          R"({"metrics": ["area_md", "frac_md"]})",
                          R"({"reclass": {"10": 50, "30": 50, "40": null}, "patches": true})",
                          R"({"edge_depth": 1, "patches": true})",
                          R"({"reclass": {"10": 30}})",
                          R"({"polygons": true, "min_cells": 2})"};

struct StoredMap {
  explicit StoredMap(int seed, Shape size = shape, bool is_in_degrees = false) {
    std::mt19937_64 dice(seed);
    std::vector<Code> codes(size.cols * size.rows);
    for (size_t i = 0; i < codes.size(); ++i) {
      const bool goes_on = i > 0 && dice() % seed > 0;
      codes[i] = goes_on ? codes[i - 1] : std::array{10, 30, 40, 50, no_data}[dice() % 5];
    }
    DrawnMap map(size, codes);
    if (is_in_degrees) map.about.lay_on({6'378'137, 1 / 298.257223563, 90, -9, 15});
    write_packed_map(map, {*store, ""}, 1).value();
  }

  [[nodiscard]] std::string& object(std::string_view suffix) const {
    return std::ranges::find_if(store->contents,
                                [&](const auto& entry) { return entry.first.ends_with(suffix); })
        ->second;
  }

  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
};

const StoredMap& sample_map() {
  static const StoredMap map(1);
  return map;
}

struct Copy {
  explicit Copy(const StoredMap& map) {
    for (const auto& [key, bytes] : map.store->contents) store->contents[folder + key] = bytes;
  }

  [[nodiscard]] std::shared_ptr<const Workload> census(size_t job) const {
    return census_of(jobs[job % jobs.size()]);
  }
  [[nodiscard]] std::shared_ptr<const Workload> census_of(const char* job) const {
    const Order order{
        .kind = census_kind, .request = job, .map_folders = {folder}, .output_folder = "out/"};
    return Workloads(store, {cache}).open(order).value_or(nullptr);
  }

  std::string folder = "map/";
  std::shared_ptr<DiskCache> cache;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
};

Result<Product> run_leaf(const Workload& workload, const Rect& rect) {
  LeafWatch watch;
  return workload.run_leaf(rect, watch);
}

Result<Outcome> conclude(const Workload& workload, const Result<Product>& product) {
  return product.and_then([&](const Product& all) { return workload.conclude(all.bytes); });
}

const std::vector<Part> in_thirds{{{thirds[0]}}, {{thirds[1]}, 0, 1}, {{thirds[2]}, 0, 1}};

Result<Outcome> merge_and_report(const Workload& workload, Reader& in) {
  std::vector<std::string> answers;
  while (answers.size() < in_thirds.size()) answers.emplace_back(in.text());
  return conclude(workload, workload.combine(in_thirds, answers));
}

std::string answers_of(const Workload& workload, size_t its_number) {
  Writer out;
  out.number(its_number);
  for (const Rect& rect : thirds) out.text(run_leaf(workload, rect).value().bytes);
  return out.take();
}

// The job, and then the answers for three regions, which are merged and reported.
void run_answers(std::string_view input) {
  Reader in(input);
  (void)merge_and_report(*Copy(sample_map()).census(in.number()), in);
}

Seeds answer_seeds() {
  Seeds seeds;
  for (const int seed : map_seeds) {
    for (size_t job = 0; job < jobs.size(); ++job) {
      seeds.push_back(answers_of(*Copy(StoredMap(seed)).census(job), job));
    }
  }
  return seeds;
}

// The passes of a change from the sample map to itself, each after those before it have run.
const std::vector<std::shared_ptr<const Workload>>& change_passes() {
  static const auto passes = [] {
    const Copy copy(sample_map());
    Order order{.kind = "change",
                .request = R"({"kind": "change", "fates": true})",
                .map_folders = {copy.folder, copy.folder},
                .output_folder = "out/"};
    std::vector<std::shared_ptr<const Workload>> all;
    for (std::optional<std::string> next = ""; next;) {
      order.carried = *next;
      const Workload& pass = *all.emplace_back(Workloads(copy.store, {}).open(order).value());
      CHECK(pass.prepare(in_thirds), "a sound change cannot be prepared");
      std::vector<std::string> answers;
      for (const Rect& rect : thirds) answers.push_back(run_leaf(pass, rect).value().bytes);
      next = conclude(pass, pass.combine(in_thirds, answers)).value().next_pass;
    }
    return std::vector(all.end() - 2, all.end());  // The others are censuses.
  }();
  return passes;
}

// The fates' pass or the matrix's, and then the answers for three regions.
void run_change(std::string_view input) {
  Reader in(input);
  (void)merge_and_report(*change_passes()[in.number() % 2], in);
}

Seeds change_seeds() {
  return {answers_of(*change_passes()[0], 0), answers_of(*change_passes()[1], 1)};
}

constexpr std::array jobs_of_many_passes{
    R"({"metrics": ["everything"], "radius": RADIUS, "edge_depth": 1, "max_classes": 9,
        "similarity": {"10:30": 0.5}, "contrast": {"10:30": 0.5}})",
    R"({"links": true, "radius": RADIUS, "patches": true, "patch_metrics": ["enn", "circle"]})",
    R"({"labels": "enn"})", R"({"metrics": ["enn_md", "gyrate_md"]})",
    R"({"kind": "morphology", "forest": [10, 30]})"};

// One pass of one job, ready to merge its answers.
struct ReadyPass {
  MemoryStore store;
  Order order;
  std::vector<std::string> answers;
};

// Runs a job from the pass in `order` to its end or its first error, and returns those passes.
std::vector<ReadyPass> run_the_rest(const std::shared_ptr<MemoryStore>& store, Order order) {
  std::vector<ReadyPass> passes;
  while (true) {
    const auto pass = Workloads(store, {}).open(order);
    if (!pass || !(*pass)->prepare(in_thirds)) return passes;
    std::vector<std::string> answers;
    for (const Rect& rect : thirds) {
      const auto product = run_leaf(**pass, rect);
      if (!product) return passes;
      answers.push_back(product->bytes);
    }
    passes.push_back({*store, order, answers});
    const auto outcome = conclude(**pass, (*pass)->combine(in_thirds, answers));
    if (!outcome || !outcome->next_pass) return passes;
    order.carried = *outcome->next_pass;
  }
}

// Of each job, on a flat map and on one that goes round the Earth.
const std::vector<ReadyPass>& every_pass() {
  static const auto passes = [] {
    std::vector<ReadyPass> all;
    for (const bool is_in_degrees : {false, true}) {
      for (std::string request : jobs_of_many_passes) {
        if (const size_t at = request.find("RADIUS"); at != std::string::npos) {
          request.replace(at, std::size("RADIUS") - 1, is_in_degrees ? R"("3000km")" : "3");
        }
        const Copy copy(StoredMap(3, shape, is_in_degrees));
        auto of_job = run_the_rest(copy.store, {.request = Json::parse(request).dump(),
                                                .map_folders = {copy.folder},
                                                .output_folder = "out/"});
        CHECK(of_job.size() >= 2, "{} did not reach its second pass", request);
        std::ranges::move(of_job, std::back_inserter(all));
      }
    }
    return all;
  }();
  return passes;
}

// A pass, and then the answers for three regions. The passes after it read what it has stored.
void run_later_passes(std::string_view input) {
  Reader in(input);
  const ReadyPass& ready = every_pass()[in.number() % every_pass().size()];
  const auto store = std::make_shared<MemoryStore>(ready.store);
  const auto pass = Workloads(store, {}).open(ready.order).value();
  const auto outcome = merge_and_report(*pass, in);
  if (!outcome || !outcome->next_pass) return;
  Order order = ready.order;
  order.carried = *outcome->next_pass;
  run_the_rest(store, order);
}

Seeds later_pass_seeds() {
  Seeds seeds;
  for (const ReadyPass& pass : every_pass()) {
    Writer out;
    out.number(seeds.size());
    for (const std::string& answer : pass.answers) out.text(answer);
    seeds.push_back(out.take());
  }
  return seeds;
}

constexpr std::array window_jobs{R"({"kind": "density", "forest": [10, 30], "side": 3})",
                                 R"({"kind": "density", "forest": [10], "side": 3, "grid": 5})",
                                 R"({"kind": "focal", "metric": "np", "of_class": 10, "side": 3})"};

std::shared_ptr<const Workload> window_pass(size_t job) {
  const Copy copy(sample_map());
  const Order order{.request = window_jobs[job % window_jobs.size()],
                    .map_folders = {copy.folder},
                    .output_folder = "out/"};
  return Workloads(copy.store, {}).open(order).value();
}

// A job in moving windows, and then the answers for three regions.
void run_windows(std::string_view input) {
  Reader in(input);
  (void)merge_and_report(*window_pass(in.number()), in);
}

Seeds window_seeds() {
  Seeds seeds;
  for (size_t job = 0; job < window_jobs.size(); ++job) {
    seeds.push_back(answers_of(*window_pass(job), job));
  }
  return seeds;
}

// Large enough for prepared sums.
const StoredMap& indexed_map() {
  static const StoredMap map(12, {200, 120});
  return map;
}

// The job, and then the index of the map's one pack.
void run_index(std::string_view input) {
  static const ScratchFolder folder;
  static const Manifest manifest = decode_manifest(indexed_map().object(manifest_name)).value();
  Reader in(input);
  const size_t job = in.number();
  Copy copy(indexed_map());
  copy.cache = cache_of_folder(folder.path());
  copy.cache->put(copy.folder + index_name(0, manifest.packs[0]), in.rest());
  const auto census = copy.census(job);
  (void)conclude(*census, run_leaf(*census, manifest.info.rect()));
}

Seeds index_seeds() {
  const auto map = PackedMap::open(indexed_map().store, "").value();
  Cells cells;
  CHECK(map->read(map->info().rect(), cells), "a sound map cannot be read");
  Seeds seeds;
  for (size_t job = 0; job < jobs.size(); ++job) {
    seeds.push_back(static_cast<char>(job) + build_fold(cells, map->info(), 0));
  }
  return seeds;
}

// The same for its chips. A square of these grids holds one chip whole, and cuts the others.
constexpr std::array grid_jobs{
    R"({"grid": 66, "connectivity": 4, "metrics": ["np"], "patches": true})",
    R"({"grid": 66, "reclass": {"10": 50, "30": 50, "40": null}})"};

const StoredMap& chipped_map() {
  static const StoredMap map(40, {80, 70});
  return map;
}

void run_chips(std::string_view input) {
  static const ScratchFolder folder;
  static const Manifest manifest = decode_manifest(chipped_map().object(manifest_name)).value();
  Reader in(input);
  const size_t job = in.number();
  Copy copy(chipped_map());
  copy.cache = cache_of_folder(folder.path());
  copy.cache->put(copy.folder + chips_name(0, manifest.packs[0]), in.rest());
  const auto census = copy.census_of(grid_jobs[job % grid_jobs.size()]);
  (void)conclude(*census, run_leaf(*census, manifest.info.rect()));
}

Seeds chips_seeds() {
  const auto map = PackedMap::open(chipped_map().store, "").value();
  Cells cells;
  CHECK(map->read(map->info().rect(), cells), "a sound map cannot be read");
  Seeds seeds;
  for (size_t job = 0; job < grid_jobs.size(); ++job) {
    seeds.push_back(static_cast<char>(job) + build_chips(cells, map->info(), 0));
  }
  return seeds;
}

// A map and a job, and then the cells. Their fold must give what they give.
void run_fold(std::string_view input) {
  Reader in(input);
  const auto flags = std::bitset<8>(in.fixed<uint8_t>());
  const int64_t cols = 1 + in.fixed<uint8_t>() % 64;
  PackJob job{.rule = flags[0] ? Connectivity::four : Connectivity::eight,
              .convention = flags[1] ? Convention::landscapemetrics : Convention::fragstats,
              .medians = flags[2],
              .table = flags[3]};
  for (Code code = 0; const uint8_t to : in.text())
    job.reclass.singles[++code] = to == 0 ? no_data : to;
  const auto rows = static_cast<int64_t>(std::min<size_t>(in.rest().size() / cols, 64));
  if (rows == 0) return;
  MapInfo map{.shape = {cols + flags[4], rows + flags[5]}, .cell = {30, flags[6] ? 17.0 : 30.0}};
  CHECK(!flags[7] || map.lay_on(on_earth(90, -0.5, 0.5)), "the map does not fit on the Earth");
  Cells cells;
  cells.reset({0, 0, cols, rows});
  cells.palette[0] = no_data;
  std::memcpy(cells.data(), in.rest().data(), cols * rows);
  const FoldedCells pack(cells, map);
  CHECK(pack.from_fold(job) == pack.from_cells(job), "a fold disagrees with its cells");
}

Seeds fold_seeds() {
  Seeds seeds;
  for (const unsigned classes : {3, 8, 256}) {
    std::mt19937_64 dice(classes);
    std::string cells(400, 1);
    for (size_t i = 20; i < cells.size(); ++i) {
      cells[i] =
          dice() % 4 == 0 ? static_cast<char>(dice() % classes) : cells[i - 1 - dice() % 2 * 19];
    }
    seeds.push_back(static_cast<char>(dice()) + std::string("\23\4\1\1\2\1") + cells);
  }
  return seeds;
}

// A manifest and a pack of blocks, as a stranger might upload them. If the import accepts them,
// the map that it writes must be sound.
void run_upload(std::string_view input) {
  Reader in(input);
  auto manifest = decode_manifest(in.text());
  if (!manifest || manifest->info.rect().cell_count() > 10'000) return;
  const std::string_view pack = in.text();
  if (!manifest->packs[0].uniform && !pack.empty()) {
    manifest->packs[0].size_bytes = manifest->packs[0].border_bytes = pack.size();
  }
  const Copy upload(sample_map());
  upload.store->contents[upload.folder + manifest_name] = encode(*manifest);
  upload.store->contents[upload.folder + pack_name(0, 0)] = pack;

  Copy map = upload;
  map.folder += "imported/";
  const Order order{.kind = import_kind,
                    .request = Json{{"upload", upload.folder}}.dump(),
                    .output_folder = map.folder};
  const auto import = Workloads(upload.store, {}).open(order);
  const Rect all = manifest->info.rect();
  if (!import || !conclude(**import, run_leaf(**import, all))) return;
  // Named metrics are rightly refused if the manifest says that the projection spoils sizes.
  Json job = Json::parse(jobs[input.size() % jobs.size()]);
  if (manifest->info.cell.spoiled.any() && job.contains("metrics")) job["map_units"] = true;
  const auto census = map.census_of(job.dump().c_str());
  CHECK(census, "an imported map is refused");
  const auto outcome = conclude(*census, run_leaf(*census, all));
  CHECK(outcome, "an imported map cannot be counted: {}", outcome.error().message);
}

Seeds upload_seeds() {
  Seeds seeds;
  for (const int seed : map_seeds) {
    const StoredMap map(seed);
    Writer out;
    out.text(map.object(manifest_name));
    out.text(map.object(pack_name(0, 0)));
    seeds.push_back(out.take());
  }
  return seeds;
}

void run_manifest(std::string_view input) {
  if (const auto manifest = decode_manifest(input)) {
    CHECK(decode_manifest(encode(*manifest)), "a manifest does not survive being written again");
  }
}

Seeds manifest_seeds() {
  return {sample_map().object(manifest_name)};
}

// What the tasks of an import answer.
void run_pack_list(std::string_view input) {
  const Order order{.kind = import_kind,
                    .request = R"({"synth": {"preset": "spiral", "size": [5000, 1]}})",
                    .output_folder = "map/"};
  const auto import = Workloads(std::make_shared<MemoryStore>(), {}).open(order);
  (void)conclude(**import, (*import)->combine({{}}, {std::string(input)}));
}

Seeds pack_list_seeds() {
  MemoryStore store;
  const auto source = open_synthetic({"spiral", {5000, 1}}).value();
  Writer out;
  write(out, write_packs(*source, source->info().rect(), {store, ""}, 1).value());
  return {out.take()};
}

// The headers of a folder's tiles, which a stranger may have written.
void run_tiles(std::string_view input) {
  const auto grid = decode_tile_headers(input).and_then(
      [](const TileHeaders& headers) { return TileGrid::place("tiles/", headers); });
  if (!grid) return;
  CHECK(grid->touching(grid->info().rect()).size() == grid->tiles().size(),
        "a tile is off the map");
}

Seeds tile_seeds() {
  const std::vector<TileHeader> tiles{{{"a.tif"}, {9, 9}, {0, 1, 0, 0, 0, -1}, {9, 9}},
                                      {{"b.tif"}, {5, 9}, {9, 1, 0, 3, 0, -1}, {5, 9}}};
  return {encode(TileHeaders{.by_format = {{{"", "Byte", "0"}, tiles}}})};
}

}  // namespace

std::vector<Decoder> map_targets() {
  return {{"answers", run_answers, answer_seeds},
          {"index", run_index, index_seeds},
          {"chips", run_chips, chips_seeds},
          {"fold", run_fold, fold_seeds},
          {"upload", run_upload, upload_seeds},
          {"manifest", run_manifest, manifest_seeds},
          {"tiles", run_tiles, tile_seeds},
          {"pack_list", run_pack_list, pack_list_seeds},
          {"change", run_change, change_seeds},
          {"windows", run_windows, window_seeds},
          {"later_passes", run_later_passes, later_pass_seeds}};
}

}  // namespace patchcensus::fuzz
