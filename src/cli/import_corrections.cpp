#include "cli/import_corrections.h"

#include "analyses/analysis.h"
#include "analyses/import/import_job.h"
#include "analyses/import/reclassed_source.h"
#include "census/class_options.h"
#include "cli/table.h"
#include "edits/corrected_map.h"
#include "grid/grid_bytes.h"
#include "grid/role_warnings.h"
#include "grid/unrecorded.h"
#include "net/base64.h"
#include "net/url.h"
#include "raster/vector/read_shapes.h"

namespace patchcensus {
namespace {

std::set<Code> classes_made_by(const Reclass& reclass) {
  std::set<Code> made = reclass.merged_into();
  for (const auto& [from, to] : reclass.singles) made.insert(to);
  return made;
}

Result<> check_no_data(const RasterArgument& raster, const MapInfo& tile, const Reclass& reclass,
                       const OldMap& map) {
  // A class that the rules of both the map and the tile make is none of their source's.
  std::set<Code> made = parse_reclass(map.recoding.rules).value_or(Reclass()).merged_into();
  if (is_unrecorded(map.recoding)) made = map.classes;
  std::erase_if(made, [ours = reclass.merged_into()](Code code) { return !ours.contains(code); });
  for (const Code code : map.classes) {
    if (tile.nodata.is_stated || raster.fill || std::ranges::count(tile.nodata.values, code) == 0 ||
        made.contains(code))
      continue;
    return fail(
        Problem::bad_input,
        "The tile {0} declares {1} as no-data, which is a class of the old map; give "
        "--nodata none to keep it as that class, or --fill {1} to make those cells no-data.",
        raster.path, code);
  }
  return {};
}

Result<CorrectedTile> open_tile(RasterArgument raster, const Reclass& reclass, const OldMap& map) {
  Job job{.reclass = reclass};
  raster.role = "tile";
  TRY_ASSIGN(auto cells, raster.open(job));
  for (const std::string& each : warnings_for_any_role(cells->info())) {
    print_warnings({fmt::format("The tile {}: {}", without_secrets(raster.path), each)});
  }
  TRY(check_no_data(raster, cells->info(), reclass, map));
  if (!reclass.empty()) cells = with_reclass_applied(cells, reclass);
  const MapInfo& tile = cells->info();
  const auto [col, row] =
      transformed(inverse_of(map.transform), tile.transform[0], tile.transform[3]);
  const Rect place{std::llrint(std::clamp(col, -1.0, 0x1p32)),
                   std::llrint(std::clamp(row, -1.0, 0x1p32)), tile.shape.cols, tile.shape.rows};
  MapInfo part = static_cast<const MapInfo&>(map);
  part.shape = tile.shape;
  const auto [x, y] = transformed(map.transform, std::rint(col), std::rint(row));
  part.transform[0] = x;
  part.transform[3] = y;
  if (map.rect().contains(place) && check_same_grid(part, tile)) {
    const bool is_imported_alike = reclass.empty() && tile.recoding.rules == map.recoding.rules;
    return CorrectedTile{
        cells, place,
        classes_made_by(is_imported_alike ? parse_reclass(map.recoding.rules).value_or(reclass)
                                          : reclass)};
  }
  return fail(
      Problem::bad_input,
      "The tile {} does not lie within the old map and on its grid of cells; cut or warp it "
      "with gdalwarp -r near.",
      raster.path);
}

}  // namespace

Result<std::shared_ptr<const CellSource>> open_corrections(const GivenCorrections& given,
                                                           const OldMap& old_map) {
  std::vector<CorrectedTile> opened;
  for (const RasterArgument& tile : given.tiles) {
    TRY_ASSIGN(opened.emplace_back(), open_tile(tile, given.reclass, old_map));
  }
  const Code told = given.tile_nodata == "keep" ? unchanged_code : no_data;
  auto of_tiles = corrections_from(old_map, old_map.classes, std::move(opened),
                                   given.tile_nodata.empty() ? unconfirmed_gap_code : told);
  TRY_ASSIGN(Shapes edits,
             given.edits.empty() ? Shapes() : shapes_from_file(given.edits, ShapeUse::edits));
  const std::vector classes(old_map.classes.begin(), old_map.classes.end());
  return with_changes(std::move(of_tiles), given.overlays, std::move(edits), given.reclass,
                      {old_map, classes});
}

Result<OldMap> grid_of_map(ApiClient& client, const Json& document) {
  const std::string path = fmt::format("/v1/maps/{}/{}/layout", document.value("name", ""),
                                       document.value("version", ""));
  TRY_ASSIGN(const Json layout, client.ask({.path = path}));
  const std::string bytes = from_base64(layout.value("grid", ""));
  Reader in(bytes);
  OldMap map{read_map_info(in)};
  for (const Json& each : layout.at("classes")) map.classes.insert(each.at("class").get<Code>());
  if (const Json saved = document.value("legend", Json()); legend_of_classes().check(saved)) {
    for (const auto& [code, style] : legend_from(saved)) {
      if (!style.name.empty()) map.legend[code] = style;
    }
  }
  if (in.finished()) return map;
  return fail(Problem::failed,
              "The cluster describes its map in another way; use its version of patchcensus.");
}

}  // namespace patchcensus
