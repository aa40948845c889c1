// A measure gives each patch one or more numbers. It is one file of metrics/measures/, from which
// its columns in the patch table, its six statistics, its wire format and its manual follow.
//
//     tile A | tile B
//      F F F | F .        state = combine(of(the piece in A), of(the piece in B))
//      . F . | F F        value = finish(state), once the patch is whole
//
// metrics/measure_of.h says what such a file holds. The folder measuring/ drives the measures, and
// a job that names none never gets there.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "grid/ruler.h"
#include "metrics/catalogue.h"

namespace patchcensus {

// Cells of one patch that lie side by side in a row, in the whole map's coordinates.
struct CellRun {
  int32_t row = 0;
  int32_t col = 0;
  int32_t end_col = 0;

  [[nodiscard]] int64_t length() const { return end_col - col; }
};

// In cells or metres. Lengths are cast to integers, so one from a worker must be less, and no NaN.
inline constexpr double beyond_any_map = 0x1p36;

[[nodiscard]] inline bool is_squared_distance(double squared) {
  return squared >= 0 && squared < beyond_any_map * beyond_any_map;
}

// What is known of every patch, whichever measures a job has.
struct PatchFacts {
  Place first = 0;
  Code code = 0;
  uint64_t cells = 0;
  Uint128 size = 0;  // As Patch::size counts it.
  Rect box;          // If the patch crosses the antimeridian, this runs on past the eastern edge.
  std::array<double, 2> centre{};  // In columns and rows. Only in a second pass, if a measure asks.
  Place group = 0;                 // Likewise. The first cell of its PatchGroup.

  [[nodiscard]] bool is_sound() const {
    return std::abs(centre[0]) < beyond_any_map && std::abs(centre[1]) < beyond_any_map;
  }
  auto fields() {
    return std::tie(first, code, cells, size, box.col, box.row, box.cols, box.rows, centre[0],
                    centre[1], group);
  }
};

// Patches of one class that are joined across gaps (measuring/groups.h).
struct PatchGroup {
  Place first = 0;
  Code code = 0;
  Uint128 size = 0;

  [[nodiscard]] bool is_sound() const {
    return code >= background_code && code <= max_code && size >> 96 == 0;
  }
  auto fields() { return std::tie(first, code, size); }
};

// The least rectangle that holds both.
[[nodiscard]] inline Rect box_around(const Rect& a, const Rect& b) {
  const int64_t col = std::min(a.col, b.col);
  const int64_t row = std::min(a.row, b.row);
  return {col, row, std::max(a.end_col(), b.end_col()) - col,
          std::max(a.end_row(), b.end_row()) - row};
}

// The nearest other patch of a patch's class. Among equals, it is the first on the map.
struct Nearest {
  double squared = std::numeric_limits<double>::infinity();  // As a Ruler gives it.
  Place patch = 0;

  [[nodiscard]] bool exists() const { return std::isfinite(squared); }
  [[nodiscard]] bool is_sound() const {
    return is_squared_distance(squared) || squared == Nearest().squared;
  }
  auto fields() { return std::tie(squared, patch); }
  auto operator<=>(const Nearest&) const = default;
};

// Another patch within the job's radius.
struct Neighbour {
  Code own_code = 0;
  const PatchFacts& patch;
  double squared = 0;  // The distance between their nearest cells, as a Ruler gives it.
};

// As much of a patch as hangs together within one tile.
struct PatchPiece {
  std::span<const CellRun> runs;  // In row-major order.
  Rect box;
  const Cells& cells;  // The tile's. They have a margin of one cell, if the measure needs that.
  const PatchFacts& patch;  // Of the whole patch if the measure needs that, or else of the piece.
  const Rect& tile;

  [[nodiscard]] uint8_t byte() const { return *cells.at(runs[0].col, runs[0].row); }

  // The bytes of these cells, less any that lie outside the landscape.
  [[nodiscard]] std::span<const uint8_t> bytes(int64_t row, int64_t col, int64_t end_col) const {
    const Rect part = intersect({col, row, end_col - col, 1}, cells.rect());
    return part.empty() ? std::span<const uint8_t>()
                        : std::span(cells.at(part.col, row), static_cast<size_t>(part.cols));
  }
};

struct FinishedPatch {
  const Patch& sums;
  const PatchFacts& facts;
  Nearest nearest;  // If the measure needs it.
};

// A whole patch as `verify` sees it, in a landscape that it holds in memory.
struct PlainPatch {
  struct Cell {
    int64_t col = 0;  // Within the patch's box, so perhaps past the map's eastern edge.
    int64_t row = 0;
  };

