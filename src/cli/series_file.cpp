#include "cli/series_file.h"

#include <fstream>

#include "analyses/analysis.h"
#include "base/parse_json.h"
#include "census/same_codes.h"
#include "census/same_place.h"
#include "grid/grid_bytes.h"
#include "store/files.h"

namespace patchcensus {
namespace {

Result<std::vector<MapInfo>> maps_in(const std::string& path) {
  TRY_ASSIGN(const std::string bytes, read_file(path));
  Reader in(bytes);
  std::vector<MapInfo> maps;
  while (!in.at_end()) maps.push_back(read_map_info(in));
  if (in.ok()) return maps;
  return fail(Problem::bad_input, "{} holds no series; begin one with an empty file.", path);
}

Result<> append(const std::string& path, const CodedMap& map) {
  MapInfo info = map.info;
  info.warnings.clear();
  std::erase_if(info.legend, [&](const auto& each) {
    return (map.has_all_classes || each.second.name.empty()) &&
           std::ranges::count(map.classes, each.first) == 0;
  });
  // So the legend also tells which classes the map may hold.
  for (const Code code : map.classes) {
    if (is_class(code)) info.legend.try_emplace(code);
  }
  Writer out;
  write_map_info(out, info);
  if (std::ofstream file(path, std::ios::app); file << out.take() << std::flush) return {};
  return fail(Problem::failed, "{} cannot be written; check that its disk has room.", path);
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
  TRY_ASSIGN(const auto maps, maps_in(path_));
  return maps.empty() ? Result<>() : compare(job, maps.front(), maps.back());
}

Result<MapInfo> SeriesFile::add(const Job& job, const CellSource& map) const {
  if (path_.empty()) return map.info();
  TRY_ASSIGN(const auto earlier, maps_in(path_));
  SeriesOfCodes codes;
  for (const MapInfo& each : earlier) {
    TRY(codes.add({job}, {.info = each, .has_all_classes = false}));
  }
  TRY(codes.add({job}, codes_of(map)));
  if (!earlier.empty()) TRY(compare(job, earlier.front(), map.info()));
  TRY(append(path_, codes_of(map)));
  return earlier.empty() ? map.info() : earlier.front();
}

Result<> SeriesFile::add_unlike_classes(const Job& job, Json& run) const {
  if (path_.empty()) return {};
  TRY_ASSIGN(const auto maps, maps_in(path_));
  ClassesByRules imports;
  for (const MapInfo& map : maps) {
    std::set<Code>& classes = imports[map.recoding.rules];
    for (const auto& [code, style] : map.legend) classes.insert(code);
  }
  TRY_ASSIGN(const auto codes, unlike_classes(imports, job.request));
  if (!codes.empty()) run["unlike_classes"] = codes;
  return {};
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
