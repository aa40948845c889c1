// Gives every region a row for every class that any region has.
//
// A result lists only the classes that a region holds. In a table or on a map, however, a region
// without forest has 0% forest, and leaving it out would bias every mean across regions.
#pragma once

#include <map>

#include "census/result_text.h"
#include "grid/map_info.h"
#include "metrics/catalogue.h"

namespace patchcensus {

// The counts and metrics of a class that has no cells. Amounts are 0, and the rest is null.
[[nodiscard]] Json absent_class(const std::vector<const Metric*>& metrics, const MapInfo& map);

class ClassRows {
 public:
  explicit ClassRows(const ResultDocument& result);

  // Each class as it is where absent, with its name and colour.
  [[nodiscard]] const std::map<Code, Json>& classes() const { return absent_; }

  // One of the result's regions, with all those classes. A region without cells gets none.
  [[nodiscard]] Json region_from(std::string_view entry) const;

 private:
  std::map<Code, Json> absent_;
};

}  // namespace patchcensus
