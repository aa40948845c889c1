// Offloads work as Loop does, and notices when it hangs, so that a hang costs one thread and no
// more.
//
// Work *hangs* once it has given no sign of life (pulse.h) for `hang_limit`. Nothing can stop a
// read that never returns. So its thread counts as *lost*, and the loop gets another in its place
// until the work shows life again or ends. Work that waits for a thread is alive as long as any
// other is.
#pragma once

#include <list>

#include "base/loop.h"
#include "base/pulse.h"
#include "base/result.h"

namespace patchcensus {

// At 3 s, 800 workers that shared one store ran their leaves again and again, and the first cold
// job never ended (journal/dispatch.md).
inline constexpr Duration hang_limit = std::chrono::seconds(15);

// What stands for the outcome of such work, if nobody waits for it any longer.
[[nodiscard]] inline tl::unexpected<Error> hung_store_call() {
  return fail(Problem::unavailable, "A call to the store hangs on this node; check its mount.");
}

// What the lost threads of this process held in memory when they were lost.
[[nodiscard]] uint64_t bytes_of_lost_threads();

// Used from the loop's thread.
class HangWatch {
 public:
  // One piece of work.
  class Step {
   public:
    Duration limit = hang_limit;  // Whoever has reason to expect a hang may lower it.

    [[nodiscard]] Duration processor_time() const { return pulse_.processor_time(); }

   private:
    friend HangWatch;
    Pulse pulse_;
    std::string user_;
    std::function<void()> on_hang_;
    std::function<void()> on_revival_;
    bool hung_at_last_look_ = false;
    uint64_t signs_seen_ = 0;
    bool was_seen_to_begin_ = false;
    Instant last_life_;
    bool is_lost_ = false;
    uint64_t lost_bytes_ = 0;
  };

  explicit HangWatch(Loop& loop) : loop_(loop) {}

  // Like offload_for. Whenever the work comes to hang, `on_hang` is called, and `on_revival` if it
  // goes on after all. `then` is still called if it ends.
  template <class Work, class Then>
  std::shared_ptr<Step> offload(const std::string& user, Work work, Then then,
                                std::function<void()> on_hang = {},
                                std::function<void()> on_revival = {}) {
    const auto place = add(user, std::move(on_hang), std::move(on_revival));
    std::shared_ptr<Step> step = *place;
    offload_for(
        loop_, user,
        [step, work = std::move(work)]() mutable {
          const Pulse::Scope watched(&step->pulse_);
          return work();
        },
        [this, place, then = std::move(then)](auto&& value) mutable {
          remove(place);
          then(std::forward<decltype(value)>(value));
        });
    return step;
  }

  // The same for work that nobody waits for once it hangs: `then` is given `otherwise` instead.
  // The work may still wake up beside whatever was begun since.
  template <class Work, class Value, class Then>
  void offload_or(const std::string& user, Work work, const Value& otherwise, Then then) {
    // NOLINTNEXTLINE(performance-unnecessary-value-param): clang-tidy 19 misses the move.
    const auto first = [then = std::move(then), is_over = std::make_shared<bool>()](Value value) {
      if (!std::exchange(*is_over, true)) then(std::move(value));
    };
    offload(user, std::move(work), first, [first, otherwise] { first(otherwise); });
  }

  // The same step. Once this pointer and its copies are gone, its work is called off (pulse.h).
  [[nodiscard]] static std::shared_ptr<Step> while_wanted(const std::shared_ptr<Step>& step) {
    return {step.get(), [step](Step* same) { same->pulse_.call_off(); }};
  }

  // That, for the node's own work on the store, if it gives a Result.
  template <class Work, class Then>
  void offload_or_give_up(Work work, Then then) {
    offload_or("", std::move(work), std::invoke_result_t<Work>(hung_store_call()), std::move(then));
  }

  [[nodiscard]] Instant last_life_of(Step& step);
  [[nodiscard]] Duration silence_of(Step& step) { return loop_.now() - last_life_of(step); }
  [[nodiscard]] bool hangs(Step& step) { return silence_of(step) > step.limit; }

  // Whether there is work, and none has shown life or ended for `hang_limit`.
  [[nodiscard]] bool all_hang() const {
    return !steps_.empty() && loop_.now() - last_life_ > hang_limit;
  }

 private:
  using Steps = std::list<std::shared_ptr<Step>>;

  Steps::iterator add(const std::string& user, std::function<void()> on_hang,
                      std::function<void()> on_revival);
  void set_lost(Step& step, bool is_lost);
  void remove(Steps::iterator place);
  void look_later();
  void look();

  Loop& loop_;
  Steps steps_;
  Instant last_life_;  // Of any step.
  bool is_look_due_ = false;
  std::shared_ptr<bool> exists_ = std::make_shared<bool>();  // The loop's timers may outlive us.
};

}  // namespace patchcensus
