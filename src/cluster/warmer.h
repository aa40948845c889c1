// Fills a worker's cache, while it is idle, with its pool's share of the map that it last worked on
// or was told to expect. Any of the pool's workers can then stand in for another without asking the
// store. A job's own reads always come first: they share the store's bandwidth.
#pragma once

#include <random>

#include "cluster/lead.h"

namespace patchcensus {

class Warmer {
 public:
  Warmer(Station& station, uint32_t pool);

  void on_forecast(const Forecast& forecast);
  void on_work(const Task& task);
  void on_rest();
  void on_fetching(const Fetching& fetching);

 private:
  struct Share {
    Forecast of;
    std::shared_ptr<const PackedMap> map;  // Null until `missing` is known.
    std::vector<size_t> missing;
    int64_t packs = 0;     // How many were missing at first.
    Instant next_step_at;  // Work in between may put it off, but not bring it forward.
  };

  bool wish_for(const Forecast& forecast);
  [[nodiscard]] Duration wait_for_our_turn();
  void go_on_after(Duration rest);
  void step();
  [[nodiscard]] Duration rest_after_step(Duration took);
  [[nodiscard]] static Result<Share> advance(Share share, uint32_t pool, Workloads& workloads);

  Station& station_;
  uint32_t pool_;
  std::minstd_rand dice_;
  std::optional<Share> wanted_;
  std::string warm_map_;  // The folder of the one that was finished last.
  std::optional<Instant> working_since_;
  bool is_stepping_ = false;
  uint64_t rests_ = 0;  // Each replaces the one before, whether it ends sooner or later.
};

}  // namespace patchcensus
