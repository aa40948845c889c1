#include "api/call.h"

#include "base/printable.h"
#include "base/text.h"
#include "control/freed_names.h"

namespace patchcensus {
namespace {

// What the loop has spent on a request by the time that it is shed, roughly.
constexpr Duration time_to_shed = std::chrono::microseconds(50);

// Taken by a thread or by a timer, whichever comes first. The other then keeps no memory alive.
struct WorkInQueue {
  std::mutex mutex;
  std::optional<std::pair<Call, std::function<void()>>> both;

  auto take() {
    const std::lock_guard lock(mutex);
    auto taken = std::move(both);
    both.reset();
    return taken;
  }
};

Result<Revision> revision_in(const Call& call, const std::string& parameter) {
  if (!call.target.query.contains(parameter)) return any_revision;
  const auto revision = parse_number<Revision>(call.target.text(parameter));
  if (revision && *revision >= absent) return *revision;
  return fail(Problem::bad_input, "{} must be a revision that a list has shown, or 0.", parameter);
}

}  // namespace

Result<std::string> Call::idempotency_key() const {
  constexpr size_t max_key_bytes = 255;
  const auto& key = exchange->head().idempotency_key;
  if (!key || (!key->empty() && key->size() <= max_key_bytes)) return key.value_or("");
  return fail(Problem::bad_input, "An Idempotency-Key must have from 1 to {} bytes.",
              max_key_bytes);
}

// A misspelt condition must not leave the change unconditional.
Result<NameChange> Call::name_change(ChangeKind kind) const {
  for (const auto& [name, value] : target.query) {
    if (name == "if_revision" || name == "free_since" || name == "overwrite" || name == "name")
      continue;
    if ((name == "upload" || name == "private") && target.path.starts_with("/v1/regions/"))
      continue;
    return fail(Problem::bad_input, "The query has the unknown parameter '{}'; check its spelling.",
                printable(name.substr(0, 40)));
  }
  TRY_ASSIGN(const std::string key, idempotency_key());
  TRY_ASSIGN(const Revision if_revision, revision_in(*this, "if_revision"));
  TRY_ASSIGN(const Revision free_since, revision_in(*this, "free_since"));
  if (if_revision == absent && free_since == any_revision && kind != ChangeKind::purge)
    return lacks_free_since();
  if (free_since == any_revision || if_revision == absent || kind == ChangeKind::restore) {
    return NameChange{caller, key, if_revision, free_since};
  }
  return fail(Problem::bad_input, "free_since is for a free name; send if_revision=0 with it.");
}

void Call::read_body(uint64_t most_bytes, uint64_t memory_per_byte,
                     std::function<void(std::string)> then) const {
  // A body that comes in chunks does not say how long it is. One that is too long is never read.
  const uint64_t bytes = exchange->head().content_bytes.value_or(most_bytes);
  const auto reserved = reserve(bytes <= most_bytes ? memory_per_byte * bytes : 0);
  reserved ? exchange->read_body(most_bytes, std::move(then)) : refuse(reserved.error());
}

// After a 429, a client knows that no try of its request has changed anything. Finding that out is
// work, so a change gets a 503.
//
// Refusals have a queue of their own, or a client that asks again at once could fill the loop.
void Call::shed() const {
  const std::string queue = "/shed/" + caller.user;
  services.throttle.charge(queue, time_to_shed);
  const int status = is_change ? 503 : 429;
  services.throttle.post(queue, [exchange = exchange, status](const Throttle::Turn& /*turn*/) {
    Response response = problem_response(
        status,
        "This node has more of your requests than it can answer in time; send fewer at once, and "
        "pause before you try again.");
    response.headers["Retry-After"] = "1";
    exchange->respond(std::move(response));
  });
  ++context().meters.requests_shed;
  context().meters.refused_for_now += is_submission ? 1 : 0;
}

void Call::run_on(UserPool& pool, std::function<void()> work) const {
  exchange->end_turn();
  const auto waiting = std::make_shared<WorkInQueue>();
  waiting->both.emplace(*this, std::move(work));
  context().loop.after(longest_wait_for_a_thread, [waiting] {
    if (const auto late = waiting->take()) late->first.shed();
  });
  pool.post(caller.user, [waiting] {
    const auto next = waiting->take();
    if (next && !next->first.exchange->is_closed()) next->second();
  });
}

void Call::run_in_turn(Throttle& throttle, std::function<void()> work) const {
  exchange->end_turn();
  Throttle::Request request;
  request.work = [exchange = exchange, work = std::move(work)](Throttle::Turn turn) {
    exchange->hold_turn(std::move(turn));
    work();
  };
  if (!must_be_heard) {
    request.refuse = [call = *this] { call.shed(); };
    request.is_gone = [exchange = exchange] { return exchange->is_closed(); };
  }
  throttle.post(caller.user, std::move(request));
}

}  // namespace patchcensus
