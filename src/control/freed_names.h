// Tells a name that has stayed free from one that was filled and deleted again.
//
// Both have the revision `absent`, so a late request for a free name could undo a delete. Each
// delete therefore leaves a FreedRecord, for as long as receipts are kept. A request says since
// when its name must have been free: the revision of the list in which its client did not find it.
// An import's name must also have stayed free since the import was accepted.
#pragma once

#include <optional>

#include "control/name_change.h"

namespace patchcensus {

// Commits a `plan` that removes the name's `key`, and notes that.
void commit_delete(Context& context, NameChange change, const std::string& request,
                   const std::string& key, const std::function<Result<Transaction>()>& plan,
                   const Reply<Revision>& reply);

// The refusal of a request with if_revision=0 that does not say since when.
[[nodiscard]] tl::unexpected<Error> lacks_free_since();

// `freed` is what the ledger has at keys::freed + the name's key. `free_since` is a revision as
// clients see it, or `any_revision`.
[[nodiscard]] Result<> check_free_since(const std::string& name, const std::optional<Entry>& freed,
                                        Revision free_since);

}  // namespace patchcensus
