#include "regions/wkb.h"

#include <algorithm>

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr uint8_t little_endian = 1;
constexpr uint32_t polygon_type = 3;
constexpr uint32_t multi_polygon_type = 6;

void write_head(Writer& out, uint32_t type, size_t parts) {
  out.fixed(little_endian);
  out.fixed(type);
  out.fixed(static_cast<uint32_t>(parts));
}

uint32_t read_type(Reader& in) {
  in.require(in.fixed<uint8_t>() == little_endian);
  return in.fixed<uint32_t>();
}

// Each ring is checked at once and empty polygons are dropped, so that memory follows the input.
Result<> add_polygon(Reader& in, const std::string& name, std::vector<Polygon>& polygons) {
  Polygon polygon;
  for (auto rings = in.fixed<uint32_t>(); rings > 0; --rings) {
    const std::string_view bytes = in.raw(in.fixed<uint32_t>() * sizeof(Vertex));
    if (!in.ok()) return {};
    Ring& ring = polygon.emplace_back(bytes.size() / sizeof(Vertex));
    std::ranges::copy(bytes, reinterpret_cast<char*>(ring.data()));
    TRY(check_ring(name, ring));
  }
  if (!polygon.empty()) polygons.push_back(std::move(polygon));
  return {};
}

}  // namespace

std::string to_wkb(std::span<const Polygon> polygons) {
  Writer out;
  write_head(out, multi_polygon_type, polygons.size());
  for (const Polygon& polygon : polygons) {
    write_head(out, polygon_type, polygon.size());
    for (const Ring& ring : polygon) {
      out.fixed(static_cast<uint32_t>(ring.size()));
      out.raw({reinterpret_cast<const char*>(ring.data()), ring.size() * sizeof(Vertex)});
    }
  }
  return out.take();
}

Result<> add_wkb(std::string_view wkb, const std::string& name, std::vector<Polygon>& polygons) {
  Reader in(wkb);
  const uint32_t type = read_type(in);
  if (type == polygon_type) {
    TRY(add_polygon(in, name, polygons));
  } else if (in.require(type == multi_polygon_type)) {
    for (auto parts = in.fixed<uint32_t>(); parts > 0 && in.ok(); --parts) {
      in.require(read_type(in) == polygon_type);
      TRY(add_polygon(in, name, polygons));
    }
  }
  if (in.finished()) return {};
  return fail(Problem::bad_input,
              "The WKB of the region '{}' cannot be read; send a little-endian Polygon or "
              "MultiPolygon of two dimensions, in base64.",
              name);
}

}  // namespace patchcensus
