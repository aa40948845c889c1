#include "census/same_codes.h"

#include "base/some_of.h"
#include "census/class_options.h"
#include "census/earlier_imports.h"
#include "census/edit_options.h"
#include "census/import_rules.h"
#include "grid/known_legends.h"
#include "packed/packed_map.h"

namespace patchcensus {
namespace {

// Besides those that make rules, whose classes are known here.
constexpr std::array options_with_classes{"edits",    "to_class",   "forest",       "of_class",
                                          "contrast", "similarity", "patch_classes"};

bool has(const auto& values, Code code) {
  return std::ranges::count(values, code) > 0;
}

std::string text_of(double code) {
  return code == no_data ? "nodata" : fmt::format("{}", code);
}

Json saved_legend_of(const CodedMap& map) {
  return map.saved_legend.empty() ? Json::object() : Json::parse(map.saved_legend);
}

// Of the codes that the map may hold.
Legend names_in(const CodedMap& map) {
  Legend names = map.info.legend;
  const Json saved = map.passed_over.empty() ? saved_legend_of(map) : Json::parse(map.passed_over);
  for (const auto& [code, style] : legend_from(saved)) {
    if (!style.name.empty()) names[code] = style;
  }
  std::erase_if(names, [&](const auto& each) {
    return map.has_all_classes && !has(map.classes, each.first);
  });
  return names;
}

bool names_a_product(const CodeOptions& options) {
  return options.names_a_legend && options.job.request.value("legend", Json()).is_string();
}

Result<> check_names(const CodeOptions& options, std::map<Code, std::string> conflicts) {
  names_settled_by(options).drop_from(conflicts);
  if (conflicts.empty()) return {};
  return fail(Problem::bad_input,
              "The maps name their classes differently, as {}; import each with a --reclass or a "
              "--group that leads to the same codes, or if their codes do mean the same, name them "
              "with --legend.",
              conflicts.begin()->second);
}

bool has_a_rule_for(Code code, const Job& job) {
  return job.request.contains("reclass") && job.asked_reclass().singles.contains(code);
}

// Only a rule that keeps the code says so. Any other is an ordinary regrouping.
bool confirms(Code code, const Job& job) {
  return has_a_rule_for(code, job) && reclassed(job.asked_reclass(), code) == code;
}

// Whether a rule gives the class the code that it has in the other map.
bool translates(Code code, const CodedMap& map, const CodedMap& other, const Job& job) {
  const Code target = reclassed(job.asked_reclass(), code);
  return has_a_rule_for(code, job) && has(other.classes, target) && !has(map.classes, target);
}

// A class of `map` would seem to come or go, only because `other` cannot hold it.
Result<> check_classes_of(const CodedMap& map, const CodedMap& other, const Job& job) {
  const Reclass& asked = job.asked_reclass();
  const ImportRules ours(map.info.recoding.rules);
  const ImportRules theirs(other.info.recoding.rules);
  const bool are_both_stated = map.info.nodata.is_stated && other.info.nodata.is_stated;
  const auto of_our_legend = rules_of_legend(saved_legend_of(map));
  const auto of_their_legend = rules_of_legend(saved_legend_of(other));
  for (const Code code : map.classes) {
    if (!is_class(code) || of_our_legend.contains(code) || confirms(code, job) ||
        translates(code, map, other, job))
      continue;
    const bool is_left_out = of_their_legend.contains(code) && !has_a_rule_for(code, job);
    const bool is_their_no_data =
        has(other.info.recoding.left_out, code) ||
        (has(other.info.nodata.values, code) && !are_both_stated && !theirs.made(code));
    if (is_left_out || (is_their_no_data && is_class(reclassed(asked, code)))) {
      return fail(
          Problem::bad_input,
          "One map holds the class {0}, which is no-data in the other; leave it out of both "
          "with --reclass {0}=nodata, or count it with --reclass {0}={0}.",
          code);
    }
    const Code now = reclassed(theirs.rules(), code);
    if (reclassed(asked, now) == reclassed(asked, code) ||
        ((ours.made(code) || ours.kept(code)) && theirs.made(code)))
      continue;
    // A correction has added it to one of two maps that were imported alike.
    if (map.info.recoding.rules == other.info.recoding.rules) continue;
    return fail(
        Problem::bad_input,
        "One map holds the class {0}, which the other's import turned into {1}; import both "
        "with the same rules, or if their codes do mean the same, confirm with --reclass {0}={0}.",
        code, text_of(now));
  }
  return {};
}

// The value itself if a map still holds it, and otherwise the lower class.
Code code_to_confirm(const Contradiction& each, const ImportRules& ours,
                     const ImportRules& theirs) {
  if (!ours.rules().target_of(each.value)) return each.one;
  if (!theirs.rules().target_of(each.value)) return each.other;
  const auto [lower, higher] = std::minmax(each.one, each.other);
  return is_class(lower) ? lower : higher;
}

bool is_settled(const Contradiction& each, Code to_confirm, const Job& job) {
  const Reclass& asked = job.asked_reclass();
  return reclassed(asked, each.one) == reclassed(asked, each.other) || confirms(to_confirm, job);
}

ImportRules import_of(const CodedMap& map) {
  return ImportRules(map.info.recoding.rules, {map.classes.begin(), map.classes.end()});
}

Result<> check_rules_of_imports(const CodedMap& before, const CodedMap& after, const Job& job) {
  if (before.info.recoding.rules == after.info.recoding.rules) return {};
  const ImportRules ours = import_of(before);
  const ImportRules theirs = import_of(after);
  for (const Contradiction& each : contradictions(ours, theirs)) {
    const Code code = code_to_confirm(each, ours, theirs);
    // check_classes_of has judged these, and it knows more ways to settle them.
    const bool is_held = code == each.value && (ours.left(code) || theirs.left(code));
    if (is_held || is_settled(each, code, job)) continue;
    return fail(
        Problem::bad_input,
        "One map's import turned {0} into {1}, and the other's into {2}; import both with "
        "the same rules, or if their codes do mean the same, confirm with --reclass {3}={3}.",
        each.value, text_of(each.one), text_of(each.other), code);
  }
  return {};
}

// Cells are given their code before the groups are formed.
Result<> check_is_no_groups_number(std::string_view subject, Code code, const Job& job,
                                   const CodedMap& map) {
  const Reclass& rules = job.asked_reclass();
  const bool is_a_groups_number = code >= 1 && code <= std::ssize(job.group_names);
  if (!is_a_groups_number || reclassed(rules, code) == code ||
      reclassed(rules, code) != rules.others || rules.singles.contains(code) ||
      has(map.classes, code))
    return {};
  return fail(Problem::bad_input,
              "{2} takes one of the map's own codes, so {0} is not the group '{1}'; give a "
              "class of that group, or name {0} in the group that you mean.",
              code, job.group_names[code - 1], subject);
}

Result<> check_no_data_of_mask(const Reclass& rule, const MapInfo& mask,
                               const ImportRules& import) {
  const std::set<double> named = values_named_in(rule);
  for (const double value : mask.nodata.values) {
    if (std::isnan(value) || !named.contains(value) || rule.target_of(value) == no_data ||
        import.made(value))
      continue;
    return fail(
        Problem::bad_input,
        "The mask's rule names {0}, but that is its no-data value, and such cells are never "
        "kept; leave {0} out of the rule, or make it a value with: gdal_translate -a_nodata "
        "none INPUT fixed.vrt",
        value);
  }
  return {};
}

}  // namespace

// A product's legend answers for all codes. Any other answers only for those that it names.
SettledNames names_settled_by(const CodeOptions& options) {
  SettledNames settled{.are_all = names_a_product(options)};
  for (const auto& [code, style] : options.job.legend) {
    if (options.names_a_legend && !style.name.empty()) settled.codes.insert(code);
  }
  return settled;
}

CodedMap codes_of(const CellSource& map) {
  const PackedMap* const packed = map.imported();
  return {map.info(), packed != nullptr ? packed->manifest().classes : map.info().sampled_classes,
          packed != nullptr};
}

std::vector<Code> classes_found_in(const CellSource& map) {
  const PackedMap* const packed = map.imported();
  return packed != nullptr ? packed->manifest().classes : map.classes_met();
}

Result<> check_codes_of_dates(const CodeOptions& options, const CodedMap& before,
                              const CodedMap& after) {
  if (!names_a_product(options))
    TRY(check_names(options, conflicts_between(names_in(before), names_in(after))));
  TRY(check_classes_of(after, before, options.job));
  TRY(check_classes_of(before, after, options.job));
  return check_rules_of_imports(before, after, options.job);
}

Result<> SeriesOfCodes::add(const CodeOptions& options, const CodedMap& map) {
  const auto is_given = [&](const char* option) { return options.job.request.contains(option); };
  const bool may_name_any =
      std::ranges::any_of(options_with_classes, is_given) ||
      is_class(sieve_of(options.job).value_or(Sieve()).fill.value_or(no_data));
  if (names_a_product(options) || !(may_name_any || is_given("reclass") || is_given("group")))
    return {};
  Legend names = names_in(map);
  const auto has_the_same = [&](const Legend& earlier) {
    return std::ranges::equal(earlier, names, [](const auto& a, const auto& b) {
      return a.first == b.first && a.second.name == b.second.name;
    });
  };
  if (std::ranges::any_of(names_, has_the_same)) return {};
  const Reclass& rules = options.job.asked_reclass();
  const std::set<Code> targets = rules.merged_into();
  for (const Legend& earlier : names_) {
    auto conflicts = conflicts_between(earlier, names);
    if (conflicts.empty()) continue;
    if (!may_name_any) {
      conflicts.merge(conflicts_between(names, earlier));  // A name that has moved has two codes.
      std::erase_if(conflicts, [&](const auto& each) {
        return !rules.target_of(each.first) && !targets.contains(each.first);
      });
    }
    TRY(check_names(options, std::move(conflicts)));
  }
  names_.push_back(std::move(names));
  return {};
}

Result<std::set<Code>> unlike_classes(const ClassesByRules& imports, const Json& request) {
  Json of_classes = Json::object();
  for (const char* option : {"reclass", "group"}) {
    if (request.contains(option)) of_classes[option] = request[option];
  }
  TRY_ASSIGN(const Job job, job_from_json(of_classes));
  std::vector<ImportRules> earlier;
  std::set<Code> codes;
  for (const auto& [rules, classes] : imports) {
    ImportRules ours(rules, classes);
    for (const ImportRules& theirs : earlier) {
      for (const Contradiction& each : contradictions_besides_thresholds(ours, theirs)) {
        if (is_settled(each, code_to_confirm(each, ours, theirs), job)) continue;
        codes.insert(reclassed(job.asked_reclass(), each.one));
        codes.insert(reclassed(job.asked_reclass(), each.other));
      }
    }
    earlier.push_back(std::move(ours));
  }
  std::erase_if(codes, [](Code code) { return !is_class(code); });
  return codes;
}

Result<> check_codes_of_edits(const std::set<Code>& codes, const Reclass& rules,
                              const CodedMap& map) {
  if (codes.empty()) return {};
  const MapInfo& info = map.info;
  const ImportRules import(info.recoding.rules);
  for (const Code code : codes) {
    if (!is_class(code) || import.made(code)) continue;
    const Code now = reclassed(import.rules(), code);
    const bool is_named_so = info.legend.contains(code) && names_no_data(info.legend.at(code).name);
    if ((now == no_data && import.named(code)) || is_named_so || has(info.nodata.values, code) ||
        has(info.recoding.left_out, code)) {
      return fail(Problem::bad_input,
                  "The map cannot hold the class {}, which is its no-data value; choose another "
                  "class, or write nodata.",
                  code);
    }
    if (now == code || has(map.classes, code)) continue;
    if (import.named(code)) {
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
        code, text_of(now));
  }
  return {};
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
  const ImportRules import(mask.info.recoding.rules);
  TRY(check_no_data_of_mask(rule, mask.info, import));
  TRY(check_earlier_mask(rule, mask.info, mask.classes));
  const auto keeps = [&](double value) {
    return value != no_data && rule.target_of(value) != no_data;
  };
  // An import that keeps one group and leaves out the rest has made the choice itself.
  const bool is_one_group =
      import.rules().others == no_data && std::ranges::count_if(mask.classes, is_class) == 1;
  if (is_one_group && rule.others != no_data && !import.named(0)) return {};
  std::set<double> meant = values_named_in(rule);
  // A range that ends at the import's own codes is about those, whatever else lies within it.
  // But an end that is one of the import's thresholds too may mean either.
  const std::set<double> thresholds = values_named_in(import.rules());
  const bool is_in_new_codes = !meant.empty() && std::ranges::all_of(meant, [&](double end) {
    return import.made(end) && !thresholds.contains(end);
  });
  std::erase_if(meant,
                [&](double value) { return !keeps(value) && import.turned(value) == no_data; });
  for (const double value : thresholds) {
    const bool is_lost =
        keeps(value) && import.turned(value) != no_data && !keeps(import.turned(value));
    if (is_lost && rule.others == no_data && !is_in_new_codes) meant.insert(value);
  }
  const auto gone =
      std::ranges::find_if(meant, [&](double value) { return import.removed(value); });
  if (gone == meant.end()) return {};
  return fail(
      Problem::bad_input,
      "The mask's rule is about the value {}, which the mask's import turned into {}; after "
      "the colon, name the classes to keep among those that it has now: {}.",
      *gone, text_of(import.turned(*gone)),
      some_of(std::vector(mask.classes.begin(), mask.classes.end())));
}

}  // namespace patchcensus
