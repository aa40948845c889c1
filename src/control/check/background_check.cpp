#include "control/check/background_check.h"

#include <spdlog/spdlog.h>

namespace patchcensus {
namespace {

// So that a small store is not read again and again.
constexpr Duration begin_again_after = std::chrono::days(7);

}  // namespace

void BackgroundCheck::on_poll() {
  const Instant now = context_.loop.now();
  if (!last_step_ || now - *last_step_ < context_.settings.clock_step()) return;
  if (context_.settings.store_check_objects == 0 || !context_.proof().doubt().empty()) return;
  last_step_.reset();
  const bool begins_again = check_->has_read_all() && now - began_ >= begin_again_after;
  calls_.offload_or_give_up(
      [this, so_far = check_, begins_again]() -> Result<StoreCheck> {
        StoreCheck check = *so_far;
        if (begins_again) TRY(check.begin_again(context_.key_value));
        TRY(check.step(context_.key_value, context_.store,
                       {.objects = context_.settings.store_check_objects, .uses_threads = false}));
        return check;
      },
      [this, begins_again](Result<StoreCheck> check) {
        last_step_ = context_.loop.now();
        if (check) return on_step(std::move(*check), begins_again);
        spdlog::warn("Checking the store must wait for the next round: {}", check.error().message);
      });
}

void BackgroundCheck::on_step(StoreCheck check, bool began_again) {
  const Instant now = context_.loop.now();
  if (began_again) began_ = now;
  if (check.has_read_all() && (began_again || !check_->has_read_all())) ended_ = now;
  const std::vector<Loss> found = check.losses();
  check_ = std::make_shared<const StoreCheck>(std::move(check));
  const Counts before = std::exchange(losses_, {});
  for (const Loss& loss : found) ++losses_[static_cast<size_t>(loss.flaw)];
  if (found.empty() || losses_ == before || found.front().flaw == Flaw::archived) return;
  spdlog::error("{} `patchcensus store check` names all that is lost.", found.front().sentence());
}

}  // namespace patchcensus
