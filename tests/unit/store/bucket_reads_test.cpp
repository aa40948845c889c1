#include <gtest/gtest.h>
#include <future>
#include <latch>
#include <list>
#include <thread>

#include "base/memory_meter.h"
#include "net/http_pool.h"
#include "store/cluster_store.h"
#include "support/loopback.h"

namespace patchcensus {
namespace {

// A bucket whose connections stay open. Each has a thread, on which `serve` gets a request's head.
class BucketReads : public testing::Test {
 protected:
  ~BucketReads() override {
    store.reset();
    over.set_value();
    is_ending_ = true;
    LoopbackSocket().connect(port_);
    acceptor_.join();
  }

  static std::string reply(int status, std::string_view body) {
    return fmt::format("HTTP/1.1 {} -\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body);
  }
  static std::string echo(const std::string& head) {
    const size_t key = head.find("maps/");
    return reply(200, head.substr(key, head.find(' ', key) - key));
  }
  static std::vector<StoreRange> ranges_of(int count, uint64_t size_bytes = 100) {
    std::vector<StoreRange> ranges(count);
    for (int i = 0; i < count; ++i) ranges[i] = {fmt::format("maps/{}", i), 0, size_bytes};
    return ranges;
  }
  void expect_keys_back(const std::vector<StoreRange>& ranges) const {
    const auto outcomes = store->get_ranges(ranges);
    ASSERT_EQ(outcomes.size(), ranges.size());
    for (size_t i = 0; i < ranges.size(); ++i) EXPECT_EQ(outcomes[i].value_or(""), ranges[i].key);
  }
  void set(std::function<std::string(const std::string&)> serve) {
    const std::lock_guard lock(mutex_);
    serve_ = std::move(serve);
  }

  std::atomic<int> connections = 0;
  std::promise<void> over;
  const std::shared_future<void> ended = over.get_future().share();

 private:
  void talk(int socket) {
    LoopbackSocket client(socket);
    for (std::string head; (head = client.read_through("\r\n\r\n")).ends_with("\r\n\r\n");) {
      std::unique_lock lock(mutex_);
      const auto serve = serve_;
      lock.unlock();
      client.write(serve(head));
    }
  }

  std::mutex mutex_;
  std::function<std::string(const std::string&)> serve_ = echo;
  LoopbackSocket listener_;
  const uint16_t port_ = listener_.listen(1024);
  std::atomic<bool> is_ending_ = false;
  std::thread acceptor_{[this] {
    for (std::list<std::jthread> talks; !is_ending_; ++connections)
      talks.emplace_back(&BucketReads::talk, this, listener_.accept().release());
  }};

 protected:
  std::shared_ptr<Store> store =
      open_cluster_store(
          {.location = "s3://bucket", .endpoint = fmt::format("http://127.0.0.1:{}", port_)}, "id")
          .value();
};

TEST_F(BucketReads, AllOfABatchAreOpenAtOnceAndLaterOnesUseItsConnections) {
  const auto all_there = std::make_shared<std::latch>(60);
  set([all_there, seen = std::make_shared<std::atomic<int>>()](const std::string& head) {
    if (++*seen <= 60) all_there->count_down();
    all_there->wait();
    return echo(head);
  });
  for (int batch = 0; batch < 10; ++batch) expect_keys_back(ranges_of(60));
  EXPECT_LE(connections, 60 + 2 * 60);  // A repeat takes one, and closes one.
}

TEST_F(BucketReads, ManyCallersGetTheirOwnAnswersBeyondTheLimitOfBytes) {
  const auto ranges = ranges_of(50, HttpPool::bytes_in_flight_per_thread / 4);
  std::list<std::jthread> callers;
  for (int caller = 0; caller < 8; ++caller)
    callers.emplace_back([&] { expect_keys_back(ranges); });
  callers.clear();
  EXPECT_LE(connections, 8 * 4 + 2 * 40);
}

TEST_F(BucketReads, AReadInTheSlowTailIsAnsweredByItsRepeat) {
  for (int call = 0; call < 200; ++call) expect_keys_back(ranges_of(1));
  set([this, calls = std::make_shared<std::atomic<int>>()](const std::string& head) {
    if (++*calls <= 2) ended.wait();
    return echo(head);
  });
  expect_keys_back(ranges_of(1));
}

TEST_F(BucketReads, ABusyKeyStopsNoOtherAndIsNeverAskedForMore) {
  set([](const std::string& head) {
    EXPECT_NE(head.find("Range: bytes=0-99\r"), head.npos);
    return head.find("maps/busy") == head.npos ? echo(head)
                                               : reply(503, "<Error><Code>SlowDown</Code></Error>");
  });
  for (int call = 0; call < 3; ++call) EXPECT_FALSE(store->get_range("maps/busy", 0, 100));
  expect_keys_back(ranges_of(1));
}

TEST_F(BucketReads, TheCallersMeterDoesNotDrift) {
  set([](const std::string& /*head*/) { return reply(200, std::string(1 << 20, 'x')); });
  MemoryMeter meter;
  const MeteredMemory counting(meter);
  for (int call = 0; call < 20; ++call) ASSERT_TRUE(store->get("maps/a"));
  EXPECT_LT(std::abs(meter.held_bytes), 1 << 16);
}

}  // namespace
}  // namespace patchcensus
