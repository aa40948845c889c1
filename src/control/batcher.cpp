#include "control/batcher.h"

#include <algorithm>
#include <map>
#include <set>

namespace patchcensus {
namespace {

// Half of what a transaction may hold, since the cross-check adds reads of its own.
constexpr size_t most_steps = max_transaction_steps / 2;
constexpr size_t most_bytes = 512 << 10;

struct Size {
  size_t steps = 0;
  size_t reads_otherwise = 0;  // With ours and the cross-check's of the conditions' keys.
  size_t bytes = 0;            // Of the values. Keys are short.

  void add(const Transaction& more) {
    steps += more.conditions.size() + more.puts.size() + more.removals.size() + more.reads.size();
    reads_otherwise += more.reads_otherwise.size() + 2 * more.conditions.size();
    for (const Put& put : more.puts) bytes += put.value.size();
  }
  [[nodiscard]] bool fits() const {
    return steps <= most_steps && reads_otherwise < max_transaction_steps && bytes <= most_bytes;
  }
};

std::vector<std::string> keys_written_by(const Transaction& transaction) {
  std::vector<std::string> keys = transaction.removals;
  for (const Put& put : transaction.puts) keys.push_back(put.key);
  return keys;
}

using Revisions = std::map<std::string, Revision>;

Revisions revisions_in(const Answer& answer) {
  Revisions revisions;
  for (const std::vector<Entry>& entries : answer.found) {
    for (const Entry& entry : entries) revisions[entry.key] = entry.revision;
  }
  return revisions;
}

// Requires: all the keys of its conditions were read.
bool would_hold(const Transaction& transaction, const Revisions& revisions) {
  return std::ranges::all_of(transaction.conditions, [&](const Condition& condition) {
    const auto found = revisions.find(condition.key);
    return condition.revision == (found == revisions.end() ? absent : found->second);
  });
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
  Transaction transaction = joined(batch);
  ++batches_under_way_;
  send_batch_(std::move(transaction),
              [this, batch = std::move(batch)](const Result<Answer>& answer) {
                --batches_under_way_;
                send_next();
                hand_out(batch, answer);
              });
}

Transaction Batcher::joined(const std::vector<Member>& batch) {
  if (batch.size() == 1) return batch.front().transaction;
  Transaction all;
  for (const auto& [transaction, on_answer] : batch) {
    append(all.conditions, transaction.conditions);
    append(all.puts, transaction.puts);
    append(all.removals, transaction.removals);
    append(all.reads, transaction.reads);
    append(all.reads_otherwise, transaction.reads_otherwise);
  }
  std::set<std::string> keys;
  for (const Condition& condition : all.conditions) {
    if (keys.insert(condition.key).second) all.reads_otherwise.push_back({.key = condition.key});
  }
  return all;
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
    if (!batch.empty() && !size.fits()) break;
    written.insert(keys.begin(), keys.end());
    batch.push_back(std::move(*next));
    next = waiting_.erase(next);
  }
  return batch;
}

void Batcher::hand_out(const std::vector<Member>& batch, const Result<Answer>& answer) const {
  if (!answer || batch.size() == 1) {
    for (const Member& member : batch) member.on_answer(answer);
    return;
  }
  const auto revisions = answer->held ? Revisions() : revisions_in(*answer);
  std::vector<Member> blameless;
  size_t read = 0;
  for (const Member& member : batch) {
    const Transaction& asked = member.transaction;
    Answer own{
        .held = answer->held, .revision = answer->revision, .generation = answer->generation};
    for (const size_t end = read + (own.held ? asked.reads : asked.reads_otherwise).size();
         read < end; ++read) {
      own.found.push_back(answer->found[read]);
      own.counts.push_back(answer->counts[read]);
    }
    !own.held&& would_hold(asked, revisions) ? blameless.push_back(member)
                                             : member.on_answer(std::move(own));
  }
  if (!blameless.empty()) send_again(std::move(blameless));
}

void Batcher::send_again(std::vector<Member> batch) const {
  Transaction transaction = joined(batch);
  send_again_(std::move(transaction),
              [this, batch = std::move(batch)](const auto& answer) { hand_out(batch, answer); });
}

}  // namespace patchcensus
