#include "control/batcher.h"

#include <algorithm>
#include <set>

namespace patchcensus {
namespace {

// Half of what a transaction may hold, since the cross-check adds reads of its own.
constexpr size_t most_steps = max_transaction_steps / 2;
constexpr size_t most_bytes = 512 << 10;

struct Size {
  size_t steps = 0;
  size_t bytes = 0;  // Of the values. Keys are short.

  void add(const Transaction& more) {
    steps += more.conditions.size() + more.puts.size() + more.removals.size() + more.reads.size();
    for (const Put& put : more.puts) bytes += put.value.size();
  }
};

std::vector<std::string> keys_written_by(const Transaction& transaction) {
  std::vector<std::string> keys = transaction.removals;
  for (const Put& put : transaction.puts) keys.push_back(put.key);
  return keys;
}

template <class T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

}  // namespace

void Batcher::transact(Transaction transaction, OnAnswer on_answer) {
  waiting_.push_back({std::move(transaction), std::move(on_answer)});
  send_next();
}

void Batcher::send_next() {
  if (waiting_.empty() || batches_under_way_ == batches_at_once) return;
  std::vector<Member> batch = take_batch();
  Transaction joined;
  for (const auto& [transaction, on_answer] : batch) {
    append(joined.conditions, transaction.conditions);
    append(joined.puts, transaction.puts);
    append(joined.removals, transaction.removals);
    append(joined.reads, transaction.reads);
  }
  if (batch.size() == 1) joined = batch.front().transaction;
  ++batches_under_way_;
  send_batch_(std::move(joined), [this, batch = std::move(batch)](const Result<Answer>& answer) {
    --batches_under_way_;
    send_next();
    hand_out(batch, answer);
  });
}

// A transaction that names a key which an earlier one writes is left for the next batch. So a batch
// does just what its members would do one after another.
std::vector<Batcher::Member> Batcher::take_batch() {
  std::vector<Member> batch;
  Size size;
  std::set<std::string> written;
  const auto is_written = [&](const std::string& key) { return written.contains(key); };
  for (auto next = waiting_.begin(); next != waiting_.end() && batch.size() < most_in_a_batch;) {
    const auto keys = keys_written_by(next->transaction);
    if (std::ranges::any_of(keys, is_written) ||
        std::ranges::any_of(next->transaction.conditions, is_written, &Condition::key)) {
      ++next;
      continue;
    }
    size.add(next->transaction);
    if (!batch.empty() && (size.steps > most_steps || size.bytes > most_bytes)) break;
    written.insert(keys.begin(), keys.end());
    batch.push_back(std::move(*next));
    next = waiting_.erase(next);
  }
  return batch;
}

void Batcher::hand_out(const std::vector<Member>& batch, const Result<Answer>& answer) const {
  size_t read = 0;
  for (const auto& [transaction, on_answer] : batch) {
    if (!answer || batch.size() == 1) {
      on_answer(answer);
    } else if (!answer->held) {
      send_alone_(transaction, on_answer);
    } else {
      Answer own{.held = true, .revision = answer->revision, .generation = answer->generation};
      for (const size_t end = read + transaction.reads.size(); read < end; ++read) {
        own.found.push_back(answer->found[read]);
        own.counts.push_back(answer->counts[read]);
      }
      on_answer(std::move(own));
    }
  }
}

}  // namespace patchcensus
