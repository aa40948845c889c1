// Corrects, once, the records that an earlier release left in the ledger.
//
// Version 0.2.0 did not record how a map goes round the Earth, and a map whose columns do so is now
// read transposed (grid/way_round.h). Only the manifest can tell. So a node reads the manifest for
// each record that has not been corrected, and rewrites the record:
//
//     a map          gets what its import would record today, and keeps its revision
//     a pending job  has its window transposed, if its map is
//
// The rest of the control node needs only the two questions below.
#pragma once

#include <map>

#include "control/context.h"

namespace patchcensus {

// The map's columns and rows may yet change places, so no request can be judged by its record.
[[nodiscard]] bool awaits_correction(const MapRecord& map);

// The same for the job's window, so the job must not start.
[[nodiscard]] bool awaits_correction(const JobRecord& job);

class EarlierRecords {
 public:
  static constexpr int offload_threads = 1;

  explicit EarlierRecords(Context& context) : context_(context) {}

  // Corrects one record at a time, and first those that are awaited.
  void on_poll();

 private:
  [[nodiscard]] bool is_due(const std::string& id) const;
  template <class Record>
  void correct(const std::string& id, const Stored<Record>& stored);

  Context& context_;
  Gate gate_{context_.loop, offload_threads};
  bool is_busy_ = false;
  std::map<std::string, Instant> next_tries_;  // After a failure, by a map's folder or a job's id.
};

}  // namespace patchcensus
