#include "raster/vector/plain_edits.h"

#include "edits/line_cells.h"
#include "grid/chunk_cache.h"
#include "raster/vector/burned_source.h"
#include "raster/vector/place_changes.h"
#include "reference/plain_cells.h"

namespace patchcensus {
namespace {

// A map that has class 1 everywhere.
class Ones final : public CellSource {
 public:
  explicit Ones(const MapInfo& info) : info_(info) {}
  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return info_.shape; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    cells.palette.fill(1);
    return {};
  }

 private:
  const MapInfo& info_;
};

// They meet unless their boxes lie apart, or all four corners lie on one side of the segment.
bool touches(Vertex a, Vertex b, int64_t col, int64_t row) {
  const auto in_steps = [&](Vertex v) {
    return std::pair<Int128, Int128>{to_steps(v.x) - col * steps_per_cell,
                                     to_steps(v.y) - row * steps_per_cell};
  };
  const auto [ax, ay] = in_steps(a);
  const auto [bx, by] = in_steps(b);
  if (std::max(ax, bx) < 0 || std::min(ax, bx) > steps_per_cell || std::max(ay, by) < 0 ||
      std::min(ay, by) > steps_per_cell) {
    return false;
  }
  int sides = 0;
  for (const int64_t x : {int64_t{0}, steps_per_cell}) {
    for (const int64_t y : {int64_t{0}, steps_per_cell}) {
      const Int128 turn = (bx - ax) * (y - ay) - (by - ay) * (x - ax);
      sides += turn > 0 ? 1 : turn < 0 ? -1 : 0;
    }
  }
  return std::abs(sides) < 4;
}

// Of a segment that misses the box, the nearest point is an end, or the one nearest to a corner.
double distance(Vertex a, Vertex b, const Box& box) {
  const Vertex step{b.x - a.x, b.y - a.y};
  const double squared = step.x * step.x + step.y * step.y;
  std::vector<double> shares{0, 1};
  for (const Vertex corner : squared > 0 ? box.outline() : Ring()) {
    const double share = ((corner.x - a.x) * step.x + (corner.y - a.y) * step.y) / squared;
    shares.push_back(std::clamp(share, 0.0, 1.0));
  }
  double least = unbounded;
  for (const double share : shares) {
    const Vertex v{a.x + share * step.x, a.y + share * step.y};
    least = std::min(least, std::hypot(v.x - std::clamp(v.x, box.min.x, box.max.x),
                                       v.y - std::clamp(v.y, box.min.y, box.max.y)));
  }
  return least;
}

class PlainEdits final : public CellSource {
 public:
  PlainEdits(std::shared_ptr<const CellSource> map, std::shared_ptr<const PlacedChanges> changes,
             EditTerms terms, std::vector<CrsPair> ways)
      : map_(std::move(map)),
        changes_(std::move(changes)),
        terms_(std::move(terms)),
        ways_(std::move(ways)) {
    for (const Overlay& each : terms_.overlays) overlays_.emplace_back(*each.cells);
  }

  [[nodiscard]] const MapInfo& info() const override { return map_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    Cells own;
    TRY(map_->read(rect, own));
    TRY_ASSIGN(const LastPens edits, last_pens(changes_->edits, rect));
    TRY_ASSIGN(const LastPens barriers, last_pens(changes_->barriers, rect));
    const ErrorTrap for_points_without_a_place;
    std::vector<Code> codes;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      for (int64_t col = rect.col; col < rect.end_col(); ++col) {
        Code code = own.code_at(col, row);
        bool is_kept = true;
        for (size_t i = 0; i < overlays_.size(); ++i) {
          TRY_ASSIGN(const bool is_chosen, chooses(i, col, row));
          const auto burns = terms_.overlays[i].burns;
          if (!burns) is_kept = is_chosen;
          if (burns && is_chosen && terms_.takes_edits) code = reclassed(terms_.applied, *burns);
        }
        if (const auto pen = edits[codes.size()]; pen && terms_.takes_edits) {
          code = reclassed(terms_.applied, changes_->edits.pens[*pen].code);
        }
        if (!is_kept) code = no_data;
        const bool is_barrier =
            barriers[codes.size()] && reclassed(terms_.to_come, code) != no_data;
        codes.push_back(is_barrier ? background_code : code);
      }
    }
    return cells_from_codes(rect, codes, terms_.to_come, cells);
  }

 private:
  using LastPens = std::vector<std::optional<uint32_t>>;  // For each cell of a rectangle.

