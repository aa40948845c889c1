#include "base/hang_watch.h"

#include <algorithm>
#include <vector>

namespace patchcensus {
namespace {

constexpr Duration look_every = std::chrono::milliseconds(500);

}  // namespace

HangWatch::Steps::iterator HangWatch::add(const std::string& user, std::function<void()> on_hang) {
  if (steps_.empty()) last_life_ = loop_.now();
  const auto step = std::make_shared<Step>();
  step->user_ = user;
  step->on_hang_ = std::move(on_hang);
  step->last_life_ = loop_.now();
  look_later();
  return steps_.insert(steps_.end(), step);
}

void HangWatch::remove(Steps::iterator place) {
  Step& step = **place;
  if (step.is_lost_) loop_.count_lost_thread(step.user_, -1);
  step.on_hang_ = nullptr;
  steps_.erase(place);
  last_life_ = loop_.now();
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
    if (!hangs(*step)) continue;
    if (step->on_hang_) to_tell.push_back(std::exchange(step->on_hang_, nullptr));
    if (step->was_seen_to_begin_ && !std::exchange(step->is_lost_, true)) {
      loop_.count_lost_thread(step->user_, 1);
    }
  }
  if (!steps_.empty()) look_later();
  for (const auto& tell : to_tell) tell();
}

}  // namespace patchcensus
