#include "edits/sampling.h"

#include "edits/shapes.h"

namespace patchcensus {
namespace {

constexpr int64_t most_panels = 64;
constexpr double wanted_error_cells = 1e-8;
constexpr double tolerated_error_cells = 1e-2;
constexpr uint64_t most_cells_read = 1 << 22;

// Newton's differences of the cubic through four values at 0, 1, 2 and 3.
struct Cubic {
  explicit Cubic(const std::array<double, 4>& v)
      : terms{v[0], v[1] - v[0], ((v[2] - v[1]) - (v[1] - v[0])) / 2,
              ((v[3] - v[0]) - 3 * (v[2] - v[1])) / 6} {}
  [[nodiscard]] double at(double t) const {
    return terms[0] + t * (terms[1] + (t - 1) * (terms[2] + (t - 2) * terms[3]));
  }
  std::array<double, 4> terms;
};

// `side` x `side` points, of which the first lies `start` steps from the origin.
Ring lattice_of(int64_t side, Vertex step, double start) {
  Ring points;
  for (int64_t row = 0; row < side; ++row) {
    for (int64_t col = 0; col < side; ++col) {
      points.push_back({(static_cast<double>(col) + start) * step.x,
                        (static_cast<double>(row) + start) * step.y});
    }
  }
  return points;
}

int64_t cell_at(double place) {
  return static_cast<int64_t>(std::floor(place + sampling_nudge_cells));
}

}  // namespace

Result<Sampling> Sampling::between(const MapInfo& map, const MapInfo& other,
                                   const Transform& to_other, const Plane& plane) {
  Sampling found;
  found.turn_cols_ = other.transform[2] == 0 ? plane.period / std::abs(other.transform[1]) : 0;
  const Plane of_cells{.period = found.turn_cols_};
  const auto moved = [&](Ring points) {
    transform_ring(map.transform, points);
    if (to_other) to_other(points);
    transform_ring(inverse_of(other.transform), points);
    return points;
  };
  double error = unbounded;
  for (int64_t panels = 1; panels <= most_panels && error > wanted_error_cells; panels *= 2) {
    found.panels_ = panels;
    found.panel_ = {static_cast<double>(map.shape.cols) / static_cast<double>(panels),
                    static_cast<double>(map.shape.rows) / static_cast<double>(panels)};
    Ring& nodes = found.nodes_;
    nodes = moved(lattice_of(found.side(), {found.panel_.x / 3, found.panel_.y / 3}, 0));
    for (int64_t i = 1; to_other && i < std::ssize(nodes); ++i) {
      nodes[i].x =
          of_cells.unwrap(nodes[i].x, nodes[i < found.side() ? i - 1 : i - found.side()].x);
    }
    const Ring checks = lattice_of(4 * panels, {found.panel_.x / 4, found.panel_.y / 4}, 0.5);
    error = std::ranges::all_of(nodes, is_near_enough) ? 0 : unbounded;
    for (size_t i = 0; const Vertex truth : moved(to_other ? checks : Ring())) {
      const Vertex guess = found.place_of(checks[i++]);
      const double off = std::hypot(of_cells.unwrap(truth.x, guess.x) - guess.x, truth.y - guess.y);
      error = std::isnan(off) ? unbounded : std::max(error, off);
    }
  }
  if (error > tolerated_error_cells) {
    return fail(Problem::bad_input,
                "The CRS of a mask or a burnt raster ends, tears or has a pole within this map; "
                "import it with --like and the map.");
  }
  const Box centres{
      {0.01, 0.01},
      {static_cast<double>(other.shape.cols) - 0.01, static_cast<double>(other.shape.rows) - 0.01}};
  if (!of_cells.shifts_onto(box_around(found.nodes_), centres).empty()) return found;
  return fail(Problem::bad_input,
              "A mask or a burnt raster does not overlap the map; check its CRS and extent.");
}

void Sampling::places_along(double y, double first_x, std::span<Vertex> places) const {
  const Vertex per_cell{3 / panel_.x, 3 / panel_.y};
  const auto first_node = [&](double steps) {
    return 3 * std::min(static_cast<int64_t>(steps) / 3, panels_ - 1);
  };
  const auto steps_to = [&](size_t i) { return (first_x + static_cast<int32_t>(i)) * per_cell.x; };
  const int64_t top = first_node(y * per_cell.y);
  for (size_t i = 0; i < places.size();) {
    const int64_t left = first_node(steps_to(i));
    const auto along_the_row = [&](double Vertex::* axis) {
      std::array<double, 4> values{};
      for (int64_t col = 0; col < 4; ++col) {
        const auto node = [&](int64_t row) {
          return nodes_[(top + row) * side() + left + col].*axis;
        };
        values[col] = Cubic({node(0), node(1), node(2), node(3)})
                          .at(y * per_cell.y - static_cast<double>(top));
      }
      return Cubic(values);
    };
    const Cubic x = along_the_row(&Vertex::x);
    const Cubic down = along_the_row(&Vertex::y);
    const double end = left + 4 == side() ? unbounded : static_cast<double>(left + 3);
    for (; i < places.size() && steps_to(i) < end; ++i) {
      const double t = steps_to(i) - static_cast<double>(left);
      places[i] = {x.at(t), down.at(t)};
    }
  }
}

Vertex Sampling::place_of(Vertex point) const {
  places_along(point.y, point.x, {&point, 1});
  return point;
}

// Whether columns lie on columns and rows on rows, as they do within one CRS.
bool Sampling::is_upright() const {
  for (int64_t i = 0; i < std::ssize(nodes_); ++i) {
    if (nodes_[i] != Vertex{nodes_[i % side()].x, nodes_[i - i % side()].y}) return false;
  }
  return true;
}

// No cell of `part` goes further than those on its rim do.
Rect Sampling::cells_under(const Rect& part, const Rect& whole) const {
  const Box centres = box_of({part.col, part.row, part.cols - 1, part.rows - 1});
  Ring rim(2 * part.cols);
  places_along(centres.min.y + 0.5, centres.min.x + 0.5, std::span(rim).first(part.cols));
  places_along(centres.max.y + 0.5, centres.min.x + 0.5, std::span(rim).last(part.cols));
  for (int64_t row = part.row; row < part.end_row(); ++row) {
    for (const double x : {centres.min.x, centres.max.x}) {
      rim.push_back(place_of({x + 0.5, static_cast<double>(row) + 0.5}));
    }
  }
  Box box = box_around(rim);
  if (turn_cols_ > 0) box = box.shifted(-turn_cols_ * std::floor((box.max.x + 1) / turn_cols_));
  Rect under{cell_at(box.min.x), cell_at(box.min.y)};
  under.cols = cell_at(box.max.x) + 1 - under.col;
  under.rows = cell_at(box.max.y) + 1 - under.row;
  if (turn_cols_ > 0 && box.min.x < 1 &&
      box.min.x - 1 + turn_cols_ < static_cast<double>(whole.cols)) {
    under = {0, under.row, whole.cols, under.rows};
  }
  return intersect(grown(under, 1), whole);
}

Result<> check_years(const Overlay& overlay, const Cells& values) {
  const auto* year =
      std::ranges::find_if(values.palette, [](Code code) { return code > 1800 && code < 2200; });
  if (!overlay.counts_years || year == values.palette.end()) return {};
  return fail(Problem::bad_input,
              "The raster of --loss-year holds {}, but must hold the years since the first of "
              "--years; import it with a --reclass that makes those.",
              *year);
}

bool Sampling::may_paint(const Overlay& other, const Rect& part) const {
  if (!other.burns) return true;
  const Rect under = cells_under(part, other.cells->info().rect());
  const auto code = under.empty() ? no_data : other.cells->uniform_code(under);
  return !code || reclassed(other.rule, *code) != no_data;
}

Result<> Sampling::paint(const Overlay& other, const Rect& part, uint8_t byte, Cells& cells) const {
  const Rect under = cells_under(part, other.cells->info().rect());
  if (under.cell_count() > std::max(most_cells_read, 2 * part.cell_count()) &&
      part.cell_count() > 1) {
    const int64_t step = divide_up(std::max(part.cols, part.rows), 2);
    for (Rect quarter : tiles_of({0, 0, part.cols, part.rows}, {step, step})) {
      quarter.col += part.col;
      quarter.row += part.row;
      TRY(paint(other, quarter, byte, cells));
    }
    return {};
  }
  thread_local Cells values_of_thread;
  Cells& values = values_of_thread;
  if (!under.empty()) {
    TRY(other.cells->read(under, values));
    TRY(check_years(other, values));
  }
  std::array<uint8_t, 256> keeps{};
  std::ranges::transform(values.palette, keeps.begin(), [&](Code code) {
    return reclassed(other.rule, code) == no_data ? 0 : 0xff;
  });

  const bool shares_columns = is_upright();
  const auto col_under = [&](double x) {
    const bool is_beyond = turn_cols_ > 0 && (x < 0 || x + 1 > turn_cols_);
    if (is_beyond) x -= turn_cols_ * std::floor((x + sampling_nudge_cells) / turn_cols_);
    return static_cast<uint64_t>(cell_at(x) - under.col);
  };
  const auto kept_at = [&, bytes = values.data()](uint64_t col, uint64_t row) -> uint8_t {
    const auto cols = static_cast<uint64_t>(under.cols);
    return col < cols && row < static_cast<uint64_t>(under.rows) ? keeps[bytes[row * cols + col]]
                                                                 : 0;
  };
  const auto count = static_cast<size_t>(part.cols);
  Ring places(count);
  std::vector<uint64_t> cols;
  std::vector<uint8_t> kept(count);
  for (int64_t row = part.row, last_row = INT64_MIN; row < part.end_row(); ++row) {
    places_along(static_cast<double>(row) + 0.5, static_cast<double>(part.col) + 0.5,
                 std::span(places).first(cols.empty() ? count : 1));
    const int64_t row_under = cell_at(places.front().y) - under.row;
    if (!shares_columns) {
      std::ranges::transform(places, kept.begin(), [&](Vertex v) {
        return kept_at(col_under(v.x), cell_at(v.y) - under.row);
      });
    } else if (std::exchange(last_row, row_under) != row_under) {
      if (cols.empty())
        std::ranges::transform(places, std::back_inserter(cols), col_under, &Vertex::x);
      std::ranges::transform(cols, kept.begin(),
                             [&](uint64_t col) { return kept_at(col, row_under); });
    }
    const std::span bytes(cells.at(part.col, row), count);
    std::transform(bytes.begin(), bytes.end(), kept.begin(), bytes.begin(),
                   [byte, painted = static_cast<uint8_t>(other.burns ? 0xff : 0)](
                       uint8_t own, uint8_t chosen) { return chosen == painted ? byte : own; });
  }
  return {};
}

void Sampling::write(Writer& out) const {
  out.number(panels_);
  if (panels_ == 0) return;
  out.fixed(panel_);
  out.fixed(turn_cols_);
  write_vertices(out, nodes_);
}

Sampling Sampling::read(Reader& in) {
  Sampling found;
  found.panels_ = static_cast<int64_t>(in.number_up_to(most_panels));
  if (found.panels_ == 0) return found;
  found.panel_ = in.fixed<Vertex>();
  found.turn_cols_ = in.fixed<double>();
  found.nodes_ = read_vertices(in);
  in.require(std::ssize(found.nodes_) == found.side() * found.side() &&
             found.panel_.x * most_panels >= 1 && found.panel_.y * most_panels >= 1 &&
             std::isfinite(found.turn_cols_));
  return found;
}

}  // namespace patchcensus
