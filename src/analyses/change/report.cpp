#include "analyses/change/report.h"

#include "census/absent_classes.h"
#include "census/class_rows.h"
#include "census/report.h"

namespace patchcensus {
namespace {

Json class_or_null(Code code) {
  return code == no_data ? Json() : Json(code);
}

// The censuses and the matrix come from separate readings of the maps, and by separate code.
bool agrees_with(const Json& census, Date date, const Transitions& transitions,
                 const Rect& bounds) {
  std::map<Code, uint64_t> counted;
  uint64_t cells = 0;
  for (const auto& [pair, amount] : transitions.amounts) {
    counted[date == before ? pair.first : pair.second] += amount.cells;
    cells += amount.cells;
  }
  counted.erase(no_data);
  std::map<Code, uint64_t> labeled;
  for (const Json& each : census.at("classes")) labeled[each.at("class")] = each.at("cells");
  return cells == bounds.cell_count() && counted == labeled;
}

// Each class's entry in both censuses. Where it has no cells, its amounts are 0 and the rest null.
std::map<Code, ByDate<Json>> classes_of(const ByDate<Json>& censuses, const Inputs& inputs) {
  const Job& job = inputs.job;
  const Json absent =
      absent_class(select_metrics(job.metrics, job.edge_depth > 0).value(), inputs.map->info());
  std::map<Code, ByDate<Json>> classes;
  for (const Date date : both_dates) {
    for (const Json& each : censuses[date].at("classes")) {
      classes.try_emplace(each.at("class"), ByDate<Json>{absent, absent}).first->second[date] =
          each;
    }
  }
  return classes;
}

Json difference_of(const Json& from, const Json& to) {
  if (from.is_null() || to.is_null()) return nullptr;
  if (from.is_number_integer()) return to.get<int64_t>() - from.get<int64_t>();
  return to.get<double>() - from.get<double>();
}

void add_differences(Code code, const ByDate<Json>& subject, Json& rows) {
  for (const auto& [name, from] : subject[before].at("metrics").items()) {
    const Json& to = subject[after].at("metrics").at(name);
    rows.push_back({{"class", class_or_null(code)},
                    {"metric", name},
                    {"before", from},
                    {"after", to},
                    {"difference", difference_of(from, to)}});
  }
}

Json legend_entry(Code code, const ByDate<Json>& subject) {
  Json entry{{"class", code}};
  for (const char* key : {"name", "colour"}) {
    entry[key] = subject[before].value(key, subject[after].value(key, Json()));
  }
  return entry;
}

// A sentence about only one of the maps says which.
Result<std::vector<std::string>> warnings_from(const ByDate<Json>& censuses, const Inputs& inputs) {
  Json added_later;
  add_warnings_and_run(added_later, inputs.job, inputs.map->info());
  const auto has = [](const Json& document, const std::string& sentence) {
    return std::ranges::count(document.at("warnings"), Json(sentence)) > 0;
  };
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  auto sentences = warnings_about_classes(inputs.job, inputs.map->info(), absent, nullptr);
  for (const Date date : both_dates) {
    for (std::string each : censuses[date].at("warnings")) {
      if (has(added_later, each)) continue;
      if (!has(censuses[1 - date], each))
        each = fmt::format("The map {}: {}", date_names[date], each);
      if (std::ranges::count(sentences, each) == 0) sentences.push_back(std::move(each));
    }
  }
  return sentences;
}

}  // namespace

Json rows_of(const Transitions& transitions, const MapInfo& map) {
  Json rows = Json::array();
  for (const auto& [pair, amount] : transitions.amounts) {
    rows.push_back({{"from", class_or_null(pair.first)},
                    {"to", class_or_null(pair.second)},
                    {"cells", amount.cells},
                    {"area_ha", hectares(map.cell, amount.size)}});
  }
  return rows;
}

Result<Json> report_change(const Inputs& inputs, const ByDate<Json>& censuses,
                           const Transitions& transitions) {
  for (const Date date : both_dates) {
    if (agrees_with(censuses[date], date, transitions, inputs.frame().bounds)) continue;
    return fail(Problem::failed,
                "The transitions do not add up to the classes of the map {}; leave the maps "
                "unchanged while the job runs.",
                date_names[date]);
  }
  Json differences = Json::array();
  Json legend = Json::array();
  for (const auto& [code, subject] : classes_of(censuses, inputs)) {
    add_differences(code, subject, differences);
    legend.push_back(legend_entry(code, subject));
  }
  add_differences(no_data, {censuses[before].at("landscape"), censuses[after].at("landscape")},
                  differences);
  TRY_ASSIGN(const auto warnings, warnings_from(censuses, inputs));
  return Json{
      {"transitions", rows_of(transitions, inputs.map->info())},
      {"differences", std::move(differences)},
      {"legend", std::move(legend)},
      {"digests",
       {{"before", censuses[before].at("digest")}, {"after", censuses[after].at("digest")}}},
      {"warnings", warnings}};
}

}  // namespace patchcensus
