#include "grid/cells.h"

namespace patchcensus {

tl::unexpected<Error> too_many_classes() {
  return fail(Problem::bad_input,
              "The map holds more than {} classes, counting any that edits add, and background or "
              "barriers as one; check that it is a classified map, and group "
              "its values into fewer classes or name its no-data value with --nodata.",
              max_classes);
}

}  // namespace patchcensus
