// Has a majority of the members confirm each answer.
//
// Raft agrees on the log, but each member answers from its own database. If that is damaged, the
// member can deny that a key exists, or judge a condition wrongly and from then on number its
// revisions differently from the others. No checksum of a record shows either.
//
// So a transaction also reads the keys that show what it did, and other members repeat all its
// reads. The answer counts only if a majority finds the same. Two of five are too few: after an old
// disk's return, both may hold a history that the others have left, and believe it to be current.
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

struct MembersAnswer {
  Answer answer;
  uint64_t member_id = 0;  // Two hosts' names may lead to one member, which counts only once.
};

// May be used from many threads.
class CrossCheck {
 public:
  explicit CrossCheck(const std::vector<EtcdGateway>& members)
      : members_(members), failed_last_time_(members.size()), is_slow_(members.size()) {}

  // A slow member is asked only after the others.
  void set_slow(size_t member, bool is_slow) { is_slow_[member] = is_slow; }
  [[nodiscard]] bool is_slow(size_t member) const { return is_slow_[member]; }

  // The check of one transaction with evidence, which is about to be sent to the member `first`.
  struct Pending {
    size_t first = 0;
    uint64_t first_id = 0;       // To be set from its answer, as in MembersAnswer.
    std::vector<size_t> others;  // In the order in which to ask them.
    std::chrono::steady_clock::time_point start;
    std::future<Result<MembersAnswer>> early_answer;  // A plain read goes to two members at once.
  };
  [[nodiscard]] Pending begin(size_t first, const Transaction& transaction);

  // The answer's revision may be lowered to one that all who confirm it have reached.
  //
  // Problem::damaged if another member contradicts it and too few confirm it, and otherwise
  // Problem::unavailable. Fewer than three members have none to spare, and confirm nothing.
  [[nodiscard]] Result<> confirm(Pending pending, const Transaction& transaction, Answer& answer);

 private:
  [[nodiscard]] bool is_off() const { return members_.size() < 3; }

  const std::vector<EtcdGateway>& members_;
  std::vector<std::atomic<bool>> failed_last_time_;  // To confirm an answer, for each member.
  std::vector<std::atomic<bool>> is_slow_;
  std::atomic<std::chrono::milliseconds> usual_time_{};  // What the last first answer took.
  OffloadPool threads_{32, std::nullopt};
};

}  // namespace patchcensus
