// Who is asking. The ledger holds only the SHA-256 of each token, which is long and random, and so
// needs neither salt nor a slow hash.
#pragma once

#include <string>
#include <vector>

#include "control/context.h"
#include "control/token_expiry.h"

namespace patchcensus {

// Identifying a caller catches up with the ledger, so what acts for one at once reads linearizably.
struct Caller {
  std::string user;
  Role role = Role::analyst;
  std::string token_hash;
  TokenLimits limits;

  [[nodiscard]] bool is_admin() const { return role == Role::admin; }
  [[nodiscard]] bool may_act_for(const std::string& owner) const {
    return is_admin() || user == owner;
  }
};

struct NewToken {
  TokenRecord record;
  std::string secret;  // Shown this once.
};

class Tokens {
 public:
  Tokens(Context& context, const TokenExpiry& expiry) : context_(context), expiry_(expiry) {}

  // Founds a new ledger with its first admin token.
  void on_poll();

  // Problem::denied if there is no such token.
  void identify(const std::string& secret, const Reply<Caller>& reply);

  // As strict, but shares its poll with others that come in the next moments.
  void identify_unhurried(const std::string& secret, const Reply<Caller>& reply);

  // Trusts the last poll if that knew the token. For submissions, whose transaction checks again.
  void identify_quickly(const std::string& secret, const Reply<Caller>& reply);

  [[nodiscard]] Result<Caller> at_last_poll(const std::string& token_hash) const;

  // Counts a query against the token's rate on this node. If that allows none now, it returns how
  // long to wait.
  [[nodiscard]] Duration take_from_rate(const Caller& caller);

  // These are for admins. The first two give `wanted` its id and its date. No secret is kept, so a
  // repeat with the same key and `request` gets Problem::conflict, which names the token's id.
  void create(const Caller& caller, const TokenRecord& wanted, const Reply<NewToken>& reply);
  void create_once(const Caller& caller, const std::string& idempotency_key,
                   const std::string& request, const TokenRecord& wanted,
                   const Reply<NewToken>& reply);
  void revoke(const Caller& caller, const std::string& token_id, const Reply<>& reply);
  [[nodiscard]] Result<std::vector<TokenRecord>> list(const Caller& caller) const;

 private:
  [[nodiscard]] TokenRecord dated(TokenRecord token) const;
  [[nodiscard]] NewToken with_secret(const TokenRecord& wanted) const;
  [[nodiscard]] Result<Transaction> creating(const Caller& caller, const NewToken& token) const;

  Context& context_;
  const TokenExpiry& expiry_;
  bool founding_ = false;
  bool knows_cluster_ = false;  // A ledger that version 0.2.0 founded has yet to be told.
  std::map<std::string, Instant> rate_spent_until_;  // By the token's hash.
};

// Fails until the first admin token is in the ledger.
[[nodiscard]] Result<> check_founded(const LiveRecords& live);

[[nodiscard]] Result<const TokenRecord*> find_token(const LiveRecords& live,
                                                    const std::string& token_hash);
[[nodiscard]] Result<Caller> caller_with(const LiveRecords& live, const std::string& token_hash);

// Whether the error is one of those two's, for a token that is unknown, revoked or expired.
[[nodiscard]] bool is_about_unknown_token(const Error& error);

// Makes a change conditional on the caller's token. Every change that a caller asks for goes
// through this, because a request can be held open until long after its token was checked.
[[nodiscard]] Result<Transaction> on_behalf_of(const Caller& caller, const LiveRecords& live,
                                               Result<Transaction> change);

// LedgerSession::update, on behalf of the caller.
void update_for(Context& context, const Caller& caller,
                const std::function<Result<Transaction>()>& plan, const Reply<>& reply);

}  // namespace patchcensus
