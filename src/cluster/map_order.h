// Ranks the maps that a worker should cache, by their use.
//
// A map's *heat* counts its tasks, and halves every two minutes. A map passes another only if it is
// over twice as hot. So under a steady load the order stands still, and a cache that is too small
// keeps the busiest maps, instead of loading whichever was used last (journal/one-cache.md).
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/loop.h"

namespace patchcensus {

struct RankedMap {
  std::string folder;
  bool is_idle = false;  // Others have been used for an hour since it was. It gets only one copy.
  bool is_used = false;  // It has had a task, and is not idle.
  bool has_had_jobs = false;  // Large ones, and not only queries.
};

class MapOrder {
 public:
  // A presence reports on each. Further maps are cached as their tasks read them.
  static constexpr size_t most_maps = 1024;

  // Puts a map first, unless it is ranked already.
  void add(const std::string& folder, Instant now);

  // Says whether ranked() has changed. A few small tasks are no reason to load a whole map.
  bool use(const std::string& folder, bool is_small, Instant now, bool is_job = false);

  void remove_if(const std::function<bool(const std::string& folder)>& condition);

  // Those that are used come first, and the idle ones last.
  [[nodiscard]] std::vector<RankedMap> ranked() const;

 private:
  struct Entry {
    uint64_t hash = 0;  // Of the folder.
    std::string folder;
    Instant used_at;
    double heat = 0;  // At that time.
    bool is_wanted = false;
    bool has_had_jobs = false;

    [[nodiscard]] double heat_at(Instant now) const;
  };

  std::vector<Entry>::iterator find_or_append(const std::string& folder, Instant now);
  [[nodiscard]] bool is_idle(const Entry& map) const;

  std::vector<Entry> maps_;
  Instant last_use_;
};

}  // namespace patchcensus
