#include "control/admission/long_requests.h"

#include "analyses/request_tail.h"
#include "base/bytes.h"
#include "control/store_layout.h"
#include "ledger/keys.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

std::string longest_member(const Json& object) {
  std::pair<size_t, std::string> longest;
  for (const auto& [name, value] : object.items()) {
    longest = std::max(longest, {value.dump().size(), name});
  }
  return longest.second;
}

}  // namespace

Result<> write_long_request(Store& store, const std::string& upload_id,
                            const std::string& request) {
  return store.put(request_key(upload_id), seal(request_tag, request));
}

Result<std::string> read_long_request(Store& store, const JobRecord& job) {
  TRY_ASSIGN(std::string whole,
             read_promised(store, job.request_key, submit_again, [](std::string_view bytes) {
               return unseal(request_tag, bytes).map([](std::string_view body) {
                 return std::string(body);
               });
             }));
  whole = with_tail_left_in_store(std::move(whole), job.request_key);
  // The record's window may have been corrected since (control/earlier_records.h).
  const Json in_record = Json::parse(job.request, nullptr, false);
  if (!in_record.contains("window")) return whole;
  Json request = Json::parse(json_of_request(whole));
  request["window"] = in_record["window"];
  return request.dump().append(whole, json_of_request(whole).size());
}

Result<> hand_over_long_request(const LiveRecords& live, const std::string& upload_id,
                                Proposal& proposal) {
  const auto* upload = find_in(live.uploads, upload_id);
  if (!upload)
    return fail(Problem::unavailable, "The request took too long to store; send it again.");
  proposal.transaction.conditions.push_back({keys::uploads + upload_id, upload->revision});
  remove_live(proposal.transaction, keys::uploads + upload_id);

  JobRecord& job = proposal.job;
  job.request_key = request_key(upload_id);
  job.request = std::string(json_of_request(job.request));
  for (Json request = Json::parse(job.request); has_long_request(job);
       job.request = request.dump()) {
    job.request_omits.push_back(longest_member(request));
    request.erase(job.request_omits.back());
  }
  return {};
}

}  // namespace patchcensus
