// Checks the store (store_check.h) slowly and for ever, for the metrics and the log.
//
// Nothing else finds an object that has rotted unread, or a replica that has taken the store's
// address and lacks something. It stops no change, or one lost object would stop a whole cluster.
// Each control node checks the store that it sees, and begins anew when it starts. The ledger
// remembers when a check last ended, so that restarts cannot hide that none does.
#pragma once

#include "control/check/store_check.h"
#include "control/context.h"

namespace patchcensus {

class BackgroundCheck {
 public:
  static constexpr int offload_threads = 1;

  explicit BackgroundCheck(Context& context) : context_(context) {}

  void on_poll();

  // Those that nobody has accepted, in the order of flaw_names.
  using Counts = std::array<uint64_t, flaw_names.size()>;
  [[nodiscard]] const Counts& losses() const { return losses_; }
  [[nodiscard]] uint64_t objects_read() const { return check_->objects_read(); }

  // The cluster's running time since it last came to its end, or else since the first began.
  [[nodiscard]] Duration age() const;

 private:
  void on_step(StoreCheck check, bool began_again);
  void share_last_end();

  Context& context_;
  std::shared_ptr<const StoreCheck> check_ = std::make_shared<StoreCheck>(std::nullopt);
  Counts losses_{};
  Instant began_ = context_.loop.now();
  std::optional<uint64_t> ended_clock_ms_;
  bool is_end_shared_ = false;
  std::optional<Instant> last_step_ = began_;  // Nothing while one is under way.
};

}  // namespace patchcensus
