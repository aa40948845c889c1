// The id of each patch's group. measuring/groups.h finds it.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct NameOfGroup {
  const MeasureContext& job;

  void finish(const FinishedPatch& patch, std::span<double> values) const {
    values[0] = static_cast<double>(id_of(patch.facts.group, job.map.shape.cols));
  }
};

}  // namespace

std::vector<MeasureKind> group_measures() {
  return {
      {.name = "group",
       .title = "group",
       .definition = "the lowest id among the patches that --gap joins to a patch, itself included",
       .option = "gap",
       .must_be_named = true,
       .has_statistics = false,
       .needs = {.cells = true, .whole_patches = true, .groups = true},
       .make = make_measure<NameOfGroup>}};
}

size_t group_measure() {
  static const size_t place = find_measure("group").value();
  return place;
}

}  // namespace patchcensus
