#include "raster/vrt/tile_places.h"

#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

constexpr double rounding = 1e-3;  // In cells. GDAL takes an edge that close for a whole number.

// Cells that differ by this share are equal: a size in degrees may be given to only five digits.
constexpr double rounded_size = 1e-5;

// A part of a tile along x or y, and where it goes.
struct Span {
  double from = 0;
  double from_size = 0;
  double to = 0;
  double to_size = 0;

  // By that share of each cell, or by half a cell over the whole tile.
  [[nodiscard]] bool is_stretched_by(double share) const {
    return std::abs(from_size - to_size) >= std::min(0.5, 2 * rounding + share * from_size);
  }

  // The VRT's extent may cut a cell of the tile. What then lands outside it is not read.
  [[nodiscard]] double first() const { return std::floor(from + rounding); }
  [[nodiscard]] double end() const { return std::ceil(from + from_size - rounding); }

  [[nodiscard]] double place_of(double edge) const {
    return to + (edge - from) * to_size / from_size;
  }
};

Span span_of(const CPLXMLNode* source, const std::string& axis) {
  const auto number = [&](const std::string& key) {
    return GDAL(CPLAtof)(text_at(source, key.c_str()).data());
  };
  return {number("SrcRect." + axis + "Off"), number("SrcRect." + axis + "Size"),
          number("DstRect." + axis + "Off"), number("DstRect." + axis + "Size")};
}

std::vector<CPLXMLNode*> sources_in(const Xml& vrt) {
  std::vector<CPLXMLNode*> sources;
  for (CPLXMLNode* band = vrt->psChild; band != nullptr; band = band->psNext) {
    if (band->pszValue != std::string_view("VRTRasterBand")) continue;
    for (CPLXMLNode* source = band->psChild; source != nullptr; source = source->psNext) {
      if (child_of(source, "DstRect") != nullptr) sources.push_back(source);
    }
  }
  return sources;
}

// An edge that lies further than this into a cell moves to the next. It is the same for all edges,
// so tiles that touch still do. It is just over a half, unless a tile whose cell size is rounded
// has an edge on either side of that, and so would gain or lose a cell.
double threshold_for(const std::vector<CPLXMLNode*>& sources, const std::string& axis) {
  std::vector<std::pair<double, double>> offsets;  // Of each tile's two edges, the lesser first.
  for (const CPLXMLNode* source : sources) {
    const Span span = span_of(source, axis);
    if (span.is_stretched_by(rounded_size) || !(span.from_size > 0)) continue;
    const double at_first = span.place_of(span.first()) - span.first();
    const double at_end = span.place_of(span.end()) - span.end();
    const double whole = std::floor(std::min(at_first, at_end));
    offsets.emplace_back(std::min(at_first, at_end) - whole, std::max(at_first, at_end) - whole);
  }
  std::ranges::sort(offsets);
  constexpr double usual = 0.5 + rounding;
  double threshold = usual;
  for (const auto& [lesser, greater] : offsets) {
    if (lesser <= threshold && threshold < greater) threshold = greater + rounding;
  }
  // If the tiles drift from there to the next cell, the mosaic's size really differs from theirs.
  return threshold < 1 - rounding ? threshold : usual;
}

void snap(CPLXMLNode* source, const std::string& axis, double threshold) {
  const Span span = span_of(source, axis);
  if (span.is_stretched_by(0.01)) return;
  const double first = span.first();
  const double end = span.end();
  const auto place_of = [&](double edge) { return std::ceil(span.place_of(edge) - threshold); };
  if (!(place_of(first) < place_of(end))) return;
  const auto set = [&](const std::string& rect, const char* key, double cells) {
    GDAL(CPLSetXMLValue)(source, (rect + ".#" + axis + key).c_str(),
                         fmt::format("{:.0f}", cells).c_str());
  };
  set("SrcRect", "Off", first);
  set("SrcRect", "Size", end - first);
  set("DstRect", "Off", place_of(first));
  set("DstRect", "Size", place_of(end) - place_of(first));
}

}  // namespace

bool resamples_a_tile(const Xml& vrt) {
  return std::ranges::any_of(sources_in(vrt), [](const CPLXMLNode* source) {
    return span_of(source, "x").is_stretched_by(rounded_size) ||
           span_of(source, "y").is_stretched_by(rounded_size);
  });
}

void snap_tiles_to_grid(Xml& vrt) {
  const std::vector<CPLXMLNode*> sources = sources_in(vrt);
  for (const char* axis : {"x", "y"}) {
    const double threshold = threshold_for(sources, axis);
    for (CPLXMLNode* source : sources) snap(source, axis, threshold);
  }
}

}  // namespace patchcensus
