#include "ledger/mirror.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "ledger/keys.h"

namespace patchcensus {

// Each poll makes etcd pass over all of them, and two removals between polls rarely share one.
constexpr uint64_t removal_slots = 256;

// With fewer, a whole poll takes etcd no longer than the ten reads of a short one.
constexpr size_t names_worth_a_short_poll = 300;

// A whole poll also shows a key that was damaged, or was changed by hand.
constexpr uint32_t short_polls_in_a_row = 100;

namespace {

const std::array prefixes_of_short_polls{
    &keys::named,      &keys::pending, &keys::region_sets, &keys::tokens, &keys::uploads,
    &keys::heartbeats, &keys::removed, &keys::clock,       &keys::purges, &keys::marked};

bool is_left_out_of_short_polls(const std::string& key) {
  return key.starts_with(keys::live) &&
         std::ranges::none_of(prefixes_of_short_polls,
                              [&](const std::string* prefix) { return key.starts_with(*prefix); });
}

}  // namespace

std::optional<Transaction> with_note_of_names(const Transaction& transaction) {
  if (std::ranges::none_of(transaction.puts, is_left_out_of_short_polls, &Put::key) &&
      std::ranges::none_of(transaction.removals, is_left_out_of_short_polls))
    return std::nullopt;
  Transaction noted = transaction;
  noted.puts.push_back({keys::named, ""});
  return noted;
}

void remove_live(Transaction& transaction, const std::string& key) {
  transaction.removals.push_back(key);
  const std::string slot = keys::removed + std::to_string(checksum(key) % removal_slots);
  // etcd refuses two puts of one key. A removal without a note is noticed by the count.
  if (std::ranges::count(transaction.puts, slot, &Put::key) == 0)
    transaction.puts.push_back({slot, key});
}

Transaction removal_of(const std::string& key, Revision revision) {
  Transaction transaction{.conditions = {{key, revision}}};
  remove_live(transaction, key);
  return transaction;
}

Read Mirror::next_poll() const {
  return {.key = keys::live, .prefix = true, .written_after = start_afresh_ ? absent : revision_};
}

std::vector<Read> Mirror::short_poll() const {
  if (start_afresh_ || short_polls_left_ == 0) return {};
  std::vector<Read> reads;
  reads.reserve(prefixes_of_short_polls.size());
  for (const std::string* prefix : prefixes_of_short_polls)
    reads.push_back({.key = *prefix, .prefix = true, .written_after = revision_});
  return reads;
}

bool Mirror::take_short_poll(const Answer& answer) {
  if (answer.generation != records_.generation || answer.revision < revision_ ||
      !answer.found.front().empty()) {
    short_polls_left_ = 0;
    return false;
  }
  std::vector<Entry> changed;
  for (const auto& some : answer.found) changed.insert(changed.end(), some.begin(), some.end());
  take_changes(changed, answer.revision);
  --short_polls_left_;
  start_afresh_ = polled_.size() != std::accumulate(answer.counts.begin(), answer.counts.end(),
                                                    uint64_t{polled_names_});
  return !start_afresh_;
}

bool Mirror::take_poll(const Answer& answer) {
  if (answer.found.size() > 1) return take_short_poll(answer);
  if (answer.generation != records_.generation || answer.revision < revision_) {
    // The ledger was restored, so even a key at the revision that we know may be another.
    if (!std::exchange(start_afresh_, true)) return false;
    *this = {};
    records_.generation = answer.generation;
  }
  const std::vector<Entry>& changed = answer.found.front();
  if (start_afresh_) forget_all_but(changed, answer.revision);
  take_changes(changed, answer.revision);
  start_afresh_ = polled_.size() != answer.counts.front();
  polled_names_ = std::ranges::count_if(
      polled_, [](const auto& each) { return is_left_out_of_short_polls(each.first); });
  // While names keep changing, each short poll would only be followed by a whole one.
  const bool are_names_quiet = std::ranges::count(changed, keys::named, &Entry::key) == 0;
  short_polls_left_ =
      are_names_quiet && polled_names_ >= names_worth_a_short_poll ? short_polls_in_a_row : 0;
  return !start_afresh_;
}

void Mirror::take_changes(const std::vector<Entry>& changed, Revision revision) {
  for (const Entry& entry : changed) {
    polled_[entry.key] = entry.revision;
    if (!written_here_after(entry.key, revision)) records_.put(entry);
  }
  for (const Entry& note : changed) {
    if (!note.key.starts_with(keys::removed)) continue;
    const auto known = polled_.find(note.value);
    if (known != polled_.end() && known->second < note.revision) {
      forget(note.value, revision);
    }
  }
  std::erase_if(own_writes_, [&](const auto& write) {
    if (write.second > revision) return false;
    if (!polled_.contains(write.first)) records_.erase(write.first);
    return true;
  });
  revision_ = revision;
}

void Mirror::take_own_write(const Transaction& transaction, const Answer& answer) {
  const Revision revision = answer.revision;
  if (revision <= revision_ || answer.generation != records_.generation) return;
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::live) || written_here_after(put.key, revision)) continue;
    own_writes_[put.key] = revision;
    records_.put({put.key, put.value, revision});
  }
  for (const std::string& key : transaction.removals) {
    if (!key.starts_with(keys::live) || written_here_after(key, revision)) continue;
    own_writes_[key] = revision;
    records_.erase(key);
  }
}

void Mirror::forget(const std::string& key, Revision as_of) {
  if (!written_here_after(key, as_of)) records_.erase(key);
  polled_.erase(key);
}

void Mirror::forget_all_but(const std::vector<Entry>& entries, Revision as_of) {
  std::set<std::string> gone;
  for (const auto& [key, revision] : polled_) gone.insert(key);
  for (const Entry& entry : entries) gone.erase(entry.key);
  for (const std::string& key : gone) forget(key, as_of);
}

bool Mirror::written_here_after(const std::string& key, Revision revision) const {
  const auto write = own_writes_.find(key);
  return write != own_writes_.end() && write->second > revision;
}

}  // namespace patchcensus
