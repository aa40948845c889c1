// The rule by which a value is taken for fill, until the user has said what it is.
//
// A value is asked about if it pads the map, whatever its number: it surrounds the other cells,
// cuts them off along a straight line, lies only outside them, or fills a missing tile. A marker
// such as -9999 or 255 is asked about wherever it lies. docs/reference/rasters.md states the rule,
// and journal/fill.md has the measurements behind its numbers.
#pragma once

#include "grid/class_names.h"
#include "grid/fill.h"
#include "grid/fill_sample.h"
#include "grid/reclass.h"
#include "grid/value_tally.h"

namespace patchcensus {

// What the user has said about the map's values.
struct FillTerms {
  Fill fill;
  Reclass reclass;
  Legend chosen;
  std::string subject = "The map";
  bool is_mask = false;       // A mask has no --fill. A rule that names the value is the answer.
  bool may_be_empty = false;  // As a corrected tile that only erases.
  bool waits_for_regions = false;  // Nothing is asked until ask_about_fill_within().

  // Zones have no --fill either. For an answer, this gives the command that notes it in their file.
  std::function<std::string(std::string_view answer)> command_for;

  // For whoever opens the map to fill in.
  std::shared_ptr<LateNames> late_names = std::make_shared<LateNames>();

  [[nodiscard]] Error question(std::string_view finding, std::string_view answer) const;

  // Fails unless the user has answered already.
  [[nodiscard]] Result<> refuse_empty_map() const;
};

// One value of a map, beside all its others.
class FillSuspect {
 public:
  // Requires: `terms` and `map` outlive it.
  FillSuspect(double value, const ValueTally& all, const FillTerms& terms, const MapInfo& map);

  [[nodiscard]] bool is_answered() const;

  // Whether it is 0, a marker, negative or lacking in the legend. Less evidence is then enough.
  [[nodiscard]] bool is_usual() const;

  // Whether it is usual or far from the others, so that a sample should show where it lies.
  [[nodiscard]] bool stands_out() const;

  [[nodiscard]] bool may_pad() const;
  [[nodiscard]] bool pads(const Lie& lie) const;

  // Whether a coarse sample with that lie leaves it open if it pads.
  [[nodiscard]] bool is_in_doubt(const Lie& lie) const;

  // `is_exact` tells that the lie is that of all cells.
  [[nodiscard]] std::optional<Error> question(const Lie& lie, bool is_exact) const;

  // Where it fills that rectangle as a missing tile does.
  [[nodiscard]] std::optional<Error> question(const Rect& tile) const;

 private:
  [[nodiscard]] bool is_under_an_open_rule() const;
  [[nodiscard]] bool is_among_amounts() const;
  [[nodiscard]] bool is_foreign() const;
  [[nodiscard]] std::string why_no_class(const Lie& lie, bool is_exact) const;

  double value_;
  const FillTerms& terms_;
  const MapInfo& map_;
  std::vector<double> others_;  // Ascending, and without the markers at their ends.
  double gap_ = 0;              // How far it lies below or above them all.
  double span_ = 0;
};

// Whether the value lies so, if it is a usual one or not.
[[nodiscard]] bool lies_as_padding(const Lie& lie, bool is_usual);

}  // namespace patchcensus
