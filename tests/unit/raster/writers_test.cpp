#include <ogr_api.h>
#include <sys/resource.h>
#include <csignal>

#include "raster/publishing/publication.h"
#include "raster/vector/layer_writer.h"
#include "raster/write_geotiff.h"
#include "table/patch_columns.h"
#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using GeoTiffs = RasterTest;
using Points = RasterTest;

// While it lives, writes past `bytes` fail as they would on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

Result<> write_geotiff(const CellSource& source, const std::string& path, int threads,
                       const ProgressSink& progress = {}) {
  Publication publication(/*overwrite=*/true);
  TRY_ASSIGN(const StagedOutput* output, publication.add(path));
  TRY(write_geotiff(source, *output, output->path(), threads, progress));
  return publication.publish();
}

Result<> write_points(const std::string& path, const MapInfo& map, size_t count) {
  const TableForm form{.cell = map.cell};
  Publication publication(/*overwrite=*/true);
  TRY_ASSIGN(const StagedOutput* output, publication.add(path));
  TRY_ASSIGN(const auto writer, LayerWriter::create(*output, map, patch_schema(form)));
  TableBatch batch(patch_schema(form));
  batch.rows = count;
  const auto each = [&](int64_t value) { return IntegerValues(count, value); };
  const auto measured = [&](double value) {
    return RealValues(count, map.cell.known ? value : NAN);
  };
  batch.columns = {each(-7), each(2),       each(3),      each(5'000'000'000),
                   each(10), measured(1e8), measured(140)};
  TRY(writer->write(batch));
  TRY(writer->finish());
  return publication.publish();
}

// The first point's x and y, and then its fields that are not null.
std::vector<double> first_point_of(const std::string& path) {
  const Dataset dataset(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_VECTOR, nullptr, nullptr, nullptr));
  OGRFeatureH feature = GDAL(OGR_L_GetNextFeature)(GDAL(GDALDatasetGetLayer)(dataset.get(), 0));
  OGRGeometryH point = GDAL(OGR_F_GetGeometryRef)(feature);
  std::vector numbers{GDAL(OGR_G_GetX)(point, 0), GDAL(OGR_G_GetY)(point, 0)};
  for (int field = 0; field < GDAL(OGR_F_GetFieldCount)(feature); ++field) {
    if (GDAL(OGR_F_IsFieldSetAndNotNull)(feature, field) == 0) continue;
    numbers.push_back(GDAL(OGR_F_GetFieldAsDouble)(feature, field));
  }
  GDAL(OGR_F_Destroy)(feature);
  return numbers;
}

TEST_F(GeoTiffs, CopyKeepsEverythingAndIsTheSameOnAnyThreads) {
  const auto name = [](GDALDatasetH, GDALRasterBandH band) {
    GDAL(GDALSetMetadataItem)(band, "CLASS_3", "Bog & fen", nullptr);
  };
  const auto source = opened(save({.values = pattern(2100, 1100), .nodata = 2, .then = name}));
  uint64_t cells = 0;
  ASSERT_TRUE(write_geotiff(*source, path_of("1.tif"), 1, [&](uint64_t n) { cells += n; }));
  ASSERT_TRUE(write_geotiff(*source, path_of("7.tif"), 7));
  EXPECT_EQ(cells, 2100 * 1100);
  EXPECT_TRUE(bytes_of(path_of("1.tif")) == bytes_of(path_of("7.tif")));
  EXPECT_TRUE(codes_of(path_of("7.tif")) == codes_of(path_of("map.tif")));

  std::filesystem::remove(path_of("7.tif.aux.xml"));
  MapInfo copy = opened(path_of("7.tif"))->info();
  EXPECT_EQ(copy.transform, source->info().transform);
  EXPECT_EQ(copy.crs_wkt, source->info().crs_wkt);
  EXPECT_EQ(copy.legend[3].name, "Bog & fen");
}

TEST_F(GeoTiffs, FailureLeavesNothing) {
  EXPECT_FALSE(write_geotiff(*opened(save({.values = {{255}}})), path_of("out.tif"), 2));
  const auto source = opened(save({.values = pattern(2100, 1100)}));
  EXPECT_FALSE(write_geotiff(*source, path_of("nowhere/out.tif"), 2));
  const FileSizeLimit full_disk(5000);
  EXPECT_FALSE(write_geotiff(*source, path_of("out.tif"), 1));
  EXPECT_FALSE(write_geotiff(*source, path_of("out.tif"), 4));
  EXPECT_THAT(files(), ElementsAre("map.tif"));
}

TEST_F(Points, EachFormatHoldsThePlaceAndTheSizes) {
  MapInfo map =
      opened(save({.crs = "EPSG:3978", .transform = {4000, 10, 0, 3000, 0, -20}}))->info();
  for (const std::string name : {"p.gpkg", "p.shp", "p.geojson", "p.fgb", "p.SQLITE"}) {
    map.cell.known = true;
    ASSERT_TRUE(write_points(path_of(name), map, 0)) << name;
    ASSERT_TRUE(write_points(path_of(name), map, 2)) << name;
    EXPECT_THAT(first_point_of(path_of(name)),
                ElementsAre(4035, 2950, -7, 2, 3, 5e9, 10, 1e8, 140));
    map.cell.known = false;
    ASSERT_TRUE(write_points(path_of(name), map, 2)) << name;
    EXPECT_THAT(first_point_of(path_of(name)), ElementsAre(4035, 2950, -7, 2, 3, 5e9, 10));
  }
}

TEST_F(Points, FailureLeavesNothing) {
  EXPECT_THAT(write_points(path_of("p.what"), {}, 1).error(), IsError(Problem::bad_input, ".gpkg"));
  EXPECT_TRUE(LayerWriter::create(
      *Publication(/*overwrite=*/false).add(path_of("never_finished.shp")).value(), {},
      patch_schema({})));
  const FileSizeLimit full_disk(200'000);
  for (const std::string name : {"p.gpkg", "p.shp", "p.geojson", "p.geojsonl", "p.fgb", "p.gml"}) {
    EXPECT_FALSE(write_points(path_of(name), {}, 5000)) << name;
  }
  EXPECT_THAT(files(), IsEmpty());
}

}  // namespace
}  // namespace patchcensus
