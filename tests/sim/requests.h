// What the simulated analysts ask for, on maps of a few hundred cells.
#pragma once

#include "base/json.h"
#include "grid/source.h"
#include "regions/geojson.h"
#include "sim/dice.h"

namespace patchcensus::sim {

inline constexpr const char* map_name = "land";

// What a poisonous job's tasks do to a worker as they write a part of the patch table, or
// what its result does to the control node that stores it.
enum class Poison {
  none,
  crashes,
  kills_silently,
  exhausts_workers,
  exhausts_drivers,
  kills_drivers_silently,
  is_never_stored,  // The store is unavailable for that job's writes, for good.

  // These are only bad luck. They strike some number of times, and the job must then succeed.
  meets_dying_workers,
  meets_dying_drivers,
  meets_stopping_drivers,
  meets_pausing_workers,  // Which are over their memory budget.
};

// The body carries the request's number where it alters nothing that matters: as "max_classes", or
// as a synthetic map's seed. So each job in the ledger can be traced to the request that made it.
struct Request {
  uint64_t number = 0;
  Json body;
  std::shared_ptr<const CellSource> source;    // Null for a census.
  std::shared_ptr<const std::string> geojson;  // Null unless a census has polygons.
  Poison poison = Poison::none;

  std::string job_id;  // Once the ledger holds one.
  bool is_acknowledged = false;
  bool is_refused_for_good = false;
};

[[nodiscard]] Request draw_census(uint64_t number, Shape map, Dice& dice);

// A census without outputs.
[[nodiscard]] Request draw_query(uint64_t number, Shape map, Dice& dice);

// Without "synth" in its body, its source must be uploaded first.
[[nodiscard]] Request draw_import(uint64_t number, Shape map, Dice& dice);

}  // namespace patchcensus::sim
