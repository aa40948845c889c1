#include "raster/vrt/computed_vrt.h"

#include <cmath>

#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/files/locations.h"
#include "raster/files/snapshot.h"
#include "raster/tiles/tile_grid.h"
#include "raster/vrt/member_values.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/sources.h"
#include "raster/vrt/tile_list.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

using Meanings = std::shared_ptr<MemberMeanings>;

constexpr double rounding = 1e-3;  // In cells. GDAL takes an edge that close for a whole number.

// Those of which the member covers at least that share, along each axis.
Rect cells_of(const VrtMember& member, double share, const Rect& map) {
  const auto within = [](double edge, int64_t limit) {
    return static_cast<int64_t>(std::fmin(std::fmax(edge, 0), static_cast<double>(limit)));
  };
  const auto& [x, y] = member.spans;
  const int64_t col = within(std::floor(x.to + share), map.cols);
  const int64_t row = within(std::floor(y.to + share), map.rows);
  return {col, row, within(std::ceil(x.to_end() - share), map.cols) - col,
          within(std::ceil(y.to_end() - share), map.rows) - row};
}

// As gdal_translate makes it to give one file a CRS. That is no mosaic, and can have no gap.
bool only_describes_a_file(const VrtBand& vrt, const Rect& map) {
  if (vrt.kind != VrtKind::tile_list || vrt.members.size() != 1) return false;
  const VrtMember& file = vrt.members.front();
  return file.has_place && !file.hidden && !file.uses_mask &&
         cells_of(file, 1 - rounding, map) == map;
}

void add_uncovered(const Rect& rect, std::span<const Rect> covers, std::vector<Rect>& parts) {
  if (rect.empty()) return;
  if (covers.empty()) return parts.push_back(rect);
  const Rect cut = intersect(rect, covers.front());
  if (cut.empty()) return add_uncovered(rect, covers.subspan(1), parts);
  for (const Rect& part :
       {Rect{rect.col, rect.row, rect.cols, cut.row - rect.row},
        Rect{rect.col, cut.row, cut.col - rect.col, cut.rows},
        Rect{cut.end_col(), cut.row, rect.end_col() - cut.end_col(), cut.rows},
        Rect{rect.col, cut.end_row(), rect.cols, rect.end_row() - cut.end_row()}}) {
    add_uncovered(part, covers.subspan(1), parts);
  }
}

// The parts of `rects` that lie in none of the `places`.
std::vector<Rect> uncovered(const std::vector<Rect>& rects, const std::vector<Rect>& places) {
  const TileIndex index(places);
  std::vector<Rect> parts;
  for (const Rect& rect : rects) {
    std::vector<Rect> near;
    for (const size_t other : index.touching(rect)) near.push_back(places[other]);
    add_uncovered(rect, near, parts);
  }
  return parts;
}

bool fills_its_place(const VrtMember& member, VrtKind kind) {
  if (!member.used || member.hidden || member.changes_values) return false;
  if (kind != VrtKind::warped) {
    return !member.uses_mask && !member.built_from.empty() &&
           Rect{0, 0, member.built_shape.cols, member.built_shape.rows}.contains(*member.used);
  }
  const auto source = open_dataset(member.path);
  if (!source || member.band < 1 || member.band > GDAL(GDALGetRasterCount)(source->get()))
    return false;
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(source->get(), member.band);
  return !marks_gaps(band) && rect_of(band).contains(*member.used);
}

// A gap would lie next to some member. A finer VRT above would show even a sliver of a cell.
bool has_no_gap(const VrtBand& vrt, const Rect& map, int depth) {
  const double share = depth == 0 ? rounding : 1 - 1e-9;  // See made_up_cells().
  std::vector<Rect> places;
  std::vector<Rect> surroundings;
  for (const VrtMember& member : vrt.members) {
    if (vrt.has_function || !fills_its_place(member, vrt.kind)) return false;
    const Rect place = vrt.kind == VrtKind::warped ? map : cells_of(member, share, map);
    if (place.empty()) continue;
    places.push_back(place);
    surroundings.push_back(intersect(grown(place, 1), map));
  }
  return !places.empty() && uncovered(surroundings, places).empty();
}

