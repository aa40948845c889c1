// The options that name an analyst's polygons, and the GeoPackage that gets their metrics.
#pragma once

#include "census/report.h"
#include "cli/command.h"
#include "raster/publishing/publication.h"
#include "raster/vector/read_regions.h"

namespace patchcensus {

struct GivenRegions {
  RegionLayer layer;
  RegionAttributes attributes;  // Only for --regions-out.
};

// Must stay where it is, and alive, until the command has run.
class RegionOptions {
 public:
  void add_to(CLI::App& command, bool on_a_cluster);

  // Adds what these options say to a job's request.
  [[nodiscard]] Result<> put_into(Json& request) const;

  // Whether the GeoPackage, if one is wanted, can be written for this job.
  [[nodiscard]] Result<> check_output(const Job& job) const;

  // For a request with several maps, whose metrics would need the same columns.
  [[nodiscard]] Result<> check_no_output() const;

  // Adds the GeoPackage to `publication`. Null if none is wanted.
  [[nodiscard]] Result<const StagedOutput*> stage(Publication& publication) const;

  [[nodiscard]] bool has_file() const { return !path_.empty() && set_name_.empty(); }
  [[nodiscard]] bool has_output() const { return !output_path_.empty(); }
  [[nodiscard]] const std::string& output_path() const { return output_path_; }

  // The file's regions as they were drawn, or else the squares of the job's grid. The file may
  // not be made of any of `outputs`.
  [[nodiscard]] Result<GivenRegions> load(const Job& job, const MapInfo& map,
                                          const std::vector<std::string>& outputs) const;

  // Fills what stage() gave. The regions are those that load() gave.
  [[nodiscard]] Result<> save(const StagedOutput& output, GivenRegions given,
                              const ResultDocument& result) const;

 private:
  [[nodiscard]] bool has_raster_output() const {
    return output_path_.ends_with(".tif") || output_path_.ends_with(".tiff");
  }

  std::string path_;
  std::string set_name_;
  std::string layer_;
  std::string crs_;
  std::string output_path_;
};

}  // namespace patchcensus
