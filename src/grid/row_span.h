// How the cells of a region are told: as stretches of rows.
#pragma once

#include <compare>
#include <cstdint>

namespace patchcensus {

struct RowSpan {
  int32_t row = 0;
  int32_t col = 0;
  int32_t end_col = 0;

  auto operator<=>(const RowSpan&) const = default;
};

// How much of a rectangle they hold.
enum class Coverage { none, some, all };

}  // namespace patchcensus
