#include "raster/vrt/tile_places.h"

#include <algorithm>
#include <cmath>
#include <optional>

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

  [[nodiscard]] double to_end() const { return to + to_size; }

  // In cells: that share of each cell, but at most half a cell over the whole tile.
  [[nodiscard]] double slack(double share) const {
    return std::min(0.5, 2 * rounding + share * from_size);
  }
  [[nodiscard]] bool is_stretched_by(double share) const {
    return std::abs(from_size - to_size) >= slack(share);
  }

  // The VRT's extent may cut a cell of the tile.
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

// In `node` or after it. Those of masks are among them.
void add_sources(CPLXMLNode* node, std::vector<CPLXMLNode*>& sources) {
  for (; node != nullptr; node = node->psNext) {
    if (child_of(node, "DstRect") != nullptr) {
      sources.push_back(node);
    } else if (node->eType == CXT_Element) {
      add_sources(node->psChild, sources);
    }
  }
}

std::vector<CPLXMLNode*> sources_in(const Xml& vrt) {
  std::vector<CPLXMLNode*> sources;
  add_sources(vrt.get(), sources);
  return sources;
}

struct Tile {
  CPLXMLNode* source = nullptr;
  Span along;
  Span across;

  // Where the tiles start that touch its end, the least and the greatest. With a rounded cell size
  // that is not quite where it ends itself.
  std::optional<std::pair<double, double>> next;
};

std::vector<Tile> tiles_along(const std::string& axis, const std::vector<CPLXMLNode*>& sources) {
  std::vector<Tile> tiles;
  for (CPLXMLNode* source : sources) {
    const Span along = span_of(source, axis);
    if (along.from_size > 0 && along.to_size > 0 && std::isfinite(along.to_end() + along.end())) {
      tiles.push_back({source, along, span_of(source, axis == "x" ? "y" : "x")});
    }
  }
  const auto start_of = [](const Tile& tile) { return tile.along.to; };
  std::ranges::sort(tiles, {}, start_of);
  for (Tile& tile : tiles) {
    const double end = tile.along.to_end();
    const double slack = tile.along.slack(rounded_size);
    for (auto other = std::ranges::lower_bound(tiles, end - slack, {}, start_of);
         other != tiles.end() && other->along.to < end + slack; ++other) {
      const double shared = std::min(tile.across.to_end(), other->across.to_end()) -
                            std::max(tile.across.to, other->across.to);
      if (shared < -0.5) continue;  // They do not even meet at a corner.
      tile.next = {tile.next ? tile.next->first : other->along.to, other->along.to};
    }
  }
  return tiles;
}

// An edge that lies further than this into a cell moves to the next. It is the same for all edges,
// so tiles that touch still do. It is just over a half, unless a tile whose cell size is rounded
// has an edge on either side of that, and so would gain or lose a cell.
double threshold_for(const std::vector<Tile>& tiles) {
  std::vector<std::pair<double, double>> offsets;  // Of each tile's edges, the least and greatest.
  for (const Tile& tile : tiles) {
    const Span& span = tile.along;
    if (span.is_stretched_by(rounded_size)) continue;
    const auto next = tile.next.value_or(std::pair(span.to_end(), span.to_end()));
    const double at_end = span.place_of(span.end()) - span.end();
    const auto [least, greatest] =
        std::minmax({span.place_of(span.first()) - span.first(), at_end,
                     at_end + next.first - span.to_end(), at_end + next.second - span.to_end()});
    offsets.emplace_back(least - std::floor(least), greatest - std::floor(least));
  }
  std::ranges::sort(offsets);
  constexpr double usual = 0.5 + rounding;
  double threshold = usual;
  for (const auto& [least, greatest] : offsets) {
    if (least <= threshold && threshold < greatest) threshold = greatest + rounding;
  }
  // If the tiles drift from there to the next cell, the mosaic's size really differs from theirs.
  return threshold < 1 - rounding ? threshold : usual;
}

// The tile in the whole cells from `to` up to `to_end`.
Span moved(const Span& span, double to, double to_end, double threshold) {
  // Of a cell that the VRT cuts, either all is shown or nothing.
  const auto cell_at = [&](double edge) { return std::ceil(span.place_of(edge) - threshold); };
  const double first = span.first() + (cell_at(span.first()) < cell_at(span.from) ? 1 : 0);
  const double end =
      span.end() - (cell_at(span.end()) > cell_at(span.from + span.from_size) ? 1 : 0);
  return {first, end - first, to, to_end - to};
}

// A tile that is resampled stays where it is, and only loses the cells that it barely touches.
Span trimmed(const Span& span, double to, double to_end) {
  const double start = std::max(to, span.to);
  const double size = std::min(to_end, span.to_end()) - start;
  const double scale = span.from_size / span.to_size;
  return {span.from + (start - span.to) * scale, size * scale, start, size};
}

// Returns whether the tile still has as many cells as its place.
bool snap(const Tile& tile, const std::string& axis, double threshold) {
  const Span& old = tile.along;
  const double to = std::ceil(old.to - threshold);
  const double to_end = std::ceil((tile.next ? tile.next->second : old.to_end()) - threshold);
  Span span =
      old.is_stretched_by(0.01) ? trimmed(old, to, to_end) : moved(old, to, to_end, threshold);
  // Bounds may leave a sliver of a tile, which fills no cell. So it goes outside them.
  if (to >= to_end) span = {old.first(), 1, -2, 1};
  if (!(span.from_size > 0 && span.to_size > 0)) return true;
  const auto set = [&](const std::string& rect, const char* key, double cells) {
    GDAL(CPLSetXMLValue)(tile.source, (rect + ".#" + axis + key).c_str(),
                         fmt::format("{}", cells + 0.0).c_str());  // The sum is never -0.
  };
  set("SrcRect", "Off", span.from);
  set("SrcRect", "Size", span.from_size);
  set("DstRect", "Off", span.to);
  set("DstRect", "Size", span.to_size);
  return span.from_size == span.to_size;
}

}  // namespace

bool resamples_a_tile(const Xml& vrt) {
  return std::ranges::any_of(sources_in(vrt), [](const CPLXMLNode* source) {
    return span_of(source, "x").is_stretched_by(rounded_size) ||
           span_of(source, "y").is_stretched_by(rounded_size);
  });
}

bool has_tile_off_grid(const Xml& vrt) {
  const auto is_off = [](double edge) { return std::abs(edge - std::round(edge)) > rounding; };
  return std::ranges::any_of(sources_in(vrt), [&](const CPLXMLNode* source) {
    const Span x = span_of(source, "x");
    const Span y = span_of(source, "y");
    return is_off(x.to) || is_off(x.to_end()) || is_off(y.to) || is_off(y.to_end());
  });
}

double true_size_of_cells(const Xml& vrt, const std::string& axis) {
  double distance = 0;
  double cells = 0;
  for (const Tile& tile : tiles_along(axis, sources_in(vrt))) {
    if (!tile.next) continue;
    distance += tile.next->second - tile.along.to;
    cells += tile.along.from_size;
  }
  return cells > 0 ? distance / cells : 1;
}

bool snap_tiles_to_grid(const Xml& vrt) {
  const std::vector<CPLXMLNode*> sources = sources_in(vrt);
  bool keeps_cells = true;
  for (const char* axis : {"x", "y"}) {
    const std::vector<Tile> tiles = tiles_along(axis, sources);
    const double threshold = threshold_for(tiles);
    for (const Tile& tile : tiles) keeps_cells &= snap(tile, axis, threshold);
  }
  return keeps_cells;
}

}  // namespace patchcensus
