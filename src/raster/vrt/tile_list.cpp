#include "raster/vrt/tile_list.h"

#include <ogr_srs_api.h>
#include <cmath>

#include "raster/blocks.h"
#include "raster/files/snapshot.h"
#include "raster/vrt/computed_vrt.h"
#include "raster/vrt/member_values.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/sources.h"

namespace patchcensus {
namespace {

using Point = std::array<double, 2>;

// An edge that lies in the middle of a cell goes the way that GDAL's nearest neighbour goes.
constexpr double half = 0.501;

// Up to this, each cell of a tile is still the nearest to its own place, with room to spare.
constexpr double most_stretch_cells = 0.25;

// A tile, or a list on the way to it. Its places are in cells of the outermost VRT.
struct Listed {
  VrtMember member;
  TileReading reading;
  Point origin{};  // Of its first cell.
  Point start{};   // Of the part that is shown.
  Point end{};
  bool must_fill_its_place = false;
};

Result<> check_on_grid_of(const Listed& first, const Listed& tile, const std::string& vrt) {
  const double cols = tile.origin[0] - first.origin[0];
  const double rows = tile.origin[1] - first.origin[1];
  const double off = std::hypot(std::remainder(cols, 1), std::remainder(rows, 1));
  const auto stretch_of = [](const MemberSpan& span) {
    return std::abs(span.to_size - span.from_size);
  };
  const double stretch =
      std::max(stretch_of(tile.member.spans[0]), stretch_of(tile.member.spans[1]));
  const bool is_on_grid = off <= grid_tolerance_at(std::hypot(cols, rows));
  if (is_on_grid && stretch < most_stretch_cells) return {};
  const std::string finding =
      is_on_grid ? fmt::format("drifts off the grid by {:.2f} of a cell from end to end", stretch)
                 : fmt::format("lies {:.2f} of a cell off the grid of {}", off,
                               shown_name_of(first.member.path));
  return fail(Problem::bad_input,
              "In {}, the tile {} {}; if the tiles' cell size is rounded, give each the exact one "
              "with gdal_edit.py -tr WIDTH -HEIGHT TILE and list them again{}, and if it is not, "
              "resample them with gdalwarp -dstnodata VALUE TILES fixed.tif.",
              vrt, shown_name_of(tile.member.path), finding,
              is_on_grid ? ""
                         : " (gdalbuildvrt -tr WIDTH HEIGHT will do if the error across a tile is "
                           "under a quarter of a cell)");
}

Result<> check_on_one_grid(const std::vector<Listed>& tiles, const std::string& vrt) {
  for (const Listed& tile : tiles) TRY(check_on_grid_of(tiles.front(), tile, vrt));
  return {};
}

// A whole number of cells to a degree, if `side` is that close to it. Otherwise `side`.
double exact_side_of(double side) {
  const double per_degree = std::round(1 / side);
  return per_degree != 0 && std::abs(1 / side - per_degree) < 0.05 ? 1 / per_degree : side;
}

// Moves the tiles to cells that are `scale` times as many along `axis`, and returns how many the
// map then has. Nothing if that would move a cell by half its width.
std::optional<int64_t> rescale(std::vector<Listed>& tiles, size_t axis, double scale,
                               int64_t cells) {
  const auto edge = static_cast<double>(cells);
  double last_end = 0;  // Of the tiles that reach the VRT's edge, which GDAL has rounded.
  for (Listed& tile : tiles) {
    if (std::abs((tile.end[axis] - tile.origin[axis]) * (scale - 1)) > 0.49) return std::nullopt;
    const double shift = tile.origin[axis] * (scale - 1);
    if (tile.end[axis] > edge - half) last_end = std::max(last_end, tile.end[axis] + shift);
    if (tile.start[axis] > 0) tile.start[axis] += shift;
    tile.origin[axis] += shift;
    tile.end[axis] += shift;
  }
  return static_cast<int64_t>(std::floor((last_end > 0 ? last_end : edge * scale) + half));
}

// Changes `tiles` only if it finds that grid (tile_list.h).
std::optional<TileList> move_to_exact_grid(GDALDatasetH vrt, Shape shape,
                                           std::vector<Listed>& tiles) {
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  OGRSpatialReferenceH crs = GDAL(GDALGetSpatialRef)(vrt);
  Geotransform transform{};
  GDAL(GDALGetGeoTransform)(vrt, transform.data());
  if (crs == nullptr || GDAL(OSRIsGeographic)(crs) == 0 || transform[2] != 0 || transform[4] != 0) {
    return std::nullopt;
  }
  const Point stated{transform[1], transform[5]};
  transform[1] = exact_side_of(stated[0]);
  transform[5] = exact_side_of(stated[1]);
  std::vector<Listed> moved = tiles;
  const auto cols = rescale(moved, 0, stated[0] / transform[1], shape.cols);
  const auto rows = rescale(moved, 1, stated[1] / transform[5], shape.rows);
  if (!cols || !rows || !check_on_one_grid(moved, "")) return std::nullopt;
  tiles = std::move(moved);
  return TileList{.exact_transform = transform, .shape = {*cols, *rows}};
}

class TileLister {
 public:
  explicit TileLister(ReadChecks& checks) : checks_(checks) {}

