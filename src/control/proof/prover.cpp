#include "control/proof/prover.h"

#include <algorithm>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// So that a job's start and its acknowledgement share a round.
constexpr Duration gathering = 300us;

constexpr Duration ask_again_after = 100ms;
constexpr Duration overdue_after = 5s;

// A bucket charges for each look, so a round first asks only as many nodes as it needs. Now and
// then it asks all, to find the quickest, and so that a node with a copy learns of it.
constexpr Duration ask_all_every = 5s;

// Patience doubles while the others are too late, so that a slow store still gets work done.
constexpr Duration least_patience = 1s;
constexpr Duration most_patience = 16s;

// After a round that failed. It doubles too.
constexpr Duration shortest_pause = 20ms;
constexpr Duration longest_pause = 500ms;

// An old stamp stays this long, so that a listing cannot miss both it and its successor.
constexpr Duration keep_old_stamps_for = 2s;
constexpr Duration longest_step = 1s;

}  // namespace

Prover::Prover(Parts parts, const PeerSettings& settings)
    : parts_(std::move(parts)),
      node_(settings.node),
      nodes_(settings.nodes),
      peers_(parts_.loop, parts_.engine, parts_.timely_store, parts_.ledger, settings,
             {.on_answer = std::bind_front(&Prover::on_answer, this),
              .on_missing_stamp = [this] { want_round(); },
              .place = [this] { return parts_.store.place(); }}),
      sightings_(parts_.loop, parts_.engine, parts_.timely_store, settings, parts_.random()),
      question_id_(parts_.random()),
      patience_(least_patience) {
  set_doubt(fail(Problem::unavailable,
                 "This node has not yet shown that its store is the live one; try again."));
  want_round();
}

void Prover::prove(Reply<std::string> reply) {
  waiting_.replies.push_back(std::move(reply));
  want_round();
}

void Prover::prove_written(std::function<void()> on_stamped, Reply<std::string> reply) {
  waiting_.on_stamped.push_back(std::move(on_stamped));
  prove(std::move(reply));
}

void Prover::once_proven(std::function<void()> then) {
  prove([then = std::move(then)](const Result<std::string>& proven) {
    if (proven) then();
  });
}

bool Prover::is_current() const {
  return has_proof_ && (!round_ || parts_.loop.now() - round_->began < overdue_after + round_time_);
}

void Prover::on_lane_up(Lane lane) {
  if (is_asking(question_id_)) peers_.ask(round_->prepared->question, all_nodes);
  parts_.next.on_lane_up(lane);
}

void Prover::on_message(Lane lane, std::string message) {
  if (!peers_.take(lane, message) && !sightings_.take(lane, message))
    parts_.next.on_message(lane, std::move(message));
}

void Prover::want_round() {
  is_round_wanted_ = true;
  if (round_ || std::exchange(is_round_planned_, true)) return;
  parts_.loop.after(std::max(pause_, gathering), [this] { begin_round(); });
}

void Prover::begin_round() {
  is_round_wanted_ = is_round_planned_ = false;
  const bool needs_marks = !has_proof_ || waiting_.on_stamped.empty() ||
                           waiting_.on_stamped.size() < waiting_.replies.size();
  round_ = Round{parts_.loop.now(), std::exchange(waiting_, {})};
  offload_for(
      parts_.loop,
      [this, id = ++question_id_, nonce = (life_ << 32) | (parts_.random() >> 32),
       is_in_doubt = !doubt_.empty(),
       needs_marks] { return prepare(id, nonce, is_in_doubt, needs_marks); },
      [this](const Result<Prepared>& prepared) {
        prepared ? on_prepared(*prepared) : end_round(fail(prepared.error()));
      });
}

// A stamp that no majority found is removed, and its number is used again. Otherwise a node on a
// copy would make that copy look ever newer to the nodes that share it. For the same reason, none
// may count in a store that lacks our last one. In a folder we look for that first. In a bucket
// that would be a third step, so the new stamp names it.
Result<Stamp> Prover::next_stamp(uint64_t nonce, bool is_in_doubt) {
  Store& store = parts_.timely_store;
  if (const auto unproven = exchange_last_written(std::nullopt))
    std::ignore = store.remove(unproven->key());
  const std::optional<Stamp> newest = stamped_.newest();
  if (!newest) TRY(stamped_.note_earlier_processes(node_));
  if (is_in_doubt || !newest) {
    TRY(stamped_.check_recorded_stamps());
    TRY(place_.check_if_elsewhere());
  }
  if (!newest) {
    TRY_ASSIGN(const auto stamps, list_stamps(store));
    return Stamp{node_, highest_number(stamps, node_) + 1, nonce};
  }
  if (store.is_remote())
    return Stamp{node_, newest->number + 1, nonce, static_cast<uint32_t>(newest->nonce)};
  TRY(stamped_.check_own_stamp());
  return Stamp{node_, newest->number + 1, nonce};
}

