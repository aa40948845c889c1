# Keeps a client from adding to an overload with its retries. src/api/retry_budget.h has the same
# rules: a retry that follows at once spends a token, and only successes earn them back.

most_tokens <- 10
tokens_per_success <- 0.2

spent_tokens <- function(cluster) max(0, cluster$spent_tokens)

is_spent <- function(cluster) spent_tokens(cluster) > most_tokens - 1

note_success <- function(cluster) {
  cluster$spent_tokens <- spent_tokens(cluster) - tokens_per_success
}

# Says whether the next try may follow at once.
note_failure <- function(cluster) {
  if (is_spent(cluster)) return(FALSE)
  cluster$spent_tokens <- spent_tokens(cluster) + 1
  TRUE
}

# Its length varies, so that the clients whom one outage has stopped do not come back together.
# The clock stands in for chance, since runif would change the user's random numbers.
pause_seconds <- function(earlier_pauses) {
  chance <- (as.numeric(Sys.time()) * 1000) %% 1
  min(0.1 * 2^earlier_pauses, 2) * (1 + chance) / 2
}
