"""Keeps a client from adding to an overload with its retries. src/client/retry_budget.h has the same rules."""

import random

MOST_TOKENS = 10.0
TOKENS_PER_SUCCESS = 0.2
FIRST_PAUSE_SECONDS = 0.1
MOST_PAUSE_SECONDS = 2.0


class RetryBudget:
    """A retry that follows at once spends a token, and only successes earn them back.

    Threads may race for it, which miscounts a token at worst. A lock could be held across a fork.
    """

    def __init__(self) -> None:
        self._tokens = MOST_TOKENS

    @property
    def is_spent(self) -> bool:
        return self._tokens < 1

    def on_success(self) -> None:
        self._tokens = min(self._tokens + TOKENS_PER_SUCCESS, MOST_TOKENS)

    def on_failure(self) -> bool:
        """Says whether the next try may follow at once."""
        if self.is_spent:
            return False
        self._tokens -= 1
        return True


def pause_seconds(earlier_pauses: int) -> float:
    """Its length varies, so that the clients whom one outage has stopped do not come back together."""
    longest = min(FIRST_PAUSE_SECONDS * 2.0 ** min(earlier_pauses, 10), MOST_PAUSE_SECONDS)
    return random.SystemRandom().uniform(longest / 2, longest)
