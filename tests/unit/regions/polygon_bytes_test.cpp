#include "regions/polygon_bytes.h"

#include <gtest/gtest.h>
#include <cmath>
#include <random>

namespace patchcensus {
namespace {

// Returns how many bytes they took.
size_t expect_round_trip(const std::vector<Polygon>& polygons, size_t expected_vertices) {
  Writer out;
  PolygonWriter writer(expected_vertices);
  for (const Polygon& polygon : polygons) writer.write(out, polygon);
  const std::string bytes = out.take();
  Reader in(bytes);
  PolygonReader reader;
  for (const Polygon& polygon : polygons) EXPECT_EQ(reader.read(in, 3), polygon);
  EXPECT_TRUE(in.finished());
  return bytes.size();
}

TEST(PolygonBytes, ASharedBorderIsWrittenOnce) {
  Ring border;
  for (int i = 0; i < 1000; ++i) border.push_back({std::sin(i), i / 3.0});
  Ring west = border;
  Ring east(border.rbegin(), border.rend());
  west.insert(west.end(), {{-9, 0}, west.front()});
  east.insert(east.end(), {{9, 0}, east.front()});
  EXPECT_LT(expect_round_trip({{west}, {east}}, 2000), 19 * border.size());
}

TEST(PolygonBytes, AnyRepeatsComeBackWhateverTheTableOfHashes) {
  std::mt19937 dice(1);
  const auto coordinate = [&] { return static_cast<double>(dice() % 4); };
  for (const size_t expected_vertices : {0, 4, 1000}) {
    std::vector<Polygon> polygons(50, Polygon(2, Ring(9)));
    for (Polygon& polygon : polygons) {
      for (Ring& ring : polygon) {
        for (Vertex& v : ring) v = {coordinate(), coordinate()};
        ring.back() = ring.front();
      }
    }
    expect_round_trip(polygons, expected_vertices);
  }
}

TEST(PolygonBytes, AStepBeyondTheKnownVerticesIsRefused) {
  for (const int64_t step : {INT64_MIN, int64_t{-1}, int64_t{2}, INT64_MAX}) {
    Writer out;
    for (const int rings_vertices_and_step : {1, 2, 0}) out.number(rings_vertices_and_step);
    out.fixed(Vertex{});
    out.signed_number(step);
    const std::string bytes = out.take();
    Reader in(bytes);
    std::ignore = PolygonReader().read(in, 2);
    EXPECT_FALSE(in.ok()) << step;
  }
}

}  // namespace
}  // namespace patchcensus
