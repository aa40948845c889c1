#include "edits/shapes.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

std::string quoted(std::string_view text) {
  constexpr size_t longest = 40;
  return valid_text(std::string(text.substr(0, longest)));
}

// A column with a gap in it is often saved as real numbers, so 10.0 is a class too.
Result<Code> class_in(std::string_view text, const std::string& name) {
  if (text.empty()) {
    return fail(Problem::bad_input,
                "Feature {} of the edits has no class; give each a field named '{}', with one of "
                "the map's codes.",
                name, class_field);
  }
  if (in_lower_case(text) == "nodata") return no_data;
  const double value = parse_number<double>(text).value_or(NAN);
  if (value >= min_code && value <= max_code && value == std::floor(value)) {
    return static_cast<Code>(value);
  }
  return fail(Problem::bad_input,
              "Feature {} of the edits has the class '{}', which no map can hold; give a whole "
              "number from {} to {}, or nodata.",
              name, quoted(text), min_code, max_code);
}

Result<double> width_in(std::string_view text, const std::string& name) {
  const double metres = text.empty() ? 0 : parse_number<double>(text).value_or(NAN);
  if (metres >= 0 && metres <= max_line_width_m) return metres;
  return fail(Problem::bad_input,
              "Feature {} of the edits has the width '{}'; give a number of metres up to {}, such "
              "as 7.5.",
              name, quoted(text), max_line_width_m);
}

Result<> check_line(const std::string& name, std::span<const Vertex> line) {
  if (line.size() > 1 && std::ranges::all_of(line, is_near_enough)) return {};
  return fail(Problem::bad_input, "The region '{}' has {}; correct it, or leave it out.", name,
              line.size() > 1 ? "a vertex that is no place" : "a line of one vertex");
}

// A vector that grew line by line would take up to three times their size.
size_t vertices_of_lines(Reader ahead) {
  size_t bytes = 0;
  for (size_t left = ahead.count(); left > 0 && ahead.ok(); --left) {
    ahead.number();
    bytes += ahead.raw(ahead.count() * sizeof(Vertex)).size();
  }
  return bytes / sizeof(Vertex);
}

}  // namespace

void Shapes::add_line(uint32_t pen, std::span<const Vertex> line) {
  lines.push_back(
      {pen, static_cast<uint32_t>(vertices.size()), static_cast<uint32_t>(line.size())});
  vertices.insert(vertices.end(), line.begin(), line.end());
}

uint64_t Shapes::memory_bytes() const {
  return memory_bytes_of(areas) + areas.size() * sizeof(Region) + pens.size() * sizeof(Pen) +
         lines.size() * sizeof(Line) + vertices.size() * sizeof(Vertex) +
         points.size() * max_region_name_bytes;
}

uint32_t ShapeGatherer::number_of(const Pen& pen) {
  if (shapes_.pens.empty() || shapes_.pens.back() != pen) shapes_.pens.push_back(pen);
  return static_cast<uint32_t>(shapes_.pens.size() - 1);
}

Result<> ShapeGatherer::add_point(const std::string& number, const DrawnFeature& feature) {
  const size_t others = feature.lines.size() + feature.polygons.size();
  if (feature.points.size() + others == 0 && feature.is_blank_row) return {};
  if (feature.points.size() != 1 || others > 0 || !is_near_enough(feature.points.front())) {
    return fail(Problem::bad_input,
                "The region '{}' must be one point; correct it, or leave it out.", number);
  }
  if (shapes_.points.size() == max_regions || feature.name.size() > max_region_name_bytes) {
    return fail(
        Problem::bad_input,
        "A job may have {} points, with names of up to {} bytes; give fewer, or shorter ones.",
        max_regions, max_region_name_bytes);
  }
  if (feature.name.empty()) unnamed_points_.push_back(static_cast<uint32_t>(shapes_.points.size()));
  shapes_.points.push_back(feature.points.front());
  shapes_.names.push_back(feature.name.empty() ? number : feature.name);
  return {};
}

Result<> ShapeGatherer::add(DrawnFeature feature) {
  const std::string name = next_name();
  ++features_;
  if (use_ == ShapeUse::at) return add_point(name, feature);
  if (!feature.points.empty()) return not_a_shape(name, "Point");
  if (feature.lines.empty() && feature.polygons.empty()) return {};
  Pen pen;
  if (use_ == ShapeUse::edits) {
    TRY_ASSIGN(pen.code, class_in(trimmed(feature.class_text), name));
    TRY_ASSIGN(pen.width_m,
               width_in(feature.lines.empty() ? "" : trimmed(feature.width_text), name));
  }
  for (const auto& line : feature.lines) {
    TRY(check_line(name, line));
    vertices_ += line.size();
    shapes_.add_line(number_of(pen), line);
  }
  for (const Polygon& polygon : feature.polygons) {
    vertices_ += count_vertices(polygon);
    for (const Ring& ring : polygon) TRY(check_line(name, ring));
  }
  if (!feature.polygons.empty()) {
    shapes_.areas.push_back({name, std::move(feature.polygons)});
    shapes_.pen_of_area.push_back(number_of({pen.code}));
  }
  return vertices_ > max_shape_vertices ? too_many_vertices() : Result<>();
}

