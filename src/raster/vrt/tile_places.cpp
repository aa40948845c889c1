#include "raster/vrt/tile_places.h"

#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

constexpr double rounding = 1e-3;  // In cells. GDAL takes an edge that close for a whole number.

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

void snap(CPLXMLNode* source, const std::string& axis) {
  const Span span = span_of(source, axis);
  if (span.is_stretched_by(0.01)) return;
  // The VRT's extent may cut a cell of the tile. What then lands outside it is not read.
  const double first = std::floor(span.from + rounding);
  const double end = std::ceil(span.from + span.from_size - rounding);
  // Each edge moves by itself, so that tiles which touch still do. Edges that are all half a cell
  // off must move the same way, whatever their rounding.
  const auto place_of = [&](double edge) {
    return std::ceil(span.to + (edge - span.from) * span.to_size / span.from_size - 0.5 - rounding);
  };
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
    constexpr double share = 1e-5;  // A size in degrees may be given to only five digits.
    return span_of(source, "x").is_stretched_by(share) ||
           span_of(source, "y").is_stretched_by(share);
  });
}

void snap_tiles_to_grid(Xml& vrt) {
  for (CPLXMLNode* source : sources_in(vrt)) {
    for (const char* axis : {"x", "y"}) snap(source, axis);
  }
}

}  // namespace patchcensus
