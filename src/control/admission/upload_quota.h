// Keeps uploads from filling the store. Each file is charged to its upload's record before it is
// stored, and the charge stands until the upload is abandoned or its import ends.
//
// A node sends one charge at a time for an upload, with all the files that came meanwhile, so a
// client's many threads do not spoil each other's transactions.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/context.h"
#include "control/tokens.h"

namespace patchcensus {

class UploadQuota {
 public:
  explicit UploadQuota(Context& context) : context_(context) {}

  // Requires: find_upload has found the upload for this caller.
  void charge(const Caller& caller, const std::string& upload_id, uint64_t file_bytes,
              Reply<> reply);

 private:
  struct Batch {
    uint64_t bytes = 0;
    std::vector<Reply<>> replies;
  };

  void send(const Caller& caller, const std::string& upload_id);
  [[nodiscard]] Result<Transaction> plan(const Caller& caller, const std::string& upload_id,
                                         uint64_t bytes) const;

  Context& context_;
  // For each upload and token that have a charge on its way. A file must not pass under another
  // token of its user's, since its own may have been revoked.
  std::map<std::pair<std::string, std::string>, Batch> next_;
};

}  // namespace patchcensus
