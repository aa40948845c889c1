#include "raster/crs/geo_tags.h"

#include <cpl_vsi.h>
#include <tiff.h>
#include <atomic>

#include "base/bytes.h"
#include "raster/crs/georeference.h"
#include "raster/gdal.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {
namespace {

constexpr uint16_t pixel_scale_tag = 33550;
constexpr uint16_t tie_point_tag = 33922;
constexpr uint16_t transformation_tag = 34264;
constexpr uint16_t first_key_tag = 34735;  // The keys, and then their numbers and their text.
constexpr uint16_t last_key_tag = 34737;

TiffField doubles(uint16_t tag, std::initializer_list<double> values) {
  return tiff_field(tag, TIFF_DOUBLE, values.begin(), values.size());
}

std::vector<TiffField> placement(const MapInfo& map, const Rect& window) {
  const auto& t = map.transform;
  const auto [x, y] =
      transformed(t, static_cast<double>(window.col), static_cast<double>(window.row));
  if (t[2] == 0 && t[4] == 0 && t[1] > 0 && t[5] < 0) {
    return {doubles(pixel_scale_tag, {t[1], -t[5], 0}), doubles(tie_point_tag, {0, 0, 0, x, y, 0})};
  }
  return {
      doubles(transformation_tag, {t[1], t[2], 0, x, t[4], t[5], 0, y, 0, 0, 0, 0, 0, 0, 0, 1})};
}

// For a CRS that GeoTIFF has no keys for, such as Equal Earth. GDAL reads any WKT from here.
void cite_crs(const std::string& crs_wkt, std::vector<TiffField>& fields) {
  const std::string text = "ESRI PE String = " + crs_wkt + "|";
  const auto length = static_cast<uint16_t>(text.size());
  const std::array<uint16_t, 4> keys[] = {{1, 1, 0, 3},         // The version, and three keys:
                                          {1024, 0, 1, 32767},  // the model is the user's own,
                                          {1025, 0, 1, 1},      // a cell is an area,
                                          {3073, last_key_tag, length, 0}};  // and the citation.
  fields.push_back(
      {first_key_tag, TIFF_SHORT, 16, {reinterpret_cast<const char*>(keys), sizeof keys}});
  fields.push_back(tiff_field(last_key_tag, TIFF_ASCII, text.c_str(), text.size() + 1));
}

void copy_keys(std::string_view file, std::vector<TiffField>& fields) {
  const auto from = [&](uint64_t offset) {
    return Reader(file.substr(std::min<uint64_t>(offset, file.size())));
  };
  Reader directory = from(from(8).fixed<uint64_t>());
  for (auto left = directory.fixed<uint64_t>(); left > 0 && directory.ok(); --left) {
    TiffField field{directory.fixed<uint16_t>(), directory.fixed<uint16_t>(),
                    directory.fixed<uint64_t>()};
    Reader value(directory.raw(8));
    if (field.tag < first_key_tag || field.tag > last_key_tag) continue;
    const uint64_t size =
        field.count * (field.type == TIFF_DOUBLE ? 8 : (field.type == TIFF_SHORT ? 2 : 1));
    field.bytes = (size <= 8 ? value : from(value.fixed<uint64_t>())).raw(size);
    fields.push_back(std::move(field));
  }
}

}  // namespace

Result<std::string> sample_geotiff(const std::string& crs_wkt) {
  if (uses_sandboxes()) return ask_about_crs(Operation::sample_geotiff, crs_wkt);
  TRY(load_gdal());
  static std::atomic<uint64_t> files_made = 0;
  const std::string path = fmt::format("/vsimem/geo-tags-{}.tif", files_made++);
  const char* const options[] = {"BIGTIFF=YES", "ENDIANNESS=LITTLE", nullptr};
  const ErrorTrap trap;
  const Crs crs = crs_from(crs_wkt);
  if (const Dataset dataset{GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), path.c_str(), 1, 1,
                                             1, GDT_Byte, options)}) {
    GDAL(GDALSetSpatialRef)(dataset.get(), crs.get());
  }
  vsi_l_offset size = 0;
  const GByte* bytes = GDAL(VSIGetMemFileBuffer)(path.c_str(), &size, FALSE);
  std::string file(bytes, bytes + size);
  GDAL(VSIUnlink)(path.c_str());
  GDAL(VSIUnlink)((path + ".aux.xml").c_str());
  if (crs && !trap.sprung()) return file;
  return fail(Problem::bad_input,
              "The map's CRS cannot be written into a GeoTIFF ({}); use a map whose CRS has an "
              "EPSG code.",
              trap.reason());
}

// Turning a CRS into GeoTIFF's keys takes PROJ's database, so GDAL is asked to write an example.
Result<std::vector<TiffField>> geo_tags_of(const MapInfo& map, const Rect& window) {
  std::vector<TiffField> fields = placement(map, window);
  if (map.crs_wkt.empty()) return fields;
  TRY_ASSIGN(const std::string file, sample_geotiff(map.crs_wkt));
  copy_keys(file, fields);
  if (fields.back().tag < first_key_tag) cite_crs(map.crs_wkt, fields);
  return fields;
}

}  // namespace patchcensus
