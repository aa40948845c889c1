// Withdraws the indexes that must not be read, and submits a job for each series that lacks some.
//
// An index is withdrawn if a worker has found it faulty, or if it is a history that holds the cells
// of a map which is gone for good.
//
// A series gets its job once its maps have stayed the same for ControlSettings::index_pause, so 40
// years that are imported in a row get one history. The job runs for `cluster_user`.
//
// Every control node does this. Each transaction names the revisions of the maps that it changes,
// so only one node's holds.
#pragma once

#include "control/indexes/listing.h"

namespace patchcensus {

class IndexKeeper {
 public:
  explicit IndexKeeper(Context& context);
  IndexKeeper(const IndexKeeper&) = delete;
  IndexKeeper& operator=(const IndexKeeper&) = delete;
  ~IndexKeeper() { context_.runner.on_bad_derived = nullptr; }

  void on_poll();

 private:
  // A series that lacks an index.
  struct Need {
    Series maps;                // In `names_`.
    uint64_t versions = 0;      // A checksum of theirs.
    uint64_t due_clock_ms = 0;  // The earliest of a map that lacks one.
    Instant since;
    Instant last_import;
    bool has_import = false;  // A pending one, of a name like theirs.
  };

  [[nodiscard]] std::optional<Transaction> withdrawing();
  void find_needs();
  void note_imports();
  [[nodiscard]] bool is_due(const Need& need) const;
  [[nodiscard]] std::optional<Transaction> submitting() const;

  Context& context_;
  std::set<std::string> faulty_;  // Folders that workers have reported, until no map lists them.
  std::shared_ptr<const LiveRecords> names_;  // As they were when `needs_` were found.
  std::map<std::string, Need> needs_;         // By the name of the series' first map.
  Instant next_look_;
  bool is_busy_ = false;
};

}  // namespace patchcensus
