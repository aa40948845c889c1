// Opens a file of regions so that GDAL changes and drops nothing, if the file is JSON.
//
// Left alone, GDAL takes a name such as 12-03-01 for a date, keeps the last of two equal keys,
// drops a ring that has a null in it, and may stop after the first of a sequence of features.
#pragma once

#include "raster/gdal.h"

namespace patchcensus {

// For one thread.
class RegionFile {
 public:
  RegionFile() = default;
  ~RegionFile();
  RegionFile(const RegionFile&) = delete;
  RegionFile& operator=(const RegionFile&) = delete;

  // Null if GDAL cannot open it. The dataset lives as long as this does. `field` holds the names.
  [[nodiscard]] Result<GDALDatasetH> open(const std::string& path, const std::string& field);

  // The rest require that it is open.
  [[nodiscard]] bool is_json() const;
  [[nodiscard]] std::string driver() const { return driver_of(dataset_.get()); }

  // Fails if GDAL has taken that field's text for dates all the same.
  [[nodiscard]] Result<> check_not_rewritten(OGRLayerH layer, int field) const;

  // Fails if GDAL has passed over a member, as its newer versions do with one that has no type.
  [[nodiscard]] Result<> check_count(size_t features_read, const std::string& path) const;

  // Each of these closes what was open. `extension` has no dot.
  [[nodiscard]] GDALDatasetH open_in_memory(std::string text, const char* extension = "geojson");
  [[nodiscard]] GDALDatasetH replace_with(Dataset dataset);

 private:
  ThreadSetting dates_as_text_{"OGR_GEOJSON_DATE_AS_STRING", "YES"};
  std::string collection_;  // What GDAL reads in place of the file.
  std::string collection_path_;
  size_t members_ = 0;  // Of a sequence or a collection in GeoJSON.
  Dataset dataset_;
};

}  // namespace patchcensus
