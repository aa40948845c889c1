// Fill is what pads a map round its land, when the file does not declare it as no-data. This is
// what the user says about it, as in --fill 0, --fill 0,255, --fill negative or --fill none.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/cells.h"

namespace patchcensus {

struct Fill {
  std::vector<double> values;
  bool has_negatives = false;  // Every value below 0, as in the border of a map for FRAGSTATS.
  bool is_complete = false;    // By "none": every other value is a class.

  [[nodiscard]] bool covers(double value) const {
    return (has_negatives && value < 0) || std::ranges::count(values, value) > 0;
  }
};

[[nodiscard]] Result<Fill> parse_fill(std::string_view text);

// As parse_fill reads it. Empty if the user has said nothing.
[[nodiscard]] std::string to_string(const Fill& fill);

// Nothing unless a class may have that value.
[[nodiscard]] std::optional<Code> as_code(double value);

}  // namespace patchcensus
