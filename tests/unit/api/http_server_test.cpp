#include "api/http_server.h"

#include <gmock/gmock.h>

#include <future>

#include "net/http_client.h"
#include "support/loopback.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

void echo(const SharedExchange& exchange) {
  exchange->read_body(
      100, [exchange](const std::string& body) { exchange->respond({200, {}, body + "."}); });
}

void greet_user(const SharedExchange& exchange) {
  exchange->count_for(exchange->head().authorization);
  exchange->respond({200, {}, "<" + exchange->head().authorization + ".>"});
}

std::string ask_as(const std::string& user, LoopbackSocket& client) {
  client.write("GET / HTTP/1.1\r\nAuthorization: " + user + "\r\n\r\n");
  return client.read_through(".>");
}

class HttpServerTest : public testing::Test {
 protected:
  void serve(const HttpServer::Handler& handler) {
    server = HttpServer::start(settings, handler).value();
  }
  Result<HttpResponse> post(std::string_view body) {
    return http_call({.method = "POST",
                      .url = fmt::format("http://127.0.0.1:{}/", server->port()),
                      .body = body});
  }
  std::string answer_to(std::string_view request, std::string_view ending = "\r\n") {
    LoopbackSocket client;
    client.connect(server->port());
    client.write(request);
    return client.read_through(ending);
  }

  HttpSettings settings;
  std::unique_ptr<HttpServer> server;
};

TEST_F(HttpServerTest, OneConnectionCarriesSeveralRequests) {
  serve(echo);
  EXPECT_THAT(
      answer_to("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
                "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\ntwo\r\n0\r\n\r\n",
                "two."),
      EndsWith("two."));
}

