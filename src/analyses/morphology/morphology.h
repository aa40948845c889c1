// Morphological spatial pattern analysis (Soille and Vogt, 2009) in its six simplified classes.
//
//     e e e e e e e . .     C  core: forest with no background within reach
//     e C C C C C e . i     e  edge: other forest within reach of a core
//     e C p p p C e . .     p  perforation: the same, in a hole of that core
//     e C p o p C e m m     o  core opening: background in such a hole
//     e C p p p C e . .     i  islet: a patch without a core
//     e C C C C C e . .     m  margin: the rest of the forest
//     e e e e e e e . .
//
// A cell is within reach if its centre is at most the edge width plus 0.98 away. A gap is a
// connected set of cells that are not core, and a hole is a gap that does not touch the landscape's
// edge. Where a hole has further cores inside it, their edges take precedence over its perforation.
#pragma once

#include <array>

#include "analyses/analysis.h"

namespace patchcensus::morphology {

// What the map holds. These are the values of GuidosToolbox.
enum Class : uint8_t {
  background = 0,
  margin = 1,
  edge = 3,
  perforation = 5,
  islet = 9,
  core = 17,
  core_opening = 100,
  missing = 129
};

struct ClassInfo {
  Class value;
  const char* name;
  const char* colour;

  [[nodiscard]] bool is_forest() const { return value != background && value != core_opening; }
};

inline constexpr std::array<ClassInfo, 7> all_classes{{{core, "core", "#2e9e4f"},
                                                       {edge, "edge", "#1c3324"},
                                                       {perforation, "perforation", "#2a62d4"},
                                                       {islet, "islet", "#a8551c"},
                                                       {margin, "margin", "#f29e2e"},
                                                       {core_opening, "core opening", "#a9a9a9"},
                                                       {background, "background", "#e6e6e6"}}};

inline constexpr const char* map_output = "morphology";

struct MorphologyQuestion {
  std::set<Code> forest;   // After the reclass.
  int64_t edge_width = 1;  // In cells.

  [[nodiscard]] bool reaches(int64_t cols, int64_t rows) const {
    const int64_t hundredths = 100 * edge_width + 98;
    return 100 * 100 * (cols * cols + rows * rows) <= hundredths * hundredths;
  }
  // What a cell is before its neighbours are known.
  [[nodiscard]] Class first_class_of(Code code) const {
    return code == no_data ? missing : forest.contains(code) ? margin : background;
  }
};

// A gap takes the other connectivity than the forest, so that no gap can cross a core.
[[nodiscard]] inline Connectivity opposite_of(Connectivity rule) {
  return rule == Connectivity::eight ? Connectivity::four : Connectivity::eight;
}

struct Sums {
  // Both in the order of all_classes. A size is as Patch::size counts it.
  std::array<uint64_t, all_classes.size()> cells{};
  std::array<Uint128, all_classes.size()> sizes{};
  uint64_t cores = 0;
  uint64_t islets = 0;

  void add_cells(Class value, uint64_t count, uint64_t cell_size);
  void add(const Sums& other);
  void write(Writer& out) const;
  static Sums read(Reader& in);
};

// The whole result, with its warnings.
[[nodiscard]] Json result_of(const Sums& sums, const Inputs& inputs);

// The two passes (passes.cpp). `carried` is as in Analysis::open_pass.
[[nodiscard]] PassPointer pass_after(std::string_view carried, Inputs inputs,
                                     MorphologyQuestion asked);
[[nodiscard]] Cost cost_of(const MorphologyQuestion& asked);

// For `verify`. It holds the whole landscape, looks at each cell's surroundings, and floods.
[[nodiscard]] Result<Canvas<uint8_t>> classify_plainly(const Inputs& inputs,
                                                       const MorphologyQuestion& asked, Sums& sums);

}  // namespace patchcensus::morphology
