#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MapInfos : public RasterTest {
 protected:
  [[nodiscard]] MapInfo info_of(const Sample& sample) const { return opened(save(sample))->info(); }
};

TEST_F(MapInfos, CellsAreMeasuredInMetres) {
  const MapInfo turned = info_of({.transform = {4e6, 6, 16, 3e6, 8, -12}});
  EXPECT_EQ(turned.cell.width_m, 10);
  EXPECT_EQ(turned.cell.height_m, 20);
  EXPECT_THAT(turned.warnings, IsEmpty());

  const MapInfo feet = info_of({.crs = "EPSG:2263", .transform = {1e6, 100, 0, 2e5, 0, -100}});
  EXPECT_NEAR(feet.cell.width_m, 30.48006096, 1e-8);
  EXPECT_THAT(feet.warnings, IsEmpty());
}

TEST_F(MapInfos, SlantedCellsAndRotatedDegreesHaveNoSize) {
  const MapInfo degrees =
      info_of({.crs = "EPSG:4326", .transform = {6, 0.1, 0.01, 50, 0.01, -0.1}});
  EXPECT_FALSE(degrees.cell.gives_metres());
  EXPECT_THAT(degrees.warnings, ElementsAre(HasSubstr("degrees")));
  EXPECT_FALSE(info_of({.transform = {4e6, 10, 5, 3e6, 0, -10}}).cell.known);
}

// An import would write a manifest that nothing reads.
TEST_F(MapInfos, CellsOfAnAbsurdSizeHaveNone) {
  for (const double side : {1e-14, 1e299}) {
    const MapInfo map = info_of({.transform = {0, side, 0, 0, 0, -side}});
    EXPECT_FALSE(map.cell.gives_metres()) << side;
    EXPECT_THAT(map.warnings, ElementsAre(HasSubstr("impossibly"))) << side;
  }
}

TEST_F(MapInfos, WithoutACrsUnitsAreMetresWithAWarning) {
  const MapInfo map = info_of({.crs = ""});
  EXPECT_EQ(map.cell.width_m, 10);
  EXPECT_THAT(map.warnings, ElementsAre(HasSubstr("no CRS")));
}

TEST_F(MapInfos, DistortionAnywhereOnTheMapGetsAWarning) {
  // At 6,000 km from its pole, this projection stretches the parallels by 13%.
  const auto from_the_pole_to = [&](double north) {
    const double height = north / 99.5;
    return info_of({.values = pattern(2, 100),
                    .crs = "EPSG:6931",
                    .transform = {0, 10, 0, north + height / 2, 0, -height}});
  };
  EXPECT_THAT(from_the_pole_to(1000).warnings, IsEmpty());
  EXPECT_THAT(from_the_pole_to(6'000'000).warnings, ElementsAre(HasSubstr("lengths by up to 13.")));
  EXPECT_THAT(info_of({.crs = "EPSG:6931", .transform = {-5, 10, 0, 5, 0, -10}}).warnings,
              IsEmpty());
}

TEST_F(MapInfos, CategoriesAndColourTableMakeTheLegend) {
  const auto style = [](GDALDatasetH, GDALRasterBandH band) {
    const char* names[] = {"", "Water", "For\xeat", nullptr};
    GDAL(GDALSetRasterCategoryNames)(band, const_cast<char**>(names));
    GDALColorTableH colours = GDAL(GDALCreateColorTable)(GPI_RGB);
    const GDALColorEntry blue{0, 16, 255, 255};
    GDAL(GDALSetColorEntry)(colours, 1, &blue);
    GDAL(GDALSetRasterColorTable)(band, colours);
    GDAL(GDALDestroyColorTable)(colours);
  };
  auto legend = info_of({.then = style}).legend;
  EXPECT_EQ(legend.size(), 2);
  EXPECT_EQ(legend[1].name, "Water");
  EXPECT_EQ(legend[1].colour, "#0010ff");
  EXPECT_EQ(legend[2].name, "Forêt");
}

TEST_F(MapInfos, AttributeTableMakesTheLegend) {
  const auto path = save({});
  save_text(R"(<PAMDataset><PAMRasterBand band="1"><GDALRasterAttributeTable>
      <FieldDefn index="0"><Name>VALUE</Name><Type>0</Type><Usage>0</Usage></FieldDefn>
      <FieldDefn index="1"><Name>Cover</Name><Type>2</Type><Usage>0</Usage></FieldDefn>
      <FieldDefn index="2"><Name>R</Name><Type>0</Type><Usage>6</Usage></FieldDefn>
      <FieldDefn index="3"><Name>G</Name><Type>0</Type><Usage>7</Usage></FieldDefn>
      <FieldDefn index="4"><Name>B</Name><Type>0</Type><Usage>8</Usage></FieldDefn>
      <Row index="0"><F>41</F><F>Forest</F><F>1</F><F>2</F><F>3</F></Row>
      </GDALRasterAttributeTable></PAMRasterBand></PAMDataset>)",
            "map.tif.aux.xml");
  auto legend = opened(path)->info().legend;
  EXPECT_EQ(legend[41].name, "Forest");
  EXPECT_EQ(legend[41].colour, "#010203");
}

TEST_F(MapInfos, ARowOfAnAttributeTableIsMatchedToItsClassOrLeftOut) {
  const auto legend_from = [&](const std::string& table) {
    const auto path = save({});
    save_text(R"(<PAMDataset><PAMRasterBand band="1"><GDALRasterAttributeTable )" + table +
                  "</GDALRasterAttributeTable></PAMRasterBand></PAMDataset>",
              "map.tif.aux.xml");
    return opened(path)->info().legend;
  };
  const std::string names = R"(>
      <FieldDefn index="0"><Name>cover</Name><Type>2</Type><Usage>0</Usage></FieldDefn>
      <Row index="0"><F>forest</F></Row><Row index="1"><F>crop</F></Row>)";
  const std::string by_terra = R"(>
      <FieldDefn index="0"><Name>ID</Name><Type>0</Type><Usage>0</Usage></FieldDefn>
      <FieldDefn index="1"><Name>cover</Name><Type>2</Type><Usage>0</Usage></FieldDefn>
      <Row index="0"><F>1</F><F>forest</F></Row><Row index="1"><F>2</F><F>crop</F></Row>)";
  EXPECT_EQ(legend_from(by_terra)[1].name, "forest");
  EXPECT_EQ(legend_from(R"(Row0Min="0" BinSize="1")" + names)[1].name, "crop");
  EXPECT_EQ(legend_from(names)[1].name, "");
}

}  // namespace
}  // namespace patchcensus