// Another folder may have been mounted since the look.
Result<> Prover::put_stamp(const Stamp& stamp) const {
  const std::optional<Stamp> newest = stamped_.newest();
  return newest && !parts_.store.is_remote() ? parts_.store.put_beside(stamp.key(), newest->key())
                                             : parts_.timely_store.put(stamp.key(), "");
}

Result<Prover::Prepared> Prover::prepare(uint64_t id, uint64_t nonce, bool is_in_doubt,
                                         bool needs_marks) {
  OwningLedger& ledger = parts_.ledger;
  TRY_ASSIGN(const Stamp stamp, next_stamp(nonce, is_in_doubt));
  Prepared prepared{{.id = id,
                     .wants_place = place_.has_moved(),
                     .generation = generation(),
                     .claim = ledger.own_claim()}};
  StoreQuestion& question = prepared.question;
  const Revision to_mark = needs_marks ? ledger.begin_marking() : absent;
  std::ignore = exchange_last_written(stamp);
  if (const auto written = put_stamp(stamp)) {
    question.stamp = stamp;
    if (!needs_marks) return prepared;
    // The round goes on without them, as it may find the better reason.
    if (const auto marked = ledger.wait_until_marked(to_mark); !marked) {
      prepared.marked = fail(marked.error());
      return prepared;
    }
  } else {
    prepared.refusal = written.error();
    const auto so_far = stamps_so_far(parts_.timely_store);
    if (!so_far) return fail(written.error());
    question.stamps_so_far = *so_far;
  }
  prepared.marked = ledger.marked_revision(question.generation);
  question.marks = ledger.written_marks();
  return prepared;
}

std::optional<Stamp> Prover::exchange_last_written(const std::optional<Stamp>& stamp) {
  const std::lock_guard lock(mutex_);
  return std::exchange(last_written_, stamp);
}

void Prover::on_prepared(const Prepared& prepared) {
  const StoreQuestion& question = prepared.question;
  round_->prepared = prepared;
  round_->asked = parts_.loop.now();
  if (!prepared.marked) round_->own_checks = fail(prepared.marked.error());
  begin_own_check([this, question] { return stamped_.check_recorded_stamps(question.stamp); });
  begin_own_check([this] { return place_.check_if_elsewhere(); });
  if (!question.marks.empty()) {
    begin_own_check([this, question] {
      return parts_.ledger.check_marks(question.generation, question.marks);
    });
  }
  const bool asks_all = !parts_.store.is_remote() || round_->asked - all_asked_ > ask_all_every;
  keep_asking(question.id, asks_all ? all_nodes : quickest_);
  if (!question.stamp) return;
  for (const auto& tell : std::exchange(round_->askers.on_stamped, {})) tell();
}

void Prover::begin_own_check(std::function<Result<>()> check) {
  ++round_->own_checks_left;
  offload_for(parts_.loop, std::move(check), [this](const Result<>& checked) {
    Result<>& so_far = round_->own_checks;
    if (so_far || (!checked && checked.error().problem == Problem::conflict)) so_far = checked;
    --round_->own_checks_left;
    end_round_if_decided();
  });
}

bool Prover::is_asking(uint64_t id) const {
  return round_ && round_->prepared && id == question_id_ && !verdict_of_peers();
}

void Prover::keep_asking(uint64_t id, NodeSet nodes) {
  if (!is_asking(id)) return;
  // A store that was slow for us will be slow for the others, and each round that is given up too
  // soon makes the next one longer. But once one of them has answered no, our stamp may be lost.
  const Duration own_time = answers_of(false) > 0 ? Duration{} : round_->asked - round_->began;
  const Duration patience = std::clamp(4 * own_time, patience_, most_patience);
  if (parts_.loop.now() - round_->asked >= patience) {
    round_->has_waited_enough = true;
    patience_ = std::min(2 * patience, most_patience);
    return end_round_if_decided();
  }
  if (nodes.all()) all_asked_ = parts_.loop.now();
  peers_.ask(round_->prepared->question, nodes);
  parts_.loop.after(ask_again_after, [this, id] { keep_asking(id, all_nodes); });
}

void Prover::on_answer(uint32_t node, uint64_t id, const StoreAnswer& answer) {
  if (!is_asking(id) || parts_.ledger.is_superseded(node, answer.claim)) return;
  round_->answers[node] = answer;
  if (verdict_of_peers()) {
    patience_ = std::clamp(3 * (parts_.loop.now() - round_->asked), least_patience, most_patience);
  }
  end_round_if_decided();
}

