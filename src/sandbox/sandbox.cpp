#include "sandbox/sandbox.h"

#include <malloc.h>
#include <algorithm>
#include <list>
#include <mutex>
#include <thread>

#include "base/bundle.h"
#include "base/memory_ceiling.h"
#include "base/process_memory.h"
#include "base/pulse.h"
#include "net/time_account.h"
#include "sandbox/watched_sandbox.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Fault = WatchedSandbox::Fault;
using Clock = std::chrono::steady_clock;

// The next task of an import usually comes within this time.
constexpr Duration longest_idle = 5s;
constexpr Duration review_every = 20ms;

// A task that waits keeps what it has done so far, but also its place on the worker.
constexpr Duration longest_wait_for_room = 20s;

// One crash may be the machine's fault, or come from what an earlier call has left behind.
constexpr int crashes_to_give_up = 2;
constexpr int most_tries = 4;

std::atomic<bool> is_used = false;

class IdleSandboxes {
 public:
  static IdleSandboxes& all() {
    static auto* const only = new IdleSandboxes;  // Threads may outlive main.
    return *only;
  }

  // The latest, which stands where the last read ended. Null if there is none.
  [[nodiscard]] std::unique_ptr<WatchedSandbox> take(const SandboxTerms& terms) {
    TimeAccount* const user = account_of_this_thread();
    // A priority cannot be raised again. Only an open source is worth more than that.
    const bool may_be_slow = !terms.opening.empty() || (user != nullptr && user->is_overdrawn());
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(idle_, [&](const Idle& each) {
      return each.user == user && each.subject == terms.subject &&
             (may_be_slow || !each.sandbox->has_low_priority());
    });
    if (found == idle_.end()) return nullptr;
    auto sandbox = std::move(found->sandbox);
    idle_.erase(found);
    return sandbox;
  }

  void keep(const std::string& subject, std::unique_ptr<WatchedSandbox> sandbox) {
    std::list<Idle> surplus;  // They end once the lock is released.
    const std::lock_guard lock(mutex_);
    if (!has_reviewer_) std::thread(&IdleSandboxes::review_until_none_is_left, this).detach();
    has_reviewer_ = true;
    const uint64_t bytes = sandbox->rest();
    idle_.push_front({account_of_this_thread(), subject, std::move(sandbox), Clock::now(), bytes});
    size_t own = 0;
    const auto extra = std::ranges::find_if(idle_, [&](const Idle& each) {
      return each.user == idle_.front().user && ++own > most_of_one_user;
    });
    if (extra != idle_.end()) surplus.splice(surplus.end(), idle_, extra);
    if (idle_.size() > most) surplus.splice(surplus.end(), idle_, std::prev(idle_.end()));
  }

  size_t most = 0;
  size_t most_of_one_user = 0;

 private:
  struct Idle {
    TimeAccount* user;
    std::string subject;
    std::unique_ptr<WatchedSandbox> sandbox;
    Clock::time_point since;
    uint64_t held_bytes;
  };

  // No task is refused memory for their sake. They end once all together pass the tasks' ceiling.
  void review_until_none_is_left() {
    for (bool is_needed = true; is_needed;) {
      std::this_thread::sleep_for(review_every);
      std::list<Idle> expired;
      const std::lock_guard lock(mutex_);
      uint64_t bytes = bytes_of_all_tasks();
      for (auto next = idle_.begin(); next != idle_.end();) {
        const auto each = next++;
        if (is_below_ceiling(bytes + each->held_bytes) &&
            Clock::now() - each->since < longest_idle) {
          bytes += each->held_bytes;
        } else {
          expired.splice(expired.end(), idle_, each);
        }
      }
      is_needed = has_reviewer_ = !idle_.empty();
    }
  }

  std::mutex mutex_;
  std::list<Idle> idle_;  // The latest first.
  bool has_reviewer_ = false;
};

