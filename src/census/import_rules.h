// Whether two imports gave a code to the same land.
//
//     10=1,20=2,*=1    Rules for one product contradict each other wherever they lead one value
//     10=1,20=2,*=2    to two classes, be it by a rule, by a star, or by leaving it as it is.
//
// Rules for two products say nothing about each other. A map does not record its product, so that
// is judged from the values that the rules name, and from those that the map still holds.
#pragma once

#include "grid/reclass.h"

namespace patchcensus {

// Single values, and the ends of ranges.
[[nodiscard]] std::set<double> values_named_in(const Reclass& rules);

// What a map's import did to the values of its source.
class ImportRules {
 public:
  // `classes` are those that the map holds now, or none if they are not known.
  explicit ImportRules(std::string_view rules, std::set<Code> classes = {});

  [[nodiscard]] const Reclass& rules() const { return rules_; }
  [[nodiscard]] const std::set<Code>& classes() const { return classes_; }
  [[nodiscard]] bool may_hold(Code code) const {
    return !is_class(code) || classes_.empty() || classes_.contains(code);
  }
  [[nodiscard]] double turned(double value) const {
    const auto code = rules_.target_of(value);
    return code ? *code : value;
  }
  [[nodiscard]] bool made(double value) const;
  [[nodiscard]] bool removed(double value) const { return turned(value) != value && !made(value); }
  [[nodiscard]] bool kept(Code code) const { return named(code) && turned(code) == code; }

  // By a rule without an open end.
  [[nodiscard]] bool named(Code code) const;

  // Whether the map holds a class that no rule has touched or made.
  [[nodiscard]] bool left(Code code) const {
    return is_class(code) && classes_.contains(code) && !rules_.target_of(code) && !made(code);
  }

 private:
  Reclass rules_;
  std::set<Code> made_;
  std::set<Code> classes_;
};

// What two imports made of one value of their sources.
struct Contradiction {
  double value = 0;
  Code one = 0;
  Code other = 0;
};

// One value stands for all that the same two rules cover. Those that a rule names come first.
[[nodiscard]] std::vector<Contradiction> contradictions(const ImportRules& ours,
                                                        const ImportRules& theirs);

// Without those that come of cutting one measurement at other thresholds, as 30..=1 and 40..=1 do.
[[nodiscard]] std::vector<Contradiction> contradictions_besides_thresholds(
    const ImportRules& ours, const ImportRules& theirs);

}  // namespace patchcensus
