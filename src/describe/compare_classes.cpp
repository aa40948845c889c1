#include "describe/compare_classes.h"

#include <fmt/ranges.h>

#include "grid/known_legends.h"

namespace patchcensus {
namespace {

bool has_a_rule_for(Code code, const ClassTerms& terms) {
  return !terms.are_groups && terms.rules.singles.contains(code);
}

// Only a rule that keeps the code says so. Any other is an ordinary regrouping.
bool confirms(Code code, const ClassTerms& terms) {
  return has_a_rule_for(code, terms) && reclassed(terms.rules, code) == code;
}

// A class of `map` would seem to come or go, only because `other` cannot hold it.
void compare_no_data(const MapClasses& map, const MapClasses& other, const ClassTerms& terms,
                     std::vector<Difference>& found) {
  std::set<Code> missing = other.left_out;
  if (!map.is_no_data_stated || !other.is_no_data_stated)
    missing.insert(other.file_no_data.begin(), other.file_no_data.end());
  for (const Code code : missing) {
    if (!map.may_hold(code) || map.left_out.contains(code) || confirms(code, terms) ||
        (!map.held && map.file_no_data.contains(code)))
      continue;
    // The request may leave it out, or give it the code that this class has in the other map.
    const Code target = reclassed(terms.rules, code);
    if (!is_class(target) ||
        (has_a_rule_for(code, terms) && other.may_hold(target) && !map.may_hold(target)))
      continue;
    found.push_back(
        {Difference::of_no_data,
         {code},
         fmt::format("One map holds the class {0}, which is no-data in the other; leave it out of "
                     "both with --reclass {0}=nodata, or count it with --reclass {0}={0}.",
                     code)});
  }
}

bool is_named_alike(Code code, const MapClasses& one, const MapClasses& other,
                    const ClassTerms& terms) {
  const auto is_named = [&](const MapClasses& map) {
    return map.names.contains(code) && names_a_class(map.names.at(code).name);
  };
  return terms.legend.codes.contains(code) ||
         (is_named(one) && is_named(other) &&
          conflicts_between({*one.names.find(code)}, {*other.names.find(code)}).empty());
}

// The value itself if a map still holds it, and otherwise the lower class.
Code code_to_confirm(const SourceValue& each, const MapClasses& one, const MapClasses& other) {
  if (!one.rules.target_of(each.value)) return each.one;
  if (!other.rules.target_of(each.value)) return each.other;
  const auto [lower, higher] = std::minmax(each.one, each.other);
  return is_class(lower) ? lower : higher;
}

void compare_imports(const MapClasses& one, const MapClasses& other, const ClassTerms& terms,
                     std::vector<Difference>& found) {
  std::vector<std::pair<std::set<Code>, SourceValue>>
      open;  // The first value for each set of codes.
  std::set<std::set<Code>> seen;
  std::set<Code> to_confirm;
  bool needs_rules = false;
  // A value that a rule names makes the clearest message.
  std::set<double> named = values_named_in(one.rules);
  named.merge(values_named_in(other.rules));
  std::vector<SourceValue> values = values_of_sources(one, other);
  std::stable_partition(values.begin(), values.end(),
                        [&](const auto& each) { return named.contains(each.value); });
  for (const SourceValue& each : values) {
    const Code code = code_to_confirm(each, one, other);
    if (reclassed(terms.rules, each.one) == reclassed(terms.rules, each.other) ||
        confirms(code, terms))
      continue;
    std::set<Code> codes{each.one, each.other};
    codes.erase(no_data);
    if (!each.is_in_both) {
      const bool is_as_it_was =
          !one.rules.target_of(each.value) || !other.rules.target_of(each.value);
      if (is_as_it_was && has_a_rule_for(code, terms)) continue;  // The request says what it is.
      std::erase_if(codes, [&](Code own) { return is_named_alike(own, one, other, terms); });
    }
    if (codes.empty()) continue;
    if (seen.insert(codes).second) open.emplace_back(std::move(codes), each);
    to_confirm.insert(code);
    needs_rules |= each.is_in_both;
  }
  constexpr size_t most_rules_shown = 20;
  std::vector<std::string> rules;
  for (const Code code : to_confirm) {
    if (rules.size() < most_rules_shown) rules.push_back(fmt::format("{0}={0}", code));
  }
  for (const auto& [codes, each] : open) {
    const bool is_one_kept = !one.rules.target_of(each.value);
    const std::string what =
        is_one_kept || !other.rules.target_of(each.value)
            ? fmt::format("One map holds the class {}, which the other's import turned into {}",
                          each.value, text_of_code(is_one_kept ? each.other : each.one))
            : fmt::format("One map's import turned {} into {}, and the other's into {}", each.value,
                          text_of_code(each.one), text_of_code(each.other));
    found.push_back(
        {Difference::of_imports, codes,
         fmt::format("{}; import both with the same rules, or if their codes do mean the same, "
                     "{}confirm with --reclass {}.",
                     what, needs_rules ? "" : "name them with --legend or ",
                     fmt::join(rules, ","))});
  }
}

}  // namespace

std::vector<SourceValue> values_of_sources(const MapClasses& one, const MapClasses& other,
                                           std::set<double> marks) {
  marks.merge(marks_of(one));
  marks.merge(marks_of(other));
  std::vector<SourceValue> found;
  for (const double value : values_around(marks)) {
    const bool is_in_one = one.source_may_hold(value);
    const bool is_in_other = other.source_may_hold(value);
    if ((is_in_one || is_in_other) && (is_in_one || one.rules.target_of(value)) &&
        (is_in_other || other.rules.target_of(value))) {
      found.push_back({value, static_cast<Code>(one.code_of(value)),
                       static_cast<Code>(other.code_of(value)), is_in_one && is_in_other});
    }
  }
  return found;
}

std::vector<Difference> compare_names(const MapClasses& one, const MapClasses& other,
                                      const SettledNames& settled) {
  const Legend ours = one.names_in_use();
  const Legend theirs = other.names_in_use();
  std::vector<Difference> found;
  // A name that has moved has two codes, and each direction finds one of them.
  for (auto conflicts : {conflicts_between(ours, theirs), conflicts_between(theirs, ours)}) {
    settled.drop_from(conflicts);
    for (const auto& [code, phrase] : conflicts) {
      found.push_back(
          {Difference::of_names,
           {code},
           fmt::format("The maps name their classes differently, as {}; import each with a "
                       "--reclass or a --group that leads to the same codes, or if their codes do "
                       "mean the same, name them with --legend.",
                       phrase)});
    }
  }
  return found;
}

std::vector<Difference> compare_classes(const MapClasses& one, const MapClasses& other,
                                        const ClassTerms& terms) {
  std::vector<Difference> found = compare_names(one, other, terms.legend);
  compare_no_data(other, one, terms, found);
  compare_no_data(one, other, terms, found);
  compare_imports(one, other, terms, found);
  return found;
}

}  // namespace patchcensus