  // Adds the tiles of `list`, which lies at `within`.
  [[nodiscard]] Result<> add(const VrtBand& list, const Listed& within, int depth) {
    for (const VrtMember& member : list.members) {
      Listed tile = inside(within, list, member);
      TRY_ASSIGN(const InnerVrt inner, open_inner_vrt(member, depth));
      if (inner.vrt) {
        TRY(checks_.meanings->pass_on_scale(inner.band, member.path, inner.vrt->members));
      }
      if (inner.vrt && inner.vrt->kind == VrtKind::tile_list) {
        TRY(check_header(member, inner.dataset.get()));
        TRY(add(*inner.vrt, tile, depth + 1));
        continue;
      }
      if (inner.vrt) {
        TRY(check_computed_vrt(inner.band, *inner.vrt, checks_, depth + 1));
        tile.reading.uses_mask = true;  // Only that, or its no-data value, tells its gaps.
        tile.reading.made_up = made_up_cells(*inner.vrt, rect_of(inner.band));
      }
      tiles.push_back(std::move(tile));
    }
    return {};
  }

  std::vector<Listed> tiles;

 private:
  [[nodiscard]] Listed inside(const Listed& within, const VrtBand& list,
                              const VrtMember& member) const {
    Listed tile = within;
    tile.member = member;
    for (size_t axis = 0; axis < 2; ++axis) {
      const MemberSpan& span = member.spans[axis];
      tile.origin[axis] += span.origin();
      tile.start[axis] = std::max(within.start[axis], within.origin[axis] + span.to);
      tile.end[axis] = std::min(within.end[axis], within.origin[axis] + span.to_end());
    }
    tile.must_fill_its_place =
        member.has_place && !list.marks_gaps && !options_.says_what_zero_is();
    tile.reading.band = member.band;
    tile.reading.uses_mask |= member.uses_mask;
    if (list.has_nodata_of_a_member && !is_same_value(member.hidden, list.nodata) &&
        options_.nodata != list.nodata) {
      handle_foreign_nodata(*list.nodata, member, tile.reading);
    }
    if (member.hidden) tile.reading.hidden = member.hidden;
    // Whether the list's own value is no-data is for those above it to say, or for --nodata.
    if (member.hidden && !is_same_value(member.hidden, list.nodata)) {
      const auto is_settled = [&](const Doubt& doubt) { return doubt.value == member.hidden; };
      std::erase_if(tile.reading.doubts, is_settled);
      tile.reading.nodata.push_back(*member.hidden);
    }
    return tile;
  }

  // In a tile that has another no-data value, it is a class. In one that has none, it may be fill.
  static void handle_foreign_nodata(double value, const VrtMember& member, TileReading& reading) {
    const bool can_be_class = value >= min_code && value <= max_code;
    if (!can_be_class || (!member.hidden && !reading.reclass.empty())) return;
    if (std::erase(reading.nodata, value) > 0 && !member.hidden) {
      reading.doubts.push_back({value, hidden_class(member, value)});
    }
  }

