// Which class of one job stands for the same land as which class of another job.
//
// A number alone does not say: the first group of one job may be forest, and of the other towns.
// Two classes are paired if no value that both sources held is in only one of them, and if they are
// on one map, have one name, or have one code in maps of one scheme.
#pragma once

#include "describe/compare_classes.h"

namespace patchcensus {

struct CountedMap {
  MapClasses map;  // With the names of the job's legend.
  ClassTerms terms;
  Legend classes;                // Those of the result, with their names there.
  std::set<std::string> groups;  // Their names.
};

// Whether the maps are known to follow one scheme. Nothing if a result does not describe its map.
[[nodiscard]] std::optional<bool> share_a_scheme(const MapClasses& one, const MapClasses& other);

struct Pairing {
  std::map<Code, Code> partners;  // By the class of the first job.
  std::set<Code> comparable;      // A job that lacks one of these has none of that land.
};

enum class Kinship : uint8_t { none, one_scheme, one_map };

[[nodiscard]] Pairing pair_classes(const CountedMap& one, const CountedMap& other, Kinship maps);

}  // namespace patchcensus
