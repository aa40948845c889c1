// An analyst's regions as they were drawn: named polygons, in any coordinates.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/result.h"
#include "grid/geotransform.h"
#include "grid/rect.h"

namespace patchcensus {

// A result may have the first. A file, a stored set and a table of regions may have the second.
inline constexpr size_t max_regions = 300'000;
inline constexpr size_t max_regions_in_a_set = 10'000'000;
inline constexpr size_t max_region_name_bytes = 200;
inline constexpr const char* default_region_field = "name";

struct Vertex {
  double x = 0;
  double y = 0;

  bool operator==(const Vertex&) const = default;
};

using Ring = std::vector<Vertex>;   // It ends where it began.
using Polygon = std::vector<Ring>;  // The outline, and then the holes.

// A buffer round a point (regions/discs.h), or without a radius the point itself.
struct Disc {
  Vertex centre;
  double radius_m = 0;
  Rect box;  // Once it is placed. It may reach beyond the map.

  // After how much x the same place comes again, or zero if never. Columns, once it is placed.
  double turn = 0;
  int64_t turns = 1;  // How often it does so to either side. More on a map of over 720 degrees.

  bool operator==(const Disc&) const = default;
};

// What the features of a layer must be.
enum class Features { polygons, points };

// All that any of its polygons covers. They may overlap. Any member that reprojecting changes must
// also be in raster/sandboxed/placing.cpp.
struct Region {
  std::string name;
  std::vector<Polygon> polygons;
  bool is_merged = false;          // From several features that share the name.
  bool goes_the_long_way = false;  // It was drawn with an edge of over 180 degrees of longitude.
  bool is_partly_off_the_map = false;
  std::optional<Disc> disc;  // In place of polygons.
  std::string flaw;  // If it is not valid, the sentence that says why. It then has no shape.

  bool operator==(const Region&) const = default;
};

// What becomes of a region that is not valid: it is an error, or it stays with its `flaw`.
enum class Flawed { refused, kept };

struct SkippedRegion {
  std::string name;
  std::string flaw;
};

struct RegionLayer {
  std::string crs;  // Such as "EPSG:5070", or WKT. Empty for the map's own coordinates.
  std::vector<Region> regions;
  std::vector<std::string> warnings;  // About how a file was read.
};

[[nodiscard]] size_t count_vertices(const Polygon& polygon);
[[nodiscard]] size_t count_vertices(const std::vector<Region>& regions);

// Roughly. A small ring's lists and heap blocks outweigh its vertices.
[[nodiscard]] uint64_t memory_bytes_of_ring(size_t vertices);
[[nodiscard]] uint64_t memory_bytes_of(const Polygon& polygon);
[[nodiscard]] uint64_t memory_bytes_of(const std::vector<Region>& regions);

void transform_ring(const Geotransform& transform, Ring& ring);
void transform_regions(const Geotransform& transform, std::vector<Region>& regions);

// Refuses a ring that is open or too short, or has a vertex that is no number.
[[nodiscard]] Result<> check_ring(const std::string& name, const Ring& ring);

void mark_as_flawed(Region& region, std::string flaw);

// Removes the regions that have a flaw.
[[nodiscard]] std::vector<SkippedRegion> take_flawed(std::vector<Region>& regions);

// Says what is wrong with the first of them, and names the others. Requires: there is one.
[[nodiscard]] tl::unexpected<Error> refusal_of(const std::vector<SkippedRegion>& flawed);

// Makes one region of the features that share a name, in the order in which names first appear.
class RegionGatherer {
 public:
  explicit RegionGatherer(Flawed flawed = Flawed::refused) : flawed_(flawed) {}

  // For a feature whose shape cannot be read.
  [[nodiscard]] Result<> add_flawed(const std::string& name, const Error& flaw);
  [[nodiscard]] Result<> add(const std::string& name, std::vector<Polygon> polygons);
  [[nodiscard]] Result<> add(const std::string& name, Vertex point);
  [[nodiscard]] size_t size() const { return regions_.size(); }
  [[nodiscard]] Result<std::vector<Region>> finish();

 private:
  Flawed flawed_;
  std::vector<Region> regions_;
  std::unordered_map<std::string, size_t> index_of_;
};

// Refuses more than a result may have.
[[nodiscard]] Result<> check_region_count(size_t regions);

// What is wrong with a file and with GeoJSON is said in the same words.
[[nodiscard]] tl::unexpected<Error> invalid_polygon(const std::string& name, std::string_view flaw);
[[nodiscard]] tl::unexpected<Error> tangled_polygon(const std::string& name, std::string_view flaw);
[[nodiscard]] tl::unexpected<Error> not_a_polygon(const std::string& name, std::string_view type);
[[nodiscard]] tl::unexpected<Error> not_a_point(const std::string& name);
[[nodiscard]] tl::unexpected<Error> unnamed_feature(size_t number, const std::string& field,
                                                    const std::vector<std::string>& fields);

}  // namespace patchcensus
