// A map of a metric in a moving window. focal.h has the idea.
#include "analyses/focal/focal_pass.h"
#include "analyses/moving_window.h"
#include "census/fit_to_map.h"
#include "census/measured_map.h"
#include "grid/window_distortion.h"
#include "raster/crs/judge_projection.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

// A circle takes time in proportion to its radius: at this one, about 10 microseconds for a cell.
constexpr int64_t max_radius_cells = 250;
constexpr int64_t max_stride_cells = 1001;

// A job's cells times its Cost. This much takes about 100 hours of one core.
constexpr double max_work = 2e15;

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
    {"np", patches},
    {"pd", patches},
    {"lpi", patches, 0, 100},
    {"mesh", patches},
    {"division", patches, 0, 1},
    {"split", patches},
    {"cohesion", patches},
    {"area_mn", patches},
    {"area_am", patches},
    {"area_sd", patches},
    {"area_cv", patches},
    {"area_ra", patches},
    {"area_md", patches},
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
                    .help = "The metric to map, such as pland, shdi, ed or mesh.",
                    .is_required = true};
const Option of_class{.name = "of_class",
                      .type = whole_number(min_code, max_code),
                      .help = "The class whose metric it is. Without one, it is the landscape's.",
                      .other_flag = "--class"};
const Option side = side_option(/*is_required=*/false);
const Option radius{.name = "radius",
                    .type = distance(),
                    .help = "The radius of a round moving window, in cells or with a unit: 500m."};
const Option stride{
    .name = "stride",
    .type = whole_number(1, max_stride_cells),
    .help =
        "Takes a window only at every so many cells, for a coarser map that is quicker to make."};

const FocalMetric& metric_of(const Job& job) {
  return *std::ranges::find(focal_metrics, job.get<std::string>(metric), &FocalMetric::name);
}

std::string style_of_focal(const Job& job, const MapInfo& /*map*/) {
  const FocalMetric& asked = metric_of(job);
  return asked.most > asked.least ? style_of_range(asked.least, asked.most) : "";
}

const Option focal{.name = focal_output,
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
  // Shares depend on the window's size. See check_distortion.
  const auto [areas, lengths, shares] = asked.metric->relies_on;
  TRY(check_unspoiled({areas, lengths}, "the metric " + name, map));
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
  if (job.has(stride)) asked.stride = job.get<int64_t>(stride);
  TRY(check_metric(asked, job, map));
  if (middles_in(job.frame(map).bounds, asked.stride).empty()) {
    return fail(
        Problem::bad_input,
        "With a stride of {}, no window's middle lies in the landscape; choose a smaller one.",
        asked.stride);
  }
  if (!asked.is_circle) {
    TRY(check_window_side(job.get<int64_t>(side), map));
    asked.reach = job.get<int64_t>(side) / 2;
    return asked;
  }
  const Distance length = distance_from(job.get(radius));
  if (length.cells > 0 || has_square_cells(map)) {
    TRY_ASSIGN(asked.reach, cells_all_round(length, "radius", job, map));
  } else {
    asked.on_ground = circle_on(map, length.metres);
    TRY_ASSIGN(asked.reach,
               reach_of_circle(length.metres, 4 * max_radius_cells, "radius", job, map));
  }
  if (asked.reach > max_radius_cells) {
    return fail(Problem::bad_input,
                "The radius comes to {} cells, and may be {} at most; choose a smaller one, or a "
                "square with --side.",
                asked.reach, max_radius_cells);
  }
  TRY(check_window_side(2 * asked.reach + 1, map));
  return asked;
}

