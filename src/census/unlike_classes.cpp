#include "census/unlike_classes.h"

#include "base/text.h"
#include "base/valid_text.h"
#include "census/class_options.h"
#include "census/edit_options.h"
#include "census/same_codes.h"
#include "describe/pair_classes.h"

namespace patchcensus {
namespace {

Json member_of(const Json& run, const char* object, const char* name, const Json& otherwise = {}) {
  const auto found = run.find(object);
  return found == run.end() || found->is_null() ? otherwise : found->value(name, otherwise);
}

// It throws if a member has the wrong type.
Result<MapClasses> classes_in_run(const Json& run) {
  MapClasses map{.left_out = member_of(run, "scheme", "left_out", Json::array()),
                 .file_no_data = member_of(run, "scheme", "nodata", Json::array()),
                 .is_no_data_stated = member_of(run, "scheme", "nodata_is_stated", false)};
  if (const std::string rules = member_of(run, "map", "import_rules", ""); !rules.empty()) {
    const auto parsed = parse_reclass(rules);
    if (!parsed) return fail(Problem::bad_input, "An import's reclass {}.", parsed.error().message);
    map.rules = *parsed;
  }
  for (const Code code : map.left_out) map.rules.of_legend[code] = no_data;
  if (const Json held = member_of(run, "held", "classes"); !held.is_null())
    map.held = held.get<std::set<Code>>();
  const Json range = member_of(run, "held", "source_range");
  const std::set<double> values =
      range.is_null() ? member_of(run, "held", "source_values", Json::array()) : range;
  map.source = {{values.begin(), values.end()}, !range.is_null() && !values.empty()};
  const Json names = member_of(run, "scheme", "names", Json::object());
  for (const auto& [code, name] : names.items())
    map.names[parse_code(code).value_or(no_data)].name = name.get<std::string>();
  return map;
}

// Only the options that bear on classes, so that the result of any analysis has such a job.
Result<Job> job_about_classes(const Json& run, bool with_legend) {
  const Json asked = run.value("job", Json::object());
  Json request = Json::object();
  for (const char* option : {"reclass", "group", "mmu", "mmu_fill"}) {
    if (asked.contains(option)) request[option] = asked[option];
  }
  if (with_legend && asked.contains("legend")) request["legend"] = asked["legend"];
  TRY_ASSIGN(Job job, job_from_json(request));
  for (const auto& [option, value] : asked.items()) {
    if (option != "legend" && !request.contains(option)) job.request[option] = value;
  }
  return job;
}

// Maps of one scheme cannot differ from each other, and so are compared with the rest together.
void add_to_scheme(const MapClasses& map, MapClasses& all) {
  if (map.held && all.held) all.held->insert(map.held->begin(), map.held->end());
  if (!map.held) all.held.reset();
  std::vector<double> values;
  if (!map.source.values.empty() && !all.source.values.empty())
    std::ranges::set_union(map.source.values, all.source.values, std::back_inserter(values));
  const bool is_range = !values.empty() && (map.source.is_range || all.source.is_range);
  all.source = {std::move(values), is_range};
}

Result<Verdict> verdict_on(std::span<const Json> runs, size_t most_schemes) {
  // A legend that only some of the runs have was saved with their maps.
  const Json legend = member_of(runs.front(), "job", "legend");
  const bool is_shared = std::ranges::all_of(
      runs, [&](const Json& run) { return member_of(run, "job", "legend") == legend; });
  TRY_ASSIGN(const Job job, job_about_classes(runs.front(), is_shared));
  const ClassTerms terms = class_terms_of({job});
  std::map<std::string, MapClasses> by_scheme;
  SeriesOfCodes series;
  Verdict verdict;
  for (const Json& run : runs) {
    TRY_ASSIGN(MapClasses map, classes_in_run(run));
    const Json saved =
        is_shared ? run.value("saved_legend", Json()) : member_of(run, "job", "legend");
    if (!saved.is_null()) {
      if (!legend_of_classes().check(saved))
        return fail(Problem::bad_input, "A legend is malformed.");
      add_legend(saved, !is_shared, map);
    }
    if (const Result<> added = series.add({job}, map); !added && verdict.refusal.empty())
      verdict.refusal = added.error().message;
    const Json key{run.value("scheme", Json()), member_of(run, "map", "import_rules"), saved};
    add_to_scheme(map, by_scheme.try_emplace(key.dump(), map).first->second);
    if (by_scheme.size() > most_schemes) {
      return fail(Problem::bad_input,
                  "The maps have over {} different legends or rules; compare fewer at a time.",
                  most_schemes);
    }
  }
  const auto compare = [&](const MapClasses& one, const MapClasses& other) {
    for (const Difference& each : compare_classes(one, other, terms)) {
      for (const Code own : each.codes) {
        const Code code = reclassed(terms.rules, own);
        if (!is_class(code) || verdict.unlike.contains(code)) continue;
        verdict.unlike[code] =
            fmt::format("The class {} may be different land in two maps. {}", code, each.sentence);
      }
    }
  };
  for (auto ours = by_scheme.begin(); ours != by_scheme.end(); ++ours) {
    for (auto theirs = std::next(ours); theirs != by_scheme.end(); ++theirs)
      compare(ours->second, theirs->second);
  }
  return verdict;
}

Result<CountedMap> counted_map(const Json& run, const Json& classes) {
  TRY_ASSIGN(const Job job, job_about_classes(run, /*with_legend=*/true));
  CountedMap counted{.terms = class_terms_of({job})};
  TRY_ASSIGN(counted.map, classes_in_run(run));
  if (job.request.contains("legend")) add_legend(job.request["legend"], false, counted.map);
  if (classes.size() > max_classes) return too_many_classes();
  for (const Json& each : classes)
    counted.classes[each.at("class").get<Code>()].name = each.value("name", "");
  for (const std::string& name : job.group_names) counted.groups.insert(in_lower_case(name));
  return counted;
}

}  // namespace

Result<Json> pair_runs(std::span<const Json, 2> runs, const Json& pair) {
  TRY_ASSIGN(CountedMap one, counted_map(runs[0], pair.at("classes").at(0)));
  TRY_ASSIGN(CountedMap other, counted_map(runs[1], pair.at("classes").at(1)));
  // A legend that only one job has names only its own map.
  if (member_of(runs[0], "job", "legend") != member_of(runs[1], "job", "legend"))
    one.terms.legend = other.terms.legend = {};
  const bool is_one_map = pair.value("is_one_map", false);
  const std::optional<bool> is_one_scheme = share_a_scheme(one.map, other.map);
  Kinship maps = is_one_map ? Kinship::one_map : Kinship::none;
  if (!is_one_map && is_one_scheme.value_or(pair.value("is_one_scheme", false)))
    maps = Kinship::one_scheme;
  const Pairing pairing = pair_classes(one, other, maps);
  return Json{{"pairs", pairing.partners},
              {"comparable", pairing.comparable},
              {"is_scheme_unknown", !is_one_map && !is_one_scheme}};
}

void describe_classes(const MapInfo& map, std::span<const Code> held, Json& run) {
  const MapClasses classes = classes_of_map(map, held);
  const std::set<Code> made = classes.rules.merged_into();
  Json scheme = Json::object();
  for (const auto& [code, style] : classes.names) {
    const bool matters =
        classes.names.size() <= max_classes + 1 || classes.may_hold(code) || made.contains(code);
    if (matters && !style.name.empty())
      scheme["names"][std::to_string(code)] = valid_text(style.name);
  }
  if (!classes.left_out.empty()) scheme["left_out"] = classes.left_out;
  if (!classes.file_no_data.empty()) scheme["nodata"] = classes.file_no_data;
  if (classes.is_no_data_stated) scheme["nodata_is_stated"] = true;
  run.erase("held");
  run.erase("scheme");
  if (!scheme.empty()) run["scheme"] = std::move(scheme);
  Json& holds = run["held"] = {{"classes", *classes.held}};
  const auto& [values, is_range] = classes.source;
  if (is_range) holds["source_range"] = values;
  if (!is_range && !values.empty())
    holds["source_values"] = std::vector<Code>(values.begin(), values.end());
}

std::vector<Json> runs_of_maps(const Json& run) {
  if (!run.contains("maps")) return {run};
  Json usual = run;
  for (const char* of_all : {"maps", "unlike_classes", "why_unlike"}) usual.erase(of_all);
  std::vector<Json> runs;
  for (const Json& map : run.at("maps")) {
    Json& own = runs.emplace_back(usual);
    for (const auto& [key, value] : map.items()) {
      if (key == "name" || key == "version") continue;
      value.is_null() ? void(own.erase(key)) : void(own[key] = value);
    }
  }
  return runs;
}

Json Verdict::members() const {
  Json json = Json::object();
  for (const auto& [code, sentence] : unlike) json["unlike_classes"].push_back(code);
  for (const auto& [code, sentence] : unlike) json["why_unlike"].push_back(sentence);
  return json;
}

Result<Verdict> compare_runs(std::span<const Json> runs, size_t most_schemes) {
  if (runs.size() < 2) return Verdict();
  try {
    return verdict_on(runs, most_schemes);
  } catch (const Json::exception&) {
    return fail(Problem::bad_input, "A result's run is malformed; send it as it came.");
  }
}

}  // namespace patchcensus
