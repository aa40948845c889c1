// Fills a worker's cache, while it is idle, with its pool's share of the map that it last worked on
// or was told to expect. A job's own reads always come first: they share the store's bandwidth.
#pragma once

#include "cluster/lead.h"

namespace patchcensus {

class Warmer {
 public:
  Warmer(Station& station, uint32_t pool) : station_(station), pool_(pool) {}

  void on_forecast(const Forecast& forecast);
  void on_work(const Task& task);
  void on_rest();

  void on_fetching(const Fetching& fetching);

 private:
  struct Wish {
    Order order;
    PlanSettings plan;
    bool is_forecast = false;
  };

  void stop();
  void warm_after(Duration rest);
  void warm();

  Station& station_;
  uint32_t pool_;
  std::optional<Wish> wanted_;
  std::string warm_map_;  // The folder of the one that was finished last.
  std::shared_ptr<LeafWatch> running_;
  uint64_t stops_ = 0;
  std::optional<Instant> working_since_;
};

}  // namespace patchcensus
