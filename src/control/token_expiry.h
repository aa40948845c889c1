// Ends the tokens whose date has come (journal/portal-tokens.md).
//
// No node refuses a token by its own clock. Each notes in the token's record that the date has
// passed, and the token has expired once a majority has. So all nodes agree, and one wrong clock
// ends no token. The record stays for as long as trash does, so that a refusal can give the reason.
//
// A restored ledger has forgotten those notes. So if a token's date had passed when a node started,
// that node takes the token only once another has since said that the date is still to come.
#pragma once

#include "control/context.h"

namespace patchcensus {

class TokenExpiry {
 public:
  explicit TokenExpiry(Context& context) : context_(context) {}

  void on_poll();

  enum class Standing { valid, in_doubt, expired };
  [[nodiscard]] Standing standing_of(const Stored<TokenRecord>& token) const;

 private:
  struct Start {
    int64_t wall_clock_ms = 0;
    Revision newest_token = absent;
  };

  [[nodiscard]] bool was_due_at_start(const TokenRecord& token, int64_t now_ms) const;
  void review(const std::string& hash, const Stored<TokenRecord>& token, int64_t now_ms,
              Transaction& changes) const;

  Context& context_;
  std::optional<Start> start_;  // At the first poll.
  Instant next_look_ = Instant::min();
};

}  // namespace patchcensus
