#include "control/admission/upload_quota.h"

#include "control/maps.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

// Even an empty file takes a block.
constexpr uint64_t least_file_bytes = 4'096;

struct Charges {
  uint64_t own_bytes = 0;
  uint64_t all_bytes = 0;
};

Charges charges_in(const LiveRecords& live, const std::string& user) {
  Charges charges;
  const auto add = [&](const auto& record) {
    charges.all_bytes += record.upload_bytes;
    if (record.user == user) charges.own_bytes += record.upload_bytes;
  };
  for (const auto& [id, upload] : live.uploads) add(upload.record);
  for (const auto& [id, job] : live.pending) add(job.record);
  return charges;
}

}  // namespace

void UploadQuota::charge(const Caller& caller, const std::string& upload_id, uint64_t file_bytes,
                         Reply<> reply) {
  const auto [batch, is_first] = next_.try_emplace({upload_id, caller.token_hash});
  batch->second.bytes += std::max(file_bytes, least_file_bytes);
  batch->second.replies.push_back(std::move(reply));
  if (is_first) send(caller, upload_id);
}

void UploadQuota::send(const Caller& caller, const std::string& upload_id) {
  const Batch batch = std::exchange(next_.at({upload_id, caller.token_hash}), {});
  if (batch.replies.empty()) {
    next_.erase({upload_id, caller.token_hash});
    return;
  }
  update_for(
      context_, caller, [=, this] { return plan(caller, upload_id, batch.bytes); },
      [=, this](const Result<>& charged) {
        if (charged) context_.meters.uploaded_bytes += batch.bytes;
        for (const Reply<>& reply : batch.replies) reply(charged);
        send(caller, upload_id);
      });
}

Result<Transaction> UploadQuota::plan(const Caller& caller, const std::string& upload_id,
                                      uint64_t bytes) const {
  TRY_ASSIGN(auto upload, find_upload(context_.live(), caller, upload_id));
  const uint64_t most_own = context_.settings.max_upload_bytes_per_user;
  const uint64_t most = context_.settings.max_upload_bytes;
  upload.record.upload_bytes += bytes;
  if (upload.record.upload_bytes > std::min(most_own, most)) {
    return fail(Problem::bad_input,
                "An upload may have {} bytes; import this map from a URL, or ask an admin to "
                "raise the limit.",
                std::min(most_own, most));
  }
  const Charges charges = charges_in(context_.live(), caller.user);
  if (charges.own_bytes + bytes > most_own) {
    return fail(Problem::overloaded,
                "Your unfinished uploads hold {} bytes, of {} allowed; let their imports end, or "
                "wait until they expire.",
                charges.own_bytes, most_own);
  }
  if (charges.all_bytes + bytes > most) {
    return fail(Problem::overloaded, "The room for uploads is full; try again later.");
  }
  const std::string key = keys::uploads + upload_id;
  return Transaction{.conditions = {{key, upload.revision}},
                     .puts = {{key, encode_record(upload.record)}}};
}

}  // namespace patchcensus
