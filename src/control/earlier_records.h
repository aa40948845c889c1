// Corrects, once, the records that an earlier release left in the ledger.
//
// Version 0.2.0 did not record how a map goes round the Earth, and a map whose columns do so is now
// read transposed (grid/way_round.h). Only the manifest can tell. So a node reads the manifest for
// each map whose record has not been corrected. The record gets what the import would record today,
// and keeps its revision.
#pragma once

#include <map>

#include "control/context.h"

namespace patchcensus {

// The map's columns and rows may yet change places, so no request can be judged by its record.
[[nodiscard]] bool awaits_correction(const MapRecord& map);

class EarlierRecords {
 public:
  static constexpr int offload_threads = 1;

  explicit EarlierRecords(Context& context) : context_(context) {}

  // Corrects one record at a time, and first those that are awaited.
  void on_poll();

 private:
  [[nodiscard]] bool is_due(const std::string& id) const;
  void correct(const Stored<MapRecord>& map);

  Context& context_;
  Gate gate_{context_.loop, offload_threads};
  bool is_busy_ = false;
  std::weak_ptr<const LiveRecords> all_current_in_;  // The names, if none of them needed it.
  std::map<std::string, Instant> next_tries_;        // After a failure, by a map's folder.
};

}  // namespace patchcensus
