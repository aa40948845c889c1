#include "ledger/etcd_messages.h"

#include <algorithm>

#include "ledger/etcd_gateway.h"
#include "ledger/sealed_value.h"
#include "ledger/witness.h"

namespace patchcensus {
namespace {

// The first key after all that start with `prefix`. To etcd, one zero byte is the end of all keys.
std::string end_of(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

Json step_for(const Read& read, Revision as_of, bool unordered) {
  Json range = {{"key", to_base64(read.key)}};
  if (read.prefix) {
    range = {{"key", to_base64(std::max(read.key, read.after + '\0'))},
             {"range_end", to_base64(end_of(read.key))},
             {"limit", read.limit},
             {"min_mod_revision", read.written_after == absent ? 0 : read.written_after + 1}};
  }
  if (read.keys_only) range["keys_only"] = true;
  if (as_of != absent) range["revision"] = as_of;
  if (unordered) range["serializable"] = true;
  return {{"request_range", std::move(range)}};
}

Result<std::vector<Entry>> entries_in(const Json& range, bool keys_only) {
  std::vector<Entry> entries;
  for (const Json& entry : part_at(range, "kvs")) {
    const std::string key = bytes_at(entry, "key");
    const std::string stored = bytes_at(entry, "value");
    const auto value = keys_only ? std::optional<std::string_view>("") : unseal_value(key, stored);
    if (!value) return fail(Problem::damaged, "A record does not match its checksum.");
    entries.push_back({.key = key,
                       .value = std::string(*value),
                       .revision = static_cast<Revision>(number_at(entry, "mod_revision")),
                       .created = static_cast<Revision>(number_at(entry, "create_revision"))});
  }
  return entries;
}

}  // namespace

Json request_for(const Transaction& transaction, Revision as_of, bool unordered) {
  Json compare = Json::array();
  Json success = Json::array();
  Json failure = Json::array();
  for (const auto& [key, revision] : transaction.conditions) {
    compare.push_back({{"key", to_base64(key)}, {"target", "MOD"}, {"mod_revision", revision}});
  }
  for (const auto& [key, value] : transaction.puts) {
    const std::string sealed = seal_value(key, value);
    success.push_back({{"request_put", {{"key", to_base64(key)}, {"value", to_base64(sealed)}}}});
  }
  for (const std::string& key : transaction.removals) {
    success.push_back({{"request_delete_range", {{"key", to_base64(key)}}}});
  }
  for (const Read& read : transaction.reads) success.push_back(step_for(read, as_of, unordered));
  for (const Read& read : transaction.reads_otherwise)
    failure.push_back(step_for(read, as_of, unordered));
  // etcd answers a transaction without steps from one member's state, which may be stale.
  if (success.empty()) success.push_back(step_for({.key = "quorum"}, absent, false));
  return {{"compare", compare}, {"success", success}, {"failure", failure}};
}

Result<Answer> answer_in(const Json& response, const Transaction& transaction) {
  const Json& header = part_at(response, "header");
  Answer answer{.held = part_at(response, "succeeded") == true,
                .revision = static_cast<Revision>(number_at(header, "revision")),
                .generation = generation_of({.term = number_at(header, "raft_term")})};
  const std::vector<Read>& reads = answer.held ? transaction.reads : transaction.reads_otherwise;
  for (const Json& step : part_at(response, "responses")) {
    if (const Json& range = part_at(step, "response_range"); !range.is_null()) {
      const size_t read = answer.found.size();
      const bool keys_only = read < reads.size() && reads[read].keys_only;
      TRY_ASSIGN(answer.found.emplace_back(), entries_in(range, keys_only));
      answer.counts.push_back(number_at(range, "count"));
    }
  }
  answer.found.resize(reads.size());
  answer.counts.resize(answer.found.size());
  return answer;
}

}  // namespace patchcensus
