#include "api/call.h"

#include "base/printable.h"
#include "base/text.h"
#include "control/freed_names.h"

namespace patchcensus {
namespace {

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

void Call::run_on(UserPool& pool, std::function<void()> work) const {
  exchange->end_turn();
  pool.post(caller.user, std::move(work));
}

void Call::run_in_turn(Throttle& throttle, std::function<void()> work) const {
  exchange->end_turn();
  throttle.post(caller.user, [exchange = exchange, work = std::move(work)](Throttle::Turn turn) {
    if (exchange->is_closed()) return;
    exchange->hold_turn(std::move(turn));
    work();
  });
}

}  // namespace patchcensus
