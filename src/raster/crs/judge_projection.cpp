#include "raster/crs/judge_projection.h"

#include "grid/grid_bytes.h"
#include "grid/way_round.h"
#include "raster/crs/distortion.h"
#include "raster/crs/georeference.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

bool is_about_distortion(const std::string& warning) {
  return warning.starts_with(warning_about_distortion);
}

// Earlier versions warned if areas were over 1% off. Where they did not, and the projection keeps
// angles, lengths are right too. A map beside the origin may be in kilometres.
bool was_found_true(const MapInfo& map) {
  const auto has = [&](std::string_view text) {
    return map.crs_wkt.find(text) != std::string::npos;
  };
  return (has(R"(METHOD["Transverse Mercator)") || has(R"(METHOD["Lambert Conic Conformal)")) &&
         std::ranges::none_of(map.warnings, is_about_distortion) && !is_beside_the_origin(map);
}

// Version 0.4.0 stored it beside any distortion, however small.
void drop_advice_to_reproject(MapInfo& map) {
  for (std::string& warning : map.warnings) {
    const size_t advice = warning.rfind(fmt::format("; {}", advice_about_distortion));
    if (is_about_distortion(warning) && advice != std::string::npos)
      warning.replace(advice, std::string::npos, ".");
  }
}

// Only what PROJ needs, so that maps on one grid share an answer.
MapInfo grid_of(const MapInfo& map) {
  return {.shape = map.shape, .cell = map.cell_on_the_map(), .transform = map.transform};
}

Result<std::string> ask_proj(const MapInfo& map) {
  Writer grid;
  write_map_info(grid, grid_of(map));
  return uses_sandboxes() ? ask_about_crs(Operation::judge_projection, map.crs_wkt, grid.take())
                          : answer_about_projection(map.crs_wkt, grid.take());
}

// A machine that only labels imported maps need not have GDAL. The map then opens, but with
// spoiled sizes and no distortion, so that fit_to_map refuses a job that wants them on the ground.
void do_without_proj(MapInfo& map) {
  if (map.distortion) return;
  if (measure_on_cylinder(map)) return void(std::erase_if(map.warnings, is_about_distortion));
  map.cell.spoiled = {.areas = true, .lengths = true, .shares = true};
  map.warnings.emplace_back(
      "An earlier version imported this map, and without GDAL nothing confirms that its projection "
      "keeps lengths; install GDAL.");
}

tl::unexpected<Error> misread() {
  return fail(Problem::failed, "The map's projection was misread; please report this as a bug.");
}

}  // namespace

void judge_projection(MapInfo& map, const Reference& reference) {
  if (reference.lacks_origin) return map.set_distortion({});
  if (MapInfo laid = map; measure_on_cylinder(laid) && confirms_ground(laid, reference.crs)) {
    map = std::move(laid);
    return;
  }
  std::vector<LocalScale> scales = local_scales(map, reference.crs);
  const Distortion distortion = Distortion::over(scales);
  map.set_distortion(distortion);
  if (map.cell.spoiled.any()) map.scales = std::move(scales);
  if (distortion == Distortion()) return;
  // A warp turns straight edges into stairs, which costs more than a small distortion does.
  map.warnings.push_back(fmt::format(
      "{}{}) distorts {}{}", warning_about_distortion, text_of(GDAL(OSRGetName)(reference.crs)),
      amounts_of(distortion, negligible_distortion),
      map.cell.spoiled.any() ? "; " + advice_to_reproject(map, reference) : "."));
}

Result<std::string> answer_about_projection(const std::string& crs_wkt, std::string_view grid) {
  TRY(load_gdal());
  const ErrorTrap ignored;
  Reader in(grid);
  MapInfo map = read_map_info(in);
  map.crs_wkt = crs_wkt;
  if (const Crs crs = crs_from(crs_wkt); in.finished() && is_projected(crs.get())) {
    if (looks_like_kilometres(map, crs.get())) {
      give_up_on_sizes(map, "The map's coordinates look like kilometres, but its CRS is in metres",
                       "import it again.");
    } else {
      judge_projection(map, {crs.get()});
    }
  }
  Writer out;
  write_map_info(out, map);
  for (const LocalScale& scale : map.scales) out.fixed(scale);
  return out.take();
}

Result<> judge_stored_projection(MapInfo& map) {
  const bool is_projected = map.crs_wkt.find("PROJCRS[") != std::string::npos ||
                            map.crs_wkt.find("PROJCS[") != std::string::npos;
  if (!is_projected || !map.cell.known) return {};
  const auto lacks_origin = [](const std::string& warning) {
    return warning.starts_with("The array's upper left corner is taken to be");
  };
  if (std::ranges::any_of(map.warnings, lacks_origin)) return {};
  if (map.distortion && !map.cell.spoiled.any()) drop_advice_to_reproject(map);
  if (map.distortion ? !map.cell.spoiled.any() : was_found_true(map)) return {};
  const auto answer = ask_proj(map);
  if (!answer && is_for_want_of_gdal(answer.error())) {
    do_without_proj(map);
    return {};
  }
  TRY(answer);
  Reader in(*answer);
  const MapInfo judged = read_map_info(in);
  if (judged.cell.spoiled.any()) map.scales.resize(scales_per_side * scales_per_side);
  for (LocalScale& scale : map.scales) scale = in.fixed<LocalScale>();
  if (!in.finished()) return misread();
  if (map.distortion) return {};  // Its warning has the advice that fits its source.
  if (judged.is_cylindrical) measure_on_cylinder(map);
  if (judged.distortion) map.set_distortion(*judged.distortion);
  if (!judged.cell.gives_metres()) map.cell.known = false;
  const auto old = std::ranges::find_if(map.warnings, is_about_distortion);
  map.warnings.insert(old == map.warnings.end() ? old : map.warnings.erase(old),
                      judged.warnings.begin(), judged.warnings.end());
  return {};
}

Result<Distortion> judge_outermost_windows(const MapInfo& map, const Rect& middles, int64_t reach) {
  Writer windows;
  write_map_info(windows, grid_of(map));
  write(windows, middles);
  windows.number(reach);
  TRY_ASSIGN(const std::string answer,
             uses_sandboxes() ? ask_about_crs(Operation::judge_windows, map.crs_wkt, windows.take())
                              : answer_about_windows(map.crs_wkt, windows.take()));
  return Reader(answer).fixed<Distortion>();
}

Result<std::string> answer_about_windows(const std::string& crs_wkt, std::string_view windows) {
  TRY(load_gdal());
  const ErrorTrap ignored;
  Reader in(windows);
  const MapInfo map = read_map_info(in);
  const Rect middles = read_rect(in);
  const auto reach = static_cast<int64_t>(in.number_up_to(max_side_cells));
  const Crs crs = crs_from(crs_wkt);
  if (!in.finished() || !is_projected(crs.get())) return misread();
  Writer out;
  out.fixed(distortion_of_outermost_windows(map, crs.get(), middles, reach));
  return out.take();
}

}  // namespace patchcensus
