#include "cli/series_file.h"

#include <fstream>

#include "analyses/analysis.h"
#include "base/parse_json.h"
#include "census/result_text.h"
#include "census/same_place.h"
#include "census/unlike_classes.h"
#include "grid/grid_bytes.h"
#include "store/files.h"

namespace patchcensus {
namespace {

struct NotedSeries {
  std::vector<MapInfo> maps;
  std::vector<Json> runs;  // Of each layer. A client notes a cluster's map without any.
};

Result<NotedSeries> series_in(const std::string& path) {
  TRY_ASSIGN(const std::string bytes, read_file(path));
  Reader in(bytes);
  NotedSeries series;
  while (!in.at_end()) {
    series.maps.push_back(read_map_info(in));
    const Json run = Json::parse(in.text(), nullptr, /*allow_exceptions=*/false);
    if (run.is_object()) std::ranges::move(runs_of_maps(run), std::back_inserter(series.runs));
  }
  if (in.ok()) return series;
  return fail(Problem::bad_input, "{} holds no series; begin one with an empty file.", path);
}

}  // namespace

void SeriesFile::add_to(CLI::App& command) {
  command.add_option("--series", path_)->group("");
  // landscapemetrics defines the depth in each landscape's own cells.
  command.add_flag("--own-edge-depth", has_own_edge_depth_)->group("");
}

Result<> SeriesFile::compare(Job job, const MapInfo& first, const MapInfo& other) const {
  if (has_own_edge_depth_) {
    job.request.erase("edge_depth");
    job.edge_depth = 0;
  }
  return check_same_place(job, first, other);
}

Result<> SeriesFile::check_last(const Job& job) const {
  TRY_ASSIGN(const NotedSeries series, series_in(path_));
  return series.maps.empty() ? Result<>() : compare(job, series.maps.front(), series.maps.back());
}

Result<MapInfo> SeriesFile::check(const Job& job, const CellSource& map) const {
  if (path_.empty()) return map.info();
  TRY_ASSIGN(const NotedSeries series, series_in(path_));
  if (series.maps.empty()) return map.info();
  TRY(compare(job, series.maps.front(), map.info()));
  return series.maps.front();
}

Result<> SeriesFile::add(const MapInfo& map, Json& run) const {
  if (path_.empty()) return {};
  TRY_ASSIGN(NotedSeries series, series_in(path_));
  std::ranges::move(runs_of_maps(run), std::back_inserter(series.runs));
  TRY_ASSIGN(const Verdict verdict, compare_runs(series.runs));
  if (!verdict.refusal.empty()) return fail(Problem::bad_input, "{}", verdict.refusal);
  MapInfo grid = map;
  grid.warnings.clear();
  Writer out;
  write_map_info(out, grid);
  out.text(on_one_line(run));
  run.update(verdict.members());
  if (std::ofstream file(path_, std::ios::app); file << out.take() << std::flush) return {};
  return fail(Problem::failed, "{} cannot be written; check that its disk has room.", path_);
}

void add_series_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("series", "Check that a job fits all maps of a series");
  const auto series = std::make_shared<SeriesFile>();
  const auto json = std::make_shared<std::string>();
  command.add_option("--job", *json, "Its options")->type_name("JSON")->required();
  series->add_to(command);
  command.get_option("--series")
      ->description("The maps' grids, as a client has gathered them")
      ->type_name("FILE")
      ->group("Options")
      ->required();
  on_run(command, [=]() -> Result<> {
    TRY_ASSIGN(const Json request, parse_json_object(*json, "--job"));
    TRY_ASSIGN(const Job job, read_job(request));
    return series->check_last(job);
  });
}

}  // namespace patchcensus
