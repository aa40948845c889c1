// What the analyses share that divide a map into forest and the rest.
#pragma once

#include "census/option_types.h"

namespace patchcensus {

[[nodiscard]] inline Option forest_option() {
  return {.name = "forest",
          .type = classes(),
          .help = "The classes that count as forest, after any reclass.",
          .is_required = true};
}

inline constexpr const char* no_forest_warning =
    "No cell is forest; check that the forest's classes are those after any reclass.";

}  // namespace patchcensus
