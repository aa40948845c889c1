#include "control/name_change.h"

#include "control/garbage/tombstones.h"
#include "ledger/keys.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

Result<Revision> repeated_answer(const Entry& entry, const ReceiptRecord& repeat) {
  TRY_ASSIGN(const auto receipt, decode_record<ReceiptRecord>(entry));
  const ReceiptRecord& first = receipt.record;
  if (first.request_hash == repeat.request_hash &&
      (first.if_revision.empty() || first.if_revision == repeat.if_revision)) {
    return shown_revision(&receipt);
  }
  return key_of_another_change();
}

// Calls `again` if the plan was made from records that have changed since.
void try_once(Context& context, const NameChange& change, const std::string& request,
              Result<Transaction> plan, const std::function<void()>& again,
              const Reply<Revision>& reply) {
  const Result<Transaction> planned = on_behalf_of(change.caller, context.live(), std::move(plan));
  const bool has_key = !change.idempotency_key.empty();
  const bool adds_receipt = planned && has_key;
  const std::string user = change.caller.user;
  const std::string hash = sha256_of(change.idempotency_key);
  const std::string key = keys::receipts_of(user) + hash;
  const std::string key_of_job = keys::retries_of(user) + hash;
  const ReceiptRecord receipt{sha256_of(request), context.live().clock.record.clock_ms,
                              context.live().generation, std::to_string(change.if_revision)};

  // A refusal looks for the receipt too, because the first copy's success may be its cause.
  Transaction transaction = planned.value_or(Transaction());
  transaction.conditions.push_back({key, absent});
  transaction.conditions.push_back({key_of_job, absent});
  if (planned) transaction.conditions.push_back(clock_is_unmoved(context.live()));
  transaction.reads_otherwise = {{.key = key}, {.key = key_of_job}};
  if (adds_receipt) {
    transaction.puts.push_back({key, encode_record(receipt)});
    context.ledger_quota.begin_record(user);
  }
  context.ledger.transact(std::move(transaction), [=, &context](const Result<Answer>& answer) {
    if (adds_receipt) context.ledger_quota.end_record(user);
    if (!answer) return reply(fail(answer.error()));
    const Stored<ReceiptRecord> made{receipt, answer->revision};
    if (answer->held) return planned ? reply(shown_revision(&made)) : reply(fail(planned.error()));
    const std::vector<Entry>& found = answer->found.front();
    if (!found.empty()) return reply(repeated_answer(found.front(), receipt));
    if (!answer->found.back().empty()) return reply(key_of_another_change());
    context.ledger.catch_up([again, reply](const Result<>& caught_up) {
      caught_up ? again() : reply(fail(caught_up.error()));
    });
  });
}

}  // namespace

tl::unexpected<Error> key_of_another_change() {
  return fail(Problem::conflict,
              "That Idempotency-Key was used for a different change; use a new key.");
}

tl::unexpected<Error> changed_meanwhile(const std::string& name) {
  return fail(Problem::conflict,
              "The name {} was changed by another request meanwhile; look at what it means now, "
              "and try again if you still want to.",
              name);
}

Result<> check_revision(const std::string& name, Revision current, Revision if_revision) {
  if (if_revision == any_revision || if_revision == current) return {};
  return changed_meanwhile(name);
}

std::optional<Result<Transaction>> removal_of_unreadable(const LiveRecords& live,
                                                         const NameChange& change,
                                                         const std::string& key) {
  const auto* damage = find_in(live.undecodable, key);
  if (damage == nullptr) return std::nullopt;
  // No listing shows the name, so a client takes it to be absent.
  if (change.caller.is_admin() && change.if_revision <= absent)
    return removal_of(key, damage->revision);
  return fail(Error{Problem::conflict, damage->record.message});
}

void commit_name_change(Context& context, const NameChange& change, const std::string& request,
                        const std::function<Result<Transaction>()>& plan,
                        const Reply<Revision>& reply) {
  const auto again = [=, &context] { commit_name_change(context, change, request, plan, reply); };
  try_once(context, change, request, plan(), again, reply);
}

void commit_name_change(Context& context, const NameChange& change, const std::string& request,
                        const std::string& key_to_read, const PlanWithEntry& plan,
                        const Reply<Revision>& reply) {
  const auto again = [=, &context] {
    commit_name_change(context, change, request, key_to_read, plan, reply);
  };
  context.ledger.get(key_to_read, [=, &context](const Result<std::optional<Entry>>& entry) {
    if (!entry) return reply(fail(entry.error()));
    Result<Transaction> planned = plan(*entry);
    if (planned) planned->conditions.push_back({key_to_read, *entry ? (*entry)->revision : absent});
    try_once(context, change, request, std::move(planned), again, reply);
  });
}

}  // namespace patchcensus
