// A map of a metric in a moving window. focal.h has the idea.
#include <bit>

#include "analyses/focal/focal.h"
#include "analyses/moving_window.h"
#include "analyses/tile_pass.h"
#include "census/fit_to_map.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

// A circle takes time in proportion to its radius: at this one, about 5 microseconds for a cell.
constexpr int64_t max_radius_cells = 250;

struct FocalMetric {
  const char* name;
  Counts counts;
  double least = 0;  // The usual range of its values, for the style. Zeros if it has none.
  double most = 0;
};

using enum Counts;
constexpr FocalMetric focal_metrics[] = {
    {"ca", cells},
    {"ta", cells},
    {"pland", cells, 0, 100},
    {"pr", cells, 0, 10},
    {"prd", cells},
    {"rpr", cells, 0, 100},
    {"shdi", cells, 0, 2.5},
    {"shei", cells, 0, 1},
    {"sidi", cells, 0, 1},
    {"siei", cells, 0, 1},
    {"msidi", cells, 0, 2.5},
    {"msiei", cells, 0, 1},
    {"te", edges},
    {"ed", edges},
    {"lsi", edges},
    {"nlsi", edges, 0, 1},
    {"pladj", edges, 0, 100},
    {"ai", edges, 0, 100},
    {"clumpy", edges, -1, 1},
    {"cwed", pairs_of_classes},
    {"teci", pairs_of_classes, 0, 100},
    {"iji", pairs_of_classes, 0, 100},
    {"contag", pairs_of_classes, 0, 100},
    {"ent", pairs_of_classes, 0, 4},
    {"joinent", pairs_of_classes, 0, 6},
    {"condent", pairs_of_classes, 0, 2},
    {"mutinf", pairs_of_classes, 0, 2},
    {"relmutinf", pairs_of_classes, 0, 1},
};

OptionType focal_metric_names() {
  std::vector<Json> choices;
  for (const FocalMetric& each : focal_metrics) choices.emplace_back(each.name);
  OptionType type = one_of(choices);
  type.placeholder = "NAME";
  return type;
}

const Option metric{.name = "metric",
                    .type = focal_metric_names(),
                    .help = "The metric to map, such as pland, shdi or ed. It cannot need patches.",
                    .is_required = true};
const Option of_class{.name = "of_class",
                      .type = whole_number(min_code, max_code),
                      .help = "The class whose metric it is. Without one, it is the landscape's.",
                      .other_flag = "--class"};
const Option side = side_option(/*is_required=*/false);
const Option radius{.name = "radius",
                    .type = distance(),
                    .help = "The radius of a round moving window, in cells or with a unit: 500m."};

const FocalMetric& metric_of(const Job& job) {
  return *std::ranges::find(focal_metrics, job.get<std::string>(metric), &FocalMetric::name);
}

std::string style_of_focal(const Job& job, const MapInfo& /*map*/) {
  const FocalMetric& asked = metric_of(job);
  return asked.most > asked.least ? style_of_range(asked.least, asked.most) : "";
}

const Option focal{.name = "focal",
                   .type = flag(),
                   .help = "The map of the metric.",
                   .fallback = true,
                   .output = OutputKind::raster,
                   .style = style_of_focal};

Result<> check_metric(const FocalQuestion& asked, const Job& job, const MapInfo& map) {
  const std::string& name = asked.metric->name;
  if (!asked.metric->applies_to({.code = asked.code})) {
    return asked.code ? fail(Problem::bad_input,
                             "{} is a metric of the landscape; leave out --class.", name)
                      : fail(Problem::bad_input,
                             "{} is a metric of a class; name one with --class.", name);
  }
  if (asked.metric->needs_metres && !map.cell.gives_metres()) {
    return fail(Problem::bad_input,
                "This map's cells cannot be measured in metres, which {} needs; give it a CRS.",
                name);
  }
  if (name == "rpr" && !job.metric_options.max_classes) {
    return fail(Problem::bad_input,
                "rpr needs the number of possible classes; give --max-classes.");
  }
  if ((name == "cwed" || name == "teci") && job.metric_options.contrast.empty()) {
    return fail(Problem::bad_input, "{} needs the classes' contrasts; give --contrast.", name);
  }
  return {};
}

