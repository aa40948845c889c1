#include "raster/vrt/mosaic.h"

#include <cmath>
#include <cstring>
#include <filesystem>
#include <set>

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/crs/stated_unit.h"
#include "raster/open_dataset.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

MaybeMosaic read_nested(GDALRasterBandH band, int depth);

// As x, y, width and height, each -1 if it is absent.
std::array<double, 4> box_of(const CPLXMLNode* source, const std::string& name) {
  const auto number = [&](const char* key) {
    return GDAL(CPLAtof)(GDAL(CPLGetXMLValue)(source, (name + key).c_str(), "-1"));
  };
  return {number(".xOff"), number(".yOff"), number(".xSize"), number(".ySize")};
}

// A member may start or end inside a cell, which GDAL then fills.
Rect destination_of(const CPLXMLNode* source, const Rect& map) {
  const auto [x, y, width, height] = box_of(source, "DstRect");
  if (!(width >= 0 && height >= 0)) return map;

  constexpr double rounding = 1e-3;
  const auto within = [](double edge, int64_t limit) {
    return static_cast<int64_t>(std::fmin(std::fmax(edge, 0), static_cast<double>(limit)));
  };
  const int64_t col = within(std::floor(x + rounding), map.cols);
  const int64_t row = within(std::floor(y + rounding), map.rows);
  return {col, row, within(std::ceil(x + width - rounding), map.cols) - col,
          within(std::ceil(y + height - rounding), map.rows) - row};
}

// The cells of a member that land within the mosaic.
Rect origin_of(const CPLXMLNode* source, const Rect& map) {
  const auto from = box_of(source, "SrcRect");
  const auto to = box_of(source, "DstRect");
  if (!(from[2] > 0 && from[3] > 0 && to[2] > 0 && to[3] > 0)) return map;
  const auto back = [&](size_t axis, double edge, int64_t limit) {
    const double within = std::fmin(std::fmax(edge, 0), static_cast<double>(limit));
    const double cell = from[axis] + (within - to[axis]) * from[axis + 2] / to[axis + 2];
    return static_cast<int64_t>(std::round(std::fmin(std::fmax(cell, -1), max_side_cells)));
  };
  const int64_t col = back(0, to[0], map.cols);
  const int64_t row = back(1, to[1], map.rows);
  return {col, row, back(0, to[0] + to[2], map.cols) - col, back(1, to[1] + to[3], map.rows) - row};
}

bool has(const CPLXMLNode* node, const char* key) {
  return GDAL(CPLGetXMLValue)(node, key, nullptr) != nullptr;
}

bool is_zero(const CPLXMLNode* node, const char* key) {
  return GDAL(CPLAtof)(GDAL(CPLGetXMLValue)(node, key, "1")) == 0;
}

int band_at(const CPLXMLNode* node, const char* key) {
  return std::atoi(GDAL(CPLGetXMLValue)(node, key, "1"));
}

std::optional<double> number_at(const CPLXMLNode* node, const char* key) {
  return has(node, key) ? std::optional(GDAL(CPLAtof)(text_at(node, key).data())) : std::nullopt;
}

Conversion conversion_into(GDALRasterBandH band) {
  return {.type = GDAL(GDALGetRasterDataType)(band),
          .is_signed = is_signed(band),
          .nodata = nodata_of(band),
          .cells = {0, 0, max_side_cells, max_side_cells}};
}

Conversion conversion_of(const CPLXMLNode* source, GDALRasterBandH mosaic) {
  Conversion conversion = conversion_into(mosaic);
  conversion.hidden = number_at(source, "NODATA");
  conversion.uses_mask = has(source, "UseMaskBand");
  if (has(source, "SrcRect.xSize")) conversion.cells = origin_of(source, rect_of(mosaic));
  for (const char* key : {"ScaleRatio", "ScaleOffset", "Exponent", "LUT", "ColorTableComponent"}) {
    if (has(source, key)) conversion.type = GDT_Unknown;
  }
  return conversion;
}

// gdalbuildvrt gives the band the no-data value of the first member that has one.
void mark_foreign_nodata(std::vector<MosaicMember>& members) {
  const auto shares_it = [](const MosaicMember& member) {
    return member.conversion.hidden && member.conversion.hidden == member.conversion.nodata;
  };
  if (std::ranges::none_of(members, shares_it)) return;
  for (MosaicMember& member : members) {
    member.conversion.has_foreign_nodata = !shares_it(member);
    member.verbatim &= shares_it(member);
  }
}

