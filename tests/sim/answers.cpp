#include "sim/answers.h"

#include <algorithm>

#include "base/text.h"
#include "census/absent_classes.h"
#include "census/region_job.h"
#include "census/run_reference.h"

#include "control/result_pages.h"
#include "packed/packed_map.h"
#include "raster/vector/region_geometry.h"
#include "regions/region_warnings.h"
#include "support/label_cells.h"
#include "support/parquet_file.h"
#include "support/tiff_tiles.h"

namespace patchcensus::sim {
namespace {

Result<> check_document(const std::string& text, Json expected) {
  Json document = Json::parse(text);
  document.erase("run");
  expected.erase("run");
  if (document == expected) return {};
  return fail(Problem::failed, "the result differs from the plain labeler's at {}",
              Json::diff(document, expected).at(0).value("path", ""));
}

std::multiset<std::string_view> lines_of(const std::string& csv) {
  const auto lines = split(csv, '\n');
  return {lines.begin(), lines.end()};
}

// The file that a client would get. Empty if the job has no such output.
Result<std::string> file_of(Store& store, const ResultFile& result, const std::string& name) {
  const auto output = std::ranges::find(result.outputs, name, &StoredOutput::name);
  if (output == result.outputs.end()) return "";
  std::string file = output->head;
  for (const OutputPart& part : output->parts) {
    TRY_ASSIGN(const std::string bytes, output->read_part(store, part));
    file += bytes;
  }
  return file;
}

Result<> check_table(Store& store, const ResultFile& result, const Job& job, const MapInfo& map,
                     const std::string& expected_rows) {
  TRY_ASSIGN(const std::string file, file_of(store, result, "patches"));
  if (!job.patches && file.empty()) return {};
  TRY_ASSIGN(const std::string csv, csv_of_parquet(file));
  const std::string expected = csv_header(patch_schema(job.table_form(map))) + expected_rows;
  if (job.patches && lines_of(csv) == lines_of(expected)) return {};
  return fail(Problem::failed, "the table's {} lines are not the plain labeler's {}",
              lines_of(csv).size(), lines_of(expected).size());
}

Result<> check_labels(Store& store, const ResultFile& result, const Job& job,
                      const CellSource& map) {
  TRY_ASSIGN(const std::string file, file_of(store, result, "labels"));
  TRY_ASSIGN(const TiffTiles tiff, tiles_of_tiff(file));
  const RasterLayout layout = label_layout(job, map.info(), tiff.block_side);
  LabelCells cells(layout);
  cells.add(tiff.fragment);
  if (cells == plain_labels(map, job, layout)) return {};
  return fail(Problem::failed, "the labelled map is not the plain labeler's");
}

// In the map's own coordinates.
Result<std::vector<Region>> regions_of(const Request& request, const Job& job, const MapInfo& map) {
  if (job.grid) return grid_on_the_map(job, map);
  TRY_ASSIGN(const RegionLayer layer,
             regions_from_geojson(JsonView::of_object(*request.geojson).value(), job.region_field,
                                  job.features()));
  if (!job.radii.empty()) return discs_round(layer.regions, job.radii, map);
  return reproject(layer, map);
}

// Pages of a few entries each.
Result<std::string> text_of(Store& store, const std::string& folder, const ResultFile& result) {
  const ResultPages pages(result, folder, 4'096);
  std::string text;
  for (size_t page = 0; page < pages.size(); ++page) {
    TRY_ASSIGN(const std::string more, pages.read_page(store, page));
    text += more;
  }
  return text;
}

// What the plain labeler makes of a request.
struct Expected {
  Job job;
  Json result;
  std::string rows;  // Of the patch table.
};

Result<> expect_of_regions(const Request& request, const CellSource& map, Expected& expected) {
  const Job& job = expected.job;
  const auto keep = [&](const std::string& region, PatchList closed) -> Result<> {
    if (job.patches) expected.rows += csv_of(closed, job.table_form(map.info()), region);
    return {};
  };
  TRY_ASSIGN(const auto regions, regions_of(request, job, map.info()));
  const ClassWatcher watcher(map, job);
  TRY_ASSIGN(auto plain, run_regions_by_reference(map, job, regions, {.patches = keep}));
  TRY_ASSIGN(const auto set, RegionSet::place(regions, map.info(), job.frame(map.info()).bounds));
  TRY_ASSIGN(const auto absent, watcher.absent());
  if (!job.grid) add_warnings(warnings_about(set, map.info()), plain.json);
  add_warnings(warnings_about_classes(job, map.info(), absent, nullptr), plain.json);
  expected.result = Json::parse(to_text(plain.json, plain.regions));
  return {};
}

Result<Expected> expected_of(const Request& request, const CellSource& map) {
  Json fields = request.body;
  fields.erase("raster");
  Expected expected;
  TRY_ASSIGN(expected.job, job_from_json(fields));
  const Job& job = expected.job;
  if (job.has_regions()) {
    TRY(expect_of_regions(request, map, expected));
    return expected;
  }
  const auto keep = [&](PatchList closed) -> Result<> {
    if (job.patches) expected.rows += csv_of(closed, job.table_form(map.info()));
    return {};
  };
  const ClassWatcher watcher(map, job);
  TRY_ASSIGN(const Totals totals, run_reference(watcher.source(), job, {.patches = keep}));
  TRY_ASSIGN(const auto absent, watcher.absent());
  expected.result = report(totals, job, map.info(), absent);
  return expected;
}

// A request for a list of maps gets one layer.
Result<> check_text(const std::string& text, const Request& request, const Json& expected) {
  if (request.body.at("raster") == map_name) return check_document(text, expected);
  Json layer = {{"layer", map_name}};
  layer.update(expected);
  layer.erase("run");
  return check_document(text, {{"layers", Json::array({layer})}});
}

}  // namespace

Result<> check_census(Store& store, const std::string& result_folder, const Request& request,
                      const CellSource& map) {
  TRY_ASSIGN(const ResultFile result, read_result(store, result_folder));
  TRY_ASSIGN(const Expected expected, expected_of(request, map));
  TRY_ASSIGN(const std::string text, text_of(store, result_folder, result));
  TRY(check_text(text, request, expected.result));
  if (expected.job.labels) TRY(check_labels(store, result, expected.job, map));
  return check_table(store, result, expected.job, map.info(), expected.rows);
}

Result<> check_query(const std::string& text, const Request& request, const CellSource& map) {
  TRY_ASSIGN(const Expected expected, expected_of(request, map));
  return check_text(text, request, expected.result);
}

Result<> check_import(Store& store, const std::string& map_folder, const CellSource& source) {
  TRY_ASSIGN(const auto map, PackedMap::open({&store, [](Store*) {}}, map_folder));
  const Rect all = source.info().rect();
  if (map->info().rect() != all) return fail(Problem::failed, "the map has another size");
  Cells stored;
  Cells given;
  TRY(map->read(all, stored));
  TRY(source.read(all, given));
  for (int64_t row = 0; row < all.rows; ++row) {
    for (int64_t col = 0; col < all.cols; ++col) {
      if (stored.code_at(col, row) == given.code_at(col, row)) continue;
      return fail(Problem::failed, "the map differs from its source at {},{}", col, row);
    }
  }
  return {};
}

}  // namespace patchcensus::sim
