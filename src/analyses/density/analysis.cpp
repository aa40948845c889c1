// Forest area density and clustering, as a map and as a summary. density.h defines them.
#include "analyses/density/density_tile.h"
#include "analyses/forest.h"
#include "analyses/moving_window.h"
#include "analyses/tile_pass.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace {

std::vector<ColourBand> colour_bands() {
  std::vector<ColourBand> bands;
  bands.reserve(density_classes.size() + 1);
  for (const DensityClass& each : density_classes) {
    bands.push_back({static_cast<double>(each.most), each.colour,
                     fmt::format("{} ({} to {}%)", each.name, each.least, each.most)});
  }
  bands.push_back({not_forest, "#e6e6e6", "not forest"});
  return bands;
}

RasterLayout layout_of(const Inputs& inputs) {
  RasterLayout layout = inputs.raster_layout(ValueType::uint8, no_density);
  layout.colours = colours_of_bytes(colour_bands());
  return layout;
}

const Option forest = forest_option();
const Option side = side_option(/*is_required=*/true);
const Option measure{.name = "measure",
                     .type = one_of({"fad", "fac"}),
                     .help = "What the map and the five classes show: density or clustering.",
                     .fallback = "fad"};
// Shows where the forest is dense. Off because the summary needs no map, which is as large as the
// input; turn it on for a GIS. No gain was measured. See journal/moving-windows.md.
const Option density{
    .name = density_output,
    .type = flag(),
    .help = "A map with the percentage at each forest cell, and 101 at other cells with data.",
    .output = OutputKind::raster,
    .style = [](const Job&, const MapInfo&) { return style_of_bands(colour_bands()); }};

DensityQuestion question_of(const Job& job) {
  return {job.get<std::set<Code>>(forest), job.get<int64_t>(side) / 2, job.get(measure) == "fac"};
}

// It reads cells where a census reads an index, and a wide window reads each several times.
Cost cost_of(const Job& job) {
  return {.per_cell = 20 + job.get<uint64_t>(side) / 25};
}

Result<Cost> check(const Job& job, std::span<const MapInfo> maps) {
  TRY(check_window_side(job.get<int64_t>(side), maps.front()));
  return cost_of(job);
}

struct WholeSums {
  DensitySums sums;
  ClassesSeen seen;

  void add(const WholeSums& other) {
    sums.add(other.sums);
    seen.add(other.seen);
  }
  void write(Writer& out) const {
    sums.write(out);
    seen.write(out);
  }
  static WholeSums read(Reader& in) { return {DensitySums::read(in), ClassesSeen::read(in)}; }
};

class DensityPass final : public TilePass<WholeSums> {
 public:
  explicit DensityPass(const Inputs& inputs)
      : TilePass(inputs, cost_of(inputs.job)), asked_(question_of(inputs.job)) {}

 private:
  Result<> visit(const Rect& rect, WholeSums& whole, Outputs& outputs,
                 const TileProgress& /*progress*/) const override {
    TRY_ASSIGN(const auto tile, DensityTile::of(inputs_, asked_, rect, {&rect, 1}, whole.seen));
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      tile.add_to(whole.sums, row, rect.col, rect.end_col());
    }
    return tile.write(outputs);
  }

  [[nodiscard]] Result<Json> report(const WholeSums& whole) const override {
    Json result = summary_of(whole.sums, inputs_.map->info().cell);
    TRY(warn_of_absent_classes(inputs_, asked_.forest, whole.seen, result));
    return result;
  }

  DensityQuestion asked_;
};

Result<PassPointer> open_pass(const Inputs& inputs, std::string_view /*carried*/) {
  if (!inputs.regions) return std::make_shared<DensityPass>(inputs);
  return density_by_region(inputs, question_of(inputs.job), cost_of(inputs.job));
}

}  // namespace

Analysis density_analysis() {
  std::vector<Option> options = with_common_options({forest, side, measure, density});
  for (const char* name :
       {"regions", "region_field", "region", "invalid", "radii", "grid", "grid_origin"}) {
    options.push_back(census_option(name));
  }
  std::ranges::find(options, "regions", &Option::name)->help =
      "Polygons. Those with the same name are one region. Moving windows see across its border.";
  return {
      .name = "density",
      .summary = "Measures forest area density and clustering in a moving window",
      .options = std::move(options),
      .check = check,
      .outputs =
          [](const Inputs& inputs) { return OutputForms{{density.name, layout_of(inputs)}}; },
      .open_pass = open_pass,
      .has_one_pass = [](const Job&) { return true; },
      .verify = [](const Inputs& inputs,
                   const PassListener&) { return count_plainly(inputs, question_of(inputs.job)); }};
}

}  // namespace patchcensus
