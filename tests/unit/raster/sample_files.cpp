#include "unit/raster/sample_files.h"

#include <ogr_srs_api.h>
#include <fstream>
#include <sstream>

#include "raster/crs/georeference.h"

namespace patchcensus {
namespace {

template <class T>
T value_of(Result<T> outcome) {
  if (!outcome) throw std::runtime_error(outcome.error().message);
  return std::move(outcome).value();
}

}  // namespace

void RasterTest::SetUp() {
  ASSERT_TRUE(load_gdal());
  register_all_drivers();
  GDAL(CPLSetConfigOption)("GDAL_TIFF_INTERNAL_MASK", "YES");
}

std::vector<std::string> RasterTest::files() const {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder_.path())) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

std::string RasterTest::save(const Sample& sample, const std::string& name) const {
  const Dataset draft(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("MEM"), "",
                                       sample.values[0].size(), sample.values.size(), sample.bands,
                                       sample.type, nullptr));
  auto transform = sample.transform;
  GDAL(GDALSetGeoTransform)(draft.get(), transform.data());
  const Crs crs(GDAL(OSRNewSpatialReference)(nullptr));
  if (GDAL(OSRSetFromUserInput)(crs.get(), sample.crs.c_str()) == OGRERR_NONE) {
    GDAL(GDALSetSpatialRef)(draft.get(), crs.get());
  }
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(draft.get(), 1);
  fill_band(band, sample.values);
  if (sample.nodata) GDAL(GDALSetRasterNoDataValue)(band, *sample.nodata);
  if (sample.then) sample.then(draft.get(), band);

  auto options = sample.options;
  options.push_back(nullptr);
  const Dataset saved(GDAL(GDALCreateCopy)(GDAL(GDALGetDriverByName)(sample.driver),
                                           path_of(name).c_str(), draft.get(), FALSE,
                                           options.data(), nullptr, nullptr));
  EXPECT_NE(saved, nullptr);
  return path_of(name);
}

std::string RasterTest::save_text(const std::string& text, const std::string& name) const {
  std::ofstream(path_of(name)) << text;
  return path_of(name);
}

Grid pattern(int cols, int rows) {
  Grid grid(rows, std::vector<Code>(cols));
  for (int row = 0; row < rows; ++row) {
    for (int col = 0; col < cols; ++col) grid[row][col] = 1 + (col * col / 97 + row * 3 / 5) % 7;
  }
  return grid;
}

void fill_band(GDALRasterBandH band, const Grid& values) {
  for (size_t row = 0; row < values.size(); ++row) {
    auto line = values[row];
    ASSERT_EQ(GDAL(GDALRasterIO)(band, GF_Write, 0, row, line.size(), 1, line.data(), line.size(),
                                 1, GDT_Int32, 0, 0),
              CE_None);
  }
}

std::string bytes_of(const std::string& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

std::unique_ptr<CellSource> opened(const std::string& path, const RasterOptions& options) {
  return value_of(open_raster(path, options));
}

Grid codes_of(const CellSource& source, const Rect& rect) {
  Cells cells;
  value_of(source.read(rect, cells).map([] { return true; }));
  Grid grid(rect.rows, std::vector<Code>(rect.cols));
  for (int64_t row = 0; row < rect.rows; ++row) {
    for (int64_t col = 0; col < rect.cols; ++col) {
      grid[row][col] = cells.code_at(rect.col + col, rect.row + row);
    }
  }
  return grid;
}

Grid codes_of(const std::string& path, const RasterOptions& options) {
  const auto source = opened(path, options);
  return codes_of(*source, source->info().rect());
}

Error trouble_with(const std::string& path, const RasterOptions& options) {
  const auto source = open_raster(path, options);
  if (!source) return source.error();
  Cells cells;
  const auto outcome = (*source)->read((*source)->info().rect(), cells);
  return outcome ? Error{Problem::failed, "It was read without trouble."} : outcome.error();
}

}  // namespace patchcensus