// We suggest --nodata only for the VRT that was named. Another's own value would become a class.
// Without `keeps_zeros`, a VRT above this one turns its zeros into another value.
Result<> check_marks_gaps(GDALRasterBandH band, const VrtBand& vrt, int depth, bool keeps_zeros) {
  const RasterOptions& options = Snapshot::current()->options();
  if (vrt.marks_gaps || options.nodata == no_data) return {};
  if (keeps_zeros && options.says_what_zero_is()) return {};
  if (only_describes_a_file(vrt, rect_of(band)) || has_no_gap(vrt, rect_of(band), depth)) return {};
  const std::string path = text_of(GDAL(GDALGetDescription)(GDAL(GDALGetBandDataset)(band)));
  const char* remedy =
      "make it again with gdalbuildvrt -vrtnodata VALUE or gdal_translate -a_nodata";
  if (stands_in_for_a_mosaic(path)) remedy = "join its tiles with gdalbuildvrt -vrtnodata";
  if (vrt.kind == VrtKind::warped) remedy = "make it again with gdalwarp -dstnodata";
  if (vrt.has_function) remedy = "give it one with gdal_edit.py -a_nodata";
  return fail(Problem::bad_input,
              "GDAL computes the cells of {}, and would fill any gap with class 0, since {} has no "
              "no-data value; {} VALUE, where VALUE fits the cells' type and is not a class{}.",
              Snapshot::current()->name(), depth == 0 ? "it" : vrt.name, remedy,
              depth > 0
                  ? ", and then make the VRTs above it again"
                  : ", or pass --nodata 0 if 0 is no class, or --nodata none if there are no gaps");
}

Result<> check_keeps_its_nodata(GDALRasterBandH band, const VrtBand& vrt) {
  const std::optional<double> stated = Snapshot::current()->options().nodata;
  if (!stated || stated == no_data || !vrt.nodata || !vrt.marks_gaps || std::isnan(*vrt.nodata) ||
      stated == vrt.nodata || Snapshot::current()->options().fill.covers(*vrt.nodata) ||
      mask_of(band) != nullptr) {
    return {};
  }
  return fail(Problem::bad_input,
              "GDAL fills the gaps of {0} with {1}, which --nodata {2} would make a class; give "
              "--fill {2} to leave out both, or --nodata none if there are no gaps.",
              vrt.name, *vrt.nodata, *stated);
}

Result<> check_passes_on_gaps(GDALRasterBandH band, const VrtBand& vrt, const VrtMember& member,
                              const VrtBand& inner) {
  const RasterOptions& options = Snapshot::current()->options();
  if (!inner.marks_gaps || options.nodata == no_data) return {};
  const double gap = inner.nodata.value_or(0);
  const bool is_left_out = is_same_value(options.nodata ? options.nodata : vrt.nodata, gap);
  const bool reads_mask =
      vrt.kind == VrtKind::warped ? !inner.nodata : member.uses_mask || mask_of(band) != nullptr;
  if (reads_mask || is_same_value(member.hidden, gap) || (is_left_out && !member.changes_values))
    return {};
  return fail(Problem::bad_input,
              "The gaps of {1} would count as a class, since {0} does not take over its no-data "
              "value or its mask; make {0} again with gdalwarp -dstnodata VALUE, and with no other "
              "option about no-data.",
              vrt.name, inner.name);
}

// The alpha band of gdalbuildvrt -addalpha is a constant over each member, whatever that masks.
Result<> check_alpha_keeps_masks(GDALRasterBandH band, const VrtBand& vrt, bool keeps_zeros) {
  const RasterOptions& options = Snapshot::current()->options();
  const auto masked = std::ranges::find_if(vrt.members, &VrtMember::uses_mask);
  if (vrt.kind == VrtKind::warped || vrt.nodata || masked == vrt.members.end() ||
      (keeps_zeros && options.says_what_zero_is()) || mask_of(band) == nullptr ||
      (GDAL(GDALGetMaskFlags)(band) & GMF_ALPHA) == 0) {
    return {};
  }
  TRY_ASSIGN(const auto alpha, read_vrt_band(mask_of(band)));
  const auto is_constant = [](const VrtMember& member) {
    return member.changes_values && !member.uses_mask;
  };
  if (!alpha || std::ranges::none_of(alpha->members, is_constant)) return {};
  return fail(Problem::bad_input,
              "The masked cells of {1} would count as class 0, since the alpha band of {0} ignores "
              "its mask; make {0} again without -addalpha.",
              vrt.name, shown_name_of(masked->path));
}