void add_unit(GDALDatasetH vrt, std::vector<MosaicMember>& members) {
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  const bool is_stated = GDAL(GDALGetMetadataItem)(vrt, "x#units", nullptr) != nullptr;
  const double unit_m = unit_of_crs_m(GDAL(GDALGetSpatialRef)(vrt));
  for (MosaicMember& member : members) {
    member.has_stated_unit = is_stated;
    member.crs_unit_m = unit_m;
  }
}

// A member's no-data cells are left as the mosaic's no-data value, which may be the same.
bool keeps_values(const CPLXMLNode* source, GDALRasterBandH mosaic) {
  const std::set<std::string_view> harmless{"SimpleSource",     "ComplexSource", "SourceFilename",
                                            "SourceProperties", "SourceBand",    "resampling",
                                            "SrcRect",          "DstRect",       "NODATA"};
  for (const CPLXMLNode* child : children_of(source)) {
    if (!harmless.contains(child->pszValue)) return false;
  }
  const char* hidden = GDAL(CPLGetXMLValue)(source, "NODATA", nullptr);
  const auto nodata = nodata_of(mosaic);
  const auto same = [](double a, double b) { return a == b || (std::isnan(a) && std::isnan(b)); };
  return harmless.contains(source->pszValue) &&
         (hidden == nullptr || (nodata && same(*nodata, GDAL(CPLAtof)(hidden))));
}

std::vector<MosaicMember> members_within(const MosaicMember& member, int depth) {
  const Dataset dataset = depth < deepest_nesting ? open_if_vrt(member) : nullptr;
  if (!dataset) return {};
  return read_nested(GDAL(GDALGetRasterBand)(dataset.get(), member.band), depth + 1)
      .value_or(std::vector<MosaicMember>());
}

MosaicMember member_of(const CPLXMLNode* source, GDALRasterBandH mosaic,
                       const std::filesystem::path& folder, int depth) {
  MosaicMember member{.rect = destination_of(source, rect_of(mosaic)),
                      .path = source_path(child_of(source, "SourceFilename"), folder),
                      .band = band_at(source, "SourceBand"),
                      .opaque = !has(source, "NODATA") && !has(source, "UseMaskBand"),
                      .hides_zeros = is_zero(source, "NODATA"),
                      .conversion = conversion_of(source, mosaic)};
  if (!marks_gaps(mosaic)) member.needed = origin_of(source, rect_of(mosaic));
  const auto from = box_of(source, "SrcRect");
  const auto to = box_of(source, "DstRect");
  const auto whole = [](double n) { return n == std::floor(n) && std::abs(n) <= max_side_cells; };
  member.verbatim = member.band > 0 && std::ranges::all_of(from, whole) &&
                    std::ranges::all_of(to, whole) && from[2] > 0 && from[2] == to[2] &&
                    from[3] == to[3] && keeps_values(source, mosaic);
  if (member.verbatim) {
    member.col_shift = static_cast<int64_t>(from[0] - to[0]);
    member.row_shift = static_cast<int64_t>(from[1] - to[1]);
    if (member.opaque) member.inner = members_within(member, depth);
  }
  return member;
}

// Whether a band applies a function to its members' values, or clamps them to fewer bits.
bool computes_values(GDALRasterBandH band, const CPLXMLNode* element) {
  return text_at(element, "subClass") == "VRTDerivedRasterBand" ||
         GDAL(GDALGetMetadataItem)(band, "NBITS", "IMAGE_STRUCTURE") != nullptr;
}

// Null if `vrt` is.
const CPLXMLNode* element_of(GDALRasterBandH band, const CPLXMLNode* vrt) {
  int bands = 0;
  for (const CPLXMLNode* child : children_of(vrt)) {
    const bool is_band = child->pszValue == std::string_view("VRTRasterBand");
    if (is_band && ++bands == GDAL(GDALGetBandNumber)(band)) return child;
  }
  return nullptr;
}