// Moving windows see past the landscape, and a share compares only the cells of one of them.
// A ledger's record has neither scales nor a CRS, so whoever reads the map's manifest judges this.
Result<> check_distortion(const FocalQuestion& asked, const Job& job, MapInfo map) {
  if (job.map_units || map.crs_wkt.empty()) return {};
  Sizes relied_on = asked.metric->relies_on;
  relied_on.lengths |= asked.is_circle && distance_from(job.get(radius)).metres > 0;
  if (!map.scales.empty() && relied_on.any()) {
    map.set_distortion(distortion_of_windows(map, job.frame(map).bounds, asked.reach));
    if (relied_on.shares && !(relied_on & map.cell.spoiled).any()) {
      TRY_ASSIGN(const Distortion outermost,
                 judge_outermost_windows(map, job.frame(map).bounds, asked.reach));
      if (outermost.spoils().shares) map.set_distortion(outermost);
    }
  }
  return check_unspoiled(
      relied_on, fmt::format("the metric {} in so wide a moving window", asked.metric->name), map);
}

// A moving window goes round the Earth only on a map of exactly one turn.
Result<> check_reaches_no_other_side(const FocalQuestion& asked, const Rect& middles,
                                     const MapInfo& map) {
  if (asked.on_ground.ground == nullptr || map.wraps) return {};
  const int64_t furthest_cols = std::max(middles.end_col(), map.shape.cols - middles.col) - 1;
  if (static_cast<double>(furthest_cols + asked.reach) < turn_cols_of(map)) return {};
  return fail(
      Problem::bad_input,
      "Circles would reach round the Earth to the map's other side, but its sides do not meet; "
      "pad or cut it to exactly 360 degrees, or give a --bbox that keeps away from its sides.");
}

// Rows between those of the windows' middles are only read.
Cost cost_of(const FocalQuestion& asked) {
  constexpr int64_t reading = 50;
  int64_t per_window = asked.counts == pairs_of_classes ? 1500 : 500;
  int64_t per_step = asked.reach * (asked.is_circle ? 60 : 2);
  if (asked.counts == patches) {
    per_step = asked.shares_patches() ? 60 * asked.side() : 0;
    per_window += asked.shares_patches() ? 0 : 20 * asked.side() * asked.side();
  }
  return {static_cast<uint64_t>(reading + (per_step + per_window / asked.stride) / asked.stride)};
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  Job copy = job;
  TRY_ASSIGN(const FocalQuestion asked, question_of(copy, maps.front()));
  TRY(check_distortion(asked, job, maps.front()));
  TRY(check_reaches_no_other_side(asked, job.frame(maps.front()).bounds, maps.front()));
  TRY(check_focal_size(job.frame(maps.front()).bounds, asked.stride));
  const Cost cost = cost_of(asked);
  const auto cells = static_cast<double>(job.frame(maps.front()).bounds.cell_count());
  const double work = cells * static_cast<double>(cost.per_cell);
  if (work <= max_work) return cost;
  return fail(Problem::bad_input,
              "That is {:.1f} times as much work as a focal job may be; give a larger --stride, "
              "a smaller moving window, or a --window of the map.",
              work / max_work);
}

Result<FocalQuestion> fit_question(Inputs& inputs) {
  return question_of(inputs.job, inputs.map->info());
}

OutputForms outputs(Inputs inputs) {
  const FocalQuestion asked = fit_question(inputs).value();
  return {{focal.name, focal_layout(inputs, asked.stride)}};
}

Result<PassPointer> open_pass(Inputs inputs, std::string_view /*carried*/) {
  TRY_ASSIGN(const FocalQuestion asked, fit_question(inputs));
  return focal_pass(std::move(inputs), asked, cost_of(asked));
}

Result<ResultDocument> verify(Inputs inputs, const PassListener& /*on_pass*/) {
  TRY_ASSIGN(const FocalQuestion asked, fit_question(inputs));
  return map_plainly(inputs, asked);
}

}  // namespace

Analysis focal_analysis() {
  std::vector<Option> options =
      with_common_options({metric, of_class, side, radius, stride, focal});
  for (const char* name :
       {"connectivity", "count_boundary", "contrast", "max_classes", "convention"}) {
    options.push_back(census_option(name));
  }
  return {.name = "focal",
          .summary = "Maps a metric of the moving window around each cell",
          .options = std::move(options),
          .check = check,
          .has_coarse_raster = true,
          .outputs = outputs,
          .open_pass = open_pass,
          .verify = verify};
}

}  // namespace patchcensus
