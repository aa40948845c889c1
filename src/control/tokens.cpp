#include "control/tokens.h"

#include <algorithm>

#include "base/names.h"
#include "base/timestamp.h"
#include "control/name_change.h"
#include "control/spare_clock.h"
#include "ledger/keys.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

constexpr size_t max_tokens = 10'000;
constexpr char unknown_token[] = "The token is unknown or was revoked; ask an admin for a new one.";
constexpr char expired_token[] = "The token has expired";

// A token that was idle may send at once what its rate allows in this time.
constexpr Duration burst = std::chrono::seconds(1);

Result<> require_admin(const Caller& caller) {
  if (caller.is_admin()) return {};
  return fail(Problem::denied, "Only an admin may manage tokens; ask one.");
}

Result<Transaction> revoking(const LiveRecords& live, const std::string& token_id) {
  const auto token = std::ranges::find_if(
      live.tokens, [&](const auto& entry) { return entry.second.record.id == token_id; });
  if (token == live.tokens.end()) {
    return fail(Problem::not_found, "There is no token {}; see `patchcensus tokens`.", token_id);
  }
  const auto admin = std::ranges::find_if(live.tokens, [&](const auto& entry) {
    return entry.second.record.role == Role::admin && entry.second.record.expires_ms == 0 &&
           entry.first != token->first;
  });
  if (admin == live.tokens.end()) {
    return fail(Problem::conflict,
                "That is the last admin token that never expires; create another one first.");
  }
  // The second condition keeps two admins from locking each other out at the same moment.
  Transaction transaction{.conditions = {{keys::tokens + token->first, token->second.revision},
                                         {keys::tokens + admin->first, admin->second.revision}},
                          .only_withdraws = true};
  remove_live(transaction, keys::tokens + token->first);
  return transaction;
}

tl::unexpected<Error> has_expired(const TokenRecord& token) {
  return fail(Problem::denied, "{} ({}, at {}); ask an admin for a new one.", expired_token,
              token.id, rfc3339(token.expires_ms));
}

}  // namespace

Result<> check_founded(const LiveRecords& live) {
  if (live.clock.revision != absent) return {};
  return fail(Problem::unavailable, "The cluster is still being set up; try again in a moment.");
}

Result<const TokenRecord*> find_token(const LiveRecords& live, const std::string& token_hash) {
  if (const auto* token = find_in(live.tokens, token_hash)) {
    if (!token->record.expired) return &token->record;
    return has_expired(token->record);
  }
  TRY(check_founded(live));
  return fail(Error{Problem::denied, unknown_token});
}

Result<Caller> caller_with(const LiveRecords& live, const std::string& token_hash) {
  TRY_ASSIGN(const TokenRecord* token, find_token(live, token_hash));
  return Caller{token->user, token->role, token_hash, token->limits};
}

bool is_about_unknown_token(const Error& error) {
  return error.problem == Problem::denied &&
         (error.message == unknown_token || error.message.starts_with(expired_token));
}

Result<Transaction> on_behalf_of(const Caller& caller, const LiveRecords& live,
                                 Result<Transaction> change) {
  TRY(find_token(live, caller.token_hash));
  if (change) {
    change->conditions.push_back(
        {keys::tokens + caller.token_hash, live.tokens.at(caller.token_hash).revision});
  }
  return change;
}

void update_for(Context& context, const Caller& caller,
                const std::function<Result<Transaction>()>& plan, const Reply<>& reply) {
  context.ledger.update(
      [&context, caller, plan] { return on_behalf_of(caller, context.live(), plan()); }, reply);
}

TokenRecord Tokens::dated(TokenRecord token) const {
  token.id = context_.surroundings.random_id();
  token.created_ms = context_.surroundings.wall_clock_ms();
  return token;
}

void Tokens::on_poll() {
  const bool is_founded = context_.live().clock.revision != absent;
  const std::string& cluster_id = context_.settings.cluster_id;
  if (founding_ || (is_founded && (knows_cluster_ || cluster_id.empty()))) return;
  founding_ = true;
  Transaction founding{.conditions = {{is_founded ? keys::cluster : keys::clock, absent}}};
  if (!cluster_id.empty()) founding.puts.push_back({keys::cluster, cluster_id});
  if (!is_founded) {
    set_clock(founding, {});
    if (const std::string& secret = context_.settings.first_admin_token; !secret.empty()) {
      founding.puts.push_back({keys::tokens + sha256_of(secret),
                               encode_record(dated({.user = "admin", .role = Role::admin}))});
    }
  }
  context_.ledger.transact(founding, [this](const Result<Answer>& answer) {
    founding_ = false;
    knows_cluster_ = answer.has_value();
  });
}

Result<Caller> Tokens::at_last_poll(const std::string& token_hash) const {
  TRY_ASSIGN(Caller caller, caller_with(context_.live(), token_hash));
  const Stored<TokenRecord>& token = context_.live().tokens.at(token_hash);
  const TokenExpiry::Standing standing = expiry_.standing_of(token);
  if (standing == TokenExpiry::Standing::valid) return caller;
  if (standing == TokenExpiry::Standing::expired) return has_expired(token.record);
  return fail(Problem::unavailable,
              "By this control node's clock the token's date has passed, and the others have yet "
              "to say whether they agree; try again in a moment.");
}

