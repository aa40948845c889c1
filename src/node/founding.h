// Founds the ledger anew from one node's data, with that node as its only member.
//
// Each founding has a generation (ledger/witness.h) that no other founding has, even if the store
// has been put back to a time before that other one. So a disk belongs to the store's ledger
// exactly if its log ends in the store's generation.
#pragma once

#include <functional>

#include "ledger/witness.h"
#include "node/config.h"

namespace patchcensus {

// Makes this node the only member that its own data knows of, in a term after `term`.
[[nodiscard]] Result<> drop_other_members(const Config& config, size_t node, uint64_t term);

// Makes this data, which is a copy, the ledger that owns the store. The marks of all nodes move to
// a new generation, so the others can come back only as learners.
// Requires: no member runs, and `witness` is fresh.
[[nodiscard]] Result<> refound_ledger(const Config& config, size_t node, Witness& witness);

// The same for the node's own disk, if that is sound. It works on a copy, so the disk stays a
// member of the former ledger for as long as that owns the store. `last_check` may still call it
// off once the slow part is over. It gives the attempt under which the node goes on alone.
[[nodiscard]] Result<> refound_from_disk(
    const Config& config, size_t node, Witness& witness,
    const std::function<Result<std::string>()>& last_check = {});

// If that was broken off after the store had passed to the copy, puts the copy in its place.
// Requires: this node's etcd does not run, and `witness` is fresh.
[[nodiscard]] Result<> finish_founding(const Config& config, const Witness& witness);

// While a note that this node goes on alone stands, nobody has voted since that attempt's last
// check. So the copy of that very attempt takes the store now, whatever has become of the node's
// own disk. Without a sound one, the note is withdrawn, and the others are free to go on. Requires:
// finish_founding has just succeeded.
[[nodiscard]] Result<> resume_going_alone(const Config& config, size_t node, Witness& witness);

}  // namespace patchcensus
