#include "control/freed_names.h"

#include "ledger/keys.h"

namespace patchcensus {

void commit_delete(Context& context, NameChange change, const std::string& request,
                   const std::string& key, const std::function<Result<Transaction>()>& plan,
                   const Reply<Revision>& reply) {
  // It is the receipt that charges the user for the record, so there must be one.
  if (change.idempotency_key.empty()) change.idempotency_key = context.surroundings.random_id();
  const auto noted = [&context, key, plan]() -> Result<Transaction> {
    TRY_ASSIGN(Transaction deleting, plan());
    const FreedRecord freed{context.live().clock.record.clock_ms, context.live().generation};
    deleting.puts.push_back({keys::freed + key, encode_record(freed)});
    return deleting;
  };
  commit_name_change(context, change, request, noted, reply);
}

tl::unexpected<Error> lacks_free_since() {
  return fail(Problem::bad_input,
              "With if_revision=0, add free_since, or a late copy of this request could undo a "
              "delete; set it to the \"revision\" of the whole list that lacked the name.");
}

Result<> check_free_since(const std::string& name, const std::optional<Entry>& freed,
                          Revision free_since) {
  if (!freed || free_since == any_revision) return {};
  TRY_ASSIGN(const auto last_delete, decode_record<FreedRecord>(*freed));
  if (shown_revision(&last_delete) <= free_since) return {};
  return changed_meanwhile(name);
}

}  // namespace patchcensus
