#include "control/check/background_check.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace patchcensus {
namespace {

// So that a small store is not read again and again.
constexpr Duration begin_again_after = std::chrono::days(7);

// Raises the ledger's record to `ended_ms`, or creates it at `now_ms`. Gives what it then holds.
Result<uint64_t> note_last_end(KeyValue& ledger, std::optional<uint64_t> ended_ms,
                               uint64_t now_ms) {
  TRY_ASSIGN(const auto entry, ledger.get(keys::store_checked));
  if (entry) {
    const auto noted = decode_record<ClockRecord>(*entry);
    if (noted && noted->record.clock_ms >= ended_ms.value_or(0)) return noted->record.clock_ms;
  }
  const ClockRecord end{ended_ms.value_or(now_ms)};
  TRY(ledger.transact({.puts = {{keys::store_checked, encode_record(end)}}}));
  return end.clock_ms;
}

}  // namespace

Duration BackgroundCheck::age() const {
  if (!ended_clock_ms_) return context_.loop.now() - began_;
  const uint64_t now_ms = context_.live().clock.record.clock_ms;
  return std::chrono::milliseconds(now_ms - std::min(now_ms, *ended_clock_ms_));
}

void BackgroundCheck::on_poll() {
  const Instant now = context_.loop.now();
  if (!last_step_ || now - *last_step_ < context_.settings.clock_step()) return;
  if (context_.settings.store_check_objects == 0 || !context_.proof().doubt().empty()) return;
  last_step_.reset();
  const bool begins_again = check_->has_tried_all() && now - began_ >= begin_again_after;
  offload_for(
      context_.loop,
      [this, so_far = check_, begins_again]() -> Result<StoreCheck> {
        StoreCheck check = *so_far;
        if (begins_again) TRY(check.begin_again(context_.key_value));
        const Result<> stepped =
            check.step(context_.key_value, context_.store,
                       {.objects = context_.settings.store_check_objects, .uses_threads = false});
        if (!check.has_tried_all() || check.has_read_all()) TRY(stepped);
        if (!stepped) spdlog::warn("Checking the store cannot end: {}", stepped.error().message);
        return check;
      },
      [this, begins_again](Result<StoreCheck> check) {
        if (check) {
          on_step(std::move(*check), begins_again);
        } else {
          spdlog::warn("Checking the store must wait for the next round: {}",
                       check.error().message);
        }
        share_last_end();
      });
}

// The last part of each step.
void BackgroundCheck::share_last_end() {
  if (is_end_shared_) {
    last_step_ = context_.loop.now();
    return;
  }
  offload_for(
      context_.loop,
      [this, ended_ms = ended_clock_ms_, now_ms = context_.live().clock.record.clock_ms] {
        return note_last_end(context_.key_value, ended_ms, now_ms);
      },
      [this](const Result<uint64_t>& noted) {
        last_step_ = context_.loop.now();
        is_end_shared_ = noted.has_value();
        if (noted) ended_clock_ms_ = *noted;
      });
}

void BackgroundCheck::on_step(StoreCheck check, bool began_again) {
  const Instant now = context_.loop.now();
  if (began_again) began_ = now;
  if (check.has_read_all() && (began_again || !check_->has_read_all())) {
    ended_clock_ms_ = context_.live().clock.record.clock_ms;
    is_end_shared_ = false;
  }
  const std::vector<Loss> found = check.losses();
  check_ = std::make_shared<const StoreCheck>(std::move(check));
  const Counts before = std::exchange(losses_, {});
  for (const Loss& loss : found) ++losses_[static_cast<size_t>(loss.flaw)];
  if (found.empty() || losses_ == before || found.front().flaw == Flaw::archived) return;
  spdlog::error("{} `patchcensus store check` names all that is lost.", found.front().sentence());
}

}  // namespace patchcensus
