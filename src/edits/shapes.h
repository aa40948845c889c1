// The lines and polygons that a job burns into a map, as edits or as barriers. The points at
// which it asks for patches travel in the same way.
#pragma once

#include <span>

#include "base/bytes.h"
#include "grid/cells.h"
#include "regions/layer.h"

namespace patchcensus {

inline constexpr size_t max_shape_vertices = 30'000'000;
inline constexpr double max_line_width_m = 20'000;

// Each is an option of that name.
enum class ShapeUse : uint8_t { edits, barriers, at };
inline constexpr std::array all_shape_uses{ShapeUse::edits, ShapeUse::barriers, ShapeUse::at};

[[nodiscard]] inline const char* name_of(ShapeUse use) {
  return use == ShapeUse::edits ? "edits" : use == ShapeUse::at ? "at" : "barriers";
}

[[nodiscard]] inline std::optional<ShapeUse> shape_use_named(std::string_view name) {
  for (const ShapeUse use : all_shape_uses) {
    if (name == name_of(use)) return use;
  }
  return std::nullopt;
}

inline constexpr const char* class_field = "class";
inline constexpr const char* width_field = "width";

// What features are drawn with. Those that follow one another and are alike share a pen, as their
// order cannot matter. A later pen draws over an earlier one.
struct Pen {
  Code code = background_code;
  double width_m = 0;  // Of lines.

  bool operator==(const Pen&) const = default;
};

struct Shapes {
  struct Line {
    uint32_t pen = 0;
    uint32_t first = 0;  // Among the vertices. It has at least two.
    uint32_t count = 0;
  };

  std::string crs;  // As in RegionLayer.
  std::vector<Pen> pens;
  std::vector<Region> areas;  // Each is named by its feature's number.
  std::vector<uint32_t> pen_of_area;
  std::vector<Line> lines;
  std::vector<Vertex> vertices;
  std::vector<Vertex> points;
  std::vector<std::string> names;  // Of the points.

  [[nodiscard]] bool empty() const { return areas.empty() && lines.empty() && points.empty(); }
  [[nodiscard]] std::span<const Vertex> vertices_of(const Line& line) const {
    return std::span(vertices).subspan(line.first, line.count);
  }
  void add_line(uint32_t pen, std::span<const Vertex> line);
  [[nodiscard]] uint64_t memory_bytes() const;  // Roughly.
};

// One feature, as a reader has found it. A field that it lacks is empty.
struct DrawnFeature {
  std::string class_text;
  std::string width_text;
  std::string name;
  std::vector<Vertex> points;
  std::vector<Polygon> polygons;
  std::vector<std::vector<Vertex>> lines;
  bool is_blank_row = false;  // Of a table of points.
};

// Judges the features of a file or of GeoJSON in the same way.
class ShapeGatherer {
 public:
  explicit ShapeGatherer(ShapeUse use) : use_(use) {}

  // For errors about the feature that comes next.
  [[nodiscard]] std::string next_name() const { return std::to_string(features_ + 1); }

  [[nodiscard]] Result<> add(DrawnFeature feature);
  [[nodiscard]] Result<Shapes> finish(std::string crs);

 private:
  uint32_t number_of(const Pen& pen);
  Result<> add_point(const std::string& number, const DrawnFeature& feature);

  ShapeUse use_;
  std::vector<uint32_t> unnamed_points_;
  size_t features_ = 0;
  size_t vertices_ = 0;
  Shapes shapes_;
};

[[nodiscard]] tl::unexpected<Error> not_a_shape(const std::string& name, std::string_view type);
[[nodiscard]] tl::unexpected<Error> too_many_vertices();

// Shapes are read and placed by the code for regions. This makes its errors speak of shapes.
[[nodiscard]] Error about_shapes(ShapeUse use, Error error);

void write_shapes(Writer& out, const Shapes& shapes);
[[nodiscard]] Shapes read_shapes(Reader& in);

void write_vertices(Writer& out, std::span<const Vertex> vertices);
[[nodiscard]] std::vector<Vertex> read_vertices(Reader& in);

// Beyond this many cells or units, the arithmetic of edits/line_cells.h would overflow.
[[nodiscard]] inline bool is_near_enough(Vertex v) {
  return std::abs(v.x) < 0x1p36 && std::abs(v.y) < 0x1p36;
}

}  // namespace patchcensus
