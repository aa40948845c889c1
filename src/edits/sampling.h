// Which cell of another raster lies under the centre of each cell of a map.
//
// A worker may not call PROJ, which would also take a hundred times as long as the census. So the
// map is cut into equal panels, PROJ moves 4 x 4 points of each, and a cubic in each direction
// gives the rest. The panels are halved until that is true to about PROJ's own rounding.
#pragma once

#include "base/bytes.h"
#include "grid/reclass.h"
#include "grid/source.h"
#include "regions/plane.h"

namespace patchcensus {

// A centre that lies on a side of the other raster's cells belongs to the later column or row.
inline constexpr double sampling_nudge_cells = 1e-6;

// Another raster that changes a map's cells: a mask, or one that is burnt in.
struct Overlay {
  Reclass rule;               // It makes no-data of the values that are not chosen.
  std::optional<Code> burns;  // What the chosen cells become. A mask erases the others instead.
  bool counts_years = false;  // Its values are years since a first one.
  std::shared_ptr<const CellSource> cells;
};

// Refuses cells of such an overlay that hold years of the calendar.
[[nodiscard]] Result<> check_years(const Overlay& overlay, const Cells& values);

class Sampling {
 public:
  Sampling() = default;

  // `to_other` is null if both have one CRS. `plane` is the other's.
  [[nodiscard]] static Result<Sampling> between(const MapInfo& map, const MapInfo& other,
                                                const Transform& to_other, const Plane& plane);

  // Writes `byte` into those of `part`'s cells that the overlay changes.
  [[nodiscard]] Result<> paint(const Overlay& other, const Rect& part, uint8_t byte,
                               Cells& cells) const;

  // False only if it changes none. This reads no cell.
  [[nodiscard]] bool may_paint(const Overlay& other, const Rect& part) const;

  void write(Writer& out) const;
  [[nodiscard]] static Sampling read(Reader& in);

 private:
  // In the other's cell coordinates. x runs on across an antimeridian.
  void places_along(double y, double first_x, std::span<Vertex> places) const;
  [[nodiscard]] Vertex place_of(Vertex point) const;
  [[nodiscard]] Rect cells_under(const Rect& part, const Rect& whole) const;
  [[nodiscard]] bool is_upright() const;
  [[nodiscard]] int64_t side() const { return 3 * panels_ + 1; }

  int64_t panels_ = 0;  // Along each side.
  Vertex panel_;        // Its size in the map's cells.
  double turn_cols_ = 0;
  std::vector<Vertex> nodes_;  // Row by row.
};

}  // namespace patchcensus
