#include "census/report.h"

#include "base/valid_text.h"

#include <fmt/compile.h>
#include <cmath>
#include <utility>

#include "census/absent_classes.h"
#include "census/class_rows.h"
#include "census/class_styles.h"
#include "census/measured.h"
#include "census/measured_map.h"
#include "census/region_job.h"
#include "census/unlike_classes.h"
#include "grid/computed_cells.h"

namespace patchcensus {
namespace {

// With more regions than this, each has its metrics but no histogram and no largest patches.
constexpr size_t most_regions_in_detail = 100;

constexpr std::string_view classes_opening = R"(,"classes":[)";

using Text = fmt::basic_memory_buffer<char, 32'768>;

[[gnu::always_inline]] inline void append(std::string_view more, Text& text) {
  const size_t end = text.size();
  text.resize(end + more.size());
  std::ranges::copy(more, text.data() + end);
}

// For a few keys and up to four numbers, which are written without checking for room.
void append_short(Text& text, const auto& format, auto... numbers) {
  constexpr size_t most_bytes = 256;
  static_assert(sizeof...(numbers) <= 4 && (std::is_arithmetic_v<decltype(numbers)> && ...));
  text.reserve(text.size() + most_bytes);
  text.resize(fmt::format_to(text.end(), format, numbers...) - text.data());
}

std::string in_quotes(const std::string& text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  return std::ranges::all_of(text, is_plain) ? '"' + text + '"' : on_one_line(text);
}

// The fewest digits that read back as `value`, and never in the form of an integer.
void append_real(double value, Text& text) {
  if (!std::isfinite(value)) return append("null", text);
  // From 1e16 on, the shortest form has an exponent.
  if (std::abs(value) < 1e16 && value == static_cast<double>(static_cast<int64_t>(value))) {
    if (std::signbit(value)) append("-", text);
    return append_short(text, FMT_COMPILE("{}.0"), static_cast<int64_t>(std::abs(value)));
  }
  append_short(text, FMT_COMPILE("{}"), value);
}

void append_metrics(const Subject& subject, const Landscape& land,
                    const std::vector<const Metric*>& metrics, Text& text) {
  std::string_view opening = "\"";
  for (const Metric* metric : metrics) {
    if (!metric->applies_to(subject)) continue;
    append(std::exchange(opening, ",\""), text);
    append(metric->name, text);
    append("\":", text);
    const auto value = metric->value(subject, land);
    if (!value) {
      append("null", text);
    } else if (metric->is_count) {
      append_short(text, FMT_COMPILE("{}"), static_cast<uint64_t>(*value));
    } else {
      append_real(*value, text);
    }
  }
}

void append_histogram(const ClassTotals& totals, Text& text) {
  append(R"(,"histogram":[)", text);
  for (size_t i = 0; i < totals.histogram.size(); ++i) {
    if (i > 0) append(",", text);
    append_short(text, FMT_COMPILE(R"({{"min_cells":{},"max_cells":{},"patches":{},"cells":{}}})"),
                 uint64_t{1} << i, (uint64_t{2} << i) - 1, totals.histogram[i].patches,
                 totals.histogram[i].cells);
  }
  append("]", text);
}

void append_largest(const ClassTotals& totals, const Job& job, const MapInfo& map, Text& text) {
  const auto member = [&](std::string_view opening, double value) {
    append(opening, text);
    append_real(value, text);
  };
  const auto hectares = [&](Uint128 size) {
    return map.cell.gives_areas() ? area_ha(map.cell, size) : undefined;
  };
  append(R"(,"largest_patches":[)", text);
  for (size_t i = 0; i < totals.largest.size(); ++i) {
    const Patch& patch = totals.largest[i];
    const auto [x, y] = map.centre_of(col_of(patch.first), row_of(patch.first));
    if (i > 0) append(",", text);
    append_short(text, FMT_COMPILE(R"({{"class":{},"row":{},"col":{})"), patch.code,
                 row_of(patch.first), col_of(patch.first));
    member(R"(,"x":)", x);
    member(R"(,"y":)", y);
    append_short(text, FMT_COMPILE(R"(,"cells":{},"faces":{})"), patch.area_cells,
                 patch.perimeter_faces);
    member(R"(,"area_ha":)", hectares(patch.size()));
    member(R"(,"perimeter_m":)",
           map.cell.gives_lengths() ? perimeter_m(map.cell, patch) : undefined);
    if (job.edge_depth > 0) {
      member(R"(,"core_ha":)", hectares(patch.core_size));
      append_short(text, FMT_COMPILE(R"(,"cores":{})"), patch.cores);
    }
    append("}", text);
  }
  append("]", text);
}

struct Layout {
  const Job& job;
  const MapInfo& map;
  const Legend& styles;
  const std::vector<const Metric*>& metrics;
  bool in_detail = true;
};

void append_member(std::string_view key, std::string_view value, Text& text) {
  fmt::format_to(fmt::appender(text), FMT_COMPILE(",\"{}\":{}"), key, value);
}

void describe(const Subject& subject, const Landscape& land, const Layout& layout, Text& text) {
  append("{", text);
  if (subject.code) {
    append_short(text, FMT_COMPILE("\"class\":{}"), *subject.code);
    const auto entry = layout.styles.find(*subject.code);
    const ClassStyle* style = entry == layout.styles.end() ? nullptr : &entry->second;
    if (style && !style->name.empty()) append_member("name", in_quotes(style->name), text);
    if (style && !style->colour.empty()) append_member("colour", in_quotes(style->colour), text);
    append(",", text);
  }
  const ClassTotals& totals = subject.totals;
  append_short(text, FMT_COMPILE(R"("patches":{},"cells":{},"faces":{},"largest":{},"metrics":{{)"),
               totals.patches, totals.cells, totals.faces,
               totals.largest.empty() ? 0 : totals.largest.front().area_cells);
  append_metrics(subject, land, layout.metrics, text);
  append("}", text);
  if (!subject.code) append_member("background_cells", fmt::to_string(land.background_cells), text);
  if (layout.in_detail) {
    append_histogram(totals, text);
    append_largest(totals, layout.job, layout.map, text);
  }
  append("}", text);
}

// The formula divides by the share of the other classes, and supposes that only they break a class
// up. The value is kept, since FRAGSTATS and landscapemetrics define it so.
std::vector<std::string> warnings_about_clumpy(const Landscape& land, const Layout& layout) {
  const auto clumpy = std::ranges::find(layout.metrics, "clumpy", &Metric::name);
  if (clumpy == layout.metrics.end()) return {};
  for (const Subject& each : land.classes) {
    if (land.share_of_cells(each) < 0.5 || (*clumpy)->value(each, land).value_or(0) >= -1) continue;
    return {fmt::format(
        "The clumpy of class {} is below -1, outside its usual range, because the class has most "
        "of the cells and is broken up by no-data or by the border; use ai or pladj for it.",
        each.code.value_or(0))};
  }
  return {};
}

// A map that cannot be measured has a warning of its own.
std::vector<std::string> warnings_about_nulls(const Landscape& land) {
  std::vector<std::string> sentences;
  for (const auto& [measure, totals] : land.whole.measured) {
    const MeasureKind& kind = all_measures()[measure];
    if (totals.nulls == 0 || !kind.is_defined_on(land.size_metrics.cell())) {
      continue;
    }
    sentences.push_back(
        fmt::format("The statistics of {} leave out {} of the patches, which have none because {}.",
                    kind.name, totals.nulls, kind.why_null));
  }
  return sentences;
}

// A JSON object that begins with `opening`. It is written as text, since for thousands of regions
// a tree of values would cost more than their census. Its warnings go to `document`, if there is
// one.
std::string landscape_text(std::string_view opening, const Totals& totals, uint64_t cells,
                           const Layout& layout, Json* document = nullptr) {
  const Landscape land(totals, layout.job.size_metrics(layout.map), layout.job.metric_options);
  Text text;
  fmt::format_to(fmt::appender(text), R"({}"digest":"{:016x}","left_out":)", opening,
                 totals.digest);
  if (cells == 0) {
    append("null", text);
  } else {
    append_real(share_left_out(totals, cells), text);
  }
  append(R"(,"landscape":)", text);
  describe(land.whole, land, layout, text);
  std::vector<std::string> warnings = warnings_about_clumpy(land, layout);
  std::ranges::move(warnings_about_nulls(land), std::back_inserter(warnings));
  if (document != nullptr) {
    add_warnings(warnings, *document);
  } else if (!warnings.empty()) {
    append_member("warnings", on_one_line(warnings), text);
  }
  append(classes_opening, text);
  for (const Subject& each : land.classes) {
    if (&each != land.classes.data()) append(",", text);
    describe(each, land, layout, text);
  }
  append("]}", text);
  return fmt::to_string(text);
}

// An object that outgrows its room copies its members, with all that they hold.
Json object_with_room() {
  Json::object_t members;
  members.reserve(8);
  return members;
}

}  // namespace

void add_warnings(const std::vector<std::string>& sentences, Json& document) {
  for (const std::string& each : sentences) document["warnings"].push_back(valid_text(each));
}

void add_warnings_and_run(Json& json, const Job& job, const MapInfo& map) {
  if (!json.contains("warnings")) json["warnings"] = Json::array();
  std::vector<std::string> of_map = map.warnings;
  // Maps that 0.3 imported may have this warning.
  std::erase_if(of_map, [&](const std::string& each) {
    return each.find("class 0 looks like the fill") != each.npos &&
           !is_class(reclassed(job.asked_reclass(), 0));
  });
  std::erase(of_map, note_on_computed_cells);
  add_warnings(of_map, json);
  if (auto sizes = warning_about_sizes(job, map); !sizes.empty()) add_warnings({sizes}, json);
  add_warnings(job.warnings, json);
  add_warnings(job.measures.warnings, json);
  Json read = how_cells_were_read(map);
  read["transform"] = map.transform;
  if (!map.recoding.rules.empty()) read["import_rules"] = valid_text(map.recoding.rules);
  read["crs"] = valid_text(map.crs_wkt);
  Json& run = json["run"] = object_with_room();
  run["job"] = as_run(job);
  run["map"] = std::move(read);
  describe_classes(map, map.sampled_classes, run);
}

Json report(const Totals& totals, const Job& job, const MapInfo& map,
            const std::set<Code>& absent) {
  const auto [numbers, rest] = report_in_halves(totals, job, map, absent);
  Json document = Json::parse(numbers);
  document.update(rest);
  return document;
}

ReportInHalves report_in_halves(const Totals& totals, const Job& job, const MapInfo& map,
                                const std::set<Code>& absent) {
  Json document;
  std::string numbers = landscape_text(
      "{", totals, job.window.value_or(map.rect()).cell_count(),
      {job, map, styles_of(job, map), select_metrics(job.metrics, job.edge_depth > 0).value()},
      &document);
  add_warnings_and_run(document, job, map);
  add_warnings(warnings_about_classes(job, map, absent, &totals), document);
  std::set<Code> codes;
  for (const auto& [code, of_class] : totals.classes) codes.insert(code);
  if (const auto fitting = legends_to_suggest(job, map, codes); !fitting.empty()) {
    document["run"]["legends_that_fit"] = fitting;
  }
  return {std::move(numbers), std::move(document)};
}

RegionReporter::RegionReporter(Job job, const MapInfo& map, size_t regions)
    : job_(std::move(job)), map_(map), in_detail_(regions <= most_regions_in_detail) {
  styles_ = styles_of(job_, map);
  const auto names = metrics_for_regions(job_, regions);
  metrics_ = select_metrics(names, job_.edge_depth > 0).value();
  reports_shapes_ = !std::ranges::all_of(metrics_, [](const Metric* metric) {
    return std::ranges::count(few_metrics, metric->name) > 0;
  });
  has_fewer_metrics_ = names != job_.metrics;
}

std::string RegionReporter::entry(const std::string& name, const Totals& totals,
                                  uint64_t cells) const {
  return landscape_text(fmt::format(R"({{"region":{},)", in_quotes(name)), totals, cells,
                        {job_, map_, styles_, metrics_, in_detail_});
}

// A grid's open squares are most of what its tasks send, and much of their totals is never shown.
void RegionReporter::drop_unreported(Totals& totals) const {
  if (in_detail_) return;
  for (auto& [code, of_class] : totals.classes) {
    of_class.histogram.clear();
    of_class.largest.resize(std::min<size_t>(of_class.largest.size(), 1));
    if (reports_shapes_) continue;
    for (const PatchMetric metric : {para, shape, frac})
      of_class.spreads[metric] = {.least = 0, .most = 0};
    of_class.ln_area = of_class.ln_perimeter = 0;
    of_class.faces_by_root_area = of_class.ln_perimeter_squares = of_class.ln_products = {};
  }
}

Json RegionReporter::rest() const {
  Json document;
  add_warnings_and_run(document, job_, map_);
  document["run"]["absent_class"] = absent_class(metrics_, map_);
  if (has_fewer_metrics_) {
    document["warnings"].push_back(
        "With so many regions only a few metrics are reported; name others with --metrics.");
  }
  if (job_.grid) document["run"]["grid"] = describe_grid(job_, map_);
  return document;
}

std::vector<std::string> warnings_of(const ResultDocument& result) {
  constexpr size_t most_regions_named = 10;
  auto sentences = result.json.value("warnings", std::vector<std::string>());
  size_t regions = 0;
  for (const std::string_view entry : result.regions) {
    const std::string_view head = entry.substr(0, entry.find(classes_opening));
    if (head.find(R"(,"warnings":[)") == head.npos || ++regions > most_regions_named) continue;
    const Json region = parse_without_classes(entry);
    for (const Json& each : region.at("warnings")) {
      sentences.push_back(
          fmt::format("Region '{}': {}", region.value("region", ""), each.get<std::string>()));
    }
  }
  if (regions > most_regions_named) {
    sentences.push_back(fmt::format("{} more regions have warnings, which --format json shows.",
                                    regions - most_regions_named));
  }
  return sentences;
}

// No name can hold the opening of the classes, as its quotes would be escaped.
Json parse_without_classes(std::string_view entry) {
  const size_t end = entry.find(classes_opening);
  return end == entry.npos ? Json::parse(entry)
                           : Json::parse(fmt::format("{}}}", entry.substr(0, end)));
}

}  // namespace patchcensus
