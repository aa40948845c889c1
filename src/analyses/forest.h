// What the analyses share that divide a map into forest and the rest.
#pragma once

#include "census/job.h"
#include "census/option_types.h"
#include "grid/source.h"

namespace patchcensus {

[[nodiscard]] inline Option forest_option() {
  return {.name = "forest",
          .type = classes(),
          .help = "The classes that count as forest, after any reclass.",
          .is_required = true};
}

// For a job with a forest, refuses a map that holds only forest and no-data, as a mask does whose 0
// is declared as no-data, until the user has said what its no-data is.
[[nodiscard]] Result<> check_open_land(const Job& job, const CellSource& map);

inline constexpr const char* no_forest_warning =
    "No cell is forest; check that the forest's classes are those after any reclass.";

}  // namespace patchcensus
