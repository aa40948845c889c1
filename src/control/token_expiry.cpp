#include "control/token_expiry.h"

#include "ledger/keys.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 100ms;  // Under load, polls come far more often.
constexpr size_t most_tokens_at_once = 32;

}  // namespace

void TokenExpiry::on_poll() {
  if (context_.loop.now() < next_look_) return;
  next_look_ = context_.loop.now() + look_every;
  const int64_t now_ms = context_.surroundings.wall_clock_ms();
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

void TokenExpiry::review(const std::string& hash, const Stored<TokenRecord>& token, int64_t now_ms,
                         Transaction& changes) const {
  const ControlSettings& settings = context_.settings;
  const uint64_t clock_ms = context_.live().clock.record.clock_ms;
  const bool is_due = now_ms >= token.record.expires_ms;
  if (token.record.expired ? clock_ms < token.record.due_clock_ms
                           : is_due == token.record.due_on_nodes.contains(settings.node_name)) {
    return;
  }
  const std::string key = keys::tokens + hash;
  changes.conditions.push_back({key, token.revision});
  if (token.record.expired) return remove_live(changes, key);
  TokenRecord next = token.record;
  if (next.due_on_nodes.erase(settings.node_name) == 0)
    next.due_on_nodes.insert(settings.node_name);
  next.expired = next.due_on_nodes.size() > settings.control_nodes / 2;
  next.due_clock_ms = clock_ms + settings.trash_expiry / 1ms;
  changes.puts.push_back({key, encode_record(next)});
}

}  // namespace patchcensus
