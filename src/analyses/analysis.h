// A kind of job, as its own folder declares it.
//
// The file analyses/NAME/analysis.cpp defines `Analysis NAME_analysis()`, and CMake finds it. The
// commands, the API and the clients then all have it. docs/internals/architecture.md has an
// example.
#pragma once

#include "analyses/inputs.h"
#include "exec/pass.h"

namespace patchcensus {

inline constexpr const char* census_kind = "census";

// The cluster lets only cheap jobs pass the queue.
struct Cost {
  uint64_t per_cell = 1;  // How many times as long as a plain census it takes.
};

// Told of each pass as it starts. It returns what takes that pass's progress, if anything.
using PassListener = std::function<ProgressSink(const char* activity, uint64_t cells)>;

using PassPointer = std::shared_ptr<const LocalWorkload>;

struct Analysis {
  std::string name;                         // The folder's name, the command, and "kind" in JSON.
  std::string summary;                      // One line, for --help.
  std::vector<std::string> maps{"raster"};  // What it calls each map that it reads.
  std::vector<Option> options;

  // Refuses a job that makes no sense on these maps. The window and the maps' common grid are
  // checked before. When a cluster admits a job, it knows only where a map's cells lie.
  std::function<Result<Cost>(const Job& job, std::span<const MapInfo> maps)> check;

  // Set if its raster may have fewer cells than the window. `check` then checks the raster's size.
  bool has_coarse_raster = false;

  // The columns or the layout of each output. It may be null if there are none.
  std::function<OutputForms(const Inputs& inputs)> outputs;

  // The pass that follows the one which left `carried`. That is empty for the first pass.
  std::function<Result<PassPointer>(Inputs inputs, std::string_view carried)> open_pass;

  // Which of `maps` that pass needs in a worker's cache, beginning with the one along whose shards
  // it is cut. It may be null if there is only one map.
  std::function<std::vector<size_t>(std::string_view carried)> maps_of_pass;

  // Whether the job has only one pass, so that a query can be cut into tasks that store nothing. It
  // may be null if no job has.
  std::function<bool(const Job& job)> has_one_pass;

  // The same result by a slow and obvious method, which shares no pass with the other.
  std::function<Result<ResultDocument>(const Inputs& inputs, const PassListener& on_pass)> verify;
};

// The census comes first.
[[nodiscard]] const std::vector<Analysis>& all_analyses();

// A request without a "kind" is for a census.
[[nodiscard]] Result<const Analysis*> analysis_named_in(const Json& request);
[[nodiscard]] const Analysis& analysis_of(const Job& job);

// From the body of POST /v1/jobs, less "raster".
[[nodiscard]] Result<Job> read_job(Json request);

[[nodiscard]] tl::unexpected<Error> has_no_regions(const Analysis& analysis);

[[nodiscard]] Result<> check_same_grid(const MapInfo& map, const MapInfo& other);

[[nodiscard]] Result<> check_map_count(const Job& job, size_t count);

// Refuses a job that cannot be done for several maps in one request.
[[nodiscard]] Result<> check_may_have_layers(const Job& job);

// Fits the job to these maps (fit_to_map), checks that it makes sense on them, and gives its cost.
[[nodiscard]] Result<Cost> fit_job(Job& job, std::span<const MapInfo> as_opened);

// The names of the outputs that the job asks for, and their kinds.
[[nodiscard]] std::map<std::string, OutputKind> outputs_asked_for(const Job& job);

// Of those same outputs.
[[nodiscard]] OutputForms output_forms(const Inputs& inputs);

// The QGIS style of that output, or nothing. A raster whose option gives none is shaded over the
// range of the result's "values", if it has those.
[[nodiscard]] std::string style_of_output(const std::string& name, const Job& job,
                                          const MapInfo& map, const Json& result);

// What `patchcensus describe` prints.
[[nodiscard]] Json describe_analyses();

}  // namespace patchcensus
