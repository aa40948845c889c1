#include "raster/vrt/tile_places.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/text.h"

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

  [[nodiscard]] bool is_resampled() const { return is_stretched_by(0.01); }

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

// Whether `node`, and those in it or after it, only paint sources side by side. Those of a pixel
// function are its arguments, and a filter's have a margin, so neither may be moved or divided.
bool only_paints(const CPLXMLNode* node) {
  for (; node != nullptr; node = node->psNext) {
    if (node->eType != CXT_Element) continue;
    const std::string kind = in_lower_case(std::string(text_at(node, "subClass")));
    if (!kind.empty() && kind != "vrtsourcedrasterband") return false;
    const std::string name = in_lower_case(node->pszValue);
    const bool is_source = child_of(node, "DstRect") != nullptr;
    if (is_source && name != "simplesource" && name != "complexsource") return false;
    if (!only_paints(node->psChild)) return false;
  }
  return true;
}

struct Tile {
  CPLXMLNode* source = nullptr;
  Span along;
  Span across;

  // Where the tiles start that touch its end, the least and the greatest. With a rounded cell size
  // that is not quite where it ends itself.
  std::optional<std::pair<double, double>> next;

  // Where the furthest tile starts that is less than half a cell from its end. So narrow a gap must
  // not become a seam, which would split every patch across it.
  std::optional<double> nearby;

  // Whether it is the last of tiles that begin at the VRT's own edge.
  bool ends_the_mosaic = false;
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
  double last_end = 0;
  for (const Tile& tile : tiles) last_end = std::max(last_end, tile.along.to_end());
  for (Tile& tile : tiles) {
    const double end = tile.along.to_end();
    const double slack = tile.along.slack(rounded_size);
    tile.ends_the_mosaic = tiles[0].along.to < rounding && end > last_end - rounding;
    for (auto other = std::ranges::lower_bound(tiles, end - slack, {}, start_of);
         other != tiles.end() && other->along.to < end + 0.5 - rounding; ++other) {
      const double shared = std::min(tile.across.to_end(), other->across.to_end()) -
                            std::max(tile.across.to, other->across.to);
      if (shared < -0.5) continue;  // They do not even meet at a corner.
      tile.nearby = other->along.to;
      if (other->along.to >= end + slack) continue;
      tile.next = {tile.next ? tile.next->first : other->along.to, other->along.to};
    }
  }
  return tiles;
}

constexpr double usual_threshold = 0.5 + rounding;

// The least threshold with which no tile gains or loses a cell. There is none if the tiles drift
// from the middle of a cell to the next cell.
std::optional<double> harmless_threshold(const std::vector<Tile>& tiles, bool with_narrow_gaps) {
  std::vector<std::pair<double, double>> offsets;  // Of each tile's edges, the least and greatest.
  for (const Tile& tile : tiles) {
    const Span& span = tile.along;
    if (span.is_stretched_by(rounded_size)) continue;
    auto next = tile.next.value_or(std::pair(span.to_end(), span.to_end()));
    if (with_narrow_gaps && tile.nearby) next.second = *tile.nearby;
    const double at_end = span.place_of(span.end()) - span.end();
    const auto [least, greatest] =
        std::minmax({span.place_of(span.first()) - span.first(), at_end,
                     at_end + next.first - span.to_end(), at_end + next.second - span.to_end()});
    offsets.emplace_back(least - std::floor(least), greatest - std::floor(least));
  }
  std::ranges::sort(offsets);
  double threshold = usual_threshold;
  for (const auto& [least, greatest] : offsets) {
    if (least <= threshold && threshold < greatest) threshold = greatest + rounding;
  }
  return threshold < 1 - rounding ? std::optional(threshold) : std::nullopt;
}

