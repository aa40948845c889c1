#include "census/same_codes.h"

#include "census/class_options.h"
#include "census/earlier_imports.h"
#include "census/edit_options.h"
#include "describe/given_codes.h"

namespace patchcensus {
namespace {

// Besides those that make rules, whose classes are known here.
constexpr std::array options_with_classes{"edits",    "to_class",   "forest",       "of_class",
                                          "contrast", "similarity", "patch_classes"};

MapClasses described(const CodedMap& map) {
  MapClasses classes = classes_of_map(map.info, map.classes);
  // A sample may lack a class, so all of a file's names count.
  if (!map.has_all_classes) classes.has_unseen_names = true;
  for (const std::string_view saved : {map.saved_legend, map.passed_over}) {
    if (!saved.empty()) add_legend(Json::parse(saved), map.passed_over.empty(), classes);
  }
  return classes;
}

bool may_name_any_class(const Job& job) {
  return std::ranges::any_of(options_with_classes,
                             [&](const char* option) { return job.request.contains(option); }) ||
         is_class(sieve_of(job).value_or(Sieve()).fill.value_or(no_data));
}

bool names_classes(const Job& job) {
  return job.request.contains("reclass") || job.request.contains("group") ||
         may_name_any_class(job);
}

// Cells are given their code before the groups are formed.
Result<> check_is_no_groups_number(std::string_view subject, Code code, const Job& job,
                                   const CodedMap& map) {
  const Reclass& rules = job.asked_reclass();
  const bool is_a_groups_number = code >= 1 && code <= std::ssize(job.group_names);
  if (!is_a_groups_number || reclassed(rules, code) == code ||
      reclassed(rules, code) != rules.others || rules.singles.contains(code) ||
      std::ranges::count(map.classes, code) > 0)
    return {};
  return fail(Problem::bad_input,
              "{2} takes one of the map's own codes, so {0} is not the group '{1}'; give a "
              "class of that group, or name {0} in the group that you mean.",
              code, job.group_names[code - 1], subject);
}

}  // namespace

CodedMap codes_of(const CellSource& map) {
  return {map.info(), map.info().sampled_classes, map.imported() != nullptr};
}

void add_legend(const Json& legend, bool is_taken, MapClasses& map) {
  for (const auto& [code, style] : legend_from(legend)) {
    if (!style.name.empty()) map.names[code] = style;
  }
  if (!is_taken) return;
  for (const auto& [code, to] : rules_of_legend(legend)) map.left_out.insert(code);
}

// A product's legend answers for all codes. Any other answers only for those that it names.
SettledNames names_settled_by(const CodeOptions& options) {
  if (!options.names_a_legend) return {};
  SettledNames settled{.are_all = options.job.request.value("legend", Json()).is_string()};
  for (const auto& [code, style] : options.job.legend) {
    if (!style.name.empty()) settled.codes.insert(code);
  }
  return settled;
}

ClassTerms class_terms_of(const CodeOptions& options) {
  ClassTerms terms{options.job.asked_reclass(), !options.job.request.contains("reclass"),
                   names_settled_by(options)};
  // A saved legend leaves its no-data out of both dates, though it is about one map.
  if (!options.names_a_legend) terms.rules.of_legend.clear();
  return terms;
}

Result<> check_codes_of_dates(const CodeOptions& options, const CodedMap& before,
                              const CodedMap& after) {
  const auto found = compare_classes(described(before), described(after), class_terms_of(options));
  if (found.empty()) return {};
  return fail(Problem::bad_input, "{}", found.front().sentence);
}

Result<> SeriesOfCodes::add(const CodeOptions& options, const CodedMap& map) {
  return names_classes(options.job) ? add(options, described(map)) : Result<>();
}

Result<> SeriesOfCodes::add(const CodeOptions& options, const MapClasses& map) {
  if (!names_classes(options.job)) return {};
  MapClasses ours{.names = map.names_in_use()};
  const auto has_the_same = [&](const MapClasses& earlier) {
    return std::ranges::equal(earlier.names, ours.names, [](const auto& a, const auto& b) {
      return a.first == b.first && a.second.name == b.second.name;
    });
  };
  if (std::ranges::any_of(names_, has_the_same)) return {};
  const Reclass& rules = options.job.asked_reclass();
  for (const MapClasses& earlier : names_) {
    for (const Difference& each : compare_names(earlier, ours, names_settled_by(options))) {
      const Code code = *each.codes.begin();
      if (may_name_any_class(options.job) || rules.target_of(code) ||
          rules.merged_into().contains(code))
        return fail(Problem::bad_input, "{}", each.sentence);
    }
  }
  names_.push_back(std::move(ours));
  return {};
}

Result<> check_codes_of_edits(const std::set<Code>& codes, const Reclass& rules,
                              const CodedMap& map) {
  if (codes.empty()) return {};
  return check_new_classes(codes, rules, classes_of_map(map.info, map.classes));
}

Result<> check_codes_of_edits(const std::set<Code>& codes, const Job& job, const CodedMap& map) {
  TRY(check_codes_of_edits(codes, job.reclass, map));
  for (const Code code : codes) TRY(check_is_no_groups_number("An edit", code, job, map));
  return {};
}

Result<> check_code_to_rank(const Job& job, const CodedMap& map) {
  if (!job.request.contains("to_class")) return {};
  const Code code = job.request["to_class"];
  TRY(check_codes_of_edits({code}, job.asked_reclass(), map));
  return check_is_no_groups_number("--to-class", code, job, map);
}

Result<> check_codes_of_mask(const Reclass& rule, const CodedMap& mask) {
  TRY(check_earlier_mask(rule, mask.info, mask.classes));
  return check_rule_of_mask(rule, classes_of_map(mask.info, mask.classes));
}

}  // namespace patchcensus
