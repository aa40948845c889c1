#include "raster/vrt/vrt_band.h"

#include <cmath>
#include <cstring>
#include <set>

#include "base/text.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/crs/stated_unit.h"
#include "raster/open_dataset.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

using Elements = std::vector<const CPLXMLNode*>;

bool has(const CPLXMLNode* node, const char* key) {
  return GDAL(CPLGetXMLValue)(node, key, nullptr) != nullptr;
}

std::optional<double> number_at(const CPLXMLNode* node, const std::string& key) {
  if (!has(node, key.c_str())) return std::nullopt;
  return GDAL(CPLAtof)(text_at(node, key.c_str()).data());
}

int band_at(const CPLXMLNode* node, const char* key) {
  return std::atoi(GDAL(CPLGetXMLValue)(node, key, "1"));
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

// <SimpleSource> and its kin, but no remark such as <DataSource>ESA</DataSource>.
Elements sources_in(const CPLXMLNode* band) {
  Elements sources = children_of(band);
  std::erase_if(sources, [](const CPLXMLNode* child) {
    const std::string_view name = child->pszValue;
    return !name.ends_with("Source") || (name != "ArraySource" && !has(child, "SourceFilename"));
  });
  return sources;
}

std::string describe(std::string_view cols, std::string_view rows, std::string_view type) {
  if (cols.empty() || rows.empty() || type.empty()) return {};
  // Before version 3.7 GDAL has one name for both kinds of byte.
  return fmt::format("{} x {} cells of {}", cols, rows, type == "Int8" ? "Byte" : type);
}

std::optional<Rect> cells_between(double left, double top, double right, double bottom) {
  constexpr double rounding = 1e-6;
  if (!(std::abs(left) + std::abs(top) + std::abs(right) + std::abs(bottom) < 1e12))
    return std::nullopt;
  const int64_t col = std::llrint(std::floor(std::min(left, right) + rounding));
  const int64_t row = std::llrint(std::floor(std::min(top, bottom) + rounding));
  return Rect{col, row, std::llrint(std::ceil(std::max(left, right) - rounding)) - col,
              std::llrint(std::ceil(std::max(top, bottom) - rounding)) - row};
}

// Only of a warp that neither reprojects, rotates nor cuts.
std::optional<Rect> cells_used_by(const CPLXMLNode* warp, const Rect& map) {
  const CPLXMLNode* base = child_of(warp, "Transformer");
  if (const CPLXMLNode* rough = child_of(base, "ApproxTransformer"))
    base = child_of(rough, "BaseTransformer");
  const CPLXMLNode* steps = child_of(base, "GenImgProjTransformer");
  const auto is_affine = [](const CPLXMLNode* step) {
    return std::string_view(step->pszValue).ends_with("GeoTransform");
  };
  if (steps == nullptr || has(warp, "Cutline") ||
      !std::ranges::all_of(children_of(steps), is_affine))
    return std::nullopt;
  std::array edges{0.0, 0.0, static_cast<double>(map.cols), static_cast<double>(map.rows)};
  for (const char* step : {"DstGeoTransform", "SrcInvGeoTransform"}) {
    std::vector<double> t;
    for (const std::string_view term : split(text_at(steps, step), ','))
      t.push_back(parse_number<double>(term).value_or(NAN));
    if (t.size() != 6 || t[2] != 0 || t[4] != 0) return std::nullopt;
    edges = {t[0] + t[1] * edges[0], t[3] + t[5] * edges[1], t[0] + t[1] * edges[2],
             t[3] + t[5] * edges[3]};
  }
  return cells_between(edges[0], edges[1], edges[2], edges[3]);
}

VrtMember member_of(const CPLXMLNode* source, const Rect& map,
                    const std::filesystem::path& folder) {
  static const std::set<std::string_view> placing{
      "SimpleSource", "ComplexSource", "SourceFilename", "SourceProperties", "SourceBand",
      "resampling",   "SrcRect",       "DstRect",        "NODATA",           "UseMaskBand"};
  const auto only_places = [](const CPLXMLNode* node) { return placing.contains(node->pszValue); };
  const auto span_along = [&](const std::string& axis, int64_t cells) {
    const auto at = [&](const char* rect, const char* key, int64_t otherwise) {
      return number_at(source, rect + axis + key).value_or(static_cast<double>(otherwise));
    };
    return MemberSpan{at("SrcRect.", "Off", 0), at("SrcRect.", "Size", cells),
                      at("DstRect.", "Off", 0), at("DstRect.", "Size", cells)};
  };
  return {.path = source_path(child_of(source, "SourceFilename"), folder),
          .band = band_at(source, "SourceBand"),
          .spans = {span_along("x", map.cols), span_along("y", map.rows)},
          .has_place = has(source, "SrcRect.xSize") && has(source, "DstRect.xSize"),
          .hidden = number_at(source, "NODATA"),
          .uses_mask = has(source, "UseMaskBand"),
          .changes_values =
              !only_places(source) || !std::ranges::all_of(children_of(source), only_places),
          .only_multiplies = number_at(source, "ScaleOffset") == 0 && !has(source, "LUT") &&
                             !has(source, "ColorTableComponent")};
}

// Whether a method of resampling makes values of its own. The others pick one of the cells'.
bool mixes(std::string_view method) {
  static const std::set<std::string_view> picking{"", "nea", "mod", "min", "max", "med", "qua"};
  return !picking.contains(in_lower_case(std::string(method.substr(0, 3))));
}

bool is_on_grid(const VrtMember& member) {
  return std::ranges::all_of(member.spans, [](const MemberSpan& span) {
    return std::abs(std::remainder(span.origin(), 1)) < 1e-3;
  });
}

// Between cells, any method but the nearest neighbour mixes them.
bool is_tile(const VrtMember& member, const CPLXMLNode* source) {
  const std::string method = in_lower_case(std::string(text_at(source, "resampling")));
  return member.band > 0 && !member.changes_values && !member.is_resampled() &&
         has(source, "SrcRect.xSize") == has(source, "DstRect.xSize") &&
         (is_on_grid(member) || method.empty() || method.starts_with("near"));
}

// As it opens a VRT, GDAL drops the notes on what that was built from, and any kind of source that
// a later version brought. So this compares the `loaded` sources with the VRT's own text.
Result<> compare_with_its_text(GDALRasterBandH band, const Elements& loaded, VrtBand& vrt) {
  const std::string name = GDAL(GDALGetDescription)(GDAL(GDALGetBandDataset)(band));
  const KeptErrorState state;
  const ErrorTrap ignored;  // A VRT may exist only in memory.
  if (constexpr std::string_view view = "vrt://"; in_lower_case(name).starts_with(view)) {
    // Such a view has copies of the sources that were loaded, so the VRT beneath it is no member.
    const auto beneath = open_dataset(name.substr(view.size(), name.find('?') - view.size()));
    for (int number = beneath ? GDAL(GDALGetRasterCount)(beneath->get()) : 0; number > 0;
         --number) {
      TRY(read_vrt_band(GDAL(GDALGetRasterBand)(beneath->get(), number)));
    }
    return {};
  }
  const Xml text(GDAL(CPLParseXMLString)((name.starts_with('<') ? name : text_in(name)).c_str()));
  const CPLXMLNode* root = text.get();  // A declaration or a comment may come first.
  while (root != nullptr && root->pszValue != std::string_view("VRTDataset")) root = root->psNext;
  const Elements written = sources_in(element_of(band, root));
  for (size_t i = 0; i < written.size() && written.size() >= loaded.size(); ++i) {
    const bool is_loaded =
        i < loaded.size() && std::strcmp(written[i]->pszValue, loaded[i]->pszValue) == 0;
    if (written.size() > loaded.size() && !is_loaded) {
      return fail(Problem::bad_input,
                  "This version of GDAL cannot read the {} in {}; use a newer one, or make one "
                  "file of it with the GDAL that wrote it.",
                  written[i]->pszValue, vrt.name);
    }
    vrt.members[i].built_from = describe(text_at(written[i], "SourceProperties.RasterXSize"),
                                         text_at(written[i], "SourceProperties.RasterYSize"),
                                         text_at(written[i], "SourceProperties.DataType"));
    const auto side = [&](const char* key) {
      return parse_number<int>(text_at(written[i], key)).value_or(0);
    };
    vrt.members[i].built_shape = {side("SourceProperties.RasterXSize"),
                                  side("SourceProperties.RasterYSize")};
  }
  return {};
}

Result<> add_members(GDALRasterBandH band, const CPLXMLNode* element, VrtBand& vrt) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  const Elements sources = sources_in(element);
  const auto folder = folder_of(dataset);
  for (const CPLXMLNode* source : sources) {
    vrt.members.push_back(member_of(source, rect_of(band), folder));
  }
  TRY(compare_with_its_text(band, sources, vrt));
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  const bool has_stated_unit = GDAL(GDALGetMetadataItem)(dataset, "x#units", nullptr) != nullptr;
  const double crs_unit_m = unit_of_crs_m(GDAL(GDALGetSpatialRef)(dataset));
  const bool has_integers = GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) != 0;
  const std::string kind = in_lower_case(std::string(text_at(element, "subClass")));
  vrt.has_function = !kind.empty() && kind != "vrtsourcedrasterband";
  if (vrt.has_function || mask_of(band) != nullptr) vrt.kind = VrtKind::computed;
  // Only gdal_translate copies this item from a file.
  const bool is_a_copy =
      sources.size() == 1 &&
      GDAL(GDALGetMetadataItem)(dataset, "INTERLEAVE", "IMAGE_STRUCTURE") != nullptr;
  for (size_t i = 0; i < sources.size(); ++i) {
    VrtMember& member = vrt.members[i];
    member.has_stated_unit = has_stated_unit;
    member.crs_unit_m = crs_unit_m;
    member.may_unmask = is_a_copy;
    if (const auto& [x, y] = member.spans; member.has_place) {
      member.used = cells_between(x.from, y.from, x.from + x.from_size, y.from + y.from_size);
    }
    const bool is_averaged = sources[i]->pszValue == std::string_view("AveragedSource");
    member.mixes_cells = (member.is_resampled() || !is_on_grid(member)) &&
                         (is_averaged || mixes(text_at(sources[i], "resampling")));
    vrt.has_nodata_of_a_member |= is_same_value(member.hidden, vrt.nodata);
    const bool is_rounded = has_integers && member.built_from.find("Float") != std::string::npos;
    if (is_rounded || !is_tile(member, sources[i])) vrt.kind = VrtKind::computed;
  }
  return {};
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

