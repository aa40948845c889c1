// A pass that puts many small questions to a stored tree. Each goes to the leaf where it lies.
#pragma once

#include "analyses/whole/patch_finder.h"

namespace patchcensus {

struct TreeQuestions {
  Inputs inputs;  // Of the pass that made the tree.
  std::string tree;
  std::vector<Rect> places;  // One for each question. Each lies within the window, or is empty.

  // If so, the answers are the entries of the job's regions, and all polygons go to every task.
  bool are_regions = false;

  std::function<Result<std::string>(PatchFinder& finder, uint32_t question)> answer;
  std::function<Result<Outcome>(RegionEntries answers)> finish;
  std::shared_ptr<PatchTree::Top> shared_top;  // By all threads. May be null.
};

[[nodiscard]] PassPointer questions_pass(TreeQuestions questions);

}  // namespace patchcensus