  std::span<const Cell> cells;
  const PatchFacts& facts;
  std::function<Code(int64_t col, int64_t row)> code_at;  // Outside the landscape, no_data.
  std::function<bool(int64_t col, int64_t row)> holds;
};

// What a measure may ask about its job. It outlives the measure.
struct MeasureContext {
  const MapInfo& map;
  Frame frame;
  SizeMetrics sizes;
  const MetricOptions& options;
  Ruler ruler{map, sizes.cell()};
  double squared_radius = ruler.squared_of(options.radius_in_metres(sizes.cell()));
  double squared_gap = ruler.squared_of(options.gap_in_metres(sizes.cell()));

  // For what a worker says of a patch. Its columns may run on round the Earth.
  [[nodiscard]] bool could_be_a_corner(int64_t col, int64_t row) const {
    return row >= 0 && row <= map.shape.rows && std::abs(static_cast<double>(col)) < far_col;
  }
  [[nodiscard]] bool could_be_a_box(const Rect& box) const {
    return could_be_a_corner(box.col, box.row) && could_be_a_corner(box.cols, box.rows) &&
           box.cols > 0 && box.rows > 0 && box.end_row() <= map.shape.rows;
  }
  static constexpr double far_col = 0x1p56;

  // Of one cell, as Patch::size counts it.
  [[nodiscard]] uint64_t size_of_cell(int64_t row) const {
    return frame.ground != nullptr ? frame.ground->area(row) : 1;
  }
  // Whether the shortest way between two of its cells may cross the antimeridian. It may even if
  // the landscape or the map stops short of that, as a region of islands does.
  [[nodiscard]] bool has_short_way_round() const {
    return static_cast<double>(2 * frame.bounds.cols) > ruler.turn_cols();
  }
  // Whether only the outermost cells of a rectangle's rows and columns can be nearest to others.
  // That needs a plane, whose edges either are far apart or meet exactly.
  [[nodiscard]] bool needs_only_outermost_cells() const {
    return ruler.is_flat() && !(map.turn_cols > 0 && has_short_way_round());
  }
  // Whether `rect` holds every cell of the landscape that lies in `reach`, which is as a Ruler
  // gives it. Cells that are reached across the antimeridian are taken to lie outside.
  [[nodiscard]] bool holds_all_of(const Rect& rect, const Rect& reach) const {
    const Rect& bounds = frame.bounds;
    const int64_t turn = ruler.rounded_turn_cols();
    const bool goes_round =
        reach.col + turn < bounds.end_col() || reach.end_col() - turn > bounds.col;
    return rect.contains(intersect(reach, bounds)) && !(goes_round && has_short_way_round());
  }
  // A patch that has cells at every longitude has no western end, and so no position or outline.
  [[nodiscard]] bool circles_the_globe(const PatchFacts& patch) const {
    return frame.wraps && patch.box.cols >= frame.bounds.cols;
  }
  // The box of such a patch is as wide as the map.
  [[nodiscard]] Rect box_of_whole(const PatchFacts& patch) const {
    const Rect& box = patch.box;
    return circles_the_globe(patch) ? Rect{0, box.row, frame.bounds.cols, box.rows} : box;
  }
};

// Leaves only the items at these ascending places, and gives back the room if most are gone.
void keep_only(std::span<const uint32_t> places, auto& items) {
  for (size_t i = 0; i < places.size(); ++i) {
    if (places[i] != i) items[i] = std::move(items[places[i]]);
  }
  items.resize(places.size());
  if (items.capacity() > 2 * items.size() + 4) items.shrink_to_fit();
}

// One measure's states of many patches. Only that measure knows their type.
class MeasureStates {
 public:
  virtual ~MeasureStates() = default;
};

// A measure as the rest of the program sees it. For one thread at a time.
class Measure {
 public:
  // One state among many.
  struct At {
    MeasureStates& states;
    size_t index = 0;
  };

  virtual ~Measure() = default;

