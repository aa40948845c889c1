#include "raster/tiles/tile_grid.h"

#include <boost/geometry/algorithms/intersects.hpp>
#include <boost/geometry/geometries/box.hpp>
#include <boost/geometry/geometries/point.hpp>
#include <boost/geometry/index/rtree.hpp>
#include <boost/geometry/strategies/strategies.hpp>

#include "base/some_of.h"
#include "raster/advice.h"
#include "raster/crs/georeference.h"
#include "raster/crs/same_crs.h"
#include "raster/layout.h"

namespace patchcensus {
namespace {

namespace geometry = boost::geometry;
using Box = geometry::model::box<geometry::model::point<int64_t, 2, geometry::cs::cartesian>>;

constexpr const char* has_another_crs = "has another CRS";

struct Tile {
  const TileFormat* format;
  const TileHeader* header;
};

// Its corners are the first cell and the last, so the boxes of neighbours do not intersect.
Box box_of(const Rect& rect) {
  return {{rect.col, rect.row}, {rect.end_col() - 1, rect.end_row() - 1}};
}

// The grid and the format of one tile, to which the others are compared.
class Standard {
 public:
  explicit Standard(Tile tile) : tile_(tile), inverse_(inverse_of(tile.header->transform)) {}

  [[nodiscard]] const Tile& tile() const { return tile_; }

  // Where a tile lies, counted from this one's first cell. The error is a phrase about the tile.
  [[nodiscard]] Result<Rect> place(const Tile& tile) {
    TRY(check_format(*tile.format));
    const auto [cols, rows] = tile.header->shape;
    const auto [col, row] = position_of(tile, 0, 0);
    if (!is_near(position_of(tile, cols, 0), col + static_cast<double>(cols), row) ||
        !is_near(position_of(tile, 0, rows), col, row + static_cast<double>(rows))) {
      return fail(Problem::bad_input, "has a cell size of {} instead of {}", cell_size_of(tile),
                  cell_size_of(tile_));
    }
    if (std::max(std::abs(col), std::abs(row)) > max_side_cells) {
      return fail(Problem::bad_input, "lies more than {} cells away", max_side_cells);
    }
    if (!is_near({col, row}, std::round(col), std::round(row))) {
      return fail(Problem::bad_input, "is offset by a fraction of a cell ({:.3f}, {:.3f})",
                  col - std::round(col), row - std::round(row));
    }
    return Rect{std::llround(col), std::llround(row), cols, rows};
  }

 private:
  using Position = std::array<double, 2>;

  // False for NaN.
  static bool is_near(Position position, double col, double row) {
    return std::hypot(position[0] - col, position[1] - row) <=
           grid_tolerance_at(std::hypot(col, row));
  }

  static std::string cell_size_of(const Tile& tile) {
    const Geotransform& t = tile.header->transform;
    const std::string size = fmt::format("{} x {}", t[1], -t[5]);
    return t[2] == 0 && t[4] == 0 ? size : fmt::format("{} rotated by {}, {}", size, t[2], t[4]);
  }

  [[nodiscard]] Position position_of(const Tile& tile, int64_t col, int64_t row) const {
    const auto [x, y] =
        transformed(tile.header->transform, static_cast<double>(col), static_cast<double>(row));
    return transformed(inverse_, x, y);
  }

  [[nodiscard]] Result<> check_format(const TileFormat& format) {
    const TileFormat& ours = *tile_.format;
    if (format.type != ours.type) {
      return fail(Problem::bad_input, "has the type {} instead of {}", format.type, ours.type);
    }
    if (format.nodata != ours.nodata) {
      return fail(Problem::bad_input, "has the no-data value {} instead of {}", format.nodata,
                  ours.nodata);
    }
    const auto [same, is_new] = has_same_crs_.try_emplace(&format, false);
    if (is_new) same->second = is_same_crs(format.crs_wkt, ours.crs_wkt).value_or(false);
    if (same->second) return {};
    return fail(Error{Problem::bad_input, has_another_crs});
  }

