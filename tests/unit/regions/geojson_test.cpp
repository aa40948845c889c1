#include "regions/geojson.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "net/base64.h"
#include "regions/json_syntax.h"
#include "regions/wkb.h"

namespace patchcensus {
namespace {

using testing::HasSubstr;

Result<RegionLayer> read(const std::string& text) {
  return regions_from_geojson(JsonView::of_object(text).value(), "name");
}

// Enough of them for several batches and threads.
RegionLayer triangles(size_t count) {
  std::mt19937_64 dice(1);
  std::uniform_real_distribution<double> anywhere(-1e7, 1e7);
  RegionLayer layer;
  for (size_t i = 1; i <= count; ++i) {
    Ring ring(3);
    for (Vertex& v : ring) v = {anywhere(dice), anywhere(dice)};
    ring.push_back(ring.front());
    layer.regions.push_back({fmt::format("\"{}\\", i), {{ring, ring}, {ring}}});
  }
  return layer;
}

TEST(JsonSyntax, AgreesWithTheLibraryOnDamagedText) {
  const std::string sound =
      R"( {"a": [[-0.5, 12345678901234567890.25e-7], [0, 1E+308], [], {}], "b\\": "]\"}\u00e9é",)"
      R"( "d": [[[[[1.0000000000000000000001, 2.0000000000000000000002], [3.00000000000000000003,)"
      R"( 4.00000000000000000000004], [5.000000000000000000005, 6.00000000000000000000006]]]]],)"
      R"( "c": [true, false, null, "a longer string with [ and { in it, past one whole vector"]} )";
  const std::string letters = "[]{}\",:\\ \n\x01\xff-+.eE019tu";
  std::mt19937_64 dice(1);
  for (int round = 0; round < 100'000; ++round) {
    std::string text = sound;
    for (int edit = round % 3; edit >= 0; --edit) {
      text.replace(dice() % text.size(), dice() % 3, dice() % 2, letters[dice() % letters.size()]);
    }
    const bool is_valid = nlohmann::json::accept(text);
    ASSERT_EQ(check_json(text) == JsonSyntax::valid, is_valid) << text;
    if (!is_valid) continue;
    const size_t start = text.find('{');
    ASSERT_EQ(start + nested_length(text.substr(start)), text.rfind('}') + 1) << text;
  }
}

TEST(GeoJson, FeaturesThatThreadsCheckAreHeldToTheSameSyntax) {
  std::string feature = R"({"name": "a\"]", "ring": [[0.5, -1e3])";
  while (feature.size() < 1'000) feature += ", [0.25, 17]";
  std::string sound = R"({"regions": {"features": [[])";
  while (sound.size() < 1'000'000) sound += "," + feature + "]}";
  sound += "]}}";
  ASSERT_EQ(check_json(sound), JsonSyntax::valid);
  std::mt19937_64 dice(1);
  for (int round = 0; round < 100; ++round) {
    std::string text = sound;
    const size_t at = text.find('{', dice() % (text.size() - 2'000)) + dice() % 40;
    text[at] = "[]{}\",:\\ 1"[round % 10];
    ASSERT_EQ(check_json(text) == JsonSyntax::valid, nlohmann::json::accept(text)) << at;
  }
  const std::string deep = std::string(300, '[') + std::string(300, ']');
  EXPECT_EQ(check_json(sound.replace(sound.find("[]"), 2, deep)), JsonSyntax::too_deep);
}

TEST(GeoJson, BothFormsOfGeometryKeepEveryBit) {
  RegionLayer layer = triangles(5'000);
  layer.regions[7].is_merged = true;
  for (const Geometries form : {Geometries::standard, Geometries::wkb}) {
    EXPECT_TRUE(read(to_geojson(layer, "name", form)).value().regions == layer.regions);
  }
}

TEST(GeoJson, TheFirstFlawIsReportedWhicheverThreadFindsIt) {
  RegionLayer layer = triangles(5'000);
  for (size_t i = 4'500; i < 5'000; ++i) layer.regions[i].polygons[0][0].pop_back();
  for (const Geometries form : {Geometries::standard, Geometries::wkb}) {
    EXPECT_THAT(read(to_geojson(layer, "name", form)).error().message, HasSubstr("4501"));
  }
}

TEST(GeoJson, WkbThatIsCutShortOrOverlongIsRefused) {
  const std::string wkb = to_wkb(triangles(1).regions[0].polygons);
  for (size_t size = 0; size <= wkb.size() + 1; ++size) {
    const auto layer = read(fmt::format(
        R"({{"type":"Feature","properties":{{"name":"a"}},"geometry":{{"type":"WKB","base64":"{}"}}}})",
        to_base64((wkb + '\0').substr(0, size))));
    EXPECT_EQ(layer.has_value(), size == wkb.size()) << size;
  }
}

TEST(GeoJson, AKeyMayNotComeTwiceButASetThatIsAlreadyStoredIsStillRead) {
  const std::string_view text = R"({"type": "Feature", "properties": {"name": "a", "name": "b"},
      "geometry": {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}})";
  EXPECT_FALSE(JsonView::of_object(text));
  const auto stored = regions_from_geojson(JsonView::of_checked_object(text), "name");
  EXPECT_EQ(stored.value().regions.at(0).name, "a");
}

}  // namespace
}  // namespace patchcensus