// The oldest, which has had the most time to load its libraries. Null if none can start.
std::unique_ptr<WatchedSandbox> take_spare() {
  constexpr size_t wanted = 2;
  static auto* const mutex = new std::mutex;  // Threads may outlive main.
  static auto* const spares = new std::list<std::unique_ptr<WatchedSandbox>>;
  const std::lock_guard lock(*mutex);
  while (spares->size() <= wanted) {
    auto started = WatchedSandbox::start();
    if (!started) return nullptr;
    spares->push_back(std::move(*started));
  }
  auto oldest = std::move(spares->front());
  spares->pop_front();
  return oldest;
}

tl::unexpected<Error> error_for(Fault fault, const SandboxTerms& terms) {
  switch (fault) {
    case Fault::crashed:
      return fail(Problem::bad_input, "{} crashed GDAL; {}.", terms.activity, terms.advice);
    case Fault::out_of_time:
      return fail(Problem::bad_input, "{} takes GDAL more than {} s of processor time; {}.",
                  terms.activity, terms.processor_time / 1s, terms.advice);
    case Fault::out_of_memory:
      return fail(Problem::bad_input, "{} takes GDAL more than {} MiB of memory; {}.",
                  terms.activity, terms.memory_bytes >> 20, terms.advice);
    case Fault::no_room:
      return short_of_room();
    case Fault::called_off:
      return fail(Problem::unavailable, "{} was called off.", terms.activity);
    case Fault::lost:
      break;
  }
  return fail(Problem::unavailable,
              "A node's processes for GDAL keep being killed, or do not start; check its memory, "
              "and restart it if it has been upgraded.");
}

}  // namespace

void use_sandboxes(size_t most_idle, size_t most_of_one_user) {
  IdleSandboxes::all().most_of_one_user = most_of_one_user;
  IdleSandboxes::all().most = most_idle;
  std::ignore = bundle_folder();  // Before any upgrade.
  is_used = true;
}

bool uses_sandboxes() {
  return is_used;
}

Result<std::string> call_sandbox(const SandboxTerms& terms, std::string_view request,
                                 uint64_t most_reply_bytes) {
  // The caller has just freed what it put into a long request, and the sandbox needs that memory.
  constexpr size_t bytes_worth_a_trim = 8 << 20;
  if (request.size() > bytes_worth_a_trim) malloc_trim(0);
  MemoryTurn turn;
  std::unique_ptr<WatchedSandbox> sandbox = IdleSandboxes::all().take(terms);
  if (!sandbox && terms.wants_spares) sandbox = take_spare();
  for (int tries = 1, crashes = 0;; ++tries, sandbox.reset()) {
    if (!sandbox) {
      if (is_called_off()) return error_for(Fault::called_off, terms);
      TRY_ASSIGN(sandbox, WatchedSandbox::start());
    }
    const bool has_served = sandbox->is_ready();
    WatchedSandbox::Reply reply = sandbox->call(terms, request, most_reply_bytes, turn);
    if (reply) {
      // Its peak would count against a later call with a lower limit.
      const bool is_spent = terms.opening.empty() && sandbox->has_been_large();
      if (sandbox->is_ready() && !terms.subject.empty() && !is_spent) {
        IdleSandboxes::all().keep(terms.subject, std::move(sandbox));
      }
      return std::move(*reply);
    }
    const Fault fault = reply.error();
    if (fault == Fault::crashed && ++crashes < crashes_to_give_up) continue;
    if (fault == Fault::out_of_memory && has_served) continue;  // Earlier calls may hold some.
    const auto has_room = [&] { return sandbox->would_have_room(); };
    if (fault == Fault::no_room && tries < most_tries &&
        turn.await(longest_wait_for_room, has_room)) {
      continue;
    }
    if (fault == Fault::lost && tries < most_tries) continue;
    return error_for(fault, terms);
  }
}

tl::unexpected<Error> malformed_reply(const SandboxTerms& terms) {
  return fail(Problem::bad_input, "{} made GDAL give a malformed answer; {}.", terms.activity,
              terms.advice);
}

uint64_t memory_with_sandboxes_bytes() {
  return private_memory_bytes() + WatchedSandbox::bytes_of_all();
}

}  // namespace patchcensus
