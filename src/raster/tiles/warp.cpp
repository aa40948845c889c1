#include "raster/tiles/warp.h"

#include <bit>

namespace patchcensus {
namespace {

// At 10 m, PROJ then moves about 3 points in 1,000 cells, whether nodes or centres in doubt.
constexpr int64_t step = 32;

// A pack's source, if its cells are about as large.
constexpr uint64_t most_cells_read = 24 << 20;

// In the zone's cells. A centre on a side belongs to the later cell, whatever the rounding.
constexpr double nudge = 1e-8;

// Places along a row are added up in whole numbers of this.
constexpr double unit = 0x1p-32;

Vertex between(Vertex a, Vertex b, double share) {
  return {a.x + share * (b.x - a.x), a.y + share * (b.y - a.y)};
}

}  // namespace

// The places of every `step`th centre, from one before a part to one after it.
struct Warp::Lattice {
  Rect nodes;
  Ring places;

  [[nodiscard]] const Vertex* at(const Rect& square) const {
    return &places[(square.row / step - nodes.row) * nodes.cols + square.col / step - nodes.col];
  }

  // Interpolation is off by an eighth of the second differences. This allows half as much again.
  [[nodiscard]] double error_in(const Rect& square) const {
    double most = 0;
    for (const int64_t corner : {int64_t{0}, int64_t{1}, nodes.cols, nodes.cols + 1}) {
      const Vertex* node = at(square) + corner;
      for (const auto axis : {&Vertex::x, &Vertex::y}) {
        const double bend =
            std::abs((node[-1].*axis) - 2 * (node->*axis) + (node[1].*axis)) +
            std::abs((node[-nodes.cols].*axis) - 2 * (node->*axis) + (node[nodes.cols].*axis));
        most =
            std::isfinite(bend) && std::abs(node->*axis) < 1e9 ? std::max(most, bend) : unbounded;
      }
    }
    return 1.5 * most / 8 + 1e-6;
  }
};

// Cells of the zone, as bytes of the new cells' palette.
struct Warp::Source {
  Cells cells;
  std::array<uint8_t, 256> bytes{};

  // False if that cell was not read.
  bool copy(Vertex place, uint8_t& cell) const {
    const Rect one{static_cast<int64_t>(place.x), static_cast<int64_t>(place.y), 1, 1};
    if (!cells.rect().contains(one)) return false;
    if (const uint8_t byte = bytes[*cells.at(one.col, one.row)]) cell = byte;
    return true;
  }

