#include "ledger/key_value.h"

#include <map>

namespace patchcensus {
namespace {

// A map's record can take 33 KB with its legend, so a page has 17 MB at most.
constexpr uint32_t page_entries = 512;

using Entries = std::map<std::string, Entry>;

bool has_more(const Answer& page) {
  return !page.found.front().empty() && page.counts.front() > page.found.front().size();
}

void keep(std::vector<Entry> found, Entries& known) {
  for (Entry& entry : found) {
    Entry& kept = known[entry.key];
    kept = std::move(entry);
  }
}

// Each page is of another moment. So one last transaction lists the keys that there are now, and
// reads again whatever has been written since the first page.
Result<Answer> as_of_now(KeyValue& ledger, const std::string& prefix, const Answer& first_page,
                         Entries known) {
  const Read keys{.key = prefix, .prefix = true, .keys_only = true};
  const Read written{.key = prefix, .prefix = true, .written_after = first_page.revision};
  TRY_ASSIGN(Answer answer, ledger.transact({.reads = {keys, written}, .may_be_slow = true}));
  keep(std::move(answer.found.back()), known);
  answer.found.pop_back();
  answer.counts.pop_back();
  bool is_sound =
      answer.generation == first_page.generation && answer.revision >= first_page.revision;
  for (Entry& entry : answer.found.front()) {
    Entry& read = known[entry.key];
    is_sound = is_sound && read.revision == entry.revision;
    entry.value = std::move(read.value);
  }
  if (is_sound) return answer;
  return fail(Problem::unavailable, "The ledger was replaced while it was read; try again.");
}

}  // namespace

Result<std::vector<Entry>> KeyValue::list(std::string prefix) {
  TRY_ASSIGN(Answer answer,
             transact_in_pages(
                 {.reads = {{.key = std::move(prefix), .prefix = true}}, .may_be_slow = true}));
  return std::move(answer.found.front());
}

Result<Answer> KeyValue::transact_in_pages(Transaction transaction) {
  transaction.reads.front().limit = page_entries;
  TRY_ASSIGN(Answer first_page, transact(transaction));
  if (!has_more(first_page)) return first_page;
  Entries known;
  keep(std::move(first_page.found.front()), known);
  Read page = transaction.reads.front();
  for (bool goes_on = true; goes_on;) {
    page.after = known.rbegin()->first;
    TRY_ASSIGN(Answer answer, transact({.reads = {page}, .may_be_slow = true}));
    goes_on = has_more(answer);
    keep(std::move(answer.found.front()), known);
  }
  return as_of_now(*this, page.key, first_page, std::move(known));
}

}  // namespace patchcensus
