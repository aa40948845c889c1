#include "client/client.h"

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
    exchange->begin_stream({200, {{"File-Bytes", "11"}}, table.substr(0, sent)},
                           [exchange, is_whole = sent == table.size()] {
                             if (is_whole) exchange->end_stream();
                           });
  };
  const auto server = HttpServer::start({}, send_a_little_more).value();
  ApiClient client({.servers = {fmt::format("http://127.0.0.1:{}", server->port())},
                    .download_persistence = {}});

  std::string taken;
  EXPECT_TRUE(client.fetch_output("job", "labels", [&](std::string_view bytes) {
    taken += bytes;
    return Result<>();
  }));
  EXPECT_EQ(taken, table);
}

std::string url_of(const HttpServer& server) {
  return fmt::format("http://127.0.0.1:{}", server.port());
}

// With a pause of 100 ms between rounds, it made over 60 tries.
TEST(ApiClient, SpendsItsBudgetOnNodesThatRefuseAndThenBacksOff) {
  std::atomic<int> tries = 0;
  const auto server = HttpServer::start({}, [&](const SharedExchange& exchange) {
                        ++tries;
                        exchange->respond({503});
                      }).value();
  ApiClient client({.servers = std::vector(3, url_of(*server))});
  EXPECT_FALSE(client.ask({.path = "/", .persistence = std::chrono::seconds(2)}));
  EXPECT_GE(tries, 9);
  EXPECT_LE(tries, 18);
}

TEST(ApiClient, AsksOnlyForTheRestOfARangeThatBrokeOff) {
  const std::string file = "0123456789";
  std::vector<std::string> asked;
  const auto send_three_bytes = [&](const SharedExchange& exchange) {
    asked.push_back(exchange->head().range);
    const ByteRange range = parse_range(asked.back(), file.size()).value();
    exchange->begin_stream({206,
                            {{"Content-Length", std::to_string(range.size())}},
                            file.substr(range.first, std::min<size_t>(3, range.size()))},
                           [exchange] {});
  };
  const auto server = HttpServer::start({}, send_three_bytes).value();
  ApiClient client({.servers = {url_of(*server)}, .download_persistence = {}});

  EXPECT_EQ(client.fetch_range("/file", {1, 9}).value().body, "12345678");
  EXPECT_EQ(asked, (std::vector<std::string>{"bytes=1-8", "bytes=4-8", "bytes=7-8"}));
}

TEST(ApiClient, TakesNeitherAWholeFileNorTooFewOrTooManyBytesForARange) {
  for (const Response& answer : {Response{200, {}, "0123"}, {206, {}, ""}, {206, {}, "01234"}}) {
    const auto server = HttpServer::start({}, [&](const SharedExchange& exchange) {
                          exchange->respond(answer);
                        }).value();
    ApiClient client({.servers = {url_of(*server)}, .download_persistence = {}});
    EXPECT_FALSE(client.fetch_range("/file", {4, 8})) << answer.body;
  }
}

TEST(ApiClient, DoesNotResumeAStreamWithAnotherFile) {
  for (const std::string other : {"head\n2\n1\n3\n", "head\n"}) {
    bool is_first = true;
    const auto server = HttpServer::start({}, [&](const SharedExchange& exchange) {
                          if (!std::exchange(is_first, false))
                            return exchange->respond({200, {}, other});
                          exchange->begin_stream({200, {}, "head\n1\n"}, [exchange] {});
                        }).value();
    ApiClient client({.servers = {url_of(*server)}, .download_persistence = {}});
    const auto text = client.fetch_result("job");
    ASSERT_FALSE(text) << *text;
    EXPECT_NE(text.error().message.find("changed"), std::string::npos);
  }
}

TEST(ApiClient, TakesNoRangeOfAnotherVersionOfAFile) {
  const auto server = HttpServer::start({}, [&](const SharedExchange& exchange) {
                        exchange->respond(Response{206, {{"ETag", "\"new\""}}, "4567"});
                      }).value();
  ApiClient client({.servers = {url_of(*server)}, .download_persistence = {}});
  EXPECT_TRUE(client.fetch_range("/file", {4, 8}, "\"new\""));
  const auto range = client.fetch_range("/file", {4, 8}, "\"old\"");
  ASSERT_FALSE(range);
  EXPECT_NE(range.error().message.find("changed"), std::string::npos);
}

}  // namespace
}  // namespace patchcensus