// For each member, whether GDAL paints it over an earlier one.
std::vector<bool> covering_members(GDALRasterBandH band, const VrtBand& vrt) {
  std::vector<bool> covers(vrt.members.size());
  if (vrt.has_function) return covers;
  std::vector<Rect> places;
  for (const VrtMember& member : vrt.members)
    places.push_back(cells_of(member, 0.5, rect_of(band)));
  const TileIndex index(places);
  for (size_t i = 0; i < places.size(); ++i) {
    covers[i] = !places[i].empty() && index.touching(places[i]).front() < i;
  }
  return covers;
}

// Asks GDAL for a cell beyond the VRT's edge, where no member has data.
bool function_exposes_nodata(GDALRasterBandH band, const VrtBand& vrt) {
  const RasterOptions& options = Snapshot::current()->options();
  if (!vrt.has_function || options.nodata == no_data || mask_of(band) != nullptr) return false;
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  constexpr int64_t far = 1 << 30;
  const Xml xml = xml_of(dataset);
  GDAL(CPLSetXMLValue)(xml.get(), "#rasterXSize", std::to_string(far + 1).c_str());
  const KeptErrorState state;
  const ErrorTrap ignored;  // Reading the VRT itself will meet the same error.
  const Dataset wider = open_edited(dataset, xml);
  if (!wider) return false;
  GDALRasterBandH same = GDAL(GDALGetRasterBand)(wider.get(), GDAL(GDALGetBandNumber)(band));
  std::array<double, 2> stored{};  // Wide enough for any type.
  if (!read_values(same, {far, 0, 1, 1}, reinterpret_cast<uint8_t*>(stored.data()), 1))
    return false;
  double value = 0;
  GDAL(GDALCopyWords64)(stored.data(), GDAL(GDALGetRasterDataType)(band), 0, &value, GDT_Float64, 0,
                        1);
  return !std::isnan(value) && value != (options.nodata ? options.nodata : vrt.nodata) &&
         !options.fill.covers(value);
}

// For a VRT beneath a computed one, where we cannot leave such cells out.
Result<> check_makes_up_no_cells(const VrtBand& vrt, const Rect& map) {
  if (made_up_cells(vrt, map).empty()) return {};
  return fail(
      Problem::bad_input,
      "In {}, an edge of a tile lies between the lines of the grid, and GDAL would make up a "
      "row or a column there for the VRT above it; resample the tiles with gdalwarp -tr WIDTH "
      "HEIGHT "
      "-dstnodata VALUE TILES fixed.tif.",
      vrt.name);
}

// A mixture in floats is a fraction, which no job takes for a class.
Result<> check_mixes_no_classes(GDALRasterBandH band, const VrtBand& vrt) {
  if (std::ranges::none_of(vrt.members, &VrtMember::mixes_cells) ||
      GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) == 0) {
    return {};
  }
  return fail(
      Problem::bad_input,
      "{0} is resampled by mixing neighbouring cells, which makes up classes; make it again "
      "with -r near or -r mode, or if its values are amounts, write them to a file with: "
      "gdal_translate {1} amounts.tif",
      vrt.name, shell_word(Snapshot::current()->name()));
}

// We learn that a member is needed when GDAL reads its file. That is sure only for a GeoTIFF that
// comes through our file system, and that GDAL has not opened along with a warp.
Result<> check_member(const VrtMember& member, const Conversion& conversion, bool is_warped,
                      ReadChecks& checks, const Meanings& meanings) {
  const bool can_wait = is_plain_geotiff(member.path) && gdal_path_of(member.path) == member.path;
  if (const auto source = is_warped ? open_dataset(member.path) : Dataset(); source && *source) {
    TRY(check_header(member, source->get()));
  }
  const auto check = [member, conversion, can_wait, meanings]() -> Result<> {
    pin_member(member.path);
    const auto dataset = open_dataset(member.path);
    if (!dataset) return can_wait ? fail(dataset.error()) : Result<>();  // It may not be needed.
    TRY(check_header(member, dataset->get()));
    if (member.band >= 1 && member.band <= GDAL(GDALGetRasterCount)(dataset->get()) &&
        driver_of(dataset->get()) != "VRT") {
      TRY(meanings->add(GDAL(GDALGetRasterBand)(dataset->get(), member.band), member.path));
    }
    return check_values(member, conversion, dataset->get());
  };
  if (!can_wait) return check();
  checks.put_off(member.path, check);
  return {};
}

