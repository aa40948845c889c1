// The rows of a table of patches that no task can write by itself.
//
// With `largest` or `at`, each task keeps the rows that may stay. They climb the tree with its
// answer, and the root writes them. For whole_area, a task sends up the whole areas of the patches
// that are still open, so that whoever closes them need not read any cells.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "analyses/inputs.h"

namespace patchcensus {

inline constexpr Place no_place = UINT64_MAX;

// Of the output "patches" or "polygons", with what the job adds to Job::table_form.
[[nodiscard]] TableSchema schema_of_table(const Inputs& inputs, const std::string& output);

void write_patch(Writer& out, const Patch& patch);
[[nodiscard]] Patch read_patch(Reader& in);

// For one of those outputs, and one thread at a time.
class ChosenRows {
 public:
  [[nodiscard]] static bool are_needed(const Job& job);

  // Requires: `inputs` and `outputs` outlive it.
  ChosenRows(const Inputs& inputs, std::string output, Outputs& outputs);
  ChosenRows(const ChosenRows&) = delete;
  ChosenRows& operator=(const ChosenRows&) = delete;

  [[nodiscard]] Result<> add(const std::string& region, const PatchList& patches,
                             std::span<const std::string> outlines);
  void note_open(std::span<const Patch> patches);

  // Takes out of `parts` what another task has put there with finish().
  [[nodiscard]] Result<> take_over(OutputParts& parts);
  [[nodiscard]] Result<> finish(OutputParts& parts);

  // The root's last step.
  [[nodiscard]] Result<> write_all();

 private:
  struct Row {
    std::string region;
    Patch patch;
    std::vector<double> values;
    std::string outline;
  };

  // The largest first, and of equals the first on the map.
  using Ranking = std::map<std::pair<Uint128, Place>, Row>;

  [[nodiscard]] bool may_stay(const std::string& region, const Patch& patch);
  Result<> find_whole_areas(std::vector<Place> places);
  Result<> settle_waiting();
  Result<> keep(Row&& row);
  Result<> write(const Row& row);
  Result<> write_points(const TableBatch& batch);

  const Inputs& inputs_;
  std::string output_;
  Outputs& outputs_;
  size_t largest_;           // Zero for all.
  size_t measured_columns_;  // A patch's further values serve only metrics or a labelled map.
  bool has_whole_areas_;
  std::unordered_set<Place> at_points_;
  PatchRows table_;
  size_t points_written_ = 0;

  std::vector<Row> waiting_;  // For their whole areas.
  std::vector<Place> open_;
  std::unordered_map<Place, double> whole_areas_ha_;
  std::map<std::string, std::map<Code, Ranking>> kept_;  // By region and class.
  size_t kept_bytes_ = 0;
};

}  // namespace patchcensus
