#include "census/measured_map.h"

#include <fmt/ranges.h>

#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

constexpr Sizes of_areas{.areas = true};
constexpr Sizes of_lengths{.lengths = true};

class MeasuredMap final : public CellSource {
 public:
  MeasuredMap(std::shared_ptr<const CellSource> map, MapInfo info)
      : map_(std::move(map)), info_(std::move(info)) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] const PackedMap* imported() const override { return map_->imported(); }
  // An index holds sizes on the ground, if its map has one.
  [[nodiscard]] const MapIndex* index() const override {
    return info_.ground == map_->info().ground ? map_->index() : nullptr;
  }

  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    return map_->read(rect, cells);
  }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return map_->is_gap(rect); }
  [[nodiscard]] Result<> check_unchanged() const override { return map_->check_unchanged(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return map_->late_warnings();
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return map_->uniform_code(rect);
  }

 private:
  std::shared_ptr<const CellSource> map_;
  MapInfo info_;
};

Distortion distortion_of_cylinder(const MapInfo& map, const Rect& part) {
  std::vector<LocalScale> scales;
  for (int64_t step = 0; step < scales_per_side; ++step) {
    const int64_t row = part.row + (part.rows - 1) * step / (scales_per_side - 1);
    const auto [width_m, height_m] = circle_on(map, 0).cell_m(row);
    const double across = map.cell.width_m / width_m;
    const double down = map.cell.height_m / height_m;
    scales.insert(scales.end(), {{across * down, across}, {across * down, down}});
  }
  return Distortion::over(scales);
}

bool is_about_the_unit(const std::string& warning) {
  return warning.starts_with(warning_about_unit);
}

bool lacks_a_unit(const MapInfo& map) {
  return std::ranges::any_of(map.warnings, is_about_the_unit);
}

bool is_measured_otherwise(const Job& job, const MapInfo& map) {
  return job.map_units ? map.is_cylindrical || map.cell.spoiled.any() || lacks_a_unit(map)
                       : map.cell.spoiled.any() && job.window && *job.window != map.rect();
}

// The map's own warning has the command that fits its source.
std::string remedy_for(const MapInfo& map) {
  constexpr std::string_view own_units = "for sizes on the map, give --map-units; ";
  for (const std::string& warning : map.warnings) {
    const size_t advice = warning.rfind(advice_about_distortion);
    if (warning.starts_with(warning_about_distortion) && advice != std::string::npos) {
      return fmt::format("{}{}", own_units, warning.substr(advice));
    }
  }
  return fmt::format("{}{}reproject it to longitude and latitude.", own_units,
                     advice_about_distortion);
}

Result<> check_named_metrics(const Job& job, const MapInfo& map) {
  auto names = job.request.value("patch_metrics", std::vector<std::string>());
  names.insert(names.end(), job.metrics.begin(), job.metrics.end());
  if (job.labels == LabelWith::measure) names.push_back(all_measures()[job.painted_measure].name);
  for (const std::string& name : names) {
    Sizes relied_on;
    if (const auto measure = find_measure(name)) relied_on = all_measures()[*measure].relies_on;
    const auto metric = std::ranges::find(all_metrics(), name, &Metric::name);
    if (metric != all_metrics().end()) relied_on = metric->relies_on;
    TRY(check_unspoiled(relied_on, "the metric " + name, map));
  }
  return {};
}

}  // namespace

MapInfo as_measured_by(const Job& job, MapInfo map) {
  if (!is_measured_otherwise(job, map)) return map;
  const Rect part = job.window.value_or(map.rect());
  if (lacks_a_unit(map)) {
    const Geotransform& t = map.transform;
    map.cell = {.width_m = std::hypot(t[1], t[4]), .height_m = std::hypot(t[2], t[5])};
    std::ranges::replace_if(map.warnings, is_about_the_unit,
                            "The map has no CRS, so its units are taken as metres.");
  } else if (map.is_cylindrical) {
    map.distortion = distortion_of_cylinder(map, part);
    map.cell = map.cell_on_the_map();
    map.ground = nullptr;
    map.is_cylindrical = false;
  } else if (!map.scales.empty()) {
    map.set_distortion(Distortion::over(scales_round(part, map.shape, map.scales)));
  }
  // A ledger's record has neither scales nor a CRS. Whoever runs the job then judges its window.
  if (job.map_units || map.crs_wkt.empty()) map.cell.spoiled = {};
  return map;
}

std::shared_ptr<const CellSource> as_measured_by(const Job& job,
                                                 std::shared_ptr<const CellSource> map) {
  if (!is_measured_otherwise(job, map->info())) return map;
  MapInfo info = as_measured_by(job, map->info());
  return std::make_shared<MeasuredMap>(std::move(map), std::move(info));
}

Result<> check_unspoiled(const Sizes& relied_on, std::string_view what, const MapInfo& map) {
  if (!(relied_on & map.cell.spoiled).any()) return {};
  return fail(Problem::bad_input, "The map's projection distorts {}, which is too much for {}; {}",
              amounts_of(map.distortion.value(), tolerated_distortion), what, remedy_for(map));
}

Result<> check_nothing_spoiled(const Job& job, const MapInfo& map) {
  if (!map.cell.spoiled.any()) return {};
  TRY(check_named_metrics(job, map));
  if (!job.radii.empty()) TRY(check_unspoiled(of_lengths, "buffers with --radii", map));
  if (job.metric_options.radius_m > 0) TRY(check_unspoiled(of_lengths, "a radius in metres", map));
  if (job.metric_options.gap_m > 0) TRY(check_unspoiled(of_lengths, "a gap in metres", map));
  if (job.measures.needs.links) TRY(check_unspoiled(of_lengths, "the distances of links", map));
  if (job.filter.min_area_ha > 0) TRY(check_unspoiled(of_areas, "--min-area", map));
  if (job.labels == LabelWith::area) TRY(check_unspoiled(of_areas, "a map of areas", map));
  return {};
}

std::string warning_about_sizes(const Job& job, const MapInfo& map) {
  const auto is_stated = [](const std::string& warning) {
    return warning.starts_with(warning_about_distortion);
  };
  if (const Sizes& spoiled = map.cell.spoiled; spoiled.any()) {
    if (job.request.contains("metric")) return "";  // A focal job's one metric is true, or refused.
    std::vector<std::string_view> sizes;
    if (spoiled.areas) sizes.emplace_back("areas");
    if (spoiled.shares) sizes.emplace_back("shares of area");
    if (spoiled.lengths) sizes.emplace_back("lengths");
    return fmt::format(
        "The projection distorts this landscape by over a tenth, so figures that need {} are left "
        "empty; for sizes on the map, give --map-units.",
        fmt::join(sizes, " or "));
  }
  if (!job.map_units || map.distortion.value_or(Distortion()) == Distortion() ||
      std::ranges::any_of(map.warnings, is_stated)) {
    return "";
  }
  return fmt::format("Sizes are those on the map, whose projection distorts {}.",
                     amounts_of(*map.distortion, negligible_distortion));
}

}  // namespace patchcensus
