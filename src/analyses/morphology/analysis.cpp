// Core, edge, perforation and the rest, as a map and as a summary. morphology.h defines them.
#include "analyses/forest.h"
#include "analyses/morphology/morphology.h"
#include "census/fit_to_map.h"
#include "raster/qgis_style.h"

namespace patchcensus {
namespace morphology {
namespace {

// A tile is then read with a margin that doubles its area.
constexpr int64_t max_edge_width = 100;

std::vector<ColourBand> colour_bands() {
  std::vector<ColourBand> bands;
  bands.reserve(all_classes.size());
  for (const ClassInfo& each : all_classes) {
    bands.push_back({static_cast<double>(each.value), each.colour, each.name});
  }
  std::ranges::sort(bands, {}, &ColourBand::up_to);
  return bands;
}

const Option forest = forest_option();
const Option edge_width{
    .name = "edge_width",
    .type = distance(max_edge_width),
    .help = "The width of edges and perforations: up to 100 cells, or a length such as 100m.",
    .fallback = 1};
// Shows where each class lies. Off because the summary needs no map, which is as large as the
// input; turn it on for a GIS. No gain was measured. See journal/morphology.md.
const Option class_map{
    .name = map_output,
    .type = flag(),
    .help =
        "A map of the classes: core 17, edge 3, perforation 5, islet 9, "
        "margin 1, core opening 100 and background 0.",
    .output = OutputKind::raster,
    .style = [](const Job&, const MapInfo&) { return style_of_bands(colour_bands()); }};

// It warns the job of a width that had to be rounded.
Result<MorphologyQuestion> question_of(Job& job, const MapInfo& map) {
  TRY_ASSIGN(const int64_t cells,
             cells_all_round(distance_from(job.get(edge_width)), "edge width", job, map));
  if (cells <= max_edge_width) return MorphologyQuestion{job.get<std::set<Code>>(forest), cells};
  return fail(Problem::bad_input,
              "The edge width comes to {} cells, and may be {} at most; choose a smaller one, or "
              "resample the map to larger cells.",
              cells, max_edge_width);
}

Result<Cost> check(Job job, std::span<const MapInfo> maps) {
  return question_of(job, maps.front()).map(cost_of);
}

OutputForms outputs(const Inputs& inputs) {
  RasterLayout layout = inputs.raster_layout(ValueType::uint8, missing);
  layout.colours = colours_of_bytes(colour_bands());
  return {{map_output, layout}};
}

Result<PassPointer> open_pass(Inputs inputs, std::string_view carried) {
  TRY_ASSIGN(MorphologyQuestion asked, question_of(inputs.job, inputs.map->info()));
  return pass_after(carried, std::move(inputs), std::move(asked));
}

Result<ResultDocument> verify(Inputs inputs, const PassListener& /*on_pass*/) {
  TRY_ASSIGN(const MorphologyQuestion asked, question_of(inputs.job, inputs.map->info()));
  Sums sums;
  TRY_ASSIGN(const auto canvas, classify_plainly(inputs, asked, sums));
  Outputs files(inputs.outputs);
  if (files.wants(map_output)) TRY(files.write(map_output, canvas));
  TRY(files.finish());
  return ResultDocument{result_of(sums, inputs)};
}

Analysis declaration() {
  return {.name = "morphology",
          .summary = "Divides a forest into core, edge, perforation, islet and margin",
          .options = {forest, edge_width, class_map, census_option("connectivity"),
                      census_option("reclass"), census_option("group"), census_option("legend"),
                      census_option("burn"), census_option("edits"), census_option("mask"),
                      census_option("mmu"), census_option("mmu_fill"), census_option("window"),
                      census_option("bbox"), census_option("map_units"), census_option("tile"),
                      census_option("no_reuse")},
          .check = check,
          .outputs = outputs,
          .open_pass = open_pass,
          .verify = verify};
}

}  // namespace
}  // namespace morphology

Analysis morphology_analysis() {
  return morphology::declaration();
}

}  // namespace patchcensus