  Tile tile_;
  Geotransform inverse_;
  std::map<const TileFormat*, bool> has_same_crs_;
};

struct Placement {
  Tile standard;
  std::vector<PlacedTile> tiles;
  std::vector<std::string> misfits;
};

Placement place_by(Standard standard, const std::vector<Tile>& tiles) {
  Placement placement{standard.tile()};
  for (const Tile& tile : tiles) {
    if (const auto rect = standard.place(tile)) {
      placement.tiles.push_back({tile.header->file, *rect});
    } else {
      placement.misfits.push_back(tile.header->file.name + " " + rect.error().message);
    }
  }
  return placement;
}

// The first tile may be the odd one, so a few others get to set the standard before any is blamed.
Result<Placement> place_all(const std::string& folder, const std::vector<Tile>& tiles) {
  Placement best = place_by(Standard(tiles.front()), tiles);
  for (const Tile& standard : {tiles[tiles.size() / 2], tiles.back()}) {
    if (best.misfits.empty()) break;
    Placement other = place_by(Standard(standard), tiles);
    if (other.misfits.size() < best.misfits.size()) best = std::move(other);
  }
  if (best.misfits.empty()) return best;
  std::string advice = ".";
  const std::string& crs = best.standard.format->crs_wkt;
  if (!crs.empty() && std::ranges::any_of(best.misfits, [](const std::string& each) {
        return each.ends_with(has_another_crs);
      })) {
    constexpr double metres_in_a_degree = 111'320;
    const double size = std::abs(best.standard.header->transform[1]);
    advice = fmt::format(
        ", or resample all with: patchcensus import {} --to-crs EPSG:4326 --to-cell-size {:.2g} "
        "--to resampled",
        shell_word(folder), crs.starts_with("GEOG") ? size : size / metres_in_a_degree);
  }
  return fail(Problem::bad_input,
              "The tiles in {} are not all like {} and on its grid: {}; convert or remove those{}",
              folder, best.standard.header->file.name, some_of(best.misfits), advice);
}

}  // namespace

// The error from a size with eight digits, such as 0.000083333333, grows with the distance, to 0.02
// cells across a global map.
double grid_tolerance_at(double distance_cells) {
  return std::min(0.01 + 2e-8 * distance_cells, 0.25);
}

struct TileIndex::Tree {
  geometry::index::rtree<std::pair<Box, size_t>, geometry::index::quadratic<8>> boxes;
};

TileIndex::TileIndex(const std::vector<Rect>& tiles) {
  std::vector<std::pair<Box, size_t>> boxes;
  boxes.reserve(tiles.size());
  for (size_t index = 0; index < tiles.size(); ++index) {
    if (!tiles[index].empty()) boxes.emplace_back(box_of(tiles[index]), index);
  }
  tree_ = std::make_shared<Tree>(Tree{{boxes.begin(), boxes.end()}});
}

std::vector<size_t> TileIndex::touching(const Rect& rect) const {
  std::vector<size_t> found;
  if (rect.empty()) return found;
  std::vector<std::pair<Box, size_t>> boxes;
  tree_->boxes.query(geometry::index::intersects(box_of(rect)), std::back_inserter(boxes));
  for (const auto& [box, index] : boxes) found.push_back(index);
  std::ranges::sort(found);
  return found;
}

Result<TileGrid> TileGrid::place(const std::string& folder, const TileHeaders& headers,
                                 const DeclaredGrid& declared) {
  TRY(load_gdal());
  std::vector<Tile> tiles;
  for (const auto& [format, alike] : headers.by_format) {
    for (const TileHeader& header : alike) tiles.push_back({&format, &header});
  }
  if (tiles.empty()) {
    return fail(Problem::bad_input, "{} holds no .tif files; check the path.", folder);
  }
  std::ranges::sort(tiles, {}, [](const Tile& tile) -> const auto& { return tile.header->file; });
  TRY_ASSIGN(Placement placement, place_all(folder, tiles));

  TileGrid grid;
  grid.tiles_ = std::move(placement.tiles);
  const auto first_by = [&](auto key) {
    const auto of_tile = [&](const PlacedTile& tile) { return key(tile.rect); };
    return std::ranges::min_element(grid.tiles_, {}, of_tile) - grid.tiles_.begin();
  };
  const auto west = first_by([](const Rect& rect) { return rect.col; });
  const auto north = first_by([](const Rect& rect) { return rect.row; });
  const auto largest = first_by([](const Rect& rect) { return -rect.cols * rect.rows; });
  const int64_t first_col = grid.tiles_[west].rect.col;
  const int64_t first_row = grid.tiles_[north].rect.row;
  Shape shape;
  std::vector<Rect> rects;
  for (auto& [file, rect] : grid.tiles_) {
    rect.col -= first_col;
    rect.row -= first_row;
    shape = {std::max(shape.cols, rect.end_col()), std::max(shape.rows, rect.end_row())};
    rects.push_back(rect);
  }
  if (std::max(shape.cols, shape.rows) > max_side_cells) {
    return fail(Problem::bad_input, "The tiles in {} span more than {} cells; split the folder.",
                folder, max_side_cells);
  }
  grid.index_ = TileIndex(rects);
  grid.chunk_ = chunk_for_tiles(tiles[largest].header->chunk, rects[largest].cols, rects);

  // The corner is taken from the outermost tiles, so that no rounding error adds up.
  Geotransform transform = placement.standard.header->transform;
  transform[0] =
      transformed(tiles[west].header->transform, 0, -static_cast<double>(rects[west].row))[0];
  transform[3] =
      transformed(tiles[north].header->transform, -static_cast<double>(rects[north].col), 0)[1];
  TRY_ASSIGN(Georeference found,
             describe_grid(shape, transform, placement.standard.format->crs_wkt, declared));
  grid.is_transposed_ = found.is_transposed;
  grid.info_ = std::move(found.map);
  grid.info_.shape = shape;  // As stored: see transposed.h.
  grid.info_.legend = headers.legend;
  grid.info_.nodata = headers.nodata;
  const std::string& type = headers.by_format.begin()->first.type;
  grid.info_.has_wide_values = !type.starts_with("Byte") && !type.starts_with("Int8");
  std::ranges::copy(headers.warnings, std::back_inserter(grid.info_.warnings));
  return grid;
}

Result<std::vector<TileHeaders>> split_by_grid(const TileHeaders& headers) {
  TileHeaders common = headers;
  common.by_format.clear();
  common.other_files.clear();
  std::map<std::string, TileHeaders> by_first_name;
  for (const auto& entry : headers.by_format) {
    const auto& format = entry.first;
    auto tiles = entry.second;
    if (const std::string& type = headers.by_format.begin()->first.type; format.type != type) {
      return fail(Problem::bad_input,
                  "The tile {} has the type {}, and others have {}; convert it.",
                  tiles.front().file.name, format.type, type);
    }
    std::ranges::sort(tiles, {}, &TileHeader::file);
    while (!tiles.empty()) {
      const TileHeader first = tiles.front();
      Standard standard({&format, &first});
      auto& alike = (by_first_name[first.file.name] = common).by_format[format];
      std::erase_if(tiles, [&](const TileHeader& tile) {
        if (tile.file != first.file && !standard.place({&format, &tile})) return false;
        alike.push_back(tile);
        return true;
      });
    }
  }
  std::vector<TileHeaders> sets;
  sets.reserve(by_first_name.size());
  for (auto& [name, set] : by_first_name) sets.push_back(std::move(set));
  return sets;
}

}  // namespace patchcensus