size_t Prover::answers_of(bool agrees) const {
  return std::ranges::count_if(round_->answers,
                               [&](auto& each) { return each.second.agrees == agrees; });
}

// Problem::conflict if no majority can have our store.
std::optional<Result<>> Prover::verdict_of_peers() const {
  const size_t majority = nodes_ / 2 + 1;
  if (1 + answers_of(true) >= majority) return Result<>();
  const bool is_outvoted = nodes_ - answers_of(false) < majority;
  if (!is_outvoted && !round_->has_waited_enough) return std::nullopt;
  if (round_->prepared->refusal)
    return fail(Problem::unavailable, "{}", round_->prepared->refusal->message);
  if (answers_of(false) > 0) {
    return fail(is_outvoted ? Problem::conflict : Problem::unavailable,
                "What this node writes to the store, {} of the other control nodes cannot find; "
                "check that every node has the store itself and not a copy of it.",
                answers_of(false));
  }
  return fail(Problem::unavailable,
              "No majority of the control nodes has confirmed that this node's store is the live "
              "one; check that they run, and that they reach the store and each other.");
}

Result<> Prover::check_claims(const Answers& answers) const {
  for (const auto& [node, answer] : answers) TRY(check_claim(parts_.ledger, node, answer.claim));
  return check_claim(parts_.ledger, node_, parts_.ledger.own_claim());
}

void Prover::end_round_if_decided() {
  if (round_->own_checks_left > 0) return;
  const Result<> own =
      round_->own_checks.and_then([this] { return check_claims(round_->answers); });
  if (!own) return end_round(own);
  if (const auto verdict = verdict_of_peers()) end_round(*verdict);
}

void Prover::end_round(const Result<>& trusted) {
  const Round round = *std::exchange(round_, std::nullopt);
  set_doubt(trusted);
  if (trusted)
    marked_ = std::max(marked_, {round.prepared->question.generation, *round.prepared->marked});
  has_proof_ = trusted && round.prepared->question.stamp;
  round_time_ = has_proof_ ? parts_.loop.now() - round.began : Duration{};
  Result<std::string> outcome;
  quickest_ = has_proof_ ? NodeSet() : all_nodes;
  if (has_proof_) {
    for (const auto& [node, answer] : round.answers) {
      place_.on_shared_with(answer.place);
      quickest_[node] = answer.agrees;
    }
    std::ignore = exchange_last_written(std::nullopt);
    last_proven_ = round.prepared->question.stamp;
    stamped_.note_proven(*last_proven_, round.prepared->question.generation);
    outcome = last_proven_->key();
    plan_removals();
  } else {
    outcome =
        fail(Error{Problem::unavailable, trusted ? round.prepared->refusal->message : doubt_});
  }
  pause_ = has_proof_ ? 0ms : std::clamp(2 * pause_, shortest_pause, longest_pause);
  if (is_round_wanted_ || !trusted) want_round();
  for (const auto& reply : round.askers.replies) reply(outcome);
}

void Prover::set_doubt(const Result<>& trusted) {
  doubt_ = trusted ? "" : trusted.error().message;
  has_begun_ |= trusted.has_value();
  parts_.store.set_doubt(doubt_);
  // A refusal lasts as long as the check, and must not go on naming a loss that has been mended.
  const bool is_still_refused = place_.is_checking() && !parts_.store.refusal().empty();
  if (trusted || trusted.error().problem == Problem::conflict || is_still_refused)
    parts_.store.set_copy_refusal(doubt_);
}

void Prover::plan_removals() {
  if (std::exchange(is_removing_, true)) return;
  parts_.loop.after(keep_old_stamps_for,
                    [this, kept = *last_proven_] { remove_stamps_before(kept); });
}

// In short steps, so that a store which is slow to delete does not hold up a node that is stopping.
void Prover::remove_stamps_before(const Stamp& kept) {
  const auto step = [this, kept]() -> Result<bool> {
    const bool is_recorded = stamped_.forget_earlier_processes();
    TRY_ASSIGN(const auto stamps, list_stamps(parts_.timely_store));
    const Instant give_up = parts_.loop.now() + longest_step;
    for (const Stamp& stamp : needless_stamps(stamps, kept, is_recorded)) {
      TRY(remove_stamp(parts_.timely_store, stamp, stamps, kept));
      if (parts_.loop.now() > give_up) return false;
    }
    return true;
  };
  offload_for(parts_.loop, step, [this, kept](const Result<bool>& is_done) {
    if (is_done == false) return remove_stamps_before(kept);
    is_removing_ = false;
    if (last_proven_ != kept) plan_removals();
  });
}

}  // namespace patchcensus
