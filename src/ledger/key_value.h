// What the ledger asks of etcd: one atomic transaction over keys, ordered with all others.
//
// Each write that commits moves the ledger to its next *revision*, and a key remembers the
// revision that last wrote it. "Write this, if that key is still as I read it" is all the locking
// that we use.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace patchcensus {

using Revision = int64_t;

// The revision of a key that does not exist.
inline constexpr Revision absent = 0;

struct Entry {
  std::string key;
  std::string value;
  Revision revision = absent;  // Of its last put.
  Revision created = absent;   // Of the put that made it.

  friend bool operator==(const Entry&, const Entry&) = default;
};

// Holds if `key` was last written at `revision`, or does not exist and `revision` is `absent`.
struct Condition {
  std::string key;
  Revision revision = absent;
};

struct Put {
  std::string key;
  std::string value;
};

struct Read {
  std::string key;
  bool prefix = false;              // Every key that starts with `key`, in ascending order.
  std::string after;                // With `prefix`: only keys greater than this one, for paging.
  uint32_t limit = 0;               // With `prefix`: at most so many; zero for all.
  Revision written_after = absent;  // With `prefix`: only keys last written after this.
  bool keys_only = false;           // With `prefix`: the entries may lack their values.
};

// If every condition holds: the puts, the removals, and then the reads, which see them.
// Otherwise only `reads_otherwise`.
// Requires: at most max_transaction_steps steps, about 1 MiB in all, and no key written twice.
struct Transaction {
  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> removals;
  std::vector<Read> reads;
  std::vector<Read> reads_otherwise;

  // It is small, and does not need a revision to itself. See control/batcher.h.
  bool may_be_batched = false;

  // Its answer may have megabytes, so it gets more time than others.
  bool may_be_slow = false;

  // It only stops or frees something, so it needs no store. See control/ledger_while_fit.h.
  bool only_withdraws = false;

  [[nodiscard]] bool writes() const { return !puts.empty() || !removals.empty(); }
};

inline constexpr size_t max_transaction_steps = 1024;

struct Answer {
  bool held = false;                      // Whether the conditions did.
  Revision revision = absent;             // The ledger's afterwards, and so that of each put.
  std::vector<std::vector<Entry>> found;  // One list for each read of the branch taken.
  std::vector<uint64_t> counts;  // For each, its keys regardless of `limit` and `written_after`.
  uint64_t generation = 0;       // Of the ledger (witness.h). Revisions count only within one.
  bool was_overtaken = false;    // A member that confirmed it was at another revision.
};

// Blocks, for a bounded time. May be called from many threads at once.
class KeyValue {
 public:
  virtual ~KeyValue() = default;

  // Linearizable, whether or not it writes. After Problem::unavailable the transaction may have
  // committed, may commit later, or may never: at most once in any case.
  [[nodiscard]] virtual Result<Answer> transact(const Transaction& transaction) = 0;

  [[nodiscard]] Result<std::optional<Entry>> get(std::string key) {
    TRY_ASSIGN(auto answer, transact({.reads = {{.key = std::move(key)}}}));
    if (answer.found.front().empty()) return std::nullopt;
    return std::move(answer.found.front().front());
  }

  // All that a prefix holds at one moment, however much that is.
  [[nodiscard]] Result<std::vector<Entry>> list(std::string prefix);

  // As transact(), for a transaction without conditions whose one read is of a whole prefix. If
  // that holds much, it is read in pages, and the answer is of a moment after the last of them.
  [[nodiscard]] Result<Answer> transact_in_pages(Transaction transaction);
};

}  // namespace patchcensus
