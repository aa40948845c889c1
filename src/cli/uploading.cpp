#include "cli/uploading.h"

#include <future>
#include <thread>

#include "raster/publishing/cleanup.h"

namespace patchcensus {

Result<Json> with_upload(ApiClient& client, const std::function<Result<>(const std::string&)>& fill,
                         const std::function<Result<Json>(const std::string&)>& submit) {
  TRY_ASSIGN(const Json opened, client.create("/v1/uploads"));
  const std::string id = opened.value("id", "");
  // If this fails too, the upload expires by itself.
  const auto abandon = [&] {
    std::ignore = client.ask({.method = "DELETE", .path = "/v1/uploads/" + id, .persistence = {}});
  };
  const Cleanup on_a_signal([&] {
    if (!is_interrupted()) return;
    // A silent cluster must not keep the program from ending.
    std::packaged_task<void()> abandoning(abandon);
    const auto done = abandoning.get_future();
    std::thread(std::move(abandoning)).detach();
    done.wait_for(std::chrono::seconds(5));
  });
  auto outcome = fill(id).and_then([&]() -> Result<Json> {
    if (is_interrupted())
      return fail(Problem::failed, "The upload was interrupted; send it again.");
    return submit(id);
  });
  if (!outcome) abandon();
  return outcome;
}

}  // namespace patchcensus
