// Computes a small share of the answers that came from stored indexes again, from the cells.
//
// Checksums catch damage, but not an entry that was wrong when it was written. A builder that has
// made such a mistake would make it again. So after a difference the map loses its indexes until a
// user asks for them, and every node forgets the answers that it remembers of that map.
//
// A node picks ControlSettings::recheck_percent of those answers, and keeps the newest of each
// kind. It computes one at a time, while it is idle, and then pauses so that rechecks take no more
// than that share of the workers' time.
#pragma once

#include "base/loop.h"
#include "census/whole_layer.h"
#include "exec/order.h"
#include "ledger/records.h"

namespace patchcensus {

struct Context;

class Rechecks {
 public:
  struct Sample {
    Order order;  // With the indexes that it had.
    std::vector<BoundMap> maps;
    WholeLayers answer;
  };

  explicit Rechecks(Context& context) : context_(context) {}

  // For each answer from an index. If it says so, offer that answer. `kind` is the index's, or
  // "job".
  [[nodiscard]] bool wants_one_from(const std::string& kind);
  void offer(const std::string& kind, Sample sample) { samples_[kind] = std::move(sample); }

  void on_poll();

  std::function<bool()> leave_queries_idle_cores = [] { return true; };

 private:
  [[nodiscard]] bool is_idle() const;
  void start(Sample sample);
  void on_outcome(const std::shared_ptr<const Sample>& sample, Result<Outcome> outcome);
  void give_up(const std::string& reason);
  void bar_maps();

  Context& context_;
  std::map<std::string, uint32_t> percent_spent_;  // These two by kind.
  std::map<std::string, Sample> samples_;
  std::string last_kind_;
  std::string running_;  // The id of its order.
  Instant pause_until_;
  std::shared_ptr<const Sample> wrong_;  // Until the ledger has that.
  bool is_busy_ = false;
};

// Takes its layers, or if it has none, its document as one.
[[nodiscard]] WholeLayers whole_layers_of(Outcome outcome);

}  // namespace patchcensus