void add_warp(GDALRasterBandH band, const CPLXMLNode* warp, VrtBand& vrt) {
  const CPLXMLNode* mapping = child_of(child_of(warp, "BandList"), "BandMapping");
  while (mapping != nullptr && band_at(mapping, "dst") != GDAL(GDALGetBandNumber)(band)) {
    mapping = mapping->psNext;
  }
  const auto folder = folder_of(GDAL(GDALGetBandDataset)(band));
  vrt.kind = VrtKind::warped;
  vrt.members = {{.path = source_path(child_of(warp, "SourceDataset"), folder),
                  .band = band_at(mapping, "src"),
                  .hidden = number_at(mapping, "SrcNoDataReal"),
                  .uses_mask = true,
                  .mixes_cells = mixes(text_at(warp, "ResampleAlg")),
                  .used = cells_used_by(warp, rect_of(band))}};
  vrt.marks_gaps = has(warp, "DstAlphaBand") || has(mapping, "DstNoDataReal");
  vrt.working_type = GDAL(GDALGetDataTypeByName)(text_at(warp, "WorkingDataType").data());
  vrt.avoids_nodata =
      has(mapping, "DstNoDataReal") && moves_values_off_nodata(warp, vrt.working_type);
}

}  // namespace

bool VrtMember::is_resampled() const {
  return !std::ranges::all_of(spans, [](const MemberSpan& span) {
    return span.from_size > 0 &&
           std::abs(span.to_size - span.from_size) < 1e-3 * (span.from_size + 2);
  });
}

