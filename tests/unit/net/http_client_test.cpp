#include "net/http_client.h"

#include <gmock/gmock.h>
#include <thread>

#include "support/loopback.h"

namespace patchcensus {

using namespace std::chrono_literals;

class HttpClient : public testing::Test {
 protected:
  // Accepts one connection only, and gives these answers on it.
  void serve(std::vector<std::string> answers) {
    server = std::jthread([this, answers = std::move(answers)] {
      LoopbackSocket client = listener.accept();
      for (const std::string& answer : answers) {
        client.read_through("\r\n\r\n");
        client.write(answer);
      }
    });
  }

  LoopbackSocket listener;
  const std::string url = fmt::format("http://127.0.0.1:{}/", listener.listen());
  std::jthread server;
};

TEST_F(HttpClient, KeepsItsConnectionAndFollowsNoRedirect) {
  serve({"HTTP/1.1 302 -\r\nLocation:  /other \r\nContent-Length: 0\r\n\r\n",
         "HTTP/1.1 200 -\r\nContent-Length: 2\r\n\r\nhi"});
  const HttpResponse moved = http_call({.url = url}).value();
  EXPECT_EQ(moved.status, 302);
  EXPECT_EQ(moved.headers.at("location"), "/other");
  EXPECT_EQ(http_call({.url = url}).value().body, "hi");
}

TEST_F(HttpClient, StreamsOnlyASuccessAndNoticesACut) {
  serve({"HTTP/1.1 500 -\r\nContent-Length: 3\r\n\r\nwhy",
         "HTTP/1.1 200 -\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nsome\r\n"});
  std::string streamed;
  const HttpRequest request{.url = url, .on_body = [&](std::string_view piece) {
                              streamed += piece;
                              return true;
                            }};
  EXPECT_EQ(http_call(request).value().body, "why");
  EXPECT_EQ(http_call(request).error().problem, Problem::unavailable);
  EXPECT_EQ(streamed, "some");
}

TEST_F(HttpClient, SilenceTimesOut) {
  EXPECT_EQ(http_call({.url = url, .timeout = 50ms}).error().problem, Problem::unavailable);
}

TEST_F(HttpClient, AServerThatIsOnlySlowLosesNoPackets) {
  const auto answer = http_call(
      {.url = url, .timeout = {}, .answer_timeout = 1100ms, .gives_up_on_lost_packets = true});
  EXPECT_THAT(answer.error().message, testing::HasSubstr("did not begin to answer"));
}

TEST_F(HttpClient, GivesUpOnLostPacketsLongBeforeItsTimeout) {
  LoopbackSocket full;
  const uint16_t port = full.listen(/*backlog=*/0);
  LoopbackSocket earlier;
  ASSERT_TRUE(earlier.connect(port));  // From now on the kernel drops what comes to that port.
  const auto answer = http_call({.url = fmt::format("http://127.0.0.1:{}/", port),
                                 .connect_timeout = 20s,
                                 .gives_up_on_lost_packets = true});
  EXPECT_THAT(answer.error().message, testing::HasSubstr("packets to it are lost"));
}

TEST_F(HttpClient, ReadsNoFiles) {
  EXPECT_FALSE(http_call({.url = "file:///etc/passwd"}));
}

TEST_F(HttpClient, OfALongErrorOnlyTheBeginningIsRead) {
  serve({"HTTP/1.1 404 -\r\nContent-Length: 9000000000\r\n\r\n" + std::string((1 << 20) + 1, 'x')});
  EXPECT_EQ(http_call({.url = url}).value().status, 404);
}

TEST_F(HttpClient, EndlessHeadersAreRefused) {
  std::string answer = "HTTP/1.1 200 -\r\n";
  while (answer.size() <= 1 << 20) answer += fmt::format("h{}: {:1000}\r\n", answer.size(), 1);
  serve({answer});
  // A newer libcurl has a lower limit of its own.
  EXPECT_THAT(http_call({.url = url}).error().message, testing::ContainsRegex("headers"));
}

}  // namespace patchcensus
