// Corrects the ledger's record of a map that 0.2.0 imported and that is now read transposed
// (grid/way_round.h). Jobs are admitted by the record's grid, and clients are told its size.
//
// The record has no CRS, so the manifest of each map with swapped axes is read once. Until then a
// job's window counts by the old shape, which is the one that its client was told.
//
// A node of 0.2.0 reads the map as it is stored, whatever the record says, and may take over any
// job. So the record stays as it is until every control node has been upgraded.
#pragma once

#include <set>

#include "control/context.h"

namespace patchcensus {

// For what goes by the map's own columns and rows, such as its pictures and the regions placed on
// it. Problem::unavailable while its record has the others.
[[nodiscard]] Result<> check_record_is_corrected(const MapRecord& map, bool is_transposed);

class TransposedMaps {
 public:
  static constexpr int offload_threads = 1;

  explicit TransposedMaps(Context& context) : context_(context) {}

  void on_poll();

 private:
  void correct(const MapRecord& map, const Reply<>& reply);
  void check_all_are_upgraded(const Reply<>& reply);

  Context& context_;
  Gate gate_{context_.loop, offload_threads};
  std::set<std::string> looked_at_;  // The folders of live maps.
};

}  // namespace patchcensus
