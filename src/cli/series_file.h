// The maps of a series that a client counts with one command for each.
//
// Python copies only one array to the disk at a time, and R wants a table from each map. So the
// client names a file, to which each command adds its map. The next command then compares its own
// map with those, as one command does with several. An entry is a map's info, and the `run` of its
// result as text.
#pragma once

#include "census/job.h"
#include "cli/command.h"
#include "grid/source.h"

namespace patchcensus {

class SeriesFile {
 public:
  void add_to(CLI::App& command);

  // Refuses a map on which the job means something else than on the earlier ones. Gives the first
  // map of the series, or this one if no file was named.
  [[nodiscard]] Result<MapInfo> check(const Job& job, const CellSource& map) const;

  // Notes a map that has been counted, and gives its `run` the verdict on all the maps so far.
  [[nodiscard]] Result<> add(const MapInfo& map, Json& run) const;

  // For a map that the client has added itself, from the layout that a cluster gave.
  [[nodiscard]] Result<> check_last(const Job& job) const;

 private:
  [[nodiscard]] Result<> compare(Job job, const MapInfo& first, const MapInfo& other) const;

  std::string path_;
  bool has_own_edge_depth_ = false;
};

void add_series_command(CLI::App& app);

}  // namespace patchcensus
