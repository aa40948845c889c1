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

  // The first gives a revision that covers every answer that transact() has given, and does not
  // block. The second returns once the store's marks cover that.
  [[nodiscard]] virtual Revision begin_marking() = 0;
  [[nodiscard]] virtual Result<> wait_until_marked(Revision revision) = 0;

  // Names the marks on which marked_revision() has rested so far. It does not block.
  [[nodiscard]] virtual std::string written_marks() const = 0;

  // Reads the marks afresh, and fails unless the ledger of that generation still owns the store.
  [[nodiscard]] virtual Result<> check_ownership(uint64_t generation) = 0;

  // The same, and that reading must show what some node gave as its written_marks().
  [[nodiscard]] virtual Result<> check_marks(uint64_t generation, const std::string& marks) = 0;

  // See Witness::claim. The second knows of all claims before the last check_ownership() began.
  // They do not block.
  [[nodiscard]] virtual uint64_t own_claim() const = 0;
  [[nodiscard]] virtual bool is_superseded(size_t node, uint64_t claim) const = 0;
};

}  // namespace patchcensus
