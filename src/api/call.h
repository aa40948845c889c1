// A request that has found its route and shown its token. Routes run on the loop's thread.
//
// Whatever a request spends is counted for its user first: memory by a Quota, the loop's thread by
// a Throttle, other threads by a UserPool, and its socket by the ConnectionTable.
#pragma once

#include "api/metered_exchange.h"
#include "api/picture_cache.h"
#include "api/request_text.h"
#include "api/responses.h"
#include "base/reserve.h"
#include "control/control.h"
#include "control/name_change.h"
#include "control/visible.h"
#include "net/user_pool.h"

namespace patchcensus {

// Every control node holds every pending job's request in memory.
inline constexpr uint64_t max_json_bytes = 64 * 1024;

// A list of empty objects grows 30 times when it is parsed, and a few copies are made of it.
inline constexpr uint64_t memory_per_json_byte = 128;

// One piece of an upload, or one job's polygons, can hold a thread for many seconds.
inline constexpr Duration longest_wait_for_a_thread = std::chrono::seconds(25);

// What the routes share.
struct Services {
  Control& control;
  PictureCache picture_cache{control.context.store};
  Quota memory{control.context.settings.request_memory_bytes};

  // One user may fill one batch of calls to the ledger, and all but one of the threads that place
  // polygons on a map.
  Throttle throttle{control.context.loop, Batcher::most_in_a_batch};
  Throttle region_throttle{
      control.context.loop,
      RegionAdmission::offload_threads - 1,
      {.in_a_burst = longest_wait_for_a_thread, .when_overloaded = std::chrono::seconds(5)}};

  // Separate pools, so that a user's result does not wait behind the same user's gigabytes of
  // tables. Pictures get only the time that nothing else wants, so panning cannot slow a job.
  UserPool quick{{.threads = 64, .threads_per_user = 24}};
  UserPool bulk{{.threads = 32, .threads_per_user = 8, .niceness = 5}};
  UserPool pictures{{.threads = 12, .threads_per_user = 4, .niceness = 19}};
};

struct Call {
  Services& services;
  std::shared_ptr<MeteredExchange> exchange;
  Target target;
  std::vector<std::string> parts;  // What stands in the path for each {name}.
  Caller caller;
  std::shared_ptr<const Json> body;         // Shared, since each step of a request copies its Call.
  std::shared_ptr<const std::string> text;  // A small body that the route is to parse itself.
  Instant arrived;
  bool is_change = false;
  bool is_submission = false;
  bool must_be_heard = false;  // It ends work or rights, as a cancel does, so no queue drops it.

  [[nodiscard]] Control& control() const { return services.control; }
  [[nodiscard]] Context& context() const { return services.control.context; }
  [[nodiscard]] Visible visible() const { return {context().live(), caller}; }

  void refuse(const Error& error) const { exchange->respond(problem_response(error)); }

  // For a request that has waited too long, or would.
  void shed() const;

  // Empty if the request has none.
  [[nodiscard]] Result<std::string> idempotency_key() const;

  // The caller, and the conditions in the request's headers and query. A restore has an item's
  // revision and needs a free name, so it alone may have both conditions. A purge takes no name,
  // so it alone may have if_revision=0 without free_since.
  enum class ChangeKind : uint8_t { of_name, restore, purge };
  [[nodiscard]] Result<NameChange> name_change(ChangeKind kind = ChangeKind::of_name) const;

  // Call this before spending more memory than a short answer needs.
  [[nodiscard]] Result<> reserve(uint64_t bytes) const { return exchange->reserve(bytes); }

  // For work that learns as it goes how much it needs.
  [[nodiscard]] Reserve reserver() const {
    return std::bind_front(&MeteredExchange::reserve_in_all, exchange);
  }

  // Reserves `memory_per_byte` for each byte of the body, and reads it. It either refuses the call
  // or runs `then` on the server's thread.
  void read_body(uint64_t most_bytes, uint64_t memory_per_byte,
                 std::function<void(std::string)> then) const;

  // These run work that may block, and end the request's turn on the loop's thread. They drop the
  // work if the client has gone, and shed the request if it waits too long for a thread.
  void run_on(UserPool& pool, std::function<void()> work) const;
  void run_quick(std::function<void()> work) const { run_on(services.quick, std::move(work)); }
  void run_bulk(std::function<void()> work) const { run_on(services.bulk, std::move(work)); }

  // Runs `work` on the loop's thread in the user's next turn, with the same two exceptions.
  void run_in_turn(Throttle& throttle, std::function<void()> work) const;
  void run_in_turn(std::function<void()> work) const {
    run_in_turn(services.throttle, std::move(work));
  }

  // A Reply that answers with the error, or with what `present` makes of the value.
  template <class Present>
  [[nodiscard]] auto replying(Present present) const {
    return [&throttle = services.throttle, user = caller.user, exchange = exchange,
            present](const auto& result) {
      throttle.charge(user, [&] {
        exchange->respond(result ? *result.map(present) : problem_response(result.error()));
      });
    };
  }
};

}  // namespace patchcensus
