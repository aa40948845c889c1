// Tells which control nodes run. A node's lane cannot show that: it is a process of its own, and
// goes on while the node is frozen. So each node's loop sends the others a pulse every second.
//
// The verdict is only for operators to read. Takeovers go by the ledger (scheduling/silence.h).
#pragma once

#include <vector>

#include "control/proof/peers.h"

namespace patchcensus {

// Used from the loop's thread. Everything but pulses goes on to `next`.
class Pulses final : public EngineListener {
 public:
  Pulses(Loop& loop, Engine& engine, EngineListener& next, PeerSettings settings);

  [[nodiscard]] bool is_silent(size_t node) const;

  void on_lane_up(Lane lane) override { next_.on_lane_up(lane); }
  void on_lane_down(Lane lane) override { next_.on_lane_down(lane); }
  void on_message(Lane lane, std::string message) override;

 private:
  void send_later();

  Loop& loop_;
  Engine& engine_;
  EngineListener& next_;
  const PeerSettings settings_;
  std::vector<Instant> last_heard_;
};

}  // namespace patchcensus