  [[nodiscard]] Result<LastPens> last_pens(const Shapes& shapes, const Rect& rect) const {
    LastPens pens(rect.cell_count());
    const auto mark = [&](uint32_t pen, const Rect& part, const auto& takes) {
      for (int64_t row = part.row; row < part.end_row(); ++row) {
        for (int64_t col = part.col; col < part.end_col(); ++col) {
          auto& last = pens[(row - rect.row) * rect.cols + col - rect.col];
          if (takes(col, row)) last = std::max(last.value_or(0), pen);
        }
      }
    };
    const Ones ones(info());
    for (size_t i = 0; i < shapes.areas.size(); ++i) {
      const BurnedSource burned(ones, shapes.areas[i], {});
      const Rect part = intersect(burned.box(), rect);
      Cells inside;
      if (!part.empty()) TRY(burned.read(part, inside));
      mark(shapes.pen_of_area[i], part,
           [&](int64_t col, int64_t row) { return inside.code_at(col, row) == 1; });
    }
    for (const Shapes::Line& line : shapes.lines) {
      const double reach_m = reach_of_width(shapes.pens[line.pen].width_m);
      for (uint32_t i = line.first + 1; i < line.first + line.count; ++i) {
        const Vertex a = shapes.vertices[i - 1];
        const Vertex b = shapes.vertices[i];
        mark(line.pen, near(a, b, reach_m, rect),
             [&](int64_t col, int64_t row) { return takes(a, b, reach_m, col, row); });
      }
    }
    return pens;
  }

  [[nodiscard]] Rect near(Vertex a, Vertex b, double reach_m, const Rect& rect) const {
    double margin = 2;
    for (const int64_t row : {rect.row, rect.end_row() - 1}) {
      const auto [width, height] = circle_on(info(), 0).cell_m(row);
      margin += reach_m == 0 ? 0 : 2 * reach_m / std::min(width, height);
    }
    const Box box = box_around({a, b});
    return intersect(grown(Rect{std::llrint(box.min.x), std::llrint(box.min.y),
                                std::llrint(box.width()), std::llrint(box.height())},
                           std::llrint(margin) + 1),
                     rect);
  }

  [[nodiscard]] bool takes(Vertex a, Vertex b, double reach_m, int64_t col, int64_t row) const {
    if (touches(a, b, col, row)) return true;
    if (reach_m == 0) return false;
    const auto size = circle_on(info(), 0).cell_m(row);
    const auto in_metres = [&](Vertex v) {
      return Vertex{(v.x - static_cast<double>(col)) * size.first,
                    (v.y - static_cast<double>(row)) * size.second};
    };
    return distance(in_metres(a), in_metres(b), {{0, 0}, {size.first, size.second}}) <= reach_m;
  }

  [[nodiscard]] Result<bool> chooses(size_t overlay, int64_t col, int64_t row) const {
    const ChunkCache& other = overlays_[overlay];
    const CrsPair& way = ways_[overlay];
    Vertex place{info().centre_of(col, row)[0], info().centre_of(col, row)[1]};
    if (way.to_map) way.to_map({&place, 1});
    for (const int turns : {0, 1, -1}) {
      const auto [x, y] = transformed(inverse_of(other.info().transform),
                                      place.x + turns * way.map.period, place.y);
      if (!is_near_enough({x, y})) continue;
      const Rect cell{std::llrint(std::floor(x + sampling_nudge_cells)),
                      std::llrint(std::floor(y + sampling_nudge_cells)), 1, 1};
      if (!other.info().rect().contains(cell)) continue;
      TRY(other.read(cell, value_));
      TRY(check_years(terms_.overlays[overlay], value_));
      return reclassed(terms_.overlays[overlay].rule, value_.code_at(cell.col, cell.row)) !=
             no_data;
    }
    return false;
  }

  std::shared_ptr<const CellSource> map_;
  std::shared_ptr<const PlacedChanges> changes_;
  EditTerms terms_;
  std::vector<CrsPair> ways_;
  std::vector<ChunkCache> overlays_;
  mutable Cells value_;
};

}  // namespace

Result<std::shared_ptr<const CellSource>> plainly_edited(
    std::shared_ptr<const CellSource> map, std::shared_ptr<const PlacedChanges> changes,
    EditTerms terms) {
  if (terms.further.drawn != nullptr) {
    const auto more = std::make_shared<PlacedChanges>(*changes);
    more->edits.pen_of_area.push_back(more->edits.pens.size());
    more->edits.pens.push_back({terms.further.code});
    more->edits.areas.push_back(*terms.further.drawn);
    changes = more;
  }
  std::vector<CrsPair> ways;
  for (const Overlay& each : terms.overlays) {
    TRY_ASSIGN(ways.emplace_back(), way_between(map->info().crs_wkt, each.cells->info().crs_wkt));
  }
  return std::make_shared<PlainEdits>(std::move(map), std::move(changes), std::move(terms),
                                      std::move(ways));
}

}  // namespace patchcensus
