// How one value stands among a map's others. With where it lies (fill_sample.h), that tells fill.
//
//     1 2 3 . . . . . . . . . . . 15      15 stands apart
//     1 . 3 . . . 7 . . 10 . . . .15      and here it does not
#pragma once

#include "grid/known_legends.h"
#include "grid/value_tally.h"

namespace patchcensus {

// A map of amounts, such as tree cover, has at least this many values.
inline constexpr size_t least_amounts = 30;

// Whether it is the end of a type of cells, as 255 and -32768 are, or all nines. Writers choose
// such a value because it is out of the way, whatever the other values are.
[[nodiscard]] bool is_round_limit(double value);

[[nodiscard]] std::optional<Code> as_code(double value);

class Standing {
 public:
  Standing(double value, const ValueTally& all);

  // Ascending, and without those that may be a second fill.
  [[nodiscard]] const std::vector<double>& others() const { return others_; }
  [[nodiscard]] bool is_among_amounts() const { return others_.size() >= least_amounts; }

  // How far it lies below or above all others. 0 if it lies between them.
  [[nodiscard]] double gap() const;
  [[nodiscard]] double span_of_others() const;

  // The chance of so wide a gap, if it had been drawn as the others were.
  [[nodiscard]] double chance() const;

  // 0, a round limit, or a negative value that is no ordinary amount.
  [[nodiscard]] bool is_marker() const;

  [[nodiscard]] bool leaves_a_gap() const;  // As 3 does after 0 and 1.
  [[nodiscard]] bool is_apart() const;      // The gap is unlikely, and no product explains it.
  [[nodiscard]] bool is_far() const;        // It is also wide beside the span of the others.

  // A few numbers above the others, as a sea is whose coast lacks a class or two. But not 9, or the
  // top of a few bits such as 3 or 7, which writers choose for fill.
  [[nodiscard]] bool goes_on_counting() const;

  // The gap is 100 or more, and wide beside that span, however few the others are. Of a product's
  // own classes, only one as round as 200 can be so.
  [[nodiscard]] bool is_remote() const;

  // Whether a known product has this value and all the others.
  [[nodiscard]] bool is_class_of_a_product() const;

  // Likewise, and it is that product's sea.
  [[nodiscard]] bool is_sea() const;

  // If neither, the likeliest one that has all the others, or null.
  [[nodiscard]] const KnownLegend* product_that_lacks_it() const;

 private:
  [[nodiscard]] std::vector<const KnownLegend*> products_of_others() const;

  double value_;
  std::vector<double> others_;
};

}  // namespace patchcensus