  ReadChecks& checks_;
  const RasterOptions& options_ = Snapshot::current()->options();
};

// `offset` is how far the tiles' grid lies from the VRT's.
TilePlace place_of(const Listed& tile, Point offset, const Rect& map) {
  const auto nearest = [&](const Point& point, size_t axis) {
    constexpr double furthest = 4.0 * max_side_cells;
    return static_cast<int64_t>(
        std::clamp(std::floor(point[axis] - offset[axis] + half), -furthest, furthest));
  };
  const int64_t col = nearest(tile.start, 0);
  const int64_t row = nearest(tile.start, 1);
  return {
      .rect = intersect(map, {col, row, nearest(tile.end, 0) - col, nearest(tile.end, 1) - row}),
      .first_col = nearest(tile.origin, 0),
      .first_row = nearest(tile.origin, 1)};
}

Result<BandReader> open_tile(const Listed& tile, const TilePlace& place, size_t number,
                             MemberMeanings& meanings) {
  Snapshot& files = *Snapshot::current();
  pin_member(tile.member.path);
  TRY_ASSIGN(BandReader reader, BandReader::open(tile.member.path, files.options(), &tile.reading));
  const auto check = [&]() -> Result<> {
    TRY(check_header(tile.member, reader.dataset()));
    if (tile.member.may_unmask && !tile.reading.uses_mask && has_mask_band(reader.band())) {
      const Conversion into{.drops_mask = true, .left_out = tile.reading.nodata};
      TRY(check_gaps_stay_out(tile.member, into, reader.band()));
    }
    return meanings.add(reader.band(), tile.member.path);
  };
  TRY(files.check_once(fmt::format("tile {}", number), check));
  if (tile.must_fill_its_place && !rect_of(reader.band()).contains(place.in_tile(place.rect))) {
    return fail(Problem::bad_input,
                "{} is smaller than its place in the mosaic; build the VRT again.",
                shown_name_of(tile.member.path));
  }
  return reader;
}

}  // namespace

Result<TileList> open_tile_list(const BandReader& reader, const VrtBand& list, ReadChecks& checks) {
  const Rect map = rect_of(reader.band());
  TileLister lister(checks);
  TRY(lister.add(list,
                 {.reading = reader.reading_of_its_tiles(),
                  .end = {static_cast<double>(map.cols), static_cast<double>(map.rows)}},
                 0));
  std::vector<Listed> tiles = std::move(lister.tiles);
  std::erase_if(tiles, [](const Listed& tile) {
    return !(tile.start[0] < tile.end[0] && tile.start[1] < tile.end[1]);
  });
  TileList opened{.shape = {map.cols, map.rows}};
  if (const auto on_grid = check_on_one_grid(tiles, list.name); !on_grid) {
    auto exact = move_to_exact_grid(reader.dataset(), opened.shape, tiles);
    if (!exact) return fail(on_grid.error());
    opened = std::move(*exact);
  }
  std::vector<TilePlace> places;
  for (const Listed& tile : tiles) {
    const auto [col, row] = tiles.front().origin;
    places.push_back(place_of(tile, {col - std::ceil(col - half), row - std::ceil(row - half)},
                              {0, 0, opened.shape.cols, opened.shape.rows}));
  }
  auto open = [tiles = std::move(tiles), places, meanings = checks.meanings](size_t index) {
    return open_tile(tiles[index], places[index], index, *meanings);
  };
  opened.tiles = std::make_unique<TileReader>(*Snapshot::current(), std::move(places),
                                              std::move(open), checks);
  return opened;
}

Result<> check_share_a_grid(const VrtBand& vrt) {
  std::optional<Listed> first;
  for (const VrtMember& member : vrt.members) {
    if (!member.has_place || member.is_resampled()) continue;
    const Listed tile{.member = member,
                      .origin = {member.spans[0].origin(), member.spans[1].origin()}};
    if (!first) first = tile;
    TRY(check_on_grid_of(*first, tile, vrt.name));
  }
  return {};
}

}  // namespace patchcensus
