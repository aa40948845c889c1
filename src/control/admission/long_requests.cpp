#include "control/admission/long_requests.h"

#include <xxhash.h>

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

// The JSON, and all of a short tail or at least a piece of a long one. The rest may have hundreds
// of megabytes, so it only passes through the checksum.
Result<std::string> read_opening(Store& store, const std::string& key, const Reserve& reserve) {
  constexpr uint64_t short_bytes = 256 << 10;
  constexpr uint64_t long_bytes = 4 << 20;
  constexpr uint64_t copies = 3;
  constexpr size_t seal_bytes = sizeof(uint64_t);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> sum(XXH3_createState(),
                                                                     XXH3_freeState);
  XXH3_64bits_reset(sum.get());
  std::string opening;
  // Pieces overlap by the length of a seal, so the last has all of it, and none lies past the end.
  for (uint64_t offset = 0, step = short_bytes;; offset += std::exchange(step, long_bytes)) {
    TRY(reserve(copies * (opening.size() + step)));
    TRY_ASSIGN(const std::string piece,
               get_promised_range(store, key, submit_again, offset, step + seal_bytes));
    if (piece.size() < seal_bytes) break;
    const std::string_view fresh(piece.data(), piece.size() - seal_bytes);
    XXH3_64bits_update(sum.get(), fresh.data(), fresh.size());
    if (opening.size() < json_of_request(opening).size() + short_bytes / 2) opening += fresh;
    if (fresh.size() == step) continue;
    if (XXH3_64bits_digest(sum.get()) != seal_of(piece)) break;
    const auto body = body_of(request_tag, opening.append(piece, fresh.size()));
    if (!body) return damaged_object(key, body.error().message, submit_again);
    return std::string(*body);
  }
  return damaged_object(key, "does not match its checksum", submit_again);
}

}  // namespace

Result<> write_long_request(Store& store, const std::string& upload_id,
                            const std::string& request) {
  return store.put(request_key(upload_id), seal(request_tag, request));
}

Result<std::string> read_long_request(Store& store, const JobRecord& job, const Reserve& reserve) {
  TRY_ASSIGN(std::string whole, read_opening(store, job.request_key, reserve));
  return with_tail_left_in_store(std::move(whole), job.request_key);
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
