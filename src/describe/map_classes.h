// What is known of the meaning of one map's codes.
//
//     source   10 20 30      An import records its rules, and the values that its source held.
//     codes     1  2  2      A file, or an import without rules, is its own source.
#pragma once

#include <span>

#include "grid/map_info.h"
#include "grid/reclass.h"

namespace patchcensus {

struct MapClasses {
  Reclass rules;                       // Of its import.
  SourceValues source;                 // Before those rules.
  std::optional<std::set<Code>> held;  // The codes that it holds. Nothing if they are not known.
  Legend names;
  bool has_unseen_names = false;  // Whether it may also hold the other codes that it names.
  std::set<Code> left_out;        // Its legend's codes for no-data.
  std::set<Code> file_no_data;  // The values that its source called no-data, and no rule has made.
  bool is_no_data_stated = false;  // By the user, in place of the file's own.

  [[nodiscard]] double code_of(double value) const {
    const auto code = rules.target_of(value);
    return code ? *code : value;
  }
  [[nodiscard]] bool may_hold(Code code) const { return !held || held->contains(code); }

  // Without a record, the source may have held any value that leads to one of the map's codes.
  [[nodiscard]] bool source_may_hold(double value) const;

  // Of the codes that it may hold.
  [[nodiscard]] Legend names_in_use() const;
};

[[nodiscard]] MapClasses classes_of_map(const MapInfo& map, std::span<const Code> held);

// Single values, and the ends of ranges.
[[nodiscard]] std::set<double> values_named_in(const Reclass& rules);

// The marks, and then whole and broken values from each gap between them and from beyond them.
// So every value is treated like one of these by rules that name only marks.
[[nodiscard]] std::vector<double> values_around(const std::set<double>& marks);

// The values at which the map's rules or its record of the source change their answer.
[[nodiscard]] std::set<double> marks_of(const MapClasses& map);

[[nodiscard]] std::string text_of_code(double code);

}  // namespace patchcensus
