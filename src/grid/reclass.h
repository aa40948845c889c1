// A regrouping of classes. It applies once: with 1=2 and 2=3, class 1 becomes 2 and not 3.
//
//     10=1        one class            20..40=2    a range, with both its ends
//     80=nodata   left out             0.2..<0.5=3 a range without its upper end
//     *=0         all other classes    30..=1      either end may be open
//     9=background  in no patch, but part of the landscape
//
// Without a rule for all others, a class that no rule names stays as it is. No-data and
// background always do.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/cells.h"

namespace patchcensus {

class Reclass {
 public:
  struct Range {
    double low = 0;
    double high = 0;
    bool excludes_high = false;
    Code to = 0;

    [[nodiscard]] bool holds(double value) const {
      return value >= low && (value < high || (value == high && !excludes_high));
    }
  };

  Reclass() = default;
  Reclass(std::initializer_list<std::pair<const Code, Code>> rules) : singles(rules) {}

  // `from` is the left side of a rule. It is refused if it overlaps another, and the error's
  // message then continues the sentence "The reclass ...".
  [[nodiscard]] Result<> add(std::string_view from, Code to);

  // Nothing if no rule covers the value.
  [[nodiscard]] std::optional<Code> target_of(double value) const;

  [[nodiscard]] bool empty() const {
    return singles.empty() && of_legend.empty() && ranges.empty() && !others;
  }

  // Whether it may be meant for fractions, or for more values than a map may have classes.
  [[nodiscard]] bool applies_on_reading() const {
    return !ranges.empty() || others || singles.size() > max_classes;
  }

  // The classes that other classes may become.
  [[nodiscard]] std::set<Code> merged_into() const;

  [[nodiscard]] bool makes_background() const;

  // For cells of 32-bit floats. The float that is written 0.7 is a little less than the double.
  [[nodiscard]] Reclass with_float_ends() const;

  // Each leads to a class, to no_data or to background_code. The first that covers a value holds.
  std::map<Code, Code> singles;
  std::map<Code, Code> of_legend;  // The codes that the job's legend calls no-data or background.
  std::vector<Range> ranges;       // Ascending.
  std::optional<Code> others;
};

[[nodiscard]] inline Code reclassed(const Reclass& reclass, Code code) {
  return !is_class(code) || reclass.empty() ? code : reclass.target_of(code).value_or(code);
}

// Reads "10=1,20..40=2,80=nodata". An error's message is as that of Reclass::add.
[[nodiscard]] Result<Reclass> parse_reclass(std::string_view text);

// As parse_reclass reads it, so without the rules of a legend.
[[nodiscard]] std::string to_string(const Reclass& reclass);

// The right side of a rule: a class, "nodata" or "background".
[[nodiscard]] std::optional<Code> parse_new_code(std::string_view text);

// Reads a whole number between min_code and max_code.
[[nodiscard]] std::optional<Code> parse_code(std::string_view text);

// One that means no-data already, or else one that no cell holds. If all 256 are in use, it frees
// one by joining two values that `reclass` is going to join anyway.
[[nodiscard]] Result<uint8_t> byte_for_no_data(Cells& cells, const Reclass& reclass);

}  // namespace patchcensus