Result<std::optional<VrtBand>> read_vrt_band(GDALRasterBandH band) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  const Xml xml = xml_of(dataset);
  const CPLXMLNode* element = element_of(band, xml.get());
  if (element == nullptr || text_at(element, "subClass") == "VRTRawRasterBand") return std::nullopt;
  const std::string name = text_of(GDAL(GDALGetDescription)(dataset));
  VrtBand vrt{.name = name.empty() || name.starts_with('<') ? "that VRT" : shown_name_of(name),
              .nodata = nodata_of(band),
              .marks_gaps = marks_gaps(band)};
  if (const CPLXMLNode* warp = child_of(xml.get(), "GDALWarpOptions")) {
    add_warp(band, warp, vrt);
  } else {
    TRY(add_members(band, element, vrt));
  }
  return vrt;
}

bool has_mask_band(GDALRasterBandH band) {
  return GDAL(GDALGetMaskFlags)(band) == GMF_PER_DATASET;
}

bool is_same_value(std::optional<double> one, std::optional<double> other) {
  return one && other && (*one == *other || (std::isnan(*one) && std::isnan(*other)));
}

std::string describe_member(GDALRasterBandH band) {
  return describe(std::to_string(rect_of(band).cols), std::to_string(rect_of(band).rows),
                  GDAL(GDALGetDataTypeName)(GDAL(GDALGetRasterDataType)(band)));
}

}  // namespace patchcensus