  [[nodiscard]] virtual std::unique_ptr<MeasureStates> blank_states(size_t count) const = 0;

  // These two first move what they add `shift_cols` to the east.
  virtual void add(At to, const PatchPiece& piece, int64_t shift_cols) const = 0;
  virtual void combine(At to, At from, int64_t shift_cols) const = 0;

  // Leaves only the states at these ascending places, which go on with the summary of `rect`.
  virtual void keep(MeasureStates& states, std::span<const uint32_t> places,
                    const Rect& rect) const = 0;

  virtual void meet(At to, const Neighbour& neighbour) const = 0;
  virtual void add_plainly(At to, const PlainPatch& patch) const = 0;

  // `values` has an entry for each column, and they are null unless this sets them.
  virtual void finish(At state, const FinishedPatch& patch, std::span<double> values) const = 0;

  // The same as `add` and `finish`, for a patch that is one piece and meets no neighbours.
  virtual void measure_whole(const PatchPiece& piece, const FinishedPatch& patch,
                             std::span<double> values) const = 0;

  virtual void write(Writer& out, const MeasureStates& states) const = 0;
  virtual void read(Reader& in, MeasureStates& states) const = 0;
};

// What a measure looks at, besides the sums of a patch.
struct MeasureNeeds {
  bool cores = false;
  bool cells = false;   // So the job cannot use an index.
  bool margin = false;  // The classes of the cells next to a patch.

  // The facts of the whole patch, while it looks at a piece. That takes a second pass, and those
  // below need it too.
  bool whole_patches = false;
  bool nearest = false;
  bool neighbours = false;       // Those of its class within the job's radius.
  bool similar_classes = false;  // Also those of the classes that --similarity names.

  bool links = false;     // A list of the pairs of neighbours that pass the job's filter.
  bool outlines = false;  // The corners of the patches that pass the job's filter.
  bool groups = false;    // The patches joined across the job's gap.

  [[nodiscard]] bool compares_patches() const { return nearest || neighbours; }
  void operator|=(const MeasureNeeds& other) {
    cores |= other.cores;
    cells |= other.cells;
    margin |= other.margin;
    whole_patches |= other.whole_patches;
    nearest |= other.nearest;
    neighbours |= other.neighbours;
    similar_classes |= other.similar_classes;
    links |= other.links;
    outlines |= other.outlines;
    groups |= other.groups;
  }
};

struct MeasureKind {
  std::string name;
  std::vector<std::string> columns{name};
  std::string unit;  // From here on, all is about the first column.
  std::string title;
  std::string definition;      // It can follow "The mean of".
  std::string why_null;        // It can follow "because", if a patch can lack a value.
  std::string option;          // One that it cannot do without, if any.
  bool must_be_named = false;  // So "all" and "measures" pass it over without that option, unsaid.
  bool needs_metres = false;
  bool has_statistics = true;
  bool follows_shape = false;   // Whether on a flat map all patches of one shape have one value.
  std::optional<Metric> total;  // A metric of its own, which may read its sums in a Subject.
  double scale = 0x1p40;  // Of its statistics' fixed point. Values times this stay below 2^120.
  MeasureNeeds needs;
  MeasureNeeds four_way_needs;  // Further ones, under 4-way connectivity.
  std::unique_ptr<Measure> (*make)(const MeasureContext&) = nullptr;

  // A measure for the first pass, whose two values become PatchFacts::centre.
  std::unique_ptr<Measure> (*make_centre_finder)(const MeasureContext&) = nullptr;

  Sizes relies_on;  // As a Metric's. all_measures() sets it.

  [[nodiscard]] bool is_defined_on(const CellSize& cell) const {
    return (!needs_metres || cell.gives_metres()) && !(relies_on & cell.spoiled).any();
  }

  // Whether its first column means something alone, which a coordinate does not.
  [[nodiscard]] bool is_one_number() const { return columns.size() == 1 || columns[0] == name; }
};

[[nodiscard]] const std::vector<MeasureKind>& all_measures();

// Its place in all_measures().
[[nodiscard]] Result<size_t> find_measure(std::string_view name);

// That of "group". Its MeasureTotals count the sizes of groups, and not the values of patches.
[[nodiscard]] size_t group_measure();

}  // namespace patchcensus