TEST_F(HttpServerTest, WhatIsTooLongOrNoHttpGetsAnAnswer) {
  serve(echo);
  EXPECT_EQ(post(std::string(8 << 20, 'x')).value().status, 413);
  EXPECT_THAT(answer_to("POST / HTTP/1.1\r\nContent-Length: 9223372036854775807\r\n\r\nx"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(answer_to("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffffffff\r\n" +
                        std::string(200, 'x')),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(answer_to("GET / HTTP/1.1\r\nX: " + std::string(40'000, 'x') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(answer_to("\x16\x03\x01 hello\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_EQ(post("fine").value().body, "fine.");
}

TEST_F(HttpServerTest, AStreamThatIsDroppedCannotPassForWhole) {
  serve([](const SharedExchange& exchange) {
    exchange->begin_stream({200, {}, "a,b\n"},
                           [exchange] { exchange->send_chunk("1,2\n", [exchange] {}); });
  });
  EXPECT_FALSE(post(""));
}

TEST_F(HttpServerTest, SilentConnectionsMakeRoomForOnesThatSpeak) {
  settings.max_connections = 4;
  serve(echo);
  std::array<LoopbackSocket, 8> silent;
  for (LoopbackSocket& client : silent) ASSERT_TRUE(client.connect(server->port()));
  EXPECT_EQ(post("here").value().body, "here.");
  EXPECT_EQ(silent.front().read_through("\n"), "");
}

TEST_F(HttpServerTest, AConnectionThatWithholdsItsBodyMakesRoomToo) {
  settings.max_connections = 1;
  serve(echo);
  LoopbackSocket slow;
  slow.connect(server->port());
  slow.write("POST / HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\n");
  ASSERT_THAT(slow.read_through("\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  EXPECT_EQ(post("here").value().body, "here.");
}

TEST_F(HttpServerTest, ARequestThatStandsStillIsCutOff) {
  settings.idle_timeout = 50ms;
  serve(echo);
  EXPECT_EQ(answer_to("GET / HT"), "");
  EXPECT_EQ(answer_to("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nx"), "");
}

// A server with room for eight connections, of which Ann has one.
class SmallServerTest : public HttpServerTest {
 protected:
  void SetUp() override {
    settings.max_connections = 8;
    serve(greet_user);
    ann.connect(server->port());
    ASSERT_THAT(ask_as("ann", ann), EndsWith("<ann.>"));
  }

  LoopbackSocket ann;
};

TEST_F(SmallServerTest, AnonymousConnectionsCannotPushOutAUsers) {
  std::array<LoopbackSocket, 20> silent;
  for (LoopbackSocket& client : silent) ASSERT_TRUE(client.connect(server->port()));
  ASSERT_EQ(post("").value().status, 200);
  EXPECT_THAT(ask_as("ann", ann), EndsWith("<ann.>"));
}

TEST_F(SmallServerTest, TheUserWithTheMostConnectionsLosesOneToANewcomer) {
  std::array<LoopbackSocket, 20> eves;
  for (LoopbackSocket& eve : eves) {
    eve.connect(server->port());
    ASSERT_THAT(ask_as("eve", eve), EndsWith("<eve.>"));
  }
  EXPECT_THAT(ask_as("ann", ann), EndsWith("<ann.>"));
  EXPECT_EQ(ask_as("eve", eves.front()), "");
}

TEST_F(HttpServerTest, AnAnswerHoldsItsShareUntilItIsReadOrItsClientHasGone) {
  std::promise<void> dropped;
  auto is_dropped = dropped.get_future();
  serve([&](const SharedExchange& exchange) {
    const std::shared_ptr<void> share(&dropped, [](auto* promise) { promise->set_value(); });
    exchange->respond({.body = std::string(64 << 20, 'x'), .held_until_sent = share});
  });
  {
    LoopbackSocket stalled;
    stalled.connect(server->port());
    stalled.write("GET / HTTP/1.1\r\n\r\n");
    ASSERT_THAT(stalled.read_through("\r\n"), StartsWith("HTTP/1.1 200"));
    EXPECT_EQ(is_dropped.wait_for(50ms), std::future_status::timeout);
  }
  is_dropped.wait();
}

// A request that stays unanswered, with these bytes after its head.
class WaitingClientTest : public HttpServerTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    serve([this](const SharedExchange& given) {
      given->read_body(100, [this, given](const std::string& /*body*/) { held.set_value(given); });
    });
    client.connect(server->port());
    client.write("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\none");
    exchange = held.get_future().get();
    exchange->when_gone([this] { gone.set_value(); });
    client.write(GetParam());
  }
  void TearDown() override { server.reset(); }

  std::promise<SharedExchange> held;
  std::promise<void> gone;
  std::future<void> has_gone = gone.get_future();
  LoopbackSocket client;
  SharedExchange exchange;
};

TEST_P(WaitingClientTest, ItsRouteLearnsThatItHasGone) {
  EXPECT_EQ(has_gone.wait_for(200ms), std::future_status::timeout);
  EXPECT_FALSE(exchange->is_closed());
  client.shut_down();
  ASSERT_EQ(has_gone.wait_for(30s), std::future_status::ready);

  std::promise<bool> is_closed;
  exchange->when_gone([&] { is_closed.set_value(exchange->is_closed()); });
  EXPECT_TRUE(is_closed.get_future().get());
}

TEST_P(WaitingClientTest, OnceItIsAnsweredItMayGo) {
  exchange->respond({200, {}, "fine."});
  ASSERT_THAT(client.read_through("fine."), EndsWith("fine."));
  client.shut_down();
  EXPECT_EQ(has_gone.wait_for(200ms), std::future_status::timeout);
}

INSTANTIATE_TEST_SUITE_P(AloneOrPipelined, WaitingClientTest, testing::Values("", "GET / HT"));

TEST_F(HttpServerTest, AnExchangeMayOutliveItsServer) {
  std::promise<SharedExchange> held;
  serve([&](const SharedExchange& exchange) { held.set_value(exchange); });
  LoopbackSocket client;
  client.connect(server->port());
  client.write("GET / HTTP/1.1\r\n\r\n");
  const SharedExchange exchange = held.get_future().get();
  server.reset();
  exchange->respond({});
  EXPECT_EQ(client.read_through("\n"), "");
}

}  // namespace
}  // namespace patchcensus