void add_what_is_left(const Rect& whole, const Rect& member, std::vector<Rect>& left) {
  const Rect cut = intersect(whole, member);
  if (cut.empty()) return left.push_back(whole);
  for (const Rect& part : {
           Rect{whole.col, whole.row, whole.cols, cut.row - whole.row},
           Rect{whole.col, cut.row, cut.col - whole.col, cut.rows},
           Rect{cut.end_col(), cut.row, whole.end_col() - cut.end_col(), cut.rows},
           Rect{whole.col, cut.end_row(), whole.cols, whole.end_row() - cut.end_row()},
       }) {
    if (!part.empty()) left.push_back(part);
  }
}

std::string describe_member(std::string_view cols, std::string_view rows, std::string_view type) {
  if (cols.empty() || rows.empty() || type.empty()) return {};
  // Before version 3.7 GDAL has one name for both kinds of byte.
  return fmt::format("{} x {} cells of {}", cols, rows, type == "Int8" ? "Byte" : type);
}

// <SimpleSource>, <ComplexSource> and their kin.
std::vector<const CPLXMLNode*> sources_in(const CPLXMLNode* band) {
  std::vector<const CPLXMLNode*> sources = children_of(band);
  std::erase_if(sources, [](const CPLXMLNode* child) {
    return !std::string_view(child->pszValue).ends_with("Source");
  });
  return sources;
}

// GDAL drops these notes when it opens a VRT, so they come from the file itself.
void add_what_was_built_from(GDALRasterBandH band, std::vector<MosaicMember>& members) {
  const ErrorTrap ignored;  // A VRT may exist only in memory.
  const Xml file(GDAL(CPLParseXMLFile)(GDAL(GDALGetDescription)(GDAL(GDALGetBandDataset)(band))));
  const CPLXMLNode* root = file.get();  // A declaration or a comment may come first.
  while (root != nullptr && root->pszValue != std::string_view("VRTDataset")) root = root->psNext;
  const auto sources = sources_in(element_of(band, root));
  for (size_t i = 0; i < members.size() && sources.size() == members.size(); ++i) {
    members[i].built_from = describe_member(text_at(sources[i], "SourceProperties.RasterXSize"),
                                            text_at(sources[i], "SourceProperties.RasterYSize"),
                                            text_at(sources[i], "SourceProperties.DataType"));
  }
}

MaybeMosaic read_nested(GDALRasterBandH band, int depth) {
  const Xml vrt = xml_of(GDAL(GDALGetBandDataset)(band));
  const CPLXMLNode* element = element_of(band, vrt.get());
  const auto folder = folder_of(GDAL(GDALGetBandDataset)(band));
  std::vector<MosaicMember> members;
  for (const CPLXMLNode* source : sources_in(element)) {
    members.push_back(member_of(source, band, folder, depth));
  }
  if (members.empty()) return std::nullopt;
  add_what_was_built_from(band, members);
  if (computes_values(band, element)) {
    for (MosaicMember& member : members) {
      member.verbatim = false;
      member.conversion.type = GDT_Unknown;
    }
  }
  mark_foreign_nodata(members);
  add_unit(GDAL(GDALGetBandDataset)(band), members);
  return members;
}

// Only GDAL's short cut for the nearest neighbour among small integers leaves them alone.
bool moves_values_off_nodata(const CPLXMLNode* warp, GDALDataType type) {
  const bool has_short_cut = type == GDT_Byte || type == GDT_Int16 || type == GDT_UInt16;
  const bool declines_it = std::ranges::any_of(children_of(warp), [](const CPLXMLNode* option) {
    return strcasecmp(text_at(option, "name").data(), "USE_GENERAL_CASE") == 0;
  });
  const std::string_view resampling = text_at(warp, "ResampleAlg");
  const bool is_nearest = resampling.empty() || resampling == "NearestNeighbour";
  return GDAL(GDALDataTypeIsInteger)(type) != 0 && (!has_short_cut || declines_it || !is_nearest);
}

// GDAL paints them over whatever lies beneath.
void add_inner_gaps(const MosaicMember& member, const Rect& rect, std::vector<Rect>& gaps) {
  if (member.inner.empty()) return;
  for (const Rect& gap : view_within(rect, member).gaps) {
    gaps.push_back({gap.col - member.col_shift, gap.row - member.row_shift, gap.cols, gap.rows});
  }
}

}  // namespace

