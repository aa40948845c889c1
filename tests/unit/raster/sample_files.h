// Makes small raster files with GDAL, in a folder that lasts for one test.
#pragma once

#include <gmock/gmock.h>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "raster/gdal.h"
#include "raster/open_raster.h"
#include "support/scratch_folder.h"

namespace patchcensus {

using Grid = std::vector<std::vector<Code>>;

struct Sample {
  Grid values{{1, 2}, {3, 4}};
  GDALDataType type = GDT_Byte;
  int bands = 1;
  std::optional<double> nodata;
  std::string crs = "EPSG:3035";
  std::array<double, 6> transform{4'000'000, 10, 0, 3'000'000, 0, -10};
  const char* driver = "GTiff";
  std::vector<const char*> options;
  std::function<void(GDALDatasetH, GDALRasterBandH)> then;  // Further changes, before it is saved.
};

class RasterTest : public testing::Test {
 protected:
  void SetUp() override;

  [[nodiscard]] std::string path_of(const std::string& name) const { return folder_.path() / name; }
  [[nodiscard]] std::vector<std::string> files() const;

  // Both return the file's path.
  std::string save(const Sample& sample, const std::string& name = "map.tif") const;
  std::string save_text(const std::string& text, const std::string& name) const;

 private:
  ScratchFolder folder_;
};

// Classes 1 to 7, in a pattern that shows any shift.
[[nodiscard]] Grid pattern(int cols, int rows);
void fill_band(GDALRasterBandH band, const Grid& values);
[[nodiscard]] std::string bytes_of(const std::string& path);

// These stop the test if the file cannot be read.
[[nodiscard]] std::unique_ptr<CellSource> opened(const std::string& path,
                                                 const RasterOptions& options = {});
[[nodiscard]] Grid codes_of(const CellSource& source, const Rect& rect);
[[nodiscard]] Grid codes_of(const std::string& path, const RasterOptions& options = {});

// The error from opening the file or reading all of it.
[[nodiscard]] Error trouble_with(const std::string& path, const RasterOptions& options = {});

MATCHER_P2(IsError, problem, words, "") {
  *result_listener << "it is problem " << static_cast<int>(arg.problem) << ": " << arg.message;
  return arg.problem == problem && arg.message.find(words) != std::string::npos;
}

}  // namespace patchcensus
