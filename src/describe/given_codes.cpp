#include "describe/given_codes.h"

#include "base/some_of.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

// By a rule without an open end.
bool is_listed(Code code, const Reclass& rules) {
  return rules.singles.contains(code) || std::ranges::any_of(rules.ranges, [&](const auto& range) {
           return range.holds(code) && std::isfinite(range.high - range.low);
         });
}

bool keeps(const Reclass& rule, double value) {
  return rule.target_of(value) != no_data;
}

// Whether the import numbers its classes from 0 or 1, as groups do, and the rule names only those
// numbers. One that the import's rules also name as a value may mean either.
bool names_only_numbers(const Reclass& rule, const Reclass& import) {
  std::set<Code> made = import.merged_into();
  made.erase(no_data);
  if (made.empty() || *made.begin() < 0 || *made.rbegin() > std::ssize(made)) return false;
  const std::set<double> of_source = values_named_in(import);
  return std::ranges::all_of(values_named_in(rule), [&](double end) {
    return std::ranges::binary_search(made, end) && !of_source.contains(end);
  });
}

// A value of the source whose cells the ranges would keep there but not here, or the reverse.
std::optional<double> value_read_two_ways(const Reclass& rule, const MapClasses& mask) {
  const std::set<double> ends = values_named_in(rule);
  std::set<double> marks = marks_of(mask);
  marks.insert(ends.begin(), ends.end());
  const auto is_in_a_range = [&](double value) {
    return std::ranges::any_of(rule.ranges, [&](const auto& range) { return range.holds(value); });
  };
  bool keeps_any_of_source = false;
  std::optional<double> found;
  for (const double value : values_around(marks)) {
    const double code = mask.code_of(value);
    // An end that is no code of the map is meant as a value of the source, held or not.
    const bool is_meant = ends.contains(value) && is_in_a_range(value) && code != value &&
                          !std::ranges::binary_search(*mask.held, value) &&
                          !std::ranges::binary_search(mask.left_out, value);
    keeps_any_of_source |= is_meant;
    if (!mask.source_may_hold(value) || (code == no_data && !is_meant)) continue;
    keeps_any_of_source |= is_in_a_range(value);
    if (!found && is_in_a_range(value) != (code != no_data && is_in_a_range(code))) found = value;
  }
  return keeps_any_of_source ? found : std::nullopt;
}

}  // namespace

Result<> check_new_classes(const std::set<Code>& codes, const Reclass& rules,
                           const MapClasses& map) {
  const std::set<Code> made = map.rules.merged_into();
  for (const Code code : codes) {
    if (!is_class(code) || made.contains(code)) continue;
    const Code now = reclassed(map.rules, code);
    const bool is_named_so = map.names.contains(code) && names_no_data(map.names.at(code).name);
    if ((now == no_data && is_listed(code, map.rules)) || is_named_so ||
        map.file_no_data.contains(code) || map.left_out.contains(code)) {
      return fail(Problem::bad_input,
                  "The map cannot hold the class {}, which is its no-data value; choose another "
                  "class, or write nodata.",
                  code);
    }
    if (now == code || map.may_hold(code)) continue;
    if (is_listed(code, map.rules)) {
      return fail(
          Problem::bad_input,
          "The map's import turned the class {0} into {1}; write {1}, or choose another code "
          "for a new class.",
          code, now);
    }
    // A rule with an open end leaves no code for a new class, so the user must say that it is one.
    if (rules.singles.contains(code)) continue;
    return fail(
        Problem::bad_input,
        "The map's import turned any {0} into {1}; write {1}, or for a new class, name it in "
        "a rule, as in --reclass {0}={0}.",
        code, text_of_code(now));
  }
  return {};
}

Result<> check_rule_of_mask(const Reclass& rule, const MapClasses& mask) {
  const std::set<double> named = values_named_in(rule);
  for (const Code code : mask.file_no_data) {
    if (!named.contains(code) || !keeps(rule, code)) continue;
    return fail(
        Problem::bad_input,
        "The mask's rule names {0}, but that is its no-data value, and such cells are never "
        "kept; leave {0} out of the rule, or make it a value with: gdal_translate -a_nodata "
        "none INPUT fixed.vrt",
        code);
  }
  // An import that keeps one group and leaves out the rest has made the choice itself.
  const bool is_one_group = mask.rules.others == no_data && mask.held->size() == 1;
  if (is_one_group && rule.others != no_data && !is_listed(0, mask.rules)) return {};
  if (names_only_numbers(rule, mask.rules)) return {};
  std::optional<double> gone = value_read_two_ways(rule, mask);
  const std::set<Code> made = mask.rules.merged_into();
  for (const auto& [code, to] : rule.singles) {
    const Code now = reclassed(mask.rules, code);
    if (!gone && now != code && !made.contains(code) && !mask.left_out.contains(code) &&
        (to != no_data || now != no_data))
      gone = code;
  }
  if (!gone) return {};
  return fail(
      Problem::bad_input,
      "The mask's rule is about the value {}, which the mask's import turned into {}; after "
      "the colon, name the classes to keep one by one, among those that it has now: {}.",
      *gone, text_of_code(mask.code_of(*gone)),
      some_of(std::vector(mask.held->begin(), mask.held->end())));
}

}  // namespace patchcensus