// If the radius has to be rounded, the job gets a warning.
Result<FocalQuestion> question_of(Job& job, const MapInfo& map) {
  if (job.has(side) == job.has(radius)) {
    return fail(Problem::bad_input,
                "Give the moving window either as a square's --side or as a circle's --radius.");
  }
  const FocalMetric& named = metric_of(job);
  FocalQuestion asked{.metric = &*std::ranges::find(all_metrics(), named.name, &Metric::name),
                      .counts = named.counts,
                      .is_circle = job.has(radius)};
  if (job.has(of_class)) asked.code = job.get<Code>(of_class);
  TRY(check_metric(asked, job, map));
  if (!asked.is_circle) {
    TRY(check_window_side(job.get<int64_t>(side), map));
    asked.reach = job.get<int64_t>(side) / 2;
    return asked;
  }
  TRY_ASSIGN(asked.reach, cells_along(distance_from(job.get(radius)), "radius", job, map));
  if (asked.reach > max_radius_cells) {
    return fail(Problem::bad_input,
                "The radius comes to {} cells, and may be {} at most; choose a smaller one, or a "
                "square with --side.",
                asked.reach, max_radius_cells);
  }
  TRY(check_window_side(2 * asked.reach + 1, map));
  return asked;
}

Cost cost_of(const FocalQuestion& asked) {
  const uint64_t formula = asked.counts == pairs_of_classes ? 1500 : 500;
  return {.per_cell = formula + asked.reach * (asked.is_circle ? 60 : 2)};
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  if (!job.has(focal)) {
    return fail(Problem::bad_input, "A focal job always makes its map; leave out \"focal\".");
  }
  Job copy = job;
  return question_of(copy, maps.front()).map(cost_of);
}

struct ValueRange {
  uint64_t cells = 0;  // That have a value.
  float least = INFINITY;
  float most = -INFINITY;

  void add(const ValueRange& other) {
    cells += other.cells;
    least = std::min(least, other.least);
    most = std::max(most, other.most);
  }
  void write(Writer& out) const {
    out.number(cells);
    for (const float end : {least, most}) out.number(std::bit_cast<uint32_t>(end));
  }
  static ValueRange read(Reader& in) {
    const auto end = [&] { return std::bit_cast<float>(static_cast<uint32_t>(in.number())); };
    return {in.number(), end(), end()};
  }
};

Result<> put(const Canvas<float>& canvas, ValueRange& range, Outputs& outputs) {
  for (const float value : canvas.values) {
    if (!std::isnan(value)) range.add({1, value, value});
  }
  return outputs.write(focal.name, canvas);
}

Json result_of(const FocalQuestion& asked, const ValueRange& range) {
  const auto end = [&](float value) { return range.cells > 0 ? Json(value) : Json(); };
  return {{"values",
           {{"metric", asked.metric->name},
            {"unit", asked.metric->unit},
            {"cells", range.cells},
            {"least", end(range.least)},
            {"most", end(range.most)}}}};
}

RasterLayout layout_of(const Inputs& inputs) {
  return inputs.raster_layout(ValueType::float32, undefined);
}

class FocalPass final : public TilePass<ValueRange> {
 public:
  FocalPass(Inputs inputs, const FocalQuestion& asked)
      : TilePass(std::move(inputs), cost_of(asked)), asked_(asked) {}

 private:
  Result<> visit(const Rect& tile, ValueRange& range, Outputs& outputs) const override {
    const auto stored = inputs_.map->uniform_code(tile);
    if (stored && reclassed(inputs_.job.reclass, *stored) == no_data) {
      return outputs.write(focal.name, compress_uniform(tile, undefined, layout_of(inputs_)));
    }
    TRY_ASSIGN(const auto canvas, slide_over(inputs_, asked_, tile));
    return put(canvas, range, outputs);
  }

  [[nodiscard]] Result<Json> report(const ValueRange& range) const override {
    return result_of(asked_, range);
  }

  FocalQuestion asked_;
};

Result<PassPointer> open_pass(Inputs inputs, std::string_view /*carried*/) {
  TRY_ASSIGN(const FocalQuestion asked, question_of(inputs.job, inputs.map->info()));
  return std::make_shared<FocalPass>(std::move(inputs), asked);
}

Result<ResultDocument> verify(const Inputs& inputs, const PassListener& /*on_pass*/) {
  Job job = inputs.job;
  TRY_ASSIGN(const FocalQuestion asked, question_of(job, inputs.map->info()));
  TRY_ASSIGN(const auto canvas, count_plainly(inputs, asked, inputs.frame().bounds));
  ValueRange range;
  Outputs outputs(inputs.outputs);
  TRY(put(canvas, range, outputs));
  TRY(outputs.finish());
  ResultDocument result{result_of(asked, range)};
  add_warnings_and_run(result.json, job, inputs.map->info());
  return result;
}

}  // namespace

Analysis focal_analysis() {
  std::vector<Option> options = with_common_options({metric, of_class, side, radius, focal});
  for (const char* name : {"count_boundary", "contrast", "max_classes", "convention"}) {
    options.push_back(census_option(name));
  }
  return {
      .name = "focal",
      .summary = "Maps a metric of the moving window around each cell",
      .options = std::move(options),
      .check = check,
      .outputs = [](const Inputs& inputs) { return OutputForms{{focal.name, layout_of(inputs)}}; },
      .open_pass = open_pass,
      .verify = verify};
}

}  // namespace patchcensus
