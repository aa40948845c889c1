// The types of value that options have, and how to read a value that has passed its type's check.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "census/option.h"
#include "grid/reclass.h"

namespace patchcensus {

[[nodiscard]] OptionType flag();
[[nodiscard]] OptionType whole_number(int64_t least, int64_t most = INT64_MAX);
[[nodiscard]] OptionType real_number(double least, std::string placeholder = "NUMBER");
[[nodiscard]] OptionType one_of(const std::vector<Json>& choices);
[[nodiscard]] OptionType any_text(std::string placeholder);  // But not an empty one.
[[nodiscard]] OptionType names();                            // A list of them, in lower case.
[[nodiscard]] OptionType classes();                          // A list of codes.
[[nodiscard]] OptionType rectangle();                        // Column, row, columns and rows.
[[nodiscard]] OptionType bounding_box();  // The least x and y, and then the greatest.

// A length along the map. One of the two is zero.
struct Distance {
  int64_t cells = 0;
  double metres = 0;
};
[[nodiscard]] OptionType distance(int64_t most_cells = INT32_MAX);  // 500, "300m" or "5km".
[[nodiscard]] OptionType lengths();  // A list of different ones with units: ["300m", "5km"].
[[nodiscard]] Distance distance_from(const Json& value);

// From 0 to 1, for pairs of different classes. The lower class of a pair comes first.
using PairWeights = std::map<std::pair<Code, Code>, double>;
[[nodiscard]] OptionType pair_weights();  // {"10:20": 0.3}
[[nodiscard]] PairWeights pair_weights_from(const Json& value);

// For the `check` of a type of one's own.
[[nodiscard]] Result<> must_be(bool is_so, std::string_view expected);

}  // namespace patchcensus