void Tokens::identify(const std::string& secret, const Reply<Caller>& reply) {
  context_.ledger.catch_up([this, hash = sha256_of(secret), reply](const Result<>& caught_up) {
    reply(caught_up ? at_last_poll(hash) : fail(caught_up.error()));
  });
}

void Tokens::identify_unhurried(const std::string& secret, const Reply<Caller>& reply) {
  context_.ledger.catch_up_unhurried([this, hash = sha256_of(secret), reply](const Result<>& done) {
    reply(done ? at_last_poll(hash) : fail(done.error()));
  });
}

void Tokens::identify_quickly(const std::string& secret, const Reply<Caller>& reply) {
  const auto caller = at_last_poll(sha256_of(secret));
  caller ? reply(caller) : identify(secret, reply);
}

Duration Tokens::take_from_rate(const Caller& caller) {
  if (caller.limits.queries_per_second <= 0) return {};
  const Instant now = context_.loop.now();
  if (rate_spent_until_.size() > 2 * max_tokens)
    std::erase_if(rate_spent_until_, [&](const auto& each) { return each.second <= now; });
  Instant& until = rate_spent_until_.try_emplace(caller.token_hash, now).first->second;
  const auto each =
      floor<Duration>(std::chrono::duration<double>(1 / caller.limits.queries_per_second));
  const Duration wait = until + each - now - std::max(each, burst);
  if (wait > Duration()) return wait;
  until = std::max(until, now) + each;
  return {};
}

NewToken Tokens::with_secret(const TokenRecord& wanted) const {
  const Surroundings& dice = context_.surroundings;
  return {dated(wanted), "pc_" + dice.random_id() + dice.random_id() + dice.random_id()};
}

Result<Transaction> Tokens::creating(const Caller& caller, const NewToken& token) const {
  TRY(require_admin(caller));
  TRY(check_name("user", token.record.user));
  TRY(context_.ledger_quota.check_ledger());
  if (context_.live().tokens.size() >= max_tokens) {
    return fail(Problem::conflict, "There are {} tokens already; revoke some.", max_tokens);
  }
  return Transaction{
      .puts = {{keys::tokens + sha256_of(token.secret), encode_record(token.record)}}};
}

void Tokens::create(const Caller& caller, const TokenRecord& wanted, const Reply<NewToken>& reply) {
  const NewToken token = with_secret(wanted);
  const auto plan = [this, caller, token] { return creating(caller, token); };
  update_for(context_, caller, plan, [token, reply](const Result<>& stored) {
    stored ? reply(token) : reply(fail(stored.error()));
  });
}

// The id follows from the key, so that a repeat can name it.
void Tokens::create_once(const Caller& caller, const std::string& idempotency_key,
                         const std::string& request, const TokenRecord& wanted,
                         const Reply<NewToken>& reply) {
  NewToken token = with_secret(wanted);
  std::string& id = token.record.id;
  id = sha256_of(caller.user + "/" + idempotency_key).substr(0, id.size());
  const auto repeated =
      fail(Problem::conflict,
           "That Idempotency-Key has made the token {} already, and its secret cannot be shown "
           "again; if you lack it, revoke that token and use a new key.",
           id);
  const auto plan = [this, caller, token, repeated]() -> Result<Transaction> {
    TRY(require_admin(caller));
    for (const auto& [hash, other] : context_.live().tokens) {
      if (other.record.id == token.record.id) return repeated;  // It may outlive its receipt.
    }
    return creating(caller, token);
  };
  const auto answer = [this, token, repeated, reply](const Result<>& caught_up) {
    if (!caught_up) return reply(fail(caught_up.error()));
    context_.live().tokens.contains(sha256_of(token.secret)) ? reply(token) : reply(repeated);
  };
  const auto on_commit = [this, answer](const Result<Revision>& made) {
    made ? context_.ledger.catch_up(answer) : answer(fail(made.error()));
  };
  context_.ledger_quota.prepare(caller.user, [=, this](const Result<>& counted) {
    if (!counted) return answer(counted);
    // Without a receipt, the id alone finds a repeat, for as long as the token lasts.
    const bool gets_receipt = context_.ledger_quota.has_room_to_spare(caller.user);
    commit_name_change(context_, {caller, gets_receipt ? idempotency_key : ""},
                       "create token " + request, plan, on_commit);
  });
}

void Tokens::revoke(const Caller& caller, const std::string& token_id, const Reply<>& reply) {
  const auto plan = [this, caller, token_id]() -> Result<Transaction> {
    TRY(require_admin(caller));
    return revoking(context_.live(), token_id);
  };
  update_for(context_, caller, plan, reply);
}

Result<std::vector<TokenRecord>> Tokens::list(const Caller& caller) const {
  TRY(require_admin(caller));
  std::vector<TokenRecord> tokens;
  for (const auto& [hash, token] : context_.live().tokens) tokens.push_back(token.record);
  std::ranges::sort(tokens, {}, [](const TokenRecord& token) {
    return std::tie(token.user, token.created_ms, token.id);
  });
  return tokens;
}

}  // namespace patchcensus