MaybeMosaic read_mosaic(GDALRasterBandH band) {
  return read_nested(band, 0);
}

std::optional<Warp> read_warp(GDALRasterBandH band) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  const Xml vrt = xml_of(dataset);
  const CPLXMLNode* options = child_of(vrt.get(), "GDALWarpOptions");
  if (options == nullptr) return std::nullopt;
  const CPLXMLNode* mapping = child_of(child_of(options, "BandList"), "BandMapping");
  while (mapping != nullptr && band_at(mapping, "dst") != GDAL(GDALGetBandNumber)(band)) {
    mapping = mapping->psNext;
  }
  Conversion conversion = conversion_into(band);
  conversion.hidden = number_at(mapping, "SrcNoDataReal");
  conversion.uses_mask = true;
  conversion.working_type =
      GDAL(GDALGetDataTypeByName)(GDAL(CPLGetXMLValue)(options, "WorkingDataType", ""));
  conversion.avoids_nodata =
      has(mapping, "DstNoDataReal") && moves_values_off_nodata(options, conversion.working_type);
  return Warp{
      .source = {.path = source_path(child_of(options, "SourceDataset"), folder_of(dataset)),
                 .band = band_at(mapping, "src"),
                 .hides_zeros = is_zero(mapping, "SrcNoDataReal"),
                 .conversion = conversion},
      .marks_gaps = has(options, "DstAlphaBand") || has(mapping, "DstNoDataReal")};
}

// Opening each of thousands of members would take seconds, or minutes over a network. So we look at
// the start of a local file, as GDAL does, and believe the name of a remote TIFF.
bool may_be_vrt(const std::string& path) {
  if (const auto start = start_of_local_file(path))
    return start->find("<VRTDataset") != start->npos;
  return strcasestr(path.c_str(), ".tif") == nullptr || strcasestr(path.c_str(), "vrt") != nullptr;
}

Dataset open_if_vrt(const MosaicMember& member) {
  if (!may_be_vrt(member.path)) return nullptr;
  auto dataset = open_dataset(member.path);
  if (!dataset || member.band < 1 || member.band > GDAL(GDALGetRasterCount)(dataset->get())) {
    return nullptr;
  }
  return std::move(*dataset);
}

Result<> check_size(const MosaicMember& member, GDALDatasetH dataset) {
  const Rect held{0, 0, GDAL(GDALGetRasterXSize)(dataset), GDAL(GDALGetRasterYSize)(dataset)};
  if (held.contains(member.needed)) return {};
  return fail(Problem::bad_input,
              "{} is smaller than its place in the mosaic, and the rest would count as class 0; "
              "build the VRT again.",
              shown_name_of(member.path));
}

Result<> check_is_as_built(const MosaicMember& member, GDALDatasetH dataset) {
  if (member.built_from.empty() || member.band < 1 ||
      member.band > GDAL(GDALGetRasterCount)(dataset)) {
    return {};
  }
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, member.band);
  const std::string now =
      describe_member(std::to_string(rect_of(band).cols), std::to_string(rect_of(band).rows),
                      GDAL(GDALGetDataTypeName)(GDAL(GDALGetRasterDataType)(band)));
  if (now == member.built_from) return {};
  return fail(Problem::bad_input,
              "{} has {}, but had {} when its VRT was built; build the VRT again.",
              shown_name_of(member.path), now, member.built_from);
}

MosaicView view_of(const Rect& rect, const std::vector<MosaicMember>& members) {
  MosaicView view{.rect = rect, .gaps = {rect}};
  for (const MosaicMember& member : members) {
    if (intersect(rect, member.rect).empty()) continue;
    view.members.push_back(&member);
    std::vector<Rect> left;
    for (const Rect& gap : view.gaps) add_what_is_left(gap, member.rect, left);
    view.gaps = std::move(left);
    add_inner_gaps(member, rect, view.gaps);
  }
  return view;
}

MosaicView view_within(const Rect& rect, const MosaicMember& member) {
  const Rect part = intersect(rect, member.rect);
  return view_of({part.col + member.col_shift, part.row + member.row_shift, part.cols, part.rows},
                 member.inner);
}

}  // namespace patchcensus
