// What is read from a stored map, and the answers that are computed from it.
#include "base/check.h"
#include "cluster/workload.h"
#include "fuzz/target.h"
#include "packed/write_map.h"
#include "support/drawn_map.h"
#include "support/memory_store.h"
#include "synth/synth.h"

namespace patchcensus::fuzz {
namespace {

constexpr Shape shape{24, 10};
constexpr Rect whole{0, 0, shape.cols, shape.rows};
constexpr std::array<Rect, 3> thirds{{{0, 0, 9, 4}, {0, 4, 9, 6}, {9, 0, 15, 10}}};
constexpr std::array map_seeds{1, 3, 20};  // Also the mean length of a run.
constexpr std::array jobs{R"({"connectivity": 4, "patches": true})", R"({"metrics": ["area_md"]})",
                          R"({"reclass": {"10": 50, "30": 50, "40": null}, "patches": true})",
                          R"({"edge_depth": 1, "patches": true})"};
constexpr std::array grid_jobs{
    R"({"grid": 66, "connectivity": 4, "metrics": ["np"], "patches": true})",
    R"({"grid": 66, "reclass": {"10": 50, "30": 50, "40": null}})"};

struct StoredMap {
  explicit StoredMap(int seed, Shape size = shape) {
    std::mt19937_64 dice(seed);
    std::vector<Code> codes(size.cols * size.rows);
    for (size_t i = 0; i < codes.size(); ++i) {
      const bool goes_on = i > 0 && dice() % seed > 0;
      codes[i] = goes_on ? codes[i - 1] : std::array{10, 30, 40, 50, no_data}[dice() % 5];
    }
    write_packed_map(DrawnMap(size, codes), {*store, ""}, 1).value();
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

// Each copy has a folder of its own, because a thread remembers its last pack by the key.
struct Copy {
  explicit Copy(const StoredMap& map) {
    static uint64_t copies = 0;
    folder = fmt::format("{}/", ++copies);
    for (const auto& [key, bytes] : map.store->contents) store->contents[folder + key] = bytes;
  }

  [[nodiscard]] std::shared_ptr<const Workload> census(size_t job) const {
    return census_of(jobs[job % jobs.size()]);
  }
  [[nodiscard]] std::shared_ptr<const Workload> census_of(const char* job) const {
    const Order order{.what = CensusOrder{folder, job, "out/"}};
    return Workloads(store, nullptr).open(order).value_or(nullptr);
  }

  std::string folder;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
};

Result<Product> run_leaf(const Workload& workload, const Rect& rect) {
  LeafWatch watch;
  return workload.run_leaf(rect, watch);
}

Result<Outcome> conclude(const Workload& workload, const Result<Product>& product) {
  return product.and_then([&](const Product& all) { return workload.conclude(all.bytes); });
}

// The job, and then the answers for three regions, which are merged and reported.
void run_answers(std::string_view input) {
  Reader in(input);
  const auto census = Copy(sample_map()).census(in.number());
  const std::vector<Part> parts{{{thirds[0]}}, {{thirds[1]}, 0, 1}, {{thirds[2]}, 0, 1}};
  std::vector<std::string> answers;
  while (answers.size() < parts.size()) answers.emplace_back(in.text());
  (void)conclude(*census, census->combine(parts, answers));
}

Seeds answer_seeds() {
  Seeds seeds;
  for (const int seed : map_seeds) {
    for (size_t job = 0; job < jobs.size(); ++job) {
      const auto census = Copy(StoredMap(seed)).census(job);
      Writer out;
      out.number(job);
      for (const Rect& rect : thirds) out.text(run_leaf(*census, rect).value().bytes);
      seeds.push_back(out.take());
    }
  }
  return seeds;
}

// The input for a pack's graph or its chips: the job and the size of the directory, padded to a
// fixed length, and then the object.
struct IndexInput {
  static constexpr size_t head_bytes = 3;

  explicit IndexInput(std::string_view input)
      : bytes(input.substr(std::min(input.size(), head_bytes))) {
    Reader in(input);
    job = in.number();
    entry = {0, in.number_up_to(input.size()), bytes.size()};
  }

  static std::string seed(size_t job, const GraphEntry& entry, const std::string& object) {
    Writer out;
    out.number(job);
    out.number(entry.directory_bytes);
    std::string head = out.take();
    head.resize(head_bytes);
    return head + object;
  }

  std::string_view bytes;
  size_t job = 0;
  GraphEntry entry;
};

void run_graph(std::string_view input) {
  const IndexInput graph(input);
  Manifest manifest = decode_manifest(sample_map().object(manifest_name)).value();
  manifest.packs[0].graph = graph.entry;
  const Copy copy(sample_map());
  copy.store->contents[copy.folder + manifest_name] = encode(manifest);
  copy.store->contents[copy.folder + graph_name(0, 0)] = graph.bytes;
  if (const auto census = copy.census(graph.job)) (void)conclude(*census, run_leaf(*census, whole));
}

Seeds graph_seeds() {
  Seeds seeds;
  for (const int seed : map_seeds) {
    const StoredMap map(seed);
    const Manifest manifest = decode_manifest(map.object(manifest_name)).value();
    for (size_t job = 0; job < jobs.size(); ++job) {
      seeds.push_back(
          IndexInput::seed(job, *manifest.packs[0].graph, map.object(graph_name(0, 0))));
    }
  }
  return seeds;
}

// Two chips across and two down, so that a square of the grid holds one whole and cuts the others.
const StoredMap& chipped_map() {
  static const StoredMap map(40, {80, 70});
  return map;
}

void run_chips(std::string_view input) {
  const IndexInput chips(input);
  Manifest manifest = decode_manifest(chipped_map().object(manifest_name)).value();
  manifest.packs[0].chips = chips.entry;
  const Copy copy(chipped_map());
  copy.store->contents[copy.folder + manifest_name] = encode(manifest);
  copy.store->contents[copy.folder + chips_name(0, 0)] = chips.bytes;
  if (const auto census = copy.census_of(grid_jobs[chips.job % grid_jobs.size()])) {
    (void)conclude(*census, run_leaf(*census, manifest.info.rect()));
  }
}

Seeds chips_seeds() {
  const Manifest manifest = decode_manifest(chipped_map().object(manifest_name)).value();
  Seeds seeds;
  for (size_t job = 0; job < grid_jobs.size(); ++job) {
    seeds.push_back(
        IndexInput::seed(job, *manifest.packs[0].chips, chipped_map().object(chips_name(0, 0))));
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
  if (!manifest->packs[0].uniform && !pack.empty()) manifest->packs[0].size_bytes = pack.size();
  const Copy upload(sample_map());
  upload.store->contents[upload.folder + manifest_name] = encode(*manifest);
  upload.store->contents[upload.folder + pack_name(0, 0)] = pack;

  Copy map = upload;
  map.folder += "imported/";
  const ImportOrder order{map.folder, Json{{"upload", upload.folder}}.dump()};
  const auto import = Workloads(upload.store, nullptr).open({.what = order});
  const Rect all = manifest->info.rect();
  if (!import || !conclude(**import, run_leaf(**import, all))) return;
  const auto census = map.census(input.size());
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
  const ImportOrder order{"map/", R"({"synth": {"preset": "spiral", "size": [5000, 1]}})"};
  const auto import = Workloads(std::make_shared<MemoryStore>(), nullptr).open({.what = order});
  (void)conclude(**import, (*import)->combine({{}}, {std::string(input)}));
}

Seeds pack_list_seeds() {
  MemoryStore store;
  const auto source = open_synthetic({"spiral", {5000, 1}}).value();
  Writer out;
  write(out, write_packs(*source, source->info().rect(), {store, ""}, 1).value());
  return {out.take()};
}

}  // namespace

std::vector<Decoder> map_targets() {
  return {
      {"answers", run_answers, answer_seeds},     {"graph", run_graph, graph_seeds},
      {"chips", run_chips, chips_seeds},          {"upload", run_upload, upload_seeds},
      {"manifest", run_manifest, manifest_seeds}, {"pack_list", run_pack_list, pack_list_seeds}};
}

}  // namespace patchcensus::fuzz
