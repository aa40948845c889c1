// Has a second member confirm each answer.
//
// Raft agrees on the log, but each member answers from its own database. If that is damaged, the
// member can deny that a key exists, or judge a condition wrongly and from then on number its
// revisions differently from the others. No checksum of a record shows either.
//
// So a transaction also reads the keys that show what it did, and another member repeats all its
// reads. The answer counts only if both find the same.
#pragma once

#include <atomic>
#include <chrono>
#include <future>
#include <vector>

#include "ledger/etcd_gateway.h"
#include "ledger/key_value.h"
#include "net/offload_pool.h"

namespace patchcensus {

// Adds the reads that show which branch was taken: of a written key, and of the conditions' keys.
[[nodiscard]] Transaction with_evidence(Transaction transaction);

// Drops what those reads found. `transaction` is the one without them.
[[nodiscard]] Answer without_evidence(Answer answer, const Transaction& transaction);

// May be used from many threads.
class CrossCheck {
 public:
  explicit CrossCheck(const std::vector<EtcdGateway>& members) : members_(members) {}

  // The check of one transaction with evidence, which is about to be sent to the member `first`.
  struct Pending {
    size_t first = 0;
    size_t second = 0;
    std::chrono::steady_clock::time_point start;
    std::future<Result<Answer>> early_answer;  // A plain read goes to both members at once.
  };
  [[nodiscard]] Pending begin(size_t first, const Transaction& transaction);

  // The answer's revision may be lowered to one that both members have reached.
  //
  // Problem::damaged if another member contradicts it and none confirms it, and otherwise
  // Problem::unavailable. Fewer than three members have none to spare, and confirm nothing.
  [[nodiscard]] Result<> confirm(Pending pending, const Transaction& transaction, Answer& answer);

 private:
  [[nodiscard]] bool is_off() const { return members_.size() < 3; }

  const std::vector<EtcdGateway>& members_;
  std::atomic<size_t> last_to_confirm_ = 0;
  std::atomic<std::chrono::milliseconds> usual_time_{};  // What the last first answer took.
  OffloadPool threads_{32, std::nullopt};
};

}  // namespace patchcensus
