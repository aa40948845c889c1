#include "api/client.h"

#include <gtest/gtest.h>

#include "api/http_server.h"

namespace patchcensus {
namespace {

// The client gives up at the first failure here, as it does once a download has lasted a while.
TEST(ApiClient, GoesOnWithADownloadForAsLongAsEachTryGetsFurther) {
  const std::string table = "head\n1\n2\n3\n";
  size_t sent = 3;
  const auto send_a_little_more = [&](const SharedExchange& exchange) {
    sent += 2;
    exchange->begin_stream({200, {{"Patch-Count", "3"}}, table.substr(0, sent)},
                           [exchange, is_whole = sent == table.size()] {
                             if (is_whole) exchange->end_stream();
                           });
  };
  const auto server = HttpServer::start({}, send_a_little_more).value();
  ApiClient client({.servers = {fmt::format("http://127.0.0.1:{}", server->port())},
                    .download_persistence = {}});

  std::string taken;
  EXPECT_TRUE(client.fetch_patches("job", [&](std::string_view bytes) {
    taken += bytes;
    return Result<>();
  }));
  EXPECT_EQ(taken, table);
}

}  // namespace
}  // namespace patchcensus
