// Sends many small transactions to the ledger as one, which databases call group commit.
//
// Nearly all of a transaction's cost is per call: etcd's gateway, a sync on each member, and the
// second member's confirmation. So those that arrive while earlier ones are on their way are joined
// into one, with all their conditions, writes and reads. Nothing is held back to fill a batch.
//
// If the conditions of a batch fail, it has changed nothing, and it reads their keys instead. That
// shows whose conditions failed, and the others are sent again together. Under overload most
// batches hold a repeated submission, so sending each member alone then would undo all the
// batching.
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

  // `send_again` is for what is left of a batch that has failed. That takes no new members, or a
  // stream of failing ones could hold it up for ever.
  Batcher(Send send_batch, Send send_again)
      : send_batch_(std::move(send_batch)), send_again_(std::move(send_again)) {}

  // Requires: a transaction that writes reads nothing if its conditions hold.
  void transact(Transaction transaction, OnAnswer on_answer);

 private:
  struct Member {
    Transaction transaction;
    OnAnswer on_answer;
  };

  void send_next();
  [[nodiscard]] std::vector<Member> take_batch();
  [[nodiscard]] static Transaction joined(const std::vector<Member>& batch);
  void hand_out(const std::vector<Member>& batch, const Result<Answer>& answer) const;
  void send_again(std::vector<Member> batch) const;

  Send send_batch_;
  Send send_again_;
  std::deque<Member> waiting_;
  size_t batches_under_way_ = 0;
};

}  // namespace patchcensus
