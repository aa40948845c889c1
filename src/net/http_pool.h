// Many HTTP requests at once, on shared connections and a few threads (journal/bucket-client.md).
//
// A caller begins its requests in a group, and waits for whichever ends next. The pool limits the
// bytes in flight. Requests beyond that limit wait their turn, in the order in which they came.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <set>

#include "base/pulse.h"
#include "net/http_client.h"

namespace patchcensus {

// May be used from many threads. It starts a thread only once it needs one.
class HttpPool {
  class Line;
  struct Inbox;

 public:
  using Clock = std::chrono::steady_clock;

  // Each thread has this much in flight. A request counts as at least `least_weight_bytes`, since
  // it takes a connection, and at most as a quarter of the whole.
  static constexpr uint64_t bytes_in_flight_per_thread = 64 << 20;
  static constexpr uint64_t least_weight_bytes = 128 << 10;

  struct Transfer {
    HttpRequest request;  // Its `lookup_timeout` is not used.
    uint64_t likely_bytes = 0;
    bool needs_new_connection = false;
    size_t label = 0;  // The caller's.

    // The pool sets these.
    std::atomic<Clock::time_point> began{Clock::time_point::max()};  // When its turn came.
    Pulse pulse;
    Result<HttpResponse> outcome;  // Once Group::wait_until has returned it.
    Line* line = nullptr;
    std::shared_ptr<Inbox> inbox;
  };
  using Transfers = std::vector<std::shared_ptr<Transfer>>;

  // For one thread. Destroying it calls off what has not ended. Requires: the pool outlives it.
  class Group {
   public:
    explicit Group(HttpPool& pool);
    Group(const Group&) = delete;
    Group& operator=(const Group&) = delete;
    ~Group();

    void begin(const std::shared_ptr<Transfer>& transfer);

    // That closes its connection. The transfer may still be returned, if it had ended already.
    void call_off(const std::shared_ptr<Transfer>& transfer);

    // Those that have ended since the last call. Empty only once that time has come.
    [[nodiscard]] Transfers wait_until(Clock::time_point time);

   private:
    HttpPool& pool_;
    std::shared_ptr<Inbox> inbox_;
    std::set<std::shared_ptr<Transfer>> open_;
  };

  HttpPool();
  HttpPool(const HttpPool&) = delete;
  HttpPool& operator=(const HttpPool&) = delete;
  ~HttpPool();

 private:
  [[nodiscard]] Line* choose_line();

  std::mutex mutex_;
  std::vector<std::unique_ptr<Line>> lines_;  // Each is a thread with its connections.
};

}  // namespace patchcensus
