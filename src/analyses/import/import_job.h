// What an import shares with a job: other classes, and changes to the cells. The command line and
// the workers both carry them out here.
#pragma once

#include "census/edit_options.h"
#include "census/same_codes.h"

namespace patchcensus {

// The imported map has these for good. With years, it is the map of the last one.
[[nodiscard]] const std::vector<Option>& import_options();

// From those members of an import's request.
[[nodiscard]] Result<Job> job_of_import(const Json& source);

[[nodiscard]] inline bool changes_classes(const Job& job) {
  return job.request.contains("reclass") || job.request.contains("group") ||
         job.request.contains("legend");
}

// The source with the job's classes and their names. `is_applied` is as for reclassed_source.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> with_classes_of(
    Job job, std::shared_ptr<const CellSource> source, bool is_applied);

// Burns the overlays, which have their cells, and then draws the edits into `corrections` of `map`
// (edits/corrected_map.h). A rule of `reclass` such as 7=7 confirms a new class.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> with_changes(
    std::shared_ptr<const CellSource> corrections, std::span<const OverlayChoice> overlays,
    Shapes edits, const Reclass& reclass, const CodedMap& map);

}  // namespace patchcensus
