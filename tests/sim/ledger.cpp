#include "sim/ledger.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"

namespace patchcensus::sim {

Result<Answer> Ledger::transact(const Transaction& transaction) {
  Answer answer{.held = std::ranges::all_of(transaction.conditions, [&](const Condition& wanted) {
                  const auto entry = entries_.find(wanted.key);
                  return wanted.revision ==
                         (entry == entries_.end() ? absent : entry->second.revision);
                })};
  if (answer.held && transaction.puts.size() + transaction.removals.size() > 0) write(transaction);
  answer.revision = revision_;
  for (const Read& each : answer.held ? transaction.reads : transaction.reads_otherwise) {
    read(each, answer);
  }
  return answer;
}

void Ledger::write(const Transaction& transaction) {
  ++revision_;
  for (const Put& put : transaction.puts) {
    Entry& entry = entries_[put.key];
    CHECK(entry.revision != revision_, "one transaction writes {} twice", put.key);
    entry = {put.key, put.value, revision_, entry.created == absent ? revision_ : entry.created};
  }
  for (const std::string& key : transaction.removals) entries_.erase(key);
  on_commit(transaction);
}

void Ledger::read(const Read& read, Answer& answer) const {
  std::vector<Entry>& found = answer.found.emplace_back();
  uint64_t& count = answer.counts.emplace_back();
  for (auto at = entries_.lower_bound(read.key); at != entries_.end(); ++at) {
    const Entry& entry = at->second;
    if (read.prefix ? !entry.key.starts_with(read.key) : entry.key != read.key) break;
    if (entry.key <= read.after) continue;
    ++count;
    if (entry.revision > read.written_after && (read.limit == 0 || found.size() < read.limit)) {
      found.push_back(entry);
    }
  }
}

void LedgerDamage::apply_to(Answer& answer) const {
  if (kind == Kind::none) return;
  const auto is_affected = [this](const Entry& entry) {
    return !entry.key.starts_with(spared) && checksum(entry.key + std::to_string(salt)) % 2 == 0;
  };
  for (size_t read = 0; read < answer.found.size(); ++read) {
    if (kind == Kind::missing)
      answer.counts[read] -= std::erase_if(answer.found[read], is_affected);
    for (Entry& entry : answer.found[read]) {
      std::string& bytes = kind == Kind::flipped_key ? entry.key : entry.value;
      if (is_affected(entry) && !bytes.empty()) bytes[salt % bytes.size()] ^= 1;
    }
  }
}

Result<Answer> LedgerLink::transact(const Transaction& transaction) {
  Dice& dice = world_.dice;
  const Weather& weather = world_.weather;
  const auto no_answer = [] { return fail(Problem::unavailable, "The ledger did not answer."); };

  // This is what lets others act between two calls of one offload, such as a collector's.
  if (dice.chance(weather.lag)) world_.stall(dice.any_scale(1s));
  process_.is_only_waiting();
  if (!process_.can_act() || weather.ledger_is_down) return no_answer();
  if (world_.now() < process_.cut_from_ledger_until) return no_answer();
  if (dice.chance(weather.ledger_error)) {
    if (dice.chance(0.7)) {
      world_.at(dice.chance(0.5) ? world_.now() : world_.some_time_late(),
                [&ledger = ledger_, transaction] { (void)ledger.transact(transaction); });
    }
    return no_answer();
  }
  auto answer = ledger_.transact(transaction);
  if (!transaction.puts.empty()) process_.risk_death();
  if (answer) damage.apply_to(*answer);
  if (answer) answered_ = answer->revision;
  return answer;
}

Result<> LedgerLink::wait_until_marked(Revision revision) {
  if (revision <= marked_ && !may_lack_marks_) return {};
  revision = std::max(revision, marked_);
  TRY(store_.put(marks_key(revision), ""));
  marked_ = revision;
  may_lack_marks_ = false;
  return {};
}

Result<> LedgerLink::check_marks(uint64_t generation, const std::string& marks) {
  if (marks == marks_key(absent)) return check_ownership(generation);
  const auto found = store_.get(marks);
  may_lack_marks_ |= !found;
  if (!found) return fail(Error{Problem::unavailable, found.error().message});
  return check_ownership(generation);
}

Result<> LedgerLink::check_ownership(uint64_t /*generation*/) {
  TRY_ASSIGN(const auto marks, store_.list(successors_folder));
  if (marks.empty()) return {};
  return fail(Problem::unavailable, "A newer ledger has taken over the store.");
}

}  // namespace patchcensus::sim
