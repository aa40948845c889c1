// Changes what a name means, in such a way that an old request cannot undo a newer one.
//
// A request can arrive long after its client gave up: a paused node reads it when it wakes. Two
// conditions make such a request harmless.
//
// - Its idempotency key. The change commits together with a *receipt*, so a second copy of the
//   request finds the receipt, changes nothing, and is answered as the first was.
// - The revision that it replaces. A revision never comes back, so a request that was never
//   repeated cannot touch anything that its client had not seen. A free name has none, and
//   freed_names.h says what stands in for it.
//
// An import is a job, so admission checks both as it accepts the job. The name changes only at the
// job's end, where `ending_of_import` checks the revision again.
#pragma once

#include <string>

#include "control/context.h"
#include "control/tokens.h"

namespace patchcensus {

struct NameChange {
  Caller caller;
  std::string idempotency_key;          // May be empty.
  Revision if_revision = any_revision;  // `absent` if the name must be free.
  Revision free_since = any_revision;   // And if it must have stayed so.
};

// Jobs and changes of names share one set of keys.
[[nodiscard]] tl::unexpected<Error> key_of_another_change();

[[nodiscard]] tl::unexpected<Error> changed_meanwhile(const std::string& name);

// Requires: `current` is the shown_revision of the name's record.
[[nodiscard]] Result<> check_revision(const std::string& name, Revision current,
                                      Revision if_revision);

// Nothing unless the record at `key` cannot be read. Then only an admin may remove it. It does not
// go to the trash, and its files stay in the store, since nobody knows which they are.
[[nodiscard]] std::optional<Result<Transaction>> removal_of_unreadable(const LiveRecords& live,
                                                                       const NameChange& change,
                                                                       const std::string& key);

// Commits what `plan` makes of the live records, at most once for each idempotency key, and replies
// with the revision at which that happened. `request` tells this change from any other.
void commit_name_change(Context& context, const NameChange& change, const std::string& request,
                        const std::function<Result<Transaction>()>& plan,
                        const Reply<Revision>& reply);

// The same for a plan that also depends on a key which is not mirrored. Each try reads that key
// anew, and commits only if it has not changed.
using PlanWithEntry = std::function<Result<Transaction>(const std::optional<Entry>&)>;
void commit_name_change(Context& context, const NameChange& change, const std::string& request,
                        const std::string& key_to_read, const PlanWithEntry& plan,
                        const Reply<Revision>& reply);

}  // namespace patchcensus
