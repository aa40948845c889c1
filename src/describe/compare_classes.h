// Whether a code stands for the same land in two maps. Every command and every client asks here.
//
// It does, unless the maps' names conflict, one map holds a code that is no-data in the other, or
// their imports lead a value that either source held to two codes.
//
//     10=1,*=2 of a source with 10 20     Both held 20, and gave it two codes. Only a rule such as
//     20=1,*=2 of a source with 10 20     1=1 in the request makes those one class.
//
//     10=1,*=2 of a source with 10 20     These may be two products, or one with other rules. So
//     41=1,*=2 of a source with 41 82     it is also enough that both maps name 1 and 2 alike.
//
// An import says nothing about a value that its source lacked and its rules do not cover.
#pragma once

#include "describe/map_classes.h"
#include "grid/class_names.h"

namespace patchcensus {

// What a request does to the maps' codes, and so says about them.
struct ClassTerms {
  Reclass rules;            // Its reclass, or its groups.
  bool are_groups = false;  // Their numbers confirm nothing.
  SettledNames legend;      // The codes that its legend names.
};

struct Difference {
  enum Kind : uint8_t { of_names, of_no_data, of_imports };

  Kind kind = of_names;
  std::set<Code> codes;  // The maps' own, before the request's rules.
  std::string sentence;  // It says what differs, and what settles it.
};

// All that the request has not settled, by kind.
[[nodiscard]] std::vector<Difference> compare_classes(const MapClasses& one,
                                                      const MapClasses& other,
                                                      const ClassTerms& terms);

// Only those of names.
[[nodiscard]] std::vector<Difference> compare_names(const MapClasses& one, const MapClasses& other,
                                                    const SettledNames& settled);

// What two imports made of one value.
struct SourceValue {
  double value = 0;
  Code one = 0;
  Code other = 0;
  bool is_in_both = false;  // Sources.
};

// One stands for all values that the same rules cover, and that no further mark divides.
[[nodiscard]] std::vector<SourceValue> values_of_sources(const MapClasses& one,
                                                         const MapClasses& other,
                                                         std::set<double> marks = {});

}  // namespace patchcensus