Result<> check_vrt(GDALRasterBandH band, const VrtBand& vrt, ReadChecks& checks, int depth,
                   bool keeps_zeros, const std::vector<double>& left_out,
                   const Meanings& meanings) {
  // A VRT that changes a member's values may well bring them to the others' codes.
  const auto meanings_for = [&](const VrtMember& member) {
    return member.changes_values || vrt.has_function ? std::make_shared<MemberMeanings>()
                                                     : meanings;
  };
  const bool exposes_nodata = function_exposes_nodata(band, vrt);
  const bool is_warped = vrt.kind == VrtKind::warped;
  for (const VrtMember& member : vrt.members) {
    TRY_ASSIGN(const InnerVrt inner, open_inner_vrt(member, depth));
    if (!inner.vrt) continue;
    const Meanings of_member = meanings_for(member);
    TRY(of_member->pass_on_scale(inner.band, member.path, inner.vrt->members));
    std::vector<double> left_out_of_it = member.changes_values ? std::vector<double>() : left_out;
    if (member.hidden) left_out_of_it.push_back(*member.hidden);
    TRY(check_vrt(
        inner.band, *inner.vrt, checks, depth + 1,
        keeps_zeros && (!member.changes_values || member.only_multiplies) && !exposes_nodata,
        left_out_of_it, of_member));
    TRY(check_makes_up_no_cells(*inner.vrt, rect_of(inner.band)));
    TRY(check_passes_on_gaps(band, vrt, member, *inner.vrt));
  }
  TRY(check_marks_gaps(band, vrt, depth, keeps_zeros));
  if (depth == 0) TRY(check_keeps_its_nodata(band, vrt));
  TRY(check_alpha_keeps_masks(band, vrt, keeps_zeros));
  TRY(check_share_a_grid(vrt));
  TRY(check_mixes_no_classes(band, vrt));
  const std::vector<bool> covers = covering_members(band, vrt);
  const bool heeds_mask =
      mask_of(band) != nullptr && Snapshot::current()->options().nodata != no_data;
  for (size_t i = 0; i < covers.size(); ++i) {
    const VrtMember& member = vrt.members[i];
    if (exposes_nodata && cells_of(member, rounding, rect_of(band)) != rect_of(band)) {
      return fail(exposed_nodata(member));
    }
    Conversion conversion = conversion_of(member, vrt, band);
    conversion.exposes_nodata = exposes_nodata;
    conversion.left_out = left_out;
    if (is_warped && depth == 0) conversion.warp = Snapshot::current()->name();
    conversion.drops_mask = !heeds_mask && !member.uses_mask;
    conversion.drops_nodata = vrt.kind == VrtKind::computed && !vrt.marks_gaps;
    conversion.covers_another = covers[i];
    conversion.spills_masked = covers[i] && heeds_mask && !member.uses_mask;
    TRY(check_member(member, conversion, is_warped, checks, meanings_for(member)));
  }
  return {};
}

}  // namespace

Result<> check_computed_vrt(GDALRasterBandH band, const VrtBand& vrt, ReadChecks& checks,
                            int depth) {
  std::vector<double> left_out;
  if (vrt.nodata && !Snapshot::current()->options().nodata) left_out.push_back(*vrt.nodata);
  return check_vrt(band, vrt, checks, depth, /*keeps_zeros=*/true, left_out, checks.meanings);
}

std::vector<Rect> made_up_cells(const VrtBand& vrt, const Rect& map) {
  if (vrt.kind == VrtKind::warped) return {};
  std::vector<Rect> covered;
  std::vector<Rect> touched;
  for (const VrtMember& member : vrt.members) {
    covered.push_back(cells_of(member, 0.5 - rounding, map));
    const Rect all = cells_of(member, rounding, map);
    if (all != covered.back()) touched.push_back(all);
  }
  return uncovered(touched, covered);
}

bool has_computed_cells(const VrtBand& vrt, int depth) {
  return vrt.kind == VrtKind::warped || vrt.has_function ||
         std::ranges::any_of(vrt.members, [&](const VrtMember& member) {
           if (member.changes_values || member.mixes_cells || member.is_resampled()) return true;
           if (!member.path.ends_with(".vrt")) return false;  // It may be one of thousands.
           const auto inner = open_inner_vrt(member, depth);
           return inner && inner->vrt && has_computed_cells(*inner->vrt, depth + 1);
         });
}

Error hidden_class(const VrtMember& member, double value) {
  return {
      Problem::bad_input,
      fmt::format("{0} has cells of class {1}, which its VRT hides because that is another "
                  "member's no-data value; make the VRT again with gdalbuildvrt -vrtnodata "
                  "VALUE, where VALUE fits the cells' type and is not a class, or pass --nodata "
                  "{1} if {1} is no class.",
                  shown_name_of(member.path), value)};
}

}  // namespace patchcensus
