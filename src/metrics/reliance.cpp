#include "metrics/reliance.h"

#include <algorithm>
#include <initializer_list>

namespace patchcensus {

Sizes sizes_relied_on_by(std::string_view name, bool needs_metres) {
  const auto is_among =
      [stem = name.substr(0, name.find('_'))](std::initializer_list<std::string_view> stems) {
        return std::ranges::count(stems, stem) > 0;
      };
  const bool is_area =
      is_among({"ca", "ta", "pd", "prd", "mesh", "eca", "area", "tca", "dcad", "core", "dcore"});
  // The last four are ratios, but of lengths in different directions.
  const bool is_length =
      is_among({"te", "perim", "enn", "gyrate", "teci", "econ", "circle", "pafrac"});
  const bool is_share = is_among({"pland", "lpi", "division", "split", "shdi", "shei", "sidi",
                                  "siei", "msidi", "msiei", "cpland", "cai"});
  return {.areas = needs_metres && !is_length,
          .lengths = is_length || (needs_metres && !is_area),
          .shares = is_share || is_area || name.ends_with("_am") || name == "para_cv"};
}

}  // namespace patchcensus
