#include "base/hang_watch.h"

#include <algorithm>
#include <vector>

namespace patchcensus {
namespace {

constexpr Duration look_every = std::chrono::milliseconds(500);

std::atomic<uint64_t> lost_bytes_of_all = 0;

}  // namespace

uint64_t bytes_of_lost_threads() {
  return lost_bytes_of_all;
}

HangWatch::Steps::iterator HangWatch::add(const std::string& user, std::function<void()> on_hang,
                                          std::function<void()> on_revival) {
  if (steps_.empty()) last_life_ = loop_.now();
  const auto step = std::make_shared<Step>();
  step->user_ = user;
  step->on_hang_ = std::move(on_hang);
  step->on_revival_ = std::move(on_revival);
  step->last_life_ = loop_.now();
  look_later();
  return steps_.insert(steps_.end(), step);
}

void HangWatch::remove(Steps::iterator place) {
  Step& step = **place;
  set_lost(step, false);
  step.on_hang_ = step.on_revival_ = nullptr;
  steps_.erase(place);
  last_life_ = loop_.now();
}

void HangWatch::set_lost(Step& step, bool is_lost) {
  if (std::exchange(step.is_lost_, is_lost) == is_lost) return;
  lost_bytes_of_all -= std::exchange(step.lost_bytes_, is_lost ? step.pulse_.held_bytes() : 0);
  lost_bytes_of_all += step.lost_bytes_;
  loop_.count_lost_thread(step.user_, is_lost ? 1 : -1);
}

// That a step has begun says nothing for the others: on a mount that hangs, every step begins.
Instant HangWatch::last_life_of(Step& step) {
  if (!step.was_seen_to_begin_) {
    step.last_life_ = std::max(step.last_life_, last_life_);
    step.was_seen_to_begin_ = step.pulse_.has_begun();
    // It may have got its thread only because those before it were given up.
    if (step.was_seen_to_begin_ && loop_.now() - step.last_life_ > 2 * look_every) {
      step.last_life_ = loop_.now();
    }
  }
  if (const uint64_t signs = step.pulse_.signs(); std::exchange(step.signs_seen_, signs) != signs) {
    step.last_life_ = last_life_ = loop_.now();
  }
  return step.last_life_;
}

void HangWatch::look_later() {
  if (std::exchange(is_look_due_, true)) return;
  loop_.after(look_every, [this, exists = std::weak_ptr(exists_)] {
    if (!exists.expired()) look();
  });
}

void HangWatch::look() {
  is_look_due_ = false;
  std::vector<std::function<void()>> to_tell;
  for (const auto& step : steps_) {
    const bool does_hang = hangs(*step);
    set_lost(*step, does_hang && step->was_seen_to_begin_);
    if (std::exchange(step->hung_at_last_look_, does_hang) == does_hang) continue;
    if (const auto& tell = does_hang ? step->on_hang_ : step->on_revival_) to_tell.push_back(tell);
  }
  if (!steps_.empty()) look_later();
  for (const auto& tell : to_tell) tell();
}

}  // namespace patchcensus
