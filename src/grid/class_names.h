// Whether two legends may be of one scheme of classes.
//
//     1 Crop   2 Forest          They conflict if a code has two names,
//     1 Built  2 Crop  3 Forest  or if a name has no code in common.
//
// Case, spaces and punctuation do not count, and nor do names that say nothing, such as "Class 3".
#pragma once

#include <mutex>
#include <set>

#include "grid/map_info.h"

namespace patchcensus {

// For each code in doubt, a phrase such as "2 is 'Forest' in one and 'Crop' in the other".
[[nodiscard]] std::map<Code, std::string> conflicts_between(const Legend& one, const Legend& other);

// The codes whose names a job's legend overrules.
struct SettledNames {
  bool are_all = false;
  std::set<Code> codes;

  void drop_from(std::map<Code, std::string>& conflicts) const;
};

// A phrase if a tile's legend conflicts with those of the tiles before it, or else nothing.
[[nodiscard]] std::string conflict_of_tile(const Legend& more, const Legend& all,
                                           const SettledNames& settled);
void add_legend_of_tile(const Legend& more, Legend& all);
[[nodiscard]] tl::unexpected<Error> tiles_conflict(std::string_view phrase);

// The no-data names in a VRT's tiles, of which most are opened only when their cells are read.
// Many threads may use it at once.
class LateNames {
 public:
  void add(const Legend& names);
  void put_into(Legend& legend) const;

 private:
  mutable std::mutex mutex_;
  Legend of_no_data_;
};

}  // namespace patchcensus
