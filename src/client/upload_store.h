// One upload to a cluster, as a store that can only be written.
//
// The client reads the raster and writes the packed form through this. The cluster so never opens
// a user's file, and no file can make it open another.
#pragma once

#include "client/client.h"
#include "store/store.h"

namespace patchcensus {

class UploadStore final : public Store {
 public:
  UploadStore(ApiClient& client, const std::string& upload_id)
      : client_(client), path_("/v1/uploads/" + upload_id + "/") {}

  [[nodiscard]] Result<> put(const std::string& key, std::string_view bytes) override;

  [[nodiscard]] Result<std::string> get(const std::string& /*key*/) override { return refuse(); }
  [[nodiscard]] Result<> remove(const std::string& /*key*/) override { return refuse(); }
  [[nodiscard]] Result<std::vector<ObjectInfo>> list(const std::string& /*folder*/) override {
    return refuse();
  }
  [[nodiscard]] Result<std::vector<std::string>> list_folders(
      const std::string& /*folder*/) override {
    return refuse();
  }

 private:
  static tl::unexpected<Error> refuse() {
    return fail(Problem::denied, "An upload can only be written.");
  }

  ApiClient& client_;
  std::string path_;
};

}  // namespace patchcensus
