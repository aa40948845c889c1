#include "control/token_expiry.h"

#include "ledger/keys.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 100ms;  // Under load, polls come far more often.
constexpr Duration usual_delay_of_a_note = 5s;
constexpr size_t most_tokens_at_once = 32;

}  // namespace

void TokenExpiry::on_poll() {
  if (context_.loop.now() < next_look_) return;
  next_look_ = context_.loop.now() + look_every;
  const int64_t now_ms = context_.surroundings.wall_clock_ms();
  if (!start_) {
    start_ = Start{now_ms};
    for (const auto& [hash, token] : context_.live().tokens)
      start_->newest_token = std::max(start_->newest_token, token.revision);
  }
  Transaction changes;
  for (const auto& [hash, token] : context_.live().tokens) {
    if (token.record.expires_ms != 0) review(hash, token, now_ms, changes);
    // Two removals might be noted in one slot (ledger/mirror.h).
    if (changes.conditions.size() == most_tokens_at_once || !changes.removals.empty()) break;
  }
  if (!changes.writes()) return;
  next_look_ = Instant::max();
  context_.ledger.transact(changes, [this](const Result<Answer>& answer) {
    next_look_ = context_.loop.now() + (answer ? Duration() : look_every);
    if (answer) context_.ledger.catch_up([](const Result<>& /*then_we_look_again*/) {});
  });
}

TokenExpiry::Standing TokenExpiry::standing_of(const Stored<TokenRecord>& token) const {
  const TokenRecord& record = token.record;
  if (record.expired) return Standing::expired;
  if (record.expires_ms == 0) return Standing::valid;
  const int64_t now_ms = context_.surroundings.wall_clock_ms();
  // A node that only reads, as in a rehearsal, has no other to ask.
  if (context_.surroundings.refusal_of_changes && now_ms >= record.expires_ms)
    return Standing::expired;
  // Nor can a node note the date while its store is away, or while it is paused.
  if (now_ms >= record.expires_ms && !record.due_on_nodes.contains(context_.settings.node_name) &&
      (now_ms - record.expires_ms > usual_delay_of_a_note / 1ms ||
       !context_.surroundings.store_refusal().empty()))
    return Standing::in_doubt;
  const bool is_vouched_for = start_ && token.revision > start_->newest_token && record.is_disputed;
  return was_due_at_start(record, now_ms) && !is_vouched_for ? Standing::in_doubt : Standing::valid;
}

bool TokenExpiry::was_due_at_start(const TokenRecord& token, int64_t now_ms) const {
  return token.expires_ms <= (start_ ? std::min(start_->wall_clock_ms, now_ms) : now_ms);
}

void TokenExpiry::review(const std::string& hash, const Stored<TokenRecord>& token, int64_t now_ms,
                         Transaction& changes) const {
  const ControlSettings& settings = context_.settings;
  const uint64_t clock_ms = context_.live().clock.record.clock_ms;
  const bool is_due = now_ms >= token.record.expires_ms;
  TokenRecord next = token.record;
  next.due_on_nodes.erase(settings.node_name);
  if (is_due) next.due_on_nodes.insert(settings.node_name);
  next.is_disputed = !is_due && !next.due_on_nodes.empty();
  const bool has_news =
      next.due_on_nodes != token.record.due_on_nodes ||
      (next.is_disputed && !token.record.is_disputed) ||
      (was_due_at_start(token.record, now_ms) && token.revision <= start_->newest_token);
  if (token.record.expired ? clock_ms < token.record.due_clock_ms : !has_news) return;
  const std::string key = keys::tokens + hash;
  changes.conditions.push_back({key, token.revision});
  if (token.record.expired) return remove_live(changes, key);
  next.expired = next.due_on_nodes.size() > settings.control_nodes / 2;
  next.due_clock_ms = clock_ms + settings.trash_expiry / 1ms;
  changes.puts.push_back({key, encode_record(next)});
}

}  // namespace patchcensus
