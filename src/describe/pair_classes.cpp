#include "describe/pair_classes.h"

#include "base/text.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

std::string name_in(const Legend& names, Code code) {
  return names.contains(code) ? in_lower_case(names.at(code).name) : "";
}

// For each class of `one`, the classes that its values have in `other`.
using Destinations = std::map<Code, std::set<Code>>;

Destinations destinations(const CountedMap& one, const CountedMap& other) {
  std::set<double> marks = values_named_in(one.terms.rules);
  marks.merge(values_named_in(other.terms.rules));
  Destinations found;
  for (const SourceValue& each : values_of_sources(one.map, other.map, std::move(marks))) {
    if (!each.is_in_both) continue;
    found[reclassed(one.terms.rules, each.one)].insert(reclassed(other.terms.rules, each.other));
  }
  return found;
}

bool leads_only_to(const Destinations& all, Code from, Code to) {
  return !all.contains(from) || all.at(from) == std::set{to};
}

}  // namespace

std::optional<bool> share_a_scheme(const MapClasses& one, const MapClasses& other) {
  if (!one.held || !other.held) return std::nullopt;
  std::vector<Code> shared;
  std::ranges::set_intersection(*one.held, *other.held, std::back_inserter(shared));
  const auto differs = [&](Code code) {
    return name_in(one.names, code) != name_in(other.names, code);
  };
  if (shared.empty() || std::ranges::any_of(shared, differs) ||
      !compare_names(one, other, {}).empty())
    return false;
  if (std::ranges::any_of(shared, [&](Code code) { return !name_in(one.names, code).empty(); }))
    return true;
  // Without names, only the numbers can show that these are two products.
  const auto ours = legends_that_fit(*one.held);
  const auto theirs = legends_that_fit(*other.held);
  return ours.empty() || theirs.empty() || std::ranges::find_first_of(ours, theirs) != ours.end();
}

Pairing pair_classes(const CountedMap& one, const CountedMap& other, Kinship maps) {
  const bool has_one_reclass = to_string(one.terms.rules) == to_string(other.terms.rules);
  const Destinations forward = destinations(one, other);
  const Destinations back = destinations(other, one);
  std::set<Code> unlike;
  if (has_one_reclass && maps != Kinship::one_map) {
    for (const Difference& each : compare_classes(one.map, other.map, one.terms)) {
      for (const Code code : each.codes) unlike.insert(reclassed(one.terms.rules, code));
    }
  }
  const auto has_the_same_values = [&](Code ours, Code theirs) {
    return leads_only_to(forward, ours, theirs) && leads_only_to(back, theirs, ours);
  };
  // Two legends may leave out different codes, although the rules are the same.
  const auto is_alike = [&](Code code) {
    return has_one_reclass && !unlike.contains(code) &&
           (one.terms.rules.of_legend == other.terms.rules.of_legend ||
            has_the_same_values(code, code));
  };
  const auto are_one = [&](Code ours, Code theirs) {
    if (maps == Kinship::one_map)
      return forward.contains(ours) && has_the_same_values(ours, theirs);
    const std::string name = name_in(one.classes, ours);
    const std::string their_name = name_in(other.classes, theirs);
    if (name.empty() || their_name.empty())
      return ours == theirs && maps == Kinship::one_scheme && is_alike(ours);
    if (name != their_name) return false;
    if (has_one_reclass && ours == theirs) return is_alike(ours);
    const bool are_the_rests = ours == one.terms.rules.others && theirs == other.terms.rules.others;
    return has_the_same_values(ours, theirs) && (!are_the_rests || one.groups == other.groups);
  };
  Pairing pairing;
  std::set<Code> taken;
  for (const bool needs_one_code : {true, false}) {
    for (const auto& [ours, style] : one.classes) {
      for (const auto& [theirs, their_style] : other.classes) {
        if ((ours == theirs) != needs_one_code || pairing.partners.contains(ours) ||
            taken.contains(theirs) || !are_one(ours, theirs))
          continue;
        pairing.partners[ours] = theirs;
        taken.insert(theirs);
      }
    }
  }
  for (const Legend* classes : {&one.classes, &other.classes}) {
    for (const auto& [code, style] : *classes) {
      if (maps != Kinship::none && is_alike(code)) pairing.comparable.insert(code);
    }
  }
  return pairing;
}

}  // namespace patchcensus
