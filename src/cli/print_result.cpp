#include "cli/print_result.h"

#include <fmt/ranges.h>
#include <cmath>
#include <set>

#include "base/csv.h"
#include "base/printable.h"
#include "census/class_rows.h"
#include "census/layers.h"
#include "cli/change_tables.h"
#include "cli/ranking_table.h"
#include "cli/result_tables.h"
#include "metrics/wording.h"

namespace patchcensus {
namespace {

constexpr std::string_view tidy_header = "layer,level,class,id,metric,value";

// landscapemetrics' tidy table. Each row ends in `more`.
std::string tidy_rows(const Json& result, const std::string& layer = "1",
                      const std::string& more = "") {
  std::string csv;
  const auto add = [&](const Json& subject, const char* level, const std::string& code) {
    for (const auto& [name, value] : subject.at("metrics").items()) {
      csv += fmt::format("{},{},{},NA,{},{}{}\n", layer, level, code, name,
                         value.is_null() ? "NA" : value.dump(), more);
    }
  };
  for (const Json& each : result.value("classes", Json::array()))
    add(each, "class", each.at("class").dump());
  add(result.at("landscape"), "landscape", "NA");
  return csv;
}

std::string value_text(const Json& value) {
  if (!value.is_number() && !value.is_null())
    return value.is_string() ? value.get<std::string>() : value.dump();
  if (value.is_null()) return "n/a";
  if (value.is_number_integer()) return with_commas(value, 0);
  const double size = std::abs(value.get<double>());
  if (size > 0 && size < 0.00005) return fmt::format("{:.1e}", value.get<double>());
  return with_commas(value, size < 10'000 ? 4 : 0);
}

std::string cell_text(const Json& metrics, const std::string& name) {
  return metrics.contains(name) ? value_text(metrics.at(name)) : "";
}

std::vector<const Metric*> shown_metrics(const Json& result) {
  const Json job = result.at("run").value("job", Json::object());
  const bool with_cores = job.contains("edge_depth");
  std::vector<std::string> usual{"ca", "pland", "np", "area_mn", "ed", "lpi"};
  if (with_cores) usual.insert(usual.end(), {"tca", "cpland", "ndca", "cai_am"});
  return select_metrics(job.value("metrics", usual), with_cores)
      .value_or(std::vector<const Metric*>());
}

Convention convention_of(const Json& result) {
  const Json named = result.value(Json::json_pointer("/run/job/convention"), Json());
  return named == "landscapemetrics" ? Convention::landscapemetrics : Convention::fragstats;
}

// Two columns of labels, and then one for each metric.
class MetricTable {
 public:
  MetricTable(const Json& result, const char* first_title, const char* second_title)
      : metrics_(shown_metrics(result)), rows_{{first_title, second_title}, {"", ""}} {
    for (const Metric* metric : metrics_) {
      const Wording words = wording_of(*metric, convention_of(result));
      rows_[0].push_back(words.title);
      rows_[1].push_back(metric->name + (words.unit.empty() ? "" : " (" + words.unit + ")"));
    }
  }

  void add(const std::string& first, const std::string& second, const Json& subject) {
    rows_.push_back({first, second});
    for (const Metric* metric : metrics_) {
      // The area of all classes together is that of the landscape.
      const bool is_total = metric->name == "ca" && !subject.contains("class");
      rows_.back().push_back(cell_text(subject.at("metrics"), is_total ? "ta" : metric->name));
    }
  }

  // Too many metrics for one line go into several tables, one below the other.
  [[nodiscard]] std::string text(std::string_view alignment) const {
    constexpr size_t label_columns = 2;
    constexpr size_t metrics_abreast = 6;
    std::string all;
    for (size_t first = label_columns; first < rows_[0].size(); first += metrics_abreast) {
      std::vector<TableRow> part;
      for (const TableRow& row : rows_) {
        part.push_back({row[0], row[1]});
        for (size_t i = first; i < std::min(first + metrics_abreast, row.size()); ++i) {
          part.back().push_back(row[i]);
        }
      }
      all += format_table(part, alignment) + '\n';
    }
    return all;
  }

 private:
  std::vector<const Metric*> metrics_;
  std::vector<TableRow> rows_;
};

std::string rule_and_time(const Json& run) {
  return fmt::format("{}-way, in {:.2f} s",
                     run.value("job", Json::object()).value("connectivity", 8),
                     run.value("seconds", 0.0));
}

std::string percentage(const Json& share) {
  if (share.is_null()) return "n/a";
  const double percent = 100 * share.get<double>();
  return percent > 0 && percent < 0.05 ? "<0.1%" : fmt::format("{:.1f}%", percent);
}

// Such as "Cells of 30 x 30 metres; no-data value 255; no mask".
std::string how_cells_were_read(const Json& run) {
  const Json& map = run.at("map");
  const auto side = [&](size_t i) {
    return fmt::format("{:g}", map.at("cell_size").at(i).is_null()
                                   ? NAN
                                   : map.at("cell_size").at(i).get<double>());
  };
  const std::vector<double> values = map.at("nodata");
  return fmt::format(
      "Cells of {} x {} {}{}; no-data value {}; {}", side(0), side(1),
      map.at("unit").is_null()
          ? "in an unknown unit"
          : map.at("unit").get<std::string>() +
                (map.contains("measured_by_row") ? "s on the map, measured on the ground" : "s"),
      map.contains("computed") ? ", as GDAL computed them" : "",
      values.empty() ? "none" : fmt::format("{}", fmt::join(values, " and ")),
      map.at("mask") ? "with a mask" : "no mask");
}

std::string as_table(const Json& result) {
  MetricTable table(result, "class", "");
  for (const Json& each : result.at("classes")) {
    table.add(each.at("class").dump(), each.value("name", ""), each);
  }
  table.add("all", "", result.at("landscape"));
  const double background = result.at("landscape").value("background_cells", 0.0);
  return fmt::format("{}{}; {} of cells left out\n{} cells{}, {}; digest {}\n", table.text("rl"),
                     how_cells_were_read(result.at("run")), percentage(result.at("left_out")),
                     with_commas(result.at("landscape").at("cells"), 0),
                     background > 0 ? " and " + with_commas(background, 0) + " of background" : "",
                     rule_and_time(result.at("run")), result.at("digest").get<std::string>());
}

// A region's own row is seldom the wanted one: it counts a road network as a patch. So each class
// has a row too. The table is laid out in memory, which limits its length.
std::string as_table_of_regions(const ResultDocument& result) {
  constexpr size_t most_regions = 10'000;
  MetricTable table(result.json, "region", "class");
  const ClassRows rows(result);
  std::set<Json> shares;
  for (size_t i = 0; i < result.regions.size(); ++i) {
    const std::string& entry = result.regions[i];
    const Json region = i < most_regions ? rows.region_from(entry) : parse_without_classes(entry);
    if (!region.at("left_out").is_null()) shares.insert(region.at("left_out"));
    if (i >= most_regions) continue;
    for (const Json& each : region.at("classes")) {
      if (each.at("metrics").empty()) continue;  // Only the landscape's were named.
      table.add(region.at("region"), each.at("class").dump(), each);
    }
    table.add(region.at("region"), "all", region.at("landscape"));
  }
  std::string text = table.text("lr");
  if (result.regions.size() > most_regions) {
    text += fmt::format("These are the first {} regions; --format csv or json has all.\n",
                        with_commas(most_regions, 0));
  }
  std::string left_out = percentage(shares.empty() ? Json() : *shares.begin());
  if (shares.size() > 1) left_out += " to " + percentage(*shares.rbegin());
  return fmt::format("{}{}; {} of a region's cells left out\n{} {}, {}\n", text,
                     how_cells_were_read(result.json.at("run")), left_out,
                     with_commas(static_cast<double>(result.regions.size()), 0),
                     result.regions.size() == 1 ? "region" : "regions",
                     rule_and_time(result.json.at("run")));
}

bool is_of_a_census(const Json& result) {
  return !result.contains(Json::json_pointer("/run/job/kind")) && !result.contains("region_table");
}

// For any other analysis: a row for each region's landscape.
std::string as_table_of_landscapes(const ResultDocument& result) {
  Json rows = Json::array();
  for (const std::string& entry : result.regions) {
    const Json region = Json::parse(entry);
    rows.push_back(Json{{"region", region.at("region")}});
    rows.back().update(region.at("landscape"));
  }
  return fmt::format("{}\nIn {:.2f} s\n",
                     format_table(tables_in({{"regions", rows}}, value_text).front(), "l"),
                     result.json.at("run").value("seconds", 0.0));
}

Result<> print_tidy_regions(const ResultDocument& result, const std::string& layer) {
  const ClassRows rows(result);
  for (const std::string& entry : result.regions) {
    const Json region = rows.region_from(entry);
    TRY(print_to_stdout(
        tidy_rows(region, layer, "," + csv_field(region.at("region").get<std::string>()))));
  }
  return {};
}

Result<> print_regions(const ResultDocument& result, const std::string& format) {
  if (format == "json") {
    TRY(print_to_stdout(to_text(result.json, result.regions)));
    return print_to_stdout("\n");
  }
  if (result.json.value(Json::json_pointer("/run/job/kind"), "") == "change") {
    return print_to_stdout(transitions_by_region(result, format == "csv"));
  }
  if (format == "table") {
    if (result.json.contains("baseline")) return print_to_stdout(ranking_table(result, value_text));
    return print_to_stdout(is_of_a_census(result.json) ? as_table_of_regions(result)
                                                       : as_table_of_landscapes(result));
  }
  TRY(print_to_stdout(fmt::format("{},region\n", tidy_header)));
  return print_tidy_regions(result, "1");
}

// Of any analysis but the census. CSV is the tidy table if there are metrics, or else the first.
std::string text_of_other_kind(const Json& result, const std::string& format) {
  std::string text;
  const bool is_change = result.contains("transitions");
  if (format == "table") {
    const auto tables =
        is_change ? tables_of_change(result, value_text) : tables_in(result, value_text);
    for (const auto& rows : tables) text += format_table(rows, "") + '\n';
    return text + fmt::format("In {:.2f} s\n", result.at("run").value("seconds", 0.0));
  }
  if (result.contains("landscape")) return fmt::format("{}\n{}", tidy_header, tidy_rows(result));
  const Json shown = is_change ? Json{{"transitions", result.at("transitions")}} : result;
  const auto tables = tables_in(shown, [](const Json& value) {
    return value.is_null()     ? "NA"
           : value.is_string() ? csv_field(value.get<std::string>())
                               : value.dump();
  });
  for (size_t i = 0; !tables.empty() && i < tables[0].size(); ++i) {
    text += fmt::format("{}\n", fmt::join(tables[0][i], ","));
  }
  return text;
}

Result<> print_rows_of_layer(const NamedResult& layer, bool with_header) {
  const ResultDocument& result = layer.result;
  const std::string name = csv_field(layer.name);
  if (!result.regions.empty() || result.json.contains("landscape")) {
    if (with_header)
      TRY(print_to_stdout(
          fmt::format("{}{}\n", tidy_header, result.regions.empty() ? "" : ",region")));
    return result.regions.empty() ? print_to_stdout(tidy_rows(result.json, name))
                                  : print_tidy_regions(result, name);
  }
  Json named = result.json;
  for (Json& table : named) {
    const auto add_name = [&](Json& row) {
      Json whole{{"layer", layer.name}};
      whole.update(row);
      row = std::move(whole);
    };
    if (table.is_object()) add_name(table);
    if (table.is_array() && !table.empty() && table[0].is_object())
      std::ranges::for_each(table, add_name);
  }
  const std::string text = text_of_other_kind(named, "csv");
  return print_to_stdout(with_header ? text : text.substr(text.find('\n') + 1));
}

// A sentence that is true of every map is said once.
std::vector<std::string> warnings_of_layers(const std::vector<NamedResult>& layers) {
  std::vector<std::pair<std::string, std::vector<std::string>>> names_by_sentence;
  for (const auto& [name, result] : layers) {
    for (const std::string& sentence : warnings_of(result)) {
      auto known = std::ranges::find_if(names_by_sentence,
                                        [&](const auto& each) { return each.first == sentence; });
      if (known == names_by_sentence.end()) known = names_by_sentence.insert(known, {sentence, {}});
      known->second.push_back(name);
    }
  }
  std::vector<std::string> sentences;
  sentences.reserve(names_by_sentence.size());
  for (const auto& [sentence, names] : names_by_sentence) {
    sentences.push_back(names.size() == layers.size()
                            ? sentence
                            : fmt::format("In {}: {}", fmt::join(names, ", "), sentence));
  }
  return sentences;
}

Result<> print_layers(const ResultDocument& result, const std::string& format) {
  const std::vector<NamedResult> layers = layers_of(result);
  print_warnings(warnings_of_layers(layers));
  if (format == "json") return print_to_stdout(to_text(result.json, result.regions) + '\n');
  for (const NamedResult& layer : layers) {
    const bool is_first = &layer == layers.data();
    if (format == "csv") {
      TRY(print_rows_of_layer(layer, is_first));
      continue;
    }
    TRY(print_to_stdout(fmt::format("{}{}\n", is_first ? "" : "\n", printable(layer.name))));
    const Json& json = layer.result.json;
    TRY(!layer.result.regions.empty()
            ? print_regions(layer.result, format)
            : print_to_stdout(is_of_a_census(json) ? as_table(json)
                                                   : text_of_other_kind(json, format)));
  }
  return {};
}

}  // namespace

void add_format_option(CLI::App& command, std::string& format) {
  format = "table";
  command.add_option("--format", format, "json and csv hold every metric; the table shows six")
      ->type_name("table|json|csv")
      ->check(CLI::IsMember({"table", "json", "csv"}).description(""));
}

Result<> print_result(const ResultDocument& result, const std::string& format) {
  const Json& json = result.json;
  if (json.contains("layers")) return print_layers(result, format);
  print_warnings(warnings_of(result));
  if (!result.regions.empty()) return print_regions(result, format);
  if (format == "json") return print_to_stdout(json.dump(1) + '\n');
  if (!is_of_a_census(json)) return print_to_stdout(text_of_other_kind(json, format));
  if (format == "csv") return print_to_stdout(fmt::format("{}\n{}", tidy_header, tidy_rows(json)));
  TRY(print_to_stdout(as_table(json)));
  if (const Json fitting = json.at("run").value("legends_that_fit", Json::array());
      !fitting.empty()) {
    std::fflush(stdout);
    fmt::print(
        stderr,
        "These classes fit a known product. If the map is one, name them with --legend {}.\n",
        printable(fmt::to_string(fmt::join(fitting.get<std::vector<std::string>>(), " or "))));
  }
  return {};
}

}  // namespace patchcensus
