#include "raster/vrt/warped_cells.h"

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/open_dataset.h"
#include "raster/valid_range.h"
#include "raster/vrt/vrt_band.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

// The same warp of the values as they are stored. Null unless it only picks cells.
Dataset of_stored_values(GDALDatasetH warp, GDALDataType type) {
  const Xml xml = xml_of(warp);
  const CPLXMLNode* options = child_of(xml.get(), "GDALWarpOptions");
  const std::string_view method = text_at(options, "ResampleAlg");
  if ((method != "NearestNeighbour" && method != "Mode") ||
      text_at(options, "WorkingDataType") != GDAL(GDALGetDataTypeName)(type) ||
      child_of(options, "OpenOptions") != nullptr) {
    return nullptr;
  }
  GDAL(CPLSetXMLValue)(xml.get(), "GDALWarpOptions.OpenOptions.OOI.#key", "HONOUR_VALID_RANGE");
  GDAL(CPLSetXMLValue)(xml.get(), "GDALWarpOptions.OpenOptions.OOI", "NO");
  return open_edited(warp, xml);
}

// Empty if they cannot be read.
std::vector<double> values_in(GDALRasterBandH band, const Rect& rect) {
  std::vector<double> values(rect.cell_count());
  const auto [cols, rows] = std::pair<int, int>(rect.cols, rect.rows);
  const CPLErr error =
      GDAL(GDALRasterIO)(band, GF_Read, static_cast<int>(rect.col), static_cast<int>(rect.row),
                         cols, rows, values.data(), cols, rows, GDT_Float64, 0, 0);
  return error == CE_None ? values : std::vector<double>();
}

bool is_valid(GDALRasterBandH shown, GDALRasterBandH stored, const ValidRange& range) {
  for (const Rect& rect : tiles_of(rect_of(shown), {1024, 1024})) {
    const auto values = values_in(stored, rect);
    const auto has_data = values_in(GDAL(GDALGetMaskBand)(shown), rect);
    if (values.empty() || has_data.empty()) return false;
    for (size_t i = 0; i < values.size(); ++i) {
      if (has_data[i] != 0 && range.excludes(values[i])) return false;
    }
  }
  return true;
}

}  // namespace

bool shows_only_valid_cells(const std::string& warp, GDALRasterBandH source) {
  const GDALDataType type = GDAL(GDALGetRasterDataType)(source);
  const KeptErrorState kept;
  const ErrorTrap trap;
  const auto shown = open_dataset(warp);
  const Dataset stored = shown ? of_stored_values(shown->get(), type) : nullptr;
  if (!stored) return false;
  for (int number = GDAL(GDALGetRasterCount)(stored.get()); number > 0; --number) {
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(stored.get(), number);
    if (GDAL(GDALGetRasterColorInterpretation)(band) == GCI_AlphaBand) continue;
    if (GDAL(GDALGetRasterDataType)(band) != type ||
        !is_valid(GDAL(GDALGetRasterBand)(shown->get(), number), band, valid_range_of(source))) {
      return false;
    }
  }
  return !trap.sprung();
}

}  // namespace patchcensus
