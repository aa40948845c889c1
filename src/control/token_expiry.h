// Ends the tokens whose date has come (journal/portal-tokens.md).
//
// No node refuses a token by its own clock. Each notes in the token's record that the date has
// passed, and the token has expired once a majority has. So all nodes agree, and one wrong clock
// ends no token. The record stays for as long as trash does, so that a refusal can give the reason.
#pragma once

#include "control/context.h"

namespace patchcensus {

class TokenExpiry {
 public:
  explicit TokenExpiry(Context& context) : context_(context) {}

  void on_poll();

 private:
  void review(const std::string& hash, const Stored<TokenRecord>& token, int64_t now_ms,
              Transaction& changes) const;

  Context& context_;
  Instant next_look_ = Instant::min();
};

}  // namespace patchcensus