Result<Shapes> ShapeGatherer::finish(std::string crs) {
  shapes_.crs = std::move(crs);
  if (!unnamed_points_.empty() && unnamed_points_.size() < shapes_.names.size()) {
    std::vector<std::string_view> sorted(shapes_.names.begin(), shapes_.names.end());
    std::ranges::sort(sorted);
    for (const uint32_t point : unnamed_points_) {
      const std::string_view number = shapes_.names[point];
      const auto [first, end] = std::equal_range(sorted.begin(), sorted.end(), number);
      if (end - first == 1) continue;
      return fail(
          Problem::bad_input,
          "The region '{}' has no name, and another is named by that number; give it a name.",
          number);
    }
  }
  if (!shapes_.empty()) return std::move(shapes_);
  return fail(Problem::bad_input, "The regions hold no shapes; give at least one.");
}

tl::unexpected<Error> not_a_shape(const std::string& name, std::string_view type) {
  return fail(Problem::bad_input,
              "The region '{}' has a {} where a line or a polygon is needed; buffer it, or leave "
              "it out.",
              name, type.empty() ? "value" : quoted(type));
}

tl::unexpected<Error> too_many_vertices() {
  return fail(Problem::bad_input,
              "The regions may have {} vertices at most; simplify them, or clip them to the map.",
              max_shape_vertices);
}

Error about_shapes(ShapeUse use, Error error) {
  std::string& text = error.message;
  const std::string what = use == ShapeUse::at ? "points" : name_of(use);
  constexpr std::string_view one = "The region '";
  if (const size_t end = text.find('\'', one.size()); text.starts_with(one) && end != text.npos) {
    text = fmt::format("Feature {} of the {}{}", text.substr(one.size(), end - one.size()), what,
                       text.substr(end + 1));
  }
  for (const std::string before : {"he ", "as ", "fewer "}) {
    boost::replace_all(text, before + "regions", before + what);
  }
  boost::replace_all(text, "--region-layer",
                     fmt::format("--{} 'FILE|layername=NAME'", name_of(use)));
  return error;
}

void write_vertices(Writer& out, std::span<const Vertex> vertices) {
  out.number(vertices.size());
  out.raw({reinterpret_cast<const char*>(vertices.data()), vertices.size_bytes()});
}

std::vector<Vertex> read_vertices(Reader& in) {
  const std::string_view bytes = in.raw(in.count() * sizeof(Vertex));
  std::vector<Vertex> vertices(bytes.size() / sizeof(Vertex));
  std::ranges::copy(bytes, reinterpret_cast<char*>(vertices.data()));
  in.require(std::ranges::all_of(vertices, is_near_enough));
  return vertices;
}

void write_shapes(Writer& out, const Shapes& shapes) {
  out.text(shapes.crs);
  out.number(shapes.pens.size());
  for (const Pen& pen : shapes.pens) {
    write_code(out, pen.code);
    out.fixed(pen.width_m);
  }
  out.number(shapes.areas.size());
  for (size_t i = 0; i < shapes.areas.size(); ++i) {
    out.number(shapes.pen_of_area[i]);
    out.text(shapes.areas[i].name);
    out.number(shapes.areas[i].polygons.size());
    for (const Polygon& polygon : shapes.areas[i].polygons) {
      out.number(polygon.size());
      for (const Ring& ring : polygon) write_vertices(out, ring);
    }
  }
  out.number(shapes.lines.size());
  for (const Shapes::Line& line : shapes.lines) {
    out.number(line.pen);
    write_vertices(out, shapes.vertices_of(line));
  }
  write_vertices(out, shapes.points);
  for (const std::string& name : shapes.names) out.text(name);
}

Shapes read_shapes(Reader& in) {
  Shapes shapes{std::string(in.text())};
  const auto repeat = [&](const auto& read_one) {
    for (size_t left = in.count(); left > 0 && in.ok(); --left) read_one();
  };
  const auto read_pen = [&] {
    const uint64_t pen = in.number();
    return static_cast<uint32_t>(in.require(pen < shapes.pens.size()) ? pen : 0);
  };
  repeat([&] {
    const Pen& pen = shapes.pens.emplace_back(Pen{read_code(in), in.fixed<double>()});
    in.require(pen.width_m >= 0 && pen.width_m <= max_line_width_m);
  });
  repeat([&] {
    shapes.pen_of_area.push_back(read_pen());
    Region& area = shapes.areas.emplace_back(Region{std::string(in.text())});
    repeat([&] {
      Polygon& polygon = area.polygons.emplace_back();
      repeat([&] { in.require(!polygon.emplace_back(read_vertices(in)).empty()); });
      in.require(!polygon.empty());
    });
  });
  shapes.vertices.reserve(vertices_of_lines(in));
  repeat([&] {
    const uint32_t pen = read_pen();
    shapes.add_line(pen, read_vertices(in));
    in.require(shapes.lines.back().count > 1);
  });
  shapes.points = read_vertices(in);
  while (shapes.names.size() < shapes.points.size()) shapes.names.emplace_back(in.text());
  return shapes;
}

}  // namespace patchcensus
