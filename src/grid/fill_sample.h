// What a sample of a map says about the values that are often fill, such as 0, 255 and -9999.
//
//     0 0 1 2 0 0      0 0 1 2 1 0      Padding lies only round the rim, as on the left. A class
//     0 1 2 1 2 0      0 1 0 1 2 2      has patches inland too. So the sample counts each value's
//     0 2 1 3 1 0      1 2 1 3 0 1      faces on the rim, and its patches that other values
//     0 0 3 1 0 0      0 0 3 1 2 1      enclose.
//
// A small map is read whole, and a large one in small squares. Which squares depends on the map's
// cells alone, and never on the job or on how the file is laid out. See journal/fill.md.
#pragma once

#include <set>

#include "grid/source.h"

namespace patchcensus {

[[nodiscard]] bool is_usual_fill(Code code);

struct FillSample {
  std::set<Code> seen;
  std::set<Code> round_the_rim;      // Usual values of fill that lie as padding does.
  bool has_negative_border = false;  // Several values below 0 do so together.
  std::set<Code> surrounding;        // Usual values that hold most of the rim, inland too or not.

  // Whether a 255 is unlike the classes both in its number and in how it lies, as a cloud is. That
  // holds too if it is so rare that the sample has none.
  bool is_255_stray = false;

  // Whether a 0 lies round land that reaches all four sides, as when a clip is cropped to its
  // outline. An island has sea beyond it. This is only tried if a legend names 0 as a class.
  bool is_0_round_a_crop = false;

  bool is_partial = false;  // Some of its cells could not be read.

  // Whether it has seen many values from 0 to 100, and no others but usual fill.
  [[nodiscard]] bool holds_percentages() const;
};

// Cells that cannot be read are left to the job that needs them, so only an outage is an error.
[[nodiscard]] Result<FillSample> sample_for_fill(const CellSource& map, const Legend& chosen = {});

}  // namespace patchcensus
