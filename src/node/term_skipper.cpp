#include "node/term_skipper.h"

#include <spdlog/spdlog.h>

#include "ledger/raft_log.h"
#include "node/etcd_command.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr auto pause_between_notes = 1s;

}  // namespace

Result<> TermSkipper::prepare_start(const std::function<bool()>& may_have_forgotten) {
  term_ = end_of_raft_log(ledger_dir(config_)).term;
  term_seen_ = last_markable_ = Clock::now();
  if (config_.control.size() == 1 || term_ == 0) return {};
  const bool needs_skip = may_have_forgotten();
  if (!skip_to_ && is_at_ceiling()) {
    const auto noted = witness_.refresh().and_then(
        [&] { return is_at_ceiling() || needs_skip ? note_skip() : Result<>(); });
    if (!noted) {
      return fail(Problem::unavailable,
                  "{} has seen too many elections that the store knows nothing of, and will not "
                  "vote until the store takes a note of them. {}",
                  config_.name, noted.error().message);
    }
  }
  // Without a claim, the store has just refused a write.
  if (!skip_to_ && needs_skip && (witness_.own_claim() == 0 || !note_skip()))
    skip_to_ = witness_.known_terms().unnoted_skip();
  const uint64_t term = std::exchange(skip_to_, std::nullopt).value_or(0);
  if (generation_of({term, 0}) != generation_of({term_, 0}) || term <= term_) return {};
  // If this disk takes no writes, etcd will fail on it too.
  if (const auto raised = raise_raft_term(ledger_dir(config_), term); !raised)
    spdlog::warn("{}", raised.error().message);
  return {};
}

bool TermSkipper::must_stop(const Result<MemberStatus>& status) {
  if (config_.control.size() == 1) return false;
  follow(status);
  if (!witness_.has_been_read()) return has_seen_an_election();
  const auto now = Clock::now();
  if (!status || !status->has_leader || !is_unmarkable()) last_markable_ = now;
  if (now - last_skip_ > 10 * patience()) skips_in_a_row_ = 0;
  if (is_at_ceiling()) return true;
  if (now < next_note_ || now - last_markable_ < patience()) return false;

  const bool is_noted = witness_.refresh() && is_unmarkable() && note_skip();
  next_note_ = Clock::now() + pause_between_notes;
  if (!is_noted) return false;
  spdlog::warn("The store has missed some of the ledger's terms; restarting etcd beyond them.");
  ++skips_in_a_row_;
  last_skip_ = Clock::now();
  return true;
}

// Without the store's terms we know no ceiling, and any allowance would be granted again at each
// restart. So the member stays only for the term of the quorum that it joined.
bool TermSkipper::has_seen_an_election() {
  if (term_ == joined_in_.value_or(term_)) {
    joined_in_ = term_;
    return false;
  }
  spdlog::warn(
      "The ledger has held an election, and this node has not read the store since it started; "
      "stopping etcd.");
  return true;
}

// How long the ledger may stay in a term that cannot be marked, as another node may have just
// skipped. It grows, since nodes on a slow store, or on two copies of one, would keep skipping past
// each other. A node that seems to have a copy leaves the skip to the others.
TermSkipper::Clock::duration TermSkipper::patience() const {
  constexpr int most_doublings = 12;
  return (store_.refusal().empty() ? 3s : 60s) * (1 << std::min(skips_in_a_row_, most_doublings));
}

// etcd shows the term of what it has applied. Leaders that commit nothing show only in the log.
void TermSkipper::follow(const Result<MemberStatus>& status) {
  const uint64_t quarter_step = witness_.known_terms().quarter_step();
  const std::chrono::milliseconds read_the_log_after((witness_.has_been_read() ? quarter_step : 4) *
                                                     config_.settings.ledger_election_ms / 2);
  uint64_t term = 0;
  if (status && std::exchange(applied_index_, status->applied.index) != status->applied.index) {
    term = status->applied.term;
  } else if (Clock::now() - term_seen_ > read_the_log_after) {
    term = end_of_raft_log(ledger_dir(config_)).term;
  } else {
    return;
  }
  term_seen_ = Clock::now();
  if (term_ > 0 && term >= term_ + 2 * quarter_step) jumped_to_ = term;
  term_ = std::max(term_, term);
}

// Any skip leaves at least a quarter of a step up to the true ceiling.
bool TermSkipper::is_at_ceiling() const {
  const KnownTerms known = witness_.known_terms();
  return known.governs(term_) &&
         term_ >= std::max(known.ceiling(), jumped_to_ + known.quarter_step());
}

bool TermSkipper::is_unmarkable() const {
  const KnownTerms known = witness_.known_terms();
  return !known.may_mark(term_, known.marked);
}

Result<> TermSkipper::note_skip() {
  const uint64_t from = std::max(term_, witness_.known_terms().latest());
  if (generation_of({from, 0}) != generation_of({term_, 0})) return {};
  TRY(check_room_to_skip_from(from));
  TRY(witness_.note_skip(from + step_from(from)));
  skip_to_ = from + step_from(from);
  return {};
}

}  // namespace patchcensus
