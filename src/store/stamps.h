// Empty objects by which nodes tell the cluster's store from a copy of it.
//
//     ledger/stamps/2_417_5f3a9c0e12b47d68    control node 2, its 417th stamp, and a random number
//     ledger/stamps/2_418_..._12b47d68        its next, which names the end of that number
//     ledger/stamps/void_1799000000000        the ledger of that generation took over this store
//     ledger/retired/2_5f3a9c0e/2_417_...     the last stamp of a process of long ago
//
// A copy has everything that the store had at some moment, and nothing that was put there later.
// So whoever finds a stamp has the store that it was put in, or a copy of all that came before it.
//
// A stamp may be put without a look at the store, and so land in an old copy. It then names its
// process's last proven stamp, and *vouches* for earlier ones only where that one lies beside it.
// control/proof/prover.h says when stamps are written. These functions block.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/store.h"

namespace patchcensus {

struct Stamp {
  uint32_t node = 0;
  uint64_t number = 0;  // Rises with each stamp of this node that a majority has found.
  uint64_t nonce = 0;
  std::optional<uint32_t> after;  // The lower half of the last one's nonce.

  // The nonce's upper half is the same for all stamps of one process. A process proves none in a
  // store that lacks its last one, so they form one line. Those of two processes may have forked.
  [[nodiscard]] uint64_t life() const { return nonce >> 32; }
  [[nodiscard]] bool is_or_follows(const Stamp& other) const {
    return node == other.node && life() == other.life() &&
           (number > other.number || (number == other.number && nonce == other.nonce));
  }
  [[nodiscard]] bool names(const Stamp& last) const {
    return is_or_follows(last) && number == last.number + 1 &&
           after == static_cast<uint32_t>(last.nonce);
  }

  [[nodiscard]] std::string key() const;

  // Nothing if it is not a stamp's key.
  [[nodiscard]] static std::optional<Stamp> from_key(const std::string& key);

  bool operator==(const Stamp&) const = default;
};

[[nodiscard]] Result<std::vector<Stamp>> list_stamps(Store& store);

[[nodiscard]] std::vector<Stamp> those_that_vouch(const std::vector<Stamp>& listed);

// Only an operator's take-over says that a store will do although it may lack earlier stamps.
[[nodiscard]] Result<> void_stamps_before(Store& store, uint64_t generation);

// The highest generation that has taken over, or zero.
[[nodiscard]] Result<uint64_t> first_generation_with_stamps(Store& store);

// Whether this very stamp is there.
[[nodiscard]] Result<bool> has_stamp(Store& store, const Stamp& stamp);

// A node removes its old stamps, so a later one of the same node counts too.
[[nodiscard]] Result<bool> has_stamp_or_later(Store& store, const Stamp& stamp);

// Those of its older stamps that a node may remove, now that `kept` is proven. The last proven
// stamp of an earlier process stays while the ledger may hold one of that process, which is until
// this one `is_recorded`. A few stay longer, in case the ledger goes back a little in a repair.
[[nodiscard]] std::vector<Stamp> needless_stamps(std::vector<Stamp> stamps, const Stamp& kept,
                                                 bool is_recorded);

// Removes a stamp that needless_stamps() has chosen among `all`. Its process may only be paused,
// and record it once it wakes. So one that may be that process's last moves to where no proof lists
// it.
[[nodiscard]] Result<> remove_stamp(Store& store, const Stamp& stamp, const std::vector<Stamp>& all,
                                    const Stamp& kept);

// Whether that stamp, or one that follows it, was moved there.
[[nodiscard]] Result<bool> has_retired_stamp(Store& store, const Stamp& stamp);

// Zero if that node has none.
[[nodiscard]] uint64_t highest_number(const std::vector<Stamp>& stamps, uint32_t node);

// The sum of each node's highest number. It is lower in a copy that has fallen behind.
[[nodiscard]] Result<uint64_t> stamps_so_far(Store& store);

}  // namespace patchcensus
