// Forest area density (FAD) and clustering (FAC), in a square window around each forest cell.
//
//     F F .      5 of the 8 cells with data are forest, so FAD is 63.
//     F F x      Of the 9 pairs of neighbours with data, 4 are both forest, so FAC is 44.
//     . . F
//
// Each is rounded to a whole percent, halves up, before it is averaged or classed.
#pragma once

#include <array>

#include "analyses/analysis.h"
#include "analyses/named_classes.h"

namespace patchcensus {

inline constexpr const char* density_output = "density";

// What a density map holds where there is no forest.
inline constexpr uint8_t not_forest = 101;
inline constexpr uint8_t no_density = 255;

struct DensityClass {
  const char* name;
  uint8_t least;
  uint8_t most;
  const char* colour;
};

inline constexpr std::array<DensityClass, 5> density_classes{{{"rare", 0, 9, "#c7301f"},
                                                              {"patchy", 10, 39, "#f28c38"},
                                                              {"transitional", 40, 59, "#f5d547"},
                                                              {"dominant", 60, 89, "#8cc63f"},
                                                              {"interior", 90, 100, "#14733a"}}};

struct DensityQuestion {
  std::set<Code> forest;  // After the reclass.
  int64_t reach = 0;      // From the window's middle to its rim.
  bool by_fac = false;    // Whether the map and the classes show FAC, and not FAD.
};

// A size is as Patch::size counts it: cells, or true area on a longitude/latitude map.
struct DensitySums {
  struct Amount {
    uint64_t cells = 0;
    Uint128 size = 0;

    void add(uint64_t more_cells, uint64_t cell_size) {
      cells += more_cells;
      size += Uint128{more_cells} * cell_size;
    }
    void operator+=(const Amount& other) {
      cells += other.cells;
      size += other.size;
    }
  };

  Amount with_data;
  std::array<Amount, density_classes.size()> classes;
  Uint128 fad = 0;  // Each forest cell's percentage, times its size.
  Uint128 fac = 0;

  void add(const DensitySums& other);
  void write(Writer& out) const;
  static DensitySums read(Reader& in);
};

// The percentages at forest cells, and elsewhere not_forest or no_density.
struct DensityMaps {
  Canvas<uint8_t> fad;
  Canvas<uint8_t> fac;
};

// It takes the same time for a cell whatever the window's size. `near` is as read_surroundings
// gives it.
[[nodiscard]] DensityMaps slide_over(Cells near, const DensityQuestion& asked, const Rect& rect);

// The members `landscape` and `density_classes` of a result, or of a region's entry.
[[nodiscard]] Json summary_of(const DensitySums& sums, const CellSize& cell);

// One line of JSON.
[[nodiscard]] std::string entry_of(const std::string& region, const DensitySums& sums,
                                   const CellSize& cell);

// A result less its "regions". Requires: the job has some.
[[nodiscard]] Result<Json> rest_of_result(const Inputs& inputs, const DensityQuestion& asked,
                                          const ClassesSeen& seen);

[[nodiscard]] PassPointer density_by_region(Inputs inputs, DensityQuestion asked, Cost cost);

// For `verify`. It counts each window afresh.
[[nodiscard]] Result<ResultDocument> count_plainly(const Inputs& inputs,
                                                   const DensityQuestion& asked);

}  // namespace patchcensus
