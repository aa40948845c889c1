#include "analyses/regions/region_batches.h"

#include "census/region_job.h"
#include "raster/sandboxed/placing.h"
#include "regions/plane.h"

namespace patchcensus {
namespace {

SquareGrid lines_of(const Inputs& inputs) {
  return square_grid(inputs.job, inputs.map->info()).value();
}

// What has no place goes to the first cell.
double nearest_cell(double at, int64_t first, int64_t count) {
  const auto least = static_cast<double>(first);
  return at >= least ? std::min(std::floor(at), least + static_cast<double>(count - 1)) : least;
}

}  // namespace

Result<PagedSet> pages_on_the_map(PagedSet set, const Job& job, const MapInfo& map) {
  if (!set.refusal.empty() && flawed_regions_of(job) == Flawed::refused) {
    return fail(Error{Problem::bad_input, set.refusal});
  }
  set.refusal.clear();
  set.names.clear();
  RegionLayer middles{set.crs};
  for (const SetPage& page : set.pages) middles.regions.push_back({.disc = Disc{page.middle}});
  TRY_ASSIGN(const auto moved, check_and_reproject(std::move(middles), map, Flawed::kept));
  const Rect window = job.frame(map).bounds;
  const auto [middle_x, middle_y] = map.centre_of(map.shape.cols / 2, map.shape.rows / 2);
  for (size_t i = 0; i < moved.size(); ++i) {
    const Disc point = moved[i].disc.value_or(Disc());
    const double x = Plane{point.turn}.unwrap(point.centre.x, middle_x);
    const auto [col, row] = transformed(inverse_of(map.transform), x, point.centre.y);
    set.pages[i].middle = {nearest_cell(col, window.col, window.cols),
                           nearest_cell(row, window.row, window.rows)};
  }
  return set;
}

PagedSet pages_within(const PagedSet& set, const Rect& rect) {
  PagedSet within{.folder = set.folder, .crs = set.crs, .kind = set.kind};
  const Box box = box_of(rect);
  std::ranges::copy_if(set.pages, std::back_inserter(within.pages), [&](const SetPage& page) {
    const Vertex centre{page.middle.x + 0.5, page.middle.y + 0.5};
    return box.contains({centre, centre});
  });
  return within;
}

Result<RegionBatch> batch_of_page(RegionLayer page, const Inputs& inputs, bool with_polygons) {
  const MapInfo& map = inputs.map->info();
  TRY_ASSIGN(RegionsOnTheMap moved, regions_on_the_map(std::move(page), inputs.job, map));
  RegionBatch batch{.skipped = std::exchange(moved.skipped, {})};
  if (moved.regions.empty()) return batch;
  if (with_polygons) batch.polygons = moved.regions;
  TRY_ASSIGN(RegionSet set, std::move(moved).place(inputs.job, map));
  TRY(check_regions(set, inputs.job, map));
  batch.set = std::make_shared<const RegionSet>(std::move(set));
  return batch;
}

std::vector<Rect> pieces_of_grid(const Rect& rect, std::span<const Inputs> layers) {
  constexpr int64_t squares_along_a_batch = 32;
  const Rect whole = layers.front().frame().bounds;
  Shape piece{whole.cols, whole.rows};
  for (const Inputs& layer : layers) {
    const SquareGrid lines = lines_of(layer);
    const Shape squares{std::ssize(lines.cols) - 1, std::ssize(lines.rows) - 1};
    piece = {std::min(piece.cols, divide_up(whole.cols * squares_along_a_batch, squares.cols)),
             std::min(piece.rows, divide_up(whole.rows * squares_along_a_batch, squares.rows))};
  }
  return tiles_of(rect, piece);
}

RegionBatch batch_of_squares(const Rect& piece, const Rect& whole, const Inputs& inputs,
                             bool with_polygons) {
  const SquareGrid lines = lines_of(inputs);
  const auto col = [&](int64_t at) {
    return lines.cols[(at - whole.col) * (std::ssize(lines.cols) - 1) / whole.cols];
  };
  const auto row = [&](int64_t at) {
    return lines.rows[(at - whole.row) * (std::ssize(lines.rows) - 1) / whole.rows];
  };
  const Rect part{col(piece.col), row(piece.row), col(piece.end_col()) - col(piece.col),
                  row(piece.end_row()) - row(piece.row)};
  if (part.empty()) return {};
  const RegionSet squares = RegionSet::grid(lines.cols, lines.rows, part);
  RegionSet::Contents own{
      .size = squares.regions().size(), .bounds = part, .regions = squares.regions()};
  RegionBatch batch;
  for (uint32_t i = 0; i < own.size; ++i) {
    const Rect& box = squares.placed_polygons()[i].box;
    own.numbers.push_back(i);
    own.boxes.push_back(box);
    own.placed_polygons.push_back({box, i});
    if (with_polygons)
      batch.polygons.push_back({own.regions[i].name, {Polygon{box_of(box).outline()}}});
  }
  transform_regions(inputs.map->info().transform, batch.polygons);
  batch.set = std::make_shared<const RegionSet>(std::move(own));
  return batch;
}

}  // namespace patchcensus
