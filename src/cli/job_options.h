// The options that describe a job, for run, verify and submit alike.
#pragma once

#include "census/job.h"
#include "cli/command.h"

namespace patchcensus {

// Must stay where it is, and alive, until the command has run.
class JobOptions {
 public:
  void add_to(CLI::App& command);
  [[nodiscard]] Result<Job> job(bool with_labels) const;

 private:
  int connectivity_ = 8;
  std::optional<std::string> reclass_;
  std::optional<std::string> window_;
  std::optional<std::string> metrics_;
  std::optional<std::string> contrast_;
  std::optional<std::string> patch_classes_;
  std::optional<std::string> label_with_;
  bool medians_ = false;
  bool count_boundary_ = false;
  bool geoparquet_ = false;
  std::optional<int64_t> max_classes_;
  std::optional<int64_t> edge_depth_;
  std::optional<int64_t> tile_;
  double min_area_ha_ = 0;
  int64_t min_cells_ = 0;
};

}  // namespace patchcensus
