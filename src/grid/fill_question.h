// Refuses a map that seems to hold fill, until the user has said what that value is.
//
// A value is asked about if it pads the map (fill_sample.h), and a legend lacks it or it stands
// apart from the other values (fill_standing.h). The further apart it stands, the less it matters
// where it lies: 4 beside 1, 2, 3 is never asked about, 15 if it pads, and 255 anywhere.
#pragma once

#include <functional>

#include "grid/class_names.h"
#include "grid/fill.h"
#include "grid/fill_evidence.h"
#include "grid/fill_standing.h"
#include "grid/reclass.h"

namespace patchcensus {

// What the user has said about the map's values.
struct FillTerms {
  Fill fill;
  Reclass reclass;
  Legend chosen;
  std::string subject = "The map";
  bool is_mask = false;       // A mask has no --fill. A rule that names the value is the answer.
  bool may_be_empty = false;  // As a corrected tile that only erases.

  // Zones have no --fill either. For an answer, this gives the command that notes it in their file.
  std::function<std::string(std::string_view answer)> command_for;

  // For whoever opens the map to fill in.
  std::shared_ptr<LateNames> late_names = std::make_shared<LateNames>();
};

class FillQuestion {
 public:
  // Both must outlive it.
  FillQuestion(const FillTerms& terms, const MapInfo& map) : terms_(terms), map_(map) {}

  // Whether the verdict on it depends on where it lies.
  [[nodiscard]] bool is_suspect(double value, const ValueTally& all, bool holds_corners) const;
  [[nodiscard]] std::vector<double> suspects_in(const ValueTally& all) const;

  // Fails with the question, if there is one.
  [[nodiscard]] Result<> ask(const ValueTally& all, const std::function<Lie(double)>& lie_of) const;

  // These two fail unless the user has answered already.
  [[nodiscard]] Result<> refuse_negative_border(const ValueTally& all) const;
  [[nodiscard]] Result<> refuse_empty_map() const;

 private:
  [[nodiscard]] bool is_answered(double value) const;
  [[nodiscard]] bool is_under_an_open_rule(double value) const;
  [[nodiscard]] bool is_half_of_a_mask(double value, const ValueTally& all) const;
  [[nodiscard]] bool is_foreign(double value, const Standing& standing) const;
  [[nodiscard]] bool is_padding(double value, const Standing& standing, const Lie& lie) const;
  [[nodiscard]] std::string why_no_class(double value, const Standing& standing,
                                         const Lie& lie) const;
  [[nodiscard]] Result<> ask_about_padding(double value, const Standing& standing,
                                           const Lie& lie) const;
  [[nodiscard]] std::string name_of(double value) const;
  [[nodiscard]] Error question(std::string_view finding, std::string_view answer) const;

  const FillTerms& terms_;
  const MapInfo& map_;
};

}  // namespace patchcensus
