// What a job leaves in the store, and the pictures that an import leaves there.
#include "analyses/kept_tree.h"
#include "base/check.h"
#include "control/result_pages.h"
#include "control/scheduling/live_parts.h"
#include "fuzz/target.h"
#include "outputs/file_frame.h"
#include "packed/overview.h"
#include "store/memory_store.h"
#include "support/drawn_map.h"

namespace patchcensus::fuzz {
namespace {

Seeds contents_of(const MemoryStore& store) {
  Seeds seeds;
  for (const auto& [key, bytes] : store.contents) seeds.push_back(bytes);
  return seeds;
}

// The input takes the place of each object that begins with the same tag, of whichever version.
MemoryStore with_input(MemoryStore store, std::string_view input) {
  for (auto& [key, bytes] : store.contents) {
    if (input.starts_with(bytes.substr(0, 5))) bytes = input;
  }
  return store;
}

// One entry is in a part, and the others are in the head.
MemoryStore stored_result() {
  MemoryStore store;
  EntryWriter first(store, "job/");
  EntryWriter rest(store, "job/");
  CHECK(first.add(1, "{}") && rest.add(first.finish(0).value()) && rest.add(0, "{}") &&
            rest.add(2, "{}") &&
            write_result(store, "job/",
                         {"{}",
                          {{"patches", OutputKind::table, "job/", "PAR1", {{1, 2, 3}}}},
                          rest.finish(99).value()}),
        "no result was written");
  return store;
}

void run_result(std::string_view input) {
  static const MemoryStore sound = stored_result();
  MemoryStore store = with_input(sound, input);
  auto result = read_result(store, "job/");
  if (!result) return;
  const ResultPages pages(std::move(*result), "job/", 16);
  if (pages.total_bytes() > 1 << 20) return;  // Legal, but too slow to fuzz.
  for (size_t page = 0; page < pages.size(); ++page) (void)pages.read_page(store, page);
}

Seeds result_seeds() {
  return contents_of(stored_result());
}

void run_live_parts(std::string_view input) {
  for (const PartRecord& part : decode_parts(std::string(input))) (void)to_json(part).dump();
}

Seeds live_part_seeds() {
  return {encode_parts({{{1, 2, 3, 4}, "worker-1", 0.5, 0.75, 1, 6, 7}})};
}

constexpr Rect labelled{0, 0, 40, 20};
const std::vector<Part> halves{{{{0, 0, 16, 20}}},
                               {.branch = {{16, 0, 24, 20}}, .merges_after = 1}};
const Frame around_labelled{.bounds = {0, 0, 50, 20}};

KeptTree tree_in(MemoryStore& store) {
  static const auto map = std::make_shared<const DrawnMap>(Shape{50, 20}, std::vector<Code>());
  return {{.map = map, .store = {&store, [](Store*) {}}, .scratch = "job/"}, "counted"};
}

MemoryStore labelled_map() {
  MemoryStore store;
  Findings findings;
  std::vector<Summary> summaries;
  for (const Part& half : halves) {
    summaries.push_back(label_uniform(1, half.branch.rect, around_labelled, findings));
  }
  const KeptTree tree = tree_in(store);
  CHECK(tree.put_rims<double>({Part{{labelled}}}, {ByRegion<std::vector<double>>{{0, {7}}}}) &&
            tree.keep(halves, as_one_landscape(summaries)),
        "no labelled map was written");
  return store;
}

// Both kinds of object have one tag, so the input takes the place of each in turn.
void run_labels(std::string_view input) {
  static const MemoryStore sound = labelled_map();
  for (const auto& [key, bytes] : sound.contents) {
    MemoryStore store = sound;
    store.contents[key] = input;
    (void)tree_in(store).hand_down<double>(halves, [](const Frame&) {
      return [](Halves, std::span<const Patch> closed, Joined&) {
        return std::vector<double>(closed.size());
      };
    });
  }
}

Seeds label_seeds() {
  return contents_of(labelled_map());
}

const RasterLayout raster{labelled, least_block_side};

// The parts that a worker lists in its answer.
void run_output_parts(std::string_view input) {
  Reader in(input);
  for (const auto& [name, parts] : read_output_parts(in)) {
    (void)tiff_frame(raster, {}, parts);
    (void)parquet_footer(TableSchema{{"cells"}}, {}, parts);
  }
}

Seeds output_part_seeds() {
  Writer out;
  write(out, OutputParts{{"labels", {part_of(compress_uniform(labelled, 7, raster))}},
                         {"patches", {part_of(RowGroupInfo{3, {{2, 4, 1, 0, "a", "z"}}})}}});
  return {out.take()};
}

constexpr Shape pictured{200, 130};
constexpr Rect view_rect{0, 0, divide_up(pictured.cols, 1 << view_level),
                         divide_up(pictured.rows, 1 << view_level)};

Manifest pictured_map() {
  return {.info = {.shape = pictured}, .classes = {10, 20}, .packs = {{.size_bytes = 1}}};
}

void run_picture(std::string_view input) {
  const Manifest manifest = pictured_map();
  (void)decode_overview(input, manifest);
  (void)decode_view(input, view_rect, manifest.packs[0]);
}

Seeds picture_seeds() {
  Cells view = filled_with(10, view_rect);
  view.palette[1] = 20;
  std::fill_n(view.data(), view_rect.cell_count() / 2, 1);
  const Manifest manifest = pictured_map();
  return {encode_view(view, manifest.packs[0]),
          encode_overview({{0, thumbnail_of(view, pictured)}}, manifest)};
}

}  // namespace

std::vector<Decoder> result_targets() {
  return {{"result", run_result, result_seeds},
          {"live_parts", run_live_parts, live_part_seeds},
          {"labels", run_labels, label_seeds},
          {"output_parts", run_output_parts, output_part_seeds},
          {"pictures", run_picture, picture_seeds}};
}

}  // namespace patchcensus::fuzz
