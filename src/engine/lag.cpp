#include "engine/lag.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// Anything longer was a freeze, which says nothing of what comes next.
constexpr Duration longest_echo = 4s;
constexpr Duration longest_wait_for_a_core = 1s;

// Overload comes in waves, so the lag rises quickly and falls slowly.
constexpr std::chrono::duration<double> half_life = 3s;

}  // namespace

void LagMeter::on_ping(Instant due, Instant now) {
  ++unanswered_;
  if (timed_ping_) return;
  timed_ping_ = now - due > longest_wait_for_a_core ? now : due;
  echoes_until_timed_ = unanswered_;
}

void LagMeter::on_echo(Instant now) {
  if (unanswered_ == 0) return;
  --unanswered_;
  if (!timed_ping_ || --echoes_until_timed_ > 0) return;
  const Duration took = std::min(now - *std::exchange(timed_ping_, {}), longest_echo);
  const Duration since = now - std::exchange(measured_, now);
  const double kept = took > lag() ? 0.5 : std::exp2(-since / half_life);
  lag_ = took + std::chrono::duration_cast<Duration>(kept * (lag() - took));
}

void LagMeter::forget_pings() {
  timed_ping_.reset();
  unanswered_ = 0;
}

}  // namespace patchcensus