  // Copies `count` cells, but notes those that lie within `error` of a side.
  void copy_row(Vertex first, Vertex stride, double error, uint8_t* out, int64_t count,
                Vertex centre, std::vector<Pick>& in_doubt) const {
    const Rect rect = cells.rect();
    const uint8_t* const values = cells.data();
    const auto margin = static_cast<uint32_t>(error / unit);
    auto x = static_cast<int64_t>((first.x - static_cast<double>(rect.col)) / unit);
    auto y = static_cast<int64_t>((first.y - static_cast<double>(rect.row)) / unit);
    const auto dx = static_cast<int64_t>(stride.x / unit);
    const auto dy = static_cast<int64_t>(stride.y / unit);
    for (int64_t i = 0; i < count; ++i, x += dx, y += dy) {
      if (static_cast<uint32_t>(x + margin) < 2 * margin ||
          static_cast<uint32_t>(y + margin) < 2 * margin) [[unlikely]] {
        in_doubt.push_back({out + i, {centre.x + static_cast<double>(i), centre.y}});
      } else if (static_cast<uint64_t>(x >> 32) < static_cast<uint64_t>(rect.cols) &&
                 static_cast<uint64_t>(y >> 32) < static_cast<uint64_t>(rect.rows)) {
        if (const uint8_t byte = bytes[values[(y >> 32) * rect.cols + (x >> 32)]]) out[i] = byte;
      }
    }
  }
};

Warp::Warp(const Geotransform& of_map, std::shared_ptr<const CellSource> zone, CrsPair way)
    : of_map_(of_map), zone_(std::move(zone)), way_(std::move(way)) {}

void Warp::move(std::span<Vertex> points) const {
  const auto through = [](const Geotransform& transform, Vertex point) {
    const auto [x, y] = transformed(transform, point.x, point.y);
    return Vertex{x, y};
  };
  for (Vertex& point : points) point = through(of_map_, point);
  // Beyond its outline, a projection of the whole Earth may show the same ground again.
  const Ring before =
      way_.to_map && way_.drawn.period == 0 ? Ring(points.begin(), points.end()) : Ring();
  if (way_.to_map) way_.to_map(points);
  Ring back(points.begin(), points.begin() + std::ssize(before));
  if (!back.empty()) way_.to_drawn(back);
  const MapInfo& zone = zone_->info();
  const double middle = zone.centre_of(zone.shape.cols / 2, zone.shape.rows / 2)[0];
  const Geotransform to_cells = inverse_of(zone.transform);
  const double far = 100 * std::hypot(of_map_[1], of_map_[4]);
  for (size_t i = 0; Vertex & point : points) {
    const auto in_cells = [&](double x) { return through(to_cells, {x, point.y}); };
    const Vertex plain = in_cells(point.x);
    const bool is_within = plain.x >= 0 && plain.x < static_cast<double>(zone.shape.cols);
    point = is_within ? plain : in_cells(way_.map.unwrap(point.x, middle));
    point = {point.x + nudge, point.y + nudge};
    if (!back.empty() && !(std::hypot(back[i].x - before[i].x, back[i].y - before[i].y) < far))
      point = {NAN, NAN};
    ++i;
  }
}

Warp::Lattice Warp::lattice_over(const Rect& part) const {
  Lattice lattice{{part.col / step - 1, part.row / step - 1}};
  Rect& nodes = lattice.nodes;
  nodes.cols = divide_up(part.end_col(), step) + 2 - nodes.col;
  nodes.rows = divide_up(part.end_row(), step) + 2 - nodes.row;
  for (int64_t row = nodes.row; row < nodes.end_row(); ++row) {
    for (int64_t col = nodes.col; col < nodes.end_col(); ++col) {
      lattice.places.push_back(
          {static_cast<double>(col * step) + 0.5, static_cast<double>(row * step) + 0.5});
    }
  }
  move(lattice.places);
  return lattice;
}

Rect Warp::cells_near(const Box& places, int64_t margin) const {
  const auto whole = [](double place) {
    return static_cast<int64_t>(std::clamp(place, -9.0, 0x1p32));
  };
  const Rect rect{whole(places.min.x), whole(places.min.y),
                  whole(places.max.x) + 1 - whole(places.min.x),
                  whole(places.max.y) + 1 - whole(places.min.y)};
  const Rect near = intersect(grown(rect, margin), zone_->info().rect());
  return near.empty() ? Rect() : near;
}

Result<> Warp::read(const Rect& rect, Cells& cells, Source& source) const {
  source.cells.reset({});
  if (rect.empty() || zone_->is_gap(rect)) return {};
  TRY(zone_->read(rect, source.cells));
  source.bytes.fill(0);
  for (size_t byte = 0; const bool is_used : bytes_in_use(source.cells, rect)) {
    const Code code = source.cells.palette[byte++];
    if (!is_used || code == no_data) continue;
    auto* own = std::find_if(&cells.palette[1], cells.palette.end(),
                             [&](Code each) { return each == code || each == no_data; });
    if (own == cells.palette.end()) return too_many_classes();
    *own = code;
    source.bytes[byte - 1] = static_cast<uint8_t>(own - cells.palette.begin());
  }
  return {};
}

Result<> Warp::paint(const Rect& part, Cells& cells) const {
  const Lattice lattice = lattice_over(part);
  const std::vector<Rect> squares = tiles_of(part, {step, step});
  std::vector<double> errors;
  Box places;
  for (const Rect& square : squares) {
    if (errors.emplace_back(lattice.error_in(square)) > 0.25) continue;
    for (const int64_t corner :
         {int64_t{0}, int64_t{1}, lattice.nodes.cols, lattice.nodes.cols + 1})
      places.add({lattice.at(square)[corner], lattice.at(square)[corner]});
  }
  const Rect under = cells_near(places, 1);
  if (under.cell_count() > most_cells_read && squares.size() > 1) {
    const int64_t side =
        std::max<int64_t>(step, std::bit_floor<uint64_t>(std::max(part.cols, part.rows) / 2));
    for (const Rect& piece : tiles_of(part, {side, side})) TRY(paint(piece, cells));
    return {};
  }
  thread_local Source of_thread;
  Source& source = of_thread;
  const bool is_read = under.cell_count() <= most_cells_read;
  TRY(read(is_read ? under : Rect(), cells, source));
  std::vector<Pick> in_doubt;
  for (size_t i = 0; const Rect& square : squares) {
    const double error = errors[i++];
    const Vertex* node = lattice.at(square);
    for (int64_t row = square.row; row < square.end_row(); ++row) {
      const Vertex centre{static_cast<double>(square.col) + 0.5, static_cast<double>(row) + 0.5};
      uint8_t* const out = cells.at(square.col, row);
      if (error > 0.25 || !is_read) {
        for (int col = 0; col < square.cols; ++col)
          in_doubt.push_back({out + col, {centre.x + col, centre.y}});
        continue;
      }
      const double down = static_cast<double>(row % step) / step;
      const Vertex west = between(node[0], node[lattice.nodes.cols], down);
      const Vertex east = between(node[1], node[lattice.nodes.cols + 1], down);
      source.copy_row(between(west, east, static_cast<double>(square.col % step) / step),
                      {(east.x - west.x) / step, (east.y - west.y) / step}, error, out, square.cols,
                      centre, in_doubt);
    }
    if (in_doubt.size() > 1 << 18) TRY(paint_exactly(in_doubt, source, cells));
  }
  return paint_exactly(in_doubt, source, cells);
}

Result<> Warp::paint_exactly(std::vector<Pick>& picks, const Source& source, Cells& cells) const {
  Ring places;
  std::ranges::transform(picks, std::back_inserter(places), &Pick::place);
  move(places);
  const Box whole = box_of(zone_->info().rect());
  std::vector<Pick> unread;
  for (size_t i = 0; const Vertex place : places) {
    uint8_t* const cell = picks[i++].cell;
    const bool is_within =
        place.x >= 0 && place.y >= 0 && place.x < whole.max.x && place.y < whole.max.y;
    if (is_within && !source.copy(place, *cell)) unread.push_back({cell, place});
  }
  picks.clear();
  std::ranges::sort(unread, {}, [](const Pick& pick) { return pick.place.x; });
  return read_for(unread, cells);
}

Result<> Warp::read_for(std::span<const Pick> picks, Cells& cells) const {
  Box places;
  for (const Pick& pick : picks) places.add({pick.place, pick.place});
  const Rect under = cells_near(places, 0);
  if (under.cell_count() > most_cells_read / 4) {
    TRY(read_for(picks.first(picks.size() / 2), cells));
    return read_for(picks.subspan(picks.size() / 2), cells);
  }
  Source source;
  TRY(read(under, cells, source));
  for (const Pick& pick : picks) source.copy(pick.place, *pick.cell);
  return {};
}

}  // namespace patchcensus
