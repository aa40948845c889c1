// A ledger, with what the store's witness (witness.h) says about it.
#pragma once

#include "ledger/key_value.h"

namespace patchcensus {

class OwningLedger : public KeyValue {
 public:
  // Of the members that this node reaches. It does not block.
  [[nodiscard]] virtual uint64_t generation() const = 0;

  // As far as this node knows, the store's marks cover every change up to this one. It is `absent`
  // for any generation but the present one. It does not block.
  [[nodiscard]] virtual Revision marked_revision(uint64_t generation) const = 0;

  // Returns once the store's marks cover every answer that transact() has given.
  [[nodiscard]] virtual Result<> wait_until_marked() = 0;

  // Reads the marks afresh, and fails unless the ledger of that generation still owns the store.
  [[nodiscard]] virtual Result<> check_ownership(uint64_t generation) = 0;

  // See Witness::claim. The second knows of all claims before the last check_ownership() began.
  // They do not block.
  [[nodiscard]] virtual uint64_t own_claim() const = 0;
  [[nodiscard]] virtual bool is_superseded(size_t node, uint64_t claim) const = 0;
};

}  // namespace patchcensus
