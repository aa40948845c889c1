#include "raster/vector/burned_source.h"

#include <gdal_alg.h>
#include <algorithm>
#include <cmath>
#include <map>

namespace patchcensus {
namespace {

constexpr int64_t band_cells = 1 << 28;

struct BandPlace {
  Geotransform to_cells;
  int64_t first_row = 0;
};

// The band starts at the map's western edge and is moved only after the map's own arithmetic, so
// that the last bit of each crossing is what it would be in a raster of the whole map.
int move_to_band(void* argument, int /*inverse*/, int count, double* x, double* y, double* /*z*/,
                 int* moved) {
  auto& place = *static_cast<BandPlace*>(argument);
  for (int i = 0; i < count; ++i) {
    GDAL(GDALApplyGeoTransform)(place.to_cells.data(), x[i], y[i], &x[i], &y[i]);
    y[i] -= static_cast<double>(place.first_row);
    moved[i] = TRUE;
  }
  return TRUE;
}

}  // namespace

BurnedSource::BurnedSource(const CellSource& source, const Region& region, Reclass reclass)
    : source_(source),
      reclass_(std::move(reclass)),
      ruler_(info(), info().cell),
      geometry_(geometry_of(region.polygons)) {
  if (region.disc) {
    disc_ = placed(*region.disc, info(), ruler_);
    const Rect box = grown(disc_->box, 2);
    box_ = intersect(disc_->turn > 0 ? Rect{0, box.row, info().shape.cols, box.rows} : box,
                     info().rect());
    return;
  }
  Geotransform transform = info().transform;
  if (GDAL(GDALInvGeoTransform)(transform.data(), to_cells_.data()) == 0) return;
  OGREnvelope extent;
  for (const Polygon& polygon : region.polygons) {
    for (Vertex v : polygon.front()) {
      GDAL(GDALApplyGeoTransform)(to_cells_.data(), v.x, v.y, &v.x, &v.y);
      extent.Merge(v.x, v.y);
    }
  }
  if (region.polygons.empty()) return;
  const int64_t col = std::llround(extent.MinX) - 2;
  const int64_t row = std::llround(extent.MinY) - 2;
  box_ = intersect(
      {col, row, std::llround(extent.MaxX) + 2 - col, std::llround(extent.MaxY) + 2 - row},
      info().rect());
}

Result<> BurnedSource::burn_from(int64_t row, int64_t least_rows) const {
  const int64_t rows =
      std::min(box_.end_row() - row, std::max(least_rows, band_cells / box_.end_col()));
  inside_.reset({0, row, box_.end_col(), rows});
  const auto width = static_cast<int>(box_.end_col());
  const auto height = static_cast<int>(rows);
  register_all_drivers();
  const ErrorTrap trap;
  const Dataset band(
      GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("MEM"), "", width, height, 1, GDT_Byte, nullptr));
  BandPlace place{to_cells_, row};
  OGRGeometryH geometry = geometry_.get();
  int number = 1;
  double value = 1;
  const std::string at_once = fmt::format("CHUNKYSIZE={}", rows);
  const char* options[] = {at_once.c_str(), "OPTIM=RASTER", nullptr};
  if (band &&
      GDAL(GDALRasterizeGeometries)(band.get(), 1, &number, 1, &geometry, move_to_band, &place,
                                    &value, const_cast<char**>(options), nullptr,
                                    nullptr) == CE_None &&
      GDAL(GDALRasterIO)(GDAL(GDALGetRasterBand)(band.get(), 1), GF_Read, 0, 0, width, height,
                         inside_.data(), width, height, GDT_Byte, 0, 0) == CE_None) {
    return {};
  }
  return fail(Problem::failed, "GDAL could not rasterize a region ({}).", trap.reason());
}

Result<> BurnedSource::read(const Rect& rect, Cells& cells) const {
  if (!disc_ && !inside_.rect().contains(rect)) TRY(burn_from(rect.row, rect.rows));
  Cells unmasked;
  TRY(source_.read(rect, unmasked));
  cells.reset(rect);
  cells.palette.fill(no_data);
  std::map<Code, size_t> byte_of;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      const bool is_inside = disc_ ? holds(*disc_, ruler_, col, row) : *inside_.at(col, row) != 0;
      cells_inside_ += is_inside ? 1 : 0;
      const Code code = is_inside ? unmasked.code_at(col, row) : no_data;
      const size_t byte =
          byte_of.try_emplace(reclassed(reclass_, code), byte_of.size()).first->second;
      if (byte >= cells.palette.size()) return too_many_classes();
      cells.palette[byte] = code;
      *cells.at(col, row) = static_cast<uint8_t>(byte);
    }
  }
  return {};
}

}  // namespace patchcensus
