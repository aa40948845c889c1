// Sends many small transactions to the ledger as one, which databases call group commit.
//
// Nearly all of a transaction's cost is per call: etcd's gateway, a sync on each member, and the
// second member's confirmation. So those that arrive while earlier ones are on their way are joined
// into one, with all their conditions, writes and reads. Nothing is held back to fill a batch.
//
// If the conditions of a batch fail, it has changed nothing, and each transaction is sent alone.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "ledger/key_value.h"

namespace patchcensus {

class Batcher {
 public:
  using OnAnswer = std::function<void(Result<Answer>)>;
  using Send = std::function<void(Transaction, OnAnswer)>;

  static constexpr size_t most_in_a_batch = 64;

  // A second batch need not wait for one that is slow.
  static constexpr size_t batches_at_once = 2;

  Batcher(Send send_batch, Send send_alone)
      : send_batch_(std::move(send_batch)), send_alone_(std::move(send_alone)) {}

  // Requires: a transaction that writes reads nothing if its conditions hold.
  void transact(Transaction transaction, OnAnswer on_answer);

 private:
  struct Member {
    Transaction transaction;
    OnAnswer on_answer;
  };

  void send_next();
  [[nodiscard]] std::vector<Member> take_batch();
  void hand_out(const std::vector<Member>& batch, const Result<Answer>& answer) const;

  Send send_batch_;
  Send send_alone_;
  std::deque<Member> waiting_;
  size_t batches_under_way_ = 0;
};

}  // namespace patchcensus
