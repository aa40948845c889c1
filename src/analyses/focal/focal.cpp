#include "analyses/focal/focal.h"

namespace patchcensus {

tl::unexpected<Error> too_many_classes_to_pair() {
  return fail(Problem::bad_input,
              "A moving window holds more than {} classes, which is too slow for this metric; "
              "merge some with --reclass or --group.",
              max_paired_classes);
}

float FocalQuestion::value_in(const Landscape& window) const {
  const Subject* subject = &window.whole;
  if (code) {
    const auto found = std::ranges::find(window.classes, code, &Subject::code);
    if (found == window.classes.end()) return static_cast<float>(metric->is_amount ? 0 : undefined);
    subject = &*found;
  }
  return static_cast<float>(metric->value(*subject, window).value_or(undefined));
}

}  // namespace patchcensus