// An edge that lies further than this into a cell moves to the next. It is the same for all edges,
// so tiles that touch still do. It is just over a half, unless a tile would then gain or lose a
// cell, since its cell size is rounded or it has to close a narrow gap.
double threshold_for(const std::vector<Tile>& tiles) {
  for (const bool with_narrow_gaps : {true, false}) {
    if (const auto threshold = harmless_threshold(tiles, with_narrow_gaps)) return *threshold;
  }
  return usual_threshold;
}

// The share by which a stated cell size may be off, as its last digit tells. One of two digits,
// such as 0.00025, is exact.
double possible_error_of(double stated) {
  constexpr double coarsest_rounding = 1e-3;  // As in 0.0417 for 1/24.
  double unit = std::pow(10, std::floor(std::log10(stated)));
  for (int digits = 1; digits <= 6; ++digits, unit /= 10) {
    if (std::abs(std::remainder(stated, unit)) > 1e-9 * stated) continue;
    return digits <= 2 ? 0 : std::clamp(unit / stated, rounded_size, coarsest_rounding);
  }
  return rounded_size;
}

// The size of cells, in those of the VRT, on whose grid the corners of all tiles lie. Any regular
// spacing fits some size, so the `stated` one must be a rounding of it, and be off by half a cell
// over the whole mosaic.
std::optional<double> size_that_fits_every_corner(const std::vector<Tile>& tiles, double stated) {
  double distance = 0;
  double cells = 0;
  int steps = 0;
  for (size_t at = 1; at < tiles.size(); ++at) {
    const Span& before = tiles[at - 1].along;
    const double step = tiles[at].along.to - before.to;
    if (step > before.to_size + 0.5) continue;  // The cells in a wide gap cannot be counted.
    distance += step;
    cells += std::round(step);
    steps += step > 0.5 ? 1 : 0;
  }
  if (steps < 2) return std::nullopt;  // Any one step fits some size.
  const double size = distance / cells;
  const double error = std::abs(size - 1);
  const double first = tiles.front().along.to;
  const auto fits = [&](const Tile& tile) {
    return std::abs(std::remainder((tile.along.to - first) / size, 1)) < 0.01;
  };
  const bool matters = error * (tiles.back().along.to_end() - first) >= 0.5 - rounding;
  if (!matters || error > possible_error_of(stated) || !std::ranges::all_of(tiles, fits))
    return std::nullopt;
  return size;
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

// The part of a resampled tile that fills the whole cells from `to` up to `to_end`.
Span part_of(const Tile& tile, double to, double to_end) {
  const Span& span = tile.along;
  const double scale = span.from_size / span.to_size;
  const double start = std::max(to, span.to);
  const double covered = std::min(to_end, span.to_end()) - start;
  const std::string method = in_lower_case(std::string(text_at(tile.source, "resampling")));
  const bool takes_nearest = method.empty() || method.starts_with("near");
  if (covered > (takes_nearest ? to_end - to - 3 * rounding : rounding)) {
    return {span.from + (start - span.to) * scale, covered * scale, to, to_end - to};
  }
  const double middle = span.from + (to + 0.5 - span.to) * scale;
  const double nearest = std::min(std::floor(middle + 1e-9), span.end() - 1);
  return {std::max(nearest, span.first()), 1, to, to_end - to};
}

// A tile that is resampled stays where it is. A cell that it covers only in part becomes a tile of
// its own, since a finer VRT above this one would show the rest of that cell as a gap.
std::vector<Span> parts_of(const Tile& tile, double to, double to_end) {
  const double inner = std::clamp(std::ceil(tile.along.to - rounding), to, to_end);
  const double inner_end = std::clamp(std::floor(tile.along.to_end() + rounding), inner, to_end);
  std::vector<Span> parts;
  for (const auto& [start, end] : {std::pair(to, inner), {inner, inner_end}, {inner_end, to_end}}) {
    if (start < end) parts.push_back(part_of(tile, start, end));
  }
  return parts;
}

// The copy comes next after the source, and so lies above and beneath the same tiles.
CPLXMLNode* repeat(CPLXMLNode* source) {
  CPLXMLNode* const following = std::exchange(source->psNext, nullptr);
  source->psNext = GDAL(CPLCloneXMLTree)(source);
  source->psNext->psNext = following;
  return source->psNext;
}

void set_span(CPLXMLNode* source, const std::string& axis, const Span& span) {
  const auto set = [&](const std::string& rect, const char* key, double cells) {
    GDAL(CPLSetXMLValue)(source, (rect + ".#" + axis + key).c_str(),
                         fmt::format("{}", cells + 0.0).c_str());  // The sum is never -0.
  };
  set("SrcRect", "Off", span.from);
  set("SrcRect", "Size", span.from_size);
  set("DstRect", "Off", span.to);
  set("DstRect", "Size", span.to_size);
}

// Returns whether the tile still has as many cells as its place.
bool snap(const Tile& tile, const std::string& axis, double threshold) {
  const Span& old = tile.along;
  const double to = std::ceil(old.to - threshold);
  double to_end = std::ceil(tile.nearby.value_or(old.to_end()) - threshold);
  // gdalbuildvrt gives the VRT a last cell if the tiles cover half of it, so that is no gap.
  if (old.is_resampled() && tile.ends_the_mosaic) {
    to_end = std::floor(old.to_end() + usual_threshold);
  }
  if (to >= to_end) {
    // Bounds may leave a sliver of a tile, which fills no cell. So it goes outside them.
    set_span(tile.source, axis, {old.first(), 1, -2, 1});
    return true;
  }
  if (old.is_resampled()) {
    CPLXMLNode* source = nullptr;
    for (const Span& part : parts_of(tile, to, to_end)) {
      source = source == nullptr ? tile.source : repeat(source);
      set_span(source, axis, part);
    }
    return false;
  }
  const Span span = moved(old, to, to_end, threshold);
  if (!(span.from_size > 0)) return true;
  set_span(tile.source, axis, span);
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
  if (!only_paints(vrt.get())) return false;
  const auto is_off = [](double edge) { return std::abs(edge - std::round(edge)) > rounding; };
  return std::ranges::any_of(sources_in(vrt), [&](const CPLXMLNode* source) {
    const Span x = span_of(source, "x");
    const Span y = span_of(source, "y");
    return is_off(x.to) || is_off(x.to_end()) || is_off(y.to) || is_off(y.to_end());
  });
}

bool may_be_coarsely_rounded(double size) {
  return possible_error_of(size) > rounded_size;
}

bool has_tiles_on_another_grid(const Xml& vrt, const std::string& axis, double stated) {
  return size_that_fits_every_corner(tiles_along(axis, sources_in(vrt)), stated).has_value();
}

double true_size_of_cells(const Xml& vrt, const std::string& axis, double stated) {
  const std::vector<Tile> tiles = tiles_along(axis, sources_in(vrt));
  if (const auto size = size_that_fits_every_corner(tiles, stated)) return stated * *size;
  double distance = 0;
  double cells = 0;
  for (const Tile& tile : tiles) {
    if (!tile.next) continue;
    distance += tile.next->second - tile.along.to;
    cells += tile.along.from_size;
  }
  return cells > 0 ? stated * (distance / cells) : stated;
}

bool snap_tiles_to_grid(const Xml& vrt, NarrowGaps gaps) {
  bool keeps_cells = true;
  for (const char* axis : {"x", "y"}) {
    std::vector<Tile> tiles = tiles_along(axis, sources_in(vrt));
    if (gaps == NarrowGaps::close_if_harmless && !harmless_threshold(tiles, true)) {
      for (Tile& tile : tiles)
        tile.nearby = tile.next ? std::optional(tile.next->second) : std::nullopt;
    }
    const double threshold = threshold_for(tiles);
    for (const Tile& tile : tiles) keeps_cells &= snap(tile, axis, threshold);
  }
  return keeps_cells;
}

}  // namespace patchcensus
