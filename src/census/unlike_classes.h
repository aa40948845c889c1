// Which classes of several results must not be joined in a trend, or set side by side.
//
// Each result's `run` describes the classes of its map, so results can be compared wherever they
// were counted, and after their maps are gone. docs/reference/interface.md gives the members.
#pragma once

#include "census/job.h"

namespace patchcensus {

// Sets "scheme", if there is anything to say, and "held". The second is the last member of `run`,
// and the only one in which the years of a product differ.
void describe_classes(const MapInfo& map, std::span<const Code> held, Json& run);

// The `run` of each map, from that of a result with or without layers.
[[nodiscard]] std::vector<Json> runs_of_maps(const Json& run);

struct Verdict {
  std::map<Code, std::string> unlike;  // A sentence for each class, as the results number them.
  std::string refusal;  // What one request for all these maps would have been told, if anything.

  // "unlike_classes" and "why_unlike", or no member.
  [[nodiscard]] Json members() const;
};

// For maps that were counted with one request's options. Fails if a `run` is malformed. The time
// grows with the square of the number of schemes.
[[nodiscard]] Result<Verdict> compare_runs(std::span<const Json> runs,
                                           size_t most_schemes = SIZE_MAX);

// For two jobs, whose options may differ. `pair` and the answer are as in POST /v1/unlike-classes.
// It throws a Json::exception if a member has the wrong type.
[[nodiscard]] Result<Json> pair_runs(std::span<const Json, 2> runs, const Json& pair);

}  // namespace patchcensus
