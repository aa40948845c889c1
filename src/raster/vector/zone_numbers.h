// Reads the numbers of a raster of zones with the reader of maps, and so with its no-data, its
// mosaics and its questions.
//
// Zones may be more and larger numbers than classes. So those of more than a byte are read digit by
// digit, each digit as a map of classes.
#pragma once

#include <atomic>

#include "raster/gdal.h"
#include "raster/open_raster.h"

namespace patchcensus {

inline constexpr int32_t no_zone = INT32_MIN;

class ZoneNumbers {
 public:
  // `raster` is null for a folder of tiles. Requires: it is called inside Snapshot::run.
  [[nodiscard]] static Result<ZoneNumbers> open(GDALDatasetH raster, const std::string& path);

  [[nodiscard]] const CellSource& map() const { return *digits_.front(); }

  // Row by row. A cell without data is `no_zone`.
  [[nodiscard]] Result<std::vector<int32_t>> read(const Rect& rect);

 private:
  [[nodiscard]] RasterOptions options_for_digit(int64_t unit) const;

  std::string path_;
  RasterOptions options_;
  std::vector<std::shared_ptr<const CellSource>> digits_;  // From the lowest, as far as needed yet.
  std::shared_ptr<std::atomic<double>> unfit_value_ = std::make_shared<std::atomic<double>>();
};

}  // namespace patchcensus
